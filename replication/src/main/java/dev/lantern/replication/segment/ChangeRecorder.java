package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.DeltaFile;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.RecordChanges;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.proto.TableChanges;
import dev.lantern.replication.shard.DeltaFormat;
import dev.lantern.replication.shard.History.DeltaContent;
import dev.lantern.replication.storage.ForwardingShardStorage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Remembers the writes to the hot storage while a leader makes deltas for an absent site. */
final class ChangeRecorder extends ForwardingShardStorage {
  /** A delta is worth its files once it has this fraction of a segment's records. */
  private static final int SEGMENT_FRACTION = 8;

  private static final long MIN_LARGE_DELTA_BYTES = 1 << 20;

  /** Recording starts again beyond this, and the journal covers the omitted range. */
  private static final long MAX_RECORDED_BYTES = 64 << 20;

  private static final int ENTRY_OVERHEAD_BYTES = 32;

  private static final class Changes {
    final LogPosition start;
    final IndexFileBuilder indexFileBuilder;

    /** An empty value is a deletion. */
    final Map<ByteString, Optional<byte[]>> entries = new LinkedHashMap<>();

    /** The keys and the deferrable entries, of which the last value counts. */
    final TableChanges.Builder index = TableChanges.newBuilder();

    final RecordChanges.Builder records = RecordChanges.newBuilder();
    final List<SealedSegment> segments = new ArrayList<>();
    long byteCount;

    Changes(LogPosition start, IndexFileBuilder indexFileBuilder) {
      this.start = start;
      this.indexFileBuilder = indexFileBuilder;
    }
  }

  private final BacklogStorage backlog;
  private @Nullable Changes changes;

  ChangeRecorder(BacklogStorage storage) {
    super(storage);
    this.backlog = storage;
  }

  /** Returns the storage beneath this one, whose own writes are in no delta. */
  BacklogStorage getBacklog() {
    return backlog;
  }

  @Override
  public void putRecord(long sequence, byte[] record) {
    super.putRecord(sequence, record);
    if (changes != null) {
      changes.records.addSequences(sequence).addRecords(UnsafeByteOperations.unsafeWrap(record));
      changes.byteCount += record.length;
    }
  }

  @Override
  public void putIndexEntry(long hash, long sequence) {
    super.putIndexEntry(hash, sequence);
    if (changes != null) {
      changes.index.addIndexHashes(hash).addIndexSequences(sequence);
      changes.indexFileBuilder.recordKey();
    }
  }

  @Override
  public void putEntry(byte[] key, byte[] value) {
    writeEntry(key, value, false);
  }

  /** Only an entry's first value is deferred, so that index files can be imported in any order. */
  @Override
  public void putDeferrableEntry(byte[] key, byte[] value) {
    writeEntry(key, value, changes != null && backlog.isKnownAbsent(key));
  }

  @Override
  public void deleteEntry(byte[] key) {
    boolean wasAbsent = changes != null && backlog.isKnownAbsent(key);
    super.deleteEntry(key);
    if (changes != null && !wasAbsent) {
      changes.entries.put(UnsafeByteOperations.unsafeWrap(key), Optional.empty());
      changes.byteCount += ENTRY_OVERHEAD_BYTES;
    }
  }

  private void writeEntry(byte[] key, byte[] value, boolean isDeferred) {
    super.putEntry(key, value);
    if (changes == null) {
      return;
    }
    ByteString wrappedKey = UnsafeByteOperations.unsafeWrap(key);
    if (isDeferred || changes.indexFileBuilder.containsEntry(wrappedKey)) {
      changes.indexFileBuilder.recordEntry(wrappedKey, value.length);
      changes.index.addKeys(wrappedKey).addValues(UnsafeByteOperations.unsafeWrap(value));
    } else {
      changes.entries.put(wrappedKey, Optional.of(value));
    }
    changes.byteCount += ENTRY_OVERHEAD_BYTES + value.length;
  }

