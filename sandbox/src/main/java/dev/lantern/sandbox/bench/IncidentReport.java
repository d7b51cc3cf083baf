package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.load.CheckoutFailure;
import dev.lantern.sandbox.load.Tally;
import dev.lantern.sandbox.load.Timeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * The figures of the payments that were due after the warm-up, in seconds that are aligned with the
 * start of the incident. Not thread-safe.
 */
final class IncidentReport {
  /** The payments of the last seconds before an incident can still be in flight at its start. */
  private static final int IN_FLIGHT_SECONDS = 3;

  private static final int THIRD_SECOND_INDEX = 2;
  private static final int FIFTH_SECOND_INDEX = 4;

  private final long measurementStartMs;
  private final int startSecond;
  private final int endSecond;
  private final Timeline timeline;

  IncidentReport(long measurementStartMs, long incidentStartMs, Duration incidentDuration) {
    this.measurementStartMs = measurementStartMs;
    startSecond = Math.toIntExact(Math.ceilDiv(incidentStartMs - measurementStartMs, 1000));
    endSecond = startSecond + Math.toIntExact(incidentDuration.toSeconds());
    timeline = new Timeline(1000 * (incidentStartMs - 1000L * startSecond));
  }

  void addExchange(Exchange exchange) {
    if (exchange.getSubmittedAtUs() >= 1000 * measurementStartMs) {
      timeline.addExchange(exchange);
    }
  }

  /** Returns the figures in print order, with the most important last. */
  Map<String, Object> getFigures(int paymentsPerSecond) {
    Tally before = sumBaseline();
    Tally during = timeline.sumBySubmission(startSecond + THIRD_SECOND_INDEX, endSecond);
    Tally all = timeline.sumBySubmission(0, Integer.MAX_VALUE);
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("before_added_latency_p50_ms", before.getAddedLatencyMs(50));
    figures.put("before_added_latency_p99_ms", before.getAddedLatencyMs(99));
    figures.put("before_failed_checkouts", before.getFailedCheckoutCount());
    figures.put("incident_scheduling_lag_p99_ms", during.getSchedulingLagMs(99));
    figures.put("incident_added_latency_p50_ms", during.getAddedLatencyMs(50));
    figures.put("incident_added_latency_p99_ms", during.getAddedLatencyMs(99));
    figures.put(
        "incident_added_latency_p99_from_fifth_second_ms",
        timeline
            .sumBySubmission(startSecond + FIFTH_SECOND_INDEX, endSecond)
            .getAddedLatencyMs(99));
    figures.put("longest_added_wait_ms", all.getLongestAddedWaitMs());
    all.addCheckoutFigures(figures, paymentsPerSecond);
    return figures;
  }

  /** Returns the reasons why the figures may not be the incident's own. */
  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    long earlyCount = sumBaseline().getFailedCheckoutCount();
    if (earlyCount > 0) {
      warnings.add(earlyCount + " checkouts failed before the incident");
    }
    long generatorCount =
        timeline
            .sumBySubmission(0, Integer.MAX_VALUE)
            .getFailedCheckoutCount(CheckoutFailure.GENERATOR);
    if (generatorCount > 0) {
      warnings.add(
          generatorCount
              + " checkouts failed at the load generator's own limits; raise --processes or lower --rate");
    }
    return warnings;
  }

  /** Returns a row for the payments of each second. The incident starts with second 0. */
  List<Map<String, Object>> getTimelineRows(NavigableMap<Long, ClusterHealth> healthByTimeMs) {
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int second = 0; second < timeline.getSubmissionSecondCount(); second++) {
      Tally tally = timeline.sumBySubmission(second, second + 1);
      ClusterMoves moves =
          ClusterMoves.count(
              healthByTimeMs.headMap(timeline.getStartMs() + 1000L * (second + 1)).values());
      Map<String, Object> row = new LinkedHashMap<>();
      row.put("second", second - startSecond);
      row.put("submitted", tally.getSubmittedCount());
      row.put("failed_checkouts", tally.getFailedCheckoutCount());
      row.put("added_p50_ms", tally.getAddedLatencyMs(50));
      row.put("added_p99_ms", tally.getAddedLatencyMs(99));
      row.put("scheduling_lag_p99_ms", tally.getSchedulingLagMs(99));
      row.put("epoch_moves", moves.epochMoveCount());
      row.put("leader_moves", moves.leaderMoveCount());
      rows.add(row);
    }
    return rows;
  }

  private Tally sumBaseline() {
    return timeline.sumBySubmission(0, startSecond - IN_FLIGHT_SECONDS);
  }
}
