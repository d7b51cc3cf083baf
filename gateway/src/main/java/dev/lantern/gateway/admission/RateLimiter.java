package dev.lantern.gateway.admission;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.http.OverloadControl;
import java.util.concurrent.TimeUnit;

/**
 * Refuses the heaviest merchants' requests while one loop lacks something for which a request
 * cannot queue: the loop's own time, or an acquirer. It sets one rate limit for all merchants, and
 * only after the shortage has lasted, so bursts and pauses cost no refusals.
 */
public final class RateLimiter implements OverloadControl {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long ENTRY_READ_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long COLD_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(20);

  // Counted in ticks, so that one long pause of the process is not a lasting shortage.
  private static final int ENTRY_TICK_COUNT = 10;
  private static final int EXIT_TICK_COUNT = 20;

  /** While a limit is in force, a shorter backlog is taken for a burst. */
  private static final long MIN_READ_BACKLOG_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * The share of requests that is admitted while input waits in the sockets. A refusal costs a
   * saturated loop a fifth of a payment and retries have no bound, so draining the sockets with
   * refusals would leave no time for payments. These few identify the connections to leave unread.
   */
  private static final double READ_BACKLOG_ADMITTED_SHARE = 0.9;

  /** Full acquirers and a lagging loop limit only merchants above this rate. */
  private static final double MIN_RATE_LIMIT = 32;

  private static final double FULL_ACQUIRERS_FACTOR = 0.95;

  /** The whole budget for added latency. A loop that keeps up iterates in a few milliseconds. */
  private static final long MAX_LOOP_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

  /**
   * Edges queue the excess in fair order, which costs this loop nothing, and refill it as fast as
   * it refuses. For their traffic the lag must only stay below the 250 ms after which they avoid
   * it.
   */
  private static final long MAX_LOOP_LAG_BEHIND_EDGES_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final long ENTRY_LOOP_LAG_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Held requests and retries follow a takeover. They are finite, so they are not refused. */
  private static final long TAKEOVER_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * An HTTP/1.1 pool answers backpressure with more connections, so the limit keeps falling until
   * the lag ends.
   */
  private static final double LOOP_LAG_FACTOR = 0.8;

  private static final double SERVED_COUNT_SMOOTHING = 0.25;
  private static final double GROWTH_FACTOR_PER_TICK = 1.4;

  private final Scheduler scheduler;
  private final MerchantRates rates = new MerchantRates(TICK_NANOS / 1e9);
  private long requestCount;
  private long refusalCount;
  private long readBacklogNanos;
  private long expectedBacklogEndNanos;
  private long expectedLagEndNanos;
  private long lagStartNanos;
  private long lagDurationNanos;
  private long tickStartRequestCount;
  private int tickEdgeRequestCount;
  private boolean isBehindEdges;
  private int tickAdmittedCount;
  private int tickFullAcquirersCount;
  private double meanServedCount;
  private int shortageTickCount;
  private int ticksUntilExit;
  private volatile double rateLimit = Double.POSITIVE_INFINITY;

  public RateLimiter(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.expectedBacklogEndNanos = scheduler.getMonotonicNanos();
    this.expectedLagEndNanos = expectedBacklogEndNanos;
    this.lagStartNanos = expectedBacklogEndNanos;
    scheduler.schedulePeriodically(TICK_NANOS, this::finishTick);
  }

  @Override
  public long getRequestCount() {
    return requestCount;
  }

  @Override
  public long getRefusalCount() {
    return refusalCount;
  }

  @Override
  public void recordReadBacklog(long durationNanos) {
    boolean isExpected = scheduler.getMonotonicNanos() - expectedBacklogEndNanos < 0;
    readBacklogNanos = isExpected ? 0 : durationNanos;
  }

