package dev.lantern.gateway.edge;

import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.gateway.proto.EdgeMessage;
import dev.lantern.gateway.proto.EdgeStatus;
import dev.lantern.gateway.proto.ForwardResponse;
import dev.lantern.gateway.proto.GatewayMessage;
import dev.lantern.gateway.proto.GatewayStatus;
import dev.lantern.gateway.request.SessionProtocol;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One edge loop's session with one gateway loop: the attempts in flight, the credits, the delay
 * until the gateway reads a message, and the detection of loss and silence. Silence is counted in
 * ticks, so a pause of the edge is not mistaken for it.
 */
final class GatewaySession {
  /** Above a round trip and a collection. New requests avoid the gateway from then on. */
  static final int SUSPECT_TICK_COUNT = 5;

  /** Sending the attempts in flight again costs as much as they did, so it needs more evidence. */
  private static final int FAILED_TICK_COUNT = 12;

  /** After this silence the session restarts, whether or not another gateway has room. */
  private static final int ABANDONED_TICK_COUNT = 100;

  /** Half of the silence after which a gateway asks for a confirmation of the session. */
  private static final int KEEP_ALIVE_TICK_COUNT = 10;

  /** For a gateway of release 0.3.0, which grants none. */
  private static final int DEFAULT_CREDIT_COUNT = 256;

  /** Receives the end of each attempt. */
  interface Listener {
    void handleResponse(MerchantCall call, ForwardResponse response, boolean isGatewayServing);

    /** The attempt's result is unknown, or its watch is over. */
    void handleAttemptEnd(MerchantCall call);
  }

  private record Probe(long position, long sentNanos) {}

  private final Network network;
  private final Address address;
  private final GatewayPeer gateway;
  private final Listener listener;
  private final SequenceMap<MerchantCall> callsByAttempt = new SequenceMap<>();
  private final Queue<Probe> unansweredProbes = new ArrayDeque<>();
  private GatewayStatus status = GatewayStatus.getDefaultInstance();

  /** A lower bound of the gateway's monotonic clock minus this edge's, from the latest status. */
  private long clockOffsetNanos;

  private long sessionId;
  private long attemptCount;
  private long sentPosition;
  private long acknowledgedPosition;
  private long receivedCount;
  private long readBodyBytes;
  private long roundTripNanos;
  private int silentTickCount = ABANDONED_TICK_COUNT;
  private int unprobedTickCount;
  private int creditCount = DEFAULT_CREDIT_COUNT;
  private int watchCount;

  GatewaySession(
      Network network, Address address, GatewayPeer gateway, long sessionId, Listener listener) {
    this.network = network;
    this.address = address;
    this.gateway = gateway;
    this.sessionId = sessionId;
    this.listener = listener;
  }

  GatewayPeer getGateway() {
    return gateway;
  }

  GatewayStatus getStatus() {
    return status;
  }

  boolean isResponsive() {
    return silentTickCount < SUSPECT_TICK_COUNT && gateway.isResponsive();
  }

  boolean isServing() {
    return isResponsive() && status.getIsServing();
  }

  /** Returns whether the gateway serves and permits another attempt. */
  boolean hasCredit(boolean mayOverdraw) {
    return isServing()
        && SessionProtocol.hasCredit(sentPosition - acknowledgedPosition, creditCount, mayOverdraw);
  }

  /** Returns whether the silence is long enough to repeat the attempts at another gateway. */
  boolean isFailed() {
    return silentTickCount >= FAILED_TICK_COUNT;
  }

  int getAttemptCount() {
    return callsByAttempt.size();
  }

  /** Returns the gateway loop's open requests from all edges. A watch costs it almost nothing. */
  int getLoad() {
    return status.getOtherRequestCount() + callsByAttempt.size() - watchCount;
  }

  /**
   * Returns how long the gateway loop takes to read and acknowledge a message. A probe waits behind
   * the same requests as a new one would, and behind no acquirer.
   */
  long getDelayNanos(long nowNanos) {
    long pendingNanos =
        unansweredProbes.peek() instanceof Probe oldest ? nowNanos - oldest.sentNanos() : 0;
    return Math.max(roundTripNanos, Math.max(pendingNanos, gateway.getSilenceNanos(nowNanos)));
  }

  void sendRequest(MerchantCall call) {
    call.isWatching = false;
    sendMessage(
        startAttempt(call)
            .setRequest(call.content)
            .setArrivalNanos(call.request.getEarliestArrivalNanos() + clockOffsetNanos));
  }

