package dev.lantern.gateway;

import java.util.concurrent.TimeUnit;

/** Tells other threads whether a worker loop runs its timers late enough for an edge to notice. */
final class LoopActivity {
  /** An edge's 250 ms of silence can consist of two such intervals. */
  private static final long LATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Covers the restart of an edge's session, and its next report to the witnesses. */
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private volatile long tickNanos;
  private volatile long lateTickNanos;

  LoopActivity(long nowNanos) {
    tickNanos = nowNanos;
    lateTickNanos = nowNanos - MEMORY_NANOS;
  }

  /** Called by a timer of the loop whose period is well below 100 ms. */
  void recordTick(long nowNanos) {
    if (nowNanos - tickNanos >= LATE_INTERVAL_NANOS) {
      lateTickNanos = nowNanos;
    }
    tickNanos = nowNanos;
  }

  /** Returns whether the timer is late now, or was within the last second. */
  boolean isLagging(long nowNanos) {
    return nowNanos - tickNanos >= LATE_INTERVAL_NANOS || nowNanos - lateTickNanos < MEMORY_NANOS;
  }
}
