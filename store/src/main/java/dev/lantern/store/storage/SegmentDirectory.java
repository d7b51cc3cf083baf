package dev.lantern.store.storage;

import dev.lantern.common.DurableFiles;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.storage.SegmentFiles;
import dev.lantern.store.storage.index.CorruptFileException;
import dev.lantern.store.storage.index.FileReads;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sealed segments in a database's directory. The storage thread writes them, and the shard's
 * loop reads ranges.
 */
final class SegmentDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentDirectory.class);
  private static final String DAMAGED_SUFFIX = ".damaged";
  private static final int MAX_OPEN_FILE_COUNT = 16;

  private final Path directory;
  private final Queue<String> quarantinedNames = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> sizesByName = new ConcurrentHashMap<>();
  private final AtomicLong storedBytes = new AtomicLong();

  /** The least recently read comes first. */
  private final SequencedMap<String, FileChannel> openFiles = new LinkedHashMap<>();

  /** Deletes the temporary files of interrupted writes. */
  SegmentDirectory(Path directory) throws IOException {
    this.directory = directory;
    try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
      for (Path path : paths) {
        String name = path.getFileName().toString();
        if (name.endsWith(SegmentFiles.NAME_SUFFIX)) {
          addBytes(name, Files.size(path));
        } else if (name.startsWith(".") && name.endsWith(".tmp")) {
          Files.delete(path);
        }
      }
    }
  }

  /** Returns the content of the segment at {@code path}, after verifying every block. */
  static byte[] readVerifiedFile(Path path) throws IOException {
    byte[] content = DataFiles.readRange(path, 0, Math.toIntExact(Files.size(path)));
    if (!SegmentFormat.isIntact(content)) {
      throw new CorruptFileException(path + " fails its checksums");
    }
    return content;
  }

  OptionalLong findSize(String name) {
    return sizesByName.get(name) instanceof Long size
        ? OptionalLong.of(size)
        : OptionalLong.empty();
  }

  List<Path> listFiles() {
    return sizesByName.keySet().stream().sorted().map(directory::resolve).toList();
  }

  long getStoredBytes() {
    return storedBytes.get();
  }

  byte[] readRange(String name, int offset, int byteCount) throws IOException {
    Path path = directory.resolve(name);
    FileChannel channel = openFiles.get(name);
    if (channel == null) {
      if (openFiles.size() == MAX_OPEN_FILE_COUNT) {
        openFiles.pollFirstEntry().getValue().close();
      }
      try {
        channel = FileChannel.open(path);
      } catch (NoSuchFileException e) {
        throw new CorruptFileException(path + " is missing", e);
      }
    }
    openFiles.putLast(name, channel);
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    FileReads.readFully(path, channel, bytes, offset);
    return bytes.array();
  }

  void writeFile(String name, byte[] content) throws IOException {
    DurableFiles.replaceFile(directory.resolve(name), content, "rw-------");
    Files.deleteIfExists(directory.resolve(name + DAMAGED_SUFFIX));
    Long previousSize = sizesByName.put(name, (long) content.length);
    storedBytes.addAndGet(content.length - Objects.requireNonNullElse(previousSize, 0L));
  }

  /** Returns no bytes if the file is absent or unreadable. */
  byte[] readFileOrNothing(String name) throws IOException {
    Path path = directory.resolve(name);
    try {
      return DataFiles.readRange(path, 0, Math.toIntExact(Files.size(path)));
    } catch (NoSuchFileException | CorruptFileException _) {
      return new byte[0];
    }
  }

  /** Ends the loop's use of a file that was replaced or deleted. */
  void closeChannel(String name) {
    try (FileChannel _ = openFiles.remove(name)) {
      // Closed by the statement.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stops offering a file. Callable from any thread. */
  void unlistFile(String name) {
    storedBytes.addAndGet(-Objects.requireNonNullElse(sizesByName.remove(name), 0L));
  }

  /** Returns whether the file existed. */
  boolean deleteFile(String name) throws IOException {
    unlistFile(name);
    return Files.deleteIfExists(directory.resolve(name));
  }

  /**
   * Renames a damaged file, whose other blocks may be the last copies. Returns whether it existed.
   */
  boolean quarantineFile(String name) throws IOException {
    unlistFile(name);
    Path path = directory.resolve(name);
    if (!Files.exists(path)) {
      return false;
    }
    Files.move(path, directory.resolve(name + DAMAGED_SUFFIX), StandardCopyOption.REPLACE_EXISTING);
    return true;
  }

  /** Returns whether the file is listed, and {@code verifier} has rejected it. */
  boolean quarantineIfDamaged(String name, Predicate<byte[]> verifier) throws IOException {
    if (findSize(name).isEmpty() || verifier.test(readFileOrNothing(name))) {
      return false;
    }
    LOG.error("A segment is damaged, and will be fetched: path={}", directory.resolve(name));
    quarantineFile(name);
    quarantinedNames.add(name);
    return true;
  }

  /**
   * Returns the results of {@link #quarantineIfDamaged} since the last call. Called on the loop.
   */
  List<String> takeQuarantinedNames() {
    List<String> names = new ArrayList<>();
    while (quarantinedNames.poll() instanceof String name) {
      closeChannel(name);
      names.add(name);
    }
    return names;
  }

  /** Links the segments from {@code firstSequence} on from {@code source} into {@code target}. */
  static void linkFiles(Path source, Path target, long firstSequence) throws IOException {
    DirectoryStream.Filter<Path> filter =
        file ->
            SegmentFiles.parseFirstSequence(file.getFileName().toString()).orElse(-1)
                >= firstSequence;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(source, filter)) {
      for (Path file : files) {
        Path link = target.resolve(file.getFileName());
        Files.deleteIfExists(link);
        Files.createLink(link, file);
      }
    }
    DurableFiles.syncPath(target);
  }

  @Override
  public void close() throws IOException {
    for (FileChannel channel : openFiles.values()) {
      channel.close();
    }
  }

  private void addBytes(String name, long byteCount) {
    sizesByName.merge(name, byteCount, Long::sum);
    storedBytes.addAndGet(byteCount);
  }
}
