package dev.lantern.store.storage;

import com.google.protobuf.ByteString;
import dev.lantern.replication.storage.SegmentFiles;
import dev.lantern.store.storage.index.FileReads;
import dev.lantern.store.storage.index.RunFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.function.LongConsumer;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** Identifies and verifies single files of a database. */
final class DataFiles {
  /** Holds a table's unique id, or the checksum of a run's filter, which depends on every key. */
  private static final int IDENTIFYING_TAIL_BYTES = 4096;

  private static final int FINGERPRINT_BYTES = 16;
  private static final String TABLE_SUFFIX = ".sst";
  private static final String RUN_SUFFIX = ".keys";

  private DataFiles() {}

  /**
   * Returns whether a file of this name is a table, a run or a segment: immutable, with checksummed
   * blocks.
   */
  static boolean isImmutable(String name) {
    return name.endsWith(TABLE_SUFFIX)
        || name.endsWith(RUN_SUFFIX)
        || name.endsWith(SegmentFiles.NAME_SUFFIX);
  }

  /**
   * Hashes the end of an immutable file, and the whole of any other file, all of which are small.
   */
  static ByteString computeFingerprint(Path file) throws IOException {
    long size = Files.size(file);
    long byteCount = isImmutable(file.toString()) ? Math.min(size, IDENTIFYING_TAIL_BYTES) : size;
    try {
      byte[] digest =
          MessageDigest.getInstance("SHA-256")
              .digest(readRange(file, size - byteCount, Math.toIntExact(byteCount)));
      return ByteString.copyFrom(digest, 0, FINGERPRINT_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  static byte[] readRange(Path file, long offset, int byteCount) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    try (FileChannel channel = FileChannel.open(file)) {
      FileReads.readFully(file, channel, bytes, offset);
    }
    return bytes.array();
  }

  /**
   * Verifies every block of an immutable file, and reports to {@code onRead} each byte count read.
   */
  static void verifyBlocks(Path file, LongConsumer onRead) throws IOException, RocksDBException {
    if (file.toString().endsWith(RUN_SUFFIX)) {
      RunFile.verifyFile(file, onRead);
    } else if (file.toString().endsWith(SegmentFiles.NAME_SUFFIX)) {
      onRead.accept(SegmentDirectory.readVerifiedFile(file).length);
    } else if (file.toString().endsWith(TABLE_SUFFIX)) {
      long size = Files.size(file);
      try (Options options = new Options();
          SstFileReader reader = new SstFileReader(options)) {
        reader.open(file.toString());
        reader.verifyChecksum();
      }
      onRead.accept(size);
    }
  }
}
