package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.StoreReport;
import dev.lantern.replication.shard.LogPositions;
import dev.lantern.replication.shard.RebuiltJournals;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Compares the logs of all stores and log replicas, for shards that adopt the survivors (R6). */
record SurvivingLogs(Topology topology, ClusterHealth health) {
  private record Log(String node, ReplicaReport replica) {}

  boolean doAllNodesReport() {
    return listNodes().allMatch(node -> findReport(node).isPresent());
  }

  /** Returns where the adopted log must end at least: no log that was reported may be newer. */
  LogPosition findTarget(ShardConfiguration shard) {
    return listLogs(shard).stream()
        .map(log -> log.replica().getLast())
        .reduce(shard.getAdoptionTarget(), (a, b) -> LogPositions.isAfter(a, b) ? a : b);
  }

  /** Returns whether {@code store} holds the target, or can copy to it from the other logs. */
  boolean canReachTarget(String store, ShardConfiguration shard) {
    LogPosition last = health.getNode(store).getReplica(shard.getShard()).getLast();
    if (last.getIndex() == 0 && !shard.getReplicasList().contains(store)) {
      return false;
    }
    for (Log log : listLogs(shard)) {
      ReplicaReport source = log.replica();
      // The start is committed, so a log includes it unless it ends at a lower index or term.
      if (LogPositions.isAfter(source.getLast(), last)
          && last.getIndex() >= source.getStartIndex()
          && last.getTerm() >= source.getStartTerm()
          && health.getProcessCondition(log.node()) != NodeCondition.FAILED) {
        last = source.getLast();
      }
    }
    return last.getIndex() > 0 && !LogPositions.isAfter(findTarget(shard), last);
  }

  /**
   * Returns whether only a store of the other site can be the second location of {@code store}: its
   * journal was rebuilt, and no log replica has the entries between the base and its start (R4).
   */
  boolean needsOtherSite(String store, ShardConfiguration shard) {
    NodeHealth node = health.getNode(store);
    ReplicaReport replica = node.getReplica(shard.getShard());
    long startIndex = replica.getStartIndex();
    return RebuiltJournals.mayStartAfterStandby(
            shard,
            node.getReport().getStore().getMember(),
            topology.getNode(store).location(),
            replica.getHasRebuiltStart())
        && startIndex > shard.getInitialBase().getIndex()
        && listLogs(shard).stream()
            .filter(log -> topology.getNode(log.node()).role() == Role.LOG_REPLICA)
            .noneMatch(log -> log.replica().getLast().getIndex() >= startIndex);
  }

  /** Explains why the stores of one site do not reach the target, and how to continue. */
  String describeTarget(ShardConfiguration shard) {
    LogPosition target = findTarget(shard);
    List<String> holders =
        listLogs(shard).stream()
            .filter(log -> log.replica().getLast().equals(target))
            .map(log -> log.node() + health.findFault(log.node()).map(" "::concat).orElse(""))
            .toList();
    String remedy =
        holders.isEmpty()
            ? "Its node no longer reports: start it, or run 'lantern cluster adopt-survivors' to"
                + " continue without that log"
            : ("It is on %s, and may be the only copy of approvals. Repair those nodes, or start a"
                    + " store that has the entries before that log. To continue without it, stop"
                    + " them, move their data directories aside and keep them, start them again,"
                    + " and run 'lantern cluster adopt-survivors'")
                .formatted(holders);
    return "its stores cannot copy the newest log of shard %d (index=%d term=%d). %s"
        .formatted(shard.getShard(), target.getIndex(), target.getTerm(), remedy);
  }

  /** Returns the reported logs of {@code shard}, oldest first. */
  private List<Log> listLogs(ShardConfiguration shard) {
    return listNodes()
        .flatMap(node ->
            findReport(node).stream()
                .flatMap(report -> report.getReplicasList().stream())
                .filter(replica -> replica.getShard() == shard.getShard())
                .map(replica -> new Log(node, replica)))
        .sorted(Comparator.comparing(log -> log.replica().getLast(), LogPositions.ORDER))
        .toList();
  }

  private Optional<StoreReport> findReport(String node) {
    return health.getNode(node).findJournalReport(health.getNowMillis());
  }

  private Stream<String> listNodes() {
    return Stream.of(Role.STORE, Role.LOG_REPLICA)
        .flatMap(role -> topology.getNodes(role).stream())
        .map(Topology.Node::name);
  }
}
