package dev.lantern.cli.dev;

import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.cluster.ClusterSettingsOptions;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.load.Tally;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.scenario.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code lantern demo}. */
@Command(
    name = "demo",
    sortOptions = false,
    description = {
      "Start a cluster, send payments, cut off the active site's database, take over, settle,"
          + " check every promise and clean up.",
      "Exits with 0 only if all promises hold."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final Duration WARM_UP = Duration.ofSeconds(12);
  private static final Duration TIME_BEFORE_FAULT = Duration.ofSeconds(5);
  private static final Duration TIME_AFTER_FAULT = Duration.ofSeconds(15);
  private static final int PROBES_PER_SECOND = 10;

  @Option(
      names = "--fault",
      arity = "1..*",
      paramLabel = "WORD",
      description =
          "A fault of 'lantern dev fault', such as kill a, kill b or cut-witness a. Default: cut-database a.")
  private @Nullable List<String> faultWords;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "New payments a second. Default: 50 a core, at most 2000.")
  private int rate = Math.min(2_000, 50 * Runtime.getRuntime().availableProcessors());

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "A new directory in which to keep the logs and the data.")
  private @Nullable Path keptDirectory;

  @Mixin
  private ClusterSettingsOptions settings =
      ClusterSettingsOptions.parseArguments("--merchants=1000", "--acquirer-lag-scale=0.05");

  @Override
  public Integer call() throws IOException, InterruptedException {
    String fault = faultWords == null ? "cut-database a" : String.join(" ", faultWords);
    LoadProfile profile =
        new LoadProfile()
            .withClient(LoadProfile.Client.POOLED)
            .withRate(rate)
            .withWarmUp(WARM_UP)
            .withDuration(Duration.ofHours(1))
            .withProbeRate(PROBES_PER_SECOND);
    profile.validate();

    try (TemporaryCluster temporary = TemporaryCluster.prepare(keptDirectory, settings)) {
      SandboxCluster cluster = temporary.getCluster();
      cluster.checkFaultSyntax(Scenario.splitFault(fault));
      cluster.start(DemoCommand::printStep);
      describeSetting(cluster);
      try (Scenario scenario = new Scenario(cluster, profile, DevCommand::printProgress)) {
        scenario.waitAfterWarmUp(TIME_BEFORE_FAULT);
        FaultRecord faultRecord = scenario.injectFault(fault);
        reportTakeover(cluster);
        Scenario.Outcome outcome = scenario.finish();
        printOutcome(outcome, faultRecord);
        outcome.requirePassed();
      }
    }
    return 0;
  }

  private void describeSetting(SandboxCluster cluster) {
    if (cluster.getSettings().acquirerLagScale() < 1) {
      printStep(
          String.format(
              Locale.ROOT,
              "To finish quickly, the acquirers' visibility lags and age limits are %.0f%% of the"
                  + " real ones; their response times and rate limits are real",
              100 * cluster.getSettings().acquirerLagScale()));
    }
    printStep("Site a is active. Ramping up to " + rate + " payments a second");
  }

  /** Lets the load run after the fault, and announces a new epoch as soon as it serves. */
  private static void reportTakeover(SandboxCluster cluster) throws InterruptedException {
    long endNanos = System.nanoTime() + TIME_AFTER_FAULT.toNanos();
    ClusterHealth health =
        cluster.waitForHealth(
            "a site serves",
            TIME_AFTER_FAULT.multipliedBy(2),
            polled -> polled.serving() && (polled.epoch() > 1 || System.nanoTime() - endNanos > 0));
    printStep(
        health.epoch() == 1
            ? "Site a is still active in epoch 1, and needed no takeover"
            : "Site %s took over in epoch %d: %s"
                .formatted(
                    health.activeSite(), health.epoch(), health.epochHistory().getLast().reason()));
    Thread.sleep(Duration.ofNanos(Math.max(0, endNanos - System.nanoTime())));
  }

  private static void printOutcome(Scenario.Outcome outcome, FaultRecord fault) {
    Tally totals = outcome.load().getTotals();
    System.out.printf(
        Locale.ROOT,
        "%nAfter the warm-up: %,d payments; %,d approved, %,d declined, %,d not charged.%n",
        totals.getSubmittedCount(),
        totals.getOutcomeCount(Result.APPROVED),
        totals.getOutcomeCount(Result.DECLINED),
        totals.getOutcomeCount(Result.FAILED));
    System.out.printf(
        Locale.ROOT,
        "The merchants, who never retry, saw %,d errors and %,d answers of 'pending'.%n",
        totals.getErrorCount(),
        totals.getResponseCount(Result.PENDING));
    System.out.printf(
        "From '%s' until 99%% of new payments were served with at most 500 ms added: %s.%n%n",
        fault.describe(),
        outcome
            .load()
            .getTakeoverGap(fault.startedAtMs())
            .map(gap -> String.format(Locale.ROOT, "%.1f s", gap.toMillis() / 1000.0))
            .orElse("not within this run"));
    System.out.print(outcome.verification().format());
  }

  private static void printStep(String text) {
    DevCommand.printProgress("==> " + text);
  }
}
