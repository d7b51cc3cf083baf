package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.payments.resolution.RateLimitedSender;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class EchoMonitorTest {
  private static final int CALLS_PER_SECOND = 500;

  private final EchoMonitor monitor = new EchoMonitor(0);
  private long lastEchoId;
  private long nowNanos;

  @Test
  void measuresFromTheOldestUnansweredEcho() {
    monitor.recordEcho(++lastEchoId, nowNanos);
    assertThat(isOverdueAfter(25)).isFalse();
    monitor.recordEcho(++lastEchoId, nowNanos);
    assertThat(isOverdueAfter(1)).isTrue();

    monitor.recordResponse(lastEchoId, nowNanos);
    assertThat(isOverdueAfter(1_000)).isFalse();
  }

  @Test
  void adaptsToADistantAcquirer() {
    for (int index = 0; index < 100; index++) {
      exchangeEcho(200);
    }

    monitor.recordEcho(++lastEchoId, nowNanos);
    assertThat(isOverdueAfter(215)).isFalse();
    assertThat(isOverdueAfter(11)).isTrue();
  }

  @Test
  void keepsItsTimeoutAfterAnOutage() {
    exchangeEcho(30_000);

    monitor.recordEcho(++lastEchoId, nowNanos);
    assertThat(isOverdueAfter(29)).isTrue();
  }

  /** Echoes go every 100 ms, so several are unanswered at once. */
  @ParameterizedTest
  @ValueSource(longs = {101, 200, 201, 450, 1_001})
  void creditsNoResponseToALaterEcho(long roundTripMs) {
    for (long timeMs = 0; timeMs < 10_000; timeMs++) {
      long sentAtMs = timeMs - roundTripMs;
      if (timeMs % 100 == 0) {
        monitor.recordEcho(timeMs / 100, MILLISECONDS.toNanos(timeMs));
      }
      if (sentAtMs >= 0 && sentAtMs % 100 == 0) {
        monitor.recordResponse(sentAtMs / 100, MILLISECONDS.toNanos(timeMs));
      }
    }

    assertThat(monitor.getRoundTripNanos()).isEqualTo(MILLISECONDS.toNanos(roundTripMs));
  }

  @Test
  void measuresAgainAfterADroppedEcho() {
    monitor.recordEcho(++lastEchoId, nowNanos);
    for (long roundTripMs : new long[] {60, 900, 60, 70}) {
      exchangeEcho(roundTripMs);
    }

    assertThat(monitor.getRoundTripNanos()).isEqualTo(MILLISECONDS.toNanos(60));
  }

  @Test
  void measuresAHostThatReturnsNoEchoId() {
    for (int index = 0; index < 3; index++) {
      monitor.recordEcho(++lastEchoId, nowNanos);
      nowNanos += MILLISECONDS.toNanos(60);
      monitor.recordResponse(AcquirerLink.NO_ECHO_ID, nowNanos);
    }

    assertThat(monitor.getRoundTripNanos()).isEqualTo(MILLISECONDS.toNanos(60));
  }

  /** A cut beside the acquirer also holds the calls that were under way, the worst case. */
  @ParameterizedTest
  @ValueSource(longs = {0, 10, 30, 100, 200})
  void leavesRoomInTheLimitForTheCallsThatACutHolds(long roundTripMs) {
    assertThat(countCallsInTheSecondOfAHeal(roundTripMs, roundTripMs))
        .isBetween(CALLS_PER_SECOND * 9L / 10, (long) CALLS_PER_SECOND);
  }

  @Test
  @ExpectedToFail("5.13: a sender does not know the round trip of the site that was cut")
  void leavesRoomInTheLimitForTheHeldCallsOfAMoreDistantSite() {
    assertThat(countCallsInTheSecondOfAHeal(60, 0)).isLessThanOrEqualTo(CALLS_PER_SECOND);
  }

  private long countCallsInTheSecondOfAHeal(long roundTripMs, long activeRoundTripMs) {
    for (int index = 0; index < 100; index++) {
      exchangeEcho(roundTripMs);
    }
    long intervalNanos =
        RateLimitedSender.computeIntervalNanos(CALLS_PER_SECOND, monitor.getRoundTripNanos());
    long firstHeldNanos = nowNanos - MILLISECONDS.toNanos(roundTripMs);
    monitor.recordEcho(++lastEchoId, nowNanos);
    while (!monitor.isOverdue(nowNanos)) {
      nowNanos += intervalNanos;
    }

    long heldCount = (nowNanos - firstHeldNanos) / intervalNanos;
    long activeIntervalNanos =
        RateLimitedSender.computeIntervalNanos(
            CALLS_PER_SECOND, MILLISECONDS.toNanos(activeRoundTripMs));
    return heldCount + Math.ceilDiv(MILLISECONDS.toNanos(1_000), activeIntervalNanos);
  }

  private void exchangeEcho(long roundTripMs) {
    monitor.recordEcho(++lastEchoId, nowNanos);
    nowNanos += MILLISECONDS.toNanos(roundTripMs);
    monitor.recordResponse(lastEchoId, nowNanos);
  }

  private boolean isOverdueAfter(long delayMs) {
    nowNanos += MILLISECONDS.toNanos(delayMs);
    return monitor.isOverdue(nowNanos);
  }
}
