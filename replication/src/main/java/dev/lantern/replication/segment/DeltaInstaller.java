package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.DeltaFile;
import dev.lantern.replication.proto.IndexFile;
import dev.lantern.replication.proto.RecordChanges;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.TableChanges;
import dev.lantern.replication.shard.DeltaFormat;
import dev.lantern.replication.shard.History.DeltaContent;
import dev.lantern.replication.shard.IndexFiles;
import dev.lantern.replication.storage.SegmentFiles;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Writes a delta to the hot storage of a closed state, in short turns of the loop, and ends with a
 * checkpoint. A crash before that leaves the previous checkpoint.
 */
final class DeltaInstaller {
  private static final int ENTRIES_PER_STEP = 4_096;

  private final BacklogStorage storage;
  private final DeltaContent content;
  private final Delta delta;
  private final long appliedIndex;

  /** Each step receives the callback that starts the next one. */
  private final Deque<Consumer<Runnable>> steps = new ArrayDeque<>();

  private ByteString image = ByteString.EMPTY;

  DeltaInstaller(BacklogStorage storage, DeltaContent content, long appliedIndex) {
    this.storage = storage;
    this.content = content;
    this.delta = content.delta();
    this.appliedIndex = appliedIndex;
  }

  void installDelta(Runnable onInstalled) {
    // The hot table must not keep a part of a segment that was sealed within the delta.
    storage.deleteRecordsBefore(delta.getSealedEndSequence());
    content.files().forEach(this::addSegmentStep);
    delta.getIndexFilesList().forEach(this::addIndexFile);
    for (DeltaFile file : delta.getRecentFilesList()) {
      addIndexStep(file.getFile(), file.getStartIndex() < appliedIndex);
    }
    // These follow the index files, because they can have newer values of the same entries.
    for (DeltaFile file : delta.getTableFilesList()) {
      addDecodingStep(
          TableChanges.getDefaultInstance(), file.getFile(), changes -> writeTables(changes, 0));
    }
    for (DeltaFile file : delta.getRecordFilesList()) {
      addDecodingStep(
          RecordChanges.getDefaultInstance(),
          file.getFile(),
          changes -> writeRecords(changes, file.getStartIndex() < appliedIndex));
    }
    steps.add(_ -> storage.startCheckpoint(delta.getEnd(), () -> image, onInstalled));
    runNextStep();
  }

  /** Each step passes through the storage's thread, which drops it if the storage is closed. */
  private void runNextStep() {
    steps.remove().accept(this::runNextStep);
  }

  private void addSegmentStep(String name, ByteString file) {
    if (name.endsWith(SegmentFiles.NAME_SUFFIX)) {
      steps.add(onDone -> storage.getSegmentFiles().writeFile(name, file.toByteArray(), onDone));
    }
  }

  private void addIndexFile(IndexFile file) {
    if (file.getEndIndex() <= appliedIndex) {
      return;
    }
    SnapshotFile description = IndexFiles.describeFile(file);
    if (content.files().containsKey(description.getName())) {
      addIndexStep(description, file.getStartIndex() < appliedIndex);
    } else {
      storage.addFile(file);
    }
  }

  private void addIndexStep(SnapshotFile file, boolean isPartlyApplied) {
    addDecodingStep(
        TableChanges.getDefaultInstance(),
        file,
        changes -> {
          storage.writeKeys(changes, isPartlyApplied);
          writeTables(changes, 0);
        });
  }

  private <M extends Message> void addDecodingStep(
      M prototype, SnapshotFile file, Consumer<M> writer) {
    ByteString bytes = Objects.requireNonNull(content.files().get(file.getName()));
    steps.add(createStep(() -> DeltaFormat.decodeFile(prototype, bytes), writer));
  }

  private <T> Consumer<Runnable> createStep(Supplier<T> backgroundTask, Consumer<T> writer) {
    return onDone ->
        storage
            .getSegmentFiles()
            .computeInBackground(backgroundTask, writer.andThen(_ -> onDone.run()));
  }

  private void writeTables(TableChanges changes, int firstIndex) {
    int endIndex = Math.min(changes.getKeysCount(), firstIndex + ENTRIES_PER_STEP);
    for (int index = firstIndex; index < endIndex; index++) {
      storage.putEntry(
          changes.getKeys(index).toByteArray(), changes.getValues(index).toByteArray());
    }
    if (endIndex < changes.getKeysCount()) {
      steps.addFirst(createStep(() -> endIndex, nextIndex -> writeTables(changes, nextIndex)));
    } else {
      changes.getDeletedKeysList().forEach(key -> storage.deleteEntry(key.toByteArray()));
    }
  }

  private void writeRecords(RecordChanges changes, boolean isPartlyApplied) {
    for (int index = 0; index < changes.getRecordsCount(); index++) {
      long sequence = changes.getSequences(index);
      if (sequence >= delta.getSealedEndSequence()
          && (!isPartlyApplied || storage.findRecord(sequence) == null)) {
        storage.putRecord(sequence, changes.getRecords(index).toByteArray());
      }
    }
    image = changes.getImage();
  }
}
