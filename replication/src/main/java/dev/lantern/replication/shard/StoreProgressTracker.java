package dev.lantern.replication.shard;

import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.StoreProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Tells a log replica which of its index files the shard's stores can still need. */
final class StoreProgressTracker {
  private final ShardContext context;
  private final Map<String, StoreProgress> progressByStore = new HashMap<>();

  StoreProgressTracker(ShardContext context) {
    this.context = context;
  }

  /** Discards the previous responses, since a store can have been replaced. */
  void queryStores(ClusterView view) {
    progressByStore.clear();
    for (String node : listStores(view)) {
      context.sendHistoryMessage(node, HistoryMessage.newBuilder().setProgressRequest(true));
    }
  }

  void recordProgress(String storeNode, StoreProgress progress) {
    progressByStore.put(storeNode, progress);
  }

  /** Returns whether every store has the content of the index files through {@code index}. */
  boolean isImportedEverywhere(ClusterView view, long index) {
    List<String> stores = listStores(view);
    return !stores.isEmpty()
        && stores.stream()
            .map(this::getProgress)
            .allMatch(
                progress -> !progress.getHasBacklog() && progress.getCheckpointIndex() >= index);
  }

  private StoreProgress getProgress(String node) {
    return progressByStore.getOrDefault(node, StoreProgress.getDefaultInstance());
  }

  private List<String> listStores(ClusterView view) {
    if (view.getShardsCount() == 0) {
      return List.of();
    }
    ShardConfiguration shard = view.getShards(context.shard());
    return Stream.concat(
            shard.getReplicasList().stream(), shard.getInSyncList().stream().map(Member::getNode))
        .filter(node -> !context.isLogReplica(node))
        .filter(node -> !context.getLocation(node).getLabel().equals(view.getRetiredSite()))
        .distinct()
        .toList();
  }
}
