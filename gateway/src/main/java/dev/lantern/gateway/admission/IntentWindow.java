package dev.lantern.gateway.admission;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides how many requests one loop may have open at one shard: enough to keep the shard busy, and
 * so few that they wait there for only {@link #TARGET_DELAY_NANOS}. This is delay-based congestion
 * control, and an intent's latency includes every queue from the gateway to the standby's disk.
 *
 * <p>The signal is the lowest latency of an interval. If the bottleneck was idle at any time, some
 * intent was fast, so pauses and bursts do not shrink the window below the shard's capacity.
 */
final class IntentWindow {
  private static final int MIN_SIZE = 8;

  /** A shorter queue gives a store smaller batches, which lowers its capacity. */
  private static final long TARGET_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A window of the largest size, with room, ignores the delays of a busy but healthy cluster. */
  private static final long ENTRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  // Jitter, as of a slow disk, is no queue. The target grows with it, as TCP's timeout does.
  private static final double JITTER_FACTOR = 3;
  private static final double JITTER_SMOOTHING = 0.125;
  private static final long MAX_JITTER_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The window shrinks from this many consecutive slow intervals on, or at twice the target. */
  private static final int MIN_SLOW_INTERVAL_COUNT = 3;

  /** No latency above this is accepted as a baseline: intents would miss their send deadline. */
  static final long MAX_BASELINE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A window with room and without an interval for this long returns to its largest size. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final double GROWTH_FACTOR = 1.25;
  private static final double MIN_SHRINK_FACTOR = 0.5;
  private static final double MAX_SHRINK_FACTOR = 0.9;

  /** Other loops' windows need this many intervals to react to the same delay. */
  private static final int MIN_FIXED_DELAY_INTERVAL_COUNT = 7;

  /**
   * A window that has only seen a standing queue overestimates the baseline, and displaces the
   * others. All gateways therefore shrink their full windows at the same wall-clock time, which
   * drains the queue as BBR's ProbeRTT does. Clock skew only makes that less effective.
   */
  private static final long DRAIN_PERIOD_MILLIS = 10_000;

  private static final double DRAIN_FACTOR = 0.7;

  /**
   * A store answers some shards a few milliseconds later than others, and steering each window to
   * the same latency would starve those. A full window keeps this share of its loop's mean.
   */
  private static final double MIN_SHARE_OF_MEAN_SIZE = 0.75;

  private final int maxSize;
  private double size;
  private long baselineNanos = MAX_BASELINE_NANOS;
  private long intervalStartNanos;
  private long intervalLatencyNanos = Long.MAX_VALUE;
  private long previousLatencyNanos;
  private double jitterNanos;
  private boolean wasFull;
  private long drainNumber;

  // The current run of consecutive intervals above the target.
  private int slowIntervalCount;
  private double sizeBeforeShrinking;
  private long lowestSlowLatencyNanos;

  IntentWindow(int maxSize, long nowNanos) {
    this.maxSize = Math.max(maxSize, MIN_SIZE);
    this.size = this.maxSize;
    this.intervalStartNanos = nowNanos;
  }

  int getSize() {
    return (int) size;
  }

  /** Reports that a request has to wait for a slot. */
  void recordFull() {
    wasFull = true;
  }

  /** Reports an intent that was requested at {@code startNanos} and ended at {@code nowNanos}. */
  void recordIntent(long startNanos, long nowNanos, int openCount) {
    // An older intent shows the effect of an earlier size.
    if (startNanos - intervalStartNanos < 0) {
      return;
    }
    intervalLatencyNanos = Math.min(intervalLatencyNanos, nowNanos - startNanos);
    if (startNanos - intervalStartNanos >= INTERVAL_NANOS) {
      adjustSize(Math.max(1, intervalLatencyNanos), openCount);
      previousLatencyNanos = intervalLatencyNanos;
      startInterval(nowNanos);
    }
  }

  /** Raises the smaller ones among {@code windows}, which are the full windows of one loop. */
  static void equalizeWindows(List<IntentWindow> windows) {
    double meanSize = windows.stream().mapToDouble(window -> window.size).average().orElse(0);
    long baselineNanos = windows.stream().mapToLong(window -> window.baselineNanos).max().orElse(0);
    for (IntentWindow window : windows) {
      if (window.previousLatencyNanos <= MAX_BASELINE_NANOS
          && window.size < MIN_SHARE_OF_MEAN_SIZE * meanSize) {
        window.size = MIN_SHARE_OF_MEAN_SIZE * meanSize;
        // It can no longer reach the minimum size, and so detect a fixed delay by itself.
        window.baselineNanos = baselineNanos;
      }
    }
  }

  /** Forgets a size that no recent intent supports, and starts each drain. */
  void runTick(long nowNanos, long wallClockMillis, int openCount) {
    // The intents of a full window at a stalled shard can outlast the timeout.
    if (nowNanos - intervalStartNanos >= IDLE_TIMEOUT_NANOS && openCount < getSize()) {
      size = maxSize;
      slowIntervalCount = 0;
      startInterval(nowNanos);
    }
    long newDrainNumber = wallClockMillis / DRAIN_PERIOD_MILLIS;
    if (newDrainNumber != drainNumber && wasFull && size < maxSize) {
      size = Math.max(MIN_SIZE, DRAIN_FACTOR * size);
    }
    drainNumber = newDrainNumber;
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    intervalLatencyNanos = Long.MAX_VALUE;
    wasFull = false;
  }

  private void adjustSize(long latencyNanos, int openCount) {
    baselineNanos = Math.min(baselineNanos, latencyNanos);
    long changeNanos = Math.min(MAX_JITTER_NANOS, Math.abs(latencyNanos - previousLatencyNanos));
    jitterNanos += JITTER_SMOOTHING * (changeNanos - jitterNanos);
    double targetNanos = wasFull || size < maxSize ? TARGET_DELAY_NANOS : ENTRY_DELAY_NANOS;
    double allowedDelayNanos = Math.max(targetNanos, JITTER_FACTOR * jitterNanos);
    double ratio = (baselineNanos + allowedDelayNanos) / latencyNanos;
    if (ratio >= 1) {
      slowIntervalCount = 0;
      // A small window gains the larger share, so windows at one bottleneck converge to one size.
      boolean isQueueShort = latencyNanos - baselineNanos < allowedDelayNanos / 2;
      size = Math.min(maxSize, Math.sqrt(size) + (isQueueShort ? GROWTH_FACTOR * size : size));
      return;
    }
    if (latencyNanos > MAX_BASELINE_NANOS) {
      // Intervals are now long, and none should be spent on removing slots that nobody uses.
      size = Math.clamp(openCount, MIN_SIZE, size);
    }
    if (slowIntervalCount++ == 0) {
      sizeBeforeShrinking = size;
      lowestSlowLatencyNanos = latencyNanos;
    }
    lowestSlowLatencyNanos = Math.min(lowestSlowLatencyNanos, latencyNanos);
    if (isFixedDelay(latencyNanos)) {
      baselineNanos = lowestSlowLatencyNanos;
      size = sizeBeforeShrinking;
      slowIntervalCount = 0;
    } else if (slowIntervalCount >= MIN_SLOW_INTERVAL_COUNT || ratio < MIN_SHRINK_FACTOR) {
      size = Math.max(MIN_SIZE, size * Math.clamp(ratio, MIN_SHRINK_FACTOR, MAX_SHRINK_FACTOR));
    }
  }

  /**
   * Returns whether the delay has outlasted the window, and so is no queue but a rerouted link or a
   * slow disk. Steering against it would only lower the throughput. A test that a single window
   * could pass sooner would mistake the other loops' queue for it (journal/admission-control.md).
   */
  private boolean isFixedDelay(long latencyNanos) {
    return size == MIN_SIZE
        && slowIntervalCount >= MIN_FIXED_DELAY_INTERVAL_COUNT
        && latencyNanos > MAX_SHRINK_FACTOR * previousLatencyNanos
        && latencyNanos <= MAX_BASELINE_NANOS;
  }
}
