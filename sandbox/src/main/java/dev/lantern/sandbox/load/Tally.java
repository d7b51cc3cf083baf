package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import org.HdrHistogram.IntCountsHistogram;

/** Counts and latency distributions of a set of exchanges. Not thread-safe. */
public final class Tally {
  private static final long HISTOGRAM_UNIT_US = 100;
  private static final int RESULT_COUNT = Result.values().length;
  private static final int ERROR_KIND_COUNT = ErrorKind.values().length;

  private final long[] responseCounts = new long[RESULT_COUNT];
  private final long[] outcomeCounts = new long[RESULT_COUNT];
  private final IntCountsHistogram addedLatencies = new IntCountsHistogram(3);
  private final IntCountsHistogram schedulingLags = new IntCountsHistogram(2);
  private final IntCountsHistogram connectTimes = new IntCountsHistogram(2);
  private final long[] errorCounts = new long[ERROR_KIND_COUNT];
  private final long[] stormErrorCounts = new long[ERROR_KIND_COUNT];
  private final long[] failedCheckoutCounts = new long[CheckoutFailure.values().length];
  private long longestAddedWaitUs;
  private long outcomeCheckCount;
  private long servedCount;
  private long submittedCount;
  private long followUpCount;

  /** Returns the time from submission to {@code exchange}'s response, less the acquirer's time. */
  public static long getAddedLatencyUs(Exchange exchange) {
    return Math.max(
        0, exchange.getReceivedAtUs() - exchange.getSubmittedAtUs() - exchange.getAcquirerTimeUs());
  }

  static boolean isSubmission(Exchange exchange) {
    return exchange.getOperation() == Operation.AUTHORIZE
        && exchange.getCause() == Cause.FIRST_ATTEMPT;
  }

  static boolean isPaymentOutcome(Exchange exchange) {
    return exchange.getOperation() == Operation.AUTHORIZE && exchange.getCompletedOperation();
  }

  /** Returns whether {@code exchange} told a merchant that its payment is approved or declined. */
  static boolean isServed(Exchange exchange) {
    return isPaymentOutcome(exchange)
        && exchange.getCause() != Cause.OUTCOME_CHECK
        && (exchange.getResult() == Result.APPROVED || exchange.getResult() == Result.DECLINED);
  }

  void addExchange(Exchange exchange) {
    if (exchange.getCause() == Cause.OUTCOME_CHECK) {
      outcomeCheckCount++;
    } else {
      addMerchantRequest(exchange);
    }
    if (isPaymentOutcome(exchange)) {
      outcomeCounts[exchange.getResultValue()]++;
      servedCount += isServed(exchange) ? 1 : 0;
      addedLatencies.recordValue(getAddedLatencyUs(exchange) / HISTOGRAM_UNIT_US);
    }
  }

  private void addMerchantRequest(Exchange exchange) {
    responseCounts[exchange.getResultValue()]++;
    schedulingLags.recordValue(exchange.getSchedulingLagUs() / HISTOGRAM_UNIT_US);
    if (isSubmission(exchange)) {
      submittedCount++;
      longestAddedWaitUs = Math.max(longestAddedWaitUs, getAddedLatencyUs(exchange));
      if (CheckoutFailure.classify(exchange) instanceof CheckoutFailure failure) {
        failedCheckoutCounts[failure.ordinal()]++;
      }
    } else if (exchange.getCause() == Cause.FIRST_ATTEMPT) {
      followUpCount++;
    }
    if (ErrorKind.classify(exchange) instanceof ErrorKind kind) {
      long[] counts = exchange.getCause() == Cause.RETRY_STORM ? stormErrorCounts : errorCounts;
      counts[kind.ordinal()]++;
    }
    if (exchange.getConnectTimeUs() > 0) {
      connectTimes.recordValue(exchange.getConnectTimeUs() / HISTOGRAM_UNIT_US);
    }
  }

  void addTally(Tally other) {
    addCounts(responseCounts, other.responseCounts);
    addCounts(outcomeCounts, other.outcomeCounts);
    addCounts(errorCounts, other.errorCounts);
    addCounts(stormErrorCounts, other.stormErrorCounts);
    addCounts(failedCheckoutCounts, other.failedCheckoutCounts);
    longestAddedWaitUs = Math.max(longestAddedWaitUs, other.longestAddedWaitUs);
    connectTimes.add(other.connectTimes);
    outcomeCheckCount += other.outcomeCheckCount;
    servedCount += other.servedCount;
    addedLatencies.add(other.addedLatencies);
    schedulingLags.add(other.schedulingLags);
    submittedCount += other.submittedCount;
    followUpCount += other.followUpCount;
  }

