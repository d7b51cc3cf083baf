package dev.lantern.gateway.edge;

import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.proto.EdgeStatus;
import dev.lantern.gateway.proto.ForwardResponse;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ArrivalClock;
import dev.lantern.gateway.request.ForwardingCodec;
import dev.lantern.gateway.request.MerchantHandler;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.Readiness;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.gateway.request.ResponseHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes the requests of one edge loop to the gateways, and holds, repeats or waits on each until
 * it has an answer that is worth giving (I2, I3).
 *
 * <p>A new request goes out at once if a gateway has granted a credit for it. Otherwise it waits in
 * the {@link CallQueues}, or is refused as its merchant's excess.
 */
public final class EdgeDispatcher implements MerchantHandler {
  /** The process around a dispatcher. Called on the dispatcher's loop. */
  public interface Host {
    boolean isStopping();

    /** Closes this loop's merchant connections once their open requests are answered. */
    void closeConnections();

    /** Like {@link #closeConnections}, but closes the idle ones sooner. */
    default void evictConnections() {
      closeConnections();
    }

    /** Returns this loop's share of the recent new connections whose handshakes are overdue. */
    default int getHandshakeDeficit() {
      return 0;
    }

    void recordResponse(MerchantResponse response);
  }

  /**
   * A recent state of the loop.
   *
   * @param heldCount requests that wait for a gateway
   * @param waitingCount requests that wait for the decision on their operation
   * @param replayCount attempts after a request's first, since the start
   * @param isSlow whether the loop sends its merchants to other edges
   */
  public record Statistics(
      int openCount,
      int heldCount,
      int waitingCount,
      long replayCount,
      List<String> reachableGateways,
      List<GatewayHealth> servingGateways,
      long lagNanos,
      boolean isSlow) {}

  /** The longest outage that Lantern promises. A merchant is better served by an error after it. */
  private static final long HOLD_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** Ends a call that has no 202 before the 60 s at which common clients and proxies give up. */
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(55);

  /** The time after a takeover in which its backlog and its handshakes make any edge lag. */
  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Twice a retry storm. A slow edge has overdue handshakes too, and must leave eventually. */
  private static final long MAX_SURGE_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** Ends every call before the process has to exit. */
  private static final long STOPPING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Enough for the witnesses to notice a site that refuses everything, and for no more. */
  private static final long REFUSAL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /**
   * Queued calls are held once no gateway has served for this long. A saturated gateway has shorter
   * silences, and holding a heavy merchant's backlog in each would put it ahead of the fair queue.
   */
  private static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long FIRST_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long SWEEP_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Scheduler scheduler;
  private final Host host;
  private final GatewayPool gateways;
  private final SlowEdgeDetector slowness;
  private final CallBudget budget;
  private final ResponseHeaders headers;
  private final ArrivalClock arrivalClock;
  private final long instanceId;
  private final SequenceMap<MerchantCall> openCalls = new SequenceMap<>();
  private final CallQueues queues;
  private long epoch;
  private long lastServingNanos;

  /** When the epoch last changed, or no gateway served. Earlier refusals no longer count. */
  private long lastInterruptionNanos;

  /** When handshakes were last overdue in a recovery, which that prolongs. */
  private long lastSurgeNanos;

  /** When the epoch last changed, by the wall clock. */
  private long epochStartMillis;

  private long callCount;
  private int waitingCount;

  public EdgeDispatcher(
      Scheduler scheduler, Network network, Topology topology, int maxRequestCount, Host host) {
    this.scheduler = scheduler;
    this.host = host;
    this.budget = new CallBudget(maxRequestCount);
    this.headers = new ResponseHeaders(Location.A, scheduler.getRandom());
    this.arrivalClock = new ArrivalClock(scheduler);
    this.instanceId = scheduler.getRandom().nextLong();
    this.gateways = new GatewayPool(scheduler, network, topology, new PoolOwner());
    this.slowness = new SlowEdgeDetector(scheduler, new SlownessHost());
    this.lastServingNanos = scheduler.getMonotonicNanos();
    this.lastInterruptionNanos = lastServingNanos;
    this.lastSurgeNanos = lastServingNanos;
    this.queues = new CallQueues(scheduler, this::expireCall);
    scheduler.schedulePeriodically(SWEEP_PERIOD_NANOS, this::sweepCalls);
  }

  @Override
  public void handleRequest(MerchantRequest request, Consumer<MerchantResponse> responder) {
    if (Readiness.isCheck(request)) {
      responder.accept(headers.addHeaders(Readiness.createResponse(isReady()), null));
    } else if (gateways.isCutOff()) {
      responder.accept(completeResponse(RefusalReason.NOT_ACTIVE.createResponse(), request));
    } else if (queues.tryShedArrival(request)) {
      responder.accept(completeResponse(RefusalReason.MERCHANT_EXCESS.createResponse(), request));
    } else {
      startCall(request, responder);
    }
  }

  @Override
  public MerchantResponse createRefusal(int status, String message) {
    return completeResponse(ApiError.ofStatus(status, message).createResponse(), null);
  }

