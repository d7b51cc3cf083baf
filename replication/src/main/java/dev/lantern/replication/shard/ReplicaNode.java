package dev.lantern.replication.shard;

import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterRecords;
import dev.lantern.replication.cluster.StoreWitnessClient;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.StoreReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A store or log replica without its I/O: what the real process and the simulator both run. */
public final class ReplicaNode {
  /** One event loop of the node. */
  public record Loop(Scheduler scheduler, Network network, Rpc rpc) {}

  private static final long PROBE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private final Topology topology;
  private final Scheduler controlScheduler;
  private final Journal journal;
  private final boolean hadEntriesAtStart;
  private final Member self;
  private final List<Loop> workerLoops;
  private final List<ShardHost> hosts = new ArrayList<>();
  private final StoreWitnessClient witness;

  /**
   * Starts the node. Called on the control loop.
   *
   * @param loops the control loop, then the worker loops
   * @param stateMachines null for a log replica
   */
  public ReplicaNode(
      Topology topology,
      ReplicationSettings settings,
      List<Loop> loops,
      Journal journal,
      @Nullable StateMachineFactory stateMachines) {
    Loop control = loops.getFirst();
    this.controlScheduler = control.scheduler();
    this.topology = topology;
    this.journal = journal;
    this.hadEntriesAtStart = !journal.getStoredShards().isEmpty();
    this.workerLoops = loops.subList(1, loops.size());
    this.self =
        Member.newBuilder()
            .setNode(control.network().getLocalAddress().node())
            .setIncarnation(controlScheduler.getRandom().nextLong())
            .setDiskId(journal.getDiskId())
            .build();
    this.witness =
        new StoreWitnessClient(
            controlScheduler, control.network(), topology, this::createReport, this::publishView);
    witness.setDiskWaitSource(journal::getStallNanos);
    SnapshotActivity snapshotActivity = new SnapshotActivity(controlScheduler);
    for (Loop worker : workerLoops) {
      LoopContext context =
          new LoopContext(
              self,
              topology,
              settings,
              worker.scheduler(),
              worker.network(),
              worker.rpc(),
              snapshotActivity,
              this::submitChange);
      ShardHost host =
          new ShardHost(
              context,
              journal,
              stateMachines == null
                  ? null
                  : shard -> stateMachines.openStateMachine(shard, worker));
      hosts.add(host);
      worker.scheduler().execute(host::start);
    }
    controlScheduler.schedulePeriodically(PROBE_PERIOD_NANOS, journal::probeDisk);
  }

  /**
   * Starts to check {@code source}'s settings against the cluster's. Called on the control loop.
   */
  public void setSettingsSource(Supplier<NodeSettings> source) {
    witness.setSettingsSource(source);
  }

  /** Returns the node's current state. May be called from any thread. */
  public StoreReport createReport() {
    StoreReport.Builder report =
        StoreReport.newBuilder().setMember(self).setCluster(journal.getClusterRecord());
    long stallNanos = journal.getStallNanos();
    for (ShardHost host : hosts) {
      ShardHost.Reports reports = host.getReports();
      report.addAllReplicas(reports.replicas());
      // A worker loop that is blocked, by a hung read for example, counts as a stalled disk.
      long ageNanos = controlScheduler.getMonotonicNanos() - reports.createdNanos();
      long tickNanos = TimeUnit.MILLISECONDS.toNanos(ReplicationSettings.TICK_MILLIS);
      stallNanos = Math.max(stallNanos, ageNanos - tickNanos);
    }
    return report
        .setDiskStallMillis(convertToMillis(stallNanos))
        .setPersistentStallMillis(convertToMillis(journal.getPersistentStallNanos()))
        .build();
  }

  private static int convertToMillis(long nanos) {
    return (int) Math.min(TimeUnit.NANOSECONDS.toMillis(nanos), Integer.MAX_VALUE);
  }

  /** Returns the replica of {@code shard}. Called on its loop, which has {@code loopIndex}. */
  public Optional<BackupSource> findBackupSource(int loopIndex, int shard) {
    return hosts.get(loopIndex - 1).findBackupSource(shard);
  }

  /** Closes the state machines; {@code onLoopClosed} runs once on each worker loop. */
  public void close(Runnable onLoopClosed) {
    for (int i = 0; i < hosts.size(); i++) {
      ShardHost host = hosts.get(i);
      workerLoops.get(i).scheduler().execute(host::close);
      workerLoops.get(i).scheduler().execute(onLoopClosed);
    }
  }

  private void submitChange(MembershipChange change) {
    controlScheduler.execute(() -> witness.submitChange(change));
  }

  private void publishView(ClusterView view) {
    journal.storeClusterRecord(
        ClusterRecords.createRecord(self, journal.getClusterRecord(), hadEntriesAtStart, view));
    ClusterView knownView = KnownMembers.removeUnknownMembers(view, topology);
    for (int i = 0; i < hosts.size(); i++) {
      ShardHost host = hosts.get(i);
      workerLoops.get(i).scheduler().execute(() -> host.updateView(knownView));
    }
  }
}
