package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.replication.proto.OperatorAction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Open bugs in the choice of the active site and of the leaders. Only a failure inside {@code
 * assertAll} is expected, so a failed precondition fails the build.
 */
class TakeoverDefectTest {
  private static final long MAX_REFUSAL_MILLIS = 30_000;

  private final WitnessCluster cluster = WitnessCluster.startCluster(1, /* edgeCount= */ 1);

  @Test
  @ExpectedToFail(
      value = "F134: each stall of the standby vetoes a takeover for 3 s",
      withExceptions = MultipleFailuresError.class)
  void takesOverFromAKilledSiteAlthoughTheStandbysGatewaysStall() {
    cluster.throttleNodes("b-gateway", 800, 2800, () -> true);
    cluster.runFor(6000);
    assertThat(cluster.getStatus().standbyInSync()).isTrue();

    cluster.killNodes("a-");

    assertServiceAt("b");
  }

  @Test
  @ExpectedToFail(
      value = "F135: an isolated gateway counts as the site's ingress",
      withExceptions = MultipleFailuresError.class)
  void takesOverWhenTheEdgesReachOnlyAnIsolatedGateway() {
    ModelGateway isolated = cluster.getGateway("a-gateway-1");
    isolated.reachableAcquirers = List.of();
    cluster.waitUntil(() -> !isolated.client.isReady(), 10_000);
    assertThat(cluster.isServing("a")).isTrue();

    cluster.cutBothWays("edge", "a-gateway-2");

    assertServiceAt("b");
  }

  @Test
  @ExpectedToFail(
      value = "F135: any change of epoch blocks a takeover for a stall for 60 s",
      withExceptions = MultipleFailuresError.class)
  void takesOverFromASiteThatCommitsNothingAfterASwitchover() {
    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.waitUntilServing("b", 3000);
    cluster.runFor(4000);

    cluster.cutBothWays("b-store", "a-store");
    cluster.cutBothWays("b-store", "log");

    assertServiceAt("a");
  }

  @Test
  @ExpectedToFail(
      value = "F135: fewer acquirers veto a takeover from a site that serves nobody",
      withExceptions = MultipleFailuresError.class)
  void takesOverFromAnUnreachableSiteAlthoughTheStandbyHasFewAcquirers() {
    cluster.getGateways("b").forEach(gateway -> gateway.reachableAcquirers = List.of("a", "b"));
    cluster.runFor(4000);

    cluster.cutBothWays("edge", "a-");
    cluster.waitUntil(() -> !cluster.getStatus().sites().getFirst().ingressReachable(), 3000);

    assertServiceAt("b");
  }

  @Test
  @ExpectedToFail(
      value = "F135: no witness relays an edge's report to the leader",
      withExceptions = MultipleFailuresError.class)
  void takesOverWhenTheEdgesMissTheActiveSiteAndTheLeadingWitness() {
    cluster.cutBothWays("edge", cluster.getLeader());
    cluster.runFor(4000);
    assertThat(cluster.isServing("a")).isTrue();

    cluster.cutBothWays("edge", "a-");

    assertServiceAt("b");
  }

  @Test
  @ExpectedToFail(
      value = "F136: a store counts as unreachable only if most gateways miss it",
      withExceptions = MultipleFailuresError.class)
  void leavesNoReadyGatewayWithoutALeaderWhenEachMissesAnotherStore() {
    WitnessCluster twoStores = WitnessCluster.startCluster(1, WitnessCluster.createTopology(2, 4));
    assertThat(listLeaders(twoStores)).contains("a-store-1", "a-store-2");

    twoStores.cutBothWays("a-gateway-1", "a-store-1");
    twoStores.cutBothWays("a-gateway-2", "a-store-2");
    twoStores.runFor(MAX_REFUSAL_MILLIS);

    List<String> readyGateways =
        twoStores.findNodes(twoStores.getView().getActiveSite() + "-gateway").stream()
            .filter(gateway -> twoStores.getGateway(gateway).client.isReady())
            .toList();
    assertThat(readyGateways).isNotEmpty();
    assertAll(() ->
        assertThat(readyGateways)
            .as("ready gateways reach every leader")
            .allMatch(gateway ->
                listLeaders(twoStores).stream()
                    .allMatch(leader -> twoStores.areConnected(gateway, leader))));
  }

