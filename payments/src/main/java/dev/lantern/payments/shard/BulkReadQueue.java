package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * The scans of all shards on one store loop: batch pages, report checks, export pages and audits.
 *
 * <p>They run in short slices, each followed by a pause in proportion to its duration. However many
 * are requested at once, a payment waits for one slice at most, and scans slow down by themselves
 * on a machine that is short of CPU time. See journal/settlement-close.md.
 */
public final class BulkReadQueue {
  private static final long SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_BUSY_PERCENT = 40;
  private static final long STEP_INTERVAL_NANOS = 2 * SLICE_NANOS;

  /** Far more than all acquirers and an export request at once. */
  private static final int MAX_READ_COUNT = 4_096;

  private final Scheduler scheduler;
  private final Queue<Runnable> reads = new ArrayDeque<>();
  private boolean isSliceScheduled;

  public BulkReadQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Queues {@code read}, or drops it if the queue is full: its client retransmits the request. */
  void submitRead(Runnable read) {
    if (reads.size() < MAX_READ_COUNT) {
      addRead(read);
    }
  }

  /** Runs the steps of a long scan until {@code runStep} returns false. No step is dropped. */
  void submitSteps(BooleanSupplier runStep) {
    Runnable read =
        () -> {
          if (runStep.getAsBoolean()) {
            submitSteps(runStep);
          }
        };
    scheduler.schedule(STEP_INTERVAL_NANOS, () -> addRead(read));
  }

  private void addRead(Runnable read) {
    reads.add(read);
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      scheduler.schedule(0, this::runSlice);
    }
  }

  private void runSlice() {
    isSliceScheduled = !reads.isEmpty();
    if (!isSliceScheduled) {
      return;
    }
    long startNanos = scheduler.getMonotonicNanos();
    long busyNanos = 0;
    while (!reads.isEmpty() && busyNanos < SLICE_NANOS) {
      reads.remove().run();
      busyNanos = scheduler.getMonotonicNanos() - startNanos;
    }
    scheduler.schedule(getPauseNanos(busyNanos), this::runSlice);
  }

  /** A slice that a stall of the whole process interrupted must not suspend the scans for long. */
  private static long getPauseNanos(long busyNanos) {
    return Math.min(busyNanos, 20 * SLICE_NANOS) * (100 - MAX_BUSY_PERCENT) / MAX_BUSY_PERCENT;
  }
}
