package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Scheduler;

/**
 * Batches a leader's work within its own site: its fsync, and the appends to followers beside it.
 *
 * <p>A commit waits for the round trip to another location anyway, so this work has slack. It runs
 * at multiples of a period that is a power of two, which makes all shards of a node share one
 * socket write and one fsync. See journal/throughput.md.
 */
final class LocalBatchTimer {
  private static final int PERIODS_PER_ROUND_TRIP = 6;
  private static final long MIN_PERIOD_NANOS = 1 << 21;
  private static final long MAX_PERIOD_NANOS = 1 << 23;

  private final Scheduler scheduler;
  private final Runnable localWork;
  private boolean isScheduled;

  LocalBatchTimer(Scheduler scheduler, Runnable localWork) {
    this.scheduler = scheduler;
    this.localWork = localWork;
  }

  /** Runs the work early enough for a commit that takes {@code roundTripNanos}; at once if 0. */
  void requestRun(long roundTripNanos) {
    long periodNanos =
        Math.min(Long.highestOneBit(roundTripNanos / PERIODS_PER_ROUND_TRIP), MAX_PERIOD_NANOS);
    if (periodNanos < MIN_PERIOD_NANOS) {
      localWork.run();
    } else if (!isScheduled) {
      isScheduled = true;
      scheduler.schedule(
          periodNanos - Math.floorMod(scheduler.getMonotonicNanos(), periodNanos),
          () -> {
            isScheduled = false;
            localWork.run();
          });
    }
  }
}
