package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.cluster.ClusterSettings;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.load.LoadRun;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** Offers a fixed rate to a healthy cluster, and measures latency and the cost of a payment. */
public final class ThroughputBenchmark {
  private ThroughputBenchmark() {}

  public static BenchmarkResult run(BenchmarkRun run) throws IOException, InterruptedException {
    ResourceUsage usageAtStart;
    ResourceUsage usageAtEnd;
    LoadReport report;
    try (LoadRun load = run.startLoad()) {
      BenchmarkRun.sleepUntil(load.getMeasurementStartMs());
      usageAtStart = ResourceUsage.measure(run.cluster().getManifest(), load);
      BenchmarkRun.sleepUntil(
          load.getMeasurementStartMs() + run.profile().getDuration().toMillis());
      usageAtEnd = ResourceUsage.measure(run.cluster().getManifest(), load);
      report = load.awaitCompletion();
    }
    ClusterSettings settings = run.cluster().getSettings();
    Map<String, Object> figures = report.getFigures();
    figures.put("site_round_trip_ms", 2 * settings.siteLatencyMs());
    figures.put("direct_links", settings.directLinks());
    figures.put("acquirer_limit_scale", settings.acquirerLimitScale());
    figures.putAll(
        usageAtEnd.getFiguresSince(
            usageAtStart,
            Math.max(1, report.getTotals().getServedCount()),
            2 * settings.replicasPerSite()));
    return new BenchmarkResult(figures, List.of(report), run.verifyPromises(List.of()));
  }
}
