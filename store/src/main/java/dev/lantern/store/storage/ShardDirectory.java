package dev.lantern.store.storage;

import dev.lantern.common.DurableFiles;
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
 * as {@code N.corrupt} until a snapshot has replaced it.
 */
final class ShardDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(ShardDirectory.class);
  private static final String PARTIAL_SUFFIX = ".partial";
  private static final String CORRUPT_SUFFIX = ".corrupt";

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
    deleteMatching(name -> !name.equals(currentName) && !name.endsWith(CORRUPT_SUFFIX));
    if (generation.isPresent()) {
      Database database = openIfIntact(directory.resolve(currentName));
      if (database != null) {
        upgradeIfOld(database);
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
    Path current = renameDatabase(partial.getDirectory(), Long.toString(getNextGeneration()));
    return Database.openDatabase(current, options);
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
