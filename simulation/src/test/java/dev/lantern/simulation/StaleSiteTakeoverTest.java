package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.MachineSpeed;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The standby returns after a long absence, just as the active site is destroyed (R4, R5). */
class StaleSiteTakeoverTest {
  @ParameterizedTest(
      name = "shardCount={0} diskNanosPerByte={1} cpuNanosPerByte={2} seed={3} minTailBytes={4}")
  @CsvSource({"128, 20000, 0, 2, 150000", "72, 25000, 20000, 3, 120000"})
  void copiesATailThatTakesSecondsInOneTerm(
      int shardCount, long diskNanosPerByte, long cpuNanosPerByte, long seed, long minTailBytes) {
    SimulatedWorld world = new SimulatedWorld(seed);
    SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, shardCount);
    ClusterWaiter waiter = new ClusterWaiter(cluster);
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    findMachines(cluster, Location.B).forEach(Machine::kill);
    Merchants merchants = new Merchants(cluster);
    merchants.start();
    world.runFor(SECONDS.toNanos(90));
    // The number of payments is random, and the copy's duration depends on the tail's size.
    if (measureTailBytes(cluster) < minTailBytes) {
      waiter.requireCondition(
          "the tail has grown", () -> measureTailBytes(cluster) >= minTailBytes);
    }
    merchants.stop();
    ClusterView before = cluster.getView();

    findMachines(cluster, Location.THIRD)
        .forEach(machine -> machine.setSpeed(new MachineSpeed(diskNanosPerByte, 0, 0)));
    findMachines(cluster, Location.B)
        .forEach(machine -> machine.setSpeed(new MachineSpeed(0, cpuNanosPerByte, 0)));
    findMachines(cluster, Location.A).forEach(Machine::kill);
    findMachines(cluster, Location.B).forEach(Machine::start);
    long startNanos = world.getNowNanos();
    waiter.requireCondition("site b serves", () -> isInstalledInEpoch2(cluster.getView()));

    // Without a tail the takeover takes 4.5 s, most of it the wait for a stable standby.
    assertThat(world.getNowNanos() - startNanos).isBetween(SECONDS.toNanos(8), SECONDS.toNanos(15));
    assertThat(cluster.getView().getShardsList())
        .allMatch(shard -> shard.getTerm() == before.getShards(shard.getShard()).getTerm() + 1);
    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);
  }

  /** Reading the shortest tail once takes 45 s. */
  @ParameterizedTest(name = "tailBytes={0}")
  @ValueSource(longs = {150_000, 300_000, 600_000, 1_200_000})
  void takesOverWithin30SecondsWhateverTheLengthOfTheTail(long tailBytes) {
    SimulatedCluster cluster = createCluster();
    growTail(cluster, tailBytes).stop();
    findMachines(cluster, Location.THIRD)
        .forEach(machine -> machine.setSpeed(new MachineSpeed(300_000, 0, 0)));

    findMachines(cluster, Location.A).forEach(Machine::kill);
    findMachines(cluster, Location.B).forEach(Machine::start);

    ClusterWaiter waiter = new ClusterWaiter(cluster);
    assertThat(waiter.waitUntil(() -> isInstalledInEpoch2(cluster.getView()), SECONDS.toNanos(30)))
        .isTrue();
  }

  /** The limit includes the gaps between the merchants' payments, and the acquirers' time. */
  @Test
  void approvesNewPaymentsWithin5SecondsAfterALongTail() {
    SimulatedCluster cluster = createCluster();
    growTail(cluster, 1_200_000);

    findMachines(cluster, Location.A).forEach(Machine::kill);
    findMachines(cluster, Location.B).forEach(Machine::start);

    ClusterWaiter waiter = new ClusterWaiter(cluster);
    assertThat(waiter.waitUntil(() -> hasNewApprovalInEachShard(cluster), SECONDS.toNanos(5)))
        .isTrue();
  }

  private static SimulatedCluster createCluster() {
    SimulatedCluster cluster = new SimulatedCluster(new SimulatedWorld(2), _ -> {}, 2);
    // Like the tail, the segments are scaled down by a factor of several hundred.
    cluster.useSmallSegments();
    return cluster;
  }

  /** Returns the merchants, which go on submitting payments. */
  private static Merchants growTail(SimulatedCluster cluster, long tailBytes) {
    ClusterWaiter waiter = new ClusterWaiter(cluster);
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    findMachines(cluster, Location.B).forEach(Machine::kill);
    Merchants merchants = new Merchants(cluster);
    merchants.start();
    waiter.requireWithin(
        "the tail has grown", () -> measureTailBytes(cluster) >= tailBytes, MINUTES.toNanos(60));
    return merchants;
  }

  private static boolean hasNewApprovalInEachShard(SimulatedCluster cluster) {
    return cluster.getPaymentChecker().getFinalOperations().stream()
            .filter(operation ->
                operation.getIntentEpoch() == 2 && operation.getOutcome() == Outcome.APPROVED)
            .map(operation -> References.getShard(operation.getReference()))
            .distinct()
            .count()
        == cluster.getTopology().getPaymentShardCount();
  }

  private static long measureTailBytes(SimulatedCluster cluster) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(machine -> machine.getNode().location() == Location.THIRD)
        .limit(1)
        .flatMap(logReplica -> logReplica.createReport().getReplicasList().stream())
        .mapToLong(ReplicaReport::getJournalBytes)
        .sum();
  }

  private static List<Machine> findMachines(SimulatedCluster cluster, Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }

  private static boolean isInstalledInEpoch2(ClusterView view) {
    return view.getEpoch() == 2
        && view.getShardsList().stream().allMatch(s -> s.getInstalledTerm() == s.getTerm());
  }
}
