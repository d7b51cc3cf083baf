package dev.lantern.store.storage;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.replication.shard.SnapshotWriter;
import dev.lantern.replication.storage.ColdStorage;
import dev.lantern.replication.storage.SegmentFiles;
import dev.lantern.replication.storage.ShardStorage;
import dev.lantern.store.proto.TableChunk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** The storage of one shard replica. Its fields belong to the shard's loop unless they say so. */
final class RocksShardStorage implements ShardStorage {
  private record StoredBlock(Database source, long number, RecordBlock block) {}

  /** Work on the storage thread, with the current database. */
  interface DatabaseTask<T> {
    T run(Database database) throws IOException;
  }

  /** Makes another database current, on the storage thread. */
  interface Replacement {
    Database openReplacement() throws IOException, RocksDBException;
  }

  private final ShardDirectory directory;
  private final ImportDirectory importDirectory;
  private final RocksSnapshotFiles snapshotFiles;
  private final StorageThread thread;
  private final ColdStorage cold;
  private final StorageThread.Task coldDeletion;
  private final Executor loop;
  private final List<DatabaseSnapshotReader> readers = new ArrayList<>();

  /** The buffer that takes writes, followed by that of the checkpoint in progress, if any. */
  private List<WriteBuffer> buffers = List.of(new WriteBuffer());

  /** Allocated on the storage thread, because that takes a millisecond at a high rate. */
  private WriteBuffer spareBuffer = new WriteBuffer();

  private Database database;
  private LogPosition checkpointPosition;
  private @Nullable StoredBlock lastRead;

  /** The records below this are deleted, although perhaps only by the next checkpoint. */
  private long firstRecordSequence;

  /** Incremented to cancel the callbacks of work on the storage thread. */
  private long generation;

  private boolean isClosed;
  private volatile long storedBytes;
  private volatile long importedRowBytes;

  /** Storage thread: the open databases, oldest first. Two while a snapshot replaces the state. */
  private final List<Database> openDatabases = new ArrayList<>();

  /** Storage thread: fills the database that receives a snapshot. */
  private @Nullable RowImporter importer;

  /** Opens the replica. Runs on {@code thread}. */
  RocksShardStorage(
      ShardDirectory directory,
      ImportDirectory importDirectory,
      StorageThread thread,
      ColdStorage cold,
      StorageThread.Task coldDeletion,
      Executor loop)
      throws IOException, RocksDBException {
    this.directory = directory;
    this.importDirectory = importDirectory;
    this.thread = thread;
    this.cold = cold;
    this.coldDeletion = coldDeletion;
    this.loop = loop;
    this.database = directory.openCurrent();
    this.checkpointPosition = database.readHeader().getPosition();
    this.storedBytes = database.getStoredBytes();
    openDatabases.add(database);
    database.startIndexMerges();
    this.snapshotFiles = new RocksSnapshotFiles(this, directory, importDirectory);
  }

  /**
   * Returns the size on disk of the last checkpoint and of any snapshot being received. Callable
   * from any thread.
   */
  long getStoredBytes() {
    return storedBytes + importedRowBytes + importDirectory.getStoredBytes();
  }

  /** Queues {@code task} on the storage thread, unless the storage is closed. */
  void executeTask(StorageThread.Task task) {
    if (!isClosed) {
      thread.executeTask(task);
    }
  }

  /**
   * Queues {@code task}, and passes its result to the loop unless the storage is closed by then.
   */
  <T> void submitTask(DatabaseTask<T> task, Consumer<T> onResult) {
    executeTask(() -> {
      T result = task.run(openDatabases.getLast());
      loop.execute(() -> {
        if (!isClosed) {
          onResult.accept(result);
        }
      });
    });
  }

  /** Replaces the state, including a checkpoint in progress, and deletes the old database. */
  void replaceDatabase(Replacement replacement, Runnable onReplaced) {
    long startGeneration = ++generation;
    thread.executeTask(() -> {
      Database installed = replacement.openReplacement();
      openDatabases.add(installed);
      storedBytes = installed.getStoredBytes();
      LogPosition position = installed.readHeader().getPosition();
      // Brings the image into the block cache, so that the loop does not wait for the disk.
      installed.readImage();
      completeOnLoop(
          startGeneration,
          () -> {
            switchDatabase(installed, position);
            onReplaced.run();
          });
    });
  }

  /** Blocks until the compaction ends, so it needs a thread of its own. */
  void compactErasableRows() throws IOException {
    for (Database openDatabase : thread.callAndWait(() -> List.copyOf(openDatabases))) {
      openDatabase.getCompactor().compactRows();
    }
  }

