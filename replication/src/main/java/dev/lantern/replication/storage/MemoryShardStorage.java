package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.MemoryCheckpoint;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.replication.shard.SnapshotWriter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A deterministic {@link ShardStorage} for simulation. Each checkpoint copies the whole state. */
public final class MemoryShardStorage implements ShardStorage {
  private static final int CHUNK_BYTES = 16 * 1024;

  private final Scheduler scheduler;
  private final MemoryDisk disk;
  private final NavigableMap<Long, byte[]> records = new TreeMap<>();
  private final Map<Long, Long> index = new HashMap<>();
  private final NavigableMap<byte[], byte[]> entries = new TreeMap<>(Arrays::compareUnsigned);
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long busyUntilNanos;
  private long generation;
  private boolean isCheckpointing;
  private boolean isClosed;

  /** Creates an empty storage that no later instance can reopen. */
  public MemoryShardStorage(Scheduler scheduler) {
    this(scheduler, new MemoryDisk());
  }

  /** Opens the checkpoint in {@code disk}, which outlives the simulated process. */
  public MemoryShardStorage(Scheduler scheduler, MemoryDisk disk) {
    this.scheduler = scheduler;
    this.busyUntilNanos = scheduler.getMonotonicNanos();
    this.disk = disk;
    loadCheckpoint();
  }

  @Override
  public void putRecord(long sequence, byte[] record) {
    if (records.putIfAbsent(sequence, record) != null) {
      throw new IllegalStateException("sequence=" + sequence + " already has a record");
    }
  }

  @Override
  public byte @Nullable [] findRecord(long sequence) {
    return records.get(sequence);
  }

  @Override
  public void scanRecords(long firstSequence, RecordVisitor visitor) {
    for (var record : records.tailMap(firstSequence, true).entrySet()) {
      if (!visitor.visitRecord(record.getKey(), record.getValue())) {
        return;
      }
    }
  }

  @Override
  public void deleteRecordsBefore(long sequence) {
    records.headMap(sequence).clear();
  }

  @Override
  public SegmentFiles getSegmentFiles() {
    return new MemorySegmentFiles(this, disk);
  }

  @Override
  public void putIndexEntry(long hash, long sequence) {
    if (index.putIfAbsent(hash, sequence) != null) {
      throw new IllegalStateException("hash=" + hash + " already has an index entry");
    }
  }

  @Override
  public long findIndexEntry(long hash) {
    return index.getOrDefault(hash, NO_SEQUENCE);
  }

  @Override
  public void putEntry(byte[] key, byte[] value) {
    entries.put(key, value);
  }

  @Override
  public void deleteEntry(byte[] key) {
    entries.remove(key);
  }

  @Override
  public byte @Nullable [] findEntry(byte[] key) {
    return entries.get(key);
  }

  @Override
  public void scanEntries(byte[] fromKey, byte[] toKey, boolean isReversed, EntryVisitor visitor) {
    NavigableMap<byte[], byte[]> range = entries.subMap(fromKey, true, toKey, false);
    for (var entry : (isReversed ? range.descendingMap() : range).entrySet()) {
      if (!visitor.visitEntry(entry.getKey(), entry.getValue())) {
        return;
      }
    }
  }

  @Override
  public long getBufferedBytes() {
    return 0;
  }

  @Override
  public LogPosition getCheckpointPosition() {
    return getCheckpoint().getPosition();
  }

  @Override
  public ByteString readCheckpointImage() {
    return getCheckpoint().getImage();
  }

  @Override
  public void startCheckpoint(
      LogPosition position, Supplier<ByteString> image, Runnable onDurable) {
    MemoryCheckpoint.Builder checkpoint =
        MemoryCheckpoint.newBuilder().setPosition(position).putAllIndex(index);
    records.forEach((sequence, record) ->
        checkpoint.putRecords(sequence, UnsafeByteOperations.unsafeWrap(record)));
    entries.forEach((key, value) ->
        checkpoint
            .addKeys(UnsafeByteOperations.unsafeWrap(key))
            .addValues(UnsafeByteOperations.unsafeWrap(value)));
    long startGeneration = generation;
    isCheckpointing = true;
    scheduleTask(
        disk.getCheckpointNanos(),
        () -> {
          isCheckpointing = false;
          if (generation == startGeneration) {
            checkpoint.putAllSegments(getCheckpoint().getSegmentsMap());
            disk.setCheckpoint(checkpoint.setImage(image.get()).build());
            onDurable.run();
          }
        });
  }

