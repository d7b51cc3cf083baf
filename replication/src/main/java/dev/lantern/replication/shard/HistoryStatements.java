package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.StoreProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Asks the listed stores whether they have all history, before a replica outside the in-sync set
 * deletes its own copy (R8). Membership is no proof, because a store joins without its segments.
 */
final class HistoryStatements {
  private static final int QUERY_TICKS = 10;

  private final ShardContext context;
  private final Map<String, StoreProgress> progressByStore = new HashMap<>();
  private int ticksUntilQuery;

  HistoryStatements(ShardContext context) {
    this.context = context;
  }

  /** Called on each tick. {@code needsProof} tells that the replica waits to delete its copy. */
  void handleTick(ClusterView view, boolean needsProof) {
    if (!needsProof || !ClusterFormat.hasFormat5(view)) {
      progressByStore.clear();
      ticksUntilQuery = 0;
    } else if (--ticksUntilQuery <= 0) {
      ticksUntilQuery = QUERY_TICKS;
      // An older response can predate the loss of its sender's disk.
      progressByStore.clear();
      for (String store : listStores(view)) {
        context.sendHistoryMessage(store, HistoryMessage.newBuilder().setProgressRequest(true));
      }
    }
  }

  void recordProgress(String store, StoreProgress progress) {
    progressByStore.put(store, progress);
  }

  /** Returns whether each site that is not retired has stated all history through {@code index}. */
  boolean isHeldAtBothSites(ClusterView view, long index) {
    return Stream.of(Location.A, Location.B)
        .filter(site -> !site.getLabel().equals(view.getRetiredSite()))
        .allMatch(site ->
            listStores(view).stream()
                .filter(store -> context.getLocation(store) == site)
                .anyMatch(store -> hasStatedHistory(store, index)));
  }

  private boolean hasStatedHistory(String store, long index) {
    return progressByStore.get(store) instanceof StoreProgress progress
        && progress.getHasAllHistory()
        && progress.getCheckpointIndex() >= index;
  }

  private List<String> listStores(ClusterView view) {
    return view.getShards(context.shard()).getReplicasList();
  }
}
