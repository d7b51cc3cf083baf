package dev.lantern.sandbox.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class IncidentReportTest {
  private static final int RATE = 100;
  private static final long MEASUREMENT_START_MS = 5_000;
  private static final long INCIDENT_START_MS = 13_400;
  private static final long INCIDENT_END_MS = 23_400;

  @Test
  void takesThePercentileFromTheThirdSecondToTheEndOfTheIncident() {
    IncidentReport report =
        createReport(timeMs -> {
          if (timeMs < INCIDENT_START_MS - 3_000) {
            return 100;
          }
          if (timeMs < INCIDENT_START_MS + 2_000 || timeMs >= INCIDENT_END_MS) {
            return 2_000;
          }
          // Nine payments are just over 1% of the eight seconds.
          return timeMs < INCIDENT_START_MS + 2_090 ? 200 : 150;
        });

    assertThat(report.getFigures(RATE))
        .containsEntry("before_added_latency_p99_ms", 100.0)
        .containsEntry("incident_added_latency_p50_ms", 150.0)
        .containsEntry("incident_added_latency_p99_ms", 200.0)
        .containsEntry("incident_added_latency_p99_from_fifth_second_ms", 150.0)
        .containsEntry("failed_checkout_seconds", 0.0);
  }

  @Test
  void countsPaymentsInFlightAndAfterTheRepairButNotInTheWarmUp() {
    IncidentReport report =
        createReport(timeMs -> {
          boolean isLate =
              timeMs < MEASUREMENT_START_MS
                  || (timeMs >= INCIDENT_START_MS - 1_000 && timeMs < INCIDENT_START_MS)
                  || (timeMs >= INCIDENT_END_MS && timeMs < INCIDENT_END_MS + 250);
          return isLate ? 3_001 : 100;
        });

    assertThat(report.getFigures(RATE))
        .containsEntry("before_failed_checkouts", 0L)
        .containsEntry("longest_added_wait_ms", 3_001L)
        .containsEntry("failed_checkout_seconds", 1.25);
    assertThat(report.getTimelineRows(new TreeMap<>()))
        .filteredOn(row -> !Long.valueOf(0).equals(row.get("failed_checkouts")))
        .extracting(row -> row.get("second"))
        .containsExactly(-1, 10);
  }

  @Test
  void replacesServerTimingWithTheRecordOfThePaymentsOwnAcquirer() throws IOException {
    AcquirerRecord call =
        AcquirerRecord.newBuilder()
            .setEvent("authorization")
            .setAcquirer("a")
            .setReference("7")
            .setReceivedAtMs(1_000)
            .setRespondedAtMs(1_400)
            .build();
    List<AcquirerRecord> calls =
        List.of(
            call.toBuilder().setAcquirer("b").setRespondedAtMs(9_000).build(),
            call.toBuilder().setEvent("inquiry").setRespondedAtMs(9_000).build(),
            call,
            call.toBuilder().setReference("8").clearRespondedAtMs().build());
    LedgerPayment.Builder payment = LedgerPayment.newBuilder().setAcquirer("a");
    List<LedgerPayment> ledger =
        List.of(
            payment.setId("pi_7").setReference("7").build(),
            payment.setId("pi_8").setReference("8").build());
    AcquirerTimes times = new AcquirerTimes(calls::forEach, ledger::forEach, 0);

    Exchange.Builder exchange = Exchange.newBuilder().setAcquirerTimeUs(2_000_000);
    assertThat(times.replaceAcquirerTime(exchange.setObjectId("pi_7").build()).getAcquirerTimeUs())
        .isEqualTo(400_000);
    assertThat(times.replaceAcquirerTime(exchange.setObjectId("pi_8").build()).getAcquirerTimeUs())
        .isEqualTo(2_000_000);
  }

  @Test
  void countsMovesBackAndForthButNotAnElectionThatKeepsTheLeader() {
    List<ClusterHealth> samples =
        List.of(
            createHealth(1, "a-store-1"),
            createHealth(1, null),
            createHealth(1, "a-store-1"),
            createHealth(2, "b-store-1"),
            createHealth(3, "a-store-1"));

    assertThat(ClusterMoves.count(samples)).isEqualTo(new ClusterMoves(2, 2, 0));
  }

  private static ClusterHealth createHealth(long epoch, @Nullable String leader) {
    List<ClusterHealth.Shard> shards = List.of(new ClusterHealth.Shard(0, leader, Set.of()));
    return new ClusterHealth(epoch, "a", true, true, true, "", List.of(), shards, List.of());
  }

  private static IncidentReport createReport(LongUnaryOperator addedLatencyMsAtTime) {
    IncidentReport report =
        new IncidentReport(
            MEASUREMENT_START_MS,
            INCIDENT_START_MS,
            Duration.ofMillis(INCIDENT_END_MS - INCIDENT_START_MS));
    for (long timeMs = 0; timeMs < 30_000; timeMs += 1000 / RATE) {
      report.addExchange(
          Exchange.newBuilder()
              .setSubmittedAtUs(1000 * timeMs)
              .setReceivedAtUs(1000 * (timeMs + addedLatencyMsAtTime.applyAsLong(timeMs)))
              .setResult(Result.APPROVED)
              .setCompletedOperation(true)
              .build());
    }
    return report;
  }
}
