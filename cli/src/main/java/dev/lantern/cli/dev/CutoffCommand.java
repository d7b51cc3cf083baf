package dev.lantern.cli.dev;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.cluster.ClusterSettingsOptions;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.scenario.CutoffScenario;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.scenario.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cutoff",
    sortOptions = false,
    description = {
      "Start a cluster whose acquirers reject and fail calls, kill the active site under load just"
          + " before the drain, run past the scheduled cutoff, settle, and check every promise.",
      "Exits with 0 only if all promises hold. The load ends after the cutoff, whatever --duration."
    })
final class CutoffCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "A new directory, which keeps the logs, the history and faults.jsonl.")
  private Path directory = Path.of("");

  @Mixin
  private LoadProfile profile =
      new LoadProfile().withRate(1_000).withWarmUp(Duration.ofSeconds(20)).withLifecycleShare(0.04);

  @Mixin
  private ClusterSettingsOptions settings =
      ClusterSettingsOptions.parseArguments("--merchants=40000", "--acquirer-cutoff-seconds=480");

  @Override
  public Integer call() throws IOException, InterruptedException {
    profile.withDuration(Duration.ofDays(1)).validate();
    if (settings.applyToDefaults().acquirerCutoffSeconds() == 0) {
      throw new OperationException("--acquirer-cutoff-seconds must be above 0");
    }
    try (TemporaryCluster temporary = TemporaryCluster.prepare(directory, settings)) {
      SandboxCluster cluster = temporary.getCluster();
      cluster.start(DevCommand::printProgress);
      Scenario.Outcome outcome = CutoffScenario.run(cluster, profile, DevCommand::printProgress);
      System.out.print(outcome.load().format() + outcome.verification().format());
      outcome.requirePassed();
    }
    return 0;
  }
}
