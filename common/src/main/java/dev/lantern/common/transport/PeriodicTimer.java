package dev.lantern.common.transport;

import dev.lantern.common.FatalErrors;
import dev.lantern.common.runtime.Cancellable;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a task on an event loop. A short period is aligned to its multiples on the monotonic
 * clock, so that a loop's timers share one wake-up, and their messages one socket write.
 *
 * <p>A late run is never made up for, so a count of runs does not jump after a pause.
 */
public final class PeriodicTimer implements Cancellable {
  /** Rarer tasks save nothing by sharing a wake-up, and are often long. */
  private static final long MAX_ALIGNED_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop eventLoop;
  private final long periodNanos;
  private final Runnable task;
  private volatile @Nullable Future<?> nextRun;
  private volatile boolean isCanceled;

  private PeriodicTimer(EventLoop eventLoop, long periodNanos, Runnable task) {
    this.eventLoop = eventLoop;
    this.periodNanos = periodNanos;
    this.task = task;
  }

  /** Starts to run {@code task} every {@code periodNanos}. If it throws, the process halts. */
  public static Cancellable start(EventLoop eventLoop, long periodNanos, Runnable task) {
    PeriodicTimer timer = new PeriodicTimer(eventLoop, periodNanos, task);
    timer.scheduleRun();
    return timer;
  }

  @Override
  public void cancel() {
    isCanceled = true;
    Future<?> run = nextRun;
    if (run != null) {
      run.cancel(false);
    }
  }

  /** Leaves at least half a period, in which the loop reads what the next run may depend on. */
  static long computeDelayNanos(long nowNanos, long periodNanos) {
    if (periodNanos > MAX_ALIGNED_PERIOD_NANOS) {
      return periodNanos;
    }
    long delayNanos = periodNanos - Math.floorMod(nowNanos, periodNanos);
    return delayNanos < periodNanos / 2 ? delayNanos + periodNanos : delayNanos;
  }

  private void scheduleRun() {
    long delayNanos = computeDelayNanos(System.nanoTime(), periodNanos);
    nextRun = eventLoop.schedule(this::runTask, delayNanos, TimeUnit.NANOSECONDS);
  }

  private void runTask() {
    if (!isCanceled) {
      FatalErrors.runOrHalt(task);
    }
    if (!isCanceled && !eventLoop.isShuttingDown()) {
      scheduleRun();
    }
  }
}
