package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.ManagedProcess;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A dead or partly dead site loses the epoch, and returns as the standby (E1 to E3). */
@Isolated("Its latency limits would also measure the CPU demand of other tests' clusters")
final class TakeoverIT extends FaultTestBase {
  @ParameterizedTest
  @CsvSource({
    "kill a, restart a",
    "pause a, resume a",
    "cut-database a, heal",
    "cut-ingress a, heal",
    "cut-acquirers a, heal",
    "cut-acquirers a --deliver-on-heal, heal",
    "disk a hung, disk a normal",
    "disk a full, disk a normal; restart a"
  })
  void takesOverFromAFailedSite(String fault, String repairs) throws Exception {
    takeOverAndRepair(fault, repairs.split(";", -1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut-witness a", "cut-witness a --inbound"})
  void stopsApprovingWithinThreeSecondsOfLosingTheWitness(String fault) throws Exception {
    assertExercised(takeOverAndRepair(fault, "heal"), Check.FENCED_WITHIN_3_SECONDS);
  }

  @Test
  void takesOverWhileWallClocksAreWrongByHours() throws Exception {
    injectFaults(
        "clock a -10800", "clock b 7200", "clock witness-1 -14400", "clock witness-2 14400");
    Thread.sleep(FAULT_DURATION);
    assertThat(getScenario().waitUntilHealthy().epoch()).isEqualTo(1);
    Outcome outcome = takeOverAndRepair("cut-witness a", "heal");
    assertExercised(outcome, Check.FENCED_WITHIN_3_SECONDS);
    assertThat(outcome.load().getTotals().getOutcomeCount(Result.APPROVED))
        .isGreaterThan(outcome.load().getTotals().getSubmittedCount() * 8 / 10);
  }

  @Test
  void takesOverAgainWhileTheFirstTakeoverIsBeingResolved() throws Exception {
    injectFaults("acquirer all reject-recovery", "kill a");
    getScenario().waitUntilServingFrom("b");
    repairCluster("restart a");
    long inDoubtCount =
        Json.MAPPER.readTree(cluster.runCommand("status", "--json")).get("in_doubt_count").asLong();
    assertThat(inDoubtCount).isPositive();
    injectFaults("acquirer all normal", "kill b", "wipe b");
    assertThat(getScenario().waitUntilServingFrom("a").epoch()).isEqualTo(3);
    Thread.sleep(FAULT_DURATION);
    assertExercised(verifyPromises(), Check.APPROVAL_SURVIVES_SITE_LOSS);
    StringBuilder logs = new StringBuilder();
    for (ManagedProcess node : cluster.getSandbox().findNodes("a")) {
      logs.append(Files.readString(cluster.getSandbox().getDirectory().getLogFile(node.name())));
    }
    assertThat(logs).containsPattern("\"payment_id\":\"pi_\\w{12}\".*\"epoch\":3");
  }

  @Test
  void survivesFlappingLinks() throws Exception {
    for (String cut : List.of("cut-sites", "cut-witness a", "cut-database a", "cut-witness b")) {
      for (long periodMs : List.of(200L, 500L, 1_000L, 2_000L)) {
        injectFaults(cut);
        Thread.sleep(periodMs);
        injectFaults("heal");
        Thread.sleep(periodMs / 2);
      }
    }
    getScenario().waitUntilHealthy();
    verifyPromises();
  }

  private Outcome takeOverAndRepair(String fault, String... repairs)
      throws IOException, InterruptedException {
    FaultRecord record = cluster.injectFault(fault);
    getScenario().waitUntilServingFrom("b");
    Thread.sleep(FAULT_DURATION);
    long servedUntilMs = System.currentTimeMillis();
    assertThat(repairCluster(repairs)).as("epoch, which never fails back by itself").isEqualTo(2);
    Outcome outcome = verifyPromises();
    FaultAssertions.assertServedAgain(outcome, record, servedUntilMs);
    assertExercised(outcome, Check.REFUSED_AT_MOST_30_SECONDS);
    return outcome;
  }
}
