package dev.lantern.gateway.dispatch;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.proto.EdgeMessage;
import dev.lantern.gateway.proto.GatewayMessage;
import dev.lantern.gateway.proto.GatewayStatus;
import dev.lantern.gateway.request.ArrivalClock;
import dev.lantern.gateway.request.ForwardingCodec;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.gateway.request.SessionProtocol;
import dev.lantern.replication.proto.ClusterView;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One gateway loop's end of its sessions with the edges. It never holds a request. */
public final class EdgeService {
  /** The gateway loop around the service. */
  public interface Host {
    /** Returns whether the loop holds a lease and should get new requests. */
    boolean isServing();

    /** Returns how many requests wait for a slot at their shard. */
    int getQueuedCount();

    /** Serves {@code request}, or refuses it at once if the gateway cannot. */
    void serveRequest(MerchantRequest request, Consumer<MerchantResponse> responder);

    /** Runs {@code onOver} when the operation is no longer pending, or after a timeout. */
    void watchOperation(long reference, Runnable onOver);
  }

  /** An edge has restarted a session that was silent for this long, and sent its requests again. */
  private static final long STALE_SESSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  // Held requests are released slowly while the shards elect leaders and the JIT compiles.
  private static final double FIRST_RELEASES_PER_SECOND = 1_000;
  private static final double RELEASE_GROWTH_PER_SECOND = 4_000;
  private static final double MAX_RELEASES_PER_SECOND = 8_000;

  /** With this many requests queued for the shards, held ones are better off at the edge. */
  private static final int MAX_QUEUED_COUNT = 256;

  /** A watch can outlive its call by half a minute, so the edges' budgets do not bound them. */
  public static final int MAX_WATCH_COUNT = 16_384;

  /** Beyond that count, a waiting call is repeated with this period. */
  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * Half of the transport's buffer. A short request can ask for a page of megabytes, and the loss
   * of any message makes the edge repeat every request of the session.
   */
  private static final long MAX_UNREAD_BYTES = 8 << 20;

  /** Any ordinary payment's response, which is always sent. */
  private static final int MAX_SMALL_RESPONSE_BYTES = 4 * 1024;

  private final Scheduler scheduler;
  private final Network network;
  private final Host host;
  private final Map<Address, Session> sessionsByEdge = new LinkedHashMap<>();
  private ClusterView view = ClusterView.getDefaultInstance();
  private boolean isServing;
  private long servingStartNanos;
  private int watchCount;

  public EdgeService(Scheduler scheduler, Network network, Host host) {
    this.scheduler = scheduler;
    this.network = network;
    this.host = host;
    this.servingStartNanos = scheduler.getMonotonicNanos();
    network.register(EdgeMessage.getDefaultInstance(), this::handleMessage);
  }

  public void updateView(ClusterView newView) {
    view = newView;
  }

  /** Tells the edges at once if the loop has started or stopped serving. */
  public void publishStatus() {
    if (host.isServing() != isServing) {
      isServing = !isServing;
      servingStartNanos = scheduler.getMonotonicNanos();
      sessionsByEdge.values().removeIf(Session::isStale);
      sessionsByEdge.values().forEach(Session::sendStatus);
    }
  }

  private void handleMessage(Address edge, EdgeMessage message) {
    Session session = sessionsByEdge.get(edge);
    if (session == null || session.id != message.getSessionId()) {
      session = new Session(edge, message.getSessionId());
      sessionsByEdge.put(edge, session);
    }
    session.handleMessage(message);
  }

  private MerchantRequest decodeRequest(EdgeMessage message) {
    MerchantRequest request = ForwardingCodec.decodeRequest(message.getRequest());
    request.setEarliestArrivalNanos(
        message.hasArrivalNanos()
            ? message.getArrivalNanos()
            : ArrivalClock.getUnknownArrivalNanos(scheduler));
    return request;
  }

  private void watchOperation(long reference, Runnable onOver) {
    if (watchCount == MAX_WATCH_COUNT) {
      scheduler.schedule(POLL_PERIOD_NANOS, onOver);
      return;
    }
    watchCount++;
    host.watchOperation(
        reference,
        () -> {
          watchCount--;
          onOver.run();
        });
  }

