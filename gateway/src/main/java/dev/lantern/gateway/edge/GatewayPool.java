package dev.lantern.gateway.edge;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.proto.GatewayMessage;
import dev.lantern.gateway.proto.GatewayStatus;
import dev.lantern.gateway.request.SessionProtocol;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One edge loop's sessions with every loop of every gateway, and the choice among them (I4). */
final class GatewayPool {
  /** Longer than any takeover, after which the other site would be the active one. */
  private static final int CUT_OFF_TICK_COUNT = 100;

  private final Scheduler scheduler;
  private final Network network;
  private final Topology topology;
  private final GatewaySession.Listener listener;
  private final Map<Address, GatewaySession> sessionsByGateway = new LinkedHashMap<>();
  private List<GatewaySession> sessions = List.of();
  private List<Topology.Node> nodes = List.of();
  private int nextIndex;
  private int ticksWithoutActiveSite = CUT_OFF_TICK_COUNT;
  private int ticksWithOnlyStandby;

  /**
   * {@code onStatus} runs after each status, which may have granted releases. {@code onMessage}
   * runs after every message, which may have made room.
   */
  GatewayPool(
      Scheduler scheduler,
      Network network,
      Topology topology,
      GatewaySession.Listener listener,
      Consumer<GatewaySession> onStatus,
      Consumer<GatewaySession> onMessage) {
    this.scheduler = scheduler;
    this.network = network;
    this.topology = topology;
    this.listener = listener;
    network.register(
        GatewayMessage.getDefaultInstance(),
        (source, message) -> {
          if (sessionsByGateway.get(source) instanceof GatewaySession session) {
            session.handleMessage(message, scheduler.getMonotonicNanos());
            if (message.hasStatus()) {
              onStatus.accept(session);
            }
            onMessage.accept(session);
          }
        });
    scheduler.schedulePeriodically(SessionProtocol.TICK_NANOS, this::runTick);
  }

  /** Returns the serving session with the fewest requests in flight, if any has room. */
  @Nullable GatewaySession selectSession() {
    GatewaySession selected = null;
    // Equally loaded sessions take turns.
    nextIndex = nextIndex >= sessions.size() ? 0 : nextIndex + 1;
    for (int offset = 0; offset < sessions.size(); offset++) {
      GatewaySession session = sessions.get((nextIndex + offset) % sessions.size());
      if (session.hasRoom() && (selected == null || session.getLoad() < selected.getLoad())) {
        selected = session;
      }
    }
    return selected;
  }

  boolean hasServingSession() {
    return sessions.stream().anyMatch(GatewaySession::isServing);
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

  List<String> listReachableGateways() {
    return sessions.stream()
        .filter(GatewaySession::isResponsive)
        .map(GatewaySession::getGatewayName)
        .distinct()
        .toList();
  }

  private void runTick() {
    updateSessions();
    sessions.forEach(GatewaySession::runTick);
    GatewayStatus newest =
        sessions.stream()
            .filter(GatewaySession::isResponsive)
            .map(GatewaySession::getStatus)
            .max(Comparator.comparingLong(GatewayStatus::getViewRevision))
            .orElse(GatewayStatus.getDefaultInstance());
    String activeSite = newest.getActiveSite();
    boolean isReached =
        sessions.stream()
            .anyMatch(session ->
                session.isResponsive() && session.getSite().getLabel().equals(activeSite));
    boolean isMissingLiveSite = !isReached && newest.getIsActiveSiteLive();
    ticksWithoutActiveSite =
        activeSite.isEmpty() || isMissingLiveSite
            ? Math.min(CUT_OFF_TICK_COUNT, ticksWithoutActiveSite + 1)
            : 0;
    ticksWithOnlyStandby =
        isMissingLiveSite ? Math.min(CUT_OFF_TICK_COUNT, ticksWithOnlyStandby + 1) : 0;
  }

  /** Adopts the gateways that were added to the configuration. A removed one just stays silent. */
  private void updateSessions() {
    if (topology.getNodes().equals(nodes)) {
      return;
    }
    nodes = topology.getNodes();
    for (Topology.Node gateway : topology.getNodes(Role.GATEWAY)) {
      for (int loopIndex = 1; loopIndex <= gateway.workerCount(); loopIndex++) {
        sessionsByGateway.computeIfAbsent(
            new Address(gateway.name(), loopIndex),
            address ->
                new GatewaySession(
                    network,
                    address,
                    gateway.location(),
                    scheduler.getRandom().nextLong(),
                    listener));
      }
    }
    sessions = List.copyOf(sessionsByGateway.values());
  }
}
