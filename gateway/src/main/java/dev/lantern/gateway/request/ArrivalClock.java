package dev.lantern.gateway.request;

import dev.lantern.common.runtime.Scheduler;
import java.util.concurrent.TimeUnit;

/**
 * Gives a lower bound of the arrival of the request that one event loop has just read (P9). After a
 * pause of the loop, a request may have been in its socket since the pause began.
 */
public final class ArrivalClock {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** A longer time between two ticks is a pause. */
  private static final long MAX_TICK_INTERVAL_NANOS = 3 * TICK_NANOS;

  /** The time after a pause in which the loop reads what arrived during it. */
  private static final long BACKLOG_READ_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long UNKNOWN_AGE_NANOS = TimeUnit.DAYS.toNanos(365);

  private final Scheduler scheduler;
  private long lastTickNanos;
  private long pauseStartNanos;
  private long backlogEndNanos;

  public ArrivalClock(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.lastTickNanos = scheduler.getMonotonicNanos();
    this.backlogEndNanos = lastTickNanos;
    scheduler.schedulePeriodically(TICK_NANOS, this::runTick);
  }

  /** Returns the bound for a request that has waited for an unknown time. */
  public static long getUnknownArrivalNanos(Scheduler scheduler) {
    return scheduler.getMonotonicNanos() - UNKNOWN_AGE_NANOS;
  }

  public long getEarliestArrivalNanos(MerchantRequest request) {
    if (request.isPipelined()) {
      return getUnknownArrivalNanos(scheduler);
    }
    // A loop that resumes can read its sockets before it runs its timers.
    runTick();
    return lastTickNanos - backlogEndNanos < 0 ? pauseStartNanos : lastTickNanos;
  }

  private void runTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    if (nowNanos - lastTickNanos > MAX_TICK_INTERVAL_NANOS) {
      if (lastTickNanos - backlogEndNanos >= 0) {
        pauseStartNanos = lastTickNanos;
      }
      backlogEndNanos = nowNanos + BACKLOG_READ_NANOS;
    }
    lastTickNanos = nowNanos;
  }
}
