package dev.lantern.acquirer.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Limits an acquirer that declines everything to one payment a second, until it approves one.
 *
 * <p>A merchant's bad cards can cause the same run of declines, so it only changes the preference
 * among acquirers, and never refuses a payment.
 */
final class DeclineMonitor {
  private static final int MAX_CONSECUTIVE_DECLINE_COUNT = 100;
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);

  private int declineCount;
  private long nextProbeNanos;

  boolean isDeclining() {
    return declineCount >= MAX_CONSECUTIVE_DECLINE_COUNT;
  }

  boolean permitsPayment(long nowNanos) {
    return !isDeclining() || nowNanos - nextProbeNanos >= 0;
  }

  void recordPayment(long nowNanos) {
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
  }

  /** Permits another probe in place of a payment that was not sent. */
  void cancelPayment(long nowNanos) {
    nextProbeNanos = nowNanos;
  }

  void recordDecision(boolean isApproved) {
    declineCount = isApproved ? 0 : Math.min(declineCount + 1, MAX_CONSECUTIVE_DECLINE_COUNT);
  }
}
