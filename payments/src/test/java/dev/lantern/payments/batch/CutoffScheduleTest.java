package dev.lantern.payments.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.Connection;
import dev.lantern.common.config.AcquirerProfile.Protocol;
import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.config.AcquirerProfile.Settlement;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CutoffScheduleTest {
  private final CutoffSchedule schedule = createSchedule("22:00", "UTC");

  @ParameterizedTest
  @CsvSource({
    // A 23-hour day, and a 25-hour day.
    "22:00, America/New_York, 2027-03-14T03:00:00Z, 2027-03-15T02:00:00Z",
    "22:00, America/New_York, 2027-11-07T02:00:00Z, 2027-11-08T03:00:00Z",
    // 02:30 does not exist on this date, so the cutoff is at 03:30.
    "02:30, America/New_York, 2027-03-13T07:30:00Z, 2027-03-14T07:30:00Z",
    // 01:30 occurs twice on this date, and only the first is a cutoff.
    "01:30, America/New_York, 2027-11-06T05:30:00Z, 2027-11-07T05:30:00Z",
    "01:30, America/New_York, 2027-11-07T05:30:00Z, 2027-11-08T06:30:00Z",
    // The local date is ahead of the UTC date.
    "00:15, Asia/Tokyo, 2027-06-01T15:14:59Z, 2027-06-01T15:15:00Z",
  })
  void findsTheNextCutoff(String time, String zone, Instant now, Instant expected) {
    assertThat(createSchedule(time, zone).getNextCutoffMs(now.toEpochMilli()))
        .isEqualTo(expected.toEpochMilli());
  }

  @ParameterizedTest
  @CsvSource({"01T21:55:10, true", "01T21:57:31, false", "01T22:00:05, false"})
  void permitsALateSendOnlyEarlyInTheMargin(String now, boolean isPermitted) {
    assertThat(schedule.hasTimeForLateSend(parseMs("01T21:54:59"), parseMs(now)))
        .isEqualTo(isPermitted);
  }

  @Test
  void closesOnceForEachCutoff() {
    long drainedAtMs = parseMs("01T21:55:00");

    assertThat(schedule.isCloseDue(drainedAtMs, parseMs("01T21:59:00"))).isFalse();
    assertThat(schedule.isCloseDue(drainedAtMs, parseMs("02T21:54:59"))).isFalse();
    assertThat(schedule.isCloseDue(drainedAtMs, parseMs("02T21:55:00"))).isTrue();
  }

  @Test
  void closesAtOnceAfterAMissedCutoff() {
    assertThat(schedule.isCloseDue(parseMs("01T21:55:00"), parseMs("03T04:00:00"))).isTrue();
  }

  @Test
  void closesAtTheCutoffThatFollowsAManualClose() {
    assertThat(schedule.isCloseDue(parseMs("01T21:50:00"), parseMs("01T21:55:00"))).isTrue();
  }

  @Test
  void closesTheFirstBatchOnlyInADrainMargin() {
    assertThat(schedule.isCloseDue(0, parseMs("01T21:54:59"))).isFalse();
    assertThat(schedule.isCloseDue(0, parseMs("01T21:55:00"))).isTrue();
    assertThat(schedule.isCloseDue(0, parseMs("01T22:01:00"))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "REFERENCE, 0, 0, 21:59:57, true",
    "TRANSACTION_ID, 0, 0, 21:59:57, false",
    "REFERENCE, 60000, 10000, 21:59:30, false",
    "REFERENCE, 60000, 40000, 21:59:30, true"
  })
  void countsTheInquiryAndTheMinimumAgeBeforeAVoid(
      ReversalKey key, long minAgeMs, long ageMs, String time, boolean expected) {
    CutoffSchedule host =
        createSchedule("22:00", "UTC", new Recovery(50, 60, 10_000, key, minAgeMs, false));

    assertThat(host.canVoidBeforeCutoff(1, ageMs, parseMs("01T22:00:00"), parseMs("01T" + time)))
        .isEqualTo(expected);
  }

  private static long parseMs(String dayAndTime) {
    return Instant.parse("2027-06-" + dayAndTime + "Z").toEpochMilli();
  }

  private static CutoffSchedule createSchedule(String time, String zone) {
    return createSchedule(
        time, zone, new Recovery(50, 60, 10_000, ReversalKey.REFERENCE, 0, false));
  }

  private static CutoffSchedule createSchedule(String time, String zone, Recovery recovery) {
    Endpoint endpoint = new Endpoint("acquirer.test", 443);
    return new CutoffSchedule(
        new AcquirerProfile(
            "e",
            1,
            2_000,
            60_000,
            new Connection(
                Protocol.ISO_8583,
                Map.of(Location.A, endpoint, Location.B, endpoint),
                "acquirer.test",
                Path.of("ca.pem")),
            recovery,
            new Settlement(
                CaptureKind.HOST,
                ReportKind.TRANSACTION_LIST,
                LocalTime.parse(time),
                ZoneId.of(zone),
                300_000)));
  }
}
