package dev.lantern.cli.faults;

import static dev.lantern.cli.faults.FaultAssertions.assertDelayWithinLimit;
import static dev.lantern.cli.faults.FaultAssertions.assertExercised;
import static dev.lantern.cli.faults.FaultAssertions.assertNoMerchantSawAnError;
import static dev.lantern.cli.faults.FaultAssertions.assertNothingInDoubt;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.cluster.ClusterHealth;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.scenario.Scenario.Outcome;
import dev.lantern.sandbox.verify.Check;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

/** The loss of one node is repaired in its own location, without a new epoch. */
@Isolated("Its latency limits would also measure the CPU demand of other tests' clusters")
final class NodeFailureIT extends FaultTestBase {
  /** Faults and their repairs, with %s for the node. */
  private static final List<List<String>> NODE_FAULTS =
      List.of(
          List.of("kill %s", "restart %s"),
          List.of("pause %s", "resume %s"),
          List.of("cut-node %s", "heal cut-node %s"));

  @Test
  void replacesAStoreWithoutPuttingAPaymentInDoubt() throws Exception {
    List<FaultRecord> faults = failNodes(NODE_FAULTS, NodeFailureIT::findBusiestStore);
    Outcome outcome = verifyPromises();
    assertNothingInDoubt(outcome);
    assertDelayWithinLimit(outcome, faults);
  }

  @Test
  void replacesAStoreThatIsCutOffOneWayOrHasABadDisk() throws Exception {
    List<List<String>> partialFaults =
        List.of(
            List.of("cut-node %s --inbound", "heal cut-node %s"),
            List.of("cut-node %s --outbound", "heal cut-node %s"),
            List.of("disk %s hung", "disk %s normal"),
            List.of("disk %s full", "disk %s normal", "restart %s"));
    List<FaultRecord> faults = failNodes(partialFaults, NodeFailureIT::findBusiestStore);
    Outcome outcome = verifyPromises();
    assertNothingInDoubt(outcome);
    assertDelayWithinLimit(outcome, faults);
  }

  @Test
  void movesMerchantsOffAFailedGateway() throws Exception {
    // Connections stay with the surviving gateway, so the two take turns to fail under traffic.
    AtomicInteger turn = new AtomicInteger();
    List<FaultRecord> faults =
        failNodes(NODE_FAULTS, _ -> "a-gateway-" + (1 + turn.getAndIncrement() % 2));
    Outcome outcome = verifyPromises();
    assertExercised(outcome, Check.PENDING_AT_MOST_10_MINUTES);
    assertDelayWithinLimit(outcome, faults);
  }

  @Test
  void hidesTheLossOfTheLeadingWitnessOrOfALogReplica() throws Exception {
    List<FaultRecord> faults =
        new ArrayList<>(failNodes(NODE_FAULTS, ClusterHealth::witnessLeader));
    faults.addAll(failNodes(NODE_FAULTS.subList(0, 1), _ -> "log-replica-1"));
    Outcome outcome = verifyPromises();
    assertNoMerchantSawAnError(outcome);
    assertDelayWithinLimit(outcome, faults);
  }

  private List<FaultRecord> failNodes(
      List<List<String>> episodes, Function<ClusterHealth, String> nodeSelector)
      throws IOException, InterruptedException {
    List<FaultRecord> faults = new ArrayList<>();
    for (List<String> episode : episodes) {
      String node = nodeSelector.apply(getScenario().waitUntilHealthy());
      faults.add(holdFault(episode.getFirst().formatted(node)));
      String[] repairs =
          episode.stream().skip(1).map(repair -> repair.formatted(node)).toArray(String[]::new);
      assertThat(repairCluster(repairs))
          .as("epoch after %s", faults.getLast().describe())
          .isEqualTo(1);
    }
    return faults;
  }

  private static String findBusiestStore(ClusterHealth health) {
    return Collections.max(health.nodes(), Comparator.comparingInt(ClusterHealth.Node::leaderCount))
        .name();
  }
}
