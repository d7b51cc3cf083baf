package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.WitnessLayout;
import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules W1 to W3, with one witness at each location. */
class SpreadLayoutTest {
  private static final String THIRD_WITNESS = "witness-1";
  private static final String WITNESS_A = "a-witness-1";
  private static final String WITNESS_B = "b-witness-1";

  private WitnessCluster cluster = startCluster(1);

  static LongStream listSeeds() {
    return LongStream.range(0, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void servesThroughTheLossOfTheThirdLocation(long seed) {
    cluster = startCluster(seed);
    killThirdLocation();

    assertUndisturbedFor(20_000);
    assertThat(cluster.getLeader()).isEqualTo(WITNESS_B);
    assertThat(cluster.getStatus().standbyInSync()).isTrue();
  }

  @Test
  void repairsAStoreAndSwitchesOverWithoutTheThirdLocation() {
    killThirdLocation();
    cluster.runFor(5000);

    cluster.killNodes("a-store-1");
    cluster.waitUntilServing("a", 1500);
    cluster.executeCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b");
    cluster.waitUntilServing("b", 2000);

    waitUntilLedBy(WITNESS_A, 2000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a-", "b-"})
  void stopsWhenASiteIsLostAfterTheThirdLocation(String site) {
    killThirdLocation();
    cluster.runFor(5000);

    cluster.killNodes(site);
    cluster.runFor(1500);

    assertThat(cluster.runUntil(() -> cluster.holdsLease("a") || cluster.holdsLease("b"), 10_000))
        .isFalse();
  }

  @Test
  void takesOverWithoutAnOperatorJustAfterTheThirdLocationHasRestarted() {
    killThirdLocation();
    cluster.runFor(2000);
    cluster.startNodes(THIRD_WITNESS);
    cluster.startNodes("log-replica");
    cluster.waitUntil(() -> cluster.getWitness(THIRD_WITNESS).getView().getRevision() > 0, 500);

    cluster.killNodes("a-");

    cluster.waitUntilServing("b", 5000);
    assertThat(cluster.getView().getRecoveryHold()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void takesOverAsFastAsTheDefaultLayout(long seed) {
    cluster = startCluster(seed);
    cluster.killNodes("a-");
    cluster.waitUntilServing("b", 2000);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void takesOverAsFastWhenTheLeadingWitnessIsLostWithTheSite(long seed) {
    cluster = startCluster(seed);
    cluster.cutBothWays(THIRD_WITNESS, WITNESS_B);
    waitUntilLedBy(WITNESS_A, 2000);
    cluster.cuts.clear();
    cluster.runFor(1000);
    assertThat(cluster.getLeader()).isEqualTo(WITNESS_A);

    cluster.killNodes("a-");

    cluster.waitUntilServing("b", 2000);
  }

  @Test
  void tellsASiteOfACommitAfterOneTripFromTheLeader() {
    WitnessNode leader = cluster.getWitness(THIRD_WITNESS);
    leader.submitCommand(
        OperatorCommand.newBuilder().setAction(OperatorAction.OPERATOR_ACTION_SET_HOLD).build(),
        _ -> {});

    cluster.waitUntil(() -> cluster.getGateway("a-gateway-1").view.getRecoveryHold(), 100);

    assertThat(leader.getView().getRecoveryHold()).isFalse();
  }

  @Test
  void servesThroughTheLossOfTheStandbyWithItsWitness() {
    cluster.killNodes("b-");
    assertUndisturbedFor(10_000);
    assertThat(cluster.getStatus().standbyInSync()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"inbound", "outbound", "both"})
  void stopsASiteThatReachesOnlyItsOwnWitness(String direction) {
    for (String witness : List.of(THIRD_WITNESS, WITNESS_B)) {
      if (!direction.equals("inbound")) {
        cluster.cutOneWay("a-", witness);
      }
      if (!direction.equals("outbound")) {
        cluster.cutOneWay(witness, "a-");
      }
    }

    cluster.waitUntil(() -> !cluster.holdsLease("a"), 1500);
    cluster.waitUntilServing("b", 1000);
  }

  @Test
  void keepsTheSiteAndTheLeaderWhenTheSitesAreCutFromEachOther() {
    cluster.cutBothWays("a-", "b-");
    assertUndisturbedFor(20_000);
    assertThat(cluster.getLeader()).isEqualTo(THIRD_WITNESS);
  }

  @Test
  void grantsALeaseToASiteThatIsCutFromTheThirdLocation() {
    cluster.cutBothWays("b-", THIRD_WITNESS);
    assertUndisturbedFor(10_000);

    cluster.getGateways("a").forEach(gateway -> gateway.reachableAcquirers = List.of());

    cluster.waitUntilServing("b", 2000);
  }

  @Test
  void returnsTheLeadershipToTheThirdLocationOnceItIsSteady() {
    long endNanos = cluster.world.getNowNanos() + Duration.ofSeconds(30).toNanos();
    cluster.throttleNodes(THIRD_WITNESS, 300, 2000, () -> cluster.world.getNowNanos() < endNanos);
    assertUndisturbedFor(5000);

    assertThat(cluster.runUntil(cluster.getWitness(THIRD_WITNESS)::isLeader, 25_000)).isFalse();
    waitUntilLedBy(THIRD_WITNESS, 5000);
  }

  @Test
  void keepsALeaderWhileThePreferredWitnessHasAHungDisk() {
    cluster.getWitnessDisk(THIRD_WITNESS).setMaxWriteMillis(3_600_000);
    cluster.pauseNodes(THIRD_WITNESS);
    cluster.runFor(2000);
    cluster.resumeNodes(THIRD_WITNESS);
    cluster.runFor(1000);

    assertThat(cluster.runUntil(() -> !cluster.getWitness(WITNESS_B).isLeader(), 30_000)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresTheProbeOfASitesOwnWitness(boolean isThirdWitnessLost) {
    if (isThirdWitnessLost) {
      cluster.killNodes(THIRD_WITNESS);
    }
    cluster.getWitness(WITNESS_A).setIngressReachable(Location.A, false);
    cluster.getWitness(THIRD_WITNESS).setIngressReachable(Location.A, false);
    assertUndisturbedFor(10_000);

    cluster.getWitness(WITNESS_A).setIngressReachable(Location.A, true);
    cluster.getWitness(WITNESS_B).setIngressReachable(Location.A, false);

    cluster.waitUntilServing("b", 2000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesTheEpochOffASiteThatStallsWithItsWitness(boolean isThirdWitnessLost) {
    cluster.getGateways("a").forEach(gateway -> gateway.receivesRequests = true);
    if (isThirdWitnessLost) {
      cluster.killNodes(THIRD_WITNESS);
    }
    cluster.runFor(10_000);

    cluster.throttleNodes("a-", 300, 400, () -> true);

    // Without the third witness, each of the move's commits waits for a stall to end.
    cluster.waitUntilServing("b", isThirdWitnessLost ? 4000 : 2200);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNoTimeFromASiteThatAgreesOnlyWithItsOwnWitness(boolean isThirdLocationLost) {
    if (isThirdLocationLost) {
      killThirdLocation();
    }
    long errorMillis = Duration.ofDays(8).toMillis();
    cluster.findNodes("a-").forEach(node -> getProcess(node).setWallClockErrorMillis(errorMillis));

    // Outlasts the time for which the nodes hide a step.
    cluster.runFor(40_000);

    for (String node : List.of("a-gateway-1", "a-store-1", WITNESS_A, "b-gateway-1")) {
      assertThat(getProcess(node).getWallClockMillis() - cluster.world.getWallClockMillis())
          .as(node)
          .isBetween(-50L, 50L);
    }
  }

  private static WitnessCluster startCluster(long seed) {
    WitnessCluster started =
        WitnessCluster.startCluster(
            seed, WitnessCluster.createTopology(3, 12, WitnessLayout.SPREAD));
    assertThat(started.getLeader()).isEqualTo(THIRD_WITNESS);
    return started;
  }

  private SimulatedProcess getProcess(String node) {
    return cluster.world.findProcess(node).orElseThrow();
  }

  private void killThirdLocation() {
    cluster.killNodes(THIRD_WITNESS);
    cluster.killNodes("log-replica");
  }

  private void waitUntilLedBy(String witness, long timeoutMillis) {
    cluster.waitUntil(() -> cluster.findLeader().equals(Optional.of(witness)), timeoutMillis);
  }

  private void assertUndisturbedFor(long durationMillis) {
    long termSum = cluster.sumTerms();
    assertThat(cluster.runUntil(() -> !cluster.isServing("a"), durationMillis)).isFalse();
    assertThat(cluster.sumTerms()).isEqualTo(termSum);
  }
}
