package dev.lantern.store.warmup;

import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ReplicaRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides from samples of a store's replicas whether it should warm up. Used on one thread. */
public final class RoleObserver {
  /** Above the invocations after which HotSpot applies its optimizing compiler. */
  static final long WARM_ENTRY_COUNT = 20_000;

  private final Map<Integer, Long> commitIndexesByShard = new HashMap<>();
  private long ledEntryCount;

  /** Records a sample, and returns whether the store has replicas and only follows. */
  public boolean observeReplicas(List<ReplicaReport> replicas) {
    for (ReplicaReport replica : replicas) {
      Long previousIndex = commitIndexesByShard.put(replica.getShard(), replica.getCommitIndex());
      if (previousIndex != null && replica.getRole() == ReplicaRole.REPLICA_ROLE_LEADER) {
        ledEntryCount += replica.getCommitIndex() - previousIndex;
      }
    }
    return !replicas.isEmpty()
        && replicas.stream()
            .allMatch(replica ->
                replica.getRole() == ReplicaRole.REPLICA_ROLE_FOLLOWER
                    && replica.getCommitIndex() > 0);
  }

  /**
   * Returns whether the store has led under load. Its warm-up would start with the takeover that
   * deposes it, while every commit waits for this store.
   */
  public boolean isWarm() {
    return ledEntryCount >= WARM_ENTRY_COUNT;
  }
}
