package dev.lantern.sandbox.load;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Result;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.agrona.collections.LongHashSet;

/** The figures of a load run. Wrong answers count everywhere, all else only after the warm-up. */
public final class LoadReport {
  private static final int MAX_EXAMPLE_COUNT = 5;

  private final Timeline timeline;
  private final int warmUpSeconds;
  private final List<String> invalidExamples = new ArrayList<>();
  private final LongHashSet approvingEpochs = new LongHashSet();

  /** Sampled after each second. Empty in a report that is read from histories. */
  private final List<HostCpuTimes> hostCpuTimes = new ArrayList<>();

  private long invalidCount;

  LoadReport(long startUs, int warmUpSeconds) {
    this.timeline = new Timeline(startUs);
    this.warmUpSeconds = warmUpSeconds;
  }

  /** Recomputes the report from the histories of one or more simultaneous runs. */
  public static LoadReport readHistories(List<Path> files, int warmUpSeconds) throws IOException {
    LongSummaryStatistics submissionTimes = new LongSummaryStatistics();
    for (Path file : files) {
      HistoryReader.readExchanges(
          file, exchange -> submissionTimes.accept(exchange.getSubmittedAtUs()));
    }
    LoadReport report = new LoadReport(submissionTimes.getMin(), warmUpSeconds);
    for (Path file : files) {
      HistoryReader.readExchanges(file, report::addExchange);
    }
    return report;
  }

  void addExchange(Exchange exchange) {
    timeline.addExchange(exchange);
    if (exchange.getResult() == Result.APPROVED) {
      approvingEpochs.add(exchange.getEpoch());
    }
    if (exchange.getResult() == Result.INVALID && invalidCount++ < MAX_EXAMPLE_COUNT) {
      invalidExamples.add("key " + exchange.getIdempotencyKey() + ": " + exchange.getError());
    }
  }

  void addHostCpuTimes(HostCpuTimes times) {
    hostCpuTimes.add(times);
  }

  public Timeline getTimeline() {
    return timeline;
  }

  public int getWarmUpSeconds() {
    return warmUpSeconds;
  }

  /** Returns the exchanges of the operations that were submitted after the warm-up. */
  public Tally getTotals() {
    return timeline.sumBySubmission(warmUpSeconds, Integer.MAX_VALUE);
  }

  /** See {@link Timeline#getTakeoverGap}. */
  public Optional<Duration> getTakeoverGap(long faultAtMs) {
    return timeline.getTakeoverGap(faultAtMs);
  }

  /** Returns the number of operations that had no final response when the run ended. */
  public long getUnresolvedCount() {
    return timeline.getOpenOperationCount();
  }

  /** Returns whether every response was valid and every payment has a final response. */
  public boolean isCorrect() {
    return invalidCount == 0 && getUnresolvedCount() == 0;
  }

  /** Throws, with examples, unless the run {@link #isCorrect}. */
  public void requireCorrect() {
    if (!isCorrect()) {
      throw new OperationException(
          invalidCount
              + " responses were invalid and "
              + getUnresolvedCount()
              + " operations stayed unresolved"
              + invalidExamples.stream()
                  .map(example -> "\n  " + example)
                  .collect(Collectors.joining()));
    }
  }

  /** Returns the number of requests that were refused, pending or unanswered, or were voided. */
  public long getMissCount() {
    Tally totals = getTotals();
    return totals.getResponseCount(Result.REFUSED)
        + totals.getResponseCount(Result.PENDING)
        + totals.getResponseCount(Result.NO_RESPONSE)
        + totals.getOutcomeCount(Result.FAILED);
  }

