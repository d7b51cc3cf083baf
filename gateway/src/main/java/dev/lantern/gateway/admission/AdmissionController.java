package dev.lantern.gateway.admission;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.http.OverloadControl;
import java.util.concurrent.TimeUnit;

/**
 * Decides which requests one event loop starts. A refused request has caused no journal write.
 *
 * <p>Nothing is limited until a queue has stood for a second, so bursts, pauses and leader changes
 * cost no refusals. From then on, each tick admits what the system completed, corrected towards a
 * target delay, and spends that on one rate limit for all merchants: only the heaviest exceed it.
 *
 * <p>The target delay rises as the limit falls. Loops and gateways that share a bottleneck observe
 * the same delay, so they converge on the same limit without exchanging a message.
 */
public final class AdmissionController implements OverloadControl {
  /** The outcome of {@link #admitRequest}. */
  public enum Decision {
    ADMITTED,
    /** The merchant is among the heaviest during an overload. */
    MERCHANT_EXCESS,
    /** The loop is at a hard limit, or even the smallest merchants exceed the capacity. */
    OVERLOADED
  }

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final double ENTRY_DELAY_MILLIS = 200;
  private static final double ENTRY_READ_BACKLOG_MILLIS = 1_000;
  private static final long ENTRY_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long EXIT_DURATION_NANOS = TimeUnit.SECONDS.toNanos(2);

  // The target is 90 ms at a limit of 1 request a second, and 30 ms from 1,024 a second upward.
  private static final double MAX_TARGET_DELAY_MILLIS = 90;
  private static final double MIN_TARGET_DELAY_MILLIS = 30;
  private static final double TARGET_MILLIS_PER_DOUBLING = 6;

  /** Full acquirers limit only merchants above this rate; other requests need no acquirer. */
  private static final double FULL_ACQUIRERS_MIN_RATE_LIMIT = 32;

  private static final double FULL_ACQUIRERS_FACTOR = 0.95;

  // Without any queue the capacity is unknown, and the limit rises quickly to find it.
  private static final double EMPTY_QUEUE_DELAY_MILLIS = 5;
  private static final double EMPTY_QUEUE_FACTOR = 1.4;

  /** The time over which an error in the delay is corrected. */
  private static final double CORRECTION_MILLIS = 600;

  private static final double MIN_CORRECTION_FACTOR = 0.5;
  private static final double COMPLETION_SMOOTHING = 0.25;
  private static final double LONG_TERM_COMPLETION_SMOOTHING = 0.02;

  /**
   * The share of requests that is admitted while input waits in the sockets. A refusal costs a
   * saturated loop a fifth of a payment and retries have no bound, so draining the sockets with
   * refusals would leave no time for payments. These few identify the connections to leave unread.
   */
  private static final double READ_BACKLOG_ADMITTED_SHARE = 0.8;

  /** Below this limit a refusal no longer singles out a merchant. */
  private static final double MIN_MERCHANT_RATE_LIMIT = 2;

  private final Scheduler scheduler;
  private final MerchantRates rates = new MerchantRates(TICK_NANOS / 1e9);
  private final QueueDelayEstimator delayEstimator = new QueueDelayEstimator();
  private final FixedDelayDetector fixedDelayDetector = new FixedDelayDetector();
  private final RequestBudget budget;
  private long requestCount;
  private long refusalCount;
  private int tickCompletionCount;
  private boolean areAcquirersFull;
  private double readBacklogMillis;
  private double completionsPerNano;
  private double longTermCompletionsPerNano;
  private long tickStartNanos;
  private long lastCompletionTickNanos;
  private long lastUncongestedNanos;
  private long lastLimitedNanos;
  private boolean isOverloaded;
  private volatile double rateLimit = Double.POSITIVE_INFINITY;

  public AdmissionController(Scheduler scheduler, int maxRequestCount) {
    this.budget = new RequestBudget(maxRequestCount);
    this.scheduler = scheduler;
    this.tickStartNanos = scheduler.getMonotonicNanos();
    this.lastCompletionTickNanos = tickStartNanos;
    this.lastUncongestedNanos = tickStartNanos;
    scheduler.schedulePeriodically(TICK_NANOS, this::finishTick);
  }

  /** Decides on one request. Each admission needs one call of {@link #releaseRequest}. */
  public Decision admitRequest(int merchantNumber, int requestBytes) {
    requestCount++;
    double rate = rates.recordRequest(merchantNumber);
    double limit = rateLimit;
    if (rate > limit && scheduler.getRandom().nextDouble() * rate > limit) {
      refusalCount++;
      return rate > MIN_MERCHANT_RATE_LIMIT ? Decision.MERCHANT_EXCESS : Decision.OVERLOADED;
    }
    return budget.tryAcquire(requestBytes) ? Decision.ADMITTED : Decision.OVERLOADED;
  }

  /**
   * Counts stored data that an admitted request has loaded, as if it were one more request. Each
   * success needs one call of {@link #releaseRequest}.
   */
  public boolean tryAdmitStoredData(int sizeBytes) {
    return budget.tryAcquire(sizeBytes);
  }

  /** Reports that an intent committed, {@code latencyNanos} after it was requested. */
  public void recordIntent(long latencyNanos) {
    delayEstimator.recordLatency(latencyNanos);
    tickCompletionCount++;
  }

