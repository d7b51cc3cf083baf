package dev.lantern.replication.witness;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.consensus.GroupMembership;
import dev.lantern.replication.consensus.WitnessDisk;
import dev.lantern.replication.consensus.WitnessGroup;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EdgeReport;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeReportResponse;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.replication.proto.WitnessObservation;
import dev.lantern.replication.proto.WitnessState;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * A complete witness on one event loop, as both the process and the simulator construct it.
 *
 * <p>Every witness receives the nodes' reports, grants lease shares and serves views. Each also
 * relays reports to the leader and to any witness that the sender misses, so a witness that is cut
 * off from a site still sees that site.
 */
public final class WitnessNode {
  /** Lets relayed reports reach a new leader before it judges any node. */
  private static final long LEADER_WARM_UP_MILLIS = 200;

  /** After this witness starts, a running node needs up to this long to connect and report. */
  private static final long FIRST_REPORT_TIMEOUT_MILLIS = 2000;

  private static final int MAX_QUEUED_COMMANDS = 16;

  private record QueuedCommand(OperatorCommand command, Consumer<CommandResult> onResult) {}

  private final Scheduler scheduler;
  private final Network network;
  private final Topology topology;
  private final Consumer<String> eventLog;
  private final GroupMembership membership;
  private final ClusterHealth health;
  private final ClusterController controller;
  private final LeaseGrantor grantor;
  private final ClockQuorum clocks;
  private final SettingsPolicy settings;
  private final ViewPublisher publisher;
  private final WitnessLeaderPlacement placement;
  private final WitnessGroup group;
  private final Map<Integer, MembershipChange> queuedChangesByShard = new TreeMap<>();
  private final Queue<QueuedCommand> queuedCommands = new ArrayDeque<>();
  private final Queue<QueuedCommand> proposedCommands = new ArrayDeque<>();
  private final Set<String> unreachableSites = new TreeSet<>();
  private WitnessState state = WitnessState.getDefaultInstance();
  private long lastTickNanos;
  private boolean isDiskFailing;
  private boolean isArchiverRunning;
  private long ledTerm;
  private long warmUpEndMillis;
  private boolean isAwaitingFirstReports = true;

  /** Starts the witness. {@code eventLog} receives one line for each decision. */
  public WitnessNode(
      Scheduler scheduler,
      Network network,
      Topology topology,
      WitnessDisk disk,
      WitnessTimings timings,
      Consumer<String> eventLog) {
    this.scheduler = scheduler;
    this.network = network;
    this.topology = topology;
    this.eventLog = eventLog;
    this.membership =
        new GroupMembership(network.getLocalAddress().node(), topology::getWitnessNames);
    this.health = new ClusterHealth(topology);
    this.controller = new ClusterController(topology, health, timings, eventLog);
    this.grantor =
        new LeaseGrantor(
            scheduler, topology, membership, network.getLocalAddress().node(), timings);
    this.clocks = new ClockQuorum(scheduler, topology, network.getLocalAddress().node());
    this.settings = new SettingsPolicy(topology, health);
    this.publisher = new ViewPublisher(scheduler, network, topology);
    this.placement =
        new WitnessLeaderPlacement(
            topology, health, network.getLocalAddress().node(), this::getView);
    this.group =
        new WitnessGroup(scheduler, network, membership, placement, disk, this::handleCommit);
    this.lastTickNanos = scheduler.getMonotonicNanos();
    network.register(NodeReport.getDefaultInstance(), this::handleReport);
    network.register(EdgeReport.getDefaultInstance(), this::handleEdgeReport);
    network.register(MembershipChange.getDefaultInstance(), this::handleChange);
    network.register(WitnessObservation.getDefaultInstance(), this::handleObservation);
    scheduler.schedulePeriodically(
        TimeUnit.MILLISECONDS.toNanos(ClusterHealth.TICK_MILLIS), this::runTick);
  }

  /** Returns the newest committed view known here; its revision is 0 before the first one. */
  public ClusterView getView() {
    return state.getView();
  }

  public boolean isLeader() {
    return group.isLeader();
  }

  /**
   * Returns the cluster's status, unless this witness has no leader or a stale state, or started
   * too recently to tell a failed node from one that has yet to report.
   */
  public Optional<ClusterStatus> findStatus() {
    StatusReporter reporter =
        new StatusReporter(topology, health, controller, network::findRejection);
    return group
        .findLeader()
        .filter(_ -> !isAwaitingFirstReports && health.findLaterState(state.getView()).isEmpty())
        .map(leader -> reporter.createStatus(state, leader.node()));
  }

  /** Describes why {@link #findStatus} returns nothing. */
  public String describeObstacle() {
    if (isAwaitingFirstReports && group.findLeader().isPresent()) {
      return "it restarted and waits for the nodes' reports";
    }
    return health
        .findLaterState(state.getView())
        .filter(_ -> group.isLeader())
        .map(cause -> "the witnesses lost state, and decide nothing: " + cause)
        .orElseGet(group::describeObstacle);
  }

