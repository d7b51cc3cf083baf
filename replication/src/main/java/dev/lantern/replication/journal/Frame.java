package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import dev.lantern.common.Checksums;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The records of one group commit: salt, length, CRC-32C, records. A frame is written only after
 * the previous one is fsynced, so a power loss can damage only the last frame of a journal.
 */
final class Frame {
  static final int HEADER_BYTES = Long.BYTES + 2 * Integer.BYTES;

  private static final int INITIAL_CAPACITY = 1024;

  private ByteBuffer bytes = ByteBuffer.allocate(INITIAL_CAPACITY).position(HEADER_BYTES);

  int getLength() {
    return bytes.position();
  }

  void clear() {
    bytes.clear().position(HEADER_BYTES);
  }

  void addRecord(JournalRecord.Type type, int shard, long index, long term) {
    addRecord(type, shard, index, term, ByteString.EMPTY);
  }

  void addRecord(JournalRecord.Type type, int shard, long index, long term, ByteString payload) {
    int length = payload.size();
    reserveBytes(JournalRecord.HEADER_BYTES + length);
    JournalRecord.writeHeader(bytes, type, shard, index, term, length);
    payload.copyTo(bytes);
  }

  /** Completes the header and returns the frame's bytes, valid until {@link #clear}. */
  ByteBuffer encode(long salt, long offset) {
    ByteBuffer frame = bytes.slice(0, bytes.position());
    int length = frame.remaining() - HEADER_BYTES;
    int checksum = computeChecksum(frame.slice(HEADER_BYTES, length), offset);
    return frame.putLong(salt).putInt(length).putInt(checksum).rewind();
  }

  /** Returns the length in the header at {@code position}, or 0 if it lacks {@code salt}. */
  static int getRecordsLength(ByteBuffer source, int position, long salt) {
    boolean hasHeader =
        source.limit() - position >= HEADER_BYTES && source.getLong(position) == salt;
    return hasHeader ? source.getInt(position + Long.BYTES) : 0;
  }

  /**
   * Returns the records of the frame at {@code position} of {@code source}, or null unless that is
   * a valid frame for {@code offset} in the segment with {@code salt}.
   */
  static @Nullable ByteBuffer decode(ByteBuffer source, int position, long salt, long offset) {
    int length = getRecordsLength(source, position, salt);
    if (length <= 0 || length > source.limit() - position - HEADER_BYTES) {
      return null;
    }
    ByteBuffer records = source.slice(position + HEADER_BYTES, length);
    int checksum = source.getInt(position + Long.BYTES + Integer.BYTES);
    return computeChecksum(records, offset) == checksum ? records : null;
  }

  /** Covers the frame's {@code offset} too, to detect a write that reached the wrong sector. */
  private static int computeChecksum(ByteBuffer records, long offset) {
    return Checksums.computeCrc32c(records) ^ Long.hashCode(offset);
  }

  private void reserveBytes(int byteCount) {
    if (bytes.remaining() < byteCount) {
      bytes = ByteBuffer.allocate(2 * (bytes.position() + byteCount)).put(bytes.flip());
    }
  }
}
