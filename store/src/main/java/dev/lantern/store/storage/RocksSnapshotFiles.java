package dev.lantern.store.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.lantern.common.DurableFiles;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.proto.SnapshotManifest;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.shard.SnapshotFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Exports a replica's checkpoints as hard links, and imports those of other stores. All file work
 * runs on the storage thread. Its failure ends the transfer and never the process, because the
 * replica's own state does not depend on it.
 */
final class RocksSnapshotFiles implements SnapshotFiles {
  private static final Logger LOG = LoggerFactory.getLogger(RocksSnapshotFiles.class);

  private final RocksShardStorage storage;
  private final ShardDirectory directory;
  private final ImportDirectory importDirectory;
  private final String interruptedSource;

  /** Runs on the storage thread. */
  RocksSnapshotFiles(
      RocksShardStorage storage, ShardDirectory directory, ImportDirectory importDirectory)
      throws IOException {
    this.storage = storage;
    this.directory = directory;
    this.importDirectory = importDirectory;
    this.interruptedSource = importDirectory.recoverSource();
  }

  @Override
  public void exportSnapshot(
      String suspectFile, long firstSegmentSequence, Consumer<Optional<Export>> onExported) {
    storage.submitTask(
        database -> createExport(database, suspectFile, firstSegmentSequence), onExported);
  }

  @Override
  public String getInterruptedSource() {
    return interruptedSource;
  }

  @Override
  public void prepareImport(
      String source, SnapshotManifest manifest, Consumer<Preparation> onPrepared) {
    storage.submitTask(database -> createImport(database, source, manifest), onPrepared);
  }

  @Override
  public void discardImport() {
    storage.executeTask(importDirectory::deleteFiles);
  }

  @Override
  public void discardChanges(Runnable onDiscarded) {
    storage.discardChanges(onDiscarded);
  }

  @Override
  public void discardState(Runnable onDiscarded) {
    Path replaced = storage.getDatabase().getDirectory();
    storage.replaceDatabase(
        () -> {
          Database empty = directory.createPartial();
          directory.linkSegments(replaced, empty.getDirectory());
          return directory.makeCurrent(empty);
        },
        onDiscarded);
  }

  private Optional<Export> createExport(
      Database database, String suspectFile, long firstSegmentSequence) throws IOException {
    Path path = directory.getUnusedExportPath();
    try {
      if (database.isMarkedCorrupt()) {
        return Optional.empty();
      }
      LogPosition position = database.linkCheckpoint(path);
      database.getSegments().quarantineIfDamaged(suspectFile, SegmentFormat::isIntact);
      SegmentDirectory.linkFiles(database.getDirectory(), path, firstSegmentSequence);
      if (ImportDirectory.isValidName(suspectFile) && Files.exists(path.resolve(suspectFile))) {
        DataFiles.verifyBlocks(path.resolve(suspectFile), _ -> {});
      }
      return Optional.of(new LinkedExport(database, path, describeFiles(path, position)));
    } catch (IOException | RocksDBException e) {
      handleExportFailure(database, e);
      DurableFiles.deleteRecursively(path);
      return Optional.empty();
    }
  }

  private void handleExportFailure(Database database, Exception cause) {
    LOG.error(
        "Cannot export a snapshot: path={} cause={}", database.getDirectory(), cause.toString());
    if (Database.isCorruption(cause) && !database.isMarkedCorrupt()) {
      directory.recordCorruption();
      var _ = database.recordFailure(cause);
    }
  }

  /** Lists the oldest files first: a compaction is least likely to replace them. */
  private static SnapshotManifest describeFiles(Path path, LogPosition position)
      throws IOException {
    Map<Path, FileTime> timesByFile = new HashMap<>();
    try (Stream<Path> files = Files.list(path)) {
      for (Path file : files.toList()) {
        timesByFile.put(file, Files.getLastModifiedTime(file));
      }
    }
    SnapshotManifest.Builder manifest =
        SnapshotManifest.newBuilder()
            .setFormatVersion(Database.FORMAT_VERSION)
            .setPosition(position);
    for (Path file :
        timesByFile.keySet().stream().sorted(Comparator.comparing(timesByFile::get)).toList()) {
      manifest
          .addFilesBuilder()
          .setName(file.getFileName().toString())
          .setByteCount(Files.size(file))
          .setFingerprint(DataFiles.computeFingerprint(file));
    }
    return manifest.build();
  }

