package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.GatewayWitnessClient;
import dev.lantern.replication.proto.EpochPhase;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When the epoch moves, how soon in simulated time, and when it must not (E2, E3). */
class TakeoverTest {
  private final WitnessCluster cluster = WitnessCluster.startCluster(2);

  @Test
  void takesOverFromASiteWhoseDisksAreSlow() {
    slowDownDisks("a-store");

    cluster.waitUntilServing("b", 5000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a-", "a-store", "a-gateway"})
  void takesOverFromALostSiteAlthoughTheStandbysDisksAreSlow(String killedNodes) {
    slowDownDisks("b-store");
    assertNoTakeoverFor(10_000);

    cluster.killNodes(killedNodes);

    cluster.waitUntil(
        () ->
            cluster.getView().getShardsList().stream()
                .allMatch(s -> s.getEpoch() == 2 && s.getInstalledTerm() == s.getTerm()),
        6000);
    long termSum = cluster.sumTerms();
    cluster.runFor(60_000);
    assertThat(cluster.getView().getActiveSite()).isEqualTo("b");
    assertThat(cluster.sumTerms()).isEqualTo(termSum);
  }

  @Test
  void keepsTheEpochWhileTheDisksOfBothSitesAreSlow() {
    slowDownDisks("a-store");
    slowDownDisks("b-store");

    assertNoTakeoverFor(60_000);
  }

  @Test
  void takesOverFromASiteWithoutAcquirersAlthoughTheStandbysDisksAreSlow() {
    slowDownDisks("b-store");
    cluster.runFor(5000);

    setAcquirers("a", List.of());
    cluster.runFor(30_000);

    assertThat(cluster.getView().getActiveSite()).isEqualTo("b");
    cluster.runFor(90_000);
    assertThat(cluster.getView().getEpoch()).isEqualTo(2);
  }

  @Test
  void takesOverFromASiteWithoutMerchantsAlthoughTheStandbysDisksAreSlow() {
    slowDownDisks("b-store");
    cluster.runFor(5000);

    cluster
        .findNodes("witness-")
        .forEach(witness -> cluster.getWitness(witness).setIngressReachable(Location.A, false));
    cluster.runFor(120_000);

    assertThat(cluster.getView().getEpoch()).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("5.14: slow stores do not count while the active site can serve some payments")
  void takesOverFromASiteWithOneAcquirerAlthoughTheStandbysDisksAreSlow() {
    setAcquirers("b", List.of("a", "b", "c"));
    slowDownDisks("b-store");
    cluster.runFor(5000);

    setAcquirers("a", List.of("a"));
    cluster.runFor(30_000);

    assertThat(cluster.getView().getActiveSite()).isEqualTo("b");
  }

  @Test
  void takesOverFromAKilledSiteAndNeverFailsBack() {
    cluster.killNodes("a-");
    assertTakeover(2000, "no gateway");

    cluster.startNodes("a-");
    cluster.runFor(60_000);
    assertThat(cluster.getView().getEpoch()).isEqualTo(2);
    assertThat(cluster.getStatus().fullyReplicated()).isTrue();
  }

  @Test
  void takesOverWhenTheDatabaseIsCut() {
    cluster.cutBothWays("a-store", "");

    assertTakeover(2000, "no store that can lead");
    assertThat(cluster.getGateway("a-gateway-1").client.isReady()).isFalse();
  }

  @Test
  void waitsForTheLeaseOfAGatewayWhoseWorkerLoopIsStuck() {
    cluster.getGateway("a-gateway-1").workerDelayNanos = TimeUnit.SECONDS.toNanos(60);
    cluster.cutBothWays("a-store", "");
    cluster.waitUntil(() -> cluster.getView().getPhase() == EpochPhase.EPOCH_PHASE_REVOKING, 2000);

    cluster.runFor(1300);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
    assertThat(cluster.getGateway("b-gateway-1").client.isReady()).isTrue();
    assertThat(cluster.getGateway("b-gateway-1").modes).containsExactly(GatewayMode.INCOMING);
    assertTakeover(700, "no store that can lead");
  }

  @Test
  void stopsApprovingAndTakesOverWhenTheWitnessesAreCut() {
    cluster.cutBothWays("a-", "witness");

    cluster.waitUntil(() -> !cluster.holdsLease("a"), 1500);
    assertTakeover(500, "no gateway");
  }

  @Test
  void takesOverWhenOnlyTheWitnessesResponsesAreCut() {
    cluster.cutOneWay("witness", "a-");

    assertTakeover(2400, "no gateway");
  }

  @Test
  void takesOverWhenTheAcquirersAreCut() {
    setAcquirers("a", List.of());

    assertTakeover(1400, "reaches 0 acquirers");
  }

  @Test
  void announcesNoTakeoverWhileASaturatedGatewayMissesTheEdgesProbesButGetsRequests() {
    WitnessCluster withEdges = WitnessCluster.startCluster(4, 2);
    ModelGateway gateway = withEdges.getGateway("a-gateway-1");
    gateway.receivesRequests = true;
    gateway.isSaturated = true;
    gateway.modes.clear();
    withEdges.cutBothWays("edge", "a-");

    withEdges.runFor(10_000);
    assertThat(gateway.modes).isEmpty();

    gateway.receivesRequests = false;
    withEdges.waitUntilServing("b", 4_000);
  }

  @Test
  void announcesNoTakeoverWhileASaturatedGatewayMissesTheProbesAndReadsRequestsInBursts() {
    ModelGateway gateway = cluster.getGateway("a-gateway-1");
    gateway.isSaturated = true;
    gateway.modes.clear();
    gateway.receivesRequests = true;
    cluster.runFor(200);
    cluster
        .findNodes("witness")
        .forEach(w -> cluster.getWitness(w).setIngressReachable(Location.A, false));

    for (int step = 0; step < 50; step++) {
      gateway.receivesRequests = step % 8 == 0;
      cluster.runFor(200);
    }
    assertThat(gateway.modes).isEmpty();

    gateway.receivesRequests = false;
    assertTakeover(4_000, "merchants cannot reach site a");
  }

  @Test
  void takesOverWhenTheEdgesMissAGatewayThatGetsRequestsAndIsNotSaturated() {
    WitnessCluster withEdges = WitnessCluster.startCluster(4, 2);
    withEdges.getGateway("a-gateway-1").receivesRequests = true;
    withEdges.cutBothWays("edge", "a-");

    withEdges.waitUntilServing("b", 2_000);
  }

  @Test
  void takesOverWhenIngressIsCutButNotWhileRequestsArrive() {
    cluster.getGateway("a-gateway-1").receivesRequests = true;
    cluster
        .findNodes("witness")
        .forEach(w -> cluster.getWitness(w).setIngressReachable(Location.A, false));
    assertNoTakeoverFor(10_000);

    cluster.getGateway("a-gateway-1").receivesRequests = false;
    assertTakeover(2000, "merchants cannot reach site a");
  }

  @Test
  void takesOverWhenIngressIsCutAndNearlyAllRequestsArriveAtTheStandby() {
    ModelGateway active = cluster.getGateway("a-gateway-1");
    ModelGateway standby = cluster.getGateway("b-gateway-1");
    active.receivesRequests = true;
    standby.receivesRequests = true;
    active.requestsPerReport = 1000;
    standby.requestsPerReport = 3000;
    cluster
        .findNodes("witness")
        .forEach(w -> cluster.getWitness(w).setIngressReachable(Location.A, false));
    assertNoTakeoverFor(10_000);

    active.requestsPerReport = 1;
    assertTakeover(2400, "merchants cannot reach site a");
  }

  @Test
  void ignoresOneWitnessWhoseProbeFails() {
    cluster.getWitness(cluster.getLeader()).setIngressReachable(Location.A, false);

    assertNoTakeoverFor(10_000);
  }

  @Test
  void takesOverFromTheLogReplicaAfterALongCutBetweenTheSites() {
    cluster.cutBothWays("a-", "b-");
    assertNoTakeoverFor(10_000);
    assertThat(cluster.getStatus().standbyInSync()).isFalse();

    cluster.killNodes("a-");
    assertTakeover(2000, "no gateway");
  }

  @Test
  void takesOverAtOnceWhenAnAbsentStandbyReturnsAsTheActiveSiteIsLost() {
    cluster.cutBothWays("b-store", "");
    assertNoTakeoverFor(10_000);

    cluster.killNodes("a-");
    cluster.cuts.clear();
    assertTakeover(2000, "no gateway");
  }

  @Test
  void takesOverASecondTime() {
    cluster.cutBothWays("a-store", "");
    cluster.waitUntilServing("b", 2000);
    cluster.cuts.clear();
    cluster.runFor(500);
    cluster.killNodes("b-");

    cluster.waitUntilServing("a", 5000);
  }

  @Test
  void takesOverWhenNoLeaderInTheSiteMakesProgress() {
    cluster.cutBothWays("a-", "b-");
    cluster.cutBothWays("a-", "log");

    assertTakeover(12_000, "no store that can lead");
  }

  @Test
  void neverPromotesASiteThatLacksTheTail() {
    cluster.cutBothWays("a-", "b-");
    cluster.runFor(2000);
    cluster.killNodes("a-");
    cluster.killNodes("log");
    cluster.wipeStores("log");
    cluster.startNodes("log");

    assertNoTakeoverFor(30_000);
  }

  @Test
  void neverPromotesAWipedSite() {
    cluster.killNodes("b-");
    cluster.wipeStores("b-");
    cluster.runFor(2000);
    cluster.killNodes("a-");
    cluster.startNodes("b-");

    assertNoTakeoverFor(30_000);
  }

  @Test
  void keepsASiteThatServesAShardWhichTheStandbyCannot() {
    cluster.killNodes("b-store-1");
    cluster.killNodes("b-store-2");
    cluster.runFor(2000);
    setAcquirers("a", List.of());

    assertNoTakeoverFor(10_000);
  }

  @Test
  void ignoresAcquirersThatRecoverForTheStandbyFirst() {
    setAcquirers("a", List.of());
    setAcquirers("b", List.of());
    assertNoTakeoverFor(10_000);
    setAcquirers("b", ModelGateway.ACQUIRERS);
    assertNoTakeoverFor(2500);
    setAcquirers("a", ModelGateway.ACQUIRERS.subList(0, 4));

    assertNoTakeoverFor(10_000);
  }

  @Test
  void ignoresRepeatedPausesShorterThanTheLease() {
    for (int count = 0; count < 10; count++) {
      cluster.pauseNodes("a-");
      assertNoTakeoverFor(1200);
      cluster.resumeNodes("a-");
      assertNoTakeoverFor(400);
    }
  }

  @Test
  void theStandbyHoldsRequestsOnlyWhileAFaultIsBeingConfirmed() {
    GatewayWitnessClient standby = cluster.getGateway("b-gateway-1").client;
    cluster.pauseNodes("a-");
    assertNoTakeoverFor(900);
    assertThat(standby.getMode()).isEqualTo(GatewayMode.INCOMING);
    assertThat(standby.isReady()).isTrue();
    assertThat(cluster.holdsLease("b")).isFalse();

    cluster.resumeNodes("a-");
    assertNoTakeoverFor(400);
    assertThat(standby.getMode()).isEqualTo(GatewayMode.STANDBY);
    assertThat(standby.isReady()).isFalse();
  }

  @Test
  void theActiveSiteHoldsRequestsOnlyWhileItsFaultIsBeingConfirmed() {
    GatewayWitnessClient active = cluster.getGateway("a-gateway-1").client;
    setAcquirers("a", List.of());
    assertNoTakeoverFor(500);
    assertThat(active.getMode()).isEqualTo(GatewayMode.OUTGOING);
    assertThat(active.isReady()).isFalse();

    setAcquirers("a", ModelGateway.ACQUIRERS);
    assertNoTakeoverFor(400);
    assertThat(active.getMode()).isEqualTo(GatewayMode.SERVING);
    assertThat(active.isReady()).isTrue();
  }

  @Test
  void aGatewayWithoutWitnessesLearnsTheNewLeadersFromTheOtherSite() {
    ModelGateway deposed = cluster.getGateway("a-gateway-1");
    deposed.modes.clear();
    cluster.cutBothWays("a-", "witness");
    assertTakeover(2000, "no gateway");

    cluster.runFor(300);
    assertThat(deposed.view).isEqualTo(cluster.getView());
    assertThat(deposed.modes).containsExactly(GatewayMode.OUTGOING, GatewayMode.STANDBY);
    assertThat(deposed.client.reachesWitnesses()).isFalse();
  }

  @Test
  void theStandbyStopsHoldingIfTheWitnessesCannotWithdrawAPendingTakeover() {
    GatewayWitnessClient standby = cluster.getGateway("b-gateway-1").client;
    cluster.pauseNodes("a-");
    cluster.waitUntil(standby::isReady, 900);
    cluster.cutBothWays("witness", "witness");
    cluster.resumeNodes("a-");

    cluster.runFor(2500);
    assertThat(standby.isReady()).isTrue();
    cluster.waitUntil(() -> !standby.isReady(), 700);
    assertThat(cluster.holdsLease("a")).isTrue();
  }

  @Test
  void keepsTheSiteWhenTheIncomingOneDiesDuringRevocation() {
    cluster.getGateway("a-gateway-1").workerDelayNanos = TimeUnit.SECONDS.toNanos(60);
    setAcquirers("a", List.of("a"));
    cluster.waitUntil(() -> cluster.getView().getPhase() == EpochPhase.EPOCH_PHASE_REVOKING, 2000);
    cluster.killNodes("b-");

    cluster.waitUntil(() -> cluster.getView().getEpoch() == 2, 2000);
    cluster.waitUntilServing("a", 500);
  }

  @Test
  void takesOverWhenOneGatewayMissesAStoreAndTheOtherMissesTheAcquirers() {
    cluster.cutBothWays("a-store-1", "a-gateway-1");
    cluster.getGateway("a-gateway-2").reachableAcquirers = List.of();

    cluster.waitUntilServing("b", 4000);
  }

  @Test
  void takesOverInTimeWith32StoresASite() {
    WitnessCluster largeCluster = new WitnessCluster(3, 32, 128);
    largeCluster.startNodes("");
    largeCluster.waitUntilServing("a", 3000);
    largeCluster.runFor(3500);
    long initialByteCount = largeCluster.sentByteCount;
    largeCluster.killNodes("a-");

    largeCluster.waitUntilServing("b", 2000);
    assertThat(largeCluster.sentByteCount - initialByteCount).isLessThan(20_000_000);
  }

  private void slowDownDisks(String nodePrefix) {
    cluster
        .findNodes(nodePrefix)
        .forEach(node -> cluster.getStore(node).persistentStallMillis = 1000);
  }

  private void setAcquirers(String site, List<String> acquirers) {
    cluster.getGateways(site).forEach(gateway -> gateway.reachableAcquirers = acquirers);
  }

  private void assertTakeover(long timeoutMillis, String expectedReason) {
    cluster.waitUntilServing("b", timeoutMillis);
    assertThat(cluster.getStatus().epochHistory())
        .singleElement()
        .satisfies(takeover -> assertThat(takeover.reason()).contains(expectedReason));
  }

  private void assertNoTakeoverFor(long durationMillis) {
    cluster.runFor(durationMillis);
    assertThat(cluster.getView().getEpoch()).as("epoch after %s", cluster.events).isEqualTo(1);
    assertThat(cluster.getView().getPhase()).isEqualTo(EpochPhase.EPOCH_PHASE_ACTIVE);
  }
}