  private static void addCounts(long[] sums, long[] counts) {
    Arrays.setAll(sums, index -> sums[index] + counts[index]);
  }

  /** Returns the number of errors that merchants saw, in the retry storm too. */
  public long getErrorCount() {
    return Arrays.stream(errorCounts).sum() + Arrays.stream(stormErrorCounts).sum();
  }

  public long getErrorCount(ErrorKind kind) {
    return errorCounts[kind.ordinal()] + stormErrorCounts[kind.ordinal()];
  }

  /** Adds the errors in all and by kind, and how many of each kind the storm's retries got. */
  void addErrorFigures(Map<String, Object> figures) {
    figures.put("errors", getErrorCount());
    for (ErrorKind kind : ErrorKind.values()) {
      String name = "errors_" + kind.name().toLowerCase(Locale.ROOT);
      figures.put(name, getErrorCount(kind));
      if (stormErrorCounts[kind.ordinal()] > 0) {
        figures.put(name + "_of_storm_retries", stormErrorCounts[kind.ordinal()]);
      }
    }
  }

  public long getFailedCheckoutCount() {
    return Arrays.stream(failedCheckoutCounts).sum();
  }

  public long getFailedCheckoutCount(CheckoutFailure cause) {
    return failedCheckoutCounts[cause.ordinal()];
  }

  /** Adds the failed checkouts by cause, in all, and in seconds of traffic at that rate. */
  public void addCheckoutFigures(Map<String, Object> figures, double paymentsPerSecond) {
    for (CheckoutFailure cause : CheckoutFailure.values()) {
      figures.put("failed_checkouts_" + cause.getLabel(), getFailedCheckoutCount(cause));
    }
    long count = getFailedCheckoutCount();
    figures.put("failed_checkouts", count);
    // Rounded up, so that only a run without a failure has 0.
    figures.put(
        "failed_checkout_seconds",
        count == 0 ? 0 : Math.ceil(1000.0 * count / paymentsPerSecond) / 1000);
  }

  /** Returns the longest first request of a payment, whatever its result, less acquirer time. */
  public long getLongestAddedWaitMs() {
    return longestAddedWaitUs / 1000;
  }

  long getOutcomeCheckCount() {
    return outcomeCheckCount;
  }

  long getHandshakeCount() {
    return connectTimes.getTotalCount();
  }

  /** Returns a percentile (0 to 100) of the time that requests waited for a new connection. */
  double getConnectTimeMs(double percentile) {
    return getPercentileMs(connectTimes, percentile);
  }

  /** Returns the number of new payments whose first request has ended. */
  public long getSubmittedCount() {
    return submittedCount;
  }

  /** Returns the number of payments whose first final response was {@code result}. */
  public long getOutcomeCount(Result result) {
    return outcomeCounts[result.getNumber()];
  }

  /** Returns the number of payments whose merchant received an approval or a decline. */
  public long getServedCount() {
    return servedCount;
  }

  /** Returns the number of captures, cancellations and refunds whose first request has ended. */
  long getFollowUpCount() {
    return followUpCount;
  }

  /** Returns the number of requests, retries and replays included, that ended in {@code result}. */
  public long getResponseCount(Result result) {
    return responseCounts[result.getNumber()];
  }

  public long getRequestCount() {
    return Arrays.stream(responseCounts).sum();
  }

  /** Returns a percentile (0 to 100) of the payments' added latency. */
  public double getAddedLatencyMs(double percentile) {
    return getPercentileMs(addedLatencies, percentile);
  }

  /** Returns a percentile (0 to 100) of the generator's own delay in sending. */
  public double getSchedulingLagMs(double percentile) {
    return getPercentileMs(schedulingLags, percentile);
  }

  private static double getPercentileMs(IntCountsHistogram histogram, double percentile) {
    return histogram.getValueAtPercentile(percentile) * HISTOGRAM_UNIT_US / 1000.0;
  }
}