  public Statistics getStatistics() {
    return new Statistics(
        openCalls.size(),
        queues.getSize() + gateways.getSuspendedCount(),
        waitingCount,
        queues.getReplayCount(),
        gateways.listReachableGateways(),
        gateways.listServingGateways(),
        slowness.getMeanLagNanos(),
        slowness.isSlow());
  }

  private boolean isReady() {
    return gateways.reachesActiveSite() && !host.isStopping() && !slowness.isSlow();
  }

  private boolean isRecovering() {
    long nowNanos = scheduler.getMonotonicNanos();
    return Math.min(nowNanos - lastInterruptionNanos, nowNanos - lastSurgeNanos) < RECOVERY_NANOS;
  }

  private void startCall(MerchantRequest request, Consumer<MerchantResponse> responder) {
    request.setEarliestArrivalNanos(arrivalClock.getEarliestArrivalNanos(request));
    UUID id = new UUID(instanceId, scheduler.getRandom().nextLong());
    MerchantCall call =
        new MerchantCall(callCount++, id, request, responder, scheduler.getMonotonicNanos());
    while (!budget.tryAddCall(call)) {
      if (!CallBudget.mayDisplaceCalls(request) || !tryDisplaceCall(request)) {
        responder.accept(completeResponse(RefusalReason.MEMORY_BUDGET.createResponse(), request));
        return;
      }
    }
    openCalls.add(call.number, call);
    gateways.recordNewCall();
    if (!queues.hasQueuedCalls()
        && gateways.selectSession(/* mayOverdraw= */ false) instanceof GatewaySession session) {
      session.sendRequest(call);
    } else if (queues.hasQueuedCalls() || gateways.hasServingSession()) {
      queues.queueCall(call);
      if (queues.hasLightCall()
          && gateways.selectSession(/* mayOverdraw= */ true) instanceof GatewaySession session) {
        queues.sendCalls(session, queues.isInArrivalOrder() && gateways.isPreferred(session));
      }
    } else {
      queues.holdCall(call);
    }
  }

  /** A heavy merchant's queued calls yield first, because they may be on any connection. */
  private boolean tryDisplaceCall(MerchantRequest request) {
    if (queues.tryShedHeavyCall(budget)) {
      return true;
    }
    if (budget.findDisplacedCall(request) instanceof MerchantCall call) {
      expireCall(call, RefusalReason.MEMORY_BUDGET);
      return true;
    }
    return false;
  }

  private void adoptStatus(GatewaySession session) {
    headers.updateActiveSite(session.getStatus().getActiveSite(), session.getStatus().getEpoch());
    if (session.getStatus().getEpoch() > epoch) {
      epoch = session.getStatus().getEpoch();
      epochStartMillis = scheduler.getWallClockMillis();
      lastInterruptionNanos = scheduler.getMonotonicNanos();
      queues.holdQueuedCalls();
      gateways.restartFailedSessions();
    }
  }

  private void handlePending(MerchantCall call, ForwardResponse response) {
    call.hasUnknownResult = true;
    long nowNanos = scheduler.getMonotonicNanos();
    if (call.pendingResponse == null) {
      call.firstPendingNanos = nowNanos;
    }
    call.waitNanos = call.computeWaitNanos(response, nowNanos, scheduler.getWallClockMillis());
    if (nowNanos - call.arrivalNanos >= call.waitNanos
        || !budget.tryRetainResponse(call, response)) {
      finishCall(call, ForwardingCodec.decodeResponse(response));
    } else if (gateways.selectSession(/* mayOverdraw= */ true) instanceof GatewaySession session) {
      session.sendWatch(call, response.getPendingReference());
    } else {
      queues.holdCall(call);
    }
  }

