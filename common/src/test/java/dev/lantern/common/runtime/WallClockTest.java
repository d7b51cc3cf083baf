package dev.lantern.common.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WallClockTest {
  private static final long START_MILLIS = 1_800_000_000_000L;
  private static final long STEP_MILLIS = TimeUnit.DAYS.toMillis(30);

  private long elapsedMillis;
  private long errorMillis;
  private final WallClock clock =
      new WallClock(
          () -> START_MILLIS + elapsedMillis + errorMillis,
          () -> TimeUnit.MILLISECONDS.toNanos(elapsedMillis));

  @ParameterizedTest
  @CsvSource({"PT5S, PT30S", "PT2M, PT2M", "PT5H, PT10M"})
  void acceptsAStepThatOutlastsTheHold(Duration uptime, Duration hold) {
    sampleErrorAfter(Duration.ZERO);
    sampleErrorAfter(uptime);
    errorMillis = STEP_MILLIS;

    assertThat(sampleErrorAfter(Duration.ZERO)).isZero();
    assertThat(sampleErrorAfter(hold.minusMillis(1))).isZero();
    assertThat(sampleErrorAfter(Duration.ofMillis(1))).isEqualTo(STEP_MILLIS);
  }

  @Test
  void doesNotAddUpSeparateSteps() {
    sampleErrorAfter(Duration.ZERO);
    for (int index = 0; index < 200; index++) {
      errorMillis = STEP_MILLIS;
      assertThat(sampleErrorAfter(Duration.ofSeconds(1))).isZero();
      assertThat(sampleErrorAfter(Duration.ofSeconds(8))).isZero();
      errorMillis = 0;
      assertThat(sampleErrorAfter(Duration.ofSeconds(1))).isZero();
    }
  }

  @Test
  void followsDrift() {
    for (; errorMillis < 10_000; errorMillis += 100) {
      assertThat(sampleErrorAfter(Duration.ofSeconds(1))).isEqualTo(errorMillis);
    }
  }

  @Test
  void acceptsAStepToTheClustersTimeAtOnce() {
    errorMillis = STEP_MILLIS;
    sampleErrorAfter(Duration.ZERO);
    clock.setReference(START_MILLIS, 0);

    errorMillis = 0;

    assertThat(sampleErrorAfter(Duration.ofSeconds(1))).isZero();
  }

  private long sampleErrorAfter(Duration delay) {
    elapsedMillis += delay.toMillis();
    return clock.sampleSteadyMillis() - START_MILLIS - elapsedMillis;
  }
}
