package dev.lantern.store.storage.index;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/**
 * The part of a run that stays in memory, outside the heap: a Bloom filter, the first hash of each
 * block, and a checksum. It is read, not mapped, so that a lookup never waits for a page fault. It
 * can keep only the first words of each filter line; see {@link FilterBudget}.
 */
final class RunSummary implements AutoCloseable {
  /** A hash sets one bit in each word of one cache line. About 0.2% of absent hashes pass. */
  private static final int FILTER_BITS_PER_ENTRY = 14;

  static final int WORDS_PER_LINE = 8;
  static final int LINE_BYTES = WORDS_PER_LINE * Long.BYTES;
  private static final int BIT_INDEX_WIDTH = 6;
  private static final long BIT_MULTIPLIER = 0xBF58_476D_1CE4_E5B9L;

  private final Arena arena = Arena.ofShared();
  private final ByteBuffer bytes;
  private final int wordCount;
  private final int lineCount;
  private final int blockCount;

  /** Written only so that the compiler keeps the loads in {@link #addBlock}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchChecksum;

  RunSummary(int entryCount, int wordCount) {
    this.wordCount = wordCount;
    bytes = arena.allocate(getSize(entryCount, wordCount), LINE_BYTES).asByteBuffer();
    lineCount = getLineCount(entryCount);
    blockCount = RunFile.getBlockCount(entryCount);
  }

  /** Returns the size in a file. */
  static long getSize(int entryCount) {
    return getSize(entryCount, WORDS_PER_LINE);
  }

  static long getSize(long entryCount, int wordCount) {
    return (long) getLineCount(entryCount) * wordCount * Long.BYTES
        + Math.ceilDiv(entryCount, RunFile.ENTRIES_PER_BLOCK) * Long.BYTES
        + Integer.BYTES;
  }

  int getWordCount() {
    return wordCount;
  }

  /**
   * Copies what this summary keeps of {@code part}, which is at {@code offset} of the stored one.
   */
  void copyPart(ByteBuffer part, int offset) {
    int filterBytes = Math.clamp((long) lineCount * LINE_BYTES - offset, 0, part.limit());
    int keptBytes = wordCount * Long.BYTES;
    for (int start = 0; start < filterBytes; start += LINE_BYTES) {
      bytes.put((offset + start) / LINE_BYTES * keptBytes, part, start, keptBytes);
    }
    if (filterBytes < part.limit()) {
      int droppedBytes = lineCount * (LINE_BYTES - keptBytes);
      bytes.put(offset + filterBytes - droppedBytes, part, filterBytes, part.limit() - filterBytes);
    }
  }

  ByteBuffer getBytes() {
    return bytes;
  }

  /** Adds the first {@code entryCount} entries of {@code block}. */
  void addBlock(int blockIndex, ByteBuffer block, int entryCount) {
    bytes.putLong(getFirstHashOffset(blockIndex), block.getLong(0));
    int checksum = 0;
    for (int index = 0; index < entryCount; index++) {
      checksum += prefetchLine(block.getLong(index * RunFile.ENTRY_BYTES));
    }
    prefetchChecksum = checksum;
    for (int index = 0; index < entryCount; index++) {
      long hash = block.getLong(index * RunFile.ENTRY_BYTES);
      int lineOffset = getLineOffset(hash);
      for (int word = 0; word < WORDS_PER_LINE; word++) {
        int offset = lineOffset + word * Long.BYTES;
        bytes.putLong(offset, bytes.getLong(offset) | getBitMask(hash, word));
      }
    }
  }

  /**
   * Loads a byte of the filter's line for {@code hash}. A loop of these calls is short enough for
   * their cache misses to overlap, which a loop of whole lookups or additions is not.
   */
  byte prefetchLine(long hash) {
    return bytes.get(getLineOffset(hash));
  }

  boolean mayContain(long hash) {
    int lineOffset = getLineOffset(hash);
    // An early exit would be an unpredictable branch.
    long missingBits = 0;
    for (int word = 0; word < wordCount; word++) {
      missingBits |= getBitMask(hash, word) & ~bytes.getLong(lineOffset + word * Long.BYTES);
    }
    return missingBits == 0;
  }

  /** Returns the index of the only block that can hold {@code hash}. */
  int findBlock(long hash) {
    int lowIndex = 0;
    int highIndex = blockCount - 1;
    while (lowIndex < highIndex) {
      int middleIndex = (lowIndex + highIndex + 1) / 2;
      if (bytes.getLong(getFirstHashOffset(middleIndex)) <= hash) {
        lowIndex = middleIndex;
      } else {
        highIndex = middleIndex - 1;
      }
    }
    return lowIndex;
  }

  @Override
  public void close() {
    arena.close();
  }

  private static int getLineCount(long entryCount) {
    return (int) Math.ceilDiv(entryCount * FILTER_BITS_PER_ENTRY, LINE_BYTES * Byte.SIZE);
  }

  /** Uses the low half of {@code hash}: a run from a snapshot covers a narrow range of the high. */
  private int getLineOffset(long hash) {
    return (int) ((Integer.toUnsignedLong((int) hash) * lineCount) >>> Integer.SIZE)
        * wordCount
        * Long.BYTES;
  }

  private static long getBitMask(long hash, int word) {
    return 1L << ((hash * BIT_MULTIPLIER) >>> (Long.SIZE - BIT_INDEX_WIDTH * (word + 1)));
  }

  private int getFirstHashOffset(int blockIndex) {
    return (lineCount * wordCount + blockIndex) * Long.BYTES;
  }
}
