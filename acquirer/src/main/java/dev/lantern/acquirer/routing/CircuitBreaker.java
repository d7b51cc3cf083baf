package dev.lantern.acquirer.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Stops new payments to an acquirer whose link works but whose answers do not.
 *
 * <p>It opens when 8 of the last 16 authorizations got no decision. While it is open, one payment a
 * second is let through as a probe, and three decisions in a row close it. Only one decision counts
 * for each probe: a slow acquirer has hundreds of earlier payments in flight, which would close it
 * at once.
 */
final class CircuitBreaker {
  private static final int WINDOW_MASK = 0xffff;
  private static final int OPENING_FAILURE_COUNT = 8;
  private static final int CLOSING_MASK = 0b111;
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(1);

  /** One bit for each recent result, set for a failure, with the latest in the lowest bit. */
  private int failureBits;

  private boolean isOpen;
  private long nextProbeNanos;
  private int uncountedProbeCount;

  boolean isOpen() {
    return isOpen;
  }

  boolean permitsPayment(long nowNanos) {
    return !isOpen || nowNanos - nextProbeNanos >= 0;
  }

  void recordPayment(long nowNanos) {
    nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    uncountedProbeCount = isOpen ? uncountedProbeCount + 1 : 0;
  }

  /** Permits another probe in place of one that was not sent. */
  void cancelPayment(long nowNanos) {
    if (isOpen && uncountedProbeCount > 0) {
      uncountedProbeCount--;
      nextProbeNanos = nowNanos;
    }
  }

  void recordResult(boolean isFailure) {
    if (isOpen && uncountedProbeCount > 0) {
      uncountedProbeCount--;
    } else if (isOpen && !isFailure) {
      return;
    }
    failureBits = ((failureBits << 1) | (isFailure ? 1 : 0)) & WINDOW_MASK;
    if (!isOpen) {
      isOpen = Integer.bitCount(failureBits) >= OPENING_FAILURE_COUNT;
    } else if ((failureBits & CLOSING_MASK) == 0) {
      isOpen = false;
      failureBits = 0;
    }
  }
}
