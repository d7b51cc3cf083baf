package dev.lantern.payments.client;

import dev.lantern.payments.proto.GrantTiming;

/**
 * Translates one shard leader's monotonic clock to this gateway's, always too early.
 *
 * <p>A response is written after its request was sent, so each grant bounds the offset between the
 * clocks. The tightest bound is kept, which dates the grants of a leader whose requests now queue
 * for seconds.
 */
final class LeaderClock {
  /** The clocks' rates may differ by 2%, as for leases. */
  private static final long DRIFT_DIVISOR = 50;

  private long term = -1;

  // When the leader's clock read anchorLeaderNanos, the local one read at least anchorLocalNanos.
  private long anchorLeaderNanos;
  private long anchorLocalNanos;

  /**
   * Returns a local time that is not after the leader applied the intent that {@code timing} dates.
   *
   * @param requestNanos the local time before the first transmission of the answered request
   * @param responseNanos the local time after the arrival of the response
   */
  long computeAppliedNanos(GrantTiming timing, long requestNanos, long responseNanos) {
    long elapsedNanos = timing.getMonotonicNanos() - anchorLeaderNanos;
    long localNanos = anchorLocalNanos + elapsedNanos - Math.abs(elapsedNanos) / DRIFT_DIVISOR;
    // A bound after the response means that the local clock has stopped, as in a suspended machine.
    if (timing.getTerm() != term
        || localNanos - requestNanos < 0
        || localNanos - responseNanos > 0) {
      term = timing.getTerm();
      anchorLeaderNanos = timing.getMonotonicNanos();
      anchorLocalNanos = requestNanos;
      localNanos = requestNanos;
    }
    long ageNanos = timing.getIntentAgeNanos();
    return localNanos - ageNanos - ageNanos / DRIFT_DIVISOR;
  }
}
