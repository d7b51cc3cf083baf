package dev.lantern.store.backup;

import com.google.protobuf.ByteString;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.security.Secrets;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.SegmentRevision;
import dev.lantern.replication.shard.SnapshotWriter;
import dev.lantern.replication.storage.ColdStorage;
import dev.lantern.replication.storage.SegmentFiles;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.store.ReplicaProcess;
import dev.lantern.store.StoreProcess;
import dev.lantern.store.cold.ColdStores;
import dev.lantern.store.storage.StorageEngine;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Builds a stopped store's data directory from an archive. Each snapshot becomes a shard's state
 * and the later entries its journal, which the store replays as it does after any crash.
 */
public final class StoreRestorer {
  private static final long SYNC_INTERVAL_BYTES = 4 << 20;

  /** Exists while the directories hold only a part of the archive, and nothing else. */
  private static final String INCOMPLETE_MARKER = "restore.incomplete";

  private static final List<String> DIRECTORY_NAMES =
      List.of(ReplicaProcess.JOURNAL_DIRECTORY, StoreProcess.SHARDS_DIRECTORY);

  /** The calling thread runs the shards' and the journal's tasks, so none outlives the restore. */
  private final BlockingQueue<Runnable> loopTasks = new LinkedBlockingQueue<>();

  private StoreRestorer() {}

  /** Restores the shards that {@code store} hosts once the witnesses are rebuilt. */
  public static void restoreStore(
      ClusterConfiguration configuration,
      NodeConfiguration store,
      Path archiveDirectory,
      BiConsumer<Integer, ShardArchive.Contents> onRestored)
      throws IOException {
    Path dataDirectory = store.dataDirectory();
    int shardCount = configuration.paymentShardCount();
    DataDirectoryLock.requireShardCount(archiveDirectory, shardCount);
    Secrets secrets = new Secrets(configuration.secretsDirectory());
    DataDirectoryLock.requireCluster(archiveDirectory, secrets);
    try (DataDirectoryLock lock = new DataDirectoryLock(dataDirectory, shardCount)) {
      Path marker = dataDirectory.resolve(INCOMPLETE_MARKER);
      List<Path> directories = DIRECTORY_NAMES.stream().map(dataDirectory::resolve).toList();
      if (!Files.exists(marker) && directories.stream().anyMatch(Files::exists)) {
        throw new OperationException(
            dataDirectory
                + " holds data, which may be newer than the archive. Move it aside first");
      }
      lock.bindToCluster(secrets);
      // An older release would ignore the marker, and misread the archive's commands.
      lock.pinFormatVersion(FormatVersions.CURRENT);
      DurableFiles.replaceFile(marker, new byte[0], "rw-r--r--");
      for (Path directory : directories) {
        DurableFiles.deleteRecursively(directory);
      }
      StoreRestorer restorer = new StoreRestorer();
      Journal journal =
          ReplicaProcess.openJournal(
              dataDirectory, restorer.loopTasks::add, restorer.loopTasks::add);
      Path shardsDirectory = dataDirectory.resolve(StoreProcess.SHARDS_DIRECTORY);
      try (StorageEngine engine =
          new StorageEngine(
              shardsDirectory, ColdStores.open(configuration, store, shardsDirectory))) {
        for (int shard :
            InitialState.listHostedShards(
                configuration.toTopology(), configuration.replicasPerSite(), store.name())) {
          onRestored.accept(
              shard,
              restorer.restoreShard(new ShardArchive(archiveDirectory, shard), journal, engine));
        }
      }
      DurableFiles.syncPath(dataDirectory);
      DurableFiles.deleteRecursively(marker);
    } catch (UncheckedIOException e) {
      throw new OperationException("Cannot write the journal in " + dataDirectory, e);
    }
  }

