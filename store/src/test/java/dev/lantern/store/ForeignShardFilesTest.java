package dev.lantern.store;

import static dev.lantern.store.backup.TestClusters.STORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.store.backup.TestClusters;
import dev.lantern.store.storage.StorageEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Starts a store with shard files and an empty journal, which is what a corrupt one becomes. */
class ForeignShardFilesTest {
  private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();
  @TempDir private Path directory;
  private Path shardsDirectory;
  private NodeRuntime runtime;
  private StorageEngine engine;

  @BeforeEach
  void createStore() throws IOException {
    ClusterConfiguration configuration = TestClusters.createCluster(directory);
    Path configurationFile = directory.resolve("lantern.yaml");
    ConfigurationFile.write(configurationFile, configuration);
    shardsDirectory =
        configuration.getNode(STORE).dataDirectory().resolve(StoreProcess.SHARDS_DIRECTORY);
    runtime = new NodeRuntime(configurationFile, STORE);
    engine = new StorageEngine(shardsDirectory);
  }

  @AfterEach
  void closeStore() throws IOException {
    engine.close();
    runtime.close();
  }

  /** The first marker gives the empty journal its id, which the second contradicts. */
  @Test
  void readsTheClusterIdOfTheShardFilesWhenAStoreStarts() throws IOException {
    Files.createFile(shardsDirectory.resolve("cluster-id-1"));
    Files.createFile(shardsDirectory.resolve("cluster-id-2"));

    assertThatThrownBy(this::openJournal).hasMessageContaining("belongs to another cluster");
  }

  /** A journal that has stored shards and no id halts on the view of a cluster that has one. */
  @Test
  void countsOnlyShardFilesWithACheckpointAsEntriesWithoutAClusterId() throws Exception {
    engine.openShard(0, loopTasks::add).close(false);
    ShardStorage storage = engine.openShard(1, loopTasks::add);
    AtomicBoolean isDurable = new AtomicBoolean();
    LogPosition position = LogPosition.newBuilder().setIndex(9).setTerm(2).build();
    storage.startCheckpoint(position, () -> ByteString.EMPTY, () -> isDurable.set(true));
    while (!isDurable.get()) {
      loopTasks.take().run();
    }
    storage.close(false);
    engine.close();
    engine = new StorageEngine(shardsDirectory);

    assertThat(openJournal().getStoredShards()).containsExactly(1);
  }

  /** Waits for the journal's writes, which would race with the deletion of the directory. */
  private Journal openJournal() throws IOException {
    Journal journal = ReplicaProcess.openStoreJournal(runtime, engine);
    Semaphore syncs = new Semaphore(0);
    ShardLog log = journal.openShardLog(0, Runnable::run);
    log.raisePromise(1, 0);
    log.sync(syncs::release);
    syncs.acquireUninterruptibly();
    return journal;
  }
}
