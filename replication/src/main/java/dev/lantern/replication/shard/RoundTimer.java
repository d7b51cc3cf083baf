package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Scheduler;
import java.util.function.LongSupplier;

/**
 * Decides when a leader runs the two parts of a replication round.
 *
 * <p>The remote part, the appends to other locations, runs at the end of the loop's iteration. A
 * busy shard waits for up to 4 ms more, because every round costs each follower a wake-up and an
 * fsync. The local part, the leader's own fsync and the appends within its site, has slack, since a
 * commit waits for the round trip anyway.
 *
 * <p>A part that waits runs at multiples of a period that is a power of two, which makes all shards
 * of a node share one socket write and one fsync. See journal/polling-periods.md.
 */
final class RoundTimer {
  /** In one tick: 500 commands and reads a second, from which a period saves half of the rounds. */
  static final int BUSY_REQUEST_COUNT = 25;

  private static final int REMOTE_PERIODS_PER_ROUND_TRIP = 6;
  private static final long MAX_REMOTE_PERIOD_NANOS = 1 << 22;
  private static final int LOCAL_PERIODS_PER_ROUND_TRIP = 3;
  private static final long MAX_LOCAL_PERIOD_NANOS = 1 << 24;
  private static final long MIN_PERIOD_NANOS = 1 << 21;

  private final Scheduler scheduler;
  private final LongSupplier roundTripNanos;
  private final Runnable remotePart;
  private final Runnable localPart;
  private int requestCount;
  private boolean isBusy;
  private boolean isRemotePartScheduled;
  private boolean isLocalPartScheduled;

  /**
   * {@code roundTripNanos} supplies the time that a commit takes, or 0 if it needs no other site.
   */
  RoundTimer(
      Scheduler scheduler, LongSupplier roundTripNanos, Runnable remotePart, Runnable localPart) {
    this.scheduler = scheduler;
    this.roundTripNanos = roundTripNanos;
    this.remotePart = remotePart;
    this.localPart = localPart;
  }

  /** Makes sure that the remote part runs after this call, and the local part after that. */
  void requestRound() {
    requestCount++;
    if (isRemotePartScheduled) {
      return;
    }
    isRemotePartScheduled = true;
    long delayNanos =
        isBusy ? computeDelayNanos(3, (long) dev.lantern.common.runtime.Tuning.get("R", 4) << 20) : 0;
    if (delayNanos == 0) {
      scheduler.execute(this::runRemotePart);
    } else {
      scheduler.schedule(delayNanos, this::runRemotePart);
    }
  }

  void handleTick() {
    isBusy = requestCount >= BUSY_REQUEST_COUNT;
    requestCount = 0;
  }

  private void runRemotePart() {
    isRemotePartScheduled = false;
    remotePart.run();
    long delayNanos = computeDelayNanos(LOCAL_PERIODS_PER_ROUND_TRIP, MAX_LOCAL_PERIOD_NANOS);
    if (delayNanos == 0) {
      localPart.run();
    } else if (!isLocalPartScheduled) {
      isLocalPartScheduled = true;
      scheduler.schedule(delayNanos, this::runLocalPart);
    }
  }

  private void runLocalPart() {
    isLocalPartScheduled = false;
    localPart.run();
  }

  /** Returns the time until the period ends, or 0 if the round trip is too short to wait. */
  private long computeDelayNanos(int periodsPerRoundTrip, long maxPeriodNanos) {
    long periodNanos =
        Math.min(
            Long.highestOneBit(roundTripNanos.getAsLong() / periodsPerRoundTrip), maxPeriodNanos);
    return periodNanos < MIN_PERIOD_NANOS
        ? 0
        : periodNanos - Math.floorMod(scheduler.getMonotonicNanos(), periodNanos);
  }
}
