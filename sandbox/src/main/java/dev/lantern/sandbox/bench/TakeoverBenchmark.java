package dev.lantern.sandbox.bench;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.load.LoadRun;
import dev.lantern.sandbox.load.Tally;
import dev.lantern.sandbox.verify.Check;
import dev.lantern.sandbox.verify.RecordSources;
import dev.lantern.sandbox.verify.VerificationReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Fails the active site under load, at the moment when the profile's retry storm begins.
 *
 * @param fault a fault of {@code lantern dev fault} that takes a site
 * @param acquirerLatencyMs a fixed latency for every acquirer, or 0 for their own distributions
 * @param timelineFile where to draw the timeline as SVG
 */
public record TakeoverBenchmark(String fault, int acquirerLatencyMs, @Nullable Path timelineFile) {
  private static final String INITIAL_ACTIVE_SITE = "a";

  public BenchmarkResult run(BenchmarkRun run) throws IOException, InterruptedException {
    List<AcquirerProfile> acquirers =
        ConfigurationFile.read(run.cluster().getDirectory().getConfigurationFile()).acquirers();
    if (acquirerLatencyMs > 0) {
      slowDownAcquirers(run, acquirers);
    }
    // The first injection loads classes for 200 ms, which would count towards the gap.
    run.cluster().injectFault(List.of("heal"));
    FaultRecord injected;
    LoadReport report;
    try (LoadRun load = run.startLoad()) {
      BenchmarkRun.sleepUntil(
          load.getMeasurementStartMs() + run.profile().getStormStart().toMillis());
      injected = run.cluster().injectFault(List.of(fault, INITIAL_ACTIVE_SITE));
      run.progress().accept("Injected " + injected.describe());
      report = load.awaitCompletion();
    }
    if (timelineFile != null) {
      Files.writeString(timelineFile, new TimelineChart(report, injected).renderSvg());
    }
    Optional<VerificationReport> verification = run.verifyPromises(List.of());
    Map<String, Object> figures = report.getFigures();
    addGapFigures(figures, run, report, injected.startedAtMs());
    figures.putAll(
        new ResolutionAnalysis(
                RecordSources.fromLedgerExport(run.getRoot()),
                RecordSources.fromAcquirerLog(run.getRoot()))
            .getFigures(injected.startedAtMs(), acquirers));
    figures.putAll(
        InDoubtCalls.computeFigures(
            RecordSources.fromLedgerExport(run.getRoot()), List.of(run.getHistoryFile())));
    verification.ifPresent(results ->
        figures.put(
            "authorizations_caused_by_retries",
            results.getResult(Check.NO_SECOND_ATTEMPT).violationCount()));
    return new BenchmarkResult(figures, List.of(report), verification);
  }

  private void slowDownAcquirers(BenchmarkRun run, List<AcquirerProfile> acquirers)
      throws IOException {
    for (AcquirerProfile acquirer : acquirers) {
      run.cluster()
          .injectFault(
              List.of(
                  "acquirer",
                  acquirer.name(),
                  "slow",
                  "--min-ms=" + acquirerLatencyMs,
                  "--max-ms=" + acquirerLatencyMs));
    }
  }

  private static void addGapFigures(
      Map<String, Object> figures, BenchmarkRun run, LoadReport report, long faultAtMs) {
    Optional<Duration> gap = report.getTakeoverGap(faultAtMs);
    figures.putAll(report.getTakeoverGapFigures(faultAtMs));
    if (gap.isPresent()) {
      long faultMs = faultAtMs - report.getTimeline().getStartMs();
      Tally stormAfterGap =
          report
              .getTimeline()
              .sumBySubmission(
                  (int) Math.ceilDiv(faultMs + gap.get().toMillis(), 1000),
                  (int) ((faultMs + run.profile().getStormDuration().toMillis()) / 1000));
      figures.put("storm_added_latency_p50_ms", stormAfterGap.getAddedLatencyMs(50));
      figures.put("storm_added_latency_p99_ms", stormAfterGap.getAddedLatencyMs(99));
    }
  }
}
