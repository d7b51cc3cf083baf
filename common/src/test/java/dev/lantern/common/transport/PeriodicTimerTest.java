package dev.lantern.common.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.warmup.WarmUpLoop;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class PeriodicTimerTest {
  @ParameterizedTest
  @CsvSource({
    "1000, 100, 100",
    "1003, 100, 97",
    "1050, 100, 50",
    "1051, 100, 149",
    "-997, 100, 97",
    "1003, 1000, 1000"
  })
  void alignsShortPeriodsAndLeavesHalfAPeriod(long nowMs, long periodMs, long expectedDelayMs) {
    assertThat(
            PeriodicTimer.computeDelayNanos(
                MILLISECONDS.toNanos(nowMs), MILLISECONDS.toNanos(periodMs)))
        .isEqualTo(MILLISECONDS.toNanos(expectedDelayMs));
  }

  @Test
  void stopsWhenItsOwnTaskCancelsIt() {
    try (WarmUpLoop owner = new WarmUpLoop()) {
      NodeLoop loop = owner.getLoop();
      long periodNanos = MILLISECONDS.toNanos(2);
      AtomicInteger runCount = new AtomicInteger();
      AtomicInteger otherRunCount = new AtomicInteger();
      AtomicReference<Cancellable> timer = new AtomicReference<>(() -> {});
      Runnable task =
          () -> {
            if (runCount.incrementAndGet() == 3) {
              timer.get().cancel();
            }
          };

      loop.runAndWait(() -> {
        timer.set(loop.schedulePeriodically(periodNanos, task));
        loop.schedulePeriodically(periodNanos, otherRunCount::incrementAndGet);
      });

      await().until(() -> otherRunCount.get() >= 20);
      assertThat(runCount).hasValue(3);
    }
  }
}
