package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Topology;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Spreads the shards whose leaders must copy a tail evenly over the stores' worker loops. Payments
 * wait for the loop that applies the most, so a store that is only SUSPECT, as one that has just
 * started often is, gets its share too.
 */
final class TailAssignment {
  private final Topology topology;
  private final Map<Integer, List<String>> candidatesByShard = new HashMap<>();
  private final Map<Integer, String> storesByShard = new TreeMap<>();
  private final Map<Address, Integer> shardCountsByLoop = new HashMap<>();

  TailAssignment(Topology topology) {
    this.topology = topology;
  }

  /** {@code candidates} are in order of preference, and not empty. */
  void addShard(int shard, List<String> candidates) {
    candidatesByShard.put(shard, candidates);
    storesByShard.put(shard, candidates.getFirst());
    addToShardCount(candidates.getFirst(), shard, 1);
  }

  /** Returns each shard's store: its first candidate, unless another's loop has fewer shards. */
  Map<Integer, String> assignStores() {
    boolean hasMoved = true;
    // Each move lowers the sum of the loops' squared shard counts, so this ends.
    while (hasMoved) {
      hasMoved = false;
      for (Map.Entry<Integer, String> assignment : storesByShard.entrySet()) {
        hasMoved |= moveShard(assignment);
      }
    }
    return storesByShard;
  }

  /** Moves a shard to its candidate with the fewest, and returns whether that was worthwhile. */
  private boolean moveShard(Map.Entry<Integer, String> assignment) {
    int shard = assignment.getKey();
    String source = assignment.getValue();
    String target =
        Collections.min(
            Objects.requireNonNull(candidatesByShard.get(shard)),
            Comparator.comparingInt(store -> getShardCount(store, shard)));
    if (getShardCount(source, shard) - getShardCount(target, shard) < 2) {
      return false;
    }
    addToShardCount(source, shard, -1);
    addToShardCount(target, shard, 1);
    assignment.setValue(target);
    return true;
  }

  /** Returns the number of shards on the loop of {@code store} that would own {@code shard}. */
  private int getShardCount(String store, int shard) {
    return shardCountsByLoop.getOrDefault(topology.getShardAddress(store, shard), 0);
  }

  private void addToShardCount(String store, int shard, int change) {
    shardCountsByLoop.merge(topology.getShardAddress(store, shard), change, Integer::sum);
  }
}
