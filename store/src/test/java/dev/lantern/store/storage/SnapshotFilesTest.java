package dev.lantern.store.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.SnapshotManifest;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.shard.SnapshotFiles.Import;
import dev.lantern.replication.shard.SnapshotFiles.ImportRefusal;
import dev.lantern.replication.shard.SnapshotFiles.Preparation;
import dev.lantern.replication.storage.ShardStorage;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers of files between two stores: interrupted, damaged, and short of space. */
class SnapshotFilesTest {
  private static final int RECORDS_PER_CHECKPOINT = 20_000;
  private static final long HEADROOM_BYTES = 1 << 20;

  private final TestLoop loop = new TestLoop();
  private final Random random = new Random(1);
  private final List<ShardStorage> targets = new ArrayList<>();
  @TempDir private Path sourceDirectory;
  @TempDir private Path targetDirectory;
  private volatile long capacityBytes = 1L << 40;
  private StorageEngine sourceEngine;
  private StorageEngine targetEngine;
  private ShardStorage source;
  private FileTransfer transfer;

  @BeforeEach
  void openStores() throws IOException {
    sourceEngine = new StorageEngine(sourceDirectory);
    source = sourceEngine.openShard(1, loop);
    addCheckpoint(source);
    transfer = new FileTransfer(loop, source);
    restartTarget();
  }

  @AfterEach
  void closeStores() {
    source.close(false);
    sourceEngine.close();
    closeTarget();
  }

  @Test
  void resumesWithinAFileAfterBothEndsRestart() throws IOException {
    long copiedBytes = transfer.getTotalBytes() / 2;
    RocksShardStorage target = openTarget(1);
    transfer.copyBytes((Import) transfer.prepareImport(target), copiedBytes);
    assertThat(target.getStoredBytes()).isEqualTo(copiedBytes);

    restartTarget();
    source.close(false);
    source = sourceEngine.openShard(1, loop);
    addCheckpoint(source);
    target = openTarget(1);

    assertThat(target.getSnapshotFiles().getInterruptedSource()).isEqualTo(FileTransfer.SOURCE);
    assertThat(target.getStoredBytes()).isGreaterThanOrEqualTo(copiedBytes);
    // An index merge may have replaced the run, which is a tenth of the data.
    assertThat(new FileTransfer(loop, source).installInto(target))
        .isGreaterThan(copiedBytes * 3 / 4);
    assertHasSourceContent(target);
  }

  @Test
  void reusesTheFilesOfAnInstalledSnapshot() {
    ShardStorage target = openTarget(1);
    transfer.installInto(target);
    addCheckpoint(source);

    assertThat(new FileTransfer(loop, source).installInto(target))
        .isGreaterThan(transfer.getTotalBytes() * 3 / 4);
    assertHasSourceContent(target);
  }

  @Test
  void keepsNoFileOfAnotherDatabaseWithTheSameNames() {
    ShardStorage target = openTarget(1);
    transfer.copyBytes((Import) transfer.prepareImport(target), Long.MAX_VALUE);
    source.close(true);
    source = sourceEngine.openShard(1, loop);
    addCheckpoint(source);

    assertThat(new FileTransfer(loop, source).installInto(target)).isLessThan(100_000);
    assertHasSourceContent(target);
  }

