package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.Adoption;
import dev.lantern.replication.proto.ClusterRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.StoreReport;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Gives a cluster its id, and returns to rebuilt witnesses what the nodes' journals have kept. */
record ClusterRecordPolicy(Topology topology, ClusterHealth health) {
  /** Adds the reported adoptions that precede the log which each shard is about to adopt. */
  void restoreAdoptions(ClusterView.Builder next) {
    if (next.getClusterId() != 0) {
      return;
    }
    for (ShardConfiguration shard : List.copyOf(next.getShardsList())) {
      if (shard.getAdoptSurvivors()) {
        long targetTerm = new SurvivingLogs(topology, health).findTarget(shard).getTerm();
        Map<Long, Adoption> adoptionsByTerm = new TreeMap<>();
        Stream.concat(
                shard.getAdoptionsList().stream(),
                findRecords(listNodes())
                    .flatMap(record -> record.getAdoptionsList().stream())
                    .filter(it -> it.getShard() == shard.getShard() && it.getTerm() <= targetTerm))
            .forEach(adoption -> adoptionsByTerm.putIfAbsent(adoption.getTerm(), adoption));
        next.getShardsBuilder(shard.getShard())
            .clearAdoptions()
            .addAllAdoptions(adoptionsByTerm.values());
      }
    }
  }

  /**
   * Sets the id with a new cluster's first appointment. Any other cluster waits for every leader's
   * report, and keeps an id that a node has recorded. After a restore there is none, so the nodes
   * refuse every earlier directory. A new id is {@code wallClockMillis}.
   */
  void assignClusterId(ClusterView previous, ClusterView.Builder next, long wallClockMillis) {
    if (next.getClusterId() != 0
        || !ClusterFormat.hasFormat3(next)
        || next.getShardsList().stream().anyMatch(ShardConfiguration::getAdoptSurvivors)) {
      return;
    }
    List<ShardConfiguration> shards = next.getShardsList();
    List<String> leaders = shards.stream().map(shard -> shard.getLeader().getNode()).toList();
    if (previous.getShardsList().stream().allMatch(shard -> shard.getTerm() == 0)) {
      if (shards.stream().anyMatch(ShardConfiguration::hasLeader)) {
        next.setClusterId(wallClockMillis);
      }
    } else if (shards.stream().allMatch(this::hasReportingLeader)) {
      next.setClusterId(
          findRecords(Stream.concat(leaders.stream(), listNodes()))
              .mapToLong(ClusterRecord::getClusterId)
              .filter(id -> id != 0)
              .findFirst()
              .orElse(wallClockMillis));
      topology.getNodes().stream()
          .filter(node -> node.role() == Role.STORE || node.role() == Role.LOG_REPLICA)
          .forEach(node -> next.addJournalsBeforeClusterIdBuilder().setNode(node.name()));
    }
  }

  /**
   * Records the disk with which each node first reports the cluster's id. Any later disk of that
   * node starts empty, and receives the id before its first entry.
   */
  void recordIdentifiedDisks(ClusterView.Builder next) {
    for (int index = 0; index < next.getJournalsBeforeClusterIdCount(); index++) {
      Member journal = next.getJournalsBeforeClusterId(index);
      if (journal.getDiskId() == 0 && listNodes().anyMatch(journal.getNode()::equals)) {
        StoreReport report = health.getNode(journal.getNode()).getReport().getStore();
        if (report.getCluster().getClusterId() == next.getClusterId()) {
          next.getJournalsBeforeClusterIdBuilder(index).setDiskId(report.getMember().getDiskId());
        }
      }
    }
  }

  private boolean hasReportingLeader(ShardConfiguration shard) {
    return shard.hasLeader()
        && health
            .getNode(shard.getLeader().getNode())
            .getReport()
            .getStore()
            .getMember()
            .equals(shard.getLeader());
  }

  private Stream<String> listNodes() {
    return topology.getNodes().stream().map(Topology.Node::name);
  }

  /** Returns the last record of each of {@code nodes}, even of one that has failed since. */
  private Stream<ClusterRecord> findRecords(Stream<String> nodes) {
    return nodes.map(node -> health.getNode(node).getReport().getStore().getCluster());
  }
}
