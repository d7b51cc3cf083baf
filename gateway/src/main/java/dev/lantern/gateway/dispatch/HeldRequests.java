package dev.lantern.gateway.dispatch;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.admission.RequestBudget;
import dev.lantern.gateway.http.MerchantRequest;
import dev.lantern.gateway.http.MerchantResponse;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** A bounded queue of requests that wait for the gateway's lease (E3). Nothing is written yet. */
final class HeldRequests {

  /**
   * The loop serves its sockets between batches, so new requests overtake a large backlog and each
   * of their steps waits for at most one batch (journal/takeover-gap.md).
   */
  private static final int BATCH_SIZE = 32;

  /**
   * A request that has not been served.
   *
   * @param isForwarded whether it came from a gateway of the other site
   */
  record Entry(
      MerchantRequest request,
      Consumer<MerchantResponse> responder,
      boolean isForwarded,
      long arrivalNanos) {}

  private final Scheduler scheduler;
  private final Predicate<Entry> dispatcher;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private final RequestBudget budget;
  private boolean isBatchScheduled;

  /** {@code dispatcher} serves, forwards or refuses an entry, or returns false to keep it. */
  HeldRequests(Scheduler scheduler, int maxCount, Predicate<Entry> dispatcher) {
    this.budget = new RequestBudget(maxCount);
    this.scheduler = scheduler;
    this.dispatcher = dispatcher;
  }

  /** Adds {@code entry}, or returns false if the queue is full. */
  boolean holdRequest(Entry entry) {
    return budget.tryAcquire(entry.request().getSizeBytes()) && entries.add(entry);
  }

  /** Dispatches entries, oldest first, until one has to stay. */
  void dispatchRequests() {
    if (!isBatchScheduled) {
      dispatchBatch();
    }
  }

  int getCount() {
    return entries.size();
  }

  private void dispatchBatch() {
    isBatchScheduled = false;
    for (int count = 0; count < BATCH_SIZE; count++) {
      Entry entry = entries.peek();
      if (entry == null || !dispatcher.test(entry)) {
        return;
      }
      entries.remove();
      budget.release(entry.request().getSizeBytes());
    }
    isBatchScheduled = true;
    // A timer, unlike a plain task, runs only after the loop has polled its sockets.
    scheduler.schedule(1, this::dispatchBatch);
  }
}
