package dev.lantern.gateway.admission;

import dev.lantern.common.health.LoopDelay;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.SessionProtocol;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The credits that one gateway loop grants to each edge loop: how many requests may be on their way
 * to it. They follow the loop's own queue delay, and the wait of its requests for the stores and
 * the acquirers. All sessions get the same number, so only the busiest ones are limited.
 */
public final class EdgeCredits {
  /** Counts one session's requests in consecutive periods. */
  public static final class Usage {
    private long periodNumber;
    private int requestCount;
  }

  // For all sessions together.
  private static final int MIN_TOTAL_COUNT = 32;
  private static final int START_TOTAL_COUNT = 256;
  private static final int REST_TOTAL_COUNT = 512;

  // For one session, whose probes take credits too.
  private static final int MIN_COUNT = 4;
  private static final int MIN_REST_COUNT = 16;

  /**
   * A backlog of this length halves the credits at once. They never reach zero, which would also
   * stop every merchant that has used its burst at an edge (journal/credits.md).
   */
  private static final long HALVING_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** A short backlog keeps the stores busy and is in fair order, so it counts less than a delay. */
  private static final int BACKLOG_DIVISOR = 5;

  /** A loop that was idle this recently has capacity to spare, and its delay is a pause. */
  private static final long IDLE_MEMORY_NANOS = TimeUnit.MILLISECONDS.toNanos(Long.getLong("m", 300));

  /** What such a delay counts as. It stops the credits' growth, and does not lower them. */
  private static final long PAUSE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** An estimate for the edges, which affects only the size of each correction. */
  private static final long ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Longer than a round trip, so a period's requests are at least those that were outstanding. */
  private static final long USAGE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final LongSupplier backlogs;
  private final LoopDelay loopDelay;
  private final CreditLimit limit;
  private long periodNumber;
  private int sessionCount = 1;
  private long backlogNanos;
  private long lastIdleNanos;

  /** {@code backlogs} returns the time that the requests which wait in the loop need to start. */
  public EdgeCredits(Scheduler scheduler, LongSupplier backlogs) {
    this.scheduler = scheduler;
    this.backlogs = backlogs;
    this.lastIdleNanos = scheduler.getMonotonicNanos();
    this.loopDelay = new LoopDelay(scheduler, this::recordSample);
    this.limit = new CreditLimit(computeBounds(1), scheduler.getMonotonicNanos());
  }

  /** Returns each session's credits. */
  public int getCount() {
    return (int)
        Math.ceilDiv(
            limit.getCount() * HALVING_BACKLOG_NANOS, HALVING_BACKLOG_NANOS + backlogNanos);
  }

  public void setSessionCount(int count) {
    if (count > 0 && count != sessionCount) {
      sessionCount = count;
      limit.setBounds(computeBounds(count));
    }
  }

  /** Reports that the loop has started to serve, and that it and its stores may be cold. */
  public void restartCredits() {
    limit.restartLimit(scheduler.getMonotonicNanos());
  }

  public void recordRequest(Usage usage) {
    if (usage.periodNumber != periodNumber) {
      usage.periodNumber = periodNumber;
      usage.requestCount = 0;
    }
    limit.recordUsage(++usage.requestCount);
    loopDelay.recordWork();
  }

  /** Lets reduced credits recover while the edges send nothing else. */
  public void recordProbe() {
    if (backlogNanos > 0 || limit.isReduced()) {
      loopDelay.recordWork();
    }
  }

  private void recordSample(int weight) {
    long nowNanos = scheduler.getMonotonicNanos();
    backlogNanos = backlogs.getAsLong();
    periodNumber = Math.floorDiv(nowNanos, USAGE_PERIOD_NANOS);
    lastIdleNanos = weight > 1 ? nowNanos : lastIdleNanos;
    long maxDelayNanos = nowNanos - lastIdleNanos < IDLE_MEMORY_NANOS ? PAUSE_DELAY_NANOS : Long.MAX_VALUE;
    long delayNanos = Math.max(Math.min(loopDelay.getDelayNanos(), maxDelayNanos), backlogNanos / BACKLOG_DIVISOR);
    long roundTripNanos = ROUND_TRIP_NANOS + Math.min(delayNanos, ROUND_TRIP_NANOS);
    limit.recordDelay(delayNanos, weight, nowNanos - roundTripNanos, nowNanos);
  }

  private static CreditLimit.Bounds computeBounds(int sessionCount) {
    return new CreditLimit.Bounds(
        Math.max(MIN_COUNT, MIN_TOTAL_COUNT / sessionCount),
        Math.max(MIN_COUNT, START_TOTAL_COUNT / sessionCount),
        Math.clamp(
            REST_TOTAL_COUNT / sessionCount, MIN_REST_COUNT, SessionProtocol.MAX_CREDIT_COUNT),
        SessionProtocol.MAX_CREDIT_COUNT);
  }
}
