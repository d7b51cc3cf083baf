package dev.lantern.store.storage;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The records since the last checkpoint, in arrival order. Payments finish out of order, so writing
 * each into its own {@link RecordBlock} would take several cache misses on the shard's loop. The
 * storage thread assembles the blocks instead.
 */
final class BufferedRecords {
  private static final int CHUNK_BYTES = 64 << 10;
  private static final long NO_LOCATION = 0;

  /** Each record is its length and its bytes, within one chunk. */
  private final List<ByteBuffer> chunks = new ArrayList<>();

  /** For each slot, the chunk's number from 1 in the high half, and the offset in the low half. */
  private final Long2ObjectHashMap<long[]> locationsByBlock = new Long2ObjectHashMap<>();

  /** The keys of {@code locationsByBlock}, for scans. Only a new block pays for the tree. */
  private final NavigableSet<Long> blockNumbers = new TreeSet<>();

  private ByteBuffer openChunk = ByteBuffer.allocate(0);

  /** Returns a live view, which the caller must not change. */
  NavigableSet<Long> getBlockNumbers() {
    return blockNumbers;
  }

  void addRecord(long sequence, byte[] record) {
    if (record.length > RecordBlock.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException("Record length=" + record.length + " is too large");
    }
    long blockNumber = RecordBlock.getBlockNumber(sequence);
    long[] locations = locationsByBlock.get(blockNumber);
    if (locations == null) {
      locations = new long[RecordBlock.SLOT_COUNT];
      locationsByBlock.put(blockNumber, locations);
      blockNumbers.add(blockNumber);
    }
    int slot = RecordBlock.getSlot(sequence);
    if (locations[slot] != NO_LOCATION) {
      throw new IllegalStateException("sequence=" + sequence + " already has a record");
    }
    int requiredBytes = Integer.BYTES + record.length;
    if (openChunk.remaining() < requiredBytes) {
      openChunk = ByteBuffer.allocate(Math.max(CHUNK_BYTES, requiredBytes));
      chunks.add(openChunk);
    }
    locations[slot] = (long) chunks.size() << Integer.SIZE | openChunk.position();
    openChunk.putInt(record.length).put(record);
  }

  byte @Nullable [] findRecord(long sequence) {
    long[] locations = locationsByBlock.get(RecordBlock.getBlockNumber(sequence));
    long location = locations == null ? NO_LOCATION : locations[RecordBlock.getSlot(sequence)];
    return location == NO_LOCATION ? null : copyRecord(location);
  }

  /** Stores each record of the block at its slot's index in {@code recordsBySlot}. */
  void copyRecordsTo(long blockNumber, byte[][] recordsBySlot) {
    long[] locations = locationsByBlock.get(blockNumber);
    for (int slot = 0; locations != null && slot < locations.length; slot++) {
      if (locations[slot] != NO_LOCATION) {
        recordsBySlot[slot] = copyRecord(locations[slot]);
      }
    }
  }

  /** Returns the encoded {@link RecordBlock} of one of {@link #getBlockNumbers}. */
  byte[] encodeBlock(long blockNumber) {
    long[] locations = locationsByBlock.get(blockNumber);
    int byteCount = 0;
    for (long location : locations) {
      byteCount += location == NO_LOCATION ? 0 : RecordBlock.HEADER_BYTES + getLength(location);
    }
    ByteBuffer block = ByteBuffer.allocate(byteCount);
    for (int slot = 0; slot < locations.length; slot++) {
      long location = locations[slot];
      if (location != NO_LOCATION) {
        int length = getLength(location);
        block.putInt(RecordBlock.createHeader(slot, length));
        block.put(getChunk(location).array(), getRecordOffset(location), length);
      }
    }
    return block.array();
  }

  private byte[] copyRecord(long location) {
    int offset = getRecordOffset(location);
    return Arrays.copyOfRange(getChunk(location).array(), offset, offset + getLength(location));
  }

  private ByteBuffer getChunk(long location) {
    return chunks.get((int) (location >>> Integer.SIZE) - 1);
  }

  private int getLength(long location) {
    return getChunk(location).getInt((int) location);
  }

  private static int getRecordOffset(long location) {
    return (int) location + Integer.BYTES;
  }
}
