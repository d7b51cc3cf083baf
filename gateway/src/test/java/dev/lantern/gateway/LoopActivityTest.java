package dev.lantern.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class LoopActivityTest {
  @Test
  void lagsDuringALongIterationAndForASecondAfterIt() {
    LoopActivity activity = new LoopActivity(0);
    assertThat(activity.isLagging(MILLISECONDS.toNanos(99))).isFalse();
    assertThat(activity.isLagging(MILLISECONDS.toNanos(100))).isTrue();

    for (long millis = 300; millis < 1_500; millis += 20) {
      activity.recordTick(MILLISECONDS.toNanos(millis));

      assertThat(activity.isLagging(MILLISECONDS.toNanos(millis))).isEqualTo(millis < 1_300);
    }
  }
}
