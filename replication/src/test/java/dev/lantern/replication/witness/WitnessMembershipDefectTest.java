package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.config.WitnessLayout;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Open bugs in restarting and replacing witnesses. Only a failure inside {@code assertAll} is
 * expected, so a failed precondition fails the build.
 */
class WitnessMembershipDefectTest {
  private static final long MAX_REFUSAL_MILLIS = 30_000;
  private static final String NEW_WITNESS = "witness-4";

  @Test
  @ExpectedToFail(
      value = "F143: a restarted witness votes only after it has read both others",
      withExceptions = MultipleFailuresError.class)
  void servesAfterAWitnessRestartsWhileALocationIsLost() {
    WitnessCluster cluster = startCluster(WitnessLayout.SPREAD);
    cluster.killNodes("b-");
    cluster.runFor(60_000);
    assertThat(cluster.isServing("a")).isTrue();

    cluster.killNodes("a-witness-1");
    cluster.startNodes("a-witness-1");
    cluster.runFor(MAX_REFUSAL_MILLIS);

    assertAll(() -> assertThat(cluster.holdsLease("a")).as("site a holds a lease").isTrue());
  }

  @Test
  @ExpectedToFail(
      value = "half-replaced-witness: a replaced leader keeps a majority with a late witness",
      withExceptions = MultipleFailuresError.class)
  void takesOverWhileTheReplacedWitnessLeadsAndAnotherHasThePreviousFile() {
    assertTakeoverDuringReplacement(/* hasReplacedWitnessNewFile= */ true);
  }

  @Test
  @ExpectedToFail(
      value = "half-replaced-witness: a replaced leader keeps a majority with a late witness",
      withExceptions = MultipleFailuresError.class)
  void takesOverWhileTheReplacedLeaderAndAnotherWitnessHaveThePreviousFile() {
    assertTakeoverDuringReplacement(/* hasReplacedWitnessNewFile= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "old-witness-list: the status ignores which witnesses a node counts",
      withExceptions = MultipleFailuresError.class)
  void promisesNoTakeoverByAStandbyThatCountsAReplacedWitness() {
    WitnessCluster cluster = startCluster(WitnessLayout.SPREAD);
    cluster.killNodes("b-");
    replaceWitness(cluster, "b-witness-1", node -> !node.startsWith("b-"));
    cluster.startNodes("b-gateway");
    cluster.startNodes("b-store");
    cluster.runFor(10_000);
    ClusterStatus status = cluster.getStatus();
    assertThat(status.standbyInSync()).isTrue();

    cluster.killNodes("a-");
    boolean isServing = cluster.runUntil(() -> cluster.isServing("b"), MAX_REFUSAL_MILLIS);

    assertAll(() ->
        assertThat(isServing || status.takeoverObstacle() != null)
            .as("site b serves, or the status had a takeover obstacle")
            .isTrue());
  }

  private static void assertTakeoverDuringReplacement(boolean hasReplacedWitnessNewFile) {
    WitnessCluster cluster = startCluster(WitnessLayout.THIRD);
    String replaced = cluster.getLeader();
    String late = replaced.equals("witness-1") ? "witness-2" : "witness-1";
    replaceWitness(
        cluster,
        replaced,
        node -> !node.equals(late) && (hasReplacedWitnessNewFile || !node.equals(replaced)));
    assertThat(cluster.isServing("a")).isTrue();

    cluster.killNodes("a-");
    boolean isServing = cluster.runUntil(() -> cluster.isServing("b"), MAX_REFUSAL_MILLIS);

    assertAll(() -> assertThat(isServing).as("site b serves, after %s", cluster.events).isTrue());
  }

  /** Each witness and gateway has its own configuration file. The stores share one. */
  private static WitnessCluster startCluster(WitnessLayout layout) {
    WitnessCluster cluster = new WitnessCluster(1, WitnessCluster.createTopology(2, 2, layout));
    for (Role role : List.of(Role.WITNESS, Role.GATEWAY)) {
      cluster
          .topology
          .getNodes(role)
          .forEach(node ->
              cluster.topologiesByNode.put(
                  node.name(), WitnessCluster.createTopology(2, 2, layout)));
    }
    cluster.startNodes("");
    cluster.waitUntilServing("a", 3000);
    cluster.runFor(4000);
    return cluster;
  }

  private static void replaceWitness(
      WitnessCluster cluster, String replaced, Predicate<String> receivesFile) {
    List<Topology.Node> nodes = new ArrayList<>(cluster.topology.getNodes());
    nodes.removeIf(node -> node.name().equals(replaced));
    nodes.add(new Topology.Node(NEW_WITNESS, Role.WITNESS, Location.THIRD, 1));
    cluster.topology.updateNodes(nodes);
    cluster.topologiesByNode.forEach((node, file) -> {
      if (receivesFile.test(node)) {
        file.updateNodes(nodes);
      }
    });
    cluster.startNodes(NEW_WITNESS);
    cluster.runFor(5000);
  }
}
