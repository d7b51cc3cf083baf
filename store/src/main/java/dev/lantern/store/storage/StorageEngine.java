package dev.lantern.store.storage;

import dev.lantern.common.DurableFiles;
import dev.lantern.replication.storage.ShardStorage;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Opens the shard replicas of one store. Thread-safe. */
public final class StorageEngine implements AutoCloseable {
  private final Path directory;
  private final DatabaseOptions options;
  private final Map<Integer, StorageThread> threadsByShard = new ConcurrentHashMap<>();
  private final Map<Integer, RocksShardStorage> storagesByShard = new ConcurrentHashMap<>();
  private final AtomicLong corruptionCount = new AtomicLong();
  private final Scrubber scrubber =
      new Scrubber(this::listDataFiles, corruptionCount::incrementAndGet);

  /** Keeps each shard in a subdirectory of {@code directory}. */
  public StorageEngine(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    DurableFiles.syncPath(directory.resolve(".."));
    loadNativeLibrary();
    this.options = new DatabaseOptions();
    scrubber.startPasses();
  }

  /**
   * Opens {@code shard}, which must not be open, for use on {@code loop}. Blocks on the disk. A
   * replica whose files are corrupt opens empty, and is rebuilt like a new one.
   */
  public ShardStorage openShard(int shard, Executor loop) {
    StorageThread thread = threadsByShard.computeIfAbsent(shard, StorageThread::new);
    ShardDirectory shardDirectory =
        new ShardDirectory(
            directory.resolve("shard-" + shard), options, corruptionCount::incrementAndGet);
    try {
      RocksShardStorage storage =
          thread.callAndWait(() -> new RocksShardStorage(shardDirectory, thread, loop));
      storagesByShard.put(shard, storage);
      return storage;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open shard=" + shard + " in " + directory, e);
    }
  }

  public void registerMetrics(PrometheusRegistry registry) {
    GaugeWithCallback.builder()
        .name("lantern_storage_bytes")
        .help("Size of the replica's table files")
        .labelNames("shard")
        .callback(gauge ->
            storagesByShard.forEach((shard, storage) ->
                gauge.call((double) storage.getStoredBytes(), shard.toString())))
        .register(registry);
    CounterWithCallback.builder()
        .name("lantern_storage_corruptions_total")
        .help("Replicas that were found corrupt when they were opened or scrubbed")
        .callback(counter -> counter.call(corruptionCount.doubleValue()))
        .register(registry);
  }

  /** Waits for background work. Every shard must have been closed. */
  @Override
  public void close() {
    scrubber.close();
    threadsByShard.values().forEach(StorageThread::close);
  }

  List<Path> listDataFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (RocksShardStorage storage : storagesByShard.values()) {
      files.addAll(storage.listDataFiles());
    }
    return files;
  }

  /** RocksDB removes its extracted library only at a normal exit, so a crash would leak 15 MB. */
  private static void loadNativeLibrary() throws IOException {
    Path temporaryDirectory = Files.createTempDirectory("lantern-rocksdb");
    NativeLibraryLoader.getInstance().loadLibrary(temporaryDirectory.toString());
    RocksDB.loadLibrary();
    DurableFiles.deleteRecursively(temporaryDirectory);
  }
}
