package dev.lantern.store.storage;

import dev.lantern.common.DurableFiles;
import dev.lantern.replication.proto.LogPosition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The databases of one shard replica. Used on the storage thread.
 *
 * <p>Each is a subdirectory named by a generation number, and the highest number is current. A
 * database is built as {@code N.partial} and becomes current by one rename. A damaged one is kept
 * as {@code N.corrupt} until a snapshot has replaced it. {@code N.export} is a snapshot that
 * another store is copying, and {@link ImportDirectory} one that this store is.
 */
final class ShardDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(ShardDirectory.class);
  private static final String PARTIAL_SUFFIX = ".partial";
  private static final String CORRUPT_SUFFIX = ".corrupt";
  private static final String EXPORT_SUFFIX = ".export";

  /** Above this size blocks are verified only when read, so that restart time stays constant. */
  private static final long MAX_VERIFIED_BYTES = 256L << 20;

  private final Path directory;
  private final DatabaseOptions options;
  private final Runnable onCorruption;

  ShardDirectory(Path directory, DatabaseOptions options, Runnable onCorruption) {
    this.directory = directory;
    this.options = options;
    this.onCorruption = onCorruption;
  }

  /** Opens the current database, or an empty one if there is none or it is corrupt. */
  Database openCurrent() throws IOException, RocksDBException {
    Files.createDirectories(directory);
    DurableFiles.syncPath(directory.resolve(".."));
    OptionalLong generation =
        listNames().stream().filter(name -> name.matches("\\d+")).mapToLong(Long::parseLong).max();
    String currentName = Long.toString(generation.orElse(0));
    deleteMatching(name ->
        !name.equals(currentName)
            && !name.equals(ImportDirectory.NAME)
            && !name.endsWith(CORRUPT_SUFFIX));
    if (generation.isPresent()) {
      Database database = openIfIntact(directory.resolve(currentName));
      if (database != null) {
        return database;
      }
      onCorruption.run();
      renameDatabase(directory.resolve(currentName), currentName + CORRUPT_SUFFIX);
    }
    return makeCurrent(createPartial());
  }

  Database createPartial() throws IOException, RocksDBException {
    return Database.createDatabase(
        directory.resolve(getNextGeneration() + PARTIAL_SUFFIX), options);
  }

  /** Closes {@code partial}, makes it current durably, and opens it again. */
  Database makeCurrent(Database partial) throws IOException, RocksDBException {
    partial.close();
    return makeCurrent(partial.getDirectory());
  }

  /** Makes the closed database in {@code path} current durably, and opens it. */
  Database makeCurrent(Path path) throws IOException, RocksDBException {
    return Database.openDatabase(renameDatabase(path, Long.toString(getNextGeneration())), options);
  }

  /**
   * Links into {@code target} the segments of {@code current} and of the damaged databases. Their
   * names tell their content, and they can be this site's only copies.
   */
  void linkSegments(Path current, Path target) throws IOException {
    for (String name : listNames()) {
      if (name.endsWith(CORRUPT_SUFFIX)) {
        SegmentDirectory.linkFiles(directory.resolve(name), target, 0);
      }
    }
    SegmentDirectory.linkFiles(current, target, 0);
  }

  /** Throws unless the database in {@code path} opens at {@code position}. */
  void verifyPosition(Path path, LogPosition position) throws IOException, RocksDBException {
    try (Database database = Database.openDatabase(path, options)) {
      if (!database.readHeader().getPosition().equals(position)) {
        throw new IOException(path + " does not have the announced index=" + position.getIndex());
      }
    }
  }

  Path getUnusedExportPath() throws IOException {
    return directory.resolve(getNextGeneration() + EXPORT_SUFFIX);
  }

  /** Returns whether {@code path} holds a snapshot in transit, which can be copied again. */
  static boolean isTransfer(Path path) {
    return path.getParent() != null
        && String.valueOf(path.getParent().getFileName()).startsWith("shard-")
        && (path.endsWith(ImportDirectory.NAME)
            || path.toString().endsWith(EXPORT_SUFFIX)
            || path.toString().endsWith(PARTIAL_SUFFIX));
  }

  void recordCorruption() {
    onCorruption.run();
  }

  /** Returns the size of the damaged databases that are kept. */
  long getCorruptBytes() throws IOException {
    long byteCount = 0;
    for (String name : listNames()) {
      byteCount += name.endsWith(CORRUPT_SUFFIX) ? measureBytes(directory.resolve(name)) : 0;
    }
    return byteCount;
  }

  /** Returns the size of the files in {@code path}, or 0 if it does not exist. */
  static long measureBytes(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return 0;
    }
    try (Stream<Path> files = Files.list(path)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  void deleteCorruptDatabases() throws IOException {
    deleteMatching(name -> name.endsWith(CORRUPT_SUFFIX));
  }

  /** Closes and deletes {@code database}. An interrupted deletion leaves nothing current. */
  void deleteDatabase(Database database) throws IOException {
    database.close();
    DurableFiles.deleteRecursively(
        renameDatabase(database.getDirectory(), getNextGeneration() + PARTIAL_SUFFIX));
  }

  void deleteDirectory() throws IOException {
    DurableFiles.deleteRecursively(directory);
  }

  private static void upgradeIfOld(Database database) throws RocksDBException {
    if (database.readHeader().getFormatVersion() == Database.ROW_FORMAT_VERSION) {
      LOG.info("Converting state to the current format: path={}", database.getDirectory());
      RowImporter.upgradeDatabase(database);
    }
  }

  private @Nullable Database openIfIntact(Path path) throws IOException, RocksDBException {
    if (Files.exists(path.resolve(Database.CORRUPTION_MARKER))) {
      LOG.error("State was found corrupt before the restart, and will be rebuilt: path={}", path);
      return null;
    }
    Database database = null;
    try {
      database = Database.openDatabase(path, options);
      if (database.getStoredBytes() <= MAX_VERIFIED_BYTES) {
        database.verifyChecksums();
      }
      upgradeIfOld(database);
      return database;
    } catch (IOException | RocksDBException e) {
      if (database != null) {
        database.close();
      }
      if (!isCorruption(e)) {
        throw e;
      }
      LOG.error("State is corrupt, and will be rebuilt: path={} cause={}", path, e.getMessage());
      return null;
    }
  }

  /** Returns whether {@code error}, from opening a database, means a damaged or missing file. */
  static boolean isCorruption(Exception error) {
    String message = String.valueOf(error.getMessage());
    return Database.isCorruption(error)
        || message.contains("No such file")
        || message.contains("does not exist")
        || message.contains("Column family not found");
  }

  private Path renameDatabase(Path path, String newName) throws IOException {
    Path newPath = Files.move(path, directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
    return newPath;
  }

  private long getNextGeneration() throws IOException {
    return 1
        + listNames().stream()
            .filter(name -> name.matches("\\d+(\\..*)?"))
            .mapToLong(name -> Long.parseLong(name.replaceFirst("\\..*", "")))
            .max()
            .orElse(0);
  }

  private void deleteMatching(Predicate<String> namePredicate) throws IOException {
    for (String name : listNames()) {
      if (namePredicate.test(name)) {
        DurableFiles.deleteRecursively(directory.resolve(name));
      }
    }
  }

  private List<String> listNames() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.map(path -> path.getFileName().toString()).toList();
    }
  }
}