  /** Records whether the merchant address of {@code site} responds to this witness's probes. */
  public void setIngressReachable(Location site, boolean isReachable) {
    if (isReachable) {
      unreachableSites.remove(site.getLabel());
    } else {
      unreachableSites.add(site.getLabel());
    }
  }

  /** Executes {@code command} if this witness leads, and calls {@code onResult} once. */
  public void submitCommand(OperatorCommand command, Consumer<CommandResult> onResult) {
    if (!group.isLeader()) {
      onResult.accept(new CommandResult.NotLeader());
    } else if (queuedCommands.size() >= MAX_QUEUED_COMMANDS) {
      onResult.accept(new CommandResult.Refused("the witness group is not committing commands"));
    } else {
      queuedCommands.add(new QueuedCommand(command, onResult));
    }
  }

  private void runTick() {
    long elapsedMillis =
        TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos() - lastTickNanos);
    lastTickNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
    health.advanceClock(elapsedMillis);
    clocks.updateAgreement();
    trackLeadership();
    if (state.hasView()) {
      topology.unlistRemovedNodes(this::isInUse);
      shareObservation();
      controller.compareSpeeds(state.getView());
      controller.observeCluster(state.getView());
      isAwaitingFirstReports =
          isAwaitingFirstReports
              && health.getNowMillis() < FIRST_REPORT_TIMEOUT_MILLIS
              && !topology.getNodes().stream().allMatch(this::isHealthy);
      proposeDecisions(health.getNowMillis() >= warmUpEndMillis);
      placement.updateSuccessor(group.isLeader()).ifPresent(this::handOverTo);
    }
  }

  private void handOverTo(String successor) {
    if (group.requestHandover(Address.ofControlLoop(successor))) {
      placement.recordHandover();
      eventLog.accept("Handing the group to " + successor + ", which is better placed to lead");
    }
  }

  /** Takes the result of this witness's probe of its own disk. */
  public void setDiskFailing(boolean isDiskFailing) {
    this.isDiskFailing = isDiskFailing;
  }

  /** Takes whether an archiver keeps reporting an up-to-date archive to this witness. */
  public void setArchiverRunning(boolean isArchiverRunning) {
    this.isArchiverRunning = isArchiverRunning;
  }

  private boolean isHealthy(Topology.Node node) {
    return node.role() == Role.WITNESS
        ? health.isWitnessVoting(node.name())
        : health.findFault(node.name()).isEmpty();
  }

  private boolean isInUse(String node) {
    return health.getProcessCondition(node) != NodeCondition.FAILED
        || ConfigurationCheck.listNodesInUse(state).anyMatch(node::equals);
  }

  private void trackLeadership() {
    long term = group.isLeader() ? group.getTerm() : 0;
    if (term == ledTerm) {
      return;
    }
    ledTerm = term;
    warmUpEndMillis = health.getNowMillis() + LEADER_WARM_UP_MILLIS;
    controller.startLeading();
    eventLog.accept(term == 0 ? "Stopped leading the group" : "Leading the group in term=" + term);
    queuedChangesByShard.clear();
    completeCommands(proposedCommands, new CommandResult.NotLeader());
    completeCommands(queuedCommands, new CommandResult.NotLeader());
  }

  private void shareObservation() {
    WitnessObservation.Builder builder =
        WitnessObservation.newBuilder()
            .setEndedEpoch(grantor.findEndedEpoch(state.getView()))
            .addAllUnreachableSites(unreachableSites)
            .setIsDiskFailing(isDiskFailing)
            .setFormatVersion(ClusterFormat.CURRENT);
    placement.describeLinks(builder);
    WitnessObservation observation = builder.build();
    health.recordObservation(network.getLocalAddress().node(), observation);
    membership.listPeers().forEach(peer -> network.send(peer, observation));
  }

  private void handleObservation(Address source, WitnessObservation observation) {
    if (membership.isPeer(source)) {
      health.recordObservation(source.node(), observation);
      placement.recordObservation(source.node(), observation);
    }
  }

  private void handleReport(Address source, NodeReport report) {
    boolean isRelayed = membership.isPeer(source);
    if (topology.findNode(report.getNode()).isEmpty()
        || !(isRelayed || source.node().equals(report.getNode()))) {
      return;
    }
    if (report.getFormatVersion() < state.getView().getFormatVersion()) {
      health.getNode(report.getNode()).recordOutdatedReport(report, health.getNowMillis());
      return;
    }
    if (NodeHealth.isForeign(report, state.getView())) {
      health.getNode(report.getNode()).recordForeignReport();
      // The view makes the node halt with the cause.
      repairNode(report);
      return;
    }
    health.recordReport(report);
    clocks.recordReport(report);
    if (!isRelayed && state.hasView()) {
      NodeReportResponse response = grantor.respondToReport(report, state.getView());
      network.send(
          source,
          response.toBuilder()
              .setAgreedTimeMillis(clocks.getAgreedMillis())
              .setContinuedTimeMillis(clocks.getContinuedMillis())
              .build());
      repairNode(report);
      relayReport(report);
    }
  }

  /**
   * A witness that was cut off during a restore still has the previous cluster's id. Its view would
   * halt a restored journal, and bind an empty one to that cluster.
   */
  private void repairNode(NodeReport report) {
    boolean lacksClusterId =
        report.hasStore()
            && report.getStore().getCluster().getClusterId() == 0
            && state.getView().getClusterId() != 0;
    if (!lacksClusterId || group.hasCurrentState()) {
      publisher.repairNode(report);
    }
  }

  /** Relays {@code report} to the leader, and to each witness that its sender cannot reach. */
  private void relayReport(NodeReport report) {
    relayToLeader(report);
    for (String witness : report.getSilentWitnessesList()) {
      Address peer = Address.ofControlLoop(witness);
      if (membership.isPeer(peer) && !group.findLeader().equals(Optional.of(peer))) {
        network.send(peer, report);
      }
    }
  }

  /**
   * Only health reads an edge's report, so an edge has no say in leases, clocks or settings (I1).
   */
  private void handleEdgeReport(Address source, EdgeReport report) {
    if (topology.findNode(source.node()).filter(node -> node.role() == Role.EDGE).isPresent()) {
      health.recordReport(
          NodeReport.newBuilder()
              .setNode(source.node())
              .setIncarnation(report.getIncarnation())
              .setSentNanos(report.getSentNanos())
              .setFormatVersion(report.getFormatVersion())
              .addAllStalls(report.getStallsList())
              .setEdge(report)
              .build());
    }
  }

  private void handleChange(Address source, MembershipChange change) {
    if (!group.isLeader()) {
      if (!membership.isPeer(source)) {
        relayToLeader(change);
      }
    } else if (Integer.compareUnsigned(change.getShard(), topology.getPaymentShardCount()) <= 0) {
      queuedChangesByShard.merge(
          change.getShard(),
          change,
          (old, _) -> old.getExpectedVersion() > change.getExpectedVersion() ? old : change);
      proposeDecisions(false);
    }
  }

  private void relayToLeader(Message message) {
    group
        .findLeader()
        .filter(membership::isPeer)
        .ifPresent(leader -> network.send(leader, message));
  }

  private void handleCommit(WitnessState committed) {
    ConfigurationCheck.requireMatch(committed, topology);
    trackLeadership();
    state = committed;
    network.requirePeerFormat(committed.getView().getFormatVersion());
    publisher.publishView(committed.getView(), group.isLeader());
    controller.observeCluster(committed.getView());
    completeCommands(proposedCommands, new CommandResult.Committed());
    proposeDecisions(false);
  }

  /** Proposes the queued membership changes, and if {@code usesHealth} every other decision. */
  private void proposeDecisions(boolean usesHealth) {
    if (!group.canPropose()) {
      return;
    }
    Optional<String> laterState = health.findLaterState(state.getView());
    if (laterState.isPresent()) {
      // Deciding from a stale state could appoint a leader that lacks committed entries.
      completeCommands(queuedCommands, new CommandResult.Refused(laterState.get()));
      return;
    }
    WitnessState.Builder next = state.toBuilder();
    controller.applyChanges(next, queuedChangesByShard.values());
    queuedChangesByShard.clear();
    if (usesHealth) {
      controller.applyPolicies(next, scheduler.getWallClockMillis());
      applyCommands(next);
      settings.updateSettings(next.getViewBuilder());
      settings.updateReplicaCount(next);
      settings.updateRetention(next);
      recordWitnesses(next);
      next.getViewBuilder()
          .setIsArchiverRunning(isArchiverRunning && ClusterFormat.hasFormat4(state.getView()));
      if (new FormatUpgrade(topology, health).raiseVersion(next.getViewBuilder())) {
        eventLog.accept("Every node runs this release: formatVersion=" + ClusterFormat.CURRENT);
      }
    }
    if (!proposedCommands.isEmpty() || !next.build().equals(state)) {
      group.proposeState(ClusterController.stampRevision(state, next));
    }
  }

  /** Ends the replacement of a witness, so that the next one can start (W4). */
  private void recordWitnesses(WitnessState.Builder next) {
    List<String> witnesses = membership.listConfiguredNames();
    if (ClusterFormat.hasFormat4(next.getView())
        && !witnesses.equals(next.getWitnessesList())
        && witnesses.stream().allMatch(health::isWitnessVoting)) {
      next.clearWitnesses().addAllWitnesses(witnesses);
      eventLog.accept("The witnesses have changed: witnesses=" + witnesses);
    }
  }

  private void applyCommands(WitnessState.Builder next) {
    while (!queuedCommands.isEmpty()) {
      QueuedCommand queued = queuedCommands.remove();
      CommandResult result =
          controller.applyCommand(next, queued.command(), scheduler.getWallClockMillis());
      if (result instanceof CommandResult.Committed) {
        proposedCommands.add(queued);
      } else {
        queued.onResult().accept(result);
      }
    }
  }

  private static void completeCommands(Queue<QueuedCommand> commands, CommandResult result) {
    while (!commands.isEmpty()) {
      commands.remove().onResult().accept(result);
    }
  }
}