  @Test
  @ExpectedToFail(
      value = "F136: a store that has failed within 1.5 s never replaces a dead one",
      withExceptions = MultipleFailuresError.class)
  void appointsTheOnlyRemainingStoreAlthoughItStalls() {
    WitnessCluster twoStores = WitnessCluster.startCluster(1, WitnessCluster.createTopology(2, 4));
    twoStores.killNodes("b-");
    twoStores.runFor(3000);
    twoStores.throttleNodes("a-store-2", 800, 1600, () -> true);
    twoStores.waitUntil(() -> listLeaders(twoStores).equals(List.of("a-store-1")), 10_000);
    twoStores.runFor(3000);

    twoStores.killNodes("a-store-1");
    twoStores.runUntil(
        () -> listLeaders(twoStores).equals(List.of("a-store-2")), MAX_REFUSAL_MILLIS);

    assertAll(() -> assertThat(listLeaders(twoStores)).containsExactly("a-store-2"));
  }

  @Test
  @ExpectedToFail(
      value = "restarted-witness-move-interval: the time of the last move is only in memory",
      withExceptions = MultipleFailuresError.class)
  void movesOnceForSlownessAlthoughTheWitnessesRestart() {
    WitnessCluster withoutEdges = WitnessCluster.startCluster(1);
    withoutEdges.getGateways("a").forEach(gateway -> gateway.receivesRequests = true);
    withoutEdges.getGateways("b").forEach(gateway -> gateway.receivesRequests = true);
    withoutEdges.runFor(2000);
    withoutEdges.throttleNodes("a-gateway", 75, 100, () -> withoutEdges.getView().getEpoch() == 1);
    withoutEdges.waitUntilServing("b", 5000);
    assertThat(withoutEdges.getStatus().epochHistory().getLast().reason()).contains("is slow");
    for (String witness : withoutEdges.findNodes("witness")) {
      withoutEdges.killNodes(witness);
      withoutEdges.startNodes(witness);
      withoutEdges.runFor(5000);
    }
    assertThat(withoutEdges.isServing("b")).isTrue();

    withoutEdges.throttleNodes("b-gateway", 75, 100, () -> true);
    withoutEdges.runFor(30_000);

    assertAll(() -> assertThat(withoutEdges.getStatus().epochHistory()).hasSize(1));
  }

  @Test
  @ExpectedToFail(
      value = "F148: a preferred leader that cannot commit returns without a backoff",
      withExceptions = MultipleFailuresError.class)
  void backsOffFromAPreferredLeaderThatCannotCommit() {
    cluster.getGateways("a").forEach(gateway -> gateway.receivesRequests = true);
    cluster.runFor(2000);
    cluster.cutBothWays("a-store-1", "b-");
    cluster.cutBothWays("a-store-1", "log");
    cluster.waitUntil(() -> !listLeaders(cluster).contains("a-store-1"), MAX_REFUSAL_MILLIS);
    cluster.runFor(120_000);
    cluster.events.clear();

    cluster.runFor(120_000);

    assertThat(cluster.getStatus().epochHistory()).isEmpty();
    assertAll(() ->
        assertThat(cluster.events)
            .filteredOn(event -> event.contains("appointing a-store-1"))
            .hasSizeLessThanOrEqualTo(2));
  }

  private void assertServiceAt(String site) {
    boolean isServing = cluster.runUntil(() -> cluster.isServing(site), MAX_REFUSAL_MILLIS);
    assertAll(
        () -> assertThat(isServing).as("site %s serves, after %s", site, cluster.events).isTrue());
  }

  private static List<String> listLeaders(WitnessCluster cluster) {
    return cluster.getView().getShardsList().stream()
        .map(shard -> shard.getLeader().getNode())
        .distinct()
        .toList();
  }
}