  private Preparation createImport(Database database, String source, SnapshotManifest manifest)
      throws IOException {
    List<SnapshotFile> files = manifest.getFilesList();
    if (manifest.getFormatVersion() != Database.FORMAT_VERSION
        || !files.stream().map(SnapshotFile::getName).allMatch(ImportDirectory::isValidName)) {
      return ImportRefusal.UNSUPPORTED_MANIFEST;
    }
    try {
      long[] resumeOffsets = importDirectory.retainFiles(source, files, database.getDirectory());
      long missingBytes =
          files.stream().mapToLong(SnapshotFile::getByteCount).sum()
              - Arrays.stream(resumeOffsets).sum();
      long stateBytes =
          database.getStoredBytes()
              - database.getSegments().getStoredBytes()
              + directory.getCorruptBytes();
      Optional<ImportRefusal> refusal = importDirectory.reserveBytes(missingBytes, stateBytes);
      return refusal.isPresent() ? refusal.get() : new FileImport(manifest, resumeOffsets);
    } catch (IOException e) {
      handleImportFailure(e);
      return ImportRefusal.NO_SPACE;
    }
  }

  /** The usual cause is a full disk, which the other replicas need more. */
  private void handleImportFailure(Exception cause) throws IOException {
    LOG.error(
        "Cannot store a snapshot: path={} cause={}", importDirectory.getPath(), cause.toString());
    importDirectory.deleteFiles();
  }

  private final class LinkedExport implements Export {
    private final Database database;
    private final Path path;
    private final SnapshotManifest manifest;

    LinkedExport(Database database, Path path, SnapshotManifest manifest) {
      this.database = database;
      this.path = path;
      this.manifest = manifest;
    }

    @Override
    public SnapshotManifest getManifest() {
      return manifest;
    }

    @Override
    public void readRange(RangeRequest range, Consumer<ByteString> onRead) {
      Path file = path.resolve(manifest.getFiles(range.getFileIndex()).getName());
      storage.submitTask(
          _ -> {
            try {
              return UnsafeByteOperations.unsafeWrap(
                  DataFiles.readRange(file, range.getOffset(), range.getByteCount()));
            } catch (IOException e) {
              handleExportFailure(database, e);
              return ByteString.EMPTY;
            }
          },
          onRead);
    }

    @Override
    public void checkDiskPressure(Consumer<Boolean> onChecked) {
      storage.submitTask(_ -> importDirectory.isDiskNearlyFull() && holdsReplacedFile(), onChecked);
    }

    @Override
    public void close() {
      storage.executeTask(() -> DurableFiles.deleteRecursively(path));
    }

    private boolean holdsReplacedFile() {
      return manifest.getFilesList().stream()
          .map(SnapshotFile::getName)
          .filter(DataFiles::isImmutable)
          .anyMatch(name -> !Files.exists(database.getDirectory().resolve(name)));
    }
  }

  private final class FileImport implements Import {
    private final SnapshotManifest manifest;
    private final long[] resumeOffsets;

    /** Storage thread: the writes that are queued behind a failed one are skipped. */
    private boolean hasFailed;

    FileImport(SnapshotManifest manifest, long[] resumeOffsets) {
      this.manifest = manifest;
      this.resumeOffsets = resumeOffsets;
    }

    @Override
    public long getResumeOffset(int fileIndex) {
      return resumeOffsets[fileIndex];
    }

    @Override
    public void appendBytes(int fileIndex, ByteString data, Consumer<Boolean> onWritten) {
      storage.submitTask(
          _ -> {
            try {
              hasFailed =
                  hasFailed || !importDirectory.appendBytes(manifest.getFiles(fileIndex), data);
            } catch (IOException e) {
              hasFailed = true;
              handleImportFailure(e);
            }
            return !hasFailed;
          },
          onWritten);
    }

    @Override
    public void verifyCheckpoint(Consumer<Boolean> onVerified) {
      storage.submitTask(
          _ -> {
            try {
              importDirectory.syncNames();
              directory.verifyPosition(importDirectory.getPath(), manifest.getPosition());
              return true;
            } catch (IOException | RocksDBException e) {
              handleImportFailure(e);
              return false;
            }
          },
          onVerified);
    }

    @Override
    public void install(Runnable onInstalled) {
      Path replaced = storage.getDatabase().getDirectory();
      storage.replaceDatabase(
          () -> {
            directory.linkSegments(replaced, importDirectory.getPath());
            Database installed = directory.makeCurrent(importDirectory.getPath());
            importDirectory.recordInstallation(installed.getDirectory());
            return installed;
          },
          () -> {
            // After the old database is deleted, so that the next import sees the free space.
            discardImport();
            onInstalled.run();
          });
    }
  }
}
