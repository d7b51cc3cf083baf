package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rule E5, with real witnesses and real measurements of stalls. */
class SlowComponentTest {
  private final WitnessCluster cluster = WitnessCluster.startCluster(1);

  @BeforeEach
  void startTraffic() {
    cluster.getGateways("a").forEach(gateway -> gateway.receivesRequests = true);
    cluster.getGateways("b").forEach(gateway -> gateway.receivesRequests = true);
    cluster.runFor(2000);
  }

  @ParameterizedTest
  @CsvSource({
    "50, 100, 2500",
    "75, 100, 2000",
    "300, 400, 2200",
    "500, 1000, 3200",
    "750, 1000, 3500",
    "1200, 1600, 4000",
    "200, 1000, 5500"
  })
  void movesTheEpochOffASlowSite(long stallMillis, long periodMillis, long timeoutMillis) {
    cluster.getGateways("a").forEach(gateway -> gateway.inFlightCount = 100);
    cluster.throttleNodes("a-", stallMillis, periodMillis, () -> true);

    cluster.waitUntilServing("b", timeoutMillis);
    cluster.runFor(20_000);

    assertThat(cluster.getView().getEpoch()).isEqualTo(2);
  }

  @Test
  void drainsASlowSiteBeforeItRevokesTheEpoch() {
    cluster.throttleNodes("a-gateway", 75, 100, () -> true);

    cluster.waitUntilServing("b", 2000);

    assertThat(cluster.getGateway("a-gateway-1").modes)
        .endsWith(GatewayMode.DRAINING, GatewayMode.STANDBY);
    assertThat(cluster.getStatus().epochHistory().getLast().reason())
        .startsWith("site a is slow: a-gateway-1 did not run for");
  }

  @Test
  void cutsShortAnOperatorsSwitchoverFromASlowSite() {
    cluster.getGateways("a").forEach(gateway -> gateway.inFlightCount = 100);
    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.throttleNodes("a-", 75, 100, () -> true);

    cluster.waitUntilServing("b", 2000);
  }

  @Test
  void keepsTheEpochWhileOneGatewayIsPrompt() {
    cluster.throttleNodes("a-gateway-1", 75, 100, () -> true);

    requireNoMoveFor(20_000);
  }

  @Test
  void keepsTheEpochWhileBothSitesAreSlow() {
    cluster.throttleNodes("b-", 300, 400, () -> true);
    cluster.runFor(150);
    cluster.throttleNodes("a-", 300, 400, () -> true);

    requireNoMoveFor(20_000);
  }

  @Test
  void comparesNoRestartedStandbyWithStallsThatItHasMissed() {
    cluster.runFor(10_000);
    cluster.killNodes("b-");
    cluster.throttleNodes("a-", 300, 400, () -> true);
    cluster.runFor(5_000);
    cluster.startNodes("b-");

    cluster.runFor(8_000);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);

