package dev.lantern.gateway.dispatch;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.admission.RequestBudget;
import dev.lantern.gateway.errors.ApiError;
import dev.lantern.gateway.http.MerchantRequest;
import dev.lantern.gateway.http.MerchantResponse;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A bounded queue of requests that wait for the gateway's lease (E3). Nothing is written yet.
 *
 * <p>New requests do not join the queue once the lease is there, and the queue is released with the
 * loop's spare time. A backlog therefore delays only itself (journal/takeover-gap.md).
 */
final class HeldRequests {
  /** The loop serves its sockets between two batches. */
  private static final int BATCH_SIZE = 32;

  private static final int BUSY_LOOP_BATCH_SIZE = 2;

  /** A loop whose other work between two batches takes this long has no time to spare. */
  private static final long BUSY_LOOP_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int MAX_EXPIRIES_PER_BATCH = 256;

  /**
   * A request that has not been served.
   *
   * @param isForwarded whether it came from a gateway of the other site
   * @param deadlineNanos when it is refused, if it is still held
   */
  record Entry(
      MerchantRequest request,
      Consumer<MerchantResponse> responder,
      boolean isForwarded,
      long deadlineNanos) {}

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
      dispatchBatch(BATCH_SIZE);
    }
  }

  int getCount() {
    return entries.size();
  }

  private void dispatchBatch(int batchSize) {
    isBatchScheduled = false;
    refuseExpiredEntries();
    for (int count = 0; count < batchSize; count++) {
      if (entries.isEmpty() || !dispatcher.test(entries.element())) {
        return;
      }
      removeEntry();
    }
    isBatchScheduled = true;
    long endNanos = scheduler.getMonotonicNanos();
    // A timer, unlike a plain task, runs only after the loop has polled its sockets.
    scheduler.schedule(
        1,
        () -> {
          boolean isBusy = scheduler.getMonotonicNanos() - endNanos >= BUSY_LOOP_NANOS;
          dispatchBatch(isBusy ? BUSY_LOOP_BATCH_SIZE : BATCH_SIZE);
        });
  }

  private void refuseExpiredEntries() {
    long nowNanos = scheduler.getMonotonicNanos();
    for (int count = 0; count < MAX_EXPIRIES_PER_BATCH; count++) {
      if (entries.isEmpty() || nowNanos - entries.element().deadlineNanos() < 0) {
        return;
      }
      removeEntry().responder().accept(ApiError.NOT_ACTIVE.createResponse());
    }
  }

  private Entry removeEntry() {
    Entry entry = entries.remove();
    budget.release(entry.request().getSizeBytes());
    return entry;
  }
}
