package dev.lantern.common.health;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeerSignalTest {
  private static final long MILLISECOND = 1_000_000;

  private final PeerSignal signal = new PeerSignal(100 * MILLISECOND, 0);

  @Test
  void followsChangeOfLatencyWithinFewTimeConstants() {
    for (long millis = 0; millis < 1_500; millis++) {
      signal.recordLatency((millis < 1_000 ? 10 : 50) * MILLISECOND, millis * MILLISECOND);
    }

    assertThat(signal.getLatencyNanos(0, 1_500 * MILLISECOND))
        .isBetween(49 * MILLISECOND, 50 * MILLISECOND);
  }

  @Test
  void reportsAgeOfUnansweredWork() {
    signal.recordLatency(10 * MILLISECOND, 0);

    assertThat(signal.getLatencyNanos(MILLISECOND, MILLISECOND)).isEqualTo(10 * MILLISECOND);
    assertThat(signal.getLatencyNanos(90 * MILLISECOND, 90 * MILLISECOND))
        .isEqualTo(90 * MILLISECOND);
    assertThat(signal.getLatencyNanos(900 * MILLISECOND, 900 * MILLISECOND))
        .isEqualTo(900 * MILLISECOND);
  }

  @Test
  void forgetsOldSamples() {
    signal.recordLatency(10 * MILLISECOND, 0);

    assertThat(signal.getLatencyNanos(0, 400 * MILLISECOND)).isEqualTo(PeerSignal.UNKNOWN_LATENCY);
  }
}
