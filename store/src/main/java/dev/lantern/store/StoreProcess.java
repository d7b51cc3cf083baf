package dev.lantern.store;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.node.RecordErrorMetrics;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.warmup.ClassPreloader;
import dev.lantern.common.warmup.WarmUpRunner;
import dev.lantern.payments.erasure.ErasureContext;
import dev.lantern.payments.merchants.SystemShard;
import dev.lantern.payments.settlement.ShardSettlement;
import dev.lantern.payments.shard.BulkReadQueue;
import dev.lantern.payments.shard.MerchantReadQueue;
import dev.lantern.payments.shard.PaymentShard;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.store.backup.BackupRoutes;
import dev.lantern.store.backup.StoreRestorer;
import dev.lantern.store.cold.ColdStores;
import dev.lantern.store.erasure.ErasurePasses;
import dev.lantern.store.erasure.ErasureRoutes;
import dev.lantern.store.storage.StorageEngine;
import dev.lantern.store.warmup.LeaderWarmUp;
import dev.lantern.store.warmup.RoleObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A store: shard replicas that apply their journals to the storage engine. */
public final class StoreProcess {
  public static final String SHARDS_DIRECTORY = "shards";

  private final NodeRuntime runtime;
  private final StorageEngine storageEngine;
  private final ErasureContext erasure;
  private final Map<Scheduler, BulkReadQueue> bulkReadsByLoop = new ConcurrentHashMap<>();
  private final Map<Scheduler, MerchantReadQueue> merchantReadsByLoop = new ConcurrentHashMap<>();
  private final Map<Integer, AcquirerUsage> usageByShard = new ConcurrentHashMap<>();
  private volatile Map<String, String> storedGatewayValues = Map.of();

  private StoreProcess(NodeRuntime runtime, StorageEngine storageEngine) {
    this.runtime = runtime;
    this.storageEngine = storageEngine;
    this.erasure =
        new ErasureContext(
            runtime.getConfiguration().getErasure(),
            new ConcurrentHashMap<>(),
            new RecordErrorMetrics(runtime.getMetrics()));
  }

  /** Attaches a store to {@code runtime}. */
  public static void start(NodeRuntime runtime) throws IOException {
    StoreRestorer.requireNoInterruptedRestore(runtime.getNode().dataDirectory());
    Path shardsDirectory = runtime.getNode().dataDirectory().resolve(SHARDS_DIRECTORY);
    ColdStores coldStores =
        ColdStores.open(runtime.getConfiguration(), runtime.getNode(), shardsDirectory);
    StorageEngine storageEngine = new StorageEngine(shardsDirectory, coldStores);
    if (runtime.getNode().storageMemoryMib() instanceof Integer memoryMib) {
      storageEngine.setMemoryBytes((long) memoryMib << 20);
    }
    ClassPreloader.initializeJars(
        StoreProcess.class, PaymentShard.class, ReplicaNode.class, NodeRuntime.class);
    storageEngine.registerMetrics(runtime.getMetrics());
    runtime.addShutdownHook(storageEngine::close);
    StoreProcess process = new StoreProcess(runtime, storageEngine);
    Journal journal = ReplicaProcess.openStoreJournal(runtime, storageEngine);
    ReplicaNode node = ReplicaProcess.startReplicas(runtime, journal, process::openShard);
    long retentionSeconds =
        process.erasure.settings().findRetention().map(Duration::toSeconds).orElse(0L);
    ReplicaProcess.reportSettings(
        runtime,
        node,
        settings ->
            settings
                .setRetentionSeconds(retentionSeconds)
                .putAllUsageByShard(process.usageByShard)
                .putAllStoredGatewayValues(process.storedGatewayValues));
    new BackupRoutes(runtime, node).addRoutes();
    ErasurePasses.start(runtime, journal, storageEngine::compactErasableRows);
    new ErasureRoutes(runtime, process.erasure.tablesByShard(), coldStores.getObjects())
        .addRoutes();
    RoleObserver roles = new RoleObserver();
    WarmUpRunner.startThread(
        () ->
            new LeaderWarmUp(
                runtime.getNode().dataDirectory().resolve("warm-up"),
                runtime.getConfiguration().acquirers()),
        () -> roles.observeReplicas(node.createReport().getReplicasList()),
        roles::isWarm);
  }

  private StateMachine openShard(int shard, ReplicaNode.Loop loop) {
    ShardStorage storage = storageEngine.openShard(shard, loop.scheduler());
    if (shard == Topology.SYSTEM_SHARD) {
      return SystemShard.openStateMachine(
          loop.scheduler(), storage, values -> storedGatewayValues = values);
    }
    List<AcquirerProfile> acquirers = runtime.getConfiguration().acquirers();
    PaymentShard.Environment environment =
        new PaymentShard.Environment(
            loop.scheduler(),
            loop.rpc(),
            bulkReadsByLoop.computeIfAbsent(loop.scheduler(), BulkReadQueue::new),
            merchantReadsByLoop.computeIfAbsent(loop.scheduler(), MerchantReadQueue::new),
            runtime.getTopology(),
            acquirers,
            ShardSettlement.createLoader(loop.scheduler(), acquirers),
            usageByShard,
            erasure);
    return PaymentShard.createStateMachine(shard, storage, environment);
  }
}
