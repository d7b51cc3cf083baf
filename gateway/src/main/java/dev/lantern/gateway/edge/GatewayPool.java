package dev.lantern.gateway.edge;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.proto.EdgeStatus;
import dev.lantern.gateway.proto.GatewayMessage;
import dev.lantern.gateway.proto.GatewayStatus;
import dev.lantern.gateway.request.SessionProtocol;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One edge loop's sessions with every loop of every gateway: which of them are probed, and when the
 * attempts of a silent one are given up.
 *
 * <p>One loop of an edge probes each gateway in every tick, for the edge's health reports. A loop
 * that has requests also probes each serving gateway, to compare them. A loop that holds requests,
 * or knows no serving gateway, probes every session.
 */
final class GatewayPool {
  /** The dispatcher around the pool. */
  interface Owner extends GatewaySession.Listener {
    /** Runs after each status. */
    void handleStatus(GatewaySession session);

    /** Runs after every message, which may have returned credits. */
    void handleMessage(GatewaySession session);

    boolean hasHeldCalls();

    int getOpenCallCount();

    /** Returns what the probes tell the other edges about this one. */
    EdgeStatus createEdgeStatus();
  }

  /** Longer than any takeover, after which the other site would be the active one. */
  private static final int CUT_OFF_TICK_COUNT = 100;

  /** A loop without a request for this long leaves the probing to others. */
  private static final int IDLE_TICK_COUNT = 40;

  private final Scheduler scheduler;
  private final Network network;
  private final Topology topology;
  private final Owner owner;
  private final int loopIndex;
  private final int loopCount;
  private final SessionSelector selector;
  private final ReplayBudget replayBudget = new ReplayBudget();
  private final List<GatewayPeer> gateways = new ArrayList<>();
  private final Map<Address, GatewaySession> sessionsByAddress = new LinkedHashMap<>();
  private List<GatewaySession> sessions = List.of();
  private List<Topology.Node> nodes = List.of();
  private EdgeStatus edgeStatus = EdgeStatus.getDefaultInstance();
  private int idleTickCount = IDLE_TICK_COUNT;
  private int ticksWithoutActiveSite = CUT_OFF_TICK_COUNT;
  private int ticksWithOnlyStandby;

  GatewayPool(Scheduler scheduler, Network network, Topology topology, Owner owner) {
    this.scheduler = scheduler;
    this.network = network;
    this.topology = topology;
    this.owner = owner;
    Address address = network.getLocalAddress();
    this.loopCount = topology.getNode(address.node()).workerCount();
    this.loopIndex = Math.floorMod(address.loopIndex() - 1, loopCount);
    this.selector = new SessionSelector(scheduler.getMonotonicNanos());
    network.register(GatewayMessage.getDefaultInstance(), this::handleMessage);
    scheduler.schedulePeriodically(SessionProtocol.TICK_NANOS, this::runTick);
  }

  void recordNewCall() {
    idleTickCount = 0;
    replayBudget.recordNewCall();
  }

  /** Returns the best serving session that has a credit, if any has. */
  @Nullable GatewaySession selectSession(boolean mayOverdraw) {
    return selector.selectSession(mayOverdraw);
  }

  /** Returns whether no other serving gateway loop is much faster than that of {@code session}. */
  boolean isPreferred(GatewaySession session) {
    return selector.isPreferred(session);
  }

  boolean hasServingSession() {
    return sessions.stream().anyMatch(GatewaySession::isServing);
  }

  /** Ends the attempts at the silent gateways, which cannot answer them in a new epoch. */
  void restartFailedSessions() {
    sessions.stream().filter(GatewaySession::isFailed).forEach(GatewaySession::restartSession);
  }

  /** Returns the number of attempts that wait for a silent gateway to resume. */
  int getSuspendedCount() {
    return sessions.stream()
        .filter(GatewaySession::isFailed)
        .mapToInt(GatewaySession::getAttemptCount)
        .sum();
  }

  /**
   * Returns whether, in the last five seconds, a gateway of the active site has responded, or the
   * standby has said that none runs. No other edge would do better then.
   */
  boolean reachesActiveSite() {
    return ticksWithoutActiveSite < CUT_OFF_TICK_COUNT;
  }

  /**
   * Returns whether the standby has said for five seconds that a silent site is active and running.
   */
  boolean isCutOff() {
    return ticksWithOnlyStandby >= CUT_OFF_TICK_COUNT;
  }

  /** Returns the gateways that have just sent a message. Only all loops together list every one. */
  List<String> listReachableGateways() {
    return gateways.stream().filter(GatewayPeer::isHeard).map(GatewayPeer::getName).toList();
  }

  List<GatewayHealth> listServingGateways() {
    long nowNanos = scheduler.getMonotonicNanos();
    return gateways.stream()
        .filter(GatewayPeer::claimsToServe)
        .map(gateway ->
            new GatewayHealth(
                gateway.getName(), gateway.getDelayNanos(nowNanos), selector.getWeight(gateway)))
        .toList();
  }

