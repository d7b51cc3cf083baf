package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.replication.shard.SnapshotWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of one shard replica. Used only on the shard's loop, where callbacks also run.
 *
 * <p>Reads see every earlier write. Writes become durable only through {@link #startCheckpoint}: a
 * reopened storage holds exactly the writes that preceded the last completed checkpoint, and the
 * journal supplies the rest. Arrays passed in or out are never modified afterwards.
 *
 * <p>Records and the hash index are separate from the general table because they take one write for
 * each payment, and an engine can store them more cheaply.
 */
public interface ShardStorage {
  /** The result of {@link #findIndexEntry} for a hash that has no entry. */
  long NO_SEQUENCE = 0;

  /** Receives records, and returns false to end the scan. It must not write. */
  @FunctionalInterface
  interface RecordVisitor {
    boolean visitRecord(long sequence, byte[] record);
  }

  /** Receives table entries, and returns false to end the scan. It must not write. */
  @FunctionalInterface
  interface EntryVisitor {
    boolean visitEntry(byte[] key, byte[] value);
  }

  /**
   * Stores a record, once for each positive {@code sequence}. Sequences arrive nearly in order,
   * although one can be minutes late, and they can have gaps of up to 2^32.
   */
  void putRecord(long sequence, byte[] record);

  byte @Nullable [] findRecord(long sequence);

  /** Visits the records from {@code firstSequence} on, in ascending order. */
  void scanRecords(long firstSequence, RecordVisitor visitor);

  /**
   * Deletes the records below {@code sequence}, a multiple of 32. None is stored there afterwards.
   */
  void deleteRecordsBefore(long sequence);

  SegmentFiles getSegmentFiles();

  /** Maps {@code hash}, which is uniformly distributed and not yet mapped, to {@code sequence}. */
  void putIndexEntry(long hash, long sequence);

  /** Returns the sequence of {@code hash} or, far more often, {@link #NO_SEQUENCE}. */
  long findIndexEntry(long hash);

  /** The same for a hash that can only map to a sequence above {@code earlierSequence}. */
  default long findIndexEntryAfter(long hash, long earlierSequence) {
    return findIndexEntry(hash);
  }

  /** Writes to the general table, whose keys are ordered as unsigned bytes. */
  void putEntry(byte[] key, byte[] value);

  /**
   * The same for an entry that no new payment reads, and that is never created again after a
   * deletion. A store that skips a tail receives its first value later, and reading it may throw
   * until then.
   */
  default void putDeferrableEntry(byte[] key, byte[] value) {
    putEntry(key, value);
  }

  void deleteEntry(byte[] key);

  byte @Nullable [] findEntry(byte[] key);

  /** Visits the entries with {@code fromKey <= key < toKey}, ascending unless reversed. */
  void scanEntries(byte[] fromKey, byte[] toKey, boolean isReversed, EntryVisitor visitor);

  /** Returns roughly how much memory the writes since the last {@link #startCheckpoint} use. */
  long getBufferedBytes();

  /** Returns the position of the last completed checkpoint or installed snapshot. */
  LogPosition getCheckpointPosition();

  /** Returns the image of that checkpoint, which is empty before the first one. */
  ByteString readCheckpointImage();

  /**
   * Makes the writes so far durable, atomically and without blocking. One checkpoint at a time.
   *
   * @param image the state that the caller keeps in memory; it may be evaluated on another thread
   * @param onDurable runs when the checkpoint position has advanced, or never if a snapshot is
   *     installed or the storage is closed first
   */
  void startCheckpoint(LogPosition position, Supplier<ByteString> image, Runnable onDurable);

  boolean isCheckpointInProgress();

  /** Returns the checkpoints as files. Installing them replaces a checkpoint in progress too. */
  SnapshotFiles getSnapshotFiles();

  /** Captures the last completed checkpoint as rows, image included. */
  SnapshotReader openSnapshot();

  /** Receives a snapshot, which replaces everything, including a checkpoint in progress. */
  SnapshotWriter beginSnapshotInstall(LogPosition position);

  /** Releases resources, and erases the stored state if {@code deleteData} is true. */
  void close(boolean deleteData);
}
