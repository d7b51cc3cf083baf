package dev.lantern.gateway.dispatch;

import dev.lantern.common.health.PeerSignal;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.admission.EdgeCredits;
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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One gateway loop's end of its sessions with the edges. It holds no request for a lease. */
public final class EdgeService {
  /** The gateway loop around the service. */
  public interface Host {
    /** Returns whether the loop holds a lease and should get new requests. */
    boolean isServing();

    /** Returns the time that the requests which wait for the stores or acquirers need to start. */
    long getBacklogNanos();

    /** Returns the recent latency of intents, or {@link PeerSignal#UNKNOWN_LATENCY}. */
    long getIntentLatencyNanos();

    /** Serves {@code request}, or refuses it at once if the gateway cannot. */
    void serveRequest(MerchantRequest request, Consumer<MerchantResponse> responder);

    /** Runs {@code onOver} when the operation is no longer pending, or after a timeout. */
    void watchOperation(long reference, Runnable onOver);
  }

  /**
   * An edge may have given up a session that was silent for this long, and repeated its requests.
   */
  private static final long STALE_SESSION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An edge has certainly given up a session that was silent or unconfirmed for this long. */
  private static final long ABANDONED_SESSION_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Credits return with any message, and with one of their own once this share is used. */
  private static final int CREDIT_RETURN_DIVISOR = 4;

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
  private final EdgeCredits credits;
  private final Map<Address, Session> sessionsByEdge = new LinkedHashMap<>();
  private final EdgeDirectory edges = new EdgeDirectory();
  private ClusterView view = ClusterView.getDefaultInstance();
  private boolean isServing;
  private int watchCount;
  private int openRequestCount;

  public EdgeService(Scheduler scheduler, Network network, Host host) {
    this.scheduler = scheduler;
    this.network = network;
    this.host = host;
    this.credits = new EdgeCredits(scheduler, host::getBacklogNanos);
    network.register(EdgeMessage.getDefaultInstance(), this::handleMessage);
    scheduler.schedulePeriodically(STALE_SESSION_NANOS, this::removeAbandonedSessions);
  }

  public void updateView(ClusterView newView) {
    view = newView;
  }

  /** Returns the credits that each edge loop has now. */
  public int getCreditCount() {
    return credits.getCount();
  }

  /** Tells the edges at once if the loop has started or stopped serving. */
  public void publishStatus() {
    if (host.isServing() != isServing) {
      isServing = !isServing;
      credits.restartCredits();
      sessionsByEdge
          .values()
          .forEach(session -> session.sendStatus(/* needsConfirmation= */ false));
    }
  }

  /** An unconfirmed request holds a card number. */
  private void removeAbandonedSessions() {
    sessionsByEdge.values().removeIf(Session::tryAbandon);
    credits.setSessionCount(sessionsByEdge.size());
  }

