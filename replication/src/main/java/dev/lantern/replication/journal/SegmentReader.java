package dev.lantern.replication.journal;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** Reads and verifies the frames of one segment through a read-ahead buffer. */
final class SegmentReader {
  private static final int READ_AHEAD_BYTES = 512 * 1024;

  private final Disk disk;
  private final SegmentHeader header;
  private final String fileName;
  private final long endOffset;
  private ByteBuffer buffer = ByteBuffer.allocate(0);
  private long bufferOffset;

  /** Reads nothing from {@code endOffset} on, where a bad sector would do no harm. */
  SegmentReader(Disk disk, SegmentHeader header, long endOffset) {
    this.endOffset = endOffset;
    this.disk = disk;
    this.header = header;
    this.fileName = header.getFileName();
  }

  /**
   * Passes the records of the frame at {@code offset} to {@code visitor}.
   *
   * @return the offset of the next frame, or -1 if there is no valid frame at {@code offset}
   */
  long visitFrame(long offset, Consumer<JournalRecord> visitor) throws IOException {
    if (!loadBytes(offset, Frame.HEADER_BYTES)) {
      return -1;
    }
    int length = Frame.getRecordsLength(buffer, (int) (offset - bufferOffset), header.salt());
    if (length <= 0
        || length > Integer.MAX_VALUE - Frame.HEADER_BYTES
        || !loadBytes(offset, Frame.HEADER_BYTES + length)) {
      return -1;
    }
    ByteBuffer records = Frame.decode(buffer, (int) (offset - bufferOffset), header.salt(), offset);
    if (records == null) {
      return -1;
    }
    while (records.hasRemaining()) {
      visitor.accept(JournalRecord.read(records));
    }
    return offset + Frame.HEADER_BYTES + length;
  }

  /** Returns whether a valid frame starts after {@code offset}, which a torn write cannot cause. */
  boolean hasFrameAfter(long offset) throws IOException {
    for (long candidate = offset + 1; loadBytes(candidate, Frame.HEADER_BYTES); candidate++) {
      if (buffer.getLong((int) (candidate - bufferOffset)) == header.salt()
          && visitFrame(candidate, unusedRecord -> {}) >= 0) {
        return true;
      }
    }
    return false;
  }

  private boolean loadBytes(long offset, int length) throws IOException {
    if (offset < bufferOffset || offset + length > bufferOffset + buffer.limit()) {
      int readLength = Math.clamp(endOffset - offset, 0, Math.max(length, READ_AHEAD_BYTES));
      buffer = disk.readBytes(fileName, offset, readLength);
      bufferOffset = offset;
    }
    return offset + length <= bufferOffset + buffer.limit();
  }
}
