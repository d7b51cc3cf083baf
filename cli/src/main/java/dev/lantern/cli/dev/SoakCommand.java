package dev.lantern.cli.dev;

import dev.lantern.sandbox.cluster.ClusterSettingsOptions;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.scenario.FaultSchedule;
import dev.lantern.sandbox.scenario.FaultSchedule.Fault;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.scenario.TemporaryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "soak",
    sortOptions = false,
    description = {
      "Start a cluster, inject random faults under load, settle, and check every promise.",
      "Exits with 0 only if all promises hold and the cluster repaired itself after each fault."
    })
final class SoakCommand implements Callable<Integer> {
  private static final Duration TIME_BETWEEN_EPISODES = Duration.ofSeconds(3);

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      description = "A new directory, which keeps the logs, the history and faults.jsonl.")
  private Path directory = Path.of("");

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the faults. Default: random.")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000);

  @Mixin
  private LoadProfile profile =
      new LoadProfile()
          .withClient(LoadProfile.Client.POOLED)
          .withRate(1_000)
          .withWarmUp(Duration.ofSeconds(20))
          .withDuration(Duration.ofMinutes(5))
          .withProbeRate(10);

  @Mixin
  private ClusterSettingsOptions settings =
      ClusterSettingsOptions.parseArguments("--merchants=40000");

  @Override
  public Integer call() throws IOException, InterruptedException {
    profile.validate();
    System.out.println("Seed " + seed);
    try (TemporaryCluster temporary = TemporaryCluster.prepare(directory, settings)) {
      SandboxCluster cluster = temporary.getCluster();
      cluster.start(DevCommand::printProgress);
      FaultSchedule schedule =
          new FaultSchedule(
              seed, cluster.getManifest().nodes(), cluster.getSettings().machineFaults());
      try (Scenario scenario = new Scenario(cluster, profile, DevCommand::printProgress)) {
        scenario.waitAfterWarmUp(Duration.ZERO);
        long endNanos = System.nanoTime() + profile.getDuration().toNanos();
        int episodeCount = 0;
        for (; System.nanoTime() - endNanos < 0; episodeCount++) {
          runEpisode(scenario, schedule.drawEpisode());
        }
        Scenario.Outcome outcome = scenario.finish();
        System.out.println(episodeCount + " fault episodes");
        System.out.print(outcome.load().format() + outcome.verification().format());
        outcome.requirePassed();
      }
    }
    return 0;
  }

  private static void runEpisode(Scenario scenario, List<Fault> faults)
      throws IOException, InterruptedException {
    for (Fault fault : faults) {
      scenario.injectFault(fault.injection());
      Thread.sleep(fault.duration());
    }
    for (Fault fault : faults.reversed()) {
      for (String repair : fault.repairs()) {
        scenario.injectFault(repair);
      }
    }
    scenario.waitUntilHealthy();
    Thread.sleep(TIME_BETWEEN_EPISODES);
  }
}