  /** Returns the figures by name, in print order. */
  public Map<String, Object> getFigures() {
    Tally totals = getTotals();
    int seconds = Math.max(1, timeline.getSubmissionSecondCount() - warmUpSeconds);
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("measured_seconds", seconds);
    figures.put("submitted_payments", totals.getSubmittedCount());
    figures.put("served_per_second", totals.getServedCount() / seconds);
    figures.put("approved_payments", totals.getOutcomeCount(Result.APPROVED));
    figures.put("declined_payments", totals.getOutcomeCount(Result.DECLINED));
    figures.put("failed_payments", totals.getOutcomeCount(Result.FAILED));
    totals.addCheckoutFigures(figures, (double) totals.getSubmittedCount() / seconds);
    figures.put("follow_up_operations", totals.getFollowUpCount());
    figures.put("unresolved_operations", getUnresolvedCount());
    figures.put("requests", totals.getRequestCount());
    figures.put("pending_responses", totals.getResponseCount(Result.PENDING));
    figures.put("refused_requests", totals.getResponseCount(Result.REFUSED));
    figures.put("unanswered_requests", totals.getResponseCount(Result.NO_RESPONSE));
    totals.addErrorFigures(figures);
    figures.put("outcome_checks", totals.getOutcomeCheckCount());
    figures.put("invalid_responses", invalidCount);
    figures.put("takeovers", Math.max(0, approvingEpochs.size() - 1));
    figures.put("added_latency_p50_ms", totals.getAddedLatencyMs(50));
    figures.put("added_latency_p99_ms", totals.getAddedLatencyMs(99));
    figures.put("added_latency_p999_ms", totals.getAddedLatencyMs(99.9));
    figures.put("added_latency_max_ms", totals.getAddedLatencyMs(100));
    figures.put("scheduling_lag_p99_ms", totals.getSchedulingLagMs(99));
    figures.put("scheduling_lag_max_ms", totals.getSchedulingLagMs(100));
    timeline.getConnections().addFigures(figures, warmUpSeconds, warmUpSeconds + seconds);
    figures.put("connect_time_p50_ms", totals.getConnectTimeMs(50));
    figures.put("connect_time_p99_ms", totals.getConnectTimeMs(99));
    addHostFigures(figures, warmUpSeconds + seconds);
    return figures;
  }

  private void addHostFigures(Map<String, Object> figures, int endSecond) {
    int firstIndex = Math.max(0, warmUpSeconds - 1);
    int lastIndex = Math.min(endSecond, hostCpuTimes.size()) - 1;
    if (lastIndex <= firstIndex) {
      return;
    }
    HostCpuTimes first = hostCpuTimes.get(firstIndex);
    HostCpuTimes last = hostCpuTimes.get(lastIndex);
    double maxStolenPercent = 0;
    double minIdlePercent = 100;
    for (int index = firstIndex; index < lastIndex; index++) {
      HostCpuTimes start = hostCpuTimes.get(index);
      HostCpuTimes end = hostCpuTimes.get(index + 1);
      if (end.totalTicks() > start.totalTicks()) {
        maxStolenPercent = Math.max(maxStolenPercent, end.getStolenPercentSince(start));
        minIdlePercent = Math.min(minIdlePercent, end.getIdlePercentSince(start));
      }
    }
    figures.put("host_stolen_percent", last.getStolenPercentSince(first));
    figures.put("host_stolen_percent_max", maxStolenPercent);
    figures.put("host_idle_percent", last.getIdlePercentSince(first));
    figures.put("host_idle_percent_min", minIdlePercent);
  }

  /** Returns the takeover gap and the longest wait in it, in the form of {@link #getFigures}. */
  public Map<String, Object> getTakeoverGapFigures(long faultAtMs) {
    Optional<Duration> gap = getTakeoverGap(faultAtMs);
    Duration period = gap.orElse(Duration.ofSeconds(timeline.getSubmissionSecondCount()));
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("takeover_gap_ms", gap.<Object>map(Duration::toMillis).orElse("not recovered"));
    figures.put("longest_wait_in_gap_ms", timeline.getLongestWait(faultAtMs, period).toMillis());
    return figures;
  }

  /** Returns {@code part} as a percentage with two decimals, or 0 if {@code whole} is 0. */
  public static double computePercent(long part, long whole) {
    return whole == 0 ? 0 : Math.round(10_000.0 * part / whole) / 100.0;
  }

  /** Returns one figure a line, then examples of invalid responses. */
  public String format() {
    StringBuilder text = new StringBuilder(formatFigures(getFigures()));
    invalidExamples.forEach(example -> text.append("invalid: ").append(example).append('\n'));
    return text.toString();
  }

  /** Returns {@code figures} as aligned lines of name and value, with one for each list item. */
  public static String formatFigures(Map<String, Object> figures) {
    int width = figures.keySet().stream().mapToInt(String::length).max().orElse(1);
    StringBuilder text = new StringBuilder();
    figures.forEach((name, value) -> {
      for (Object item : value instanceof List<?> items ? items : List.of(value)) {
        text.append(String.format(Locale.ROOT, "%-" + width + "s  %s\n", name, item));
      }
    });
    return text.toString();
  }
}
