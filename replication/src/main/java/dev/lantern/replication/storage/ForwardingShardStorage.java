package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.shard.SnapshotReader;
import dev.lantern.replication.shard.SnapshotWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The base of a decorator: it passes every call to another {@link ShardStorage}. */
public abstract class ForwardingShardStorage implements ShardStorage {
  private final ShardStorage delegate;

  protected ForwardingShardStorage(ShardStorage delegate) {
    this.delegate = delegate;
  }

  @Override
  public void putRecord(long sequence, byte[] record) {
    delegate.putRecord(sequence, record);
  }

  @Override
  public byte @Nullable [] findRecord(long sequence) {
    return delegate.findRecord(sequence);
  }

  @Override
  public void scanRecords(long firstSequence, RecordVisitor visitor) {
    delegate.scanRecords(firstSequence, visitor);
  }

  @Override
  public void deleteRecordsBefore(long sequence) {
    delegate.deleteRecordsBefore(sequence);
  }

  @Override
  public SegmentFiles getSegmentFiles() {
    return delegate.getSegmentFiles();
  }

  @Override
  public void putIndexEntry(long hash, long sequence) {
    delegate.putIndexEntry(hash, sequence);
  }

  @Override
  public long findIndexEntry(long hash) {
    return delegate.findIndexEntry(hash);
  }

  @Override
  public long findIndexEntryAfter(long hash, long earlierSequence) {
    return delegate.findIndexEntryAfter(hash, earlierSequence);
  }

  @Override
  public void putEntry(byte[] key, byte[] value) {
    delegate.putEntry(key, value);
  }

  @Override
  public void putDeferrableEntry(byte[] key, byte[] value) {
    delegate.putDeferrableEntry(key, value);
  }

  @Override
  public void deleteEntry(byte[] key) {
    delegate.deleteEntry(key);
  }

  @Override
  public byte @Nullable [] findEntry(byte[] key) {
    return delegate.findEntry(key);
  }

  @Override
  public void scanEntries(byte[] fromKey, byte[] toKey, boolean isReversed, EntryVisitor visitor) {
    delegate.scanEntries(fromKey, toKey, isReversed, visitor);
  }

  @Override
  public long getBufferedBytes() {
    return delegate.getBufferedBytes();
  }

  @Override
  public LogPosition getCheckpointPosition() {
    return delegate.getCheckpointPosition();
  }

  @Override
  public ByteString readCheckpointImage() {
    return delegate.readCheckpointImage();
  }

  @Override
  public void startCheckpoint(
      LogPosition position, Supplier<ByteString> image, Runnable onDurable) {
    delegate.startCheckpoint(position, image, onDurable);
  }

  @Override
  public SnapshotFiles getSnapshotFiles() {
    return delegate.getSnapshotFiles();
  }

  @Override
  public SnapshotReader openSnapshot() {
    return delegate.openSnapshot();
  }

  @Override
  public SnapshotWriter beginSnapshotInstall(LogPosition position) {
    return delegate.beginSnapshotInstall(position);
  }

  @Override
  public void close(boolean deleteData) {
    delegate.close(deleteData);
  }

  @Override
  public boolean isCheckpointInProgress() {
    return delegate.isCheckpointInProgress();
  }
}
