package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Detects, within one round trip and a margin, that a connection has stopped delivering.
 *
 * <p>A network that holds requests delivers them all at once when it heals, on top of whatever the
 * site that has taken over sends. Paced calls therefore stop while an echo is overdue, which keeps
 * that burst within the share of a rate limit that the senders leave unused (P7).
 */
final class EchoMonitor {
  private static final long MARGIN_NANOS = MILLISECONDS.toNanos(25);

  /** The estimate falls at once and rises slowly, so one late response barely raises it. */
  private static final int RISE_DIVISOR = 8;

  private long roundTripNanos;
  private long oldestEchoNanos;
  private boolean isAwaitingResponse;

  boolean isAwaitingResponse() {
    return isAwaitingResponse;
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  boolean isOverdue(long nowNanos) {
    return isAwaitingResponse && nowNanos - oldestEchoNanos > roundTripNanos + MARGIN_NANOS;
  }

  void recordEcho(long nowNanos) {
    if (!isAwaitingResponse) {
      isAwaitingResponse = true;
      oldestEchoNanos = nowNanos;
    }
  }

  /** Any response ends the wait, because the acquirer may have dropped an earlier echo. */
  void recordResponse(long nowNanos) {
    if (isAwaitingResponse) {
      isAwaitingResponse = false;
      long sampleNanos = nowNanos - oldestEchoNanos;
      long riseNanos = Math.min(sampleNanos - roundTripNanos, MARGIN_NANOS) / RISE_DIVISOR;
      roundTripNanos = Math.min(sampleNanos, roundTripNanos + Math.max(0, riseNanos));
    }
  }
}
