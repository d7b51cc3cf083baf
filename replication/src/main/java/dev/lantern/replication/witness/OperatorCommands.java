package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.AuditRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.WitnessState;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Validates operator commands, and applies each together with its audit record. */
final class OperatorCommands {
  private static final int MAX_AUDIT_LOG_SIZE = 100;
  private static final CommandResult COMMITTED = new CommandResult.Committed();

  private final Topology topology;
  private final ClusterHealth health;
  private final CandidateSelector selector;
  private final EpochPolicy epochs;

  OperatorCommands(
      Topology topology, ClusterHealth health, CandidateSelector selector, EpochPolicy epochs) {
    this.topology = topology;
    this.health = health;
    this.selector = selector;
    this.epochs = epochs;
  }

  /** Returns the result that holds once {@code next} commits. A refusal leaves it unchanged. */
  CommandResult applyCommand(
      WitnessState.Builder next, OperatorCommand command, long wallClockMillis) {
    String target = command.getTarget();
    CommandResult result =
        switch (command.getAction()) {
          case OPERATOR_ACTION_SWITCHOVER -> startSwitchover(next, command);
          case OPERATOR_ACTION_RETIRE_SITE -> retireSite(next, target);
          case OPERATOR_ACTION_REINSTATE_SITE -> reinstateSite(next, target);
          case OPERATOR_ACTION_ADOPT_SURVIVORS -> adoptSurvivors(next.getViewBuilder());
          case OPERATOR_ACTION_SET_HOLD -> setHold(next, true);
          case OPERATOR_ACTION_RELEASE_HOLD -> setHold(next, false);
          case OPERATOR_ACTION_ADD_STORE -> addStore(next, target);
          case OPERATOR_ACTION_RETIRE_STORE -> retireStore(next, target);
          case OPERATOR_ACTION_ROUTE_ACQUIRER ->
              RoutingRules.applyChange(next.getViewBuilder(), command.getRouting())
                  .map(OperatorCommands::refuseCommand)
                  .orElse(COMMITTED);
          case OPERATOR_ACTION_UNSPECIFIED, OPERATOR_ACTION_REBUILD_WITNESSES, UNRECOGNIZED ->
              refuseCommand("the action is unknown");
        };
    if (result.equals(COMMITTED)) {
      next.addAuditLog(
          AuditRecord.newBuilder()
              .setCommand(command)
              .setEpoch(next.getView().getEpoch())
              .setTimeMillis(wallClockMillis));
      if (next.getAuditLogCount() > MAX_AUDIT_LOG_SIZE) {
        next.removeAuditLog(0);
      }
    }
    return result;
  }

  private CommandResult startSwitchover(WitnessState.Builder next, OperatorCommand command) {
    ClusterView view = next.getView();
    String site = command.getTarget();
    if (!isSite(site)) {
      return refuseUnknownSite(site);
    }
    if (view.getPhase() != EpochPhase.EPOCH_PHASE_ACTIVE) {
      return view.getIncomingSite().equals(site)
          ? COMMITTED
          : refuseCommand("the epoch is already moving to site " + view.getIncomingSite());
    }
    if (view.getActiveSite().equals(site)) {
      return COMMITTED;
    }
    String obstacle = epochs.findSwitchoverObstacle(view).orElse("");
    if (!obstacle.isEmpty()) {
      return refuseCommand(obstacle);
    }
    epochs.startTransition(
        next, EpochPhase.EPOCH_PHASE_DRAINING, command.getOperator() + " requested a switchover");
    return COMMITTED;
  }

  /**
   * Accepts the active site too: when it is lost together with the log replicas, the standby can
   * take over only once it may run on one location.
   */
  private CommandResult retireSite(WitnessState.Builder next, String site) {
    if (!isSite(site)) {
      return refuseUnknownSite(site);
    }
    String retiredSite = next.getView().getRetiredSite();
    if (!retiredSite.isEmpty() && !retiredSite.equals(site)) {
      return refuseCommand("site " + retiredSite + " is retired, and one site must remain");
    }
    List<String> liveStores =
        topology.getNodes(Role.STORE, Location.parseLabel(site)).stream()
            .map(Topology.Node::name)
            .filter(store -> health.getProcessCondition(store) != NodeCondition.FAILED)
            .toList();
    if (retiredSite.isEmpty() && !liveStores.isEmpty()) {
      return refuseCommand("site " + site + " is not lost: " + liveStores + " still report");
    }
    next.getViewBuilder().setRetiredSite(site);
    return COMMITTED;
  }

  private CommandResult reinstateSite(WitnessState.Builder next, String site) {
    if (!isSite(site)) {
      return refuseUnknownSite(site);
    }
    if (!next.getView().getRetiredSite().equals(site)) {
      return COMMITTED;
    }
    // No base was kept for a retired site, so R4 can resume only from a member.
    Location location = Location.parseLabel(site);
    List<Integer> shards =
        findShards(
            next.getView(),
            s -> !MembershipRules.hasMemberAt(topology, s.getInSyncList(), location));
    if (!shards.isEmpty()) {
      return refuseCommand("site " + site + " has not yet caught up with shards " + shards);
    }
    next.getViewBuilder().clearRetiredSite();
    return COMMITTED;
  }

