package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertDelayWithinLimit;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static dev.lantern.cli.faults.FaultAssertions.assertNothingInDoubt;
import static dev.lantern.cli.faults.FaultAssertions.readExchanges;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Without the standby, the log replica holds the second copy (R2, R4). */
@Isolated("Its latency limits would also measure the CPU demand of other tests' clusters")
final class StandbyLossIT extends FaultTestBase {
  @ParameterizedTest
  @CsvSource({"kill b, restart b", "cut-sites, heal", "cut-sites --from b, heal"})
  void continuesThroughTheLogReplica(String fault, String repair) throws Exception {
    FaultRecord record = holdFault(fault);
    assertThat(getScenario().waitUntilServingFrom("a").standbyInSync()).isFalse();
    assertThat(repairCluster(repair)).isEqualTo(1);
    Outcome outcome = verifyPromises();
    assertNothingInDoubt(outcome);
    assertDelayWithinLimit(outcome, List.of(record));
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
