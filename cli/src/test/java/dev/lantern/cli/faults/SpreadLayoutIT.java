package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import org.junit.jupiter.api.Test;

/** With one witness at each location, any one location can be lost (W1). */
final class SpreadLayoutIT extends FaultTestBase {
  SpreadLayoutIT() {
    super("--witness-layout=spread");
  }

  @Test
  void survivesTheLossOfEachLocationInTurn() throws Exception {
    for (String node : new String[] {"witness-1", "log-replica-1", "log-replica-2"}) {
      injectFaults("kill " + node, "wipe " + node);
    }
    Thread.sleep(FAULT_DURATION);
    assertThat(getScenario().waitUntilServingFrom("a").witnessLeader()).isNotEqualTo("witness-1");
    assertThat(repairCluster("restart third")).isEqualTo(1);

    holdFault("cut-witness a");
    getScenario().waitUntilServingFrom("b");
    repairCluster("heal");

    injectFaults("kill b", "wipe b");
    getScenario().waitUntilServingFrom("a");

    Outcome outcome = verifyPromises();
    assertExercised(outcome, Check.FENCED_WITHIN_3_SECONDS);
    assertExercised(outcome, Check.APPROVAL_SURVIVES_SITE_LOSS);
  }
}
