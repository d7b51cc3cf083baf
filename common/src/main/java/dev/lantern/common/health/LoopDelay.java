package dev.lantern.common.health;

import dev.lantern.common.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * An event loop's own queue delay: how late a timer runs that was set while the loop had work. The
 * timer waits behind the same input, and for the same CPU, as a new request. It includes no network
 * and no other process. An idle loop sets no timer.
 */
public final class LoopDelay {
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final Scheduler scheduler;
  private final Runnable listener;
  private final Runnable sampleTask = this::finishSample;
  private boolean isSampling;
  private long dueNanos;
  private long delayNanos;

  public LoopDelay(Scheduler scheduler) {
    this(scheduler, () -> {});
  }

  /** {@code listener} runs after each sample. A time without work counts as one sample of 0. */
  public LoopDelay(Scheduler scheduler, Runnable listener) {
    this.scheduler = scheduler;
    this.listener = listener;
    this.dueNanos = scheduler.getMonotonicNanos();
  }

  /** Starts a sample unless one is in progress. Call it for each request or batch. */
  public void recordWork() {
    if (isSampling) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (isIdle(nowNanos)) {
      delayNanos = 0;
      listener.run();
    }
    isSampling = true;
    dueNanos = nowNanos + SAMPLE_PERIOD_NANOS;
    scheduler.schedule(SAMPLE_PERIOD_NANOS, sampleTask);
  }

  /** Returns the latest sample, or 0 if the loop has been without work since. */
  public long getDelayNanos() {
    return !isSampling && isIdle(scheduler.getMonotonicNanos()) ? 0 : delayNanos;
  }

  private boolean isIdle(long nowNanos) {
    return nowNanos - dueNanos - delayNanos > Math.max(SAMPLE_PERIOD_NANOS, delayNanos / 2);
  }

  private void finishSample() {
    isSampling = false;
    delayNanos = Math.max(0, scheduler.getMonotonicNanos() - dueNanos);
    listener.run();
  }
}
