package dev.lantern.replication.shard;

import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Chooses the store from which a replica copies its snapshot. Replicas have different files, so a
 * change of source usually loses the copied bytes, and the timeout grows with them.
 */
final class SnapshotSourceSelector {
  /** Covers a restart of the source's process. */
  private static final int FIRST_TIMEOUT_TICKS = 600;

  /** Adds about the time that copying the bytes again would take, at 40 MiB/s. */
  private static final long COPIED_BYTES_PER_TIMEOUT_TICK = 2 << 20;

  private final ShardContext context;
  private final Set<String> failedSources = new HashSet<>();
  private String source;
  private int timeoutTicks = FIRST_TIMEOUT_TICKS;

  /** {@code source} is that of an interrupted transfer, or empty. */
  SnapshotSourceSelector(ShardContext context, String source) {
    this.context = context;
    this.source = context.loop().topology().findNode(source).isPresent() ? source : "";
  }

  /** Returns the current source, or empty. */
  String getSource() {
    return source;
  }

  /** Prefers the replica's own site, and a follower to the leader, which is busier. */
  void selectSourceIfAbsent(ShardConfiguration configuration) {
    if (!source.isEmpty()) {
      return;
    }
    List<String> candidates = listCandidates(configuration);
    if (failedSources.containsAll(candidates)) {
      failedSources.clear();
    }
    String self = context.getSelf().getNode();
    source =
        candidates.stream()
            .filter(node -> !failedSources.contains(node))
            .min(
                Comparator.comparing(
                        (String node) -> context.getLocation(node) != context.getLocation(self))
                    .thenComparing(node -> node.equals(configuration.getLeader().getNode())))
            .orElse("");
  }

  /**
   * Returns whether to give up a source that has been silent for {@code silentTicks}.
   *
   * @param isUrgent whether commits wait for a new member
   */
  boolean hasTimedOut(
      ShardConfiguration configuration, int silentTicks, long copiedBytes, boolean isUrgent) {
    if ((isUrgent || copiedBytes == 0) && !listCandidates(configuration).contains(source)) {
      return silentTicks >= 2 * ReplicationSettings.FAILURE_TIMEOUT_TICKS;
    }
    return silentTicks
        >= Math.min(
            timeoutTicks + copiedBytes / COPIED_BYTES_PER_TIMEOUT_TICK, SnapshotServer.LEASE_TICKS);
  }

  /** Gives the next source twice the time, in case all of them are slow. */
  void extendTimeout() {
    timeoutTicks = Math.min(2 * timeoutTicks, SnapshotServer.LEASE_TICKS);
  }

  void recordFailure() {
    failedSources.add(source);
    source = "";
  }

  /** Forgets everything about a rebuild that has ended. */
  void reset() {
    failedSources.clear();
    source = "";
    timeoutTicks = FIRST_TIMEOUT_TICKS;
  }

  private List<String> listCandidates(ShardConfiguration configuration) {
    return Stream.concat(
            configuration.getInSyncList().stream(), Stream.of(configuration.getLeader()))
        .map(Member::getNode)
        .filter(node -> !node.isEmpty() && !node.equals(context.getSelf().getNode()))
        .filter(node -> !context.isLogReplica(node))
        .toList();
  }
}
