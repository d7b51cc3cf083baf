package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.load.LoadRun;
import dev.lantern.sandbox.load.LoadTarget;
import dev.lantern.sandbox.verify.VerificationInputs;
import dev.lantern.sandbox.verify.VerificationReport;
import dev.lantern.sandbox.verify.Verifier;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The steps that all benchmarks share, on a running cluster.
 *
 * @param checks what follows the check of each response
 */
public record BenchmarkRun(
    SandboxCluster cluster, LoadProfile profile, Checks checks, Consumer<String> progress) {

  /**
   * Once an address has 14,000 connections to one port, Linux scans half of the port range in each
   * further connect (journal/pooled-load.md).
   */
  private static final List<InetAddress> POOL_SOURCE_ADDRESSES =
      IntStream.rangeClosed(1, 16)
          .mapToObj(index -> InetAddress.ofLiteral("127.0.1." + index))
          .toList();

  /** How far the records are checked after the run. */
  public enum Checks {
    /** Not at all. */
    RESPONSES,
    /** Against the ledger and the acquirers' records, with settlement still open. */
    LEDGER,
    /** After closing settlement. */
    SETTLEMENT
  }

  LoadRun startLoad() throws IOException, InterruptedException {
    return startLoad(readTarget(profile));
  }

  LoadRun startLoad(LoadTarget target) throws IOException, InterruptedException {
    return LoadRun.start(
        target, profile, getHistoryFile(), second -> progress.accept(second.format()));
  }

  LoadTarget readTarget(LoadProfile loadProfile) throws IOException {
    LoadTarget target = LoadTarget.readClusterDirectory(getRoot(), loadProfile);
    return loadProfile.isPooled() ? target.withSourceAddresses(POOL_SOURCE_ADDRESSES) : target;
  }

  /** Checks this run's history together with {@code otherHistoryFiles}. */
  Optional<VerificationReport> verifyPromises(List<Path> otherHistoryFiles)
      throws IOException, InterruptedException {
    if (checks == Checks.RESPONSES) {
      return Optional.empty();
    }
    boolean shouldSettle = checks == Checks.SETTLEMENT;
    if (shouldSettle) {
      progress.accept("Closing settlement");
      cluster.runCommand("settlement", "close").requireSuccess();
    }
    progress.accept("Checking the promises");
    List<Path> historyFiles =
        Stream.concat(Stream.of(getHistoryFile()), otherHistoryFiles.stream()).toList();
    return Optional.of(
        Verifier.verify(VerificationInputs.fromSandbox(getRoot(), historyFiles, shouldSettle)));
  }

  Path getRoot() {
    return cluster.getDirectory().root();
  }

  static void sleepUntil(long unixTimeMs) throws InterruptedException {
    Thread.sleep(Math.max(0, unixTimeMs - System.currentTimeMillis()));
  }

  Path getHistoryFile() {
    return getRoot().resolve("benchmark.history");
  }
}
