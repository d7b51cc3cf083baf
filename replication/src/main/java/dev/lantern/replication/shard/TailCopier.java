package dev.lantern.replication.shard;

import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a store that the leader cannot reach current by copying committed entries from the log
 * replicas, so that a long cut between the sites does not make a slow takeover (R4). A log replica
 * copies in the same way, from any member, what a rebuilt leader no longer has. So does a store
 * whose leader has skipped the tail.
 */
final class TailCopier {
  private static final int GAP_BACKOFF_TICKS = 100;
  private static final int STALL_TIMEOUT_TICKS = 40;

  private final ShardContext context;
  private final Fetcher fetcher;
  private List<String> sourceNodes = List.of();

  /** The members that had nothing for this log replica, until all have been asked. */
  private final Set<String> exhaustedNodes = new HashSet<>();

  private int idleTicks;

  TailCopier(ShardContext context, Fetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
  }

  /**
   * Called on each tick of a follower.
   *
   * @param needsEntries no leader sends any
   * @param hasDeltaAhead most of the tail can be skipped, which saves a snapshot later
   * @param needsSegments no snapshot has the segments that the entries produce
   */
  void handleTick(
      ShardConfiguration configuration,
      boolean needsEntries,
      boolean hasDeltaAhead,
      boolean needsSegments) {
    String self = context.getSelf().getNode();
    boolean isLogReplica = context.isLogReplica(self);
    boolean hasBase =
        configuration.hasBase()
            || ((isLogReplica || needsSegments) && configuration.hasInitialBase());
    if (!needsEntries || !hasBase || (hasCandidateInSite(configuration) && !hasDeltaAhead)) {
      fetcher.cancelRequest();
      return;
    }
    sourceNodes =
        configuration.getInSyncList().stream()
            .map(Member::getNode)
            .filter(node -> isLogReplica ? !node.equals(self) : context.isLogReplica(node))
            .filter(node -> !exhaustedNodes.contains(node))
            .sorted(Comparator.comparing(node -> !context.isLogReplica(node)))
            .toList();
    if (!isLogReplica && context.shard() % 2 == 0) {
      // A site's shards share the load among the log replicas.
      sourceNodes = sourceNodes.reversed();
    }
    if (!fetcher.isBusy() && --idleTicks <= 0) {
      fetchEntries();
    }
  }

  /** Returns whether the log replicas lack the entries that follow this log, or do not respond. */
  boolean isExhausted(ShardConfiguration configuration) {
    // A candidate that takes over installs a base with its set.
    return (!configuration.hasBase() && !hasCandidateInSite(configuration))
        || idleTicks > ReplicationSettings.HEARTBEAT_TICKS
        || fetcher.getStallTicks() >= STALL_TIMEOUT_TICKS;
  }

  /** Payments wait for the candidate's copy, which this one would slow down. */
  private boolean hasCandidateInSite(ShardConfiguration configuration) {
    return configuration.hasLeader()
        && configuration.getInstalledTerm() < configuration.getTerm()
        && context.getLocation(configuration.getLeader().getNode())
            == context.getLocation(context.getSelf().getNode());
  }

  private void fetchEntries() {
    if (sourceNodes.isEmpty()) {
      exhaustedNodes.clear();
      return;
    }
    idleTicks = ReplicationSettings.HEARTBEAT_TICKS;
    fetcher.fetchEntries(
        () -> sourceNodes,
        true,
        outcome -> {
          if (outcome != Fetcher.Outcome.COPIED_ENTRIES
              && context.isLogReplica(context.getSelf().getNode())) {
            exhaustedNodes.add(fetcher.getSourceNode());
            return;
          }
          switch (outcome) {
            case COPIED_ENTRIES -> fetchEntries();
            case UP_TO_DATE -> {}
            case GAP -> idleTicks = GAP_BACKOFF_TICKS;
          }
        });
  }
}
