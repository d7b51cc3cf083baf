package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.simulation.machine.WitnessMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which stores may join an in-sync set, lead a shard, or supply a snapshot. */
class ReplicaEligibilityTest {
  private static final int SHARD = 1;

  /** Each of a site's two stores leads one payment shard, and follows the other. */
  private final SimulatedCluster cluster =
      LongStream.range(1, 500)
          .mapToObj(seed -> new SimulatedCluster(new SimulatedWorld(seed), _ -> {}, 2))
          .filter(candidate -> candidate.getReplicasPerSite() == 2)
          .filter(candidate -> candidate.getTopology().getNodes(Role.STORE).size() == 4)
          .findFirst()
          .orElseThrow();

  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);
  private final List<ShardMessage> messages = new ArrayList<>();

  @BeforeEach
  void startPayments() {
    cluster.useSmallSegments();
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    merchants.start();
  }

  @Test
  void reportsNoRebuildWhileItDownloadsEvictedSegments() {
    SimulatedColdStorage cold = new SimulatedColdStorage(cluster, /* hotWindowBytes= */ 0);
    runFor(120);
    finishPayments();
    runFor(30);
    cold.getObjects(Location.A, SHARD).setAvailable(false);
    recordMessages();

    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);

    assertThat(messages).anyMatch(sent -> sent.getHistory().hasRangeRequest());
    assertThat(messages).noneMatch(sent -> sent.getAppendResult().getIsRebuilding());
    runFor(30);
    assertThat(
            cluster.getMachines(WitnessMachine.class).stream()
                .flatMap(witness -> witness.findLeader().stream()))
        .as("segments in unreachable cold storage are no copies")
        .singleElement()
        .matches(leader -> !leader.findStatus().orElseThrow().fullyReplicated());
  }

  @Test
  void neitherLeadsNorSuppliesASnapshotWithWrongRecords() {
    runFor(5);
    ReplicaMachine leader = findStoreAtSiteA(/* isLeader= */ true);
    ReplicaMachine follower = findStoreAtSiteA(/* isLeader= */ false);
    swapUnsealedRecords(follower.findStorage(SHARD).orElseThrow());
    runFor(20);
    finishPayments();
    assertThat(getReport(follower).getHasMissingSegments()).isTrue();
    recordMessages();

    leader.kill();
    leader.damageDisk(Machine.DiskDamage.WIPE);
    leader.start();
    runFor(60);

    assertThat(getReport(leader).getLast().getIndex()).isPositive();
    assertThat(messages)
        .filteredOn(sent ->
            sent.getShard() == SHARD
                && sent.getSender().getNode().equals(follower.getNode().name()))
        .isNotEmpty()
        .noneMatch(
            sent -> sent.hasAppend() || sent.getSnapshot().getManifestResponse().hasManifest());
  }

  @Test
  void suppliesNoBackupSnapshotWithWrongRecords() {
    runFor(5);
    ReplicaMachine leader = findStoreAtSiteA(/* isLeader= */ true);
    ReplicaMachine follower = findStoreAtSiteA(/* isLeader= */ false);
    assertThat(canOpenBackupSnapshot(follower)).isTrue();

    swapUnsealedRecords(follower.findStorage(SHARD).orElseThrow());
    runFor(20);
    finishPayments();

    assertThat(canOpenBackupSnapshot(follower)).isFalse();
    assertThat(canOpenBackupSnapshot(leader)).isTrue();
  }

  private static boolean canOpenBackupSnapshot(ReplicaMachine store) {
    var snapshot = store.findBackupSource(SHARD).orElseThrow().openSnapshot();
    snapshot.ifPresent(reader -> reader.close());
    return snapshot.isPresent();
  }

  private static void swapUnsealedRecords(ShardStorage storage) {
    NavigableMap<Long, byte[]> records = new TreeMap<>();
    storage.scanRecords(0, (sequence, record) -> records.put(sequence, record) == null);
    var last = records.lastEntry();
    var previous = records.lowerEntry(last.getKey());
    records.put(last.getKey(), previous.getValue());
    records.put(previous.getKey(), last.getValue());
    storage.deleteRecordsBefore(Long.MAX_VALUE);
    records.forEach(storage::putRecord);
  }

  private ReplicaMachine findStoreAtSiteA(boolean isLeader) {
    String leaderName = cluster.getView().getShards(SHARD).getLeader().getNode();
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(store -> store.getNode().location() == Location.A)
        .filter(store -> store.getNode().name().equals(leaderName) == isLeader)
        .findFirst()
        .orElseThrow();
  }

  private void recordMessages() {
    cluster.setMessageObserver(message -> {
      if (message instanceof ShardMessage sent) {
        messages.add(sent);
      }
    });
  }

  private void finishPayments() {
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
  }

  private void runFor(int seconds) {
    cluster.getWorld().runFor(SECONDS.toNanos(seconds));
  }

  private static ReplicaReport getReport(ReplicaMachine store) {
    return store.createReport().getReplicasList().stream()
        .filter(report -> report.getShard() == SHARD)
        .findFirst()
        .orElseThrow();
  }
}
