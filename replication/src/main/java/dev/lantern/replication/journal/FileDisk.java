package dev.lantern.replication.journal;

import dev.lantern.common.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** A {@link Disk} on the file system. */
public final class FileDisk implements Disk {
  private static final int PAGE_BYTES = 4096;

  private final Path directory;

  /** Holds at most one channel: the journal writes one file at a time. */
  private final Map<String, FileChannel> writeChannels = new ConcurrentHashMap<>();

  /** Opens {@code directory}, creating it durably if it is absent. */
  public FileDisk(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    for (Path ancestor = this.directory; ancestor != null; ancestor = ancestor.getParent()) {
      if (Files.isReadable(ancestor) && Files.isWritable(ancestor)) {
        DurableFiles.syncPath(ancestor);
      }
    }
  }

  @Override
  public List<String> listFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.map(file -> file.getFileName().toString()).toList();
    }
  }

  @Override
  public ByteBuffer readBytes(String name, long offset, int length) throws IOException {
    try (FileChannel channel = FileChannel.open(directory.resolve(name))) {
      ByteBuffer bytes = ByteBuffer.allocate(Math.clamp(channel.size() - offset, 0, length));
      try {
        int readCount = 0;
        while (bytes.hasRemaining() && readCount >= 0) {
          readCount = channel.read(bytes, offset + bytes.position());
        }
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        // The file is open, so neither permissions nor the process's limits are the cause.
        throw new CorruptJournalException(name, offset, length, e);
      }
      return bytes.flip();
    }
  }

  @Override
  public void writeBytes(String name, long offset, ByteBuffer bytes) throws IOException {
    writeFully(getWriteChannel(name), offset, bytes);
  }

  @Override
  public void writeZeros(String name, long offset, int length) throws IOException {
    try (FileChannel channel = openForWriting(name)) {
      // Linux caches a large write in large folios, and would then count a whole one as written for
      // each frame that overwrites a part of it.
      ByteBuffer page = ByteBuffer.allocate(PAGE_BYTES);
      for (int start = 0; start < length; start += PAGE_BYTES) {
        writeFully(
            channel, offset + start, page.clear().limit(Math.min(PAGE_BYTES, length - start)));
      }
      channel.force(false);
    }
  }

  @Override
  public void writeDurably(String name, long offset, ByteBuffer bytes) throws IOException {
    try (FileChannel channel = openForWriting(name)) {
      writeFully(channel, offset, bytes);
      channel.force(false);
    }
  }

  @Override
  public void syncFile(String name) throws IOException {
    getWriteChannel(name).force(false);
  }

  @Override
  public void renameFile(String name, String newName) throws IOException {
    closeWriteChannel(name);
    Files.move(directory.resolve(name), directory.resolve(newName), StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncPath(directory);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    closeWriteChannel(name);
    Files.delete(directory.resolve(name));
    DurableFiles.syncPath(directory);
  }

  private FileChannel getWriteChannel(String name) throws IOException {
    FileChannel channel = writeChannels.get(name);
    if (channel == null) {
      for (String previousName : writeChannels.keySet()) {
        closeWriteChannel(previousName);
      }
      channel = openForWriting(name);
      writeChannels.put(name, channel);
    }
    return channel;
  }

  private FileChannel openForWriting(String name) throws IOException {
    return FileChannel.open(
        directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
  }

  private static void writeFully(FileChannel channel, long offset, ByteBuffer bytes)
      throws IOException {
    long position = offset;
    while (bytes.hasRemaining()) {
      position += channel.write(bytes, position);
    }
  }

  private void closeWriteChannel(String name) throws IOException {
    FileChannel channel = writeChannels.remove(name);
    if (channel != null) {
      channel.close();
    }
  }
}
