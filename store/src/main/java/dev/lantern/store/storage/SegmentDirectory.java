package dev.lantern.store.storage;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.lantern.common.DurableFiles;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.replication.storage.SegmentFiles;
import dev.lantern.store.storage.index.CorruptFileException;
import dev.lantern.store.storage.index.FileReads;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The sealed segments in a database's directory. The storage thread writes them, and the shard's
 * loop reads ranges.
 */
final class SegmentDirectory implements AutoCloseable {
  private static final int MAX_OPEN_FILE_COUNT = 16;

  private final Path directory;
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
    addBytes(name, content.length - findSize(name).orElse(0));
  }

  /** Extends a file of a database that is not current yet. {@link #syncFiles} must follow. */
  void appendBytes(String name, byte[] bytes) throws IOException {
    if (!ImportDirectory.isValidName(name) || !name.endsWith(SegmentFiles.NAME_SUFFIX)) {
      throw new CorruptFileException("name=" + name + " is not that of a segment");
    }
    Files.write(directory.resolve(name), bytes, CREATE, APPEND);
    addBytes(name, bytes.length);
  }

  void syncFiles() throws IOException {
    for (Path file : listFiles()) {
      DurableFiles.syncPath(file);
    }
    DurableFiles.syncPath(directory);
  }

  void linkFiles(Path target) throws IOException {
    for (Path file : listFiles()) {
      try {
        Files.createLink(target.resolve(file.getFileName()), file);
      } catch (NoSuchFileException e) {
        throw new CorruptFileException(file + " is missing", e);
      }
    }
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
