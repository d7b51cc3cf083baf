package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.replication.proto.WitnessState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Derives the next state from the committed one and the nodes' reports. Every witness observes, so
 * that a new leader can decide at once; only the leader decides.
 */
final class ClusterController {
  private static final long PLACEMENT_INTERVAL_MILLIS = 500;

  private final Topology topology;
  private final ClusterHealth health;
  private final Consumer<String> eventLog;
  private final CandidateSelector selector;
  private final MembershipRules membership;
  private final SlowNodes slowNodes;
  private final SlowLeaders slowLeaders;
  private final SlowSiteDetector slowSites;
  private final LeaderPolicy leaders;
  private final TakeoverDetector detector;
  private final EpochPolicy epochs;
  private final OperatorCommands commands;
  private final GatewayMembership gateways;
  private long nextPlacementMillis;

  ClusterController(
      Topology topology, ClusterHealth health, WitnessTimings timings, Consumer<String> eventLog) {
    this.topology = topology;
    this.health = health;
    this.eventLog = eventLog;
    this.selector = new CandidateSelector(topology, health);
    this.membership = new MembershipRules(topology, eventLog);
    this.slowNodes = new SlowNodes(topology, health);
    this.slowLeaders = new SlowLeaders(topology, health, slowNodes);
    this.slowSites = new SlowSiteDetector(topology, health, selector, slowNodes);
    this.leaders = new LeaderPolicy(topology, health, selector, slowNodes, slowLeaders, eventLog);
    this.detector = new TakeoverDetector(health, selector, leaders, timings);
    this.epochs = new EpochPolicy(health, detector, slowSites, leaders, eventLog);
    this.commands = new OperatorCommands(topology, health, selector, epochs);
    this.gateways = new GatewayMembership(health);
  }

  void observeCluster(ClusterView view) {
    leaders.observeShards(view);
    detector.observeSites(view);
    slowSites.observeSites(view);
  }

  /** Called once a tick, before {@link #observeCluster}. */
  void compareSpeeds(ClusterView view) {
    slowNodes.compareNodes(view);
    slowLeaders.compareLeaders(view);
  }

  void startLeading() {
    detector.restartConfirmation();
  }

  ShardProgress getProgress(int shard) {
    return leaders.getProgress(shard);
  }

  SpeedReporter createSpeedReporter() {
    return new SpeedReporter(health, slowNodes, slowLeaders, slowSites);
  }

  SiteAssessment assessSite(ClusterView view, Location site) {
    return detector.assessSite(view, site);
  }

  Optional<String> findSwitchoverObstacle(ClusterView view) {
    return epochs.findSwitchoverObstacle(view);
  }

  Optional<String> findAdoptionObstacle(ClusterView view) {
    return selector.findAdoptionObstacle(view);
  }

  boolean hasLiveLogReplica() {
    return selector.hasLiveLogReplica();
  }

  void applyChanges(WitnessState.Builder next, Collection<MembershipChange> changes) {
    changes.forEach(change -> membership.applyChange(next.getViewBuilder(), change));
  }

  /** Applies the automatic decisions. {@link #observeCluster} must have seen the committed view. */
  void applyPolicies(WitnessState.Builder next, long wallClockMillis) {
    ClusterView previous = next.getView();
    long epoch = previous.getEpoch();
    ClusterRecordPolicy records = new ClusterRecordPolicy(topology, health);
    records.restoreAdoptions(next.getViewBuilder());
    epochs.advancePhase(next, wallClockMillis);
    ClusterView.Builder view = next.getViewBuilder();
    if (view.getEpoch() == epoch && view.getPhase() != EpochPhase.EPOCH_PHASE_REVOKING) {
      leaders.requestSnapshots(view);
      leaders.repairLeaders(view);
      leaders.replaceStallingLeaders(view);
    }
    updateSlowStores(view);
    if (view.getEpoch() == epoch
        && view.getPhase() == EpochPhase.EPOCH_PHASE_ACTIVE
        && health.getNowMillis() >= nextPlacementMillis) {
      nextPlacementMillis = health.getNowMillis() + PLACEMENT_INTERVAL_MILLIS;
      leaders.relieveSlowLeaders(view);
      leaders.rebalanceLeaders(view);
      new ReplicaPlacement(topology, next, Location.A, health::isRunning, eventLog)
          .advancePlacement(health::isWholeCopy);
      new ReplicaPlacement(topology, next, Location.B, health::isRunning, eventLog)
          .advancePlacement(health::isWholeCopy);
    }
    gateways.updateGateways(view);
    records.assignClusterId(previous, view, wallClockMillis);
  }

  private void updateSlowStores(ClusterView.Builder next) {
    List<String> stores = slowNodes.listSlowStores();
    if (!stores.equals(next.getSlowStoresList())) {
      next.clearSlowStores().addAllSlowStores(stores);
      eventLog.accept("The slow stores have changed: slowStores=" + stores);
    }
  }

  CommandResult applyCommand(
      WitnessState.Builder next, OperatorCommand command, long wallClockMillis) {
    CommandResult result = commands.applyCommand(next, command, wallClockMillis);
    eventLog.accept(
        "audit: action=%s target=%s operator=%s reason=%s result=%s"
            .formatted(
                command.getAction(),
                command.getTarget(),
                command.getOperator(),
                command.getReason(),
                result instanceof CommandResult.Refused(String cause) ? cause : "accepted"));
    return result;
  }

  /** Returns {@code next} with the revision that follows {@code committed}. */
  static WitnessState stampRevision(WitnessState committed, WitnessState.Builder next) {
    ClusterView.Builder view = next.getViewBuilder();
    view.setRevision(committed.getView().getRevision() + 1);
    for (int shard = 0; shard < view.getShardsCount(); shard++) {
      if (!view.getShards(shard).equals(committed.getView().getShards(shard))) {
        view.getShardsBuilder(shard).setChangeRevision(view.getRevision());
      }
    }
    return next.build();
  }
}
