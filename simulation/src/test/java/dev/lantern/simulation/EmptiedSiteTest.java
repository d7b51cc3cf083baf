package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** An active site that has lost every replica copies snapshots if the standby cannot take over. */
class EmptiedSiteTest {
  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, 4);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void rebuildsWithoutALeaderWhileTheStandbyHasNoGateway(long seed) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, seed);
    fixture.startPayments(300);
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(listMachines(fixture, Role.STORE, Location.B))
        .flatMap(store -> ((ReplicaMachine) store).createReport().getReplicasList())
        .filteredOn(replica -> replica.getShard() == 1 && replica.getLast().getIndex() > 0)
        .isNotEmpty()
        .allMatch(replica -> replica.getStartIndex() > 0);

    listMachines(fixture, Role.GATEWAY, Location.B).forEach(Machine::kill);
    for (Machine store : listMachines(fixture, Role.STORE, Location.A)) {
      store.kill();
      store.damageDisk(Machine.DiskDamage.WIPE);
      store.start();
    }

    fixture.waitUntil("site a leads", fixture.cluster::isFullyRedundant, Duration.ofSeconds(30));
    assertThat(fixture.cluster.getView().getEpoch()).isEqualTo(1);
    assertThat(fixture.cluster.getView().getRecoveryHold()).isFalse();
    fixture.startPayments(10);
    fixture.closeBatch();
    fixture.checkSettlement();
  }

  private static List<Machine> listMachines(SettlementFixture fixture, Role role, Location site) {
    return fixture.cluster.getMachines().stream()
        .filter(machine -> machine.getNode().role() == role && machine.getNode().location() == site)
        .toList();
  }
}