  /** Returns the lag of the edges that could take this one's merchants, if a gateway knows any. */
  Optional<Long> findOtherEdgeLagNanos() {
    return sessions.stream()
        .filter(GatewaySession::isServing)
        .map(GatewaySession::getStatus)
        .filter(GatewayStatus::hasOtherEdgeLagNanos)
        .map(GatewayStatus::getOtherEdgeLagNanos)
        .max(Comparator.naturalOrder());
  }

  private void handleMessage(Address source, GatewayMessage message) {
    if (!(sessionsByAddress.get(source) instanceof GatewaySession session)) {
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    boolean wasServing = session.isServing();
    session.handleMessage(message, edgeStatus, nowNanos);
    if (session.isServing() != wasServing) {
      selector.rankSessions(nowNanos);
    }
    if (message.hasStatus()) {
      owner.handleStatus(session);
    }
    owner.handleMessage(session);
  }

  private void runTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    updateSessions(nowNanos);
    idleTickCount = Math.min(IDLE_TICK_COUNT, idleTickCount + 1);
    edgeStatus = owner.createEdgeStatus();
    probeGateways(nowNanos);
    selector.evaluateGateways(gateways, nowNanos);
    replayBudget.limitDebt(owner.getOpenCallCount());
    moveSuspendedAttempts();
    updateReachability();
  }

  private void probeGateways(long nowNanos) {
    boolean needsEveryStatus = owner.hasHeldCalls() || !hasServingSession();
    for (int index = 0; index < gateways.size(); index++) {
      GatewayPeer gateway = gateways.get(index);
      boolean isProbed =
          index % loopCount == loopIndex
              || (idleTickCount < IDLE_TICK_COUNT && gateway.claimsToServe());
      int probedCount = isProbed ? 1 : 0;
      gateway.runTick(
          loopIndex, needsEveryStatus ? Integer.MAX_VALUE : probedCount, edgeStatus, nowNanos);
    }
  }

  /**
   * A silent gateway may be alive and starved. Repeating its attempts helps only if another one
   * serves, whose credits then pace them. Otherwise the session is kept, and resumes when the
   * gateway does.
   */
  private void moveSuspendedAttempts() {
    for (GatewaySession session : sessions) {
      if (session.isFailed()
          && session.getAttemptCount() > 0
          && hasServingSession()
          && replayBudget.tryAcquire(session.getAttemptCount(), owner.getOpenCallCount())) {
        session.restartSession();
      }
    }
  }

  private void updateReachability() {
    GatewayStatus newest =
        sessions.stream()
            .filter(GatewaySession::isResponsive)
            .map(GatewaySession::getStatus)
            .max(Comparator.comparingLong(GatewayStatus::getViewRevision))
            .orElse(GatewayStatus.getDefaultInstance());
    String activeSite = newest.getActiveSite();
    boolean isReached =
        gateways.stream()
            .anyMatch(gateway ->
                gateway.isResponsive() && gateway.getSite().getLabel().equals(activeSite));
    boolean isMissingLiveSite = !isReached && newest.getIsActiveSiteLive();
    ticksWithoutActiveSite =
        activeSite.isEmpty() || isMissingLiveSite
            ? Math.min(CUT_OFF_TICK_COUNT, ticksWithoutActiveSite + 1)
            : 0;
    ticksWithOnlyStandby =
        isMissingLiveSite ? Math.min(CUT_OFF_TICK_COUNT, ticksWithOnlyStandby + 1) : 0;
  }

  /** Adopts the gateways that were added to the configuration. A removed one just stays silent. */
  private void updateSessions(long nowNanos) {
    if (topology.getNodes().equals(nodes)) {
      return;
    }
    nodes = topology.getNodes();
    for (Topology.Node node : topology.getNodes(Role.GATEWAY)) {
      if (!sessionsByAddress.containsKey(new Address(node.name(), 1))) {
        addGateway(node, nowNanos);
      }
    }
    sessions = List.copyOf(sessionsByAddress.values());
    int precedingLoopCount = 0;
    int otherLoopCount = 0;
    for (Topology.Node edge : topology.getNodes(Role.EDGE)) {
      int order = edge.name().compareTo(network.getLocalAddress().node());
      precedingLoopCount += order < 0 ? edge.workerCount() : 0;
      otherLoopCount += order != 0 ? edge.workerCount() : 0;
    }
    selector.setLoopIndex(precedingLoopCount + loopIndex, otherLoopCount + loopCount);
  }

  private void addGateway(Topology.Node node, long nowNanos) {
    GatewayPeer gateway = new GatewayPeer(node, nowNanos);
    gateways.add(gateway);
    for (int workerIndex = 1; workerIndex <= node.workerCount(); workerIndex++) {
      Address address = new Address(node.name(), workerIndex);
      GatewaySession session =
          new GatewaySession(network, address, gateway, scheduler.getRandom().nextLong(), owner);
      gateway.addSession(session);
      selector.addSession(session);
      sessionsByAddress.put(address, session);
    }
  }
}
