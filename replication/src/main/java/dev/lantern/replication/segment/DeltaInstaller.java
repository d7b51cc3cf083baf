package dev.lantern.replication.segment;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.DeltaFile;
import dev.lantern.replication.proto.RecordChanges;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.TableChanges;
import dev.lantern.replication.shard.DeltaFormat;
import dev.lantern.replication.shard.History.DeltaContent;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Objects;
import java.util.Queue;

/**
 * Writes a delta to the hot storage of a closed state, one file in each turn of the loop, and ends
 * with a checkpoint. A crash before that leaves the previous checkpoint.
 */
final class DeltaInstaller {
  private final ShardStorage storage;
  private final DeltaContent content;
  private final Delta delta;
  private final long appliedIndex;
  private final Queue<Runnable> steps = new ArrayDeque<>();
  private ByteString image = ByteString.EMPTY;

  DeltaInstaller(ShardStorage storage, DeltaContent content, long appliedIndex) {
    this.storage = storage;
    this.content = content;
    this.delta = content.delta();
    this.appliedIndex = appliedIndex;
  }

  void installDelta(Runnable onInstalled) {
    // The hot table must not keep a part of a segment that was sealed within the delta.
    storage.deleteRecordsBefore(delta.getSealedEndSequence());
    delta.getTableFilesList().forEach(file -> steps.add(() -> writeTables(file)));
    delta.getRecordFilesList().forEach(file -> steps.add(() -> writeRecords(file)));
    steps.add(() -> storage.startCheckpoint(delta.getEnd(), () -> image, onInstalled));
    writeSegments(delta.getSegmentsList().iterator());
  }

  /** The downloaded segments are durable before the checkpoint that needs them. */
  private void writeSegments(Iterator<SnapshotFile> segments) {
    while (segments.hasNext()) {
      String name = segments.next().getName();
      if (content.files().get(name) instanceof ByteString file) {
        storage
            .getSegmentFiles()
            .writeFile(name, file.toByteArray(), () -> writeSegments(segments));
        return;
      }
    }
    runNextStep();
  }

  /** Passing through the storage's thread ends the installation if the storage is closed. */
  private void runNextStep() {
    steps.remove().run();
    if (!steps.isEmpty()) {
      storage.getSegmentFiles().computeInBackground(() -> true, _ -> runNextStep());
    }
  }

  private void writeTables(DeltaFile file) {
    TableChanges changes = decodeFile(TableChanges.getDefaultInstance(), file);
    for (int index = 0; index < changes.getKeysCount(); index++) {
      storage.putEntry(
          changes.getKeys(index).toByteArray(), changes.getValues(index).toByteArray());
    }
    changes.getDeletedKeysList().forEach(key -> storage.deleteEntry(key.toByteArray()));
    boolean isPartlyApplied = file.getStartIndex() < appliedIndex;
    for (int index = 0; index < changes.getIndexHashesCount(); index++) {
      long hash = changes.getIndexHashes(index);
      if (!isPartlyApplied || storage.findIndexEntry(hash) == ShardStorage.NO_SEQUENCE) {
        storage.putIndexEntry(hash, changes.getIndexSequences(index));
      }
    }
  }

  private void writeRecords(DeltaFile file) {
    RecordChanges changes = decodeFile(RecordChanges.getDefaultInstance(), file);
    boolean isPartlyApplied = file.getStartIndex() < appliedIndex;
    for (int index = 0; index < changes.getRecordsCount(); index++) {
      long sequence = changes.getSequences(index);
      if (sequence >= delta.getSealedEndSequence()
          && (!isPartlyApplied || storage.findRecord(sequence) == null)) {
        storage.putRecord(sequence, changes.getRecords(index).toByteArray());
      }
    }
    image = changes.getImage();
  }

  private <M extends Message> M decodeFile(M prototype, DeltaFile file) {
    return DeltaFormat.decodeFile(
        prototype, Objects.requireNonNull(content.files().get(file.getFile().getName())));
  }
}