  @Override
  public boolean isCheckpointInProgress() {
    return isCheckpointing;
  }

  @Override
  public SnapshotFiles getSnapshotFiles() {
    return new MemorySnapshotFiles(this, disk);
  }

  @Override
  public SnapshotReader openSnapshot() {
    return new Reader(getCheckpoint());
  }

  @Override
  public SnapshotWriter beginSnapshotInstall(LogPosition position) {
    return new Writer();
  }

  @Override
  public void close(boolean deleteData) {
    isClosed = true;
    if (deleteData) {
      disk.setCheckpoint(MemoryCheckpoint.getDefaultInstance());
      disk.deleteImport();
    }
  }

  /** Runs {@code task} once it and all earlier ones have taken their time, as one thread would. */
  void scheduleTask(long durationNanos, Runnable task) {
    long nowNanos = scheduler.getMonotonicNanos();
    long delayNanos = Math.max(0, busyUntilNanos - nowNanos) + durationNanos;
    busyUntilNanos = nowNanos + delayNanos;
    tasks.add(task);
    scheduler.schedule(
        delayNanos,
        () -> {
          if (!isClosed) {
            tasks.remove().run();
          }
        });
  }

  /** Runs {@code task} after {@code delayNanos}, whatever the other tasks do. */
  void scheduleConcurrentTask(long delayNanos, Runnable task) {
    scheduler.schedule(
        delayNanos,
        () -> {
          if (!isClosed) {
            task.run();
          }
        });
  }

  /** Replaces the state, including a checkpoint in progress. */
  void installCheckpoint(MemoryCheckpoint checkpoint, boolean keepsSegments, Runnable onInstalled) {
    generation++;
    scheduleTask(
        disk.getTimes().getInstallNanos(checkpoint.getSerializedSize()),
        () -> {
          disk.setCheckpoint(
              keepsSegments
                  ? checkpoint.toBuilder()
                      .clearSegments()
                      .putAllSegments(getCheckpoint().getSegmentsMap())
                      .build()
                  : checkpoint);
          loadCheckpoint();
          onInstalled.run();
        });
  }

  private MemoryCheckpoint getCheckpoint() {
    return disk.getCheckpoint();
  }

  private void loadCheckpoint() {
    MemoryCheckpoint checkpoint = getCheckpoint();
    records.clear();
    checkpoint
        .getRecordsMap()
        .forEach((sequence, record) -> records.put(sequence, record.toByteArray()));
    index.clear();
    index.putAll(checkpoint.getIndexMap());
    entries.clear();
    for (int i = 0; i < checkpoint.getKeysCount(); i++) {
      entries.put(checkpoint.getKeys(i).toByteArray(), checkpoint.getValues(i).toByteArray());
    }
  }

  private final class Reader implements SnapshotReader {
    private final LogPosition position;
    private ByteString remainder;

    private Reader(MemoryCheckpoint checkpoint) {
      this.position = checkpoint.getPosition();
      this.remainder = checkpoint.toByteString();
    }

    @Override
    public LogPosition getPosition() {
      return position;
    }

    @Override
    public void readChunk(Consumer<ByteString> onChunk) {
      ByteString chunk = remainder.substring(0, Math.min(CHUNK_BYTES, remainder.size()));
      remainder = remainder.substring(chunk.size());
      scheduleTask(disk.getTimes().getTransferNanos(chunk.size()), () -> onChunk.accept(chunk));
    }

    @Override
    public void close() {
      remainder = ByteString.EMPTY;
    }
  }

  private final class Writer implements SnapshotWriter {
    private ByteString received = ByteString.EMPTY;

    @Override
    public void writeChunk(ByteString chunk, Runnable onWritten) {
      received = received.concat(chunk);
      scheduleTask(disk.getTimes().getTransferNanos(chunk.size()), onWritten);
    }

    @Override
    public void finishInstall(Runnable onInstalled) {
      installCheckpoint(
          MessageTypes.parseMessage(MemoryCheckpoint.getDefaultInstance(), received),
          false,
          onInstalled);
    }

    @Override
    public void abortInstall() {
      received = ByteString.EMPTY;
    }
  }
}
