package dev.lantern.gateway.dispatch;

import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.api.MerchantApi;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ArrivalClock;
import dev.lantern.gateway.request.MerchantHandler;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.Readiness;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.gateway.request.ResponseHeaders;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.Lease;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Serves, holds, forwards or refuses each request of one event loop, according to the gateway's
 * mode. Without a lease, at the start of a request or at its end, the gateway gives no answer of
 * its own other than a retryable error (E1).
 */
public final class RequestDispatcher implements MerchantHandler {
  /** The process around a dispatcher. Called on the dispatcher's loop. */
  public interface Host {
    /**
     * Returns whether the witnesses' view lets this gateway take traffic, and it is not stopping.
     */
    boolean isReady();

    /** Returns whether a majority of the witnesses has responded lately. */
    boolean reachesWitnesses();

    /** Returns whether the process is shutting down. */
    boolean isStopping();

    /** Closes this loop's merchant connections once their open requests are answered. */
    void closeConnections();

    /** Like {@link #closeConnections}, but leaves an idle connection open for one more request. */
    default void retireConnections() {
      closeConnections();
    }

    /** Counts a response to an API request that arrived {@code durationNanos} ago. */
    void recordResponse(MerchantResponse response, long durationNanos);
  }

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A switchover first waits for the slowest acquirer call at the draining site. */
  private static final long FORWARDED_HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /**
   * How long the load balancer may still send requests to this site after a switchover from it, or
   * after a takeover by it was withdrawn.
   */
  private static final long FORWARDING_GRACE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long CONNECTION_CLOSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * Lets the load balancer notice that an outgoing gateway is not ready before merchants reconnect.
   * A takeover that is withdrawn within this time costs no connection.
   */
  private static final long OUTGOING_CLOSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The time within which a revocation of an API key is effective. */
  private static final long MAX_MERCHANTS_AGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Bounds a new site's wait for newer merchants: payments do not depend on the system shard. */
  private static final long MERCHANTS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Scheduler scheduler;
  private final Lease lease;
  private final MerchantApi api;
  private final RequestForwarder forwarder;
  private final Host host;
  private final HeldRequests heldRequests;
  private final ResponseHeaders headers;
  private final ArrivalClock arrivalClock;
  private final SequenceMap<ServedRequest> servedRequests = new SequenceMap<>();
  private GatewayMode mode = GatewayMode.STANDBY;
  private long forwardingEndNanos;
  private long merchantsDeadlineNanos;
  private long nextConnectionCloseNanos;
  private boolean hasMisdirectedConnections;
  private int unansweredCount;
  private long requestCount;
  private long servedCount;

  public RequestDispatcher(
      Scheduler scheduler,
      Location site,
      Lease lease,
      MerchantApi api,
      RequestForwarder forwarder,
      AdmissionController admission,
      int maxHeldCount,
      Host host) {
    this.scheduler = scheduler;
    this.lease = lease;
    this.api = api;
    this.forwarder = forwarder;
    this.host = host;
    this.heldRequests =
        new HeldRequests(
            scheduler, maxHeldCount, admission::hasSpareCredits, this::dispatchRequest);
    this.headers = new ResponseHeaders(site, scheduler.getRandom());
    this.arrivalClock = new ArrivalClock(scheduler);
    this.forwardingEndNanos = scheduler.getMonotonicNanos();
    this.nextConnectionCloseNanos = forwardingEndNanos;
    this.merchantsDeadlineNanos = forwardingEndNanos;
    forwarder.receiveRequests(
        () -> api.isLoaded() && !host.isStopping(),
        (request, responder) -> acceptRequest(request, responder, true, mode));
    scheduler.schedulePeriodically(TICK_NANOS, this::runTick);
  }

  /** Adopts the epoch of a committed view, for the headers of refusals. */
  public void updateEpoch(long epoch) {
    headers.updateEpoch(epoch);
  }