  private final class Session {
    private final Address edge;
    private final long id;
    private long receivedPosition;
    private long sentCount;
    private long unreadBytes;
    private long lastMessageNanos = scheduler.getMonotonicNanos();
    private long lastStatusNanos = lastMessageNanos;
    private double releaseCredit;
    private boolean isBroken;

    private Session(Address edge, long id) {
      this.edge = edge;
      this.id = id;
    }

    private boolean isStale() {
      return scheduler.getMonotonicNanos() - lastMessageNanos > STALE_SESSION_NANOS;
    }

    private void handleMessage(EdgeMessage message) {
      isBroken |= message.getPosition() != receivedPosition || isStale();
      lastMessageNanos = scheduler.getMonotonicNanos();
      receivedPosition += SessionProtocol.getWeight(message);
      unreadBytes -= message.getReadBodyBytes();
      long attemptNumber = message.getAttemptNumber();
      if (isBroken) {
        if (attemptNumber == 0) {
          sendMessage(GatewayMessage.newBuilder().setIsSessionBroken(true));
        }
        return;
      }
      switch (message.getKindCase()) {
        case REQUEST ->
            host.serveRequest(
                decodeRequest(message), response -> sendResponse(attemptNumber, response));
        case WATCHED_REFERENCE ->
            watchOperation(
                message.getWatchedReference(),
                () ->
                    sendMessage(
                        GatewayMessage.newBuilder()
                            .setAttemptNumber(attemptNumber)
                            .setIsWatchOver(true)));
        case KIND_NOT_SET -> {
          publishStatus();
          sendStatus();
        }
      }
    }

    /** The edge judges a refusal by the status that precedes it. */
    private void sendResponse(long attemptNumber, MerchantResponse offeredResponse) {
      MerchantResponse response =
          unreadBytes > MAX_UNREAD_BYTES
                  && offeredResponse.getBody().length > MAX_SMALL_RESPONSE_BYTES
              ? RefusalReason.MEMORY_BUDGET.createResponse()
              : offeredResponse;
      unreadBytes += response.getBody().length;
      if (response.getStatus() == 503) {
        publishStatus();
      }
      sendMessage(
          GatewayMessage.newBuilder()
              .setAttemptNumber(attemptNumber)
              .setResponse(ForwardingCodec.encodeResponse(response)));
    }

    private void sendStatus() {
      sendMessage(
          GatewayMessage.newBuilder()
              .setStatus(
                  GatewayStatus.newBuilder()
                      .setIsServing(isServing)
                      .setMonotonicNanos(scheduler.getMonotonicNanos())
                      .setReleaseCount(grantReleases())
                      .setViewRevision(view.getRevision())
                      .setEpoch(view.getEpoch())
                      .setIsActiveSiteLive(view.getLiveGatewaysCount() > 0)
                      .setActiveSite(view.getActiveSite())));
    }

    /** Probes that a busy loop reads together share the grant of one. */
    private int grantReleases() {
      long nowNanos = scheduler.getMonotonicNanos();
      double periodSeconds = Math.min(nowNanos - lastStatusNanos, SessionProtocol.TICK_NANOS) / 1e9;
      lastStatusNanos = nowNanos;
      double servingSeconds =
          host.getQueuedCount() < MAX_QUEUED_COUNT ? (nowNanos - servingStartNanos) / 1e9 : 0;
      double rate =
          Math.min(
              MAX_RELEASES_PER_SECOND,
              FIRST_RELEASES_PER_SECOND + servingSeconds * RELEASE_GROWTH_PER_SECOND);
      releaseCredit += rate * periodSeconds / sessionsByEdge.size();
      int releaseCount = (int) releaseCredit;
      releaseCredit -= releaseCount;
      return releaseCount;
    }

    private void sendMessage(GatewayMessage.Builder message) {
      network.send(
          edge,
          message
              .setSessionId(id)
              .setNumber(sentCount++)
              .setReceivedPosition(receivedPosition)
              .build());
    }
  }
}
