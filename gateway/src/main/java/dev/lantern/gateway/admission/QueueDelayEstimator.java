package dev.lantern.gateway.admission;

import java.util.concurrent.TimeUnit;

/**
 * Derives the queueing delay between a gateway and the journal from the latency of intents, which
 * includes every queue on that path: the gateway's loop, the links, the stores and their disks.
 *
 * <p>The baseline is the lowest latency of the last few minutes, so the round trip between the
 * sites needs no configuration.
 */
final class QueueDelayEstimator {
  /** Keeps the backlog of one stalled shard from dominating the mean. */
  private static final long MAX_SAMPLE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int TICKS_PER_BASELINE_PERIOD = 1_200;

  /**
   * An overloaded store answers in bursts, and the ticks between them do not show an empty queue.
   */
  private static final int MAX_REPEATED_TICK_COUNT = 10;

  private long previousMinLatencyNanos = Long.MAX_VALUE;
  private long currentMinLatencyNanos = Long.MAX_VALUE;
  private int periodTickCount;
  private long delaySumNanos;
  private int sampleCount;
  private long delayNanos;
  private int emptyTickCount;

  void recordLatency(long latencyNanos) {
    currentMinLatencyNanos = Math.min(currentMinLatencyNanos, latencyNanos);
    long baselineNanos = Math.min(previousMinLatencyNanos, currentMinLatencyNanos);
    delaySumNanos += Math.min(latencyNanos - baselineNanos, MAX_SAMPLE_DELAY_NANOS);
    sampleCount++;
  }

  /**
   * Ends a tick and returns its mean delay. Without a commit, the last delay stands for a second.
   *
   * @param isOverloaded slows the aging of the baseline, since most samples then include queueing
   */
  long finishTick(boolean isOverloaded) {
    if (sampleCount > 0) {
      delayNanos = delaySumNanos / sampleCount;
      emptyTickCount = 0;
    } else if (++emptyTickCount > MAX_REPEATED_TICK_COUNT) {
      delayNanos = 0;
    }
    delaySumNanos = 0;
    sampleCount = 0;
    periodTickCount += isOverloaded ? 1 : 10;
    if (periodTickCount >= 10 * TICKS_PER_BASELINE_PERIOD) {
      periodTickCount = 0;
      previousMinLatencyNanos = currentMinLatencyNanos;
      currentMinLatencyNanos = Long.MAX_VALUE;
    }
    return delayNanos;
  }
}
