package dev.lantern.store.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * Checks the record types in RocksDB's manifest. RocksDB acts on a type before it verifies the
 * record's checksum, and its open call loops forever on one that belongs to recycled logs.
 */
final class ManifestFraming {
  private static final int BLOCK_BYTES = 32 * 1024;

  /** A record starts with a 4-byte checksum, a 2-byte length and a 1-byte type. */
  private static final int HEADER_BYTES = 7;

  private static final int LENGTH_OFFSET = 4;
  private static final int TYPE_OFFSET = 6;

  /** A manifest holds only padding, whole records, and first, middle and last fragments. */
  private static final int MAX_RECORD_TYPE = 4;

  private ManifestFraming() {}

  /** Throws a corruption error if a manifest in {@code directory} has a record of another type. */
  static void checkManifests(Path directory) throws IOException, RocksDBException {
    try (DirectoryStream<Path> manifests = Files.newDirectoryStream(directory, "MANIFEST-*")) {
      for (Path manifest : manifests) {
        long size = Files.size(manifest);
        for (long offset = 0; offset < size; offset += BLOCK_BYTES) {
          int byteCount = (int) Math.min(BLOCK_BYTES, size - offset);
          checkBlock(manifest, DataFiles.readRange(manifest, offset, byteCount));
        }
      }
    }
  }

  private static void checkBlock(Path manifest, byte[] bytes) throws RocksDBException {
    ByteBuffer block = ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
    int offset = 0;
    while (offset + HEADER_BYTES <= bytes.length) {
      int type = Byte.toUnsignedInt(block.get(offset + TYPE_OFFSET));
      if (type > MAX_RECORD_TYPE) {
        throw new RocksDBException(
            "The manifest has an invalid record: file=%s type=%d".formatted(manifest, type),
            new Status(Status.Code.Corruption, Status.SubCode.None, manifest.toString()));
      }
      offset += HEADER_BYTES + Short.toUnsignedInt(block.getShort(offset + LENGTH_OFFSET));
    }
  }
}
