package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.cluster.HealthRecorder;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.load.LoadRun;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.verify.RecordSources;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Runs one {@link Incident} for the profile's duration, and counts the failed checkouts. */
public final class IncidentBenchmark {
  /** Measured load before the incident. */
  static final Duration BASELINE_DURATION = Duration.ofSeconds(8);

  /** Measured load after the repair. */
  static final Duration RECOVERY_DURATION = Duration.ofSeconds(7);

  /** The load is stopped explicitly, since injections and repairs take a varying time. */
  private static final Duration MAX_LOAD_DURATION = Duration.ofDays(1);

  /** Earlier payments keep their {@code Server-Timing}, which bounds the heap of a long run. */
  private static final Duration ACQUIRER_RECORD_LOOKBACK = Duration.ofMinutes(3);

  private static final Duration TAKEOVER_PERIOD = Duration.ofSeconds(15);
  private static final Duration SITE_DOWNTIME = Duration.ofSeconds(4);

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(30);

  private final Incident incident;
  private final IncidentOptions options;
  private final BenchmarkRun run;
  private final SandboxCluster cluster;
  private final Duration duration;
  private final @Nullable HeavyMerchant heavyMerchant;
  private final List<String> injectedFaults = new ArrayList<>();
  private final Map<String, Object> cpuFigures = new LinkedHashMap<>();
  private long measurementStartMs;
  private long incidentStartMs;

  public IncidentBenchmark(Incident incident, IncidentOptions options, BenchmarkRun run)
      throws IOException {
    this.incident = incident;
    this.options = options;
    this.run = run;
    cluster = run.cluster();
    duration = run.profile().getDuration();
    heavyMerchant =
        incident == Incident.HEAVY_MERCHANT ? new HeavyMerchant(run, options, duration) : null;
  }

  public BenchmarkResult run() throws IOException, InterruptedException {
    planFaults()
        .injections()
        .forEach(fault -> cluster.checkFaultSyntax(Scenario.splitFault(fault)));
    // The first injection loads classes for 200 ms, which would count as part of the incident.
    cluster.injectFault(List.of("heal"));
    run.profile().withDuration(MAX_LOAD_DURATION);
    List<LoadReport> reports = new ArrayList<>();
    NavigableMap<Long, ClusterHealth> health;
    try (HealthRecorder recorder = new HealthRecorder(cluster.getDirectory());
        LoadRun load =
            heavyMerchant == null
                ? run.startLoad()
                : run.startLoad(heavyMerchant.createOthersTarget())) {
      measurementStartMs = load.getMeasurementStartMs();
      long baselineEndMs = measurementStartMs + BASELINE_DURATION.toMillis();
      try (LoadRun heavyLoad =
          heavyMerchant == null ? null : heavyMerchant.startLoad(baselineEndMs)) {
        runIncident(load, baselineEndMs);
        health = recorder.getSamples().tailMap(measurementStartMs, true);
        reports.add(load.awaitCompletion());
        if (heavyLoad != null) {
          reports.add(heavyLoad.awaitCompletion());
        }
      }
    }
    List<Path> otherHistories =
        heavyMerchant == null ? List.of() : List.of(heavyMerchant.getHistoryFile());
    return new BenchmarkResult(
        computeFigures(reports, health), reports, run.verifyPromises(otherHistories));
  }

  private void runIncident(LoadRun load, long baselineEndMs)
      throws IOException, InterruptedException {
    BenchmarkRun.sleepUntil(measurementStartMs);
    IncidentFaults faults = planFaults();
    String initialSite = String.valueOf(waitForService().activeSite());
    measureCpu("before", load, baselineEndMs);
    if (!faults.preparations().isEmpty()) {
      injectFaults(faults.preparations());
      Thread.sleep(options.getAbsence());
    }
    List<FaultRecord> injected = injectFaults(faults.injections());
    incidentStartMs = injected.isEmpty() ? baselineEndMs : getStartMs(injected.getFirst());
    if (incident == Incident.REPEATED_TAKEOVERS) {
      repeatTakeovers(initialSite);
    }
    measureCpu("incident", load, incidentStartMs + duration.toMillis());
    injectFaults(faults.repairs());
    Thread.sleep(RECOVERY_DURATION);
    load.stopSubmitting();
  }

  /** Restarts each killed site after its takeover, and kills the other one when that is due. */
  private void repeatTakeovers(String firstKilledSite) throws IOException, InterruptedException {
    String killedSite = firstKilledSite;
    for (long offsetMs = TAKEOVER_PERIOD.toMillis();
        offsetMs < duration.toMillis();
        offsetMs += TAKEOVER_PERIOD.toMillis()) {
      BenchmarkRun.sleepUntil(
          incidentStartMs + offsetMs - TAKEOVER_PERIOD.minus(SITE_DOWNTIME).toMillis());
      injectFaults(List.of("restart " + killedSite));
      BenchmarkRun.sleepUntil(incidentStartMs + offsetMs);
      killedSite = String.valueOf(waitForService().activeSite());
      injectFaults(List.of("kill " + killedSite));
    }
  }

