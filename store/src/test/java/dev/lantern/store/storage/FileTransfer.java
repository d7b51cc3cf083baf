package dev.lantern.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.SnapshotManifest;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.storage.ShardStorage;
import java.util.Optional;

/** Copies one exported snapshot to other storages, without a network. */
final class FileTransfer {
  static final String SOURCE = "source-store";

  private final TestLoop loop;
  private final SnapshotFiles.Export export;
  private final SnapshotManifest manifest;

  FileTransfer(TestLoop loop, ShardStorage source) {
    this(loop, exportSnapshot(loop, source, "").orElseThrow());
  }

  FileTransfer(TestLoop loop, SnapshotFiles.Export export) {
    this.loop = loop;
    this.export = export;
    this.manifest = export.getManifest();
  }

  static Optional<SnapshotFiles.Export> exportSnapshot(
      TestLoop loop, ShardStorage source, String suspectFile) {
    return loop.awaitResult(
        done -> source.getSnapshotFiles().exportSnapshot(suspectFile, Long.MAX_VALUE, done));
  }

  long getTotalBytes() {
    return manifest.getFilesList().stream().mapToLong(SnapshotFile::getByteCount).sum();
  }

  SnapshotFiles.Preparation prepareImport(ShardStorage target) {
    return loop.awaitResult(
        done -> target.getSnapshotFiles().prepareImport(SOURCE, manifest, done));
  }

  /** Returns the rest of a file, or nothing if the source cannot read it. */
  ByteString readFile(String name, long offset) {
    int index = manifest.getFilesList().stream().map(SnapshotFile::getName).toList().indexOf(name);
    RangeRequest range =
        RangeRequest.newBuilder()
            .setFileIndex(index)
            .setOffset(offset)
            .setByteCount((int) (manifest.getFiles(index).getByteCount() - offset))
            .build();
    return loop.awaitResult(done -> export.readRange(range, done));
  }

  /** Copies up to {@code maxBytes} that are missing. Returns the file that failed, if one does. */
  Optional<String> copyBytes(SnapshotFiles.Import target, long maxBytes) {
    long remainingBytes = maxBytes;
    for (int index = 0; index < manifest.getFilesCount(); index++) {
      int fileIndex = index;
      String name = manifest.getFiles(index).getName();
      ByteString rest = readFile(name, target.getResumeOffset(index));
      ByteString data = rest.substring(0, (int) Math.min(rest.size(), remainingBytes));
      remainingBytes -= data.size();
      if (!data.isEmpty()
          && !loop.<Boolean>awaitResult(done -> target.appendBytes(fileIndex, data, done))) {
        return Optional.of(name);
      }
    }
    return Optional.empty();
  }

  /** Completes the transfer, and returns how many bytes the target already had. */
  long installInto(ShardStorage storage) {
    SnapshotFiles.Import target = (SnapshotFiles.Import) prepareImport(storage);
    long presentBytes = 0;
    for (int index = 0; index < manifest.getFilesCount(); index++) {
      presentBytes += target.getResumeOffset(index);
    }
    assertThat(copyBytes(target, Long.MAX_VALUE)).isEmpty();
    assertThat(loop.<Boolean>awaitResult(target::verifyCheckpoint)).isTrue();
    loop.awaitCompletion(target::install);
    assertThat(storage.getCheckpointPosition()).isEqualTo(manifest.getPosition());
    return presentBytes;
  }
}