  void sendWatch(MerchantCall call, long reference) {
    call.isWatching = true;
    watchCount++;
    sendMessage(startAttempt(call).setWatchedReference(reference));
  }

  /** Ends the attempt with that number, and returns its call if it was in flight. */
  @Nullable MerchantCall removeAttempt(long attemptNumber) {
    MerchantCall call = callsByAttempt.remove(attemptNumber);
    if (call != null) {
      call.session = null;
      watchCount -= call.isWatching ? 1 : 0;
    }
    return call;
  }

  /** Probes if {@code isProbeDue}, in use or silent, and otherwise only to stay alive. */
  void runTick(boolean isProbeDue, EdgeStatus edgeStatus, long nowNanos) {
    if (!isProbeDue
        && silentTickCount == 0
        && callsByAttempt.size() == 0
        && ++unprobedTickCount < KEEP_ALIVE_TICK_COUNT) {
      return;
    }
    unprobedTickCount = 0;
    if (silentTickCount < ABANDONED_TICK_COUNT && ++silentTickCount == ABANDONED_TICK_COUNT) {
      restartSession();
    }
    if (unansweredProbes.size() < ABANDONED_TICK_COUNT) {
      unansweredProbes.add(new Probe(sentPosition, nowNanos));
    }
    gateway.recordProbe(nowNanos);
    sendProbe(edgeStatus);
  }

  void handleMessage(GatewayMessage message, EdgeStatus edgeStatus, long nowNanos) {
    if (message.getSessionId() != sessionId) {
      return;
    }
    silentTickCount = 0;
    gateway.recordMessage();
    if (message.getIsSessionBroken() || message.getNumber() != receivedCount++) {
      restartSession();
      sendProbe(edgeStatus);
      return;
    }
    acknowledgePosition(message.getReceivedPosition(), nowNanos);
    readBodyBytes += message.getResponse().getBody().size();
    if (message.hasCreditCount()) {
      creditCount = message.getCreditCount();
    }
    if (message.hasStatus()) {
      status = message.getStatus();
      clockOffsetNanos = status.getMonotonicNanos() - nowNanos;
      if (status.getNeedsConfirmation()) {
        sendProbe(edgeStatus);
      }
    } else if (removeAttempt(message.getAttemptNumber()) instanceof MerchantCall call) {
      if (message.hasResponse()) {
        listener.handleResponse(call, message.getResponse(), status.getIsServing());
      } else {
        listener.handleAttemptEnd(call);
      }
    }
  }

  /** Ends every attempt. The gateway's further messages about them are ignored. */
  void restartSession() {
    sessionId++;
    sentPosition = 0;
    acknowledgedPosition = 0;
    receivedCount = 0;
    readBodyBytes = 0;
    creditCount = DEFAULT_CREDIT_COUNT;
    unansweredProbes.clear();
    status = status.toBuilder().setIsServing(false).build();
    for (MerchantCall call : List.copyOf(callsByAttempt.values())) {
      removeAttempt(call.attemptNumber);
      listener.handleAttemptEnd(call);
    }
  }

  private void acknowledgePosition(long position, long nowNanos) {
    acknowledgedPosition = position;
    while (unansweredProbes.peek() instanceof Probe probe && probe.position() < position) {
      unansweredProbes.remove();
      roundTripNanos = nowNanos - probe.sentNanos();
      gateway.recordRoundTrip(roundTripNanos, nowNanos);
    }
  }

  private EdgeMessage.Builder startAttempt(MerchantCall call) {
    call.session = this;
    call.attemptNumber = ++attemptCount;
    callsByAttempt.add(call.attemptNumber, call);
    return EdgeMessage.newBuilder().setAttemptNumber(call.attemptNumber);
  }

  private void sendProbe(EdgeStatus edgeStatus) {
    sendMessage(EdgeMessage.newBuilder().setReceivedCount(receivedCount).setEdgeStatus(edgeStatus));
  }

  private void sendMessage(EdgeMessage.Builder builder) {
    EdgeMessage message =
        builder
            .setSessionId(sessionId)
            .setPosition(sentPosition)
            .setReadBodyBytes(readBodyBytes)
            .build();
    readBodyBytes = 0;
    sentPosition += SessionProtocol.getWeight(message);
    network.send(address, message);
  }
}
