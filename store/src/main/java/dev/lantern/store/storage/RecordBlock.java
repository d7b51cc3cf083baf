package dev.lantern.store.storage;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Records whose sequences differ only in the low 5 bits, so that RocksDB handles one key for 32
 * payments. Each record is a 32-bit header (length, then slot) and its bytes, in any order. The
 * concatenation of two blocks is a block, which is how a late record joins a stored one.
 */
final class RecordBlock {
  static final int SLOT_BITS = 5;
  static final int SLOT_COUNT = 1 << SLOT_BITS;

  static final int HEADER_BYTES = Integer.BYTES;
  static final int MAX_RECORD_BYTES = Integer.MAX_VALUE >>> SLOT_BITS;

  private static final int SLOT_MASK = SLOT_COUNT - 1;

  private final ByteBuffer bytes;

  RecordBlock(byte[] encoded) {
    bytes = ByteBuffer.wrap(encoded);
  }

  static long getBlockNumber(long sequence) {
    return sequence >>> SLOT_BITS;
  }

  static int getSlot(long sequence) {
    return (int) (sequence & SLOT_MASK);
  }

  static int createHeader(int slot, int recordLength) {
    return recordLength << SLOT_BITS | slot;
  }

  byte @Nullable [] findRecord(long sequence) {
    int offset = findOffset(sequence);
    return offset < 0 ? null : copyRecord(offset);
  }

  /** Stores each record at its slot's index in {@code recordsBySlot}. */
  void copyRecordsTo(byte[][] recordsBySlot) {
    for (int offset = 0; offset < bytes.limit(); offset = getEndOffset(offset)) {
      recordsBySlot[bytes.getInt(offset) & SLOT_MASK] = copyRecord(offset);
    }
  }

  private int findOffset(long sequence) {
    for (int offset = 0; offset < bytes.limit(); offset = getEndOffset(offset)) {
      if ((bytes.getInt(offset) & SLOT_MASK) == getSlot(sequence)) {
        return offset;
      }
    }
    return -1;
  }

  private byte[] copyRecord(int offset) {
    return Arrays.copyOfRange(bytes.array(), offset + HEADER_BYTES, getEndOffset(offset));
  }

  private int getEndOffset(int offset) {
    return offset + HEADER_BYTES + (bytes.getInt(offset) >>> SLOT_BITS);
  }
}
