package dev.lantern.store.storage.index;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** The one way in which the storage engine reads a file outside RocksDB. */
public final class FileReads {
  private FileReads() {}

  /**
   * Fills {@code target} from {@code offset} of {@code channel}, which is open on {@code path}.
   *
   * @throws CorruptFileException if the file is too short, or the read fails, as it does with EIO
   */
  public static void readFully(Path path, FileChannel channel, ByteBuffer target, long offset)
      throws IOException {
    while (target.hasRemaining()) {
      int readCount;
      try {
        readCount = channel.read(target, offset + target.position());
      } catch (ClosedChannelException e) {
        throw e;
      } catch (IOException e) {
        throw new CorruptFileException(
            path + " is unreadable after offset=" + offset + ": " + e.getMessage(), e);
      }
      if (readCount < 0) {
        throw new CorruptFileException(path + " is truncated after offset=" + offset);
      }
    }
  }
}
