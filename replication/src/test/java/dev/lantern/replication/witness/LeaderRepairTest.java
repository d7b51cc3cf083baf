package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults that are repaired within the active site. */
class LeaderRepairTest {
  private final WitnessCluster cluster = WitnessCluster.startCluster(3);

  @AfterEach
  void checkThatTheEpochDidNotMove() {
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
  }

  @Test
  void spreadsADeadStoresShardsAndReturnsThemLater() {
    assertThat(countPaymentLeaders()).containsExactly(4L, 4L, 4L);
    cluster.getGateway("a-gateway-1").receivesRequests = true;
    cluster.killNodes("a-store-1");

    cluster.waitUntil(() -> countPaymentLeaders().getFirst() == 0, 700);
    assertThat(countPaymentLeaders()).containsExactly(0L, 6L, 6L);
    cluster.waitUntilServing("a", 300);
    assertThat(cluster.runUntil(() -> !isReady("a-gateway-1") || !isReady("a-gateway-2"), 3000))
        .isFalse();

    cluster.startNodes("a-store-1");
    cluster.waitUntil(() -> countPaymentLeaders().getFirst() == 1, 20_000);
    cluster.runFor(2000);
    assertThat(countPaymentLeaders().getFirst()).isEqualTo(1);
    cluster.waitUntil(() -> countPaymentLeaders().equals(List.of(4L, 4L, 4L)), 15_000);
  }

  @Test
  void returnsShardsAtOnceInAnIdleSite() {
    cluster.killNodes("a-store-1");
    cluster.runFor(2000);
    cluster.startNodes("a-store-1");

    cluster.waitUntil(() -> countPaymentLeaders().equals(List.of(4L, 4L, 4L)), 2500);
  }

  @Test
  void replacesALeaderThatRestartedBeforeItWasMissed() {
    cluster.startNodes("a-store-1");

    cluster.waitUntilServing("a", 500);
    assertThat(countPaymentLeaders().getFirst()).isZero();
  }

  @Test
  void replacesALeaderWhoseDiskStalls() {
    cluster.getStore("a-store-1").diskStallMillis = 900;

    cluster.waitUntil(() -> countPaymentLeaders().getFirst() == 0, 200);
  }

  @Test
  void replacesALeaderThatNoGatewayReaches() {
    cluster.cutBothWays("a-store-1", "a-gateway");

    cluster.waitUntil(() -> countPaymentLeaders().getFirst() == 0, 900);
  }

  @Test
  void keepsAStoresCandidatesForAsLongAsOneOfThemCopiesEntries() {
    ModelStore store = cluster.getStore("a-store-2");
    store.copiedShard = OptionalInt.of(1);
    cluster.killNodes("a-store-1");
    cluster.runFor(1000);
    assertThat(cluster.getView().getShards(1).getLeader()).isEqualTo(store.member);
    long termSum = cluster.sumTerms();

    cluster.runFor(60_000);
    assertThat(cluster.sumTerms()).isEqualTo(termSum);

    store.copiedShard = OptionalInt.of(-1);
    cluster.waitUntil(() -> cluster.sumTerms() > termSum, 1500);
  }

  @Test
  void appointsLeadersAtOnceAfterEverythingRestarts() {
    cluster.killNodes("");
    cluster.startNodes("");

    cluster.waitUntilServing("a", 1400);
  }

  @Test
  void replacesAFailedCandidate() {
    cluster.getStore("a-store-1").failsElections = true;

    cluster.waitUntil(() -> countPaymentLeaders().getFirst() == 0, 200);
  }

  @Test
  void drainsOnlyTheGatewayThatMissesALeader() {
    long termSum = cluster.sumTerms();
    cluster.cutBothWays("a-store-1", "a-gateway-1");

    cluster.waitUntil(() -> !isReady("a-gateway-1"), 1500);
    assertThat(isReady("a-gateway-2")).isTrue();
    assertThat(cluster.sumTerms()).isEqualTo(termSum);
    cluster.cuts.clear();
    cluster.waitUntil(() -> isReady("a-gateway-1"), 500);
  }

  @Test
  void drainsOnlyTheGatewayThatReachesNoAcquirer() {
    cluster.getGateway("a-gateway-1").reachableAcquirers = List.of();

    cluster.waitUntil(() -> !isReady("a-gateway-1"), 1000);
    assertThat(isReady("a-gateway-2")).isTrue();
    cluster.getGateway("a-gateway-1").reachableAcquirers = ModelGateway.ACQUIRERS;
    cluster.waitUntil(() -> isReady("a-gateway-1"), 500);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
  }

  @Test
  void keepsTermsWhileAllDisksStall() {
    long termSum = cluster.sumTerms();
    List<String> stores = cluster.findNodes("").stream().filter(n -> n.contains("store")).toList();
    for (int elapsedMillis = 0; elapsedMillis < 10_000; elapsedMillis += 50) {
      for (String store : stores) {
        cluster.getStore(store).diskStallMillis =
            Math.max(0, elapsedMillis - 50 * stores.indexOf(store));
      }
      cluster.runFor(50);
    }

    assertThat(cluster.sumTerms()).isEqualTo(termSum);
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "a-store"})
  void replacesADeadLeaderWhileTheStandbyIsDownAndDisksAreSlow(String slowNodes) {
    cluster.killNodes("b-");
    cluster.runFor(3000);
    cluster
        .findNodes(slowNodes)
        .forEach(node -> cluster.getStore(node).persistentStallMillis = 1000);
    cluster.runFor(3000);

    cluster.killNodes("a-store-1");

    cluster.waitUntil(() -> countPaymentLeaders().getFirst() == 0, 900);
    long termSum = cluster.sumTerms();
    cluster.runFor(10_000);
    assertThat(cluster.sumTerms()).isEqualTo(termSum);
  }

  @Test
  void keepsTermsWithoutASecondLocation() {
    long termSum = cluster.sumTerms();
    cluster.killNodes("b-");
    cluster.killNodes("log");
    cluster.runFor(30_000);

    assertThat(cluster.sumTerms()).isEqualTo(termSum);
  }

  @Test
  void backsOffWhileNewTermsDoNotHelp() {
    cluster.cutBothWays("a-", "b-");
    cluster.killNodes("log");
    cluster.runFor(120_000);

    assertThat(cluster.getView().getShards(1).getTerm()).isBetween(3L, 15L);
    cluster.cuts.clear();
    cluster.waitUntilServing("a", 500);
  }

  private boolean isReady(String gateway) {
    return cluster.getGateway(gateway).client.isReady();
  }

  private List<Long> countPaymentLeaders() {
    return cluster.findNodes("a-store").stream()
        .map(store ->
            cluster.getView().getShardsList().stream()
                .skip(1)
                .filter(shard -> shard.getLeader().getNode().equals(store))
                .count())
        .toList();
  }
}
