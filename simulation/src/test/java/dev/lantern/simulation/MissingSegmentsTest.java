package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site b has skipped its tail and leads, but no segment of that tail can be fetched. */
class MissingSegmentsTest {
  private final SimulatedWorld world = new SimulatedWorld(5);
  private final SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);

  @BeforeEach
  void takeOverWithoutOldSegments() {
    cluster.useSmallSegments();
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    findMachines(Location.B).forEach(Machine::kill);
    world.runFor(SECONDS.toNanos(3));
    merchants.start();
    world.runFor(SECONDS.toNanos(40));
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    // Only the first segment stays unreachable, because a pending void may need a recent one.
    cluster.dropMessages(message ->
        message instanceof ShardMessage shardMessage
            && shardMessage.getHistory().getRangeRequest().getFileName().startsWith("0-"));
    findMachines(Location.A).forEach(Machine::kill);
    findMachines(Location.B).forEach(Machine::start);
    world.runFor(SECONDS.toNanos(10));
  }

  @Test
  void servesNewPaymentsWhileOldKeysWait() {
    int operationCount = countOperations();
    merchants.replayAllKeys();
    world.runFor(SECONDS.toNanos(20));
    assertThat(merchants.isFinished()).isFalse();
    assertThat(countOperations()).isEqualTo(operationCount);

    merchants.start();
    world.runFor(SECONDS.toNanos(10));
    merchants.stop();
    assertThat(countOperations()).isGreaterThan(operationCount + 20);

    cluster.dropMessages(_ -> false);
    assertThat(waiter.waitUntil(merchants::isFinished, SECONDS.toNanos(60))).isTrue();
  }

  @Test
  void logReplicasKeepASegmentUntilBothSitesHaveIt() {
    findMachines(Location.A).forEach(Machine::start);
    waiter.requireCondition("site a is back", cluster::isFullyRedundant);
    world.runFor(SECONDS.toNanos(60));
    assertThat(listTailFiles()).anyMatch(name -> name.startsWith("shard-1-0-"));

    cluster.dropMessages(_ -> false);

    assertThat(waiter.waitUntil(() -> listTailFiles().isEmpty(), SECONDS.toNanos(120))).isTrue();
  }

  private int countOperations() {
    return cluster.getPaymentChecker().getFinalOperations().size();
  }

  private List<String> listTailFiles() {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .flatMap(machine -> machine.listJournalFiles().stream())
        .filter(name -> name.endsWith(".tail") && !name.contains("LIST"))
        .toList();
  }

  private List<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }
}
