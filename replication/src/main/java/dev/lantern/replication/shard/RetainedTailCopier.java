package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.Fetch;
import dev.lantern.replication.proto.LogPosition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Copies to a stale store the logs that the log replicas retain after a site's retirement, so that
 * it builds the segments that its site lacks (R8). The sources are outside the in-sync set, so
 * their logs can differ, and each one is asked.
 */
final class RetainedTailCopier {
  private final ShardContext context;
  private final Fetcher fetcher;

  /** The log replicas that have no committed entry that continues this store's log. */
  private final Set<String> exhaustedNodes = new HashSet<>();

  private boolean isActive;

  RetainedTailCopier(ShardContext context, Fetcher fetcher) {
    this.context = context;
    this.fetcher = fetcher;
  }

  /** Starts or continues the copy. {@code tailEnd} is the configuration's retained tail end. */
  void copyEntries(LogPosition tailEnd) {
    if (!isActive || !fetcher.isBusy()) {
      isActive = true;
      fetchEntries(tailEnd);
    }
  }

  /** Discards the responses. The fetcher's next user cancels or replaces any request. */
  void reset() {
    isActive = false;
    exhaustedNodes.clear();
  }

  /** Returns whether every log replica has responded that it has no further entry. */
  boolean isExhausted() {
    return isActive && listSourceNodes().isEmpty();
  }

  private void fetchEntries(LogPosition tailEnd) {
    if (!isActive || isExhausted()) {
      return;
    }
    fetcher.fetchEntries(
        this::listSourceNodes,
        Fetch.newBuilder().setCommittedOnly(true).setCommittedPosition(tailEnd),
        outcome -> {
          if (outcome == Fetcher.Outcome.COPIED_ENTRIES) {
            // A log that started after this one's end may continue it now.
            exhaustedNodes.clear();
          } else if (isActive) {
            exhaustedNodes.add(fetcher.getSourceNode());
          }
          fetchEntries(tailEnd);
        });
  }

  private List<String> listSourceNodes() {
    return context.loop().topology().getNodes(Role.LOG_REPLICA).stream()
        .map(Topology.Node::name)
        .filter(node -> !exhaustedNodes.contains(node))
        .toList();
  }
}
