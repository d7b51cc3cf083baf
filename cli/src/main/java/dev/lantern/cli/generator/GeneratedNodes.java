package dev.lantern.cli.generator;

import com.google.protobuf.ByteString;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.ClusterRecord;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.store.ReplicaProcess;
import dev.lantern.store.StoreProcess;
import dev.lantern.store.storage.ShardFiles;
import dev.lantern.witness.WitnessStateFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;

/** The data directories of the nodes on this machine, none of which has ever started. */
record GeneratedNodes(
    ClusterConfiguration configuration, LedgerPlan plan, List<NodeConfiguration> nodes) {
  private static final String STAGING_DIRECTORY = "generated.partial";

  /** Throws if a node holds anything that a generated ledger would replace. */
  void requireUnused() throws IOException {
    for (NodeConfiguration node : nodes) {
      Path witnessFile = WitnessStateFile.getPath(node);
      if (Files.exists(node.dataDirectory().resolve(ReplicaProcess.JOURNAL_DIRECTORY))
          || Files.exists(node.dataDirectory().resolve(StoreProcess.SHARDS_DIRECTORY))
          || (Files.exists(witnessFile)
              && !ByteString.copyFrom(Files.readAllBytes(witnessFile))
                  .equals(
                      InitialState.createContent(
                          configuration.toTopology(), configuration.replicasPerSite())))) {
        throw new OperationException(
            node.dataDirectory() + " holds data. A ledger can be generated only for a new cluster");
      }
    }
  }

  /** Generates each shard once, and links its files into every store that hosts it. */
  void fillStores(IntConsumer onDay) throws IOException {
    List<NodeConfiguration> stores =
        nodes.stream().filter(node -> node.role() == Role.STORE).toList();
    if (stores.isEmpty()) {
      return;
    }
    Path staging = stores.getFirst().dataDirectory().resolve(STAGING_DIRECTORY);
    DurableFiles.deleteRecursively(staging);
    Set<Integer> shards = new TreeSet<>();
    stores.forEach(store -> shards.addAll(listHostedShards(store)));
    Map<Integer, LogPosition> positions =
        LedgerGenerator.generateShards(configuration, plan, shards, staging, onDay);
    for (int shard : shards) {
      ShardFiles.linkShard(
          staging,
          shard,
          stores.stream()
              .filter(store -> listHostedShards(store).contains(shard))
              .map(store -> store.dataDirectory().resolve(StoreProcess.SHARDS_DIRECTORY))
              .toList());
    }
    DurableFiles.deleteRecursively(staging);
    for (NodeConfiguration store : stores) {
      writeJournal(store, positions);
    }
  }

  /** Gives the cluster the id of the stores' journals, without which it would refuse them. */
  void bindWitnesses() throws IOException {
    for (NodeConfiguration node : nodes) {
      if (node.role() == Role.WITNESS && Files.deleteIfExists(WitnessStateFile.getPath(node))) {
        WitnessStateFile.createFile(
            node,
            InitialState.createPrefilledContent(
                configuration.toTopology(),
                configuration.replicasPerSite(),
                plan.endTimeMs(),
                OfflineReplica.TERM));
      }
    }
  }

  private List<Integer> listHostedShards(NodeConfiguration store) {
    return InitialState.listHostedShards(
        configuration.toTopology(), configuration.replicasPerSite(), store.name());
  }

  private void writeJournal(NodeConfiguration store, Map<Integer, LogPosition> positions)
      throws IOException {
    try (DataDirectoryLock lock =
        new DataDirectoryLock(store.dataDirectory(), configuration.paymentShardCount())) {
      lock.bindToCluster(new Secrets(configuration.secretsDirectory()));
      lock.pinFormatVersion(FormatVersions.CURRENT);
      OfflineLoop loop = new OfflineLoop();
      Journal journal = ReplicaProcess.openJournal(store.dataDirectory(), loop, loop);
      journal.storeClusterRecord(ClusterRecord.newBuilder().setClusterId(plan.endTimeMs()).build());
      for (int shard : listHostedShards(store)) {
        ShardLog log = journal.openShardLog(shard, loop);
        log.resumeFromCheckpoint(Objects.requireNonNull(positions.get(shard)));
        AtomicBoolean isDurable = new AtomicBoolean();
        log.sync(() -> isDurable.set(true));
        loop.runUntil(isDurable::get);
      }
    }
  }
}