  public void updateMode(GatewayMode newMode) {
    if (newMode == GatewayMode.STANDBY
        && (mode == GatewayMode.DRAINING || mode == GatewayMode.INCOMING)) {
      forwardingEndNanos = scheduler.getMonotonicNanos() + FORWARDING_GRACE_NANOS;
    }
    if (newMode == GatewayMode.OUTGOING) {
      nextConnectionCloseNanos = scheduler.getMonotonicNanos() + OUTGOING_CLOSE_DELAY_NANOS;
    }
    if (newMode == GatewayMode.SERVING && mode != newMode && hasStaleMerchants()) {
      merchantsDeadlineNanos = scheduler.getMonotonicNanos() + MERCHANTS_TIMEOUT_NANOS;
    }
    mode = newMode;
    hasMisdirectedConnections = isOtherSitePreferred();
    if (newMode == GatewayMode.STANDBY) {
      refuseServedRequests();
    }
    runTick();
  }

  @Override
  public void handleRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    if (Readiness.isCheck(request)) {
      responder.accept(
          headers.addHeaders(Readiness.createResponse(host.isReady() && api.isLoaded()), null));
    } else {
      requestCount++;
      hasMisdirectedConnections |= isOtherSitePreferred();
      acceptRequest(request, responder, false, mode);
    }
  }

  /**
   * A pool may use a connection minutes after a switchover has retired it. The standby forwards
   * that request as it does one that it held while outgoing.
   */
  @Override
  public void handleLastRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    if (mode == GatewayMode.STANDBY && !Readiness.isCheck(request)) {
      acceptRequest(request, responder, false, GatewayMode.OUTGOING);
    } else {
      handleRequest(request, responder);
    }
  }

  @Override
  public MerchantResponse createRefusal(int status, String message) {
    MerchantResponse response = ApiError.ofStatus(status, message).createResponse();
    host.recordResponse(response, 0);
    return headers.addHeaders(response, null);
  }

  /** Returns whether the edges should send their requests here. */
  public boolean isServing() {
    return canServe(lease.getValidEpoch()) && host.isReady();
  }

  /**
   * Serves or refuses a request from an edge, which does its own holding and can reach both sites.
   */
  public void handleEdgeRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    requestCount++;
    Consumer<MerchantResponse> finisher = trackRequest(request, responder);
    long epoch = lease.getValidEpoch();
    if (canServe(epoch)) {
      serveRequest(request, finisher, epoch);
    } else {
      finisher.accept(RefusalReason.NOT_ACTIVE.createResponse());
    }
  }

  /** Returns how many API requests have arrived from merchants, refused ones included. */
  public long getRequestCount() {
    return requestCount;
  }

  public int getHeldCount() {
    return heldRequests.getCount();
  }

  /** Returns the number of requests that are being served, held or forwarded. */
  public int getUnansweredCount() {
    return unansweredCount;
  }

  private boolean isOtherSitePreferred() {
    return mode == GatewayMode.STANDBY || mode == GatewayMode.OUTGOING;
  }

  private boolean canServe(long epoch) {
    return mode == GatewayMode.SERVING
        && epoch != Lease.NO_EPOCH
        && api.isLoaded()
        && (scheduler.getMonotonicNanos() - merchantsDeadlineNanos >= 0 || !hasStaleMerchants());
  }

  private boolean hasStaleMerchants() {
    return api.getMerchantsAgeNanos() > MAX_MERCHANTS_AGE_NANOS;
  }

  /** Counts {@code request} as unanswered until the returned responder runs. */
  private Consumer<MerchantResponse> trackRequest(
      MerchantRequest request, Consumer<MerchantResponse> responder) {
    long arrivalNanos = scheduler.getMonotonicNanos();
    String idempotencyKey = request.getHead().idempotencyKey();
    unansweredCount++;
    return response -> {
      unansweredCount--;
      if (!response.hasHeader(MerchantResponse.LANTERN_SITE)) {
        host.recordResponse(response, scheduler.getMonotonicNanos() - arrivalNanos);
      }
      responder.accept(headers.addHeaders(response, idempotencyKey));
    };
  }

  private void acceptRequest(
      MerchantRequest request,
      Consumer<MerchantResponse> responder,
      boolean isForwarded,
      GatewayMode arrivalMode) {
    Consumer<MerchantResponse> finisher = trackRequest(request, responder);
    request.setEarliestArrivalNanos(
        isForwarded
            ? ArrivalClock.getUnknownArrivalNanos(scheduler)
            : arrivalClock.getEarliestArrivalNanos(request));
    long timeoutNanos = isForwarded ? FORWARDED_HOLD_TIMEOUT_NANOS : HOLD_TIMEOUT_NANOS;
    HeldRequests.Entry entry =
        new HeldRequests.Entry(
            request,
            finisher,
            isForwarded,
            arrivalMode,
            scheduler.getMonotonicNanos() + timeoutNanos);
    if (!dispatchRequest(entry) && !heldRequests.holdRequest(entry)) {
      finisher.accept(RefusalReason.NOT_ACTIVE.createResponse());
    }
  }

  /** Returns false if {@code entry} should wait. */
  private boolean dispatchRequest(HeldRequests.Entry entry) {
    long epoch = lease.getValidEpoch();
    if (canServe(epoch)) {
      serveRequest(entry.request(), entry.responder(), epoch);
      return true;
    }
    if (shouldForward(entry) && forwarder.forwardRequest(entry.request(), entry.responder())) {
      return true;
    }
    // A forwarded request can arrive before the view that makes this site the incoming one.
    // Others reach a gateway without merchants only while the whole cluster starts. Holding them
    // would only add to the backlog.
    boolean mayWait = entry.isForwarded() || (mode != GatewayMode.STANDBY && api.isLoaded());
    if (!api.isLoaded()) {
      api.recordEarlyRequest();
    }
    if (!mayWait) {
      entry.responder().accept(RefusalReason.NOT_ACTIVE.createResponse());
    }
    return !mayWait;
  }

  /** No approval may leave a site that has lost the witnesses, not even the other site's (E1). */
  private boolean shouldForward(HeldRequests.Entry entry) {
    return !entry.isForwarded()
        && switch (mode) {
          case DRAINING -> true;
          case STANDBY ->
              entry.arrivalMode() == GatewayMode.OUTGOING
                  ? host.reachesWitnesses()
                  : scheduler.getMonotonicNanos() - forwardingEndNanos < 0;
          case SERVING, OUTGOING, INCOMING -> false;
        };
  }

  private void serveRequest(
      MerchantRequest request, Consumer<MerchantResponse> responder, long epoch) {
    headers.updateEpoch(epoch);
    ServedRequest servedRequest = new ServedRequest(responder, epoch);
    servedRequests.add(servedRequest.number, servedRequest);
    api.handleRequest(request, servedRequest);
  }

  /**
   * Without a lease these requests can only end in this refusal, so their merchants need not wait
   * for an acquirer or a shard timeout. The operations continue, and still report their results.
   */
  private void refuseServedRequests() {
    for (ServedRequest request : List.copyOf(servedRequests.values())) {
      request.accept(RefusalReason.NOT_ACTIVE.createResponse());
    }
  }

  /**
   * A client that keeps its connection to a standby gateway would never reach the active site, so
   * the connections are closed when the gateway is outgoing or deposed, and whenever one of them is
   * used.
   */
  private void runTick() {
    heldRequests.dispatchRequests();
    long nowNanos = scheduler.getMonotonicNanos();
    if (hasMisdirectedConnections && nowNanos - nextConnectionCloseNanos >= 0) {
      hasMisdirectedConnections = false;
      nextConnectionCloseNanos = nowNanos + CONNECTION_CLOSE_INTERVAL_NANOS;
      // After a planned move the gateway can forward, so no idle connection needs to be closed.
      if (mode == GatewayMode.STANDBY
          && nowNanos - forwardingEndNanos < CONNECTION_CLOSE_INTERVAL_NANOS) {
        host.retireConnections();
      } else {
        host.closeConnections();
      }
    }
  }

  /** Passes on the first response to a request that the API is serving, and drops a second. */
  private final class ServedRequest implements Consumer<MerchantResponse> {
    private final Consumer<MerchantResponse> responder;
    private final long epoch;
    private final long number = servedCount++;

    private ServedRequest(Consumer<MerchantResponse> responder, long epoch) {
      this.responder = responder;
      this.epoch = epoch;
    }

    @Override
    public void accept(MerchantResponse response) {
      if (servedRequests.remove(number) != null) {
        responder.accept(
            lease.isValid(epoch) ? response : RefusalReason.NOT_ACTIVE.createResponse());
      }
    }
  }
}
