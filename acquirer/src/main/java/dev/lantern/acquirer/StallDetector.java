package dev.lantern.acquirer;

/**
 * Detects a connection that answers echoes but no calls, as when a proxy has lost its backend.
 *
 * <p>It counts rounds of timeouts: a call starts a round if it was sent after the previous round
 * began. The timeouts of one burst are therefore one round.
 */
final class StallDetector {
  private static final int STALLED_ROUND_COUNT = 3;

  private int roundCount;
  private long roundStartNanos;

  boolean isStalled() {
    return roundCount >= STALLED_ROUND_COUNT;
  }

  void recordTimeout(long sentAtNanos, long nowNanos) {
    if (roundCount == 0 || sentAtNanos - roundStartNanos >= 0) {
      roundCount++;
      roundStartNanos = nowNanos;
    }
  }

  void recordResponse() {
    roundCount = 0;
  }
}
