package dev.lantern.common.node;

import dev.lantern.common.runtime.Scheduler;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/**
 * Samples the duration of an event loop's iterations. A request that arrives during one waits for
 * the next, whether it comes over HTTP/1.1, over HTTP/2 or from an edge.
 */
public final class LoopLagMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(15);

  private final Scheduler scheduler;
  private final LongConsumer listener;
  private volatile long maxLagNanos;
  private volatile long previousMaxLagNanos;

  /** Starts to pass each sample, in nanoseconds, to {@code listener} on the loop. */
  public LoopLagMonitor(Scheduler scheduler, LongConsumer listener) {
    this(scheduler, SAMPLE_INTERVAL_NANOS, listener);
  }

  LoopLagMonitor(Scheduler scheduler, long sampleIntervalNanos, LongConsumer listener) {
    this.scheduler = scheduler;
    this.listener = listener;
    scheduler.schedulePeriodically(sampleIntervalNanos, this::startSample);
    scheduler.schedulePeriodically(WINDOW_NANOS, this::startWindow);
  }

  /** Returns the largest sample of the last 15 to 30 s. Any thread may ask. */
  public long getRecentMaxLagNanos() {
    return Math.max(maxLagNanos, previousMaxLagNanos);
  }

  private void startSample() {
    long startNanos = scheduler.getMonotonicNanos();
    // Unlike a task, a timer runs only after the loop has polled and read its sockets again.
    scheduler.schedule(1, () -> finishSample(scheduler.getMonotonicNanos() - startNanos));
  }

  private void finishSample(long lagNanos) {
    maxLagNanos = Math.max(maxLagNanos, lagNanos);
    listener.accept(lagNanos);
  }

  private void startWindow() {
    previousMaxLagNanos = maxLagNanos;
    maxLagNanos = 0;
  }
}