  private void handleMessage(Address edge, EdgeMessage message) {
    Session session = sessionsByEdge.get(edge);
    if (session == null || session.id != message.getSessionId()) {
      session = new Session(edge, message.getSessionId());
      if (sessionsByEdge.put(edge, session) instanceof Session replaced) {
        replaced.breakSession();
      }
      credits.setSessionCount(sessionsByEdge.size());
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
    private final List<EdgeMessage> unconfirmedMessages = new ArrayList<>();
    private final EdgeCredits.Usage usage = new EdgeCredits.Usage();
    private long receivedPosition;

    /** Stays behind while messages are unconfirmed, so that the edge's window bounds them. */
    private long acknowledgedPosition;

    /** The number of the status that the edge must have read, or -1 if the session is confirmed. */
    private long confirmationNumber = -1;

    private long sentCount;
    private long unreadBytes;
    private long lastMessageNanos = scheduler.getMonotonicNanos();
    private long lastConfirmedNanos = lastMessageNanos;
    private long reportedPosition;
    private int reportedCreditCount = -1;
    private int sessionRequestCount;
    private boolean canResume;
    private boolean acceptsHeaderLines;
    private boolean isBroken;

    private Session(Address edge, long id) {
      this.edge = edge;
      this.id = id;
    }

    private boolean tryAbandon() {
      boolean isAbandoned =
          scheduler.getMonotonicNanos() - lastConfirmedNanos > ABANDONED_SESSION_NANOS;
      if (isAbandoned) {
        breakSession();
      }
      return isAbandoned;
    }

    private void breakSession() {
      isBroken = true;
      unconfirmedMessages.clear();
    }

    private void handleMessage(EdgeMessage message) {
      long nowNanos = scheduler.getMonotonicNanos();
      boolean isStale = nowNanos - lastMessageNanos > STALE_SESSION_NANOS;
      boolean isProbe = message.getKindCase() == EdgeMessage.KindCase.KIND_NOT_SET;
      canResume |= message.hasReceivedCount();
      if (message.getPosition() != receivedPosition || (isStale && !canResume)) {
        breakSession();
      }
      lastMessageNanos = nowNanos;
      receivedPosition += SessionProtocol.getWeight(message);
      unreadBytes -= message.getReadBodyBytes();
      if (isBroken) {
        if (isProbe) {
          sendMessage(GatewayMessage.newBuilder().setIsSessionBroken(true));
        }
        return;
      }
      if (isStale) {
        confirmationNumber = sentCount;
        sendStatus(/* needsConfirmation= */ true);
      } else if (message.getReceivedCount() > confirmationNumber) {
        confirmSession(nowNanos);
      }
      // An edge of release 0.3.0 sends none, and the default would read as ready and without lag.
      if (message.hasEdgeStatus()) {
        edges.recordStatus(edge, message.getEdgeStatus(), nowNanos);
      }
      if (isProbe) {
        credits.recordProbe();
        publishStatus();
        sendStatus(/* needsConfirmation= */ false);
      } else if (confirmationNumber >= 0) {
        unconfirmedMessages.add(message);
      } else {
        startAttempt(message);
        returnCredits();
      }
    }

    private void returnCredits() {
      if (acknowledgedPosition - reportedPosition > reportedCreditCount / CREDIT_RETURN_DIVISOR) {
        sendMessage(GatewayMessage.newBuilder());
      }
    }

    private void confirmSession(long nowNanos) {
      confirmationNumber = -1;
      lastConfirmedNanos = nowNanos;
      acknowledgedPosition = receivedPosition;
      unconfirmedMessages.forEach(this::startAttempt);
      unconfirmedMessages.clear();
    }

    private void startAttempt(EdgeMessage message) {
      long attemptNumber = message.getAttemptNumber();
      credits.recordRequest(usage);
      if (message.hasRequest()) {
        acceptsHeaderLines = message.getRequest().getAcceptsHeaderLines();
        sessionRequestCount++;
        openRequestCount++;
        host.serveRequest(
            decodeRequest(message), response -> sendResponse(attemptNumber, response));
      } else {
        watchOperation(
            message.getWatchedReference(),
            () ->
                sendMessage(
                    GatewayMessage.newBuilder()
                        .setAttemptNumber(attemptNumber)
                        .setIsWatchOver(true)));
      }
    }

    /** The edge judges a refusal by the status that precedes it. */
    private void sendResponse(long attemptNumber, MerchantResponse offeredResponse) {
      sessionRequestCount--;
      openRequestCount--;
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
              .setResponse(ForwardingCodec.encodeResponse(response, acceptsHeaderLines)));
    }

    private void sendStatus(boolean needsConfirmation) {
      sendMessage(
          GatewayMessage.newBuilder()
              .setStatus(createStatus().setNeedsConfirmation(needsConfirmation)));
    }

    private GatewayStatus.Builder createStatus() {
      long nowNanos = scheduler.getMonotonicNanos();
      GatewayStatus.Builder status =
          GatewayStatus.newBuilder()
              .setIsServing(isServing)
              .setMonotonicNanos(nowNanos)
              .setReleaseCount(credits.getCount())
              .setViewRevision(view.getRevision())
              .setEpoch(view.getEpoch())
              .setIsActiveSiteLive(view.getLiveGatewaysCount() > 0)
              .setActiveSite(view.getActiveSite())
              .setOtherRequestCount(openRequestCount - sessionRequestCount);
      long intentLatencyNanos = host.getIntentLatencyNanos();
      if (intentLatencyNanos != PeerSignal.UNKNOWN_LATENCY) {
        status.setIntentLatencyNanos(intentLatencyNanos);
      }
      edges.findOtherLagNanos(edge.node(), nowNanos).ifPresent(status::setOtherEdgeLagNanos);
      return status;
    }

    private void sendMessage(GatewayMessage.Builder message) {
      int creditCount = credits.getCount();
      if (creditCount != reportedCreditCount || message.hasStatus()) {
        message.setCreditCount(creditCount);
      }
      reportedCreditCount = creditCount;
      reportedPosition = acknowledgedPosition;
      network.send(
          edge,
          message
              .setSessionId(id)
              .setNumber(sentCount++)
              .setReceivedPosition(acknowledgedPosition)
              .build());
    }
  }
}
