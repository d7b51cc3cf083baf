package dev.lantern.store.erasure;

import dev.lantern.replication.journal.FileDisk;
import dev.lantern.replication.journal.JournalFiles;
import dev.lantern.replication.segment.CorruptSegmentException;
import dev.lantern.store.storage.StoredRecords;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Inspects every file below a node's data directory. One of an unknown kind is judged by its age.
 */
record DataDirectoryInspector(Inspection inspection) {
  /** The files that hold only markers, positions, key hashes or RocksDB's metadata. */
  private static final Pattern FILES_WITHOUT_RECORDS =
      Pattern.compile(
          ErasurePasses.STATE_FILE
              + "|payment-shard-count-.*|cluster-(authority|id)-.*|node\\.lock|LOCK|CURRENT|IDENTITY|COMMITTED"
              + "|CORRUPT|LOG(\\.old.*)?|MANIFEST-\\d+|OPTIONS-\\d+|\\d+-\\d+\\.keys|shard-\\d+-LIST\\.tail");

  private static final String JOURNAL_NAME = "\\d{16}\\.segment";
  private static final int CHUNK_BYTES = 1 << 20;

  void inspectDirectory(Path directory) throws IOException {
    List<Path> paths;
    try (Stream<Path> children = Files.list(directory)) {
      paths = children.sorted().toList();
    } catch (NoSuchFileException _) {
      return;
    }
    for (Path path : paths) {
      if (Files.isDirectory(path)) {
        inspectDirectory(path);
      } else {
        inspection.inspectFile(path, () -> readFile(directory, path));
      }
    }
  }

  private void readFile(Path directory, Path path) throws IOException {
    String name = path.getFileName().toString();
    if (name.matches(JOURNAL_NAME)) {
      inspection.checkFileAge(path);
      JournalFiles.visitEntries(new FileDisk(directory), name, inspection::checkEntry);
    } else if (name.endsWith(".segment") || name.endsWith(".sst")) {
      readRecords(path);
    } else if (!FILES_WITHOUT_RECORDS.matcher(name).matches()
        && inspection.isOverdue(path)
        && !isBlank(path)) {
      inspection.checkFileAge(path);
    }
  }

  /** A recent file can be incomplete, because it is being written. */
  private void readRecords(Path path) throws IOException {
    try {
      if (path.toString().endsWith(".segment")) {
        inspection.checkSegment(Files.readAllBytes(path));
      } else if (StoredRecords.visitTableFile(path, inspection::checkRecord)) {
        inspection.checkFileAge(path);
      }
    } catch (IOException | CorruptSegmentException e) {
      if (inspection.isOverdue(path)) {
        throw e;
      }
    }
  }

  private static boolean isBlank(Path path) throws IOException {
    try (InputStream input = Files.newInputStream(path)) {
      for (byte[] chunk = input.readNBytes(CHUNK_BYTES);
          chunk.length > 0;
          chunk = input.readNBytes(CHUNK_BYTES)) {
        if (!Arrays.equals(chunk, new byte[chunk.length])) {
          return false;
        }
      }
      return true;
    }
  }
}
