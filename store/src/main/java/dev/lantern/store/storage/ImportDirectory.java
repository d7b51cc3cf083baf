package dev.lantern.store.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.protobuf.ByteString;
import dev.lantern.common.DurableFiles;
import dev.lantern.replication.proto.SnapshotFile;
import dev.lantern.replication.shard.SnapshotFiles.ImportRefusal;
import dev.lantern.store.storage.index.CorruptFileException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The received files of a snapshot, which survive a restart. Used on the storage thread.
 *
 * <p>A file grows as {@code part-FINGERPRINT-NAME}, and gets its name once it is complete, durable
 * and verified. The names therefore record the progress, and a damaged copy is never installed.
 */
final class ImportDirectory {
  static final String NAME = "import";

  private static final Logger LOG = LoggerFactory.getLogger(ImportDirectory.class);
  private static final String SOURCE_FILE = "SOURCE";
  private static final Pattern FILE_NAME = Pattern.compile("[A-Z0-9][A-Za-z0-9.-]{0,63}");

  /** Small writebacks, one at a time, keep the journal's fsync from queueing behind them. */
  private static final int SYNC_INTERVAL_BYTES = 2 << 20;

  private final Path directory;
  private final DiskSpace space;
  private final Lock syncLock;

  /** By this process. The fingerprint does not reveal damage to a file of an earlier one. */
  private final Set<SnapshotFile> verifiedFiles = new HashSet<>();

  private @Nullable FileChannel openPart;
  private int unsyncedBytes;
  private final AtomicLong storedBytes = new AtomicLong();

  /** All imports of a store share {@code space} and {@code syncLock}. */
  ImportDirectory(Path shardDirectory, DiskSpace space, Lock syncLock) throws IOException {
    this.directory = shardDirectory.resolve(NAME);
    this.space = space;
    this.syncLock = syncLock;
    storedBytes.set(ShardDirectory.measureBytes(directory));
  }

  static boolean isValidName(String name) {
    return FILE_NAME.matcher(name).matches() && !name.equals(SOURCE_FILE);
  }

  Path getPath() {
    return directory;
  }

  /** Callable from any thread. */
  long getStoredBytes() {
    return storedBytes.get();
  }

  /** Returns the source of the files on disk, or deletes them if it is unknown. */
  String recoverSource() throws IOException {
    String source = "";
    try {
      source = new String(Files.readAllBytes(directory.resolve(SOURCE_FILE)), UTF_8);
    } catch (IOException e) {
      LOG.debug("No transfer to resume: path={} cause={}", directory, e.toString());
    }
    if (source.isEmpty()) {
      deleteFiles();
    }
    return source;
  }

  /**
   * Deletes everything but {@code files}, and returns how many bytes of each are present. Files
   * that the current database shares with them are linked.
   */
  long[] retainFiles(String source, List<SnapshotFile> files, Path currentDatabase)
      throws IOException {
    closePart();
    Files.createDirectories(directory);
    Set<Path> retainedPaths = new HashSet<>(Set.of(directory.resolve(SOURCE_FILE)));
    long[] byteCounts = new long[files.size()];
    for (int index = 0; index < byteCounts.length; index++) {
      SnapshotFile file = files.get(index);
      byteCounts[index] = recoverFile(file, currentDatabase.resolve(file.getName()));
      retainedPaths.add(byteCounts[index] == file.getByteCount() ? getPath(file) : getPart(file));
    }
    try (Stream<Path> paths = Files.list(directory)) {
      for (Path path : paths.filter(path -> !retainedPaths.contains(path)).toList()) {
        Files.delete(path);
      }
    }
    storedBytes.set(ShardDirectory.measureBytes(directory));
    DurableFiles.replaceFile(directory.resolve(SOURCE_FILE), source.getBytes(UTF_8), "rw-------");
    return byteCounts;
  }

  /** See {@link DiskSpace#reserveBytes}. An import that cannot finish gives its space back. */
  Optional<ImportRefusal> reserveBytes(long byteCount, long stateBytes) throws IOException {
    Optional<ImportRefusal> refusal = space.reserveBytes(directory, byteCount, stateBytes);
    if (refusal.equals(Optional.of(ImportRefusal.NO_SPACE)) && !space.hasReservations()) {
      deleteFiles();
    }
    return refusal;
  }

