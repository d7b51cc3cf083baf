package dev.lantern.gateway.admission;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.gateway.request.SessionProtocol;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntSupplier;

/** One stage of a gateway loop: starts requests while it has credits, and queues the rest. */
final class CreditQueue<T> {
  /** Outlasts a leader change. */
  static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final IntSupplier creditCount;
  private final int maxWaitingCount;
  private final Consumer<T> starter;
  private final BiConsumer<T, RefusalReason> refuser;
  private final WaitQueue<T> waitingRequests;
  private int openCount;
  private boolean isStarting;

  /**
   * Each request goes to {@code starter}, and then needs one {@link #releaseCredit}, or is refused.
   */
  CreditQueue(
      Scheduler scheduler,
      IntSupplier creditCount,
      int maxWaitingCount,
      Consumer<T> starter,
      BiConsumer<T, RefusalReason> refuser) {
    this.creditCount = creditCount;
    this.maxWaitingCount = maxWaitingCount;
    this.starter = starter;
    this.refuser = refuser;
    this.waitingRequests = new WaitQueue<>(scheduler, WAIT_TIMEOUT_NANOS, refuser);
  }

  int getOpenCount() {
    return openCount;
  }

  int getWaitingCount() {
    return waitingRequests.getSize();
  }

  void submitRequest(int merchantNumber, T request) {
    if (waitingRequests.isEmpty() && openCount < creditCount.getAsInt()) {
      openCount++;
      starter.accept(request);
    } else if (waitingRequests.tryShedArrival(merchantNumber)) {
      refuser.accept(request, RefusalReason.MERCHANT_EXCESS);
    } else {
      waitingRequests.addRequest(merchantNumber, request);
      startWaitingRequests();
      if (waitingRequests.getSize() > maxWaitingCount) {
        waitingRequests.shedHeaviestRequest();
      }
    }
  }

  void releaseCredit() {
    openCount--;
    startWaitingRequests();
  }

  void suspendShedding(long durationNanos) {
    waitingRequests.suspendShedding(durationNanos);
  }

  void runTick() {
    waitingRequests.runTick();
    startWaitingRequests();
  }

  void refuseWaitingRequests() {
    while (!waitingRequests.isEmpty()) {
      refuser.accept(waitingRequests.removeRequest(), RefusalReason.NOT_ACTIVE);
    }
  }

  private void startWaitingRequests() {
    // A request that ends as soon as it starts, such as an invalid one, calls this method again.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (!waitingRequests.isEmpty()
        && SessionProtocol.hasCredit(
            openCount, creditCount.getAsInt(), waitingRequests.hasLightRequest())) {
      openCount++;
      starter.accept(waitingRequests.removeRequest());
    }
    isStarting = false;
  }
}
