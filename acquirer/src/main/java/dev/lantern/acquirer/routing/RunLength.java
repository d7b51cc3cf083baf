package dev.lantern.acquirer.routing;

import java.util.concurrent.TimeUnit;

/**
 * How many consecutive payments of a loop go to one acquirer, so that they share a socket write.
 * With a draw for each payment, a busy loop writes to every acquirer in every iteration
 * (journal/gateway-cost.md). The length does not depend on the acquirer, so the weights hold.
 */
final class RunLength {
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Several times the spread of the grants of payments that arrived together. */
  private static final long RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(8);

  private static final int MAX_LENGTH = 128;

  private long sampleStartNanos;
  private int sampleCount;
  private int length = 1;

  RunLength(long nowNanos) {
    sampleStartNanos = nowNanos;
  }

  /** Counts a payment, and returns the length, which is 1 below 250 payments a second. */
  int recordPayment(long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_PERIOD_NANOS) {
      length = Math.clamp(sampleCount * RUN_NANOS / elapsedNanos, 1, MAX_LENGTH);
      sampleStartNanos = nowNanos;
      sampleCount = 0;
    }
    sampleCount++;
    return length;
  }
}
