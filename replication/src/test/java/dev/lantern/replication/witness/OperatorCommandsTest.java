package dev.lantern.replication.witness;

import static dev.lantern.replication.proto.OperatorAction.OPERATOR_ACTION_ADD_STORE;
import static dev.lantern.replication.proto.OperatorAction.OPERATOR_ACTION_ADOPT_SURVIVORS;
import static dev.lantern.replication.proto.OperatorAction.OPERATOR_ACTION_REINSTATE_SITE;
import static dev.lantern.replication.proto.OperatorAction.OPERATOR_ACTION_RELEASE_HOLD;
import static dev.lantern.replication.proto.OperatorAction.OPERATOR_ACTION_RETIRE_SITE;
import static dev.lantern.replication.proto.OperatorAction.OPERATOR_ACTION_RETIRE_STORE;
import static dev.lantern.replication.proto.OperatorAction.OPERATOR_ACTION_SWITCHOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.LocalSettings;
import dev.lantern.replication.consensus.RecordFormat;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.proto.AuditRecord;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.WitnessRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class OperatorCommandsTest {
  private final WitnessCluster cluster = WitnessCluster.startCluster(4);

  @Test
  void switchoverWaitsForWorkInFlightAcrossAWitnessElection() {
    ModelGateway gateway = cluster.getGateway("a-gateway-2");
    gateway.inFlightCount = 1;
    assertCommitted(OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.killNodes(cluster.getLeader());
    cluster.runFor(5000);
    assertThat(gateway.client.getMode()).isEqualTo(GatewayMode.DRAINING);
    assertThat(cluster.getGateway("b-gateway-1").client.getMode()).isEqualTo(GatewayMode.INCOMING);

    gateway.inFlightCount = 0;
    cluster.waitUntilServing("b", 500);
    assertCommitted(OPERATOR_ACTION_SWITCHOVER, "a");
    cluster.waitUntilServing("a", 700);
    assertThat(cluster.getStatus().auditLog())
        .extracting(ClusterStatus.Audit::target)
        .containsExactly("b", "a");
  }

  @Test
  void switchoverIsCancelledWhenTheDrainTimesOut() {
    cluster.getGateway("a-gateway-2").inFlightCount = 1;
    assertCommitted(OPERATOR_ACTION_SWITCHOVER, "b");

    cluster.waitUntil(() -> cluster.getView().getPhase() == EpochPhase.EPOCH_PHASE_ACTIVE, 26_000);
    assertThat(cluster.getStatus().transitionReason()).contains("still in flight");
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
  }

  @Test
  void switchoverIsCancelledAndThenRefusedWhenTheStandbyDies() {
    cluster.getGateway("a-gateway-2").inFlightCount = 1;
    assertCommitted(OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.killNodes("b-");

    cluster.waitUntil(() -> cluster.getView().getPhase() == EpochPhase.EPOCH_PHASE_ACTIVE, 1000);
    cluster.runFor(500);
    assertRefused(OPERATOR_ACTION_SWITCHOVER, "b", "site b has no gateway");
    assertRefused(OPERATOR_ACTION_SWITCHOVER, "third", "expected a or b");
  }

  @Test
  void retiringALostSitePermitsOneLocationUntilItIsReinstated() {
    assertRefused(OPERATOR_ACTION_RETIRE_SITE, "b", "is not lost");
    cluster.killNodes("b-");
    cluster.killNodes("log");
    cluster.runFor(3000);
    assertThat(cluster.getStatus().serving()).isFalse();

    assertCommitted(OPERATOR_ACTION_RETIRE_SITE, "b");
    cluster.runFor(3000);
    assertThat(cluster.getStatus().serving()).isTrue();
    assertRefused(OPERATOR_ACTION_REINSTATE_SITE, "b", "has not yet caught up");

    cluster.wipeStores("b-");
    cluster.startNodes("b-");
    cluster.runFor(1000);
    assertCommitted(OPERATOR_ACTION_REINSTATE_SITE, "b");
    assertThat(cluster.getStatus().retiredSite()).isNull();
  }

  @Test
  void standbyTakesOverAloneOnlyAfterTheLostSiteIsRetired() {
    cluster.killNodes("log");
    // Until they have left the sets, the log replicas may hold entries that the standby lacks.
    cluster.runFor(1000);
    cluster.killNodes("a-");
    cluster.runFor(10_000);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);

    assertCommitted(OPERATOR_ACTION_RETIRE_SITE, "a");
    cluster.waitUntilServing("b", 6000);
  }

  @Test
  void adoptingSurvivorsPromotesARestartedSiteUnderAHold() {
    assertRefused(OPERATOR_ACTION_ADOPT_SURVIVORS, "", "without losing an entry");
    cluster.killNodes("a-");
    cluster.startNodes("b-");
    cluster.runFor(10_000);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);

    assertCommitted(OPERATOR_ACTION_ADOPT_SURVIVORS, "");
    assertRefused(OPERATOR_ACTION_RELEASE_HOLD, "", "have not yet adopted");
    cluster.waitUntilServing("b", 3000);
    assertThat(cluster.getView().getRecoveryHold()).isTrue();
    assertCommitted(OPERATOR_ACTION_RELEASE_HOLD, "");
    assertThat(cluster.getView().getRecoveryHold()).isFalse();
  }

  @Test
  void changesTheRecoveryIdOnceForEachPossibleLoss() {
    assertCommitted(OperatorAction.OPERATOR_ACTION_SET_HOLD, "");
    long firstId = cluster.getView().getRecoveryId();
    assertCommitted(OperatorAction.OPERATOR_ACTION_SET_HOLD, "");
    assertThat(cluster.getView().getRecoveryId()).isEqualTo(firstId).isPositive();

    cluster.killNodes("a-");
    cluster.startNodes("b-");
    cluster.runFor(10_000);
    assertCommitted(OPERATOR_ACTION_ADOPT_SURVIVORS, "");
    cluster.waitUntilServing("b", 3000);
    assertCommitted(OPERATOR_ACTION_RELEASE_HOLD, "");

    assertThat(cluster.getView().getRecoveryId()).isGreaterThan(firstId);
  }

  @Test
  void movesReplicasToAnAddedStoreAndOffARetiredOne() {
    assertRefused(OPERATOR_ACTION_ADD_STORE, "a-store-4", "is not a store");
    cluster.topology.addNodes(List.of(new Topology.Node("a-store-4", Role.STORE, Location.A, 1)));
    assertRefused(OPERATOR_ACTION_ADD_STORE, "a-store-4", "sends no reports");
    String follower = cluster.getLeader().equals("witness-1") ? "witness-2" : "witness-1";
    cluster.cutBothWays("a-store-4", follower);
    cluster.startNodes("a-store-4");
    cluster.runFor(2000);
    assertRefused(OPERATOR_ACTION_ADD_STORE, "a-store-4", follower);
    cluster.cuts.clear();
    cluster.runFor(500);

    assertCommitted(OPERATOR_ACTION_ADD_STORE, "a-store-4");
    moveReplicasWithoutLosingRedundancy();
    assertThat(getStoresOfSiteA())
        .allSatisfy(store -> assertThat(store.replicaCount()).isBetween(6, 7));
    assertThat(getStoresOfSiteA())
        .allSatisfy(store -> assertThat(store.leaderCount()).isBetween(2, 4));

    assertCommitted(OPERATOR_ACTION_RETIRE_STORE, "a-store-1");
    assertCommitted(OPERATOR_ACTION_RETIRE_STORE, "a-store-2");
    assertRefused(OPERATOR_ACTION_RETIRE_STORE, "a-store-3", "add a store first");
    moveReplicasWithoutLosingRedundancy();
    assertThat(getStoresOfSiteA())
        .extracting(ClusterStatus.Node::replicaCount)
        .containsExactly(0, 0, 13, 13);
  }

  @Test
  void finishesTheMovesToAnAddedStoreWhileAnotherIsLost() {
    cluster.killNodes("a-store-2");
    cluster.topology.addNodes(List.of(new Topology.Node("a-store-4", Role.STORE, Location.A, 1)));
    cluster.startNodes("a-store-4");
    cluster.runFor(3000);

    assertCommitted(OPERATOR_ACTION_ADD_STORE, "a-store-4");
    cluster.runFor(30_000);

    assertThat(cluster.getStatus().movingReplicas()).isFalse();
    assertThat(getStoresOfSiteA().getLast().replicaCount()).isGreaterThanOrEqualTo(6);
  }

  @Test
  void finishesTheMovesOffARetiredStoreWhileAnotherIsLost() {
    cluster.killNodes("a-store-2");
    cluster.topology.addNodes(List.of(new Topology.Node("a-store-4", Role.STORE, Location.A, 1)));
    cluster.startNodes("a-store-4");
    cluster.runFor(3000);

    assertCommitted(OPERATOR_ACTION_ADD_STORE, "a-store-4");
    assertCommitted(OPERATOR_ACTION_RETIRE_STORE, "a-store-1");
    cluster.runFor(60_000);

    assertThat(cluster.getStatus().movingReplicas()).isFalse();
  }

  @Test
  void namesTheFailedStoreThatAMoveWaitsForUntilItIsRetired() {
    cluster.topology.addNodes(List.of(new Topology.Node("a-store-4", Role.STORE, Location.A, 1)));
    cluster.startNodes("a-store-4");
    cluster.runFor(3000);
    assertCommitted(OPERATOR_ACTION_ADD_STORE, "a-store-4");
    while (getStoresOfSiteA().getLast().replicaCount() == 0) {
      cluster.runFor(1);
    }
    cluster.killNodes("a-store-4");
    cluster.runFor(3000);

    assertThat(cluster.getStatus().moveObstacle()).contains("a-store-4, which sends no reports");

    assertCommitted(OPERATOR_ACTION_RETIRE_STORE, "a-store-4");
    cluster.runFor(30_000);
    assertThat(cluster.getStatus().movingReplicas()).isFalse();
    assertThat(cluster.getStatus().moveObstacle()).isNull();
  }

  @Test
  void prefersARebuiltStateToAWitnessDiskFromBeforeTheRebuild() {
    WitnessCluster group = new WitnessCluster(1, 3, 12);
    group.startNodes("witness-");
    group.runFor(3000);
    group.killNodes("witness-");
    AuditRecord.Builder rebuild = AuditRecord.newBuilder().setEpoch(100);
    rebuild.getCommandBuilder().setTarget("a");
    group
        .getWitnessDisk("witness-1")
        .setContent(InitialState.createRecoveryContent(group.topology, 2, rebuild.build()));
    group.getWitnessDisk("witness-2").erase();

    group.startNodes("witness-");
    group.runFor(3000);

    assertThat(group.getWitness("witness-3").getView().getEpoch()).isEqualTo(100);
  }

  /** A state of format 2 has no cluster id. */
  @ParameterizedTest
  @CsvSource({
    "witness-3, true",
    "witness-3, false",
    "witness-2 witness-3, true",
    "witness-2 witness-3, false",
    "witness-, true",
    "witness-, false"
  })
  void replacesAnotherClustersStateOnOneOfTheStartingWitnesses(
      String witnessPrefixes, boolean hasClusterId) {
    assertForeignStateIsReplaced(witnessPrefixes, hasClusterId);
  }

  @Test
  @ExpectedToFail("F10: without two witnesses of one cluster, the highest term decides")
  void replacesAnotherClustersStateWhileASecondWitnessHasLostItsDisk() {
    cluster.killNodes("witness-");
    cluster.getWitnessDisk("witness-2").erase();

    assertForeignStateIsReplaced("witness-", true);
  }

  private void assertForeignStateIsReplaced(String witnessPrefixes, boolean hasClusterId) {
    long clusterId = cluster.getView().getClusterId();
    WitnessRecord.Builder foreign = WitnessRecord.newBuilder().setPromisedTerm(1_000_000);
    foreign
        .getAcceptedBuilder()
        .setTerm(1_000_000)
        .getStateBuilder()
        .setView(
            hasClusterId
                ? cluster.getView().toBuilder().setClusterId(clusterId + 1)
                : cluster.getView().toBuilder().clearClusterId().setFormatVersion(2));
    List<String> prefixes = List.of(witnessPrefixes.split(" "));
    prefixes.forEach(cluster::killNodes);
    cluster.getWitnessDisk("witness-3").setContent(RecordFormat.encodeRecord(foreign.build()));

    prefixes.forEach(cluster::startNodes);
    cluster.runFor(3000);

    WitnessRecord stored =
        cluster
            .getWitnessDisk("witness-3")
            .openFor(cluster.world.findProcess("witness-3").orElseThrow())
            .readContent()
            .flatMap(RecordFormat::decodeRecord)
            .orElseThrow();
    assertThat(stored.getAccepted().getState().getView().getClusterId()).isEqualTo(clusterId);
    assertThat(stored.getPromisedTerm()).isLessThan(1_000_000);
    assertThat(cluster.findFault("witness-3")).isNullOrEmpty();
  }

  @Test
  void refusesAStoreThatAnotherStoresConfigurationLacks() {
    cluster.settingsByNode.put(
        "b-store-1", LocalSettings.describeNode(cluster.topology, List.of()).build());
    cluster.topology.addNodes(List.of(new Topology.Node("a-store-4", Role.STORE, Location.A, 1)));
    cluster.startNodes("a-store-4");
    cluster.runFor(3000);

    assertRefused(OPERATOR_ACTION_ADD_STORE, "a-store-4", "[b-store-1] must have a-store-4");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void followsReplicasPerSiteOnceEveryStoreHasIt(int replicasPerSite) {
    NodeSettings settings = NodeSettings.newBuilder().setReplicasPerSite(replicasPerSite).build();
    cluster.findNodes("a-store").forEach(store -> cluster.settingsByNode.put(store, settings));
    cluster.runFor(3000);
    assertThat(cluster.getView().getShardsList()).allMatch(shard -> shard.getReplicasCount() == 4);

    cluster.findNodes("b-store").forEach(store -> cluster.settingsByNode.put(store, settings));
    cluster.runFor(40_000);

    assertThat(cluster.getStatus().movingReplicas()).isFalse();
    assertThat(cluster.getView().getShardsList())
        .allMatch(shard -> shard.getReplicasCount() == 2 * replicasPerSite);
  }

  @Test
  void servesWithAWitnessThatWasReplacedUnderANewName() {
    cluster.killNodes("witness-3");
    List<Topology.Node> nodes = new ArrayList<>(cluster.topology.getNodes());
    nodes.removeIf(node -> node.name().equals("witness-3"));
    nodes.add(new Topology.Node("witness-4", Role.WITNESS, Location.THIRD, 1));
    cluster.topology.updateNodes(nodes);
    cluster.startNodes("witness-4");
    cluster.runFor(3000);

    cluster.killNodes("witness-1");
    cluster.runFor(3000);

    assertThat(cluster.isServing("a")).isTrue();
    assertCommitted(OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.waitUntilServing("b", 3000);
  }

  private void moveReplicasWithoutLosingRedundancy() {
    assertThat(cluster.getStatus().movingReplicas()).isTrue();
    assertThat(
            cluster.runUntil(
                () ->
                    cluster.getView().getShardsList().stream()
                        .anyMatch(s -> s.getInSyncCount() < 4),
                90_000))
        .isFalse();
    assertThat(cluster.getStatus().movingReplicas()).isFalse();
  }

  private List<ClusterStatus.Node> getStoresOfSiteA() {
    return cluster.getStatus().nodes().stream()
        .filter(n -> n.name().startsWith("a-store"))
        .toList();
  }

  private void assertCommitted(OperatorAction action, String target) {
    assertThat(cluster.executeCommand(action, target)).isEqualTo(new CommandResult.Committed());
  }

  private void assertRefused(OperatorAction action, String target, String expectedCause) {
    assertThat(cluster.executeCommand(action, target))
        .isInstanceOfSatisfying(
            CommandResult.Refused.class,
            refusal -> assertThat(refusal.cause()).contains(expectedCause));
  }

  @Test
  void stopsAFollowerWhoseConfigurationLacksAStoreInService() {
    WitnessCluster cluster = WitnessCluster.startCluster(1);
    String follower = cluster.getLeader().equals("witness-1") ? "witness-2" : "witness-1";
    cluster.killNodes(follower);
    cluster.startNode(follower, WitnessCluster.createTopology(2, 12));

    assertThatThrownBy(() -> cluster.runFor(2_000))
        .hasMessageContaining("still uses node a-store-3");
  }
}
