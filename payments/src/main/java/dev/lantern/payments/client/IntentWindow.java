package dev.lantern.payments.client;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the requests for intents that one loop has open at one shard. The excess of an overload
 * waits here, where it can still be refused at no cost. At the store it would be written after its
 * deadline, and the store would spend its capacity on payments that then fail as not sent.
 *
 * <p>Each slow response or timeout shrinks the window by one slot, and each other response grows
 * it. However far the shard's capacity falls, its queue is therefore about a second long.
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

  static final long SLOW_RESPONSE_NANOS = TimeUnit.SECONDS.toNanos(1);
  static final int MIN_SLOT_COUNT = 16;

  private record WaitingRequest(Request request, long deadlineNanos) {}

  private final LongSupplier clock;
  private final Queue<WaitingRequest> waitingRequests = new ArrayDeque<>();
  private final int maxSlotCount;
  private int slotCount;
  private int openCount;

  IntentWindow(LongSupplier clock, int maxSlotCount) {
    this.clock = clock;
    this.maxSlotCount = Math.max(maxSlotCount, MIN_SLOT_COUNT);
    this.slotCount = this.maxSlotCount;
  }

  void submitRequest(Request request) {
    if (openCount < slotCount) {
      openCount++;
      request.sendRequest();
    } else {
      waitingRequests.add(new WaitingRequest(request, clock.getAsLong() + WAIT_TIMEOUT_NANOS));
      refuseOverdueRequests();
    }
  }

  /** Ends a request {@code latencyNanos} after it was sent. */
  void releaseSlot(long latencyNanos) {
    openCount--;
    int change = latencyNanos < SLOW_RESPONSE_NANOS ? 1 : -1;
    slotCount = Math.clamp(slotCount + change, MIN_SLOT_COUNT, maxSlotCount);
    refuseOverdueRequests();
    while (openCount < slotCount && !waitingRequests.isEmpty()) {
      openCount++;
      waitingRequests.remove().request().sendRequest();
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
