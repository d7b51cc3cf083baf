package dev.lantern.common.runtime;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A process's Unix time: the system clock while it is close to a reference time, and otherwise the
 * reference time, extrapolated with the monotonic clock. Any thread may use it.
 */
public final class WallClock {
  /** Two clocks agree if they differ by at most this. */
  public static final long TOLERANCE_MILLIS = 2_000;

  private record Reference(long unixMillis, long monotonicNanos) {}

  private final LongSupplier systemClock;
  private final LongSupplier monotonicClock;
  private volatile @Nullable Reference reference;
  private @Nullable StepFilter stepFilter;

  /** {@code systemClock} returns milliseconds, and {@code monotonicClock} nanoseconds. */
  public WallClock(LongSupplier systemClock, LongSupplier monotonicClock) {
    this.systemClock = systemClock;
    this.monotonicClock = monotonicClock;
  }

  /** Returns the Unix time. Before the first {@link #setReference} that is the system clock. */
  public long getMillis() {
    long systemMillis = getSystemMillis();
    long errorMillis = computeErrorMillis(systemMillis);
    return Math.abs(errorMillis) <= TOLERANCE_MILLIS ? systemMillis : systemMillis - errorMillis;
  }

  /** Returns {@link #getMillis}, or 0 before the first {@link #setReference}. */
  public long getContinuedMillis() {
    return hasReference() ? getMillis() : 0;
  }

  /** Returns the system clock without correction. */
  public long getSystemMillis() {
    return systemClock.getAsLong();
  }

  /**
   * Returns this process's vote on the cluster's time: the system clock, without a step that is
   * still recent. A brief step of all clocks therefore changes no node's time. Call it
   * periodically.
   */
  public synchronized long sampleSteadyMillis() {
    long systemMillis = getSystemMillis();
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(monotonicClock.getAsLong());
    if (stepFilter == null) {
      stepFilter = new StepFilter(systemMillis - nowMillis, nowMillis);
    }
    boolean isConfirmed =
        reference != null && Math.abs(computeErrorMillis(systemMillis)) <= TOLERANCE_MILLIS;
    return nowMillis + stepFilter.filterOffset(systemMillis - nowMillis, nowMillis, isConfirmed);
  }

  /** Returns how far the system clock is ahead of the reference time, or 0 without one. */
  public long getErrorMillis() {
    return computeErrorMillis(getSystemMillis());
  }

  public boolean hasReference() {
    return reference != null;
  }

  /** Records that the time was {@code unixMillis} at {@code monotonicNanos}. */
  public void setReference(long unixMillis, long monotonicNanos) {
    reference = new Reference(unixMillis, monotonicNanos);
  }

  private long computeErrorMillis(long systemMillis) {
    Reference current = reference;
    if (current == null) {
      return 0;
    }
    long elapsedNanos = monotonicClock.getAsLong() - current.monotonicNanos();
    return systemMillis - current.unixMillis() - TimeUnit.NANOSECONDS.toMillis(elapsedNanos);
  }
}