  /** Reports that a request was served without an intent, as replays and reads are. */
  public void recordCompletion() {
    tickCompletionCount++;
  }

  /** Reports that a payment was refused because every acquirer is at its in-flight cap. */
  public void recordFullAcquirers() {
    areAcquirersFull = true;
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
    readBacklogMillis = durationNanos / 1e6;
  }

  /** Reports that an admitted request has been answered. */
  public void releaseRequest(int requestBytes) {
    budget.release(requestBytes);
  }

  public int getOpenRequestCount() {
    return budget.getCount();
  }

  /** Returns the requests a second that a merchant may send to this loop. Any thread may ask. */
  public double getRateLimit() {
    return rateLimit;
  }

  private void finishTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    long elapsedNanos = nowNanos - tickStartNanos;
    long loopLagNanos = elapsedNanos - TICK_NANOS;
    double intentDelayMillis =
        fixedDelayDetector.subtractFixedDelay(
            delayEstimator.finishTick(isOverloaded) / 1e6, tickCompletionCount > 0);
    double delayMillis = Math.max(intentDelayMillis, loopLagNanos / 1e6);
    if (tickCompletionCount > 0) {
      // Completions that arrive in bursts are spread over the ticks between the bursts.
      double sample = (double) tickCompletionCount / (nowNanos - lastCompletionTickNanos);
      completionsPerNano += COMPLETION_SMOOTHING * (sample - completionsPerNano);
      longTermCompletionsPerNano +=
          LONG_TERM_COMPLETION_SMOOTHING * (sample - longTermCompletionsPerNano);
      lastCompletionTickNanos = nowNanos;
    }
    updateOverloadState(delayMillis, nowNanos, loopLagNanos);
    if (isOverloaded
        && intentDelayMillis > MIN_TARGET_DELAY_MILLIS
        && fixedDelayDetector.recordDelayedTick(intentDelayMillis, completionsPerNano)) {
      isOverloaded = false;
      lastUncongestedNanos = nowNanos;
    }

    // A tick without completions indicates a stalled journal and says nothing about the capacity.
    if (isOverloaded && tickCompletionCount > 0) {
      rateLimit = computeRateLimit(delayMillis, elapsedNanos);
    } else if (!isOverloaded || budget.getCount() == 0) {
      rateLimit = Double.POSITIVE_INFINITY;
    }
    rates.startTick();
    tickStartNanos = nowNanos;
    tickCompletionCount = 0;
    areAcquirersFull = false;
  }

  private void updateOverloadState(double delayMillis, long nowNanos, long loopLagNanos) {
    if (delayMillis < ENTRY_DELAY_MILLIS
        && readBacklogMillis < ENTRY_READ_BACKLOG_MILLIS
        && !areAcquirersFull) {
      lastUncongestedNanos = nowNanos;
    } else {
      // One long pause of the process is not a standing queue.
      lastUncongestedNanos += Math.max(0, loopLagNanos - 2 * TICK_NANOS);
    }
    if (nowNanos - lastUncongestedNanos >= ENTRY_DURATION_NANOS) {
      if (!isOverloaded) {
        fixedDelayDetector.startOverload(completionsPerNano);
      }
      isOverloaded = true;
      lastLimitedNanos = nowNanos;
    } else if (rateLimit < rates.getHighestRate()) {
      lastLimitedNanos = nowNanos;
    } else if (nowNanos - lastLimitedNanos >= EXIT_DURATION_NANOS) {
      isOverloaded = false;
    }
  }

  private double computeRateLimit(double delayMillis, long elapsedNanos) {
    double effectiveLimit = Math.max(1, Math.min(rateLimit, rates.getHighestRate()));
    double targetMillis =
        Math.max(
            MIN_TARGET_DELAY_MILLIS,
            MAX_TARGET_DELAY_MILLIS
                - TARGET_MILLIS_PER_DOUBLING * Math.log(effectiveLimit) / Math.log(2));
    double factor =
        Math.max(MIN_CORRECTION_FACTOR, 1 + (targetMillis - delayMillis) / CORRECTION_MILLIS);
    double completionCount = completionsPerNano * elapsedNanos;
    if (factor >= 1 && areAcquirersFull) {
      return Math.max(
          FULL_ACQUIRERS_MIN_RATE_LIMIT,
          rates.findRateLimit(FULL_ACQUIRERS_FACTOR * completionCount));
    }
    if (readBacklogMillis > targetMillis) {
      double backlogCount = READ_BACKLOG_ADMITTED_SHARE * rates.getMeanRequestCount();
      return rates.findRateLimit(
          factor >= 1 ? backlogCount : Math.min(backlogCount, factor * completionCount));
    }
    if (delayMillis < MIN_TARGET_DELAY_MILLIS) {
      // A pause of the store drives the limit to nearly 0, from where it would climb for seconds.
      completionCount = Math.max(completionCount, longTermCompletionsPerNano * elapsedNanos);
    }
    if (delayMillis < EMPTY_QUEUE_DELAY_MILLIS) {
      factor = EMPTY_QUEUE_FACTOR;
    }
    double limit = rates.findRateLimit(factor * completionCount);
    // Below the target delay the limit only rises, so random variation in arrivals is not refused.
    return factor >= 1 ? Math.max(limit, rateLimit * factor) : limit;
  }
}
