package dev.lantern.cli.load;

import com.sun.management.OperatingSystemMXBean;
import dev.lantern.sandbox.bench.BenchmarkResult;
import dev.lantern.sandbox.bench.BenchmarkRun;
import dev.lantern.sandbox.cluster.ClusterSettings;
import dev.lantern.sandbox.cluster.ClusterSettingsOptions;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.scenario.TemporaryCluster;
import dev.lantern.sandbox.verify.VerificationReport;
import java.io.IOException;
import java.io.PrintWriter;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Starts a cluster, runs one benchmark on it, prints the figures and removes the cluster. */
@Command(
    showDefaultValues = true,
    sortOptions = false,
    footer = "%nExits with 1 if a response was wrong or a promise was broken.")
abstract class BenchmarkCommand implements Callable<Integer> {
  /** The peak rate for which the acquirers' own limits are specified. */
  static final int PEAK_RATE = 12_000;

  /** What an edge accepts with a limit of 20,000 open files. */
  private static final int CONNECTIONS_PER_EDGE = 16_000;

  private static final int MAX_EDGE_COUNT = 8;

  /** Payments a second for each MiB of heap (journal/gateway-cost.md). */
  private static final int RATE_PER_GATEWAY_HEAP_MB = 10;

  private static final int RATE_PER_STORE_HEAP_MB = 20;

  @Spec private CommandSpec spec;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A new directory for the cluster, which is kept. Default: a temporary one.")
  private @Nullable Path keptDirectory;

  @Option(
      names = "--check",
      paramLabel = "LEVEL",
      description =
          "responses; ledger, which adds the checks of 'lantern verify'; or settlement, which closes settlement first.")
  private BenchmarkRun.Checks checks = BenchmarkRun.Checks.LEDGER;

  @Mixin private FigureOutput output = new FigureOutput();
  @Mixin private LoadProfile profile;

  @Mixin private ClusterSettingsOptions settings;

  /** A benchmark that cuts no link sets {@code hasDirectLinks}, as a real site has no proxy. */
  BenchmarkCommand(LoadProfile defaultProfile, boolean hasDirectLinks) {
    profile = defaultProfile;
    settings =
        ClusterSettingsOptions.parseArguments(
            "--merchants=40000", "--direct-links=" + hasDirectLinks);
  }

  abstract BenchmarkResult runBenchmark(BenchmarkRun run) throws IOException, InterruptedException;

  /** Checks and completes the options before the cluster is sized. */
  void prepareOptions() {}

  /** Sets an option unless the command line does. */
  final void changeDefault(String optionName, Object value) {
    if (!spec.commandLine().getParseResult().hasMatchedOption(optionName)) {
      spec.findOption(optionName).setValue(value);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    prepareOptions();
    profile.validate();
    scaleAcquirerLimits();
    scaleEdges();
    scaleHeaps();
    PrintWriter progress = spec.commandLine().getErr();
    BenchmarkResult result;
    try (TemporaryCluster temporary = TemporaryCluster.prepare(keptDirectory, settings)) {
      SandboxCluster cluster = temporary.getCluster();
      cluster.start(progress::println);
      result = runBenchmark(new BenchmarkRun(cluster, profile, checks, progress::println));
    }
    result.verification().ifPresent(report -> progress.print(report.format()));
    progress.flush();
    output.printFigures(spec.commandLine().getOut(), result.figures());
    result.loads().forEach(LoadReport::requireCorrect);
    result.verification().ifPresent(VerificationReport::requirePassed);
    return 0;
  }

  /** Unless specified, there are enough edges for the pooled clients' connections, up to 8. */
  private void scaleEdges() {
    OptionSpec edges = spec.findOption("--edges");
    if (edges.getValue() == null && profile.isPooled()) {
      long connectionCount =
          profile.estimateConnectionCount(settings.applyToDefaults().merchantCount());
      edges.setValue(
          Math.clamp(Math.ceilDiv(connectionCount, CONNECTIONS_PER_EDGE), 2, MAX_EDGE_COUNT));
    }
  }

  /**
   * Unless specified, heaps grow with the rate, up to about 70% of the memory for all nodes. A
   * deployed node takes a quarter of its machine's.
   */
  private void scaleHeaps() {
    ClusterSettings shape = settings.applyToDefaults();
    long memoryMb =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    int gatewayAndEdgeCount = 2 * shape.gatewaysPerSite() + shape.edgeCount();
    int replicaProcessCount = 2 * shape.storesPerSite() + shape.logReplicaCount();
    growHeap(
        "--gateway-heap-mb",
        shape.gatewayHeapMb(),
        Math.min(
            profile.getRate() / RATE_PER_GATEWAY_HEAP_MB,
            memoryMb * 45 / 100 / gatewayAndEdgeCount));
    growHeap(
        "--store-heap-mb",
        shape.storeHeapMb(),
        Math.min(profile.getRate() / RATE_PER_STORE_HEAP_MB, memoryMb / 4 / replicaProcessCount));
  }

  private void growHeap(String optionName, int defaultMb, long scaledMb) {
    OptionSpec option = spec.findOption(optionName);
    if (option.getValue() == null && scaledMb > defaultMb) {
      option.setValue(Math.toIntExact(scaledMb));
    }
  }

  /** Above the peak rate, the acquirers' recovery limits grow with the load unless specified. */
  private void scaleAcquirerLimits() {
    OptionSpec scale = spec.findOption("--acquirer-limit-scale");
    if (scale.getValue() == null) {
      scale.setValue(Math.max(1, (double) profile.getRate() / PEAK_RATE));
    }
  }
}
