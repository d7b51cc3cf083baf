package dev.lantern.payments.shard;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

final class BulkReadQueueTest {
  private static final long READ_NANOS = MICROSECONDS.toNanos(300);

  private final SteppedLoop loop = new SteppedLoop();
  private final BulkReadQueue queue = new BulkReadQueue(loop);
  private int readCount;

  @Test
  void leavesMostOfTheLoopToPaymentsWhileReadsAreQueued() {
    for (int i = 0; i < 1_000; i++) {
      queue.submitRead(this::runRead);
    }

    long longestTaskNanos = loop.runTasks();

    assertThat(readCount).isEqualTo(1_000);
    assertThat(longestTaskNanos).isLessThan(MICROSECONDS.toNanos(1_500));
    assertThat((double) readCount * READ_NANOS / loop.nowNanos).isBetween(0.2, 0.5);
  }

  @Test
  void dropsReadsWhileFullAndAcceptsThemAfterwards() {
    for (int i = 0; i < 10_000; i++) {
      queue.submitRead(this::runRead);
    }
    loop.runTasks();
    assertThat(readCount).isBetween(1_000, 9_999);

    readCount = 0;
    queue.submitRead(this::runRead);
    loop.runTasks();
    assertThat(readCount).isOne();
  }

  private void runRead() {
    readCount++;
    loop.nowNanos += READ_NANOS;
  }

  /** A loop on which, unlike on a simulated one, a task takes time. */
  private static final class SteppedLoop implements Scheduler {
    private record Timer(long delayNanos, Runnable task) {}

    private final Queue<Timer> timers = new ArrayDeque<>();
    private long nowNanos;

    /** Runs timers until none is left, and returns the duration of the longest task. */
    private long runTasks() {
      long longestNanos = 0;
      for (Timer timer = timers.poll(); timer != null; timer = timers.poll()) {
        nowNanos += timer.delayNanos();
        long startNanos = nowNanos;
        timer.task().run();
        longestNanos = Math.max(longestNanos, nowNanos - startNanos);
      }
      return longestNanos;
    }

    @Override
    public long getMonotonicNanos() {
      return nowNanos;
    }

    @Override
    public Cancellable schedule(long delayNanos, Runnable task) {
      assertThat(timers).as("other timers of the queue").isEmpty();
      timers.add(new Timer(delayNanos, task));
      return timers::clear;
    }

    @Override
    public void execute(Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public WallClock getWallClock() {
      throw new UnsupportedOperationException();
    }

    @Override
    public Cancellable schedulePeriodically(long periodNanos, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public RandomGenerator getRandom() {
      throw new UnsupportedOperationException();
    }
  }
}
