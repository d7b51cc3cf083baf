package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.MachineSpeed;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * While a site is absent, every commit waits for a log replica, and no new leader can be faster.
 */
class SlowLogReplicaTest {
  private static final Duration STEP = Duration.ofMillis(100);

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void keepsTheLeadersWhileTheLogReplicasDisksStall(long seed) {
    SettlementFixture fixture = createClusterWithoutSiteB(seed);
    List<Long> terms = listTerms(fixture);

    // In every 2.5 s the disks hang for 2.
    for (int stepIndex = 0; stepIndex < 300; stepIndex++) {
      boolean isHung = stepIndex % 25 < 20;
      applyToLogReplicas(fixture, machine -> machine.setDiskHung(isHung));
      fixture.submitPayment();
      fixture.runFor(STEP);
    }

    assertThat(listTerms(fixture)).isEqualTo(terms);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void takesOverBehindLogReplicasThatAnswerSecondsLate(long seed) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, seed);
    fixture.runFor(Duration.ofSeconds(3));
    MachineSpeed saturated = new MachineSpeed(0, 0, Duration.ofMillis(1500).toNanos());
    applyToLogReplicas(fixture, machine -> machine.setSpeed(saturated));

    fixture.applyToSite(Location.A, Machine::kill);
    fixture.waitUntil("site b commits", () -> isInstalled(fixture, 2), Duration.ofSeconds(15));
    List<Long> terms = listTerms(fixture);
    assertThat(terms).allMatch(term -> term <= 3);
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(listTerms(fixture)).isEqualTo(terms);
    fixture.submitPayment();
    fixture.runFor(Duration.ofSeconds(10));
    assertThat(fixture.readOutcomes()).hasSize(1);
  }

  @Test
  @ExpectedToFail("5.4: each step of a takeover waits for the saturated log replicas")
  void takesOverWithin30SecondsBehindLogReplicasThatAnswer15SecondsLate() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    fixture.runFor(Duration.ofSeconds(3));
    MachineSpeed saturated = new MachineSpeed(0, 0, Duration.ofSeconds(15).toNanos());
    applyToLogReplicas(fixture, machine -> machine.setSpeed(saturated));

    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(isInstalled(fixture, 2)).isTrue();
  }

  private static SettlementFixture createClusterWithoutSiteB(long seed) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, seed);
    fixture.applyToSite(Location.B, Machine::kill);
    fixture.runFor(Duration.ofSeconds(3));
    return fixture;
  }

  private static boolean isInstalled(SettlementFixture fixture, long epoch) {
    return fixture.cluster.getView().getShardsList().stream()
        .allMatch(s -> s.getEpoch() == epoch && s.getInstalledTerm() == s.getTerm());
  }

  private static List<Long> listTerms(SettlementFixture fixture) {
    return fixture.cluster.getView().getShardsList().stream()
        .map(ShardConfiguration::getTerm)
        .toList();
  }

  private static void applyToLogReplicas(SettlementFixture fixture, Consumer<Machine> action) {
    fixture.cluster.getMachines().stream()
        .filter(machine -> machine.getNode().role() == Role.LOG_REPLICA)
        .forEach(action);
  }
}
