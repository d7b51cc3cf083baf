package dev.lantern.gateway.admission;

import java.util.concurrent.TimeUnit;

/**
 * The number of requests that may be outstanding at a server, steered by the queue delay that the
 * server measures. A network delay is not part of that, so no baseline latency is estimated.
 *
 * <p>The target delay rises as the limit falls. Clients of one server therefore converge to one
 * limit, and a delay that the load does not cause, as on a noisy host, cannot drive it to zero.
 */
final class CreditLimit {
  /**
   * The range of a limit.
   *
   * @param startCount the limit at a server that is cold
   * @param restCount the limit at a server without a queue, unless more than half of it is in use
   */
  record Bounds(int minCount, int startCount, int restCount, int maxCount) {}

  /** An interval ends with the first request that started this long after its beginning. */
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The target from twice the limit at rest upward. */
  private static final double MIN_TARGET_NANOS = 5e6;

  /**
   * Slower commits return credits in bursts, between which only a longer queue keeps the server
   * busy. So the target rises by half of the time beyond this.
   */
  private static final double USUAL_ROUND_TRIP_NANOS = 80e6;

  /** Up to this delay, a long round trip may come from commits in bursts, and not from a queue. */
  private static final double MAX_BURST_DELAY_NANOS = 50e6;

  /** Keeps the samples near zero from dominating the geometric mean. */
  private static final double DELAY_OFFSET_NANOS = 2e6;

  private static final double MIN_DECREASE_FACTOR = 0.25;
  private static final double CONGESTED_GROWTH = 0.15;

  /** For this many intervals after a decrease, the limit grows slowly. It then doubles. */
  private static final int CONGESTED_INTERVAL_COUNT = 5;

  /** A limit that no sample has supported for this long is forgotten. */
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private Bounds bounds;
  private double limit;
  private long intervalStartNanos;
  private double logDelaySum;
  private long roundTripSumNanos;
  private int sampleCount;
  private int peakUsage;
  private int congestedIntervalCount;
  private boolean wasDelayed;

  CreditLimit(Bounds bounds, long nowNanos) {
    this.bounds = bounds;
    this.limit = bounds.restCount();
    this.intervalStartNanos = nowNanos;
  }

  int getCount() {
    return (int) limit;
  }

  /** Returns whether a delay or a restart holds the limit below its value at rest. */
  boolean isReduced() {
    return limit < bounds.restCount();
  }

  void setBounds(Bounds newBounds) {
    double keptLimit = isReduced() ? Math.min(limit, newBounds.restCount()) : newBounds.restCount();
    bounds = newBounds;
    limit = Math.max(keptLimit, newBounds.minCount());
  }

  /** Starts again from the limit for a cold server. */
  void restartLimit(long nowNanos) {
    limit = bounds.startCount();
    congestedIntervalCount = 0;
    wasDelayed = true;
    startInterval(nowNanos);
  }

  /** Reports that {@code usedCount} requests are outstanding. */
  void recordUsage(int usedCount) {
    peakUsage = Math.max(peakUsage, usedCount);
  }

  /**
   * Reports the delay that a request met which was outstanding from {@code startNanos} until now.
   * The geometric mean of an interval counts, so one pause among prompt samples does not.
   */
  void recordDelay(long delayNanos, int weight, long startNanos, long nowNanos) {
    // An older request shows the effect of an earlier limit.
    if (startNanos - intervalStartNanos < 0) {
      return;
    }
    logDelaySum += weight * Math.log(delayNanos + DELAY_OFFSET_NANOS);
    roundTripSumNanos += weight * (nowNanos - startNanos);
    sampleCount += weight;
    long elapsedNanos = startNanos - intervalStartNanos;
    if (elapsedNanos >= INTERVAL_NANOS) {
      if (elapsedNanos >= IDLE_TIMEOUT_NANOS && peakUsage < getCount()) {
        limit = bounds.restCount();
      } else {
        adjustLimit(Math.exp(logDelaySum / sampleCount) - DELAY_OFFSET_NANOS);
      }
      startInterval(nowNanos);
    }
  }

  private void adjustLimit(double loopDelayNanos) {
    double usedCount = Math.clamp(peakUsage, 1, limit);
    double roundTripNanos = Math.max(loopDelayNanos, (double) roundTripSumNanos / sampleCount);
    double delayNanos = computeTotalDelayNanos(loopDelayNanos, roundTripNanos);
    double targetNanos =
        MIN_TARGET_NANOS * Math.sqrt(Math.max(1, 2 * bounds.restCount() / usedCount))
            + Math.max(0, roundTripNanos - delayNanos - USUAL_ROUND_TRIP_NANOS) / 2;
    boolean isDelayed = delayNanos > targetNanos;
    if (!isDelayed) {
      double growth = congestedIntervalCount > 0 ? CONGESTED_GROWTH : 1;
      limit += (growth * limit + 1) * (1 - delayNanos / targetNanos);
      limit = Math.min(limit, Math.max(bounds.restCount(), 2 * peakUsage));
      congestedIntervalCount = Math.max(0, congestedIntervalCount - 1);
    } else if (wasDelayed || congestedIntervalCount > 0) {
      // By Little's law, this removes the requests that wait beyond the target.
      double factor = 1 - (delayNanos - targetNanos) / roundTripNanos;
      limit = usedCount * Math.max(MIN_DECREASE_FACTOR, factor);
      congestedIntervalCount = CONGESTED_INTERVAL_COUNT;
    }
    wasDelayed = isDelayed;
    limit = Math.clamp(limit, bounds.minCount(), bounds.maxCount());
  }

  /**
   * An intent waits for a store's loop twice: to be read, and for the acknowledgements that commit
   * it. The second wait counts as far as the round trip shows it.
   */
  private static double computeTotalDelayNanos(double loopDelayNanos, double roundTripNanos) {
    double unexplainedNanos = roundTripNanos - USUAL_ROUND_TRIP_NANOS - loopDelayNanos;
    double secondWaitNanos = Math.min(unexplainedNanos, loopDelayNanos - MAX_BURST_DELAY_NANOS);
    return loopDelayNanos + Math.max(0, secondWaitNanos);
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    logDelaySum = 0;
    roundTripSumNanos = 0;
    sampleCount = 0;
    peakUsage = 0;
  }
}
