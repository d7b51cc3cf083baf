package dev.lantern.store;

import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.replication.cluster.LocalSettings;
import dev.lantern.replication.journal.FileDisk;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.replication.shard.ReplicationSettings;
import dev.lantern.replication.shard.StateMachineFactory;
import dev.lantern.store.backup.BackupRoutes;
import dev.lantern.store.erasure.ErasurePasses;
import dev.lantern.store.erasure.ErasureRoutes;
import dev.lantern.store.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs a {@link ReplicaNode} on real event loops and files: the whole of a log replica. */
public final class ReplicaProcess {
  public static final String JOURNAL_DIRECTORY = "journal";

  private ReplicaProcess() {}

  /** Attaches a log replica to {@code runtime}. */
  public static void startLogReplica(NodeRuntime runtime) throws IOException {
    Journal journal = openNodeJournal(runtime);
    ReplicaNode node = startReplicas(runtime, journal, null);
    reportSettings(runtime, node, _ -> {});
    new BackupRoutes(runtime, node).addEntriesRoute();
    ErasurePasses.start(runtime, journal, () -> {});
    new ErasureRoutes(runtime, Map.of(), null).addRoutes();
  }

  /** {@code addShardSettings} adds what the node's shards report. It runs on the control loop. */
  static void reportSettings(
      NodeRuntime runtime, ReplicaNode node, Consumer<NodeSettings.Builder> addShardSettings) {
    Supplier<NodeSettings> source =
        () -> {
          NodeSettings.Builder settings =
              LocalSettings.describeNode(
                      runtime.getTopology(), runtime.getConfiguration().acquirers())
                  .setReplicasPerSite(runtime.getConfiguration().replicasPerSite());
          addShardSettings.accept(settings);
          return settings.build();
        };
    runtime.getControlLoop().runAndWait(() -> node.setSettingsSource(source));
  }

  /** Opens a store's journal, and makes it show which cluster owns the shard files. */
  static Journal openStoreJournal(NodeRuntime runtime, StorageEngine storageEngine)
      throws IOException {
    Journal journal = openNodeJournal(runtime);
    Path shardsDirectory = runtime.getNode().dataDirectory().resolve(StoreProcess.SHARDS_DIRECTORY);
    ClusterIdMarker marker = new ClusterIdMarker(shardsDirectory, journal);
    marker.restoreClusterId();
    if (journal.getClusterRecord().getClusterId() == 0 && journal.getStoredShards().isEmpty()) {
      // An empty journal would accept any cluster's id, whatever the shard files hold.
      for (int shard = 0; shard <= runtime.getTopology().getPaymentShardCount(); shard++) {
        LogPosition checkpoint = storageEngine.readCheckpointPosition(shard);
        if (checkpoint.getIndex() > 0) {
          journal.openShardLog(shard, Runnable::run).resumeFromCheckpoint(checkpoint);
        }
      }
    }
    Thread.ofVirtual().name("cluster-id-marker").start(marker::writeClusterId);
    return journal;
  }

  private static Journal openNodeJournal(NodeRuntime runtime) throws IOException {
    return openJournal(
        runtime.getNode().dataDirectory(),
        createIoThread("journal-writer"),
        createIoThread("journal-background"));
  }

  static ReplicaNode startReplicas(
      NodeRuntime runtime, Journal journal, @Nullable StateMachineFactory stateMachines) {
    NodeLoop controlLoop = runtime.getControlLoop();
    List<ReplicaNode.Loop> loops =
        Stream.concat(Stream.of(controlLoop), runtime.getWorkerLoops().stream())
            .map(loop -> new ReplicaNode.Loop(loop, loop.getNetwork(), loop.getRpc()))
            .toList();
    ReplicaNode node =
        controlLoop.callAndWait(() ->
            new ReplicaNode(
                runtime.getTopology(), ReplicationSettings.DEFAULT, loops, journal, stateMachines));
    // The workers must have registered their handlers before the peer port opens.
    runtime.getWorkerLoops().forEach(loop -> loop.runAndWait(() -> {}));
    ReplicaMetrics.register(runtime.getMetrics(), node);
    runtime.addShutdownHook(() -> {
      Semaphore closedLoops = new Semaphore(0);
      node.close(closedLoops::release);
      closedLoops.acquireUninterruptibly(runtime.getWorkerLoops().size());
    });
    return node;
  }

  /** Recovers or creates the journal in {@code dataDirectory}; see {@link Journal.Environment}. */
  public static Journal openJournal(Path dataDirectory, Executor writer, Executor background)
      throws IOException {
    Journal.Environment environment =
        new Journal.Environment(
            new FileDisk(dataDirectory.resolve(JOURNAL_DIRECTORY)),
            writer,
            background,
            System::nanoTime,
            new SecureRandom(),
            new JournalWritePacer(System::nanoTime, LockSupport::parkNanos)::waitBeforeWrite);
    // The stores that copy a tail drift apart, and a block that has left the cache is read again.
    long blockCacheBytes = Runtime.getRuntime().maxMemory() / 8;
    return new Journal(environment, Journal.Settings.DEFAULT.growBlockCache(blockCacheBytes));
  }

  /** An exception on this thread reaches the process's default handler, which halts. */
  private static Executor createIoThread(String name) {
    return Executors.newSingleThreadExecutor(Thread.ofPlatform().daemon().name(name).factory());
  }
}