  /** Returns to the last checkpoint, which may be the one that is in progress. */
  void discardChanges(Runnable onDiscarded) {
    long startGeneration = ++generation;
    thread.executeTask(() -> {
      LogPosition position = openDatabases.getLast().readHeader().getPosition();
      completeOnLoop(
          startGeneration,
          () -> {
            resetBuffers(position);
            onDiscarded.run();
          });
    });
  }

  /** Blocks on the storage thread, so it must not be called from there or from the loop. */
  List<Path> listDataFiles() throws IOException {
    return thread.callAndWait(
        () -> openDatabases.isEmpty() ? List.of() : openDatabases.getLast().listDataFiles());
  }

  /**
   * Verifies the segment at {@code path} again, if it is this replica's. Callable from any thread.
   */
  void quarantineIfDamaged(Path path) throws IOException {
    thread.callAndWait(() ->
        !openDatabases.isEmpty()
            && path.startsWith(openDatabases.getLast().getDirectory())
            && openDatabases
                .getLast()
                .getSegments()
                .quarantineIfDamaged(path.getFileName().toString(), SegmentFormat::isIntact));
  }

  @Override
  public void putRecord(long sequence, byte[] record) {
    buffers.getFirst().putRecord(sequence, record);
  }

  @Override
  public byte @Nullable [] findRecord(long sequence) {
    if (sequence < firstRecordSequence) {
      return null;
    }
    for (WriteBuffer buffer : buffers) {
      byte[] record = buffer.records.findRecord(sequence);
      if (record != null) {
        return record;
      }
    }
    return findStoredRecord(getDatabase(), RecordBlock.getBlockNumber(sequence), sequence);
  }

  /**
   * Reconciliation reads neighbouring records, so the last block is kept. A record never changes,
   * but a late one can join a stored block, so only a hit in the kept copy counts.
   */
  @SuppressWarnings("ReferenceEquality")
  private byte @Nullable [] findStoredRecord(Database source, long blockNumber, long sequence) {
    if (lastRead != null && lastRead.source() == source && lastRead.number() == blockNumber) {
      byte[] record = lastRead.block().findRecord(sequence);
      if (record != null) {
        return record;
      }
    }
    byte[] stored = source.findValue(Table.RECORDS, Numbers.encodeKey(blockNumber));
    if (stored == null) {
      return null;
    }
    lastRead = new StoredBlock(source, blockNumber, new RecordBlock(stored));
    return lastRead.block().findRecord(sequence);
  }

  @Override
  public void scanRecords(long firstSequence, RecordVisitor visitor) {
    Scans.scanRecords(
        getDatabase(), buffers, Math.max(firstSequence, firstRecordSequence), visitor);
  }

  @Override
  public void deleteRecordsBefore(long sequence) {
    if (sequence > firstRecordSequence) {
      buffers.getFirst().deleteRecords(firstRecordSequence, sequence);
      firstRecordSequence = sequence;
    }
  }

  @Override
  public SegmentFiles getSegmentFiles() {
    return new RocksSegmentFiles(this, importDirectory, cold);
  }

  @Override
  public void putIndexEntry(long hash, long sequence) {
    buffers.getFirst().putIndexEntry(hash, sequence);
  }

  @Override
  public long findIndexEntry(long hash) {
    for (WriteBuffer buffer : buffers) {
      long sequence = buffer.indexBatch.findSequence(hash);
      if (sequence != NO_SEQUENCE) {
        return sequence;
      }
    }
    return getDatabase().findIndexEntry(hash);
  }

  @Override
  public void putEntry(byte[] key, byte[] value) {
    buffers.getFirst().putEntry(key, Optional.of(value));
  }

  @Override
  public void deleteEntry(byte[] key) {
    buffers.getFirst().putEntry(key, Optional.empty());
  }

  @Override
  public byte @Nullable [] findEntry(byte[] key) {
    for (WriteBuffer buffer : buffers) {
      if (buffer.entries.containsKey(key)) {
        return buffer.entries.get(key).orElse(null);
      }
    }
    return getDatabase().findValue(Table.ENTRIES, key);
  }

  @Override
  public void scanEntries(byte[] fromKey, byte[] toKey, boolean isReversed, EntryVisitor visitor) {
    Scans.scanEntries(getDatabase(), buffers, fromKey, toKey, isReversed, visitor);
  }

  @Override
  public long getBufferedBytes() {
    return buffers.getFirst().getByteCount();
  }

  @Override
  public LogPosition getCheckpointPosition() {
    return checkpointPosition;
  }

  @Override
  public ByteString readCheckpointImage() {
    return getDatabase().readImage();
  }

