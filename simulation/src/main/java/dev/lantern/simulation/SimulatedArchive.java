package dev.lantern.simulation;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.AuditRecord;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.simulation.machine.JournalRestorer;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.simulation.machine.WitnessMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A backup that stops at some moment, and the restore procedure of docs/backup.md. */
final class SimulatedArchive {
  static final long RESTORED_EPOCH = 100;
  private static final long MAX_SHARD_LAG_NANOS = TimeUnit.SECONDS.toNanos(8);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final Topology topology;
  private final Map<Integer, List<Entry>> entriesByShard = new TreeMap<>();
  private final List<AcquirerProfile> profiles;
  private final long oldestSyncMs;
  private boolean isRestored;

  /** Archives what has been committed. Shards are archived independently, so some go further. */
  SimulatedArchive(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.getWorld();
    this.topology = cluster.getTopology();
    this.profiles = cluster.getAcquirerLinks().getProfiles();
    this.oldestSyncMs = world.getWallClockMillis();
    for (int index = 0; index <= topology.getPaymentShardCount(); index++) {
      int shard = index;
      archiveShard(shard);
      if (world.getRandom().nextBoolean()) {
        world.schedule(world.getRandom().nextLong(MAX_SHARD_LAG_NANOS), () -> archiveShard(shard));
      }
    }
  }

  long getOldestSyncMs() {
    return oldestSyncMs;
  }

  /** Erases every disk, and starts the cluster from the archive, in the recovery hold. */
  void restoreCluster() {
    // The configuration file is restored with the archive.
    restoreCluster(profiles);
  }

  void restoreCluster(List<AcquirerProfile> restoredProfiles) {
    isRestored = true;
    Location site = world.getRandom().nextBoolean() ? Location.A : Location.B;
    cluster.addTrace("Every disk is lost; restoring site " + site.getLabel());
    cluster.getAcquirerLinks().setProfiles(restoredProfiles);
    cluster.restartStores(restoredProfiles);
    for (Machine machine : cluster.getMachines()) {
      machine.losePower();
      machine.damageDisk(Machine.DiskDamage.WIPE);
    }
    // The procedure takes minutes, and no message stays in the network for that long.
    world.runFor(TimeUnit.SECONDS.toNanos(4));
    entriesByShard.forEach(
        (shard, entries) -> cluster.getJournalChecker(shard).truncateHistory(entries.size()));
    cluster.getProtocolChecker().expectRebuiltWitnesses();
    for (ReplicaMachine store : cluster.getMachines(ReplicaMachine.class)) {
      if (store.getNode().role() == Role.STORE && store.getNode().location() == site) {
        Map<Integer, List<Entry>> hostedEntries = new TreeMap<>(entriesByShard);
        hostedEntries
            .keySet()
            .retainAll(
                InitialState.listHostedShards(
                    topology, cluster.getReplicasPerSite(), store.getNode().name()));
        JournalRestorer.restoreJournal(store, hostedEntries, world.getRandom());
      }
    }
    cluster.getMachines(WitnessMachine.class).getFirst().setContent(createWitnessContent(site));
    cluster.getMachines().forEach(Machine::start);
  }

  private void archiveShard(int shard) {
    if (!isRestored) {
      entriesByShard.put(shard, cluster.getJournalChecker(shard).getCommittedEntries());
      cluster.addTrace("Archived shard " + shard);
    }
  }

  private ByteString createWitnessContent(Location site) {
    AuditRecord.Builder rebuild = AuditRecord.newBuilder().setEpoch(RESTORED_EPOCH);
    rebuild
        .getCommandBuilder()
        .setAction(OperatorAction.OPERATOR_ACTION_REBUILD_WITNESSES)
        .setTarget(site.getLabel());
    return InitialState.createRecoveryContent(
        topology, cluster.getReplicasPerSite(), rebuild.build());
  }
}
