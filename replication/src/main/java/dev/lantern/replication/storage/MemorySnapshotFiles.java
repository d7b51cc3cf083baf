package dev.lantern.replication.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.Checksums;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.replication.proto.MemoryCheckpoint;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.SnapshotManifest;
import dev.lantern.replication.shard.SnapshotFiles;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Presents a {@link MemoryShardStorage} as files. As in the real engine, the files of old records
 * stay the same from one checkpoint to the next, and the rest changes.
 */
final class MemorySnapshotFiles implements SnapshotFiles {
  private static final int RECORDS_PER_FILE = 64;

  private final MemoryShardStorage storage;
  private final MemoryDisk disk;

  MemorySnapshotFiles(MemoryShardStorage storage, MemoryDisk disk) {
    this.storage = storage;
    this.disk = disk;
  }

  @Override
  public void exportSnapshot(
      String suspectFile, long firstSegmentSequence, Consumer<Optional<Export>> onExported) {
    Export export = new MemoryExport(disk.getCheckpoint(), firstSegmentSequence);
    storage.scheduleTask(0, () -> onExported.accept(Optional.of(export)));
  }

  @Override
  public String getInterruptedSource() {
    return disk.importSource;
  }

  @Override
  public void prepareImport(
      String source, SnapshotManifest manifest, Consumer<Preparation> onPrepared) {
    storage.scheduleTask(
        0,
        () -> {
          disk.importSource = source;
          disk.importedFiles.keySet().retainAll(manifest.getFilesList());
          long byteCount =
              manifest.getFilesList().stream().mapToLong(SnapshotFile::getByteCount).sum();
          if (byteCount + disk.getCheckpoint().getSerializedSize() <= disk.getCapacityBytes()) {
            onPrepared.accept(new MemoryImport(manifest));
          } else {
            boolean fitsAlone = byteCount <= disk.getCapacityBytes();
            onPrepared.accept(
                fitsAlone ? ImportRefusal.STATE_OCCUPIES_SPACE : ImportRefusal.NO_SPACE);
          }
        });
  }

  @Override
  public void discardImport() {
    storage.scheduleTask(0, disk::deleteImport);
  }

  @Override
  public void discardChanges(Runnable onDiscarded) {
    storage.installCheckpoint(disk.getCheckpoint(), true, onDiscarded);
  }

  @Override
  public void discardState(Runnable onDiscarded) {
    storage.installCheckpoint(MemoryCheckpoint.getDefaultInstance(), true, onDiscarded);
  }

  private final class MemoryExport implements Export {
    private final List<ByteString> contents = new ArrayList<>();
    private final SnapshotManifest.Builder manifest = SnapshotManifest.newBuilder();

    /** Concatenated messages parse as one, so the files together are the checkpoint. */
    MemoryExport(MemoryCheckpoint checkpoint, long firstSegmentSequence) {
      Map<Long, MemoryCheckpoint.Builder> partsByNumber = new TreeMap<>();
      checkpoint
          .getRecordsMap()
          .forEach((sequence, record) ->
              partsByNumber
                  .computeIfAbsent(sequence / RECORDS_PER_FILE, _ -> MemoryCheckpoint.newBuilder())
                  .putRecords(sequence, record));
      partsByNumber.forEach((number, part) -> addFile("records-" + number, part));
      new TreeMap<>(checkpoint.getSegmentsMap())
          .forEach((name, file) -> {
            if (SegmentFiles.parseFirstSequence(name).orElse(-1) >= firstSegmentSequence) {
              addFile(name, MemoryCheckpoint.newBuilder().putSegments(name, file));
            }
          });
      addFile("state", checkpoint.toBuilder().clearRecords().clearSegments());
      manifest.setPosition(checkpoint.getPosition());
    }

    @Override
    public SnapshotManifest getManifest() {
      return manifest.build();
    }

    @Override
    public void readRange(RangeRequest range, Consumer<ByteString> onRead) {
      int offset = (int) range.getOffset();
      ByteString data =
          contents.get(range.getFileIndex()).substring(offset, offset + range.getByteCount());
      storage.scheduleTask(
          disk.getTimes().getTransferNanos(data.size()), () -> onRead.accept(data));
    }

    @Override
    public void close() {}

    private void addFile(String name, MemoryCheckpoint.Builder part) {
      byte[] content = part.build().toByteArray();
      contents.add(UnsafeByteOperations.unsafeWrap(content));
      manifest
          .addFilesBuilder()
          .setName(name)
          .setByteCount(content.length)
          .setFingerprint(ByteString.copyFromUtf8("crc=" + Checksums.computeCrc32c(content)));
    }
  }

  private final class MemoryImport implements Import {
    private final List<SnapshotFile> files;
    private final List<ByteString> initialContents;

    MemoryImport(SnapshotManifest manifest) {
      this.files = manifest.getFilesList();
      this.initialContents = listContents();
    }

    @Override
    public long getResumeOffset(int fileIndex) {
      return initialContents.get(fileIndex).size();
    }

    @Override
    public void appendBytes(int fileIndex, ByteString data, Consumer<Boolean> onWritten) {
      storage.scheduleTask(
          disk.getTimes().getTransferNanos(data.size()),
          () -> {
            disk.importedFiles.merge(files.get(fileIndex), data, ByteString::concat);
            onWritten.accept(true);
          });
    }

    @Override
    public void verifyCheckpoint(Consumer<Boolean> onVerified) {
      storage.scheduleTask(0, () -> onVerified.accept(true));
    }

    @Override
    public void install(Runnable onInstalled) {
      MemoryCheckpoint checkpoint =
          MessageTypes.parseMessage(
              MemoryCheckpoint.getDefaultInstance(), ByteString.copyFrom(listContents()));
      checkpoint.getSegmentsMap().forEach(disk::putSegment);
      storage.installCheckpoint(
          checkpoint,
          true,
          () -> {
            disk.deleteImport();
            onInstalled.run();
          });
    }

    private List<ByteString> listContents() {
      return files.stream()
          .map(file -> disk.importedFiles.getOrDefault(file, ByteString.EMPTY))
          .toList();
    }
  }
}