  /** Returns false if {@code data} completed a damaged file, or if the disk is nearly full. */
  boolean appendBytes(SnapshotFile file, ByteString data) throws IOException {
    if (openPart == null) {
      openPart = FileChannel.open(getPart(file), CREATE, APPEND);
    }
    FileChannel part = openPart;
    for (ByteBuffer bytes = data.asReadOnlyByteBuffer(); bytes.hasRemaining(); ) {
      part.write(bytes);
    }
    storedBytes.addAndGet(data.size());
    space.recordWrite(directory, data.size());
    unsyncedBytes += data.size();
    boolean isComplete = part.size() >= file.getByteCount();
    if (isComplete || unsyncedBytes >= SYNC_INTERVAL_BYTES) {
      syncPart(part);
      if (space.isNearlyFull()) {
        LOG.warn("Deleting a received snapshot, because the disk is nearly full: {}", directory);
        deleteFiles();
        return false;
      }
    }
    if (isComplete) {
      closePart();
      return finishFile(file);
    }
    return true;
  }

  boolean isDiskNearlyFull() {
    return space.isNearlyFull();
  }

  /** Makes the names of the complete files durable. */
  void syncNames() throws IOException {
    DurableFiles.syncPath(directory);
  }

  /** Deletes the directory unless it has been installed, and releases the reservation. */
  void deleteFiles() throws IOException {
    closePart();
    DurableFiles.deleteRecursively(directory);
    verifiedFiles.clear();
    storedBytes.set(0);
    space.releaseReservation(directory);
  }

  /** The files are now counted as the database in {@code installed}. */
  void recordInstallation(Path installed) throws IOException {
    storedBytes.set(0);
    Files.deleteIfExists(installed.resolve(SOURCE_FILE));
  }

  /** Keeps the files for the next process. */
  void close() throws IOException {
    closePart();
    space.releaseReservation(directory);
  }

  private long recoverFile(SnapshotFile file, Path currentFile) throws IOException {
    Path part = getPart(file);
    if (hasSameContent(getPath(file), file)) {
      if (verifiedFiles.contains(file)) {
        return file.getByteCount();
      }
      Files.move(getPath(file), part, StandardCopyOption.ATOMIC_MOVE);
      return finishFile(file) ? file.getByteCount() : 0;
    }
    if (file.getByteCount() == 0) {
      Files.write(part, new byte[0]);
    } else if (DataFiles.isImmutable(file.getName()) && hasSameContent(currentFile, file)) {
      Files.deleteIfExists(part);
      try {
        Files.createLink(part, currentFile);
      } catch (IOException e) {
        LOG.debug("Cannot link a file that was just compacted: cause={}", e.toString());
      }
    }
    long byteCount = Files.exists(part) ? Files.size(part) : 0;
    if (byteCount < file.getByteCount()) {
      return byteCount;
    }
    DurableFiles.syncPath(part);
    return finishFile(file) ? file.getByteCount() : 0;
  }

  private static boolean hasSameContent(Path path, SnapshotFile file) {
    try {
      return Files.exists(path)
          && Files.size(path) == file.getByteCount()
          && DataFiles.computeFingerprint(path).equals(file.getFingerprint());
    } catch (IOException e) {
      LOG.warn("Cannot reuse a file: path={} cause={}", path, e.toString());
      return false;
    }
  }

  /** Gives a complete part its name, or deletes it if it is damaged. */
  private boolean finishFile(SnapshotFile file) throws IOException {
    Path part = getPart(file);
    String damage = "its size or fingerprint differs";
    try {
      DataFiles.verifyBlocks(part, _ -> {});
      if (hasSameContent(part, file)) {
        Files.move(part, getPath(file), StandardCopyOption.ATOMIC_MOVE);
        verifiedFiles.add(file);
        return true;
      }
    } catch (CorruptFileException | RocksDBException e) {
      damage = e.toString();
    }
    LOG.warn(
        "A received file is damaged, and will be copied again: path={} cause={}", part, damage);
    Files.delete(part);
    return false;
  }

  private void syncPart(FileChannel part) throws IOException {
    syncLock.lock();
    try {
      part.force(false);
      unsyncedBytes = 0;
    } finally {
      syncLock.unlock();
    }
  }

  private void closePart() throws IOException {
    if (openPart != null) {
      openPart.close();
      openPart = null;
    }
  }

  private Path getPath(SnapshotFile file) {
    return directory.resolve(file.getName());
  }

  private Path getPart(SnapshotFile file) {
    String fingerprint = HexFormat.of().formatHex(file.getFingerprint().toByteArray());
    return directory.resolve("part-" + fingerprint + "-" + file.getName());
  }
}
