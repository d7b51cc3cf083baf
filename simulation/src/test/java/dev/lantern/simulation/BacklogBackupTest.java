package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.shard.IndexFiles;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

/** No archive has index files, so a snapshot must have every key up to its position. */
class BacklogBackupTest {
  private static final int SHARD = 1;

  private final SimulatedWorld world = new SimulatedWorld(5);
  private final SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);
  private final AtomicReference<String> blockedName = new AtomicReference<>();

  @Test
  void refusesASnapshotUntilEveryIndexFileIsImported() {
    cluster.useSmallSegments();
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    findMachines(Location.B).forEach(Machine::kill);
    world.runFor(SECONDS.toNanos(3));
    merchants.start();
    world.runFor(SECONDS.toNanos(60));
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    findMachines(Location.A).forEach(Machine::kill);
    findMachines(Location.B).forEach(Machine::start);
    cluster.dropMessages(
        message -> message instanceof ShardMessage sent && isBlockedDownload(sent));
    waiter.requireCondition("site b leads", this::isInstalledInEpoch2);
    world.runFor(SECONDS.toNanos(5));

    assertThat(blockedName.get()).isNotNull();
    assertThat(openLeaderSnapshot()).isEmpty();

    cluster.dropMessages(_ -> false);
    assertThat(waiter.waitUntil(() -> openLeaderSnapshot().isPresent(), SECONDS.toNanos(120)))
        .isTrue();
  }

  /** Blocks the first index file that a store requests in the background. */
  private boolean isBlockedDownload(ShardMessage message) {
    String name = message.getHistory().getRangeRequest().getFileName();
    if (message.getShard() != SHARD || !IndexFiles.isIndexFile(name)) {
      return false;
    }
    if (message.getHistory().getRangeRequest().getIsDeferrable()) {
      blockedName.compareAndSet(null, name);
    }
    return name.equals(blockedName.get());
  }

  private Optional<SnapshotReader> openLeaderSnapshot() {
    String leader = cluster.getView().getShards(SHARD).getLeader().getNode();
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(machine -> machine.getNode().name().equals(leader))
        .findFirst()
        .flatMap(machine -> machine.findBackupSource(SHARD))
        .orElseThrow()
        .openSnapshot();
  }

  private boolean isInstalledInEpoch2() {
    ShardConfiguration shard = cluster.getView().getShards(SHARD);
    return cluster.getView().getEpoch() == 2 && shard.getInstalledTerm() == shard.getTerm();
  }

  private List<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }
}
