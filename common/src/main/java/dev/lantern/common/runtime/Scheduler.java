package dev.lantern.common.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * One event loop: the only source of time, randomness and deferred execution for protocol code.
 *
 * <p>{@link #execute} and the clocks may be used from any thread. Everything else belongs to the
 * loop's thread. A task that throws stops the process.
 */
public interface Scheduler extends Executor {
  /** Returns the monotonic clock. Only differences are meaningful. */
  long getMonotonicNanos();

  /** Returns the clock that all loops of the process share. */
  WallClock getWallClock();

  /**
   * Returns Unix time. It is wrong if the clocks of two locations are, so safety must never depend
   * on it.
   */
  default long getWallClockMillis() {
    return getWallClock().getMillis();
  }

  /** Returns the total time for which the garbage collector has stopped the process. */
  default long getCollectionPauseNanos() {
    return 0;
  }

  /** Runs {@code task} on this loop after at least {@code delayNanos}. */
  Cancellable schedule(long delayNanos, Runnable task);

  /**
   * Runs {@code task} at most once in each {@code periodNanos} on average, with at least half a
   * period before each run. Runs that a pause has missed are skipped.
   */
  Cancellable schedulePeriodically(long periodNanos, Runnable task);

  /** Returns a fast generator that is not suitable for secrets. */
  RandomGenerator getRandom();
}
