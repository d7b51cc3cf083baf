package dev.lantern.acquirer.routing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.resolution.RecoveryCapacity;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * One loop's share of the payments that an acquirer's limits can resolve within 10 minutes (P7).
 *
 * <p>Every payment in flight could become in doubt, and would then need an inquiry and possibly a
 * reversal. Payments that did end in doubt keep their slot for as long as those calls take, or
 * until a late response decides them.
 */
final class RecoveryBudget {
  private final double resolutionsPerNano;
  private final int capacity;
  private double distanceFactor = 1;
  private int inFlightCount;

  /** Oldest first. The limits are assumed to resolve them in this order. */
  private final SequencedSet<Long> inDoubtReferences = new LinkedHashSet<>();

  /** The progress on the oldest payment in doubt, from 0 to 1. */
  private double resolvedShare;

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
    return inFlightCount + inDoubtReferences.size() + 1 <= getSlotCount();
  }

  /** Returns the share of the slots that no payment in doubt holds. */
  double getShareNotInDoubt() {
    return 1 - inDoubtReferences.size() / getSlotCount();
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

  void recordInDoubt(long reference, long nowNanos) {
    drainBacklog(nowNanos);
    inDoubtReferences.add(reference);
  }

  /** Frees the slot of {@code reference}, if it still has one. */
  void recordLateDecision(long reference) {
    inDoubtReferences.remove(reference);
  }

  private double getSlotCount() {
    return Math.max(1, distanceFactor * capacity);
  }

  private void drainBacklog(long nowNanos) {
    resolvedShare += (nowNanos - updatedAtNanos) * distanceFactor * resolutionsPerNano;
    updatedAtNanos = nowNanos;
    while (resolvedShare >= 1 && !inDoubtReferences.isEmpty()) {
      inDoubtReferences.removeFirst();
      resolvedShare--;
    }
    if (inDoubtReferences.isEmpty()) {
      resolvedShare = 0;
    }
  }
}
