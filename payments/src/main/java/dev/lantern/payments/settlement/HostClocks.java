package dev.lantern.payments.settlement;

import dev.lantern.common.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A shard leader's estimates of the clocks of those hosts that are behind the cluster's. A request
 * with the cluster's time would stay within such a host's age limit after its batch had closed.
 */
final class HostClocks {
  /** A stale estimate would make the host decline every request as too old. */
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(6);

  private record Reading(long timeMs, long receivedNanos) {}

  private final Scheduler scheduler;
  private final Map<String, Reading> readingsByAcquirer = new HashMap<>();

  HostClocks(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  void recordTime(String acquirer, long timeMs) {
    readingsByAcquirer.put(acquirer, new Reading(timeMs, scheduler.getMonotonicNanos()));
  }

  /** Returns 0 without a recent reading. */
  long findTimeMs(String acquirer) {
    Reading reading = readingsByAcquirer.get(acquirer);
    if (reading == null) {
      return 0;
    }
    long ageNanos = scheduler.getMonotonicNanos() - reading.receivedNanos();
    return ageNanos < LIFETIME_NANOS
        ? reading.timeMs() + TimeUnit.NANOSECONDS.toMillis(ageNanos)
        : 0;
  }
}