  private void handleRefusal(
      MerchantCall call, ForwardResponse response, boolean isGatewayServing) {
    call.refusal = response.getStatus() == 503 ? response : null;
    // A gateway also answers 503 when it loses its lease or a shard after it wrote the intent.
    call.hasUnknownResult = true;
    if (!isGatewayServing) {
      holdCall(call);
      return;
    }
    long nowNanos = scheduler.getMonotonicNanos();
    if (call.retryDelayNanos == 0 || call.firstRefusalNanos - lastInterruptionNanos < 0) {
      call.retryDelayNanos = 0;
      call.firstRefusalNanos = nowNanos;
    }
    if (nowNanos - call.firstRefusalNanos < REFUSAL_TIMEOUT_NANOS || call.pendingResponse != null) {
      call.retryDelayNanos =
          Math.clamp(2 * call.retryDelayNanos, FIRST_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
      scheduler.schedule(call.retryDelayNanos, () -> queues.holdCall(call));
    } else {
      expireCall(call, RefusalReason.GATEWAY_FAILURE);
    }
  }

  /** Holds {@code call} after the loss of its gateway, whose refusals no longer count. */
  private void holdCall(MerchantCall call) {
    call.retryDelayNanos = 0;
    queues.holdCall(call);
  }

  private void sweepCalls() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (gateways.hasServingSession()) {
      lastServingNanos = nowNanos;
    } else {
      lastInterruptionNanos = nowNanos;
      if (nowNanos - lastServingNanos >= OUTAGE_NANOS) {
        queues.holdQueuedCalls();
      }
    }
    List<MerchantCall> endedCalls = new ArrayList<>();
    waitingCount = 0;
    int handshakeDeficit = host.getHandshakeDeficit();
    if (handshakeDeficit > 0
        && isRecovering()
        && nowNanos - lastInterruptionNanos < MAX_SURGE_NANOS) {
      lastSurgeNanos = nowNanos;
    }
    for (MerchantCall call : openCalls.values()) {
      if (call.request.isAbandoned() || isOverdue(call, nowNanos - call.arrivalNanos)) {
        endedCalls.add(call);
      } else if (handshakeDeficit > 0 && call.mayYieldConnection(nowNanos, epochStartMillis)) {
        handshakeDeficit--;
        endedCalls.add(call);
      } else if (call.pendingResponse != null) {
        waitingCount++;
      }
    }
    for (MerchantCall call : endedCalls) {
      if (call.request.isAbandoned()) {
        dropCall(call);
      } else {
        expireCall(
            call,
            call.attemptNumber == 0 ? RefusalReason.NOT_ACTIVE : RefusalReason.GATEWAY_FAILURE);
      }
    }
    queues.removeFinishedCalls();
    if (gateways.isCutOff()) {
      host.closeConnections();
    }
  }

  /** A request at a gateway that responds is mostly left to that gateway's own timeouts. */
  private boolean isOverdue(MerchantCall call, long ageNanos) {
    if (gateways.isCutOff() || (host.isStopping() && ageNanos >= STOPPING_TIMEOUT_NANOS)) {
      return true;
    }
    return call.pendingResponse != null
        ? ageNanos >= call.waitNanos
        : ageNanos >= (call.session == null ? HOLD_TIMEOUT_NANOS : CALL_TIMEOUT_NANOS);
  }

  /** Ends {@code call} with its latest 202 or 503, or with {@code reason} if it has neither. */
  private void expireCall(MerchantCall call, RefusalReason reason) {
    ForwardResponse latest = call.pendingResponse != null ? call.pendingResponse : call.refusal;
    finishCall(
        call, latest == null ? reason.createResponse() : ForwardingCodec.decodeResponse(latest));
  }

  private void finishCall(MerchantCall call, MerchantResponse response) {
    dropCall(call);
    call.responder.accept(completeResponse(response, call.request));
  }

  private void dropCall(MerchantCall call) {
    if (!call.isFinished) {
      call.isFinished = true;
      openCalls.remove(call.number);
      budget.removeCall(call);
      queues.cancelCall(call);
      if (call.session instanceof GatewaySession session) {
        session.removeAttempt(call.attemptNumber);
      }
    }
  }

  private MerchantResponse completeResponse(
      MerchantResponse response, @Nullable MerchantRequest request) {
    host.recordResponse(response);
    return headers.addHeaders(
        response, request == null ? null : request.getHead().idempotencyKey());
  }

  private final class SlownessHost implements SlowEdgeDetector.Host {
    @Override
    public Optional<Long> findOtherEdgeLagNanos() {
      return gateways.findOtherEdgeLagNanos();
    }

    @Override
    public boolean isRecovering() {
      return EdgeDispatcher.this.isRecovering();
    }

    @Override
    public void evictConnections() {
      host.evictConnections();
    }
  }

  private final class PoolOwner implements GatewayPool.Owner {
    @Override
    public void handleStatus(GatewaySession session) {
      adoptStatus(session);
    }

    @Override
    public void handleMessage(GatewaySession session) {
      queues.sendCalls(session, queues.hasHeldCalls() && gateways.isPreferred(session));
    }

    @Override
    public boolean hasHeldCalls() {
      return queues.hasHeldCalls();
    }

    @Override
    public int getOpenCallCount() {
      return openCalls.size();
    }

    @Override
    public EdgeStatus createEdgeStatus() {
      return EdgeStatus.newBuilder()
          .setLagNanos(slowness.getExpectedLagNanos())
          .setIsUnready(!isReady())
          .build();
    }

    @Override
    public void handleResponse(
        MerchantCall call, ForwardResponse response, boolean isGatewayServing) {
      int status = response.getStatus();
      // A gateway gives these without looking up the key, and they read as "nothing happened".
      boolean isMisleading = call.hasUnknownResult && (status == 401 || status == 429);
      if (response.getPendingReference() != 0) {
        handlePending(call, response);
      } else if (status == 503 || isMisleading) {
        handleRefusal(call, response, isGatewayServing);
      } else {
        queues.recordStatus(call.request, status);
        finishCall(call, ForwardingCodec.decodeResponse(response));
      }
    }

    @Override
    public void handleAttemptEnd(MerchantCall call) {
      call.hasUnknownResult = true;
      holdCall(call);
    }
  }
}
