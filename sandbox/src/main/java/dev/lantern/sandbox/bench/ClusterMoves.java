package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.cluster.ClusterHealth;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * How the cluster changed over consecutive samples of its status.
 *
 * @param leaderMoveCount times that a shard got another leader
 * @param inSyncChangeCount times that a shard got another in-sync set
 */
record ClusterMoves(long epochMoveCount, int leaderMoveCount, int inSyncChangeCount) {
  static ClusterMoves count(Collection<ClusterHealth> samples) {
    Map<Integer, String> leaders = new HashMap<>();
    Map<Integer, Set<String>> inSyncSets = new HashMap<>();
    int leaderMoveCount = 0;
    int inSyncChangeCount = 0;
    for (ClusterHealth sample : samples) {
      for (ClusterHealth.Shard shard : sample.shards()) {
        if (shard.leader() instanceof String leader) {
          leaderMoveCount += replaceValue(leaders, shard.shard(), leader) ? 1 : 0;
        }
        inSyncChangeCount += replaceValue(inSyncSets, shard.shard(), shard.inSync()) ? 1 : 0;
      }
    }
    var epochs = samples.stream().mapToLong(ClusterHealth::epoch).summaryStatistics();
    return new ClusterMoves(
        samples.isEmpty() ? 0 : epochs.getMax() - epochs.getMin(),
        leaderMoveCount,
        inSyncChangeCount);
  }

  /** Returns whether {@code shard} had a different value before. */
  private static <T> boolean replaceValue(Map<Integer, T> values, int shard, T value) {
    T previous = values.put(shard, value);
    return previous != null && !previous.equals(value);
  }
}
