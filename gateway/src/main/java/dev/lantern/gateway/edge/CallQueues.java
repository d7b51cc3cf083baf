package dev.lantern.gateway.edge;

import dev.lantern.common.fairness.FairQueue;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.admission.WaitQueue;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.RefusalReason;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * The calls of one edge loop that wait for a gateway's credit.
 *
 * <p>A new call is <em>queued</em> in fair order by merchant. A call that an outage has delayed, or
 * that must be repeated, is <em>held</em>, oldest first, and is never shed as an excess. The two
 * kinds take turns. Merchants within their share may overdraw the credits, and so pass both.
 *
 * <p>After a takeover all calls leave in the order of their arrival, for as long as the oldest is
 * still in time for its checkout and no merchant floods. Fair order would put the whole backlog on
 * the largest merchants, and fail their checkouts (journal/release-order.md).
 */
final class CallQueues {
  /** Outlasts the backlog of retries that follows a takeover. */
  private static final long QUEUE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A checkout's 3 s, less the time that a cold cluster adds to a call that it has received. */
  private static final long MAX_TIMELY_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(2_600);

  private static final boolean IS_ARRIVAL_ORDER_DISABLED = System.getenv("OLD_EDGE") != null;
  private final Scheduler scheduler;
  private final MerchantKeys merchantKeys;
  private final WaitQueue<MerchantCall> queuedCalls;
  private final Queue<MerchantCall> heldCalls =
      new PriorityQueue<>(Comparator.comparingLong(call -> call.number));
  private long replayCount;
  private boolean isHeldTurn;
  private long recoveryEndNanos;

  /** {@code refuser} receives each queued call that is shed. */
  CallQueues(Scheduler scheduler, BiConsumer<MerchantCall, RefusalReason> refuser) {
    this.scheduler = scheduler;
    recoveryEndNanos = scheduler.getMonotonicNanos();
    merchantKeys = new MerchantKeys(scheduler);
    queuedCalls = new WaitQueue<>(scheduler, QUEUE_TIMEOUT_NANOS, refuser);
    scheduler.schedulePeriodically(WaitQueue.TICK_NANOS, queuedCalls::runTick);
  }

  int getSize() {
    return heldCalls.size() + queuedCalls.getSize();
  }

  /** Returns the number of attempts after a call's first, since the start. */
  long getReplayCount() {
    return replayCount;
  }

  boolean hasHeldCalls() {
    return !heldCalls.isEmpty();
  }

  boolean hasQueuedCalls() {
    return !queuedCalls.isEmpty();
  }

  /** Returns whether the waiting calls now leave in the order of their arrival. */
  boolean isInArrivalOrder() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (IS_ARRIVAL_ORDER_DISABLED || getSize() == 0 || nowNanos - recoveryEndNanos >= 0 || queuedCalls.hasDominantMerchant()) {
      return false;
    }
    MerchantCall oldest = isOldestCallHeld() ? heldCalls.element() : queuedCalls.getOldestRequest();
    return nowNanos - oldest.arrivalNanos < MAX_TIMELY_AGE_NANOS;
  }

  /** Returns whether the next queued call may overdraw a session's credits. */
  boolean hasLightCall() {
    return queuedCalls.hasLightRequest();
  }

  /** Returns whether {@code request} must be refused as its merchant's excess. */
  boolean tryShedArrival(MerchantRequest request) {
    return hasQueuedCalls() && queuedCalls.tryShedArrival(merchantKeys.computeKey(request));
  }

  /** Reports the final status that a gateway gave to {@code request}. */
  void recordStatus(MerchantRequest request, int status) {
    merchantKeys.recordStatus(request, status);
  }

  void queueCall(MerchantCall call) {
    call.queueEntry = queuedCalls.addRequest(merchantKeys.computeKey(call.request), call);
  }

  void holdCall(MerchantCall call) {
    heldCalls.add(call);
  }

  /** Holds every queued call. Their backlog and its retries are not an overload. */
  void holdQueuedCalls() {
    while (hasQueuedCalls()) {
      heldCalls.add(queuedCalls.removeRequest());
    }
    recoveryEndNanos = scheduler.getMonotonicNanos() + AdmissionController.TAKEOVER_BACKLOG_NANOS;
    queuedCalls.suspendShedding(AdmissionController.TAKEOVER_BACKLOG_NANOS);
  }

  /** Forgets a finished call if it is queued. */
  void cancelCall(MerchantCall call) {
    if (call.queueEntry != null) {
      queuedCalls.cancelRequest(call.queueEntry);
    }
  }

  /** A finished call holds a card number (I5). */
  void removeFinishedCalls() {
    heldCalls.removeIf(call -> call.isFinished);
  }

  /**
   * Sheds the newest call of the merchant with the largest backlog, unless a connection holds more
   * in {@code budget}. One that invents an API key for each request has no heavy merchant.
   */
  boolean tryShedHeavyCall(CallBudget budget) {
    if (!hasQueuedCalls()) {
      return false;
    }
    FairQueue.Entry<MerchantCall> heaviest = queuedCalls.getHeaviestEntry();
    long backlogCount = queuedCalls.getBacklogCount(heaviest.getKey());
    boolean isShed =
        backlogCount > 1
            && heaviest.getItem() instanceof MerchantCall call
            && !budget.hasHeavierConnection(call, backlogCount);
    if (isShed) {
      queuedCalls.shedHeaviestRequest();
    }
    return isShed;
  }

  /** Sends calls while {@code session} has credits, and held ones only if {@code mayRelease}. */
  void sendCalls(GatewaySession session, boolean mayRelease) {
    while ((hasQueuedCalls() || (mayRelease && hasHeldCalls()))
        && session.hasCredit(hasLightCall())) {
      boolean isInArrivalOrder = isInArrivalOrder();
      boolean isHeldNext = isInArrivalOrder ? isOldestCallHeld() : isHeldTurn || !hasQueuedCalls();
      if (mayRelease && hasHeldCalls() && isHeldNext) {
        releaseCall(heldCalls.remove(), session);
      } else {
        isHeldTurn = true;
        session.sendRequest(
            isInArrivalOrder ? queuedCalls.removeOldestRequest() : queuedCalls.removeRequest());
      }
    }
  }

  private boolean isOldestCallHeld() {
    return heldCalls.peek() instanceof MerchantCall held
        && (!hasQueuedCalls() || held.number < queuedCalls.getOldestRequest().number);
  }

  /** An abandoned call is not repeated (I2). The dispatcher's next sweep ends it. */
  private void releaseCall(MerchantCall call, GatewaySession session) {
    if (!call.isFinished && !call.request.isAbandoned()) {
      isHeldTurn = false;
      replayCount += call.attemptNumber == 0 ? 0 : 1;
      session.sendRequest(call);
    }
  }
}
