package dev.lantern.payments.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the requests for intents that one loop has open at one shard. The excess of an overload
 * waits here, where it can still be refused at no cost. At the store it would be written after its
 * deadline, and the store would spend its capacity on payments that then fail as not sent.
 */
final class IntentWindow {
  /** A request that ends in exactly one of these calls. */
  interface Request {
    /** Sends the request. Its response or timeout needs one call of {@link #releaseSlot}. */
    void sendRequest();

    void refuseRequest();
  }

  /** Outlasts a leader change, and leaves half of the send deadline to the shard. */
  static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record WaitingRequest(Request request, long deadlineNanos) {}

  private final LongSupplier clock;
  private final Queue<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private int freeSlotCount;

  IntentWindow(LongSupplier clock, int slotCount) {
    this.clock = clock;
    this.freeSlotCount = slotCount;
  }

  void submitRequest(Request request) {
    if (freeSlotCount > 0) {
      freeSlotCount--;
      request.sendRequest();
    } else {
      waitingRequests.add(new WaitingRequest(request, clock.getAsLong() + WAIT_TIMEOUT_NANOS));
      refuseOverdueRequests();
    }
  }

  void releaseSlot() {
    refuseOverdueRequests();
    WaitingRequest next = waitingRequests.poll();
    if (next == null) {
      freeSlotCount++;
    } else {
      next.request().sendRequest();
    }
  }

  void refuseWaitingRequests() {
    while (!waitingRequests.isEmpty()) {
      waitingRequests.remove().request().refuseRequest();
    }
  }

  private void refuseOverdueRequests() {
    while (!waitingRequests.isEmpty()
        && clock.getAsLong() - waitingRequests.element().deadlineNanos() >= 0) {
      waitingRequests.remove().request().refuseRequest();
    }
  }
}
