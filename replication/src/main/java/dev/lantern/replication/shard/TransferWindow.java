package dev.lantern.replication.shard;

import java.util.concurrent.TimeUnit;

/**
 * The bytes that a transfer may have in flight. Commits share the link, and TCP alone would fill
 * its queue, so the window grows only while the round trip stays near the shortest one seen.
 */
final class TransferWindow {
  /** Encrypting a range occupies the source's loop for about 0.2 ms. */
  static final int MAX_RANGE_BYTES = 128 << 10;

  private static final int MIN_RANGE_BYTES = 16 << 10;
  private static final long RANGE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Within a site, one round trip has too few responses to tell a queue from a busy loop. */
  private static final long MIN_ROUND_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  private static final long TARGET_QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(6);
  private static final long MIN_BYTES = 32 << 10;
  private static final long INCREMENT_BYTES = 32 << 10;

  /** A delay that lasts this long at the smallest window is that of a new route. */
  private static final long ROUTE_CHANGE_NANOS = TimeUnit.SECONDS.toNanos(20);

  private boolean isPaced = true;
  private long byteCount = MIN_BYTES;
  private boolean isInSlowStart = true;
  private long baseRoundTripNanos = Long.MAX_VALUE;
  private long roundStartNanos;
  private long lastGrowthNanos;

  /** A queue delays every response of a round, whereas a busy loop delays only some. */
  private long shortestInRoundNanos = Long.MAX_VALUE;

  TransferWindow(long nowNanos) {
    this.roundStartNanos = nowNanos;
    this.lastGrowthNanos = nowNanos;
  }

  /** Returns a window for a transfer that payments wait for. Only the buffer budget limits it. */
  static TransferWindow createUnpaced(long nowNanos) {
    TransferWindow window = new TransferWindow(nowNanos);
    window.isPaced = false;
    return window;
  }

  boolean isPaced() {
    return isPaced;
  }

  long getByteCount() {
    return isPaced ? byteCount : Long.MAX_VALUE;
  }

  /**
   * Returns about what the transfer moves in 4 ms. Smaller ranges cost more CPU time for each byte,
   * and larger ones are bursts on a slow link.
   */
  long getRangeBytes() {
    long rangeCount = Math.max(2, baseRoundTripNanos / RANGE_NANOS);
    return Math.clamp(getByteCount() / rangeCount, MIN_RANGE_BYTES, MAX_RANGE_BYTES);
  }

  /** Records a response that spent {@code serviceNanos} of its round trip at the source. */
  void recordResponse(long sentNanos, long nowNanos, long serviceNanos, long maxBytes) {
    long roundTripNanos = Math.max(0, nowNanos - sentNanos - serviceNanos);
    baseRoundTripNanos = Math.min(baseRoundTripNanos, roundTripNanos);
    shortestInRoundNanos = Math.min(shortestInRoundNanos, roundTripNanos);
    if (sentNanos - roundStartNanos >= 0 && nowNanos - roundStartNanos >= MIN_ROUND_NANOS) {
      byteCount = Math.clamp(finishRound(nowNanos), MIN_BYTES, maxBytes);
      roundStartNanos = nowNanos;
      shortestInRoundNanos = Long.MAX_VALUE;
    }
  }

  /** Returns the next round's window. */
  private long finishRound(long nowNanos) {
    if (byteCount == MIN_BYTES && nowNanos - lastGrowthNanos > ROUTE_CHANGE_NANOS) {
      baseRoundTripNanos = shortestInRoundNanos;
    }
    long targetNanos = baseRoundTripNanos + TARGET_QUEUE_NANOS;
    if (shortestInRoundNanos <= targetNanos) {
      lastGrowthNanos = nowNanos;
      double headroom = (double) (targetNanos - shortestInRoundNanos) / TARGET_QUEUE_NANOS;
      return byteCount + (long) (headroom * (isInSlowStart ? byteCount / 2 : INCREMENT_BYTES));
    }
    isInSlowStart = false;
    double factor = (double) (targetNanos - TARGET_QUEUE_NANOS / 2) / shortestInRoundNanos;
    return (long) (byteCount * Math.max(factor, 0.7));
  }
}
