package dev.lantern.replication.witness;

import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.SegmentCounts;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * Where the sealed segments of one store's replicas are.
 *
 * @param evictedCount those that it has only in cold storage
 * @param missingCount those of which it has no copy
 */
public record SegmentSummary(
    long localBytes, long evictedCount, long missingCount, boolean hasUploadFailed) {
  /** Returns null if none of {@code replicas} reports its segments. */
  static @Nullable SegmentSummary summarizeReplicas(List<ReplicaReport> replicas) {
    List<SegmentCounts> counts =
        replicas.stream()
            .filter(ReplicaReport::hasSegments)
            .map(ReplicaReport::getSegments)
            .toList();
    return counts.isEmpty()
        ? null
        : new SegmentSummary(
            counts.stream().mapToLong(SegmentCounts::getLocalBytes).sum(),
            counts.stream().mapToLong(SegmentCounts::getEvictedCount).sum(),
            counts.stream().mapToLong(SegmentCounts::getMissingCount).sum(),
            counts.stream().anyMatch(SegmentCounts::getHasUploadFailed));
  }

  /** Completes the sentence "The store ...". */
  public String describeColdStorage() {
    return String.format(
        Locale.ROOT,
        "has %,d MiB of segments on its disk, and %,d more segments in cold storage%s",
        localBytes >> 20,
        evictedCount,
        hasUploadFailed ? "; its last upload FAILED" : "");
  }
}
