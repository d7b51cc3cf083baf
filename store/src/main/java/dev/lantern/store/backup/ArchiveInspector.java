package dev.lantern.store.backup;

import dev.lantern.store.erasure.Inspection;
import dev.lantern.store.proto.BackupRecord;
import dev.lantern.store.proto.TableChunk;
import dev.lantern.store.storage.StoredRecords;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Inspects every file in an archive's directory of one shard, whether or not a restore uses it. */
public record ArchiveInspector(Inspection inspection) {
  public void inspectShard(ShardArchive archive) throws IOException {
    List<Path> files;
    try (Stream<Path> paths = Files.walk(archive.getDirectory())) {
      files = paths.filter(Files::isRegularFile).sorted().toList();
    }
    for (Path file : files) {
      if (!file.equals(archive.getSyncMarker())) {
        inspection.inspectFile(file, () -> readFile(archive.getShard(), file));
      }
    }
  }

  private void readFile(int shard, Path file) throws IOException {
    if (file.toString().endsWith(".segment")) {
      inspection.checkSegment(Files.readAllBytes(file));
      return;
    }
    boolean isIntact = RecordFile.visitRecords(file, record -> checkRecord(shard, record));
    // A snapshot's image holds pending operations.
    if (!isIntact || !file.toString().endsWith(".journal")) {
      inspection.checkFileAge(file);
    }
  }

  private void checkRecord(int shard, BackupRecord record) throws IOException {
    record.getEntries().getEntriesList().forEach(entry -> inspection.checkEntry(shard, entry));
    StoredRecords.visitChunk(
        TableChunk.parseFrom(record.getSnapshotChunk()), inspection::checkRecord);
  }
}
