package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.lantern.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class ClockQuorumTest {
  private static final long MAX_ERROR_MILLIS = 50;

  private final WitnessCluster cluster = WitnessCluster.startCluster(1);

  @ParameterizedTest
  @CsvSource({"a-store-1, P8D", "a-, P8D", "a-, -PT3H", "b-, PT3S", "witness-, -P400D"})
  void correctsTheClocksOfOneNodeOrLocationAtOnce(String prefix, Duration error) {
    setClockErrors(prefix, error);

    checkClocksFor("", 3_000);

    assertThat(getProcess(cluster.findNodes(prefix).getFirst()).getWallClock().getErrorMillis())
        .isCloseTo(error.toMillis(), within(MAX_ERROR_MILLIS));
  }

  @Test
  void keepsTheLastAgreedTimeWhileNoTwoLocationsAgree() {
    cluster.killNodes("b-");
    setClockErrors("a-", Duration.ofDays(8));

    checkClocksFor("a-", 10_000);
  }

  @Test
  void passesTheLastAgreedTimeToANodeThatRestartsWhileNoTwoLocationsAgree() {
    restartAStoreWithoutAgreement(List.of());

    checkClocksFor("a-", 1_000);
  }

  @Test
  void keepsTheLastAgreedTimeAcrossRestartsOfAllWitnesses() {
    restartAStoreWithoutAgreement(cluster.findNodes("witness-"));

    checkClocksFor("a-", 1_000);
  }

  @Test
  void keepsTheLastAgreedTimeWhileTheOnlyWitnessThatHasItIsPaused() {
    restartWitnessesWithoutAgreement(List.of("witness-1", "witness-2"));
    cluster.pauseNodes("witness-3");

    restartNodesWithWrongClocks("a-store-1");

    checkClocksFor("a-", 1_000);
  }

  @Test
  @ExpectedToFail("1.15: the last agreed time is lost when every node has restarted")
  void keepsTheLastAgreedTimeAcrossASimultaneousRestartOfAllNodes() {
    restartWitnessesWithoutAgreement(List.of());
    List<String> prefixes = List.of("a-", "witness-", "log-");
    prefixes.forEach(cluster::killNodes);
    cluster.runFor(2_000);

    prefixes.forEach(cluster::startNodes);
    setClockErrors("a-", Duration.ofDays(8));
    cluster.runFor(5_000);

    checkClocksFor("a-", 1_000);
  }

  @Test
  void correctsANodeThatStartsWithAWrongClockBeforeItLeads() {
    cluster.killNodes("a-store-1");
    cluster.runFor(2_000);
    cluster.startNodes("a-store-1");
    setClockErrors("a-store-1", Duration.ofDays(8));

    cluster.runFor(200);

    assertThat(cluster.getView().getShardsList())
        .noneMatch(shard -> shard.getLeader().getNode().equals("a-store-1"));
    checkClocksFor("", 1_000);
  }

  @Test
  void ignoresTheTimeInDelayedResponses() {
    cluster.pauseNodes("a-store-1");
    cluster.runFor(10_000);
    cluster.resumeNodes("a-store-1");

    checkClocksFor("", 1_000);
  }

  @Test
  @ExpectedToFail("1.14: two locations with the same wrong clock outvote the third")
  void keepsTheTimeWhenTwoLocationsHaveTheSameWrongClock() {
    setClockErrors("a-", Duration.ofDays(8));
    setClockErrors("b-", Duration.ofDays(8));

    checkClocksFor("", 40_000);
  }

  @Test
  void followsAStepOfAllClocksThatLasts() {
    setClockErrors("", Duration.ofHours(1));

    checkClocksFor("", 30_000);
    cluster.runFor(1_000);

    assertThat(getErrorMillis("a-store-1")).isEqualTo(Duration.ofHours(1).toMillis());
  }

  @ParameterizedTest
  @CsvSource({"P30D", "-P30D", "PT5S"})
  void ignoresABriefStepOfAllClocksAlsoOnNodesThatRestart(Duration error) {
    setClockErrors("", error);
    checkClocksFor("", 2_000);
    for (String node : List.of("witness-2", "a-store-1", "b-gateway-1")) {
      cluster.killNodes(node);
      cluster.startNodes(node);
      setClockErrors(node, error);
    }
    cluster.runFor(500);
    checkClocksFor("", 6_000);

    setClockErrors("", Duration.ZERO);

    checkClocksFor("", 40_000);
  }

  private void restartAStoreWithoutAgreement(List<String> restartedWitnesses) {
    restartWitnessesWithoutAgreement(restartedWitnesses);
    restartNodesWithWrongClocks("a-store-1");
  }

  private void restartWitnessesWithoutAgreement(List<String> restartedWitnesses) {
    cluster.killNodes("b-");
    setClockErrors("a-", Duration.ofDays(8));
    // Outlasts the time for which the nodes hide a step.
    cluster.runFor(40_000);
    for (String witness : restartedWitnesses) {
      cluster.killNodes(witness);
      cluster.startNodes(witness);
      cluster.runFor(5_000);
    }
  }

  private void restartNodesWithWrongClocks(String prefix) {
    cluster.killNodes(prefix);
    cluster.startNodes(prefix);
    setClockErrors(prefix, Duration.ofDays(8));
    cluster.runFor(500);
  }

  private void setClockErrors(String prefix, Duration error) {
    cluster.findNodes(prefix).forEach(n -> getProcess(n).setWallClockErrorMillis(error.toMillis()));
  }

  private void checkClocksFor(String prefix, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      for (String node : cluster.findNodes(prefix)) {
        assertThat(getErrorMillis(node)).as(node).isBetween(-MAX_ERROR_MILLIS, MAX_ERROR_MILLIS);
      }
      cluster.runFor(10);
    }
  }

  private long getErrorMillis(String node) {
    return getProcess(node).getWallClockMillis() - cluster.world.getWallClockMillis();
  }

  private SimulatedProcess getProcess(String node) {
    return cluster.world.findProcess(node).orElseThrow();
  }
}
