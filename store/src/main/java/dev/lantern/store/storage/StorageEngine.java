package dev.lantern.store.storage;

import dev.lantern.common.DurableFiles;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.store.cold.ColdStores;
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
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Stream;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Opens the shard replicas of one store. Thread-safe. */
public final class StorageEngine implements AutoCloseable {
  private final Path directory;
  private volatile DatabaseOptions options;
  private final DiskSpace space;
  private final ColdStores coldStores;
  private final Lock importSyncLock = new ReentrantLock(true);
  private final Map<Integer, StorageThread> threadsByShard = new ConcurrentHashMap<>();
  private final Map<Integer, RocksShardStorage> storagesByShard = new ConcurrentHashMap<>();
  private final AtomicLong corruptionCount = new AtomicLong();
  private final Scrubber scrubber =
      new Scrubber(
          this::listDataFiles, this::quarantineIfDamaged, corruptionCount::incrementAndGet);

  /** Keeps each shard in a subdirectory of {@code directory}, and evicts nothing. */
  public StorageEngine(Path directory) throws IOException {
    this(directory, ColdStores.createUnused(directory));
  }

  /** Evicts old segments to {@code coldStores}, which {@link #close} closes too. */
  public StorageEngine(Path directory, ColdStores coldStores) throws IOException {
    this(directory, DiskSpace.forDirectory(Files.createDirectories(directory)), coldStores);
  }

  StorageEngine(Path directory, DiskSpace space) throws IOException {
    this(directory, space, ColdStores.createUnused(directory));
  }

  private StorageEngine(Path directory, DiskSpace space, ColdStores coldStores) throws IOException {
    this.coldStores = coldStores;
    this.directory = directory;
    this.space = space;
    if (space.isNearlyFull()) {
      deleteTransfers();
    }
    DurableFiles.syncPath(directory.resolve(".."));
    loadNativeLibrary();
    this.options = new DatabaseOptions();
    scrubber.startPasses();
  }

  /** Sets the memory of the block cache and the key filters. No shard may have been opened. */
  public void setMemoryBytes(long memoryBytes) {
    options = new DatabaseOptions(memoryBytes);
  }

  /**
   * Opens {@code shard}, which must not be open, for use on {@code loop}. Blocks on the disk. A
   * replica whose files are corrupt opens empty, and is rebuilt like a new one.
   */
  public ShardStorage openShard(int shard, Executor loop) {
    StorageThread thread = threadsByShard.computeIfAbsent(shard, StorageThread::new);
    Path path = getShardPath(shard);
    ShardDirectory shardDirectory =
        new ShardDirectory(path, options, corruptionCount::incrementAndGet);
    try {
      RocksShardStorage storage =
          thread.callAndWait(() ->
              new RocksShardStorage(
                  shardDirectory,
                  new ImportDirectory(path, space, importSyncLock),
                  thread,
                  coldStores.openShard(shard, loop),
                  () -> coldStores.deleteShard(shard),
                  loop));
      storagesByShard.put(shard, storage);
      return storage;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open shard=" + shard + " in " + directory, e);
    }
  }

  /**
   * Returns the position of the last checkpoint of {@code shard}, which must not be open, or the
   * default instance if it has none.
   */
  public LogPosition readCheckpointPosition(int shard) throws IOException {
    Path path = getShardPath(shard);
    if (!Files.isDirectory(path)) {
      return LogPosition.getDefaultInstance();
    }
    try (Database database =
        new ShardDirectory(path, options, corruptionCount::incrementAndGet).openCurrent()) {
      return database.readHeader().getPosition();
    } catch (RocksDBException e) {
      throw new IOException("Cannot open shard=" + shard + " in " + directory, e);
    }
  }

  /** Rewrites the table files that can hold erased data. It blocks until all have been replaced. */
  public void compactErasableRows() throws IOException {
    for (RocksShardStorage storage : storagesByShard.values()) {
      storage.compactErasableRows();
    }
  }

  public void registerMetrics(PrometheusRegistry registry) {
    coldStores.registerMetrics(registry);
    GaugeWithCallback.builder()
        .name("lantern_storage_bytes")
        .help("Size of the replica's data files, including a snapshot that it is receiving")
        .labelNames("shard")
        .callback(gauge ->
            storagesByShard.forEach((shard, storage) ->
                gauge.call((double) storage.getStoredBytes(), shard.toString())))
        .register(registry);
    GaugeWithCallback.builder()
        .name("lantern_storage_key_filter_ratio")
        .help("Share of the key filters that fits in storage_memory_mib")
        .callback(gauge -> gauge.call(options.filterBudget.getKeptShare()))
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
    coldStores.close();
    threadsByShard.values().forEach(StorageThread::close);
  }

  void quarantineIfDamaged(Path segment) throws IOException {
    for (RocksShardStorage storage : storagesByShard.values()) {
      storage.quarantineIfDamaged(segment);
    }
  }

  List<Path> listDataFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (RocksShardStorage storage : storagesByShard.values()) {
      files.addAll(storage.listDataFiles());
    }
    return files;
  }

  private Path getShardPath(int shard) {
    return getShardPath(directory, shard);
  }

  static Path getShardPath(Path directory, int shard) {
    return directory.resolve("shard-" + shard);
  }

  /** Frees space before the journal opens, which needs some. */
  private void deleteTransfers() throws IOException {
    List<Path> transfers;
    try (Stream<Path> paths = Files.walk(directory, 2)) {
      transfers = paths.filter(ShardDirectory::isTransfer).toList();
    }
    for (Path transfer : transfers) {
      DurableFiles.deleteRecursively(transfer);
    }
  }

  /** RocksDB removes its extracted library only at a normal exit, so a crash would leak 15 MB. */
  private static void loadNativeLibrary() throws IOException {
    Path temporaryDirectory = Files.createTempDirectory("lantern-rocksdb");
    NativeLibraryLoader.getInstance().loadLibrary(temporaryDirectory.toString());
    RocksDB.loadLibrary();
    DurableFiles.deleteRecursively(temporaryDirectory);
  }
}
