package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Address;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.journal.SyncBatcher;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The shard replicas of one worker loop: opens and removes them, and delivers their events. */
final class ShardHost {
  /** The replicas' reports, and when the loop produced them. */
  record Reports(List<ReplicaReport> replicas, long createdNanos) {}

  private static final long MAX_REPORT_AGE_NANOS =
      TimeUnit.MILLISECONDS.toNanos(2 * ReplicationSettings.TICK_MILLIS);

  private final LoopContext loop;
  private final Journal journal;
  private final SyncBatcher syncBatcher;
  private final @Nullable IntFunction<StateMachine> stateMachineOpener;
  private final SortedMap<Integer, ShardReplica> replicasByShard = new TreeMap<>();
  private final BackgroundApplier backgroundApplier;
  private volatile Reports reports;
  private boolean isClosed;

  /** {@code stateMachineOpener} is null on a log replica, which hosts every shard. */
  ShardHost(
      LoopContext loop, Journal journal, @Nullable IntFunction<StateMachine> stateMachineOpener) {
    this.loop = loop;
    this.journal = journal;
    this.syncBatcher = new SyncBatcher(journal, this::executeJournalCallback);
    this.stateMachineOpener = stateMachineOpener;
    this.backgroundApplier = new BackgroundApplier(loop.scheduler());
    this.reports = new Reports(List.of(), loop.scheduler().getMonotonicNanos());
  }

  void start() {
    // Stored shards can follow a leader and be sealed even before the witness is reachable.
    journal.getStoredShards().stream().filter(this::ownsShard).forEach(this::openReplica);
    loop.network().register(ShardMessage.getDefaultInstance(), this::handleMessage);
    long tickNanos = TimeUnit.MILLISECONDS.toNanos(ReplicationSettings.TICK_MILLIS);
    loop.scheduler().schedulePeriodically(tickNanos, this::handleTick);
  }

  /** May be called from any thread. */
  Reports getReports() {
    return reports;
  }

  void updateView(ClusterView view) {
    for (ShardConfiguration configuration : view.getShardsList()) {
      int shard = configuration.getShard();
      if (isClosed || !ownsShard(shard)) {
        continue;
      }
      if (!replicasByShard.containsKey(shard)
          && (stateMachineOpener == null
              || configuration.getReplicasList().contains(loop.self().getNode()))) {
        openReplica(shard);
      }
      ShardReplica replica = replicasByShard.get(shard);
      if (replica != null) {
        replica.updateView(view);
      }
    }
    publishReports();
  }

  Optional<BackupSource> findBackupSource(int shard) {
    return Optional.ofNullable(replicasByShard.get(shard)).map(ShardReplica::getBackupSource);
  }

  void close() {
    isClosed = true;
    replicasByShard.values().forEach(replica -> replica.close(false));
    replicasByShard.clear();
  }

  private boolean ownsShard(int shard) {
    Address address = loop.topology().getShardAddress(loop.self().getNode(), shard);
    return address.equals(loop.network().getLocalAddress());
  }

  private void openReplica(int shard) {
    ShardLog log = journal.openShardLog(shard, syncBatcher);
    StateMachine stateMachine = stateMachineOpener == null ? null : stateMachineOpener.apply(shard);
    replicasByShard.put(shard, new ShardReplica(shard, loop, journal, log, stateMachine));
  }

  private void handleMessage(Address source, ShardMessage message) {
    ShardReplica replica = replicasByShard.get(message.getShard());
    if (replica != null && source.node().equals(message.getSender().getNode())) {
      replica.handleMessage(message);
      refreshReports();
    }
  }

  private void executeJournalCallback(Runnable callback) {
    loop.scheduler()
        .execute(() -> {
          callback.run();
          refreshReports();
        });
  }

  /** Old reports mean a blocked loop to the witnesses, and a backlog of work delays the tick. */
  private void refreshReports() {
    if (loop.scheduler().getMonotonicNanos() - reports.createdNanos() > MAX_REPORT_AGE_NANOS) {
      publishReports();
    }
  }

  private void handleTick() {
    for (ShardReplica replica : List.copyOf(replicasByShard.values())) {
      if (replica.isObsolete()) {
        replicasByShard.values().remove(replica);
        replica.close(true);
      } else {
        replica.handleTick();
      }
    }
    backgroundApplier.startPass(
        replicasByShard.values().stream().map(ShardReplica::getReplicatedLog).toList());
    publishReports();
  }

  private void publishReports() {
    reports =
        new Reports(
            replicasByShard.values().stream().map(ShardReplica::createReport).toList(),
            loop.scheduler().getMonotonicNanos());
  }
}
