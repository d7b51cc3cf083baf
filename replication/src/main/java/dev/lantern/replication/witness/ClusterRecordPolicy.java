package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.Adoption;
import dev.lantern.replication.proto.ClusterRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.ShardConfiguration;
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
   * refuse every earlier directory. A new id is {@code wallClockMillis}. Only the disks that have
   * reported by then may return without it.
   */
  void assignClusterId(ClusterView previous, ClusterView.Builder next, long wallClockMillis) {
    if (next.getClusterId() != 0
        || !ClusterFormat.isSupported(next)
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
      listNodes()
          .map(node -> health.getNode(node).getReport())
          .filter(NodeReport::hasStore)
          .map(report -> report.getStore().getMember().toBuilder().clearIncarnation())
          .forEach(next::addJournalsBeforeClusterId);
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
