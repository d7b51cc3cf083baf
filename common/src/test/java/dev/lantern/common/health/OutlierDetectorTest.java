package dev.lantern.common.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutlierDetectorTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long STEP_MILLIS = 10;
  private static final OutlierPolicy POLICY =
      new OutlierPolicy(
          1.5,
          Duration.ofMillis(20),
          Duration.ofMillis(200),
          0.01,
          Duration.ofSeconds(2),
          Duration.ofSeconds(8),
          Duration.ofSeconds(1));

  private final OutlierDetector<Integer> detector = new OutlierDetector<>(POLICY, 0);
  private long nowMillis;

  @Test
  void ejectsSlowerOfTwoAfterConfirmation() {
    runWithLatencies(190, 100, 10);
    assertThat(detector.isDegraded(0)).isTrue();
    assertThat(detector.listOutliers()).isEmpty();

    runWithLatencies(10, 100, 10);
    assertThat(detector.listOutliers()).containsExactly(0);
    assertThat(detector.getWeight(0)).isZero();
    assertThat(detector.getWeight(1)).isOne();
  }

  @ParameterizedTest
  @CsvSource({"900, 900", "25, 10", "1400, 1000"})
  void needsBothRatioAndMargin(long firstMillis, long secondMillis) {
    runWithLatencies(5_000, firstMillis, secondMillis);

    assertThat(detector.listOutliers()).isEmpty();
  }

  @Test
  void ignoresOneFastPeerAmongMany() {
    runWithLatencies(5_000, 100, 100, 100, 10);

    assertThat(detector.listOutliers()).isEmpty();
  }

  @Test
  void returnsWeightGraduallyAndDoublesRepeatedEjection() {
    runWithLatencies(200, 100, 10);
    runWithLatencies(2_500, 10, 10);
    assertThat(detector.getWeight(0)).isEqualTo(0.5);

    runWithLatencies(200, 100, 10);
    runWithLatencies(4_000, 10, 10);
    assertThat(detector.getWeight(0)).isZero();

    runWithLatencies(9_000, 10, 10);
    runWithLatencies(200, 100, 10);
    runWithLatencies(3_000, 10, 10);
    assertThat(detector.getWeight(0)).as("after a long normal period").isOne();
  }

  @Test
  void marksNobodyOnceEveryPeerIsEjected() {
    runWithLatencies(200, 400, 10);
    runWithLatencies(200, 10, 100);
    assertThat(detector.listOutliers()).as("while the second is far better").containsExactly(0);

    runWithLatencies(200, 10, 400);
    assertThat(detector.listOutliers()).isEmpty();
    assertThat(detector.getWeight(0)).isOne();
    assertThat(detector.getWeight(1)).isOne();
  }

  @Test
  void ignoresPauseOfCaller() {
    nowMillis += 5_000;
    runWithLatencies(STEP_MILLIS, 5_000, 10);

    assertThat(detector.listOutliers()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"50, 100", "50, 500", "200, 220", "200, 4000", "450, 900", "2000, 6000"})
  void keepsPeriodicallyStalledPeerEjected(long stallMillis, long periodMillis) {
    PeerSignal signal = new PeerSignal(50 * MILLISECOND, 0);
    long oldestPendingMillis = 0;
    while (nowMillis < 60_000) {
      nowMillis += STEP_MILLIS;
      long nowNanos = nowMillis * MILLISECOND;
      if (nowMillis % periodMillis == 0 || nowMillis % periodMillis >= stallMillis) {
        for (; oldestPendingMillis < nowMillis; oldestPendingMillis++) {
          signal.recordLatency((nowMillis - oldestPendingMillis) * MILLISECOND, nowNanos);
        }
      }
      long pendingAgeNanos = (nowMillis - oldestPendingMillis) * MILLISECOND;
      detector.recordMeasurement(0, signal.getLatencyNanos(pendingAgeNanos, nowNanos));
      detector.recordMeasurement(1, 5 * MILLISECOND);
      detector.evaluatePeers(nowNanos);

      if (nowMillis > 30_000) {
        assertThat(detector.listOutliers()).as("at %d ms", nowMillis).containsExactly(0);
      }
    }
  }

  private void runWithLatencies(long durationMillis, long... latenciesMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += STEP_MILLIS;
      for (int index = 0; index < latenciesMillis.length; index++) {
        detector.recordMeasurement(index, latenciesMillis[index] * MILLISECOND);
      }
      detector.evaluatePeers(nowMillis * MILLISECOND);
    }
  }
}
