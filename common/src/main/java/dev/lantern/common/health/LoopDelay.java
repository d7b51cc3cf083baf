package dev.lantern.common.health;

import dev.lantern.common.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;

/**
 * An event loop's own queue delay: how late a timer runs that was set while the loop had work. The
 * timer waits behind the same input, and for the same CPU, as a new request. It includes no network
 * and no other process. An idle loop sets no timer.
 */
public final class LoopDelay {
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final int MAX_IDLE_WEIGHT = 20;
  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  private final Scheduler scheduler;
  private final IntConsumer listener;
  private final Runnable sampleTask = this::finishSample;
  private boolean isSampling;
  private long dueNanos;
  private long delayNanos;
  private long windowStartNanos;
  private long minDelayNanos;
  private long previousMinDelayNanos;

  public LoopDelay(Scheduler scheduler) {
    this(scheduler, _ -> {});
  }

  /**
   * {@code listener} runs after each sample, and takes its weight. A time without work is a sample
   * of 0 that weighs as much as the samples that would fit into it, so that a loop whose requests
   * come in bursts does not seem to be saturated.
   */
  public LoopDelay(Scheduler scheduler, IntConsumer listener) {
    this.scheduler = scheduler;
    this.listener = listener;
    this.dueNanos = scheduler.getMonotonicNanos();
    this.windowStartNanos = dueNanos;
  }

  /** Starts a sample unless one is in progress. Call it for each request or batch. */
  public void recordWork() {
    if (isSampling) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (isIdle(nowNanos)) {
      long periodCount = (nowNanos - dueNanos - delayNanos) / SAMPLE_PERIOD_NANOS;
      recordSample(0, Math.clamp(periodCount, 1, MAX_IDLE_WEIGHT), nowNanos);
    }
    isSampling = true;
    dueNanos = nowNanos + SAMPLE_PERIOD_NANOS;
    scheduler.schedule(SAMPLE_PERIOD_NANOS, sampleTask);
  }

  /** Returns the latest sample, or 0 if the loop has been without work since. */
  public long getDelayNanos() {
    return !isSampling && isIdle(scheduler.getMonotonicNanos()) ? 0 : delayNanos;
  }

  /**
   * Returns the lowest sample of the last one to two windows. Only a loop that never catches up has
   * such a delay: a pause or a burst raises the samples, but leaves the loop time to spare.
   */
  public long getStandingDelayNanos() {
    return Math.min(getDelayNanos(), Math.min(minDelayNanos, previousMinDelayNanos));
  }

  private void recordSample(long sampleNanos, int weight, long nowNanos) {
    delayNanos = sampleNanos;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      previousMinDelayNanos = minDelayNanos;
      minDelayNanos = sampleNanos;
    }
    minDelayNanos = Math.min(minDelayNanos, sampleNanos);
    listener.accept(weight);
  }

  private boolean isIdle(long nowNanos) {
    return nowNanos - dueNanos - delayNanos > Math.max(SAMPLE_PERIOD_NANOS, delayNanos / 2);
  }

  private void finishSample() {
    isSampling = false;
    long nowNanos = scheduler.getMonotonicNanos();
    recordSample(Math.max(0, nowNanos - dueNanos), 1, nowNanos);
  }
}