  private CommandResult adoptSurvivors(ClusterView.Builder next) {
    ClusterView view = next.build();
    List<Integer> shards =
        findShards(view, shard -> shard.getAdoptSurvivors() || !hasCandidate(view, shard));
    if (shards.isEmpty()) {
      return view.getRecoveryHold()
          ? COMMITTED
          : refuseCommand("every shard can elect a leader without losing an entry");
    }
    ClusterView.Builder adopting = view.toBuilder();
    SurvivingLogs survivors = new SurvivingLogs(topology, health);
    for (int index : shards) {
      if (!view.getShards(index).getAdoptSurvivors()) {
        // The order applies from a new term, so that no candidate acts both with and without proof.
        ShardConfiguration.Builder raised =
            LeaderPolicy.raiseTerm(view.getShards(index), view.getEpoch());
        adopting.setShards(index, raised.clearLeader().setFirstAdoptingTerm(raised.getTerm()));
      }
      // A repeated command gives up a log whose node no longer reports.
      ShardConfiguration.Builder shard = adopting.getShardsBuilder(index).clearAdoptionTarget();
      shard.setAdoptSurvivors(true).setAdoptionTarget(survivors.findTarget(shard.build()));
    }
    Optional<String> obstacle = selector.findAdoptionObstacle(adopting.build());
    if (obstacle.isPresent()) {
      return refuseCommand(obstacle.get());
    }
    shards.forEach(index -> next.setShards(index, adopting.getShards(index)));
    if (!shards.stream().map(view::getShards).allMatch(ShardConfiguration::getAdoptSurvivors)) {
      startRecovery(next);
    }
    return COMMITTED;
  }

  /** Sets the hold, and obliges every shard to record one more gap. */
  static void startRecovery(ClusterView.Builder next) {
    // The revision exceeds every id that an upgrade to release 0.3.0 cleared.
    next.setRecoveryHold(true)
        .setRecoveryId(Math.max(next.getRecoveryId(), next.getRevision()) + 1);
  }

  private boolean hasCandidate(ClusterView view, ShardConfiguration shard) {
    return !selector.findCandidates(view, shard, Location.A).isEmpty()
        || !selector.findCandidates(view, shard, Location.B).isEmpty();
  }

  private static CommandResult setHold(WitnessState.Builder next, boolean isHeld) {
    List<Integer> shards = findShards(next.getView(), ShardConfiguration::getAdoptSurvivors);
    if (!isHeld && !shards.isEmpty()) {
      return refuseCommand("shards " + shards + " have not yet adopted a surviving log");
    }
    if (isHeld && !next.getView().getRecoveryHold()) {
      startRecovery(next.getViewBuilder());
    } else {
      next.getViewBuilder().setRecoveryHold(isHeld);
    }
    return COMMITTED;
  }

  private CommandResult addStore(WitnessState.Builder next, String store) {
    if (!isStore(store)) {
      return refuseUnknownStore(store);
    }
    if (next.getStoresInServiceList().contains(store)) {
      return COMMITTED;
    }
    String fault = health.findFault(store).orElse("");
    if (!fault.isEmpty()) {
      return refuseCommand(store + " " + fault);
    }
    // A witness ignores a node that its configuration lacks, and cannot use a state that names it.
    List<String> silentWitnesses = health.getNode(store).getReport().getSilentWitnessesList();
    if (!silentWitnesses.isEmpty()) {
      return refuseCommand(
          silentWitnesses + " must run and have " + store + " in their configuration");
    }
    List<String> unawareNodes =
        topology.getNodes().stream()
            .map(Topology.Node::name)
            .filter(health::isRunning)
            .filter(node ->
                health.getNode(node).findSettings().stream()
                    .anyMatch(settings -> !settings.containsWorkerCounts(store)))
            .toList();
    if (!unawareNodes.isEmpty()) {
      return refuseCommand(unawareNodes + " must have " + store + " in their configuration");
    }
    if (!health.isSteady(store)) {
      return refuseCommand(store + " has only just started; try again in a few seconds");
    }
    next.addStoresInService(store);
    return COMMITTED;
  }

  private CommandResult retireStore(WitnessState.Builder next, String store) {
    if (!isStore(store)) {
      return refuseUnknownStore(store);
    }
    Location site = topology.getNode(store).location();
    List<String> remainingStores =
        next.getStoresInServiceList().stream().filter(other -> !other.equals(store)).toList();
    long siteStoreCount =
        remainingStores.stream()
            .filter(other -> topology.getNode(other).location() == site)
            .count();
    if (siteStoreCount < next.getReplicasPerSite()) {
      return refuseCommand(
          "site %s would keep %d stores for replicas_per_site=%d; add a store first"
              .formatted(site.getLabel(), siteStoreCount, next.getReplicasPerSite()));
    }
    next.clearStoresInService().addAllStoresInService(remainingStores);
    return COMMITTED;
  }

  private boolean isStore(String node) {
    return topology.findNode(node).filter(found -> found.role() == Role.STORE).isPresent();
  }

  private static boolean isSite(String label) {
    return label.equals(Location.A.getLabel()) || label.equals(Location.B.getLabel());
  }

  private static List<Integer> findShards(ClusterView view, Predicate<ShardConfiguration> filter) {
    return view.getShardsList().stream().filter(filter).map(ShardConfiguration::getShard).toList();
  }

  private static CommandResult refuseUnknownSite(String site) {
    return refuseCommand("site '" + site + "' is unknown: expected a or b");
  }

  private static CommandResult refuseUnknownStore(String store) {
    return refuseCommand("'" + store + "' is not a store in the witnesses' configuration file");
  }

  private static CommandResult refuseCommand(String cause) {
    return new CommandResult.Refused(cause);
  }
}
