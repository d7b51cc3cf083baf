package dev.lantern.replication.cluster;

import dev.lantern.replication.proto.ClusterRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import java.util.stream.Stream;

/**
 * Binds a journal to one cluster. Journal positions repeat between clusters, so replication cannot
 * tell whose entries a journal holds.
 */
public final class ClusterRecords {
  private ClusterRecords() {}

  /** Returns whether both cluster ids are known, and differ. */
  public static boolean isForeign(long clusterId, long otherClusterId) {
    return clusterId != 0 && otherClusterId != 0 && clusterId != otherClusterId;
  }

  /**
   * Returns whether the journal of {@code member}, with {@code record}, belongs to another cluster
   * than {@code view}.
   */
  public static boolean isForeign(
      Member member, ClusterRecord record, boolean hasEntries, ClusterView view) {
    return record.getClusterId() == 0
        ? hasEntries && view.getClusterId() != 0 && !mayLackClusterId(member, view)
        : isForeign(record.getClusterId(), view.getClusterId());
  }

  private static boolean mayLackClusterId(Member member, ClusterView view) {
    return Stream.concat(
            view.getJournalsBeforeClusterIdList().stream(),
            view.getShardsList().stream().flatMap(shard -> shard.getInSyncList().stream()))
        .anyMatch(known -> known.getDiskId() == member.getDiskId());
  }

  /**
   * Returns what replaces {@code stored} once {@code view} has arrived, or halts the node if they
   * are of different clusters. A view without an id can lack adoptions, and changes nothing.
   *
   * @param hadEntriesAtStart whether the journal had entries when the process opened it
   */
  public static ClusterRecord createRecord(
      Member self, ClusterRecord stored, boolean hadEntriesAtStart, ClusterView view) {
    if (isForeign(self, stored, hadEntriesAtStart, view)) {
      throw new IllegalStateException(
          ("This node's data directory belongs to another cluster, or predates a restore: it has"
                  + " clusterId=%d, but the witnesses have clusterId=%d. Do not erase it: it may"
                  + " hold the only copy of approvals. If the witnesses have the wrong state, run"
                  + " 'lantern cluster rebuild-witnesses'. Otherwise move the directory aside, and"
                  + " restart the node")
              .formatted(stored.getClusterId(), view.getClusterId()));
    }
    if (view.getClusterId() == 0) {
      return stored;
    }
    ClusterRecord.Builder record = ClusterRecord.newBuilder().setClusterId(view.getClusterId());
    view.getShardsList().forEach(shard -> record.addAllAdoptions(shard.getAdoptionsList()));
    return record.build();
  }
}
