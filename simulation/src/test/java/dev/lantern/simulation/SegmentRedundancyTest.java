package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site a is destroyed while site b is stale. One log replica must then suffice (R4). */
class SegmentRedundancyTest {
  private final SimulatedWorld world = new SimulatedWorld(5);
  private final SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);
  private final List<ReplicaMachine> logReplicas =
      cluster.getMachines(ReplicaMachine.class).stream()
          .filter(machine -> machine.getNode().role() == Role.LOG_REPLICA)
          .toList();

  @BeforeEach
  void startPaymentsWithoutStandby() {
    cluster.useSmallSegments();
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    findMachines(Location.B).forEach(Machine::kill);
    merchants.start();
    world.runFor(SECONDS.toNanos(10));
  }

  @Test
  void keepsEveryApprovalOnALogReplicaThatMissedDeltas() {
    logReplicas.getLast().kill();
    world.runFor(SECONDS.toNanos(40));
    logReplicas.getLast().start();
    finishPayments();

    skipTailAfterLossOfActiveSite();
    destroyMachine(logReplicas.getFirst());

    assertEveryKeyIsReplayed();
  }

  /** The other log replica is lost before it has served a segment to any background transfer. */
  @ParameterizedTest(name = "incompleteIndex={0}")
  @ValueSource(ints = {0, 1})
  void keepsEveryApprovalWhileALogReplicaLacksSegments(int incompleteIndex) {
    ReplicaMachine incompleteReplica = logReplicas.get(incompleteIndex);
    ReplicaMachine completeReplica = logReplicas.get(1 - incompleteIndex);
    cluster.dropMessages(message ->
        isSentBy(incompleteReplica, message, SegmentRedundancyTest::isSegmentDownload)
            || isSentBy(completeReplica, message, HistoryMessage::hasSegmentResponse));
    finishPayments();
    findMachines(Location.A).forEach(SegmentRedundancyTest::destroyMachine);
    findMachines(Location.B).forEach(Machine::start);
    waiter.requireCondition("site b leads", this::isInstalledInEpoch2);
    world.runFor(SECONDS.toNanos(5));

    destroyMachine(completeReplica);
    cluster.dropMessages(_ -> false);

    assertEveryKeyIsReplayed();
  }

  @Test
  void keepsSegmentsWhoseListIsDamaged() throws IOException {
    finishPayments();
    cluster.dropMessages(message ->
        message instanceof ShardMessage shardMessage
            && shardMessage.getHistory().getRangeRequest().getFileName().startsWith("0-"));
    skipTailAfterLossOfActiveSite();
    // The restart of the last log replica before the takeover would need an operator (R6).
    world.runFor(SECONDS.toNanos(10));
    destroyMachine(logReplicas.getFirst());

    logReplicas.getLast().kill();
    logReplicas.getLast().damageJournalFile("shard-1-LIST.tail");
    logReplicas.getLast().start();
    cluster.dropMessages(_ -> false);

    assertEveryKeyIsReplayed();
  }

  private static boolean isSentBy(
      ReplicaMachine machine, Message message, Predicate<HistoryMessage> selector) {
    return message instanceof ShardMessage sent
        && sent.getSender().getNode().equals(machine.getNode().name())
        && selector.test(sent.getHistory());
  }

  private static boolean isSegmentDownload(HistoryMessage message) {
    return message.getRangeRequest().getFileName().endsWith(".segment");
  }

  private boolean isInstalledInEpoch2() {
    return cluster.getView().getEpoch() == 2
        && cluster.getView().getShardsList().stream()
            .allMatch(shard -> shard.getInstalledTerm() == shard.getTerm());
  }

  private void finishPayments() {
    world.runFor(SECONDS.toNanos(20));
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
  }

  private void skipTailAfterLossOfActiveSite() {
    findMachines(Location.A).forEach(SegmentRedundancyTest::destroyMachine);
    findMachines(Location.B).forEach(Machine::start);
    waiter.requireCondition("site b has skipped its tail", this::hasMissingSegments);
  }

  private void assertEveryKeyIsReplayed() {
    assertThat(waiter.waitUntil(() -> !hasMissingSegments(), SECONDS.toNanos(60))).isTrue();
    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);
  }

  private static void destroyMachine(Machine machine) {
    machine.kill();
    machine.damageDisk(Machine.DiskDamage.WIPE);
  }

  private boolean hasMissingSegments() {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(Machine::isRunning)
        .flatMap(machine -> machine.createReport().getReplicasList().stream())
        .anyMatch(ReplicaReport::getHasMissingSegments);
  }

  private List<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }
}
