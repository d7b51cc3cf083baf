package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The last entries of a tail capture and refund payments from all over it. */
class RemoteBlocksTest {
  private final SimulatedWorld world = new SimulatedWorld(5);
  private final SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);

  @Test
  void servesOldPaymentsBeforeAnySegmentHasArrived() {
    cluster.useSmallSegments();
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    findMachines(Location.B).forEach(Machine::kill);
    merchants.start();
    world.runFor(SECONDS.toNanos(120));
    merchants.stop();
    world.runFor(SECONDS.toNanos(10));
    // Site b must apply the following entries, and finds no source of a whole segment.
    cluster.dropMessages(message ->
        message instanceof ShardMessage sent
            && (sent.getHistory().hasOffer() || sent.getHistory().hasSegmentResponse()));
    merchants.start();
    for (int count = 0; count < 60; count++) {
      merchants.revisitEarlierRequest();
    }
    world.runFor(SECONDS.toNanos(2));
    merchants.stop();

    findMachines(Location.A).forEach(Machine::kill);
    findMachines(Location.B).forEach(Machine::start);
    merchants.replayAllKeys();

    waiter.requireCondition("every key is replayed", merchants::isFinished);
    assertThat(cluster.getMachines(ReplicaMachine.class))
        .filteredOn(machine -> machine.isRunning() && machine.getNode().role() == Role.STORE)
        .flatMap(machine -> machine.createReport().getReplicasList())
        .filteredOn(replica -> replica.getShard() == 1)
        .isNotEmpty()
        .allMatch(replica -> replica.getSegments().getMissingCount() > 10);
  }

  private List<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }
}
