package dev.lantern.replication.gateway;

import dev.lantern.replication.proto.NodeReportResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The newest share of each witness in one epoch. Two shares form a lease (E1) if their witnesses
 * count each other, so one that has been replaced extends no lease even if it still runs (W4).
 */
final class LeaseShares {
  private record Share(String witness, long expiryNanos, List<String> countedWitnesses) {
    /** Release 0.3.0 lists no witnesses. */
    boolean counts(Share other) {
      return !witness.equals(other.witness)
          && (countedWitnesses.isEmpty() || countedWitnesses.contains(other.witness));
    }
  }

  private final Map<String, Share> sharesByWitness = new HashMap<>();

  void clear() {
    sharesByWitness.clear();
  }

  void addShare(String witness, NodeReportResponse response) {
    long expiryNanos = response.getSentNanos() + response.getLeaseNanos();
    sharesByWitness.merge(
        witness,
        new Share(witness, expiryNanos, response.getWitnessesList()),
        (known, share) -> known.expiryNanos() - expiryNanos > 0 ? known : share);
  }

  /** Returns the latest time at which two shares that form a lease are both unexpired. */
  OptionalLong findExpiryNanos() {
    OptionalLong expiryNanos = OptionalLong.empty();
    for (Share share : sharesByWitness.values()) {
      if ((expiryNanos.isEmpty() || share.expiryNanos() - expiryNanos.getAsLong() > 0)
          && hasLaterPartner(share)) {
        expiryNanos = OptionalLong.of(share.expiryNanos());
      }
    }
    return expiryNanos;
  }

  private boolean hasLaterPartner(Share share) {
    return sharesByWitness.values().stream()
        .anyMatch(other ->
            other.expiryNanos() - share.expiryNanos() >= 0
                && share.counts(other)
                && other.counts(share));
  }
}
