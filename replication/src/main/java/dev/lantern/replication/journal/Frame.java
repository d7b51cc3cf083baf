package dev.lantern.replication.journal;

import com.google.protobuf.CodedOutputStream;
import dev.lantern.common.Checksums;
import dev.lantern.replication.proto.Entry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;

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
    reserveBytes(JournalRecord.HEADER_BYTES);
    JournalRecord.writeHeader(bytes, type, shard, index, term, 0);
  }

  void addEntry(int shard, long index, Entry entry) {
    int length = entry.getSerializedSize();
    reserveBytes(JournalRecord.HEADER_BYTES + length);
    JournalRecord.writeHeader(
        bytes, JournalRecord.Type.ENTRY, shard, index, entry.getTerm(), length);
    try {
      entry.writeTo(CodedOutputStream.newInstance(bytes.array(), bytes.position(), length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    bytes.position(bytes.position() + length);
  }

  /** Completes the header and returns the frame's bytes, valid until {@link #clear}. */
  ByteBuffer encode(long salt, long offset) {
    ByteBuffer frame = bytes.slice(0, bytes.position());
    int length = frame.remaining() - HEADER_BYTES;
    int checksum = computeChecksum(frame.slice(HEADER_BYTES, length), offset);
    return frame.putLong(salt).putInt(length).putInt(checksum).rewind();
  }

  /** Covers the frame's {@code offset} too, to detect a write that reached the wrong sector. */
  static int computeChecksum(ByteBuffer records, long offset) {
    return Checksums.computeCrc32c(records) ^ Long.hashCode(offset);
  }

  private void reserveBytes(int byteCount) {
    if (bytes.remaining() < byteCount) {
      bytes = ByteBuffer.allocate(2 * (bytes.position() + byteCount)).put(bytes.flip());
    }
  }
}