  void recordSeal(SealedSegment segment) {
    if (changes != null) {
      changes.segments.add(segment);
    }
  }

  void startRecording(LogPosition position) {
    if (changes == null || changes.byteCount > MAX_RECORDED_BYTES) {
      changes = new Changes(position, createIndexFileBuilder(position));
    }
  }

  void stopRecording() {
    changes = null;
  }

  /** Returns the segments that the next delta will list. */
  List<SealedSegment> getRecordedSegments() {
    return changes == null ? List.of() : changes.segments;
  }

  boolean hasEnoughChanges(LogPosition end) {
    int sequenceCount = getSegmentFiles().getMaxSequenceCount();
    return changes != null
        && (changes.byteCount >= MIN_LARGE_DELTA_BYTES
            || changes.records.getRecordsCount() >= sequenceCount / SEGMENT_FRACTION
            || end.getIndex() - changes.start.getIndex() >= sequenceCount);
  }

  /** Every cached change has been written, and every recorded segment has its file. */
  void captureDelta(
      LogPosition end,
      long sealedEnd,
      Supplier<ByteString> image,
      Consumer<DeltaContent> onCaptured) {
    Changes captured = Objects.requireNonNull(changes);
    boolean endsIndexFile = captured.indexFileBuilder.isFull();
    changes =
        new Changes(end, endsIndexFile ? createIndexFileBuilder(end) : captured.indexFileBuilder);
    Delta.Builder delta =
        Delta.newBuilder().setStart(captured.start).setEnd(end).setSealedEndSequence(sealedEnd);
    for (SealedSegment segment : captured.segments) {
      String name = SegmentFormat.getFileName(segment);
      delta
          .addSegmentsBuilder()
          .setName(name)
          .setByteCount(getSegmentFiles().findSize(name).orElseThrow());
    }
    getSegmentFiles()
        .computeInBackground(
            () -> encodeDelta(captured, endsIndexFile, delta, image.get()), onCaptured);
  }

  private IndexFileBuilder createIndexFileBuilder(LogPosition start) {
    return new IndexFileBuilder(start.getIndex(), getSegmentFiles().getMaxSequenceCount());
  }

  private static DeltaContent encodeDelta(
      Changes changes, boolean endsIndexFile, Delta.Builder delta, ByteString image) {
    TableChanges.Builder tables = TableChanges.newBuilder();
    changes.entries.forEach((key, value) ->
        value.ifPresentOrElse(
            bytes -> tables.addKeys(key).addValues(UnsafeByteOperations.unsafeWrap(bytes)),
            () -> tables.addDeletedKeys(key)));
    RecordChanges.Builder records =
        RecordChanges.newBuilder()
            .setImage(image)
            .setSealedEndSequence(delta.getSealedEndSequence());
    long lastSequence = 0;
    for (int index = 0; index < changes.records.getRecordsCount(); index++) {
      long sequence = changes.records.getSequences(index);
      if (sequence >= delta.getSealedEndSequence()) {
        records.addSequences(sequence).addRecords(changes.records.getRecords(index));
        lastSequence = Math.max(lastSequence, sequence);
      }
    }
    long startIndex = changes.start.getIndex();
    ByteString tableContent = DeltaFormat.encodeFile(tables.build());
    ByteString recordContent = DeltaFormat.encodeFile(records.build());
    DeltaFile.Builder tableFile =
        DeltaFormat.describeFile("tables", startIndex, delta, tableContent);
    DeltaFile.Builder recordFile =
        DeltaFormat.describeFile("records", startIndex, delta, recordContent)
            .setLastSequence(lastSequence);
    Map<String, ByteString> files = new HashMap<>();
    files.put(tableFile.getFile().getName(), tableContent);
    files.put(recordFile.getFile().getName(), recordContent);
    changes.indexFileBuilder.addChanges(changes.index.build(), endsIndexFile, delta, files);
    return new DeltaContent(
        delta.addTableFiles(tableFile).addRecordFiles(recordFile).build(), files);
  }
}
