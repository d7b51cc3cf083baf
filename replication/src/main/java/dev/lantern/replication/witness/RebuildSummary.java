package dev.lantern.replication.witness;

import dev.lantern.replication.proto.RebuildPhase;
import dev.lantern.replication.proto.RebuildProgress;
import dev.lantern.replication.proto.ReplicaReport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The progress of all replicas that one store rebuilds.
 *
 * @param totalBytes covers only the replicas whose source has described its snapshot
 * @param remainingSeconds of the copy or of the catch-up; null unless every replica has an estimate
 * @param lacksSpace whether a replica waits for disk space that no other rebuild will free
 * @param description completes the sentence "The store is ..."
 */
public record RebuildSummary(
    int replicaCount,
    long copiedBytes,
    long totalBytes,
    @Nullable Long remainingSeconds,
    boolean lacksSpace,
    String description) {

  /** Returns null if none of {@code replicas} is being rebuilt, or lacks a segment. */
  static @Nullable RebuildSummary summarizeReplicas(List<ReplicaReport> replicas) {
    List<RebuildProgress> rebuilds =
        replicas.stream().filter(ReplicaReport::hasRebuild).map(ReplicaReport::getRebuild).toList();
    long missingCount = replicas.stream().mapToLong(it -> it.getSegments().getMissingCount()).sum();
    if (rebuilds.isEmpty() && missingCount == 0) {
      return null;
    }
    long copiedBytes = rebuilds.stream().mapToLong(RebuildProgress::getCopiedBytes).sum();
    long totalBytes = rebuilds.stream().mapToLong(RebuildProgress::getTotalBytes).sum();
    Long remainingSeconds =
        !rebuilds.isEmpty() && rebuilds.stream().allMatch(RebuildProgress::hasRemainingSeconds)
            ? rebuilds.stream()
                .map(rebuild -> Integer.toUnsignedLong(rebuild.getRemainingSeconds()))
                .reduce(0L, Math::max)
            : null;
    Map<RebuildPhase, Integer> countsByPhase = new EnumMap<>(RebuildPhase.class);
    rebuilds.forEach(rebuild -> countsByPhase.merge(rebuild.getPhase(), 1, Integer::sum));
    List<String> facts = new ArrayList<>();
    countsByPhase.forEach((phase, count) -> facts.add(count + " " + formatPhase(phase)));
    if (totalBytes > 0) {
      facts.add(
          String.format(Locale.ROOT, "%,d of %,d MiB copied", copiedBytes >> 20, totalBytes >> 20));
    }
    if (missingCount > 0) {
      facts.add(String.format(Locale.ROOT, "%,d segments to fetch", missingCount));
    }
    if (remainingSeconds != null) {
      facts.add(
          "about "
              + ClusterStatus.formatDuration(Duration.ofSeconds(remainingSeconds))
              + " left in this phase");
    }
    return new RebuildSummary(
        (int)
            replicas.stream()
                .filter(it -> it.hasRebuild() || it.getSegments().getMissingCount() > 0)
                .count(),
        copiedBytes,
        totalBytes,
        remainingSeconds,
        countsByPhase.containsKey(RebuildPhase.REBUILD_PHASE_WAITING_FOR_SPACE)
            && !countsByPhase.containsKey(RebuildPhase.REBUILD_PHASE_COPYING)
            && !countsByPhase.containsKey(RebuildPhase.REBUILD_PHASE_INSTALLING),
        "rebuilding replicas: " + String.join(", ", facts));
  }

  private static String formatPhase(RebuildPhase phase) {
    return phase.name().replace("REBUILD_PHASE_", "").replace('_', ' ').toLowerCase(Locale.ROOT);
  }
}
