package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/** Whether any shard of this store is receiving a snapshot. All of its loops share one. */
final class SnapshotActivity {
  /** Spans the sender's longest pause, and the first catching up after the installation. */
  private static final long QUIET_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Scheduler clock;
  private volatile long endNanos;

  SnapshotActivity(Scheduler clock) {
    this.clock = clock;
    this.endNanos = clock.getMonotonicNanos();
  }

  void recordProgress() {
    endNanos = clock.getMonotonicNanos() + QUIET_PERIOD_NANOS;
  }

  boolean isActive() {
    return clock.getMonotonicNanos() - endNanos < 0;
  }
}