    cluster.waitUntilServing("b", 5_000);
  }

  @Test
  void keepsTheEpochWhileTheStandbyReachesNoAcquirer() {
    cluster.getGateways("b").forEach(gateway -> gateway.reachableAcquirers = List.of());
    cluster.throttleNodes("a-", 75, 100, () -> true);

    cluster.runFor(20_000);

    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
    assertThat(cluster.getGateway("a-gateway-1").modes).doesNotContain(GatewayMode.DRAINING);
  }

  @Test
  void ignoresStallsThatNoMerchantNotices() {
    cluster.throttleNodes("a-", 50, 500, () -> true);

    requireNoMoveFor(20_000);
  }

  @Test
  void ignoresSlowWitnesses() {
    cluster.throttleNodes("witness", 200, 250, () -> true);

    requireNoMoveFor(20_000);
    assertThat(cluster.getView().getSlowStoresList()).isEmpty();
  }

  @Test
  void movesOnceIfTheStallsFollowTheEpoch() {
    cluster.throttleNodes("a-", 75, 100, () -> cluster.getView().getActiveSite().equals("a"));
    cluster.waitUntilServing("b", 2000);
    cluster.throttleNodes("b-", 75, 100, () -> true);

    cluster.runFor(90_000);

    assertThat(cluster.getView().getEpoch()).isEqualTo(2);
  }

  @Test
  void givesANewActiveSiteAMinuteBeforeItJudgesIt() {
    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.waitUntilServing("b", 2000);
    cluster.throttleNodes("b-gateway", 75, 100, () -> true);

    requireNoMoveFor(58_000);
    cluster.waitUntilServing("a", 4000);
  }

  @Test
  void handsOverTheShardsOfAStallingStoreAndReturnsThemOneAtATime() {
    long shardCount = countLedShards("a-store-1");
    long endNanos = cluster.world.getNowNanos() + TimeUnit.SECONDS.toNanos(30);
    cluster.throttleNodes("a-store-1", 90, 100, () -> cluster.world.getNowNanos() < endNanos);

    cluster.waitUntil(() -> countLedShards("a-store-1") == 0, 1000);
    assertThat(cluster.getView().getSlowStoresList()).containsExactly("a-store-1");
    assertThat(cluster.runUntil(() -> countLedShards("a-store-1") > 0, 30_000)).isFalse();

    cluster.waitUntil(() -> countLedShards("a-store-1") > 0, 20_000);
    assertThat(countLedShards("a-store-1")).isEqualTo(1);
    cluster.waitUntil(() -> countLedShards("a-store-1") == shardCount, 20_000);
    assertThat(cluster.getView().getEpoch()).isEqualTo(1);
  }

  @Test
  void handsOverTheShardsOfAStoreThatGrantsIntentsLate() {
    setIntentLatency(shard -> isLedBy(shard, "a-store-2") ? 400 : 65);

    cluster.waitUntil(() -> countLedShards("a-store-2") == 0, 4500);

    requireNoMoveFor(25_000);
  }

  @Test
  void handsAStallingLeadersShardsToAStoreThatWasOnceALateLeader() {
    ejectAsLateLeader("a-store-2");

    cluster.throttleNodes("a-store-1", 90, 100, () -> true);

    cluster.waitUntil(() -> countLedShards("a-store-1") == 0, 1000);
  }

  @Test
  void handsALateLeadersShardsToAStoreWhoseOwnVerdictIsOld() {
    // Each relapse doubles the time for which the store gets no shard back.
    for (int relapseCount = 0; relapseCount < 2; relapseCount++) {
      ejectAsLateLeader("a-store-2");
      cluster.waitUntil(() -> countLedShards("a-store-2") > 0, 120_000);
    }
    ejectAsLateLeader("a-store-2");
    cluster.runFor(30_000);

    setIntentLatency(shard -> isLedBy(shard, "a-store-1") ? 400 : 65);

    cluster.waitUntil(() -> countLedShards("a-store-1") == 0, 6000);
  }

  @Test
  void comparesNoLeadersInTheFirstSecondsOfAnEpoch() {
    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.waitUntilServing("b", 2000);
    setIntentLatency(shard -> isLedBy(shard, "b-store-2") ? 400 : 65);

    requireNoMoveFor(10_000);
    cluster.waitUntil(() -> countLedShards("b-store-2") == 0, 4500);
  }

  @Test
  void takesNoMoreShardsFromAnOverloadedStoreThanItMust() {
    long shardCount = countLedShards("a-store-2");
    setIntentLatency(shard ->
        isLedBy(shard, "a-store-2") && countLedShards("a-store-2") == shardCount ? 400 : 65);

    cluster.runFor(20_000);

    assertThat(countLedShards("a-store-2")).isEqualTo(shardCount - 1);
  }

  @Test
  void keepsTheLeadersWhileAllGrantIntentsLate() {
    setIntentLatency(_ -> 2000);

    requireNoMoveFor(20_000);
  }

  @Test
  void keepsTheLeaderOfOneSlowShard() {
    setIntentLatency(shard -> shard.getShard() == 1 ? 2000 : 65);

    requireNoMoveFor(20_000);
  }

  @Test
  void namesASlowStandbyAndItsNodesInTheStatus() {
    cluster.throttleNodes("b-gateway", 300, 400, () -> true);

    cluster.runFor(10_000);

    ClusterStatus status = cluster.getStatus();
    assertThat(status.sites().getFirst().slowness()).isNull();
    assertThat(status.sites().getLast().slowness()).startsWith("b-gateway-1 did not run for 7");
    assertThat(status.nodes())
        .filteredOn(node -> node.findSlowness().isPresent())
        .hasSize(2)
        .allSatisfy(node -> {
          List<Integer> percents = Objects.requireNonNull(node.speed()).stalledPercents();
          assertThat(node.name()).startsWith("b-gateway");
          assertThat(percents.subList(0, 10)).containsOnly(0);
          assertThat(percents.subList(10, 12)).allMatch(percent -> percent >= 60 && percent <= 75);
        });
  }

  private void ejectAsLateLeader(String store) {
    setIntentLatency(shard -> isLedBy(shard, store) ? 400 : 65);
    cluster.waitUntil(() -> countLedShards(store) == 0, 10_000);
    setIntentLatency(_ -> 65);
  }

  private void setIntentLatency(ToLongFunction<ShardConfiguration> latencyMillis) {
    cluster
        .getGateways(cluster.getView().getActiveSite())
        .forEach(gateway -> gateway.intentLatencyMillis = latencyMillis);
  }

  /** A new epoch raises every term. */
  private void requireNoMoveFor(long durationMillis) {
    long termSum = cluster.sumTerms();
    cluster.runFor(durationMillis);
    assertThat(cluster.sumTerms()).as(() -> String.join("\n", cluster.events)).isEqualTo(termSum);
  }

  private long countLedShards(String store) {
    return cluster.getView().getShardsList().stream().filter(s -> isLedBy(s, store)).count();
  }

  private static boolean isLedBy(ShardConfiguration shard, String store) {
    return shard.getShard() > 0 && shard.getLeader().getNode().equals(store);
  }
}
