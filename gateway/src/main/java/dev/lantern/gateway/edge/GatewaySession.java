package dev.lantern.gateway.edge;

import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Network;
import dev.lantern.gateway.proto.EdgeMessage;
import dev.lantern.gateway.proto.ForwardResponse;
import dev.lantern.gateway.proto.GatewayMessage;
import dev.lantern.gateway.proto.GatewayStatus;
import dev.lantern.gateway.request.SessionProtocol;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One edge loop's session with one gateway loop: the attempts in flight, flow control, and the
 * detection of loss and silence. Silence is counted in ticks, so a pause of the edge is not
 * mistaken for it.
 */
final class GatewaySession {
  /** Above a round trip and a collection. New requests avoid the gateway from then on. */
  private static final int SUSPECT_TICK_COUNT = 5;

  /** Sending the attempts in flight again costs as much as they did, so it needs more evidence. */
  private static final int FAILED_TICK_COUNT = 12;

  /** Bounds what waits unread for a saturated gateway, far below the transport's buffer. */
  private static final int WINDOW_WEIGHT = 2_048;

  /** Held requests may exceed the window by this much, so that queued ones cannot starve them. */
  private static final int RELEASE_EXCESS_WEIGHT = 256;

  /** Receives the end of each attempt. */
  interface Listener {
    void handleResponse(MerchantCall call, ForwardResponse response, boolean isGatewayServing);

    /** The attempt's result is unknown, or its watch is over. */
    void handleAttemptEnd(MerchantCall call);
  }

  private final Network network;
  private final Address gateway;
  private final Location site;
  private final Listener listener;
  private final SequenceMap<MerchantCall> callsByAttempt = new SequenceMap<>();
  private GatewayStatus status = GatewayStatus.getDefaultInstance();

  /** A lower bound of the gateway's monotonic clock minus this edge's, from the latest status. */
  private long clockOffsetNanos;

  private long sessionId;
  private long attemptCount;
  private long sentPosition;
  private long acknowledgedPosition;
  private long receivedCount;
  private long readBodyBytes;
  private int silentTickCount = FAILED_TICK_COUNT;
  private int releaseCount;
  private int watchCount;

  GatewaySession(
      Network network, Address gateway, Location site, long sessionId, Listener listener) {
    this.network = network;
    this.gateway = gateway;
    this.site = site;
    this.sessionId = sessionId;
    this.listener = listener;
  }

  String getGatewayName() {
    return gateway.node();
  }

  Location getSite() {
    return site;
  }

  GatewayStatus getStatus() {
    return status;
  }

  boolean isResponsive() {
    return silentTickCount < SUSPECT_TICK_COUNT;
  }

  boolean isServing() {
    return isResponsive() && status.getIsServing();
  }

  boolean hasRoom() {
    return isServing() && sentPosition - acknowledgedPosition < WINDOW_WEIGHT;
  }

  /** Returns the number of requests in flight. A watch costs the gateway almost nothing. */
  int getLoad() {
    return callsByAttempt.size() - watchCount;
  }

  /** Takes one of the releases that the gateway has granted, if there is one and room for it. */
  boolean tryRelease() {
    boolean isGranted =
        releaseCount > 0
            && isServing()
            && sentPosition - acknowledgedPosition < WINDOW_WEIGHT + RELEASE_EXCESS_WEIGHT;
    releaseCount -= isGranted ? 1 : 0;
    return isGranted;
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

  void runTick() {
    if (silentTickCount < FAILED_TICK_COUNT && ++silentTickCount == FAILED_TICK_COUNT) {
      restartSession();
    }
    sendMessage(EdgeMessage.newBuilder());
  }

  void handleMessage(GatewayMessage message, long nowNanos) {
    if (message.getSessionId() != sessionId) {
      return;
    }
    silentTickCount = 0;
    if (message.getIsSessionBroken() || message.getNumber() != receivedCount++) {
      restartSession();
      sendMessage(EdgeMessage.newBuilder());
      return;
    }
    acknowledgedPosition = message.getReceivedPosition();
    readBodyBytes += message.getResponse().getBody().size();
    if (message.hasStatus()) {
      status = message.getStatus();
      clockOffsetNanos = status.getMonotonicNanos() - nowNanos;
      releaseCount = status.getReleaseCount();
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
    status = status.toBuilder().setIsServing(false).build();
    for (MerchantCall call : List.copyOf(callsByAttempt.values())) {
      removeAttempt(call.attemptNumber);
      listener.handleAttemptEnd(call);
    }
  }

  private EdgeMessage.Builder startAttempt(MerchantCall call) {
    call.session = this;
    call.attemptNumber = ++attemptCount;
    callsByAttempt.add(call.attemptNumber, call);
    return EdgeMessage.newBuilder().setAttemptNumber(call.attemptNumber);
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
    network.send(gateway, message);
  }
}
