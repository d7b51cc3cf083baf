package dev.lantern.sandbox.scenario;

import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.load.LoadReport;
import dev.lantern.sandbox.load.LoadRun;
import dev.lantern.sandbox.load.LoadTarget;
import dev.lantern.sandbox.verify.VerificationInputs;
import dev.lantern.sandbox.verify.VerificationReport;
import dev.lantern.sandbox.verify.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/** Faults under load, then settlement and a check of every promise: the frame of each fault run. */
public final class Scenario implements AutoCloseable {
  /** The brief's limit for a takeover. */
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration REPAIR_TIMEOUT = Duration.ofMinutes(5);

  /** What the merchants saw, and the checker's verdict. */
  public record Outcome(Path historyFile, LoadReport load, VerificationReport verification) {
    /** Throws, with the cause, if an answer was wrong or a promise was broken. */
    public void requirePassed() {
      load.requireCorrect();
      verification.requirePassed();
    }
  }

  private final SandboxCluster cluster;
  private final Consumer<String> progress;
  private final Path historyFile;
  private final LoadRun load;

  /** Starts the load, which runs until {@link #finish} or the end of its duration. */
  public Scenario(SandboxCluster cluster, LoadProfile profile, Consumer<String> progress)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    this.progress = progress;
    this.historyFile = cluster.getDirectory().root().resolve("scenario.history");
    this.load =
        LoadRun.start(
            LoadTarget.readClusterDirectory(cluster.getDirectory().root(), profile),
            profile,
            historyFile,
            second -> progress.accept(second.format()));
  }

  /** Returns when the load's warm-up has been over for {@code duration}. */
  public void waitAfterWarmUp(Duration duration) throws InterruptedException {
    long endMs = load.getMeasurementStartMs() + duration.toMillis();
    Thread.sleep(Math.max(0, endMs - System.currentTimeMillis()));
  }

  /** Returns the words of {@code fault}. */
  public static List<String> splitFault(String fault) {
    return List.of(fault.strip().split(" +", -1));
  }

  /** Injects {@code fault}, spelled as for {@code lantern dev fault}. */
  public FaultRecord injectFault(String fault) throws IOException {
    progress.accept("==> lantern dev fault " + fault);
    return cluster.injectFault(splitFault(fault));
  }

  /** Waits until every shard serves from {@code site}. */
  public ClusterHealth waitUntilServingFrom(String site) {
    return cluster.waitForHealth(
        "site " + site + " serves", TAKEOVER_TIMEOUT, health -> health.isServingFrom(site));
  }

  /** Waits until every node works and every shard has all its replicas. */
  public ClusterHealth waitUntilHealthy() {
    cluster.waitUntilGatewaysReady();
    ClusterHealth health =
        cluster.waitForHealth("every replica is in sync", REPAIR_TIMEOUT, ClusterHealth::isHealthy);
    progress.accept(
        "==> Fully replicated; site "
            + health.activeSite()
            + " is active in epoch "
            + health.epoch());
    return health;
  }

  /** Stops the load, follows every payment to its end, settles, and checks the records. */
  public Outcome finish() throws IOException, InterruptedException {
    progress.accept("==> Waiting until every payment has its final answer");
    load.stopSubmitting();
    LoadReport report = load.awaitCompletion();
    progress.accept("==> lantern settlement close");
    cluster.runCommand("settlement", "close").requireSuccess();
    progress.accept("==> Checking the merchants' history, the acquirers' records and the ledger");
    VerificationInputs inputs =
        VerificationInputs.fromSandbox(
            cluster.getDirectory().root(), List.of(historyFile), /* isSettled= */ true);
    return new Outcome(historyFile, report, Verifier.verify(inputs));
  }

  @Override
  public void close() throws IOException {
    load.close();
  }
}
