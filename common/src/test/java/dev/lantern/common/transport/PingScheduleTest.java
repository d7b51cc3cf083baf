package dev.lantern.common.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PingScheduleTest {
  private static final int INTERVAL_TICKS = 2;

  private final PingSchedule schedule = new PingSchedule();
  private int pingCount;

  @ParameterizedTest
  @CsvSource({"true, true, 10", "false, false, 10", "true, false, 33"})
  void pingsAHealthyPeerOftenOnlyIfItSendsNothingBack(
      boolean sends, boolean receives, int expectedPingCount) {
    for (int tick = 0; tick < 100; tick++) {
      runTick(/* answersPings= */ true, sends, receives);
      assertThat(schedule.isSilent(INTERVAL_TICKS)).isFalse();
    }

    assertThat(pingCount).isEqualTo(expectedPingCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 13, 15, 19})
  void findsACutOfALinkInUseAfterThreeIntervals(int healthyTickCount) {
    for (int tick = 0; tick < healthyTickCount; tick++) {
      runTick(/* answersPings= */ true, /* sends= */ true, /* receives= */ true);
    }

    assertThat(countTicksUntilSilent(/* sends= */ true, /* receives= */ false)).isBetween(5, 6);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsACutOfAnIdleLinkOrOfOneDirection(boolean hasTraffic) {
    assertThat(countTicksUntilSilent(hasTraffic, hasTraffic)).isEqualTo(15);
  }

  @Test
  void endsTheSilenceOnlyAtAPong() {
    countTicksUntilSilent(/* sends= */ false, /* receives= */ false);

    runTick(/* answersPings= */ false, /* sends= */ true, /* receives= */ true);
    assertThat(schedule.isSilent(INTERVAL_TICKS)).isTrue();
    runTick(/* answersPings= */ true, /* sends= */ false, /* receives= */ false);
    assertThat(schedule.isSilent(INTERVAL_TICKS)).isFalse();
  }

  private int countTicksUntilSilent(boolean sends, boolean receives) {
    int tickCount = 0;
    while (!schedule.isSilent(INTERVAL_TICKS) && tickCount < 100) {
      runTick(/* answersPings= */ false, sends, receives);
      tickCount++;
    }
    return tickCount;
  }

  private void runTick(boolean answersPings, boolean sends, boolean receives) {
    schedule.advanceTick(
        new PingSchedule.Observation(answersPings && schedule.isAwaitingPong(), sends, receives));
    if (schedule.isPingDue(INTERVAL_TICKS)) {
      schedule.recordPing();
      pingCount++;
    }
  }
}