  @Test
  void copiesAFileAgainThatAPowerLossDamaged() throws IOException {
    ShardStorage target = openTarget(1);
    transfer.copyBytes((Import) transfer.prepareImport(target), transfer.getTotalBytes() / 2);
    damageLargestFile(targetDirectory, ".sst");

    String failedFile =
        transfer.copyBytes((Import) transfer.prepareImport(target), Long.MAX_VALUE).orElseThrow();

    assertThat(FileTransfer.exportSnapshot(loop, source, failedFile)).isPresent();
    transfer.installInto(target);
    assertHasSourceContent(target);
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".keys"})
  void copiesACompleteFileAgainThatWasDamagedBeforeARestart(String suffix) throws IOException {
    transfer.copyBytes((Import) transfer.prepareImport(openTarget(1)), Long.MAX_VALUE);
    restartTarget();
    damageLargestFile(targetDirectory.resolve("shard-1").resolve(ImportDirectory.NAME), suffix);
    ShardStorage target = openTarget(1);

    transfer.installInto(target);

    assertHasSourceContent(target);
  }

  @Test
  void asksToCloseAnExportThatKeepsReplacedFilesOnANearlyFullDisk() {
    ShardStorage exporter = openTarget(1);
    addCheckpoint(exporter);
    SnapshotFiles.Export export = FileTransfer.exportSnapshot(loop, exporter, "").orElseThrow();
    capacityBytes = 0;
    assertThat(loop.<Boolean>awaitResult(export::checkDiskPressure)).isFalse();

    loop.awaitCompletion(exporter.getSnapshotFiles()::discardState);

    assertThat(loop.<Boolean>awaitResult(export::checkDiskPressure)).isTrue();
    capacityBytes = 1L << 40;
    assertThat(loop.<Boolean>awaitResult(export::checkDiskPressure)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {".sst", ".keys"})
  void neverSpreadsTheDamageOfTheSource(String suffix) throws IOException {
    damageLargestFile(sourceDirectory, suffix);

    String failedFile =
        transfer
            .copyBytes((Import) transfer.prepareImport(openTarget(1)), Long.MAX_VALUE)
            .orElseThrow();

    assertThat(failedFile).endsWith(suffix);
    assertThat(FileTransfer.exportSnapshot(loop, source, failedFile)).isEmpty();
    assertThat(sourceEngine.listDataFiles().getFirst().resolveSibling(Database.CORRUPTION_MARKER))
        .exists();
  }

  @Test
  void admitsTheNextImportWhenOneHasFreedItsOldState() throws IOException {
    ShardStorage first = openTarget(1);
    ShardStorage second = openTarget(2);
    addCheckpoint(first);
    addCheckpoint(second);
    capacityBytes = measureTargetBytes() + HEADROOM_BYTES + transfer.getTotalBytes() * 3 / 2;

    assertThat(transfer.prepareImport(first)).isInstanceOf(Import.class);
    assertThat(transfer.prepareImport(second)).isEqualTo(ImportRefusal.NO_SPACE);
    transfer.installInto(first);
    waitForStorageThreads();
    transfer.installInto(second);
  }

  @Test
  void fitsAfterTheOldStateIsDiscarded() throws IOException {
    ShardStorage target = openTarget(1);
    addCheckpoint(target);
    capacityBytes = measureTargetBytes() + HEADROOM_BYTES + transfer.getTotalBytes() / 2;

    assertThat(transfer.prepareImport(target)).isEqualTo(ImportRefusal.STATE_OCCUPIES_SPACE);
    loop.awaitCompletion(target.getSnapshotFiles()::discardState);

    assertThat(target.getCheckpointPosition().getIndex()).isZero();
    transfer.installInto(target);
  }

  @Test
  void givesItsSpaceBackWhenSomethingElseFillsTheDisk() {
    RocksShardStorage target = openTarget(1);
    Import running = (Import) transfer.prepareImport(target);
    capacityBytes = transfer.getTotalBytes() / 2;

    assertThat(transfer.copyBytes(running, Long.MAX_VALUE)).isPresent();

    assertThat(target.getStoredBytes()).isZero();
    assertThat(transfer.prepareImport(target)).isEqualTo(ImportRefusal.NO_SPACE);
  }

  @Test
  void deletesReceivedFilesWhenItStartsOnAFullDisk() throws IOException {
    transfer.copyBytes((Import) transfer.prepareImport(openTarget(1)), Long.MAX_VALUE);
    capacityBytes = measureTargetBytes();

    restartTarget();

    assertThat(measureTargetBytes()).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"../1/CURRENT", "/tmp/file", "", "SOURCE"})
  void refusesAManifestWithTheFileName(String name) {
    SnapshotManifest.Builder manifest =
        SnapshotManifest.newBuilder().setFormatVersion(Database.FORMAT_VERSION);
    manifest.addFilesBuilder().setName(name);
    ShardStorage target = openTarget(1);

    Preparation preparation =
        loop.awaitResult(
            done -> target.getSnapshotFiles().prepareImport("store", manifest.build(), done));

    assertThat(preparation).isEqualTo(ImportRefusal.UNSUPPORTED_MANIFEST);
  }

  private RocksShardStorage openTarget(int shard) {
    targets.add(targetEngine.openShard(shard, loop));
    return (RocksShardStorage) targets.getLast();
  }

  private void closeTarget() {
    targets.forEach(target -> target.close(false));
    targets.clear();
    if (targetEngine != null) {
      targetEngine.close();
    }
  }

  private void restartTarget() throws IOException {
    closeTarget();
    DiskSpace space = new DiskSpace(() -> capacityBytes - measureTargetBytes(), HEADROOM_BYTES);
    targetEngine = new StorageEngine(targetDirectory, space);
  }

  private void waitForStorageThreads() throws IOException {
    targetEngine.listDataFiles();
  }

  private long measureTargetBytes() {
    try (Stream<Path> files = Files.walk(targetDirectory)) {
      return files.filter(Files::isRegularFile).mapToLong(file -> file.toFile().length()).sum();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void addCheckpoint(ShardStorage storage) {
    long index = storage.getCheckpointPosition().getIndex();
    for (int count = 1; count <= RECORDS_PER_CHECKPOINT; count++) {
      byte[] record = new byte[170];
      random.nextBytes(record);
      long sequence = index + count;
      storage.putRecord(sequence, record);
      storage.putIndexEntry(computeHash(record), sequence);
    }
    LogPosition position =
        LogPosition.newBuilder().setIndex(index + RECORDS_PER_CHECKPOINT).build();
    loop.awaitCompletion(done -> storage.startCheckpoint(position, () -> ByteString.EMPTY, done));
  }

  private void assertHasSourceContent(ShardStorage target) {
    source.scanRecords(
        0,
        (sequence, record) -> {
          assertThat(target.findRecord(sequence)).isEqualTo(record);
          assertThat(target.findIndexEntry(computeHash(record))).isEqualTo(sequence);
          return true;
        });
  }

  private static long computeHash(byte[] record) {
    return ByteString.copyFrom(record).asReadOnlyByteBuffer().getLong();
  }

  private static void damageLargestFile(Path directory, String suffix) throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      Path largest =
          files
              .filter(file -> file.toString().endsWith(suffix))
              .max(Comparator.comparingLong(file -> file.toFile().length()))
              .orElseThrow();
      try (RandomAccessFile file = new RandomAccessFile(largest.toFile(), "rw")) {
        file.seek(10_000);
        file.writeLong(1);
      }
    }
  }
}