  /** Throws if {@code dataDirectory} holds a part of an archive, which would pass for all of it. */
  public static void requireNoInterruptedRestore(Path dataDirectory) {
    if (Files.exists(dataDirectory.resolve(INCOMPLETE_MARKER))) {
      throw new OperationException(
          ("The restore into %s did not finish. Repeat 'lantern backup restore', or start the store"
                  + " with an empty data directory")
              .formatted(dataDirectory));
    }
  }

  private ShardArchive.Contents restoreShard(
      ShardArchive archive, Journal journal, StorageEngine engine) throws IOException {
    ShardLog log = journal.openShardLog(archive.getShard(), loopTasks::add);
    ShardStorage storage = engine.openShard(archive.getShard(), loopTasks::add);
    try {
      ShardArchive.Contents contents = archive.visitContents(new Installer(log, storage));
      log.raisePromise(contents.last().getTerm(), 0);
      awaitCompletion(log::sync);
      return contents;
    } finally {
      storage.close(false);
    }
  }

  private void awaitCompletion(Consumer<Runnable> operation) {
    AtomicBoolean isComplete = new AtomicBoolean();
    operation.accept(() -> isComplete.set(true));
    try {
      while (!isComplete.get()) {
        loopTasks.take().run();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperationException("The restore was interrupted", e);
    }
  }

  private boolean awaitSuccess(Consumer<Consumer<Boolean>> operation) {
    AtomicBoolean isSuccessful = new AtomicBoolean();
    awaitCompletion(done ->
        operation.accept(result -> {
          isSuccessful.set(result);
          done.run();
        }));
    return isSuccessful.get();
  }

  private final class Installer implements ShardArchive.Visitor {
    private final ShardLog log;
    private final ShardStorage storage;
    private @Nullable SnapshotWriter writer;
    private long unsyncedBytes;
    private long segmentBytes;

    Installer(ShardLog log, ShardStorage storage) {
      this.log = log;
      this.storage = storage;
    }

    @Override
    public void startSnapshot(LogPosition position) {
      writer = storage.beginSnapshotInstall(position);
      log.rewindTo(position);
    }

    @Override
    public void visitChunk(ByteString chunk) {
      SnapshotWriter snapshot = Objects.requireNonNull(writer);
      awaitCompletion(
          chunk.isEmpty() ? snapshot::finishInstall : done -> snapshot.writeChunk(chunk, done));
    }

    /** Segments beyond the hot window go to cold storage, since the disk may not hold them. */
    @Override
    public void visitSegment(SegmentRevision segment, byte[] file) {
      String name = ArchivedSegments.getName(segment);
      SegmentFiles files = storage.getSegmentFiles();
      ColdStorage cold = files.getColdStorage();
      boolean isHot = segmentBytes <= cold.getHotWindowBytes();
      segmentBytes += file.length;
      if (isHot) {
        awaitCompletion(done -> files.writeFile(name, file, done));
        return;
      }
      boolean isStored =
          hasObject(cold, segment)
              || (awaitSuccess(done -> cold.writeObject(name, file, done))
                  && hasObject(cold, segment));
      // With revision 0, the store checks the object's erasure itself.
      if (!isStored || !awaitSuccess(done -> cold.recordVerification(name, 0, done))) {
        throw new OperationException(
            "Cannot write segment name=%s to cold storage. Repair that, or raise cold_storage.hot_window_mib, and repeat the restore"
                .formatted(name));
      }
    }

    private boolean hasObject(ColdStorage cold, SegmentRevision segment) {
      return awaitSuccess(done ->
          cold.readObject(
              ArchivedSegments.getName(segment),
              object -> ArchivedSegments.matchesSegment(object, segment),
              result -> done.accept(result instanceof ColdStorage.Content)));
    }

    @Override
    public void visitEntry(Entry entry) {
      log.appendEntry(entry);
      unsyncedBytes += entry.getSerializedSize();
      if (unsyncedBytes > SYNC_INTERVAL_BYTES) {
        awaitCompletion(log::sync);
        log.releaseThrough(log.getLastIndex());
        unsyncedBytes = 0;
      }
    }
  }
}
