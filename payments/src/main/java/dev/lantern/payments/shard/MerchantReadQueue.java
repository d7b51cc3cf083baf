package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Shares what one store loop reads from storage among the merchants, in bytes.
 *
 * <p>A request runs at once, and the bytes that it read become its merchant's debt. Debts are
 * repaid in equal parts at a fixed total rate, and only a merchant with a large debt waits. Reads
 * also take at most half of the loop's time, so that no number of them delays replication.
 */
public final class MerchantReadQueue {
  /** The least that a request or a stored record counts. */
  public static final int MIN_READ_BYTES = 2 << 10;

  private static final long BYTES_PER_MILLISECOND = 64 << 10;
  private static final long MAX_DEBT_BYTES = 1 << 20;
  private static final long MAX_WAITING_BYTES = 16 << 20;
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** By then the request has been retransmitted or has timed out. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record WaitingTask(LongSupplier task, long heapBytes, long deadlineNanos) {}

  private static final class Share {
    final int merchant;
    final Queue<WaitingTask> intents = new ArrayDeque<>(0);
    final Queue<WaitingTask> reads = new ArrayDeque<>(0);
    long debtBytes;

    Share(int merchant) {
      this.merchant = merchant;
    }

    boolean hasWaitingTasks() {
      return !intents.isEmpty() || !reads.isEmpty();
    }
  }

  private final Scheduler scheduler;
  private final FairQuota waitingQuota = new FairQuota(MAX_WAITING_BYTES);

  /** The merchants that have a debt or a waiting task, in the order of their next turns. */
  private final SequencedMap<Integer, Share> sharesByMerchant = new LinkedHashMap<>();

  private long repaymentNanos;
  private long creditBytes;
  private long pauseEndNanos;
  private boolean isTickScheduled;

  public MerchantReadQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.repaymentNanos = scheduler.getMonotonicNanos();
    this.pauseEndNanos = repaymentNanos;
  }

  /**
   * Runs {@code read}, which returns the bytes that it read, now or later. If it cannot run in time
   * it is dropped, and its client retransmits the request.
   */
  public void submitRead(int merchant, LongSupplier read) {
    repayDebts();
    Share share = sharesByMerchant.computeIfAbsent(merchant, Share::new);
    LongSupplier task = () -> MIN_READ_BYTES + read.getAsLong();
    if (!share.hasWaitingTasks() && share.debtBytes < MAX_DEBT_BYTES && !isPaused()) {
      runTask(share, task);
    } else {
      addWaitingTask(share, share.reads, task, 0);
    }
  }

  /**
   * The same for the lookups that precede an intent. They go before the merchant's reads, and wait
   * only for its debt. {@code task} holds a request of {@code requestBytes}.
   */
  void submitIntent(int merchant, int requestBytes, LongSupplier task) {
    Share share = sharesByMerchant.get(merchant);
    if (share != null && (share.debtBytes >= MAX_DEBT_BYTES || !share.intents.isEmpty())) {
      addWaitingTask(share, share.intents, task, requestBytes);
      return;
    }
    long readBytes = task.getAsLong();
    if (readBytes > 0) {
      repayDebts();
      sharesByMerchant.computeIfAbsent(merchant, Share::new).debtBytes += readBytes;
    }
  }

  private void addWaitingTask(
      Share share, Queue<WaitingTask> tasks, LongSupplier task, int requestBytes) {
    long heapBytes = MIN_READ_BYTES + (long) requestBytes;
    if (waitingQuota.hasCapacityFor(share.merchant, heapBytes)) {
      waitingQuota.addBytes(share.merchant, heapBytes);
      tasks.add(new WaitingTask(task, heapBytes, scheduler.getMonotonicNanos() + MAX_WAIT_NANOS));
      scheduleTick();
    }
  }

  private void scheduleTick() {
    if (!isTickScheduled && !waitingQuota.isEmpty()) {
      isTickScheduled = true;
      scheduler.schedule(TICK_NANOS, this::runTick);
    }
  }

  private void runTick() {
    isTickScheduled = false;
    repayDebts();
    List<Share> waitingShares =
        sharesByMerchant.values().stream().filter(Share::hasWaitingTasks).toList();
    waitingShares.forEach(this::dropExpiredTasks);
    Queue<Share> turns = new ArrayDeque<>(waitingShares);
    while (!turns.isEmpty() && !isPaused()) {
      Share share = turns.remove();
      if (share.hasWaitingTasks() && share.debtBytes < MAX_DEBT_BYTES) {
        sharesByMerchant.putLast(share.merchant, share);
        runTask(share, removeTask(share, share.intents.isEmpty() ? share.reads : share.intents));
        turns.add(share);
      }
    }
    scheduleTick();
  }

  private void dropExpiredTasks(Share share) {
    long nowNanos = scheduler.getMonotonicNanos();
    for (Queue<WaitingTask> tasks : List.of(share.intents, share.reads)) {
      while (!tasks.isEmpty() && nowNanos - tasks.element().deadlineNanos() >= 0) {
        removeTask(share, tasks);
      }
    }
  }

  private LongSupplier removeTask(Share share, Queue<WaitingTask> tasks) {
    WaitingTask waiting = tasks.remove();
    waitingQuota.addBytes(share.merchant, -waiting.heapBytes());
    return waiting.task();
  }

  private void runTask(Share share, LongSupplier task) {
    long startNanos = scheduler.getMonotonicNanos();
    long readBytes = task.getAsLong();
    share.debtBytes += readBytes;
    long endNanos = scheduler.getMonotonicNanos();
    // A task that a stall of the whole process interrupted must not suspend the reads for long.
    long leadNanos = Math.max(pauseEndNanos - startNanos, -SLICE_NANOS);
    long busyNanos = endNanos - startNanos;
    pauseEndNanos = endNanos + Math.min(leadNanos + busyNanos, 2 * SLICE_NANOS);
  }

  private boolean isPaused() {
    return scheduler.getMonotonicNanos() - pauseEndNanos < 0;
  }

  /** What a merchant with a small debt leaves of its part is credited in the next tick. */
  private void repayDebts() {
    long elapsedNanos = scheduler.getMonotonicNanos() - repaymentNanos;
    if (elapsedNanos < TICK_NANOS) {
      return;
    }
    long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
    repaymentNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
    creditBytes = Math.min(creditBytes, MAX_DEBT_BYTES) + elapsedMillis * BYTES_PER_MILLISECOND;
    long partBytes = creditBytes / Math.max(1, sharesByMerchant.size());
    for (Share share : sharesByMerchant.values()) {
      long repaidBytes = Math.min(share.debtBytes, partBytes);
      share.debtBytes -= repaidBytes;
      creditBytes -= repaidBytes;
    }
    sharesByMerchant.values().removeIf(share -> share.debtBytes == 0 && !share.hasWaitingTasks());
  }
}
