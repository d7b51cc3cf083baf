package dev.lantern.sandbox.scenario;

import dev.lantern.common.Json;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.sandbox.cluster.SandboxCluster;
import dev.lantern.sandbox.load.LoadProfile;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.databind.JsonNode;

/** The main job across a takeover and a scheduled cutoff, with acquirers that refuse calls. */
public final class CutoffScenario {
  private static final Duration FAULTS_BEFORE_DRAIN = Duration.ofSeconds(25);
  private static final Duration KILL_BEFORE_DRAIN = Duration.ofSeconds(10);
  private static final Duration LOAD_AFTER_CUTOFF = Duration.ofSeconds(20);
  private static final Duration DUPLICATION_TIME = Duration.ofSeconds(1);

  /** At 12,000 payments a second, these take about a third of the acquirers' recovery limits. */
  private static final List<String> FAULTS =
      List.of(
          "acquirer all reject --calls capture,refund,inquire,reverse --percent 3 --permanent",
          "acquirer all server-error --calls authorize --percent 0.5",
          "acquirer all reject --calls authorize --percent 0.2",
          "acquirer all partial-approval --percent 0.2",
          "acquirer all server-error --percent 5 --calls capture,refund,inquire,reverse,"
              + "list-transactions,upload-batch-part,close-batch,inquire-batch,list-settled",
          "cut-link b-gateway-1 acquirer-e");

  private CutoffScenario() {}

  /** Requires a started cluster whose acquirers share one cutoff. */
  public static Scenario.Outcome run(
      SandboxCluster cluster, LoadProfile profile, Consumer<String> progress)
      throws IOException, InterruptedException {
    Instant cutoff = Instant.parse(readAcquirers(cluster).get(0).path("next_cutoff").asString());
    AcquirerProfile acquirer =
        ConfigurationFile.read(cluster.getDirectory().getConfigurationFile())
            .acquirers()
            .getFirst();
    Instant drain = cutoff.minusMillis(acquirer.settlement().drainMarginMs());
    try (Scenario scenario = new Scenario(cluster, profile, progress)) {
      scenario.waitAfterWarmUp(Duration.ZERO);
      Duration timeToFaults = Duration.between(Instant.now(), drain.minus(FAULTS_BEFORE_DRAIN));
      if (timeToFaults.isNegative() || timeToFaults.toHours() > 12) {
        throw new OperationException(
            "The warm-up ended too late for the drain at "
                + drain
                + "; raise --acquirer-cutoff-seconds");
      }
      Thread.sleep(timeToFaults);
      scenario.injectFault("acquirer e duplicate-requests");
      Thread.sleep(DUPLICATION_TIME);
      scenario.injectFault("acquirer e normal");
      for (String fault : FAULTS) {
        scenario.injectFault(fault);
      }
      sleepUntil(drain.minus(KILL_BEFORE_DRAIN));
      scenario.injectFault("kill a");
      scenario.waitUntilServingFrom("b");
      sleepUntil(cutoff.plus(LOAD_AFTER_CUTOFF));
      requireSubmittedBatches(cluster);
      scenario.injectFault("acquirer all normal");
      return scenario.finish();
    }
  }

  private static void requireSubmittedBatches(SandboxCluster cluster) {
    for (JsonNode acquirer : readAcquirers(cluster)) {
      JsonNode batch = acquirer.path("batch");
      if (batch.path("id").asLong() == 1 && !batch.path("stage").asString().equals("submitted")) {
        throw new OperationException("A batch has missed its cutoff: " + acquirer);
      }
    }
  }

  private static JsonNode readAcquirers(SandboxCluster cluster) {
    String status = cluster.runCommand("settlement", "status", "--json").requireSuccess();
    return Json.MAPPER.readTree(status).required("acquirers");
  }

  private static void sleepUntil(Instant time) throws InterruptedException {
    Thread.sleep(Duration.between(Instant.now(), time));
  }
}
