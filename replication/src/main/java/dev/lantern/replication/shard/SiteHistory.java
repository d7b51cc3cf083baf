package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import java.util.List;
import java.util.Map;

/**
 * Derives from a leader's acknowledgements which entries a site no longer needs in order to
 * reproduce a segment (R8).
 */
record SiteHistory(
    ShardContext context, Applier applier, Map<String, FollowerStream> streamsByNode) {
  /**
   * Returns the index through which one store of {@code site} has stated that it has all history,
   * or which all of its {@code replicas} have passed, so that none can apply those entries again.
   * The result is at most the commit index.
   */
  long computeHistoryIndex(Location site, List<String> replicas) {
    long commitIndex = context.replicatedLog().getCommitIndex();
    String self = context.getSelf().getNode();
    if (context.getLocation(self) == site && applier.hasAllHistory()) {
      return commitIndex;
    }
    long statedIndex = 0;
    for (FollowerStream stream : streamsByNode.values()) {
      if (stream.hasAllHistory() && context.getLocation(stream.getNode()) == site) {
        statedIndex = Math.max(statedIndex, stream.getDurableIndex());
      }
    }
    long passedIndex = commitIndex;
    for (String replica : replicas) {
      if (context.getLocation(replica) == site && !replica.equals(self)) {
        FollowerStream stream = streamsByNode.get(replica);
        passedIndex = Math.min(passedIndex, stream == null ? 0 : stream.getDurableIndex());
      }
    }
    return Math.min(commitIndex, Math.max(statedIndex, passedIndex));
  }
}
