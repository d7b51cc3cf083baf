package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.FAULT_DURATION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.ErrorKind;
import dev.lantern.sandbox.load.LoadProfile;
import dev.lantern.sandbox.load.Tally;
import dev.lantern.sandbox.scenario.Scenario;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Merchants that have their own HTTP/1.1 pools, and never retry, behind the edges (I1 to I6). */
@Execution(ExecutionMode.CONCURRENT)
final class EdgeIT {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void noMerchantSeesAnErrorWhenGatewaysAndSitesFail() throws Exception {
    Scenario scenario = startScenario();
    for (List<String> episode :
        List.of(
            List.of("kill a-gateway-1", "restart a", "a"),
            List.of("pause a-gateway-2", "resume a", "a"),
            List.of("kill a", "restart a", "b"),
            List.of("cut-ingress b", "heal", "a"),
            List.of("cut-acquirers a", "heal", "b"))) {
      cluster.injectFault(episode.get(0));
      Thread.sleep(FAULT_DURATION);
      scenario.waitUntilServingFrom(episode.get(2));
      cluster.injectFault(episode.get(1));
      scenario.waitUntilHealthy();
    }
    cluster.runCommand("switchover", "--to", "a");

    Outcome outcome = finishScenario(scenario);
    assertThat(outcome.load().getTotals().getErrorCount()).as(outcome.load().format()).isZero();
  }

  @Test
  void theLossOfAnEdgeBreaksOnlyItsConnectionsAndPutsNothingInDoubt() throws Exception {
    Scenario scenario = startScenario();
    cluster.injectFault("cut-link edge-2 a-gateway-1");
    cluster.injectFault("cut-link edge-2 a-gateway-2");
    Thread.sleep(Duration.ofSeconds(3));
    cluster.injectFault("heal");
    cluster.injectFault("kill edge-1");
    Thread.sleep(FAULT_DURATION);
    cluster.injectFault("restart edge-1");
    assertThat(scenario.waitUntilHealthy().epoch())
        .as("one edge's links move no epoch")
        .isEqualTo(1);

    Tally totals = finishScenario(scenario).load().getTotals();
    assertThat(totals.getErrorCount(ErrorKind.RESET)).isPositive();
    assertThat(totals.getErrorCount(ErrorKind.HTTP_5XX) + totals.getErrorCount(ErrorKind.TIMEOUT))
        .isZero();
    assertThat(totals.getOutcomeCount(Result.FAILED)).isZero();
  }

  private Scenario startScenario() throws IOException, InterruptedException {
    return cluster.startScenario(
        TestCluster.createLoadProfile().withClient(LoadProfile.Client.POOLED).withProbeRate(0));
  }

  private Outcome finishScenario(Scenario scenario) throws IOException, InterruptedException {
    Outcome outcome = scenario.finish();
    cluster.logProgress(outcome.load().format() + outcome.verification().format());
    outcome.requirePassed();
    return outcome;
  }
}
