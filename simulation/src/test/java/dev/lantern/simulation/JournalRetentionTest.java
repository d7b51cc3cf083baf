package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What a leader's journal keeps, and lacks, for the replicas outside its in-sync set. */
class JournalRetentionTest {
  private static final int SHARD = 1;

  private final SimulatedCluster cluster =
      LongStream.range(1, 100)
          .mapToObj(seed -> new SimulatedCluster(new SimulatedWorld(seed), _ -> {}, 1))
          .filter(candidate -> candidate.getReplicasPerSite() == 2)
          .filter(candidate -> candidate.getTopology().getNodes(Role.STORE).size() == 4)
          .filter(candidate -> candidate.getTopology().getNodes(Role.LOG_REPLICA).size() == 2)
          .findFirst()
          .orElseThrow();
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);

  @BeforeEach
  void startPayments() {
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    merchants.start();
    runFor(3);
  }

  @Test
  void trimsWhatAFollowerWithAHungDiskNeverAcknowledges() {
    findMachine("b-store-2").setDiskHung(true);
    runFor(2);
    long hungIndex = getReplica("b-store-2").getLast().getIndex();
    runFor(40);
    merchants.stop();

    waiter.requireWithin(
        "the leader trims its journal",
        () -> getReplica(getConfiguration().getLeader().getNode()).getStartIndex() > hungIndex,
        MINUTES.toNanos(21));
  }

  @Test
  void refillsALogReplicaUnderALeaderThatWasRebuiltAfterTheBase() {
    String leader = getConfiguration().getLeader().getNode();
    findMachine("b-store-1").kill();
    findMachine("b-store-2").kill();
    runFor(30);
    // The other store keeps the journal from the base, so a snapshot needs a damaged journal.
    ReplicaMachine store = findMachine(leader);
    store.kill();
    store.wipeJournal();
    runFor(3);
    store.start();
    waiter.requireCondition(
        "the store leads again",
        () -> getConfiguration().getLeader().equals(store.createReport().getMember()));
    assertThat(getReplica(leader).getStartIndex())
        .isGreaterThan(getConfiguration().getBase().getIndex());

    ReplicaMachine logReplica = findMachine("third-log-replica-1");
    logReplica.kill();
    logReplica.damageDisk(Machine.DiskDamage.WIPE);
    runFor(3);
    logReplica.start();

    waiter.requireWithin(
        "the log replica rejoins",
        () -> getConfiguration().getInSyncList().contains(logReplica.createReport().getMember()),
        SECONDS.toNanos(10));
    assertThat(getReplica("third-log-replica-1").getHoldsBase()).isTrue();
  }

  private ShardConfiguration getConfiguration() {
    return cluster.getView().getShards(SHARD);
  }

  private ReplicaReport getReplica(String node) {
    return findMachine(node).createReport().getReplicasList().stream()
        .filter(replica -> replica.getShard() == SHARD)
        .findFirst()
        .orElseThrow();
  }

  private ReplicaMachine findMachine(String node) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(machine -> machine.getNode().name().equals(node))
        .findFirst()
        .orElseThrow();
  }

  private void runFor(int seconds) {
    cluster.getWorld().runFor(SECONDS.toNanos(seconds));
  }
}
