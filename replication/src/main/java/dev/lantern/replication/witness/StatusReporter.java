package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.WitnessState;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds a {@link ClusterStatus} from the committed state and the nodes' reports. */
record StatusReporter(
    Topology topology,
    ClusterHealth health,
    ClusterController controller,
    Function<String, Optional<String>> rejectionFinder) {
  ClusterStatus createStatus(WitnessState state, String witnessLeader) {
    ClusterView view = state.getView();
    Location standbySite = EpochPolicy.getStandbySite(view);
    boolean isRevoking = view.getPhase() == EpochPhase.EPOCH_PHASE_REVOKING;
    List<ShardConfiguration> shards = view.getShardsList();
    ServiceDiagnosis diagnosis = new ServiceDiagnosis(topology, health, controller, view);
    return new ClusterStatus(
        view.getEpoch(),
        isRevoking ? null : view.getActiveSite(),
        ClusterStatus.formatPhase(view),
        mapEmptyToNull(view.getIncomingSite()),
        mapEmptyToNull(state.getTransitionReason()),
        !isRevoking && view.getLiveGatewaysCount() > 0 && shards.stream().allMatch(this::isServing),
        diagnosis.diagnosePayments(),
        diagnosis.findTakeoverObstacle().orElse(null),
        shards.stream().allMatch(shard -> isInSync(shard, standbySite)),
        shards.stream().allMatch(shard -> isFullyReplicated(view, shard)),
        listPlacements(state).anyMatch(ReplicaPlacement::isMoving),
        findMoveObstacle(state).orElse(null),
        mapEmptyToNull(view.getRetiredSite()),
        view.getRecoveryHold(),
        view.getRevision(),
        witnessLeader,
        view.getFormatVersion(),
        new FormatUpgrade(topology, health).findBlockingNodes(view),
        Stream.of(Location.A, Location.B).map(site -> describeSite(view, diagnosis, site)).toList(),
        AcquirerStatus.describeAcquirers(view, health),
        topology.getNodes().stream().map(node -> describeNode(state, node)).toList(),
        shards.stream().map(shard -> describeShard(shard, standbySite)).toList(),
        state.getEpochHistoryList().stream().map(ClusterStatus.Takeover::fromChange).toList(),
        state.getAuditLogList().stream().map(ClusterStatus.Audit::fromRecord).toList());
  }

  private Stream<ReplicaPlacement> listPlacements(WitnessState state) {
    return Stream.of(Location.A, Location.B)
        .map(site ->
            new ReplicaPlacement(topology, state.toBuilder(), site, health::isRunning, _ -> {}));
  }

  private Optional<String> findMoveObstacle(WitnessState state) {
    return listPlacements(state)
        .flatMap(placement -> placement.findFailedTarget().stream())
        .findFirst()
        .map(store ->
            "a move waits for %s, which %s. Start it, or run 'lantern cluster retire-store %s'"
                .formatted(store, health.findFault(store).orElseThrow(), store));
  }

  private boolean isServing(ShardConfiguration shard) {
    return controller.getProgress(shard.getShard()).getStatus() == ShardProgress.Status.SERVING;
  }

  private boolean isInSync(ShardConfiguration shard, Location site) {
    return shard.getInstalledTerm() == shard.getTerm()
        && getContinuousMembers(shard).anyMatch(node -> node.location() == site);
  }

  private boolean isFullyReplicated(ClusterView view, ShardConfiguration shard) {
    Set<String> expectedNodes = new HashSet<>(shard.getReplicasList());
    if (ClusterFormat.hasFormat4(view) && view.getRetiredSite().isEmpty()) {
      topology.getNodes(Role.LOG_REPLICA).stream()
          .map(Topology.Node::name)
          .filter(node -> health.findFault(node).isEmpty())
          .forEach(expectedNodes::add);
    }
    Set<String> members =
        getContinuousMembers(shard).map(Topology.Node::name).collect(Collectors.toSet());
    return shard.getInstalledTerm() == shard.getTerm()
        && members.size() == shard.getInSyncCount()
        && members.equals(expectedNodes)
        && shard.getReplicasList().stream()
            .allMatch(store -> health.isWholeCopy(store, shard.getShard()));
  }

  private Stream<Topology.Node> getContinuousMembers(ShardConfiguration shard) {
    return shard.getInSyncList().stream()
        .filter(m -> health.getNode(m.getNode()).getReport().getStore().getMember().equals(m))
        .map(member -> topology.getNode(member.getNode()));
  }

  private ClusterStatus.Site describeSite(
      ClusterView view, ServiceDiagnosis diagnosis, Location site) {
    SiteAssessment assessment = controller.assessSite(view, site);
    return new ClusterStatus.Site(
        site.getLabel(),
        health.getLiveGateways(site).size(),
        assessment.isIngressReachable() && !health.areAllEdgesDown(),
        assessment.acquirerCount(),
        diagnosis.listReachableAcquirers(site),
        assessment.servableShards().cardinality(),
        controller.createSpeedReporter().findSlowness(view, site));
  }

  private ClusterStatus.Node describeNode(WitnessState state, Topology.Node node) {
    String name = node.name();
    List<ShardConfiguration> shards = state.getView().getShardsList();
    String witnessFault = health.findWitnessFault(name).orElse(null);
    String fault = node.role() == Role.WITNESS ? witnessFault : health.findFault(name).orElse(null);
    List<ReplicaReport> replicas = health.getNode(name).getReport().getStore().getReplicasList();
    return new ClusterStatus.Node(
        name,
        node.role().getLabel(),
        node.location().getLabel(),
        fault == null ? null : rejectionFinder.apply(name).orElse(fault),
        node.role() != Role.STORE || state.getStoresInServiceList().contains(name),
        (int) shards.stream().filter(shard -> isHostedBy(shard, name)).count(),
        (int) shards.stream().filter(shard -> shard.getLeader().getNode().equals(name)).count(),
        replicas.stream().mapToLong(ReplicaReport::getJournalBytes).sum(),
        fault == null ? RebuildSummary.summarizeReplicas(replicas) : null,
        fault == null ? SegmentSummary.summarizeReplicas(replicas) : null,
        node.role() == Role.WITNESS ? null : controller.createSpeedReporter().describeNode(name));
  }

  private ClusterStatus.Shard describeShard(ShardConfiguration shard, Location standbySite) {
    String leader = shard.getLeader().getNode();
    long commitIndex = getReplica(leader, shard).getCommitIndex();
    long standbyIndex =
        shard.getReplicasList().stream()
            .filter(store -> topology.getNode(store).location() == standbySite)
            .mapToLong(store -> getReplica(store, shard).getLast().getIndex())
            .max()
            .orElse(0);
    return new ClusterStatus.Shard(
        shard.getShard(),
        controller.getProgress(shard.getShard()).getStatus().name().toLowerCase(Locale.ROOT),
        shard.getTerm(),
        mapEmptyToNull(leader),
        shard.getInSyncList().stream().map(Member::getNode).toList(),
        List.copyOf(shard.getReplicasList()),
        commitIndex,
        isInSync(shard, standbySite) ? 0 : Math.max(0, commitIndex - standbyIndex));
  }

  private ReplicaReport getReplica(String node, ShardConfiguration shard) {
    return health.getNode(node).getReplica(shard.getShard());
  }

  private static boolean isHostedBy(ShardConfiguration shard, String node) {
    return shard.getReplicasList().contains(node)
        || shard.getInSyncList().stream().anyMatch(member -> member.getNode().equals(node));
  }

  private static @Nullable String mapEmptyToNull(String value) {
    return value.isEmpty() ? null : value;
  }
}
