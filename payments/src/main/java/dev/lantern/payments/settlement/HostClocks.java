package dev.lantern.payments.settlement;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A shard leader's estimates of the clocks of those hosts that are behind the cluster's. A request
 * with the cluster's time would stay within such a host's age limit after its batch had closed.
 */
final class HostClocks {
  /** A stale estimate would make the host decline every request as too old. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(6);

  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MIN_STEP_MS = 3_000;

  private record Reading(long timeMs, long receivedNanos) {
    long estimateTimeMs(long nowNanos) {
      return timeMs + TimeUnit.NANOSECONDS.toMillis(nowNanos - receivedNanos);
    }
  }

  private final Scheduler scheduler;
  private final Map<String, Reading> readingsByAcquirer = new HashMap<>();
  private final Cancellable sampleTimer;
  private Reading clusterTimeSample;

  /** Stands in for the readings, which start only some seconds after the wall clock steps. */
  private @Nullable Reading timeWithoutStep;

  HostClocks(Scheduler scheduler, long journalTimeMs) {
    this.scheduler = scheduler;
    long nowNanos = scheduler.getMonotonicNanos();
    this.clusterTimeSample =
        new Reading(Math.max(scheduler.getWallClockMillis(), journalTimeMs), nowNanos);
    this.sampleTimer = scheduler.schedulePeriodically(SAMPLE_PERIOD_NANOS, this::sampleClusterTime);
  }

  void stop() {
    sampleTimer.cancel();
  }

  void recordTime(String acquirer, long timeMs) {
    readingsByAcquirer.put(acquirer, new Reading(timeMs, scheduler.getMonotonicNanos()));
  }

  /** Returns 0 without a recent reading or a recent forward step of the wall clock. */
  long findTimeMs(String acquirer) {
    sampleClusterTime();
    long timeMs = estimateIfRecent(readingsByAcquirer.get(acquirer));
    return timeMs == 0 ? estimateIfRecent(timeWithoutStep) : timeMs;
  }

  private long estimateIfRecent(@Nullable Reading reading) {
    long nowNanos = scheduler.getMonotonicNanos();
    return reading != null && nowNanos - reading.receivedNanos() < LIFETIME_NANOS
        ? reading.estimateTimeMs(nowNanos)
        : 0;
  }

  /**
   * Ignores a step back, as the journal's time does. Its correction would otherwise count as a step
   * forward, and date requests too early.
   */
  private void sampleClusterTime() {
    // The wall clock is read last, so that a pause cannot make a sample too early.
    long nowNanos = scheduler.getMonotonicNanos();
    Reading sample = new Reading(scheduler.getWallClockMillis(), nowNanos);
    long expectedMs = clusterTimeSample.estimateTimeMs(nowNanos);
    if (sample.timeMs() - expectedMs > MIN_STEP_MS) {
      timeWithoutStep = new Reading(expectedMs, nowNanos);
    }
    if (expectedMs - sample.timeMs() <= MIN_STEP_MS) {
      clusterTimeSample = sample;
    }
  }
}