  /** A throttle's first stall follows the start of its process. Other faults begin at once. */
  private static long getStartMs(FaultRecord fault) {
    return fault.fault().equals("throttle") ? fault.inForceAtMs() : fault.startedAtMs();
  }

  private IncidentFaults planFaults() {
    return IncidentFaults.plan(incident, options, cluster.getManifest(), waitForService());
  }

  private ClusterHealth waitForService() {
    return cluster.waitForHealth("a site serves", STATUS_TIMEOUT, ClusterHealth::serving);
  }

  private List<FaultRecord> injectFaults(List<String> faults) throws IOException {
    List<FaultRecord> records = new ArrayList<>();
    for (String fault : faults) {
      records.add(cluster.injectFault(Scenario.splitFault(fault)));
      injectedFaults.add(fault);
      run.progress().accept("Injected " + fault);
    }
    return records;
  }

  /** Waits until Unix time {@code endMs}, and records the cores that each role used meanwhile. */
  private void measureCpu(String phase, LoadRun load, long endMs) throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, Long> startCpuNanos = ResourceUsage.measureCpuNanos(cluster.getManifest(), load);
    BenchmarkRun.sleepUntil(endMs);
    Map<String, Long> endCpuNanos = ResourceUsage.measureCpuNanos(cluster.getManifest(), load);
    long elapsedNanos = System.nanoTime() - startNanos;
    Map<String, Double> cores = new LinkedHashMap<>();
    endCpuNanos.forEach((group, nanos) -> {
      // A process that exits takes its time out of its group's sum.
      long usedNanos = Math.max(0, nanos - startCpuNanos.getOrDefault(group, 0L));
      cores.put(group, Math.round(100.0 * usedNanos / elapsedNanos) / 100.0);
    });
    cpuFigures.put(phase + "_cpu_cores", cores);
  }

  private Map<String, Object> computeFigures(
      List<LoadReport> reports, NavigableMap<Long, ClusterHealth> health) throws IOException {
    boolean hasRecords = run.checks() != BenchmarkRun.Checks.RESPONSES;
    IncidentReport report = readHistory(hasRecords);
    Map<String, Object> loadFigures = reports.getFirst().getFigures();
    SequencedMap<String, Object> figures = new LinkedHashMap<>();
    figures.put("timeline", report.getTimelineRows(health));
    figures.putAll(loadFigures);
    figures.putAll(cpuFigures);
    figures.put("incident", incident.toString());
    figures.put("rate", run.profile().getRate());
    figures.put("incident_seconds", duration.toSeconds());
    figures.put("faults", String.join("; ", injectedFaults));
    figures.put("witness_layout", cluster.getSettings().witnessLayout().toString());
    figures.put("relays", cluster.getSettings().relayCount());
    figures.put("acquirer_time_source", hasRecords ? "acquirer_records" : "server_timing");
    ClusterMoves moves = ClusterMoves.count(health.values());
    figures.put("epoch_moves", moves.epochMoveCount());
    figures.put("leader_moves", moves.leaderMoveCount());
    figures.put("in_sync_changes", moves.inSyncChangeCount());
    if (hasRecords) {
      figures.putAll(
          InquiryAnalysis.computeFigures(
              RecordSources.fromLedgerExport(run.getRoot()),
              RecordSources.fromAcquirerLog(run.getRoot())));
    }
    if (heavyMerchant != null) {
      figures.putAll(heavyMerchant.getFigures(reports.getLast()));
    }
    figures.put(
        "failed_checkout_seconds_by_server_timing", loadFigures.get("failed_checkout_seconds"));
    report.getFigures(run.profile().getRate()).forEach(figures::putLast);
    report.listWarnings().forEach(warning -> run.progress().accept("Warning: " + warning));
    return figures;
  }

  private IncidentReport readHistory(boolean hasRecords) throws IOException {
    UnaryOperator<Exchange> correction = UnaryOperator.identity();
    if (hasRecords) {
      run.progress().accept("Reading the acquirers' response times");
      correction =
          new AcquirerTimes(
                  RecordSources.fromAcquirerLog(run.getRoot()),
                  RecordSources.fromLedgerExport(run.getRoot()),
                  Math.max(
                      measurementStartMs, incidentStartMs - ACQUIRER_RECORD_LOOKBACK.toMillis()))
              ::replaceAcquirerTime;
    }
    return readHistory(correction);
  }

  private IncidentReport readHistory(UnaryOperator<Exchange> correction) throws IOException {
    IncidentReport report = new IncidentReport(measurementStartMs, incidentStartMs, duration);
    HistoryReader.readExchanges(
        run.getHistoryFile(), exchange -> report.addExchange(correction.apply(exchange)));
    return report;
  }
}
