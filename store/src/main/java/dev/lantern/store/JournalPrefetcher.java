package dev.lantern.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the journal into the page cache while the process loads its classes. After a power loss the
 * recovery would otherwise start with an empty cache, and wait for the disk.
 */
public final class JournalPrefetcher {
  private static final Logger LOG = LoggerFactory.getLogger(JournalPrefetcher.class);

  /** Twice an ordinary journal. A long tail would displace its own start from the cache. */
  private static final int MAX_FILE_COUNT = 32;

  private static final int BUFFER_BYTES = 1 << 20;

  private JournalPrefetcher() {}

  /** Starts a thread that reads the first files of the journal in {@code dataDirectory}. */
  public static void startThread(Path dataDirectory) {
    Path directory = dataDirectory.resolve(ReplicaProcess.JOURNAL_DIRECTORY);
    Thread.ofPlatform().daemon().name("journal-prefetcher").start(() -> readFiles(directory));
  }

  private static void readFiles(Path directory) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    try (Stream<Path> files = Files.list(directory)) {
      for (Path file : files.sorted().limit(MAX_FILE_COUNT).toList()) {
        try (FileChannel channel = FileChannel.open(file)) {
          while (channel.read(buffer) >= 0) {
            buffer.clear();
          }
        }
      }
    } catch (IOException e) {
      LOG.debug("Stopped prefetching; the recovery reports any damage: directory={}", directory, e);
    }
  }
}
