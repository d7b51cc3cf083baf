package dev.lantern.acquirer.routing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.resolution.RecoveryCapacity;

/**
 * One loop's share of the payments that an acquirer's limits can resolve within 10 minutes (P7).
 *
 * <p>Every payment in flight could become in doubt, and would then need an inquiry and possibly a
 * reversal. Payments that did end in doubt keep their slot for as long as those calls take.
 */
final class RecoveryBudget {
  private final double resolutionsPerNano;
  private final int capacity;
  private double distanceFactor = 1;
  private int inFlightCount;
  private double inDoubtCount;
  private long updatedAtNanos;

  /** Creates one of the {@code shareCount} equal shares of the site's budget. */
  RecoveryBudget(AcquirerProfile profile, int shareCount) {
    resolutionsPerNano = RecoveryCapacity.computeResolutionsPerSecond(profile) / shareCount / 1e9;
    capacity = (int) Math.max(1, RecoveryCapacity.computeMaxOpenCount(profile) / shareCount);
  }

  void updateRoundTrip(long roundTripNanos) {
    distanceFactor = RecoveryCapacity.computeDistanceFactor(roundTripNanos);
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  boolean hasFreeSlot(long nowNanos) {
    drainBacklog(nowNanos);
    return inFlightCount + inDoubtCount + 1 <= Math.max(1, distanceFactor * capacity);
  }

  void reserveSlot() {
    inFlightCount++;
  }

  void releaseSlot() {
    if (inFlightCount == 0) {
      throw new IllegalStateException("Cannot release a slot at inFlightCount=0");
    }
    inFlightCount--;
  }

  void recordInDoubt(long nowNanos) {
    drainBacklog(nowNanos);
    inDoubtCount++;
  }

  private void drainBacklog(long nowNanos) {
    if (inDoubtCount > 0) {
      double resolvedCount = (nowNanos - updatedAtNanos) * distanceFactor * resolutionsPerNano;
      inDoubtCount = Math.max(0, inDoubtCount - resolvedCount);
    }
    updatedAtNanos = nowNanos;
  }
}
