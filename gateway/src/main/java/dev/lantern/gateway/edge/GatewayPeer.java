package dev.lantern.gateway.edge;

import dev.lantern.common.health.PeerSignal;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.proto.EdgeStatus;
import dev.lantern.gateway.proto.GatewayStatus;
import dev.lantern.gateway.request.SessionProtocol;
import java.util.ArrayList;
import java.util.List;

/**
 * One gateway process as one edge loop sees it. Most of its sessions are idle and seldom probed, so
 * a silence of the probed ones counts for all until one of them answers.
 */
final class GatewayPeer {
  /** From this silence on, every session is probed: one busy loop is not a lost gateway. */
  private static final int ESCALATION_TICK_COUNT = 2;

  private final Topology.Node node;
  private final List<GatewaySession> sessions = new ArrayList<>();
  private final PeerSignal roundTrips;
  private int silentTickCount = GatewaySession.SUSPECT_TICK_COUNT;
  private int unheardTickCount = GatewaySession.SUSPECT_TICK_COUNT;
  private long silenceStartNanos;

  GatewayPeer(Topology.Node node, long nowNanos) {
    this.node = node;
    this.roundTrips = new PeerSignal(SessionProtocol.TICK_NANOS, nowNanos);
    this.silenceStartNanos = nowNanos;
  }

  String getName() {
    return node.name();
  }

  Location getSite() {
    return node.location();
  }

  void addSession(GatewaySession session) {
    sessions.add(session);
  }

  /** Returns whether no probe has been unanswered for long. */
  boolean isResponsive() {
    return silentTickCount < GatewaySession.SUSPECT_TICK_COUNT;
  }

  /** Returns whether a message has arrived lately, which needs a loop that probes in every tick. */
  boolean isHeard() {
    return unheardTickCount < GatewaySession.SUSPECT_TICK_COUNT;
  }

  /** Returns whether the latest status of any loop said so, even if that was before a stall. */
  boolean claimsToServe() {
    return sessions.stream().anyMatch(session -> session.getStatus().getIsServing());
  }

  /** Returns the age of the oldest probe that no message of any loop has followed, or 0. */
  long getSilenceNanos(long nowNanos) {
    return silentTickCount == 0 ? 0 : nowNanos - silenceStartNanos;
  }

  /** Returns the recent delay until the gateway reads and acknowledges a message. */
  long getDelayNanos(long nowNanos) {
    return roundTrips.getLatencyNanos(getSilenceNanos(nowNanos), nowNanos);
  }

  /** Returns the mean of the intent latencies that the loops report, if any does. */
  long getIntentLatencyNanos() {
    return (long)
        sessions.stream()
            .map(GatewaySession::getStatus)
            .filter(GatewayStatus::hasIntentLatencyNanos)
            .mapToLong(GatewayStatus::getIntentLatencyNanos)
            .average()
            .orElse(PeerSignal.UNKNOWN_LATENCY);
  }

  /** Probes at least {@code probedCount} sessions, from the one at {@code firstIndex} on. */
  void runTick(int firstIndex, int probedCount, EdgeStatus edgeStatus, long nowNanos) {
    unheardTickCount = Math.min(GatewaySession.SUSPECT_TICK_COUNT, unheardTickCount + 1);
    boolean isEscalated = silentTickCount >= ESCALATION_TICK_COUNT;
    if (silentTickCount > 0 && isResponsive()) {
      silentTickCount++;
    }
    for (int offset = 0; offset < sessions.size(); offset++) {
      sessions
          .get((firstIndex + offset) % sessions.size())
          .runTick(offset < probedCount || isEscalated, edgeStatus, nowNanos);
    }
  }

  void recordProbe(long nowNanos) {
    if (silentTickCount == 0) {
      silentTickCount = 1;
      silenceStartNanos = nowNanos;
    }
  }

  void recordMessage() {
    silentTickCount = 0;
    unheardTickCount = 0;
  }

  void recordRoundTrip(long roundTripNanos, long nowNanos) {
    roundTrips.recordLatency(roundTripNanos, nowNanos);
  }
}
