package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import java.io.IOException;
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