  @Override
  public void recordLoopLag(long lagNanos) {
    long nowNanos = scheduler.getMonotonicNanos();
    boolean isExpected =
        nowNanos - expectedBacklogEndNanos < 0 || nowNanos - expectedLagEndNanos < 0;
    long maxLagNanos = isBehindEdges ? MAX_LOOP_LAG_BEHIND_EDGES_NANOS : MAX_LOOP_LAG_NANOS;
    if (isExpected || lagNanos < maxLagNanos) {
      lagStartNanos = nowNanos;
    }
    lagDurationNanos = nowNanos - lagStartNanos;
  }

  /** Reports that the next request comes from an edge. */
  public void recordEdgeRequest() {
    tickEdgeRequestCount++;
  }

  /** Reports that the gateway has started to serve. */
  public void expectTakeoverBacklog() {
    expectedLagEndNanos = scheduler.getMonotonicNanos() + TAKEOVER_BACKLOG_NANOS;
  }

  /**
   * Reports that merchants are waiting for a process that has not served yet. It will be behind
   * until its code is compiled, and refusals do not shorten that time (journal/start-up.md).
   */
  public void expectBacklog() {
    expectedBacklogEndNanos = scheduler.getMonotonicNanos() + COLD_BACKLOG_NANOS;
  }

  /** Reports that a payment was refused because every acquirer is at its in-flight cap. */
  public void recordFullAcquirers() {
    tickFullAcquirersCount++;
  }

  /** Returns the requests a second that a merchant may send to this loop. Any thread may ask. */
  public double getRateLimit() {
    return rateLimit;
  }

  /** Callable from any thread. */
  public HeaviestMerchants getHeaviestMerchants() {
    return rates.getHeaviestMerchants();
  }

  /** Counts one request and returns its merchant's rate, in requests a second. */
  double recordRequest(int merchantNumber) {
    requestCount++;
    return rates.recordRequest(merchantNumber);
  }

  /** Decides on the request just recorded. A merchant above the limit is admitted at the limit. */
  boolean tryAdmit(double merchantRate) {
    double limit = rateLimit;
    if (merchantRate > limit && scheduler.getRandom().nextDouble() * merchantRate > limit) {
      refusalCount++;
      return false;
    }
    tickAdmittedCount++;
    return true;
  }

  private void finishTick() {
    int servedCount = Math.max(0, tickAdmittedCount - tickFullAcquirersCount);
    meanServedCount += SERVED_COUNT_SMOOTHING * (servedCount - meanServedCount);
    boolean hasShortage =
        readBacklogNanos >= ENTRY_READ_BACKLOG_NANOS
            || lagDurationNanos >= ENTRY_LOOP_LAG_DURATION_NANOS
            || tickFullAcquirersCount > 0;
    shortageTickCount = hasShortage ? Math.min(ENTRY_TICK_COUNT, shortageTickCount + 1) : 0;
    if (shortageTickCount == ENTRY_TICK_COUNT || rateLimit < rates.getHighestRate()) {
      ticksUntilExit = EXIT_TICK_COUNT;
    } else if (ticksUntilExit > 0) {
      ticksUntilExit--;
    }
    rateLimit = ticksUntilExit > 0 ? computeRateLimit() : Double.POSITIVE_INFINITY;
    rates.startTick();
    isBehindEdges = 2L * tickEdgeRequestCount > requestCount - tickStartRequestCount;
    tickStartRequestCount = requestCount;
    tickEdgeRequestCount = 0;
    tickAdmittedCount = 0;
    tickFullAcquirersCount = 0;
  }

  private double computeRateLimit() {
    if (readBacklogNanos >= MIN_READ_BACKLOG_NANOS) {
      return rates.findRateLimit(READ_BACKLOG_ADMITTED_SHARE * rates.getMeanRequestCount());
    }
    if (lagDurationNanos > 0 || tickFullAcquirersCount > 0) {
      double factor = lagDurationNanos > 0 ? LOOP_LAG_FACTOR : FULL_ACQUIRERS_FACTOR;
      return Math.max(MIN_RATE_LIMIT, rates.findRateLimit(factor * meanServedCount));
    }
    return Math.max(
        GROWTH_FACTOR_PER_TICK * rateLimit,
        rates.findRateLimit(GROWTH_FACTOR_PER_TICK * meanServedCount));
  }
}
