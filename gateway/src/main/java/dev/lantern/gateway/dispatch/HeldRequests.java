package dev.lantern.gateway.dispatch;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.admission.RequestBudget;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.replication.gateway.GatewayMode;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A bounded queue of requests that wait for the gateway's lease (E3). Nothing is written yet.
 *
 * <p>New requests do not join the queue once the lease is there. The queue is released in the
 * loop's spare time, as the shards have spare credits. A backlog therefore delays only itself.
 */
final class HeldRequests {
  private static final long BATCH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A loop that starts a batch this late has no time to spare. */
  private static final long BUSY_LOOP_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private static final int MIN_BATCH_SIZE = 2;
  private static final int MAX_BATCH_SIZE = 64;
  private static final int MAX_EXPIRIES_PER_BATCH = 256;

  /**
   * A request that has not been served.
   *
   * @param isForwarded whether it came from a gateway of the other site
   * @param arrivalMode the gateway's mode when it arrived
   * @param deadlineNanos when it is refused, if it is still held
   */
  record Entry(
      MerchantRequest request,
      Consumer<MerchantResponse> responder,
      boolean isForwarded,
      GatewayMode arrivalMode,
      long deadlineNanos) {}

  private final Scheduler scheduler;
  private final BooleanSupplier hasSpareCredits;
  private final Predicate<Entry> dispatcher;
  private final Queue<Entry> entries = new ArrayDeque<>();
  private final RequestBudget budget;
  private boolean isBatchScheduled;

  /** {@code dispatcher} serves, forwards or refuses an entry, or returns false to keep it. */
  HeldRequests(
      Scheduler scheduler,
      int maxCount,
      BooleanSupplier hasSpareCredits,
      Predicate<Entry> dispatcher) {
    this.budget = new RequestBudget(maxCount);
    this.scheduler = scheduler;
    this.hasSpareCredits = hasSpareCredits;
    this.dispatcher = dispatcher;
  }

  /** Adds {@code entry}, or returns false if the queue is full. */
  boolean holdRequest(Entry entry) {
    return budget.tryAcquire(entry.request().getSizeBytes()) && entries.add(entry);
  }

  /** Starts to dispatch entries, oldest first, until one has to stay. */
  void dispatchRequests() {
    if (!isBatchScheduled) {
      dispatchBatch(MIN_BATCH_SIZE);
    }
  }

  int getCount() {
    return entries.size();
  }

  private void dispatchBatch(long batchSize) {
    isBatchScheduled = false;
    long nowNanos = scheduler.getMonotonicNanos();
    int releasedCount = 0;
    int expiredCount = 0;
    while (releasedCount < batchSize && expiredCount < MAX_EXPIRIES_PER_BATCH) {
      if (entries.isEmpty()) {
        return;
      }
      if (nowNanos - entries.element().deadlineNanos() >= 0) {
        expiredCount++;
        removeEntry().responder().accept(RefusalReason.NOT_ACTIVE.createResponse());
      } else if (!hasSpareCredits.getAsBoolean()) {
        break;
      } else if (dispatcher.test(entries.element())) {
        releasedCount++;
        removeEntry();
      } else {
        return;
      }
    }
    isBatchScheduled = true;
    long dueNanos = scheduler.getMonotonicNanos() + BATCH_PERIOD_NANOS;
    scheduler.schedule(BATCH_PERIOD_NANOS, () -> dispatchBatch(computeBatchSize(dueNanos)));
  }

  private long computeBatchSize(long dueNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    return nowNanos - dueNanos >= BUSY_LOOP_LAG_NANOS ? MIN_BATCH_SIZE : MAX_BATCH_SIZE;
  }

  private Entry removeEntry() {
    Entry entry = entries.remove();
    budget.release(entry.request().getSizeBytes());
    return entry;
  }
}
