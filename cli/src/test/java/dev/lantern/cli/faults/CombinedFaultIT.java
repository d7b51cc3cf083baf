package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static dev.lantern.cli.faults.FaultAssertions.readExchanges;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.ManagedProcess;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Sequences of faults (E1 to E3, R2, R4). No case limits the added latency, so none is isolated.
 */
final class CombinedFaultIT extends FaultTestBase {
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

  @Test
  void promotesTheStaleSiteFromTheTailWhenTheActiveSiteIsDestroyed() throws Exception {
    holdFault("cut-sites");
    injectFaults("kill a", "wipe a");
    getScenario().waitUntilServingFrom("b");
    Thread.sleep(FAULT_DURATION);
    assertExercised(verifyPromises(), Check.APPROVAL_SURVIVES_SITE_LOSS);
  }

  @Test
  void keepsTheWholeTailWhenEachLogReplicaFailsInTurn() throws Exception {
    holdFault("kill b");
    holdFault("kill log-replica-1");
    injectFaults("wipe log-replica-1", "restart log-replica-1");
    holdFault("kill log-replica-2");
    assertThat(getScenario().waitUntilServingFrom("a").epoch()).isEqualTo(1);
    injectFaults("cut-sites", "restart b", "kill a", "wipe a");
    getScenario().waitUntilServingFrom("b");
    Thread.sleep(FAULT_DURATION);
    assertExercised(verifyPromises(), Check.APPROVAL_SURVIVES_SITE_LOSS);
  }

  @Test
  void neverPromotesASiteThatLacksCommittedEntries() throws Exception {
    holdFault("kill b");
    injectFaults("pause log-replica-1", "pause log-replica-2", "kill a");
    FaultRecord restart = holdFault("restart b");
    Thread.sleep(FAULT_DURATION);
    FaultRecord resumption = cluster.injectFault("resume third");
    getScenario().waitUntilServingFrom("b");
    Thread.sleep(FAULT_DURATION);

    Outcome outcome = verifyPromises();
    assertExercised(outcome, Check.APPROVAL_SURVIVES_SITE_LOSS);
    assertThat(readExchanges(outcome))
        .filteredOn(exchange ->
            exchange.getReceivedAtUs() / 1000 > restart.startedAtMs()
                && exchange.getReceivedAtUs() / 1000 < resumption.startedAtMs())
        .isNotEmpty()
        .allMatch(exchange ->
            exchange.getResult() == Result.REFUSED || exchange.getResult() == Result.NO_RESPONSE);
  }
}
