package dev.lantern.common.runtime;

import java.util.concurrent.TimeUnit;

/**
 * Hides a step of the system clock until it has lasted. The time before a step is trusted for as
 * long as it had run, within limits, so a clock that was wrong at boot is corrected soon.
 *
 * <p>An offset is the system clock minus the monotonic clock, in milliseconds.
 */
public final class StepFilter {
  private static final long MIN_HOLD_MILLIS = TimeUnit.SECONDS.toMillis(30);
  private static final long MAX_HOLD_MILLIS = TimeUnit.MINUTES.toMillis(10);

  /** An offset that has only drifted since the monotonic time {@code startMillis}. */
  private record Period(long offsetMillis, long startMillis) {
    boolean isContinuedBy(long nextOffsetMillis) {
      return Math.abs(nextOffsetMillis - offsetMillis) <= WallClock.TOLERANCE_MILLIS;
    }
  }

  private Period accepted;
  private Period latest;

  public StepFilter(long offsetMillis, long nowMillis) {
    accepted = new Period(offsetMillis, nowMillis);
    latest = accepted;
  }

  /**
   * Records a reading, and returns the offset to use.
   *
   * @param isConfirmed whether the cluster's time agrees with the reading, which ends any wait
   */
  public long filterOffset(long offsetMillis, long nowMillis, boolean isConfirmed) {
    long startMillis = nowMillis;
    if (accepted.isContinuedBy(offsetMillis)) {
      startMillis = accepted.startMillis();
    } else if (latest.isContinuedBy(offsetMillis)) {
      startMillis = latest.startMillis();
    }
    latest = new Period(offsetMillis, startMillis);
    long holdMillis =
        Math.clamp(startMillis - accepted.startMillis(), MIN_HOLD_MILLIS, MAX_HOLD_MILLIS);
    if (isConfirmed
        || accepted.isContinuedBy(offsetMillis)
        || nowMillis - startMillis >= holdMillis) {
      accepted = latest;
    }
    return accepted.offsetMillis();
  }
}
