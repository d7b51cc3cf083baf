package dev.lantern.common.health;

import java.time.Duration;

/**
 * The thresholds of an {@link OutlierDetector}. The more a move of work costs, the longer its
 * confirmation should be.
 *
 * @param ratio a peer is degraded while its latency exceeds its peers' by this factor and also by
 *     the margin
 * @param latencyMargin the least excess of latency that counts
 * @param confirmation the degraded time, in one stretch or in many, that ejects a peer
 * @param toleratedDutyCycle the rate at which degraded time is forgotten while the peer is normal.
 *     With 0.02, stalls that take over 2% of the time add up to an ejection
 * @param minEjection how long a first ejection lasts beyond the latest confirmation
 * @param maxEjection the limit of that duration, which doubles with each repeat. A peer that has
 *     been back for this long starts at {@code minEjection} again
 * @param recovery the time in which the weight then rises from 0 to 1
 */
public record OutlierPolicy(
    double ratio,
    Duration latencyMargin,
    Duration confirmation,
    double toleratedDutyCycle,
    Duration minEjection,
    Duration maxEjection,
    Duration recovery) {
  public OutlierPolicy {
    if (ratio < 1 || !confirmation.isPositive() || minEjection.compareTo(maxEjection) > 0) {
      throw new IllegalArgumentException(
          "Expected ratio=%s >= 1, confirmation=%s > 0 and minEjection=%s <= maxEjection=%s"
              .formatted(ratio, confirmation, minEjection, maxEjection));
    }
  }
}