  @Override
  public void startCheckpoint(
      LogPosition position, Supplier<ByteString> image, Runnable onDurable) {
    if (buffers.size() > 1) {
      throw new IllegalStateException("A checkpoint is already in progress");
    }
    Database target = getDatabase();
    WriteBuffer frozenBuffer = buffers.getFirst();
    buffers = List.of(spareBuffer, frozenBuffer);
    long startGeneration = generation;
    thread.executeTask(() -> {
      target.writeCheckpoint(frozenBuffer, position, image.get());
      storedBytes = target.getStoredBytes();
      WriteBuffer nextSpare = new WriteBuffer(frozenBuffer.indexBatch.createSuccessor());
      completeOnLoop(
          startGeneration,
          () -> {
            buffers = List.of(buffers.getFirst());
            spareBuffer = nextSpare;
            checkpointPosition = position;
            // On the loop, so that no merge passes the header that a new snapshot reader has read.
            target.startIndexMerges();
            onDurable.run();
          });
    });
  }

  @Override
  public boolean isCheckpointInProgress() {
    return buffers.size() > 1;
  }

  @Override
  public SnapshotFiles getSnapshotFiles() {
    return snapshotFiles;
  }

  @Override
  public SnapshotReader openSnapshot() {
    readers.removeIf(DatabaseSnapshotReader::isClosed);
    readers.add(new DatabaseSnapshotReader(getDatabase(), thread, loop));
    return readers.getLast();
  }

  @Override
  public SnapshotWriter beginSnapshotInstall(LogPosition position) {
    thread.executeTask(() -> {
      deletePartialDatabase();
      importer = new RowImporter(directory.createPartial());
    });
    return new Writer(position);
  }

  @Override
  public void close(boolean deleteData) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    generation++;
    readers.forEach(DatabaseSnapshotReader::close);
    thread.executeTask(() -> {
      deletePartialDatabase();
      importDirectory.close();
      if (deleteData) {
        importDirectory.deleteFiles();
        for (Database openDatabase : openDatabases) {
          directory.deleteDatabase(openDatabase);
        }
        directory.deleteDirectory();
        coldDeletion.run();
        storedBytes = 0;
      } else {
        for (Database openDatabase : openDatabases) {
          openDatabase.close();
        }
      }
      openDatabases.clear();
    });
  }

  /** Guards the native handle, whose use after closing would crash the JVM. */
  Database getDatabase() {
    if (isClosed) {
      throw new IllegalStateException("The storage in " + database.getDirectory() + " is closed");
    }
    return database;
  }

  private void completeOnLoop(long startGeneration, Runnable callback) {
    loop.execute(() -> {
      if (generation == startGeneration) {
        callback.run();
      }
    });
  }

  private void deletePartialDatabase() throws IOException {
    if (importer != null) {
      directory.deleteDatabase(importer.getDatabase());
      importedRowBytes = 0;
      importer = null;
    }
  }

  private void resetBuffers(LogPosition position) {
    database.startIndexMerges();
    firstRecordSequence = 0;
    buffers = List.of(new WriteBuffer());
    spareBuffer = new WriteBuffer();
    checkpointPosition = position;
  }

  private void switchDatabase(Database installed, LogPosition position) {
    Database replaced = database;
    readers.forEach(DatabaseSnapshotReader::close);
    database = installed;
    resetBuffers(position);
    thread.executeTask(() -> {
      openDatabases.remove(replaced);
      directory.deleteDatabase(replaced);
      directory.deleteCorruptDatabases();
    });
  }

  private final class Writer implements SnapshotWriter {
    private final LogPosition position;
    private boolean isAborted;

    Writer(LogPosition position) {
      this.position = position;
    }

    @Override
    public void writeChunk(ByteString chunk, Runnable onWritten) {
      long startGeneration = generation;
      thread.executeTask(() -> {
        Objects.requireNonNull(importer)
            .importChunk(MessageTypes.parseMessage(TableChunk.getDefaultInstance(), chunk));
        importedRowBytes = importer.getDatabase().getStoredBytes();
        completeOnLoop(
            startGeneration,
            () -> {
              if (!isAborted) {
                onWritten.run();
              }
            });
      });
    }

    @Override
    public void finishInstall(Runnable onInstalled) {
      replaceDatabase(
          () -> {
            Database received = Objects.requireNonNull(importer).getDatabase();
            if (!received.readHeader().getPosition().equals(position)) {
              throw new IllegalStateException(
                  "The snapshot does not have the announced index=" + position.getIndex());
            }
            importer.finishImport();
            importer = null;
            importedRowBytes = 0;
            return directory.makeCurrent(received);
          },
          onInstalled);
    }

    @Override
    public void abortInstall() {
      isAborted = true;
      if (!isClosed) {
        thread.executeTask(RocksShardStorage.this::deletePartialDatabase);
      }
    }
  }
}
