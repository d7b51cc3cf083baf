package dev.lantern.sandbox.bench;

import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.cluster.Polling;
import dev.lantern.sandbox.cluster.SandboxCluster;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import tools.jackson.databind.JsonNode;

/**
 * Measures everything that could grow with the ledger, on a cluster that began with a generated
 * one.
 */
public final class LedgerBenchmark {
  private static final String STORE = "b-store-1";
  private static final Duration TIMEOUT = Duration.ofMinutes(30);
  private static final Duration EXPORTED_PERIOD = Duration.ofMinutes(10);
  private static final int REPLAY_COUNT = 500;

  private final BenchmarkRun run;
  private final SandboxCluster cluster;
  private final Map<String, Object> figures = new LinkedHashMap<>();

  private LedgerBenchmark(BenchmarkRun run) {
    this.run = run;
    this.cluster = run.cluster();
  }

  public static BenchmarkResult run(BenchmarkRun run) throws IOException, InterruptedException {
    return new LedgerBenchmark(run).measureCluster();
  }

  private BenchmarkResult measureCluster() throws IOException, InterruptedException {
    addFigure("ledger_size", cluster.getSettings().ledgerSize());
    addFigure("store_disk_mb", listStoreFiles().stream().mapToLong(File::length).sum() >> 20);
    evictPageCache();
    BenchmarkResult load = ThroughputBenchmark.run(run);
    for (String name :
        List.of("added_latency_p50_ms", "added_latency_p99_ms", "added_latency_p999_ms")) {
      addFigure(name, Objects.requireNonNull(load.figures().get(name)));
    }
    evictPageCache();
    JsonNode replay =
        Json.MAPPER.readTree(
            runCommand(
                "dev",
                "replay-keys",
                "--url=" + cluster.getManifest().url(),
                "--count=" + REPLAY_COUNT));
    addFigure("old_key_p50_ms", replay.required("p50_ms").asDouble());
    addFigure("old_key_p99_ms", replay.required("p99_ms").asDouble());
    measureCommands();
    measureStart();
    measureRebuild();
    return new BenchmarkResult(figures, load.loads(), load.verification());
  }

  private void measureCommands() {
    long startNanos = System.nanoTime();
    JsonNode check =
        Json.MAPPER.readTree(
            runCommand(
                "ledger",
                "check",
                "--json",
                "--parallel-shards=" + cluster.getSettings().shardCount()));
    addDuration("check_s", startNanos);
    addFigure(
        "check_read_records",
        check.findValues("read_record_count").stream().mapToLong(JsonNode::asLong).sum());

    Instant from = Instant.now().minus(Duration.ofHours(12));
    startNanos = System.nanoTime();
    String rows =
        runCommand("ledger", "export", "--from=" + from, "--to=" + from.plus(EXPORTED_PERIOD));
    addDuration("export_10_minutes_s", startNanos);
    addFigure("export_rows", rows.lines().count());
  }

  /** The time includes the JVM's start, and the leaders' wait before they admit a store. */
  private void measureStart() throws IOException {
    killStore();
    evictPageCache();
    long startNanos = System.nanoTime();
    restartStore();
    addDuration("start_until_in_sync_s", startNanos);
  }

  private void measureRebuild() throws IOException {
    long segmentCount = countSegments();
    killStore();
    cluster.injectFault(List.of("wipe", STORE));
    long startNanos = System.nanoTime();
    restartStore();
    addDuration("rebuild_until_in_sync_s", startNanos);
    Polling.waitUntil(STORE + " has every segment", TIMEOUT, () -> countSegments() >= segmentCount);
    addDuration("rebuild_until_complete_s", startNanos);
  }

  private void killStore() throws IOException {
    cluster.injectFault(List.of("kill", STORE));
    cluster.waitForHealth(
        STORE + " has left every in-sync set",
        TIMEOUT,
        health -> health.shards().stream().noneMatch(shard -> shard.inSync().contains(STORE)));
  }

  private void restartStore() throws IOException {
    cluster.injectFault(List.of("restart", STORE));
    cluster.waitForHealth("every replica is in sync", TIMEOUT, ClusterHealth::isHealthy);
  }

  private long countSegments() {
    return listStoreFiles().stream().filter(file -> file.getName().endsWith(".segment")).count();
  }

  private List<File> listStoreFiles() {
    List<File> files =
        new ArrayList<>(
            List.of(cluster.getDirectory().getDataDirectory(STORE).resolve("shards").toFile()));
    // Files.walk would fail on a file that the store deletes meanwhile.
    for (int index = 0; index < files.size(); index++) {
      if (files.get(index).listFiles() instanceof File[] children) {
        files.addAll(List.of(children));
      }
    }
    return files;
  }

  /** Asks the kernel to drop the stores' files from its cache. A hypervisor may still hold them. */
  private void evictPageCache() {
    String script =
        "find \"$0\"/*-store-*/shards -type f -printf '%i %p\\n' | sort -un | cut -d' ' -f2-"
            + " | xargs -d '\\n' -P 16 -I{} dd if={} iflag=nocache count=0 status=none";
    // Its exit status is ignored, since a store can delete a listed file.
    Launcher.runProgram(
        List.of("sh", "-c", script, cluster.getDirectory().getDataDirectory("").toString()),
        TIMEOUT);
  }

  private String runCommand(String... arguments) {
    return cluster.runCommand(arguments).requireSuccess();
  }

  private void addDuration(String name, long startNanos) {
    addFigure(name, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) / 1000.0);
  }

  private void addFigure(String name, Object value) {
    figures.put(name, value);
    run.progress().accept(name + "=" + value);
  }
}
