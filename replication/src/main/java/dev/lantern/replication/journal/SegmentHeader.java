package dev.lantern.replication.journal;

import dev.lantern.common.Checksums;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The start of a segment file, which is followed by {@link Frame}s.
 *
 * @param diskId identifies the journal; see {@code Member.disk_id}
 * @param sequence the segment's number; the files of a journal have consecutive numbers
 * @param salt starts every frame, so that the stale frames of a recycled file are invalid
 * @param previousLength the offset at which the frames of the preceding segment end
 */
record SegmentHeader(long diskId, long sequence, long salt, long previousLength) {
  static final int BYTES = 2 * Integer.BYTES + 4 * Long.BYTES + Integer.BYTES;
  static final String FILE_SUFFIX = ".segment";

  private static final int MAGIC = 0x4c4a4e4c; // "LJNL"
  private static final int FORMAT_VERSION = 1;
  private static final int FILE_NAME_DIGIT_COUNT = 16;

  String getFileName() {
    String digits = Long.toString(sequence);
    return "0".repeat(Math.max(0, FILE_NAME_DIGIT_COUNT - digits.length())) + digits + FILE_SUFFIX;
  }

  ByteBuffer encode() {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES).putInt(MAGIC).putInt(FORMAT_VERSION);
    bytes.putLong(diskId).putLong(sequence).putLong(salt).putLong(previousLength);
    return bytes.putInt(computeChecksum(bytes)).flip();
  }

  static SegmentHeader read(Disk disk, String fileName) throws IOException {
    ByteBuffer bytes = disk.readBytes(fileName, 0, BYTES);
    if (bytes.remaining() < BYTES
        || bytes.getInt(BYTES - Integer.BYTES) != computeChecksum(bytes)
        || bytes.getInt() != MAGIC) {
      throw new CorruptJournalException("Segment " + fileName + " has an invalid header");
    }
    int version = bytes.getInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "Segment %s has format version %d, but this release reads version %d"
              .formatted(fileName, version, FORMAT_VERSION));
    }
    return new SegmentHeader(bytes.getLong(), bytes.getLong(), bytes.getLong(), bytes.getLong());
  }

  private static int computeChecksum(ByteBuffer header) {
    return Checksums.computeCrc32c(header.slice(0, BYTES - Integer.BYTES));
  }
}
