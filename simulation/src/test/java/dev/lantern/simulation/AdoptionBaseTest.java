package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** The base of a set with two commit paths is in memory only, so a restart can lose it (R4). */
class AdoptionBaseTest {
  private final SimulatedCluster cluster = new SimulatedCluster(new SimulatedWorld(1), _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);

  @Test
  void adoptsTrimmedLogsWithEmptyLogReplicasAndNoStandby() {
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    Merchants merchants = new Merchants(cluster);
    merchants.start();
    runFor(40);
    merchants.stop();
    cluster.getMachines(ReplicaMachine.class).forEach(Machine::losePower);
    listReplicas(Location.THIRD).forEach(replica -> replica.damageDisk(Machine.DiskDamage.WIPE));
    listReplicas(Location.A).forEach(Machine::start);
    listReplicas(Location.THIRD).forEach(Machine::start);
    runFor(10);

    cluster.submitCommand(OperatorAction.OPERATOR_ACTION_ADOPT_SURVIVORS, "", () -> {});
    runFor(30);

    assertThat(cluster.getView().getRecoveryHold()).isTrue();
    assertThat(cluster.getView().getShardsList())
        .allMatch(shard -> shard.getInstalledTerm() == shard.getTerm());
    listReplicas(Location.B).forEach(Machine::start);
    waiter.requireCondition("the standby joins", cluster::isFullyRedundant);
  }

  private List<ReplicaMachine> listReplicas(Location location) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(machine -> machine.getNode().location() == location)
        .toList();
  }

  private void runFor(int seconds) {
    cluster.getWorld().runFor(TimeUnit.SECONDS.toNanos(seconds));
  }
}
