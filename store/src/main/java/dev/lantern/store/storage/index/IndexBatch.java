package dev.lantern.store.storage.index;

import dev.lantern.replication.storage.ShardStorage;
import java.util.Arrays;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Entries of the key index that are not stored yet, in arrival order. Only a leader looks keys up,
 * so the hash table, which costs a cache miss for each entry, exists only after the first lookup.
 *
 * <p>One thread adds and finds entries. After the last addition, another may sort them.
 */
public final class IndexBatch {
  private static final int MIN_CAPACITY = 64;
  private static final int DIGIT_BITS = 11;
  private static final int DIGIT_COUNT = 1 << DIGIT_BITS;

  /** Pairs of hash and sequence. */
  private long[] entries;

  private int entryCount;
  private @Nullable Long2LongHashMap sequencesByHash;

  /** Only a hint for {@link #createSuccessor}, so that thread may read a stale value. */
  private boolean hasLookups;

  public IndexBatch() {
    this(0);
  }

  private IndexBatch(int expectedCount) {
    entries = new long[2 * Math.max(MIN_CAPACITY, expectedCount + expectedCount / 4)];
  }

  /** Returns an empty batch that is sized like this one, since growing would stall the loop. */
  public IndexBatch createSuccessor() {
    IndexBatch successor = new IndexBatch(entryCount);
    if (hasLookups) {
      successor.sequencesByHash = createTable(entryCount);
    }
    return successor;
  }

  public int getEntryCount() {
    return entryCount;
  }

  /** A repeated {@code hash} fails here if the table exists, and otherwise when it is stored. */
  public void addEntry(long hash, long sequence) {
    Long2LongHashMap table = sequencesByHash;
    if (table != null) {
      addToTable(table, hash, sequence);
    }
    if (2 * entryCount == entries.length) {
      entries = Arrays.copyOf(entries, 2 * entries.length);
    }
    entries[2 * entryCount] = hash;
    entries[2 * entryCount + 1] = sequence;
    entryCount++;
  }

  /** Returns the sequence of {@code hash}, or {@link ShardStorage#NO_SEQUENCE}. */
  public long findSequence(long hash) {
    hasLookups = true;
    Long2LongHashMap table = sequencesByHash;
    if (table == null) {
      table = createTable(Math.max(entryCount, entries.length / 3));
      for (int index = 0; index < 2 * entryCount; index += 2) {
        addToTable(table, entries[index], entries[index + 1]);
      }
      sequencesByHash = table;
    }
    return table.get(hash);
  }

  /**
   * Returns the pairs of hash and sequence in the order of the signed hashes. It is a radix sort,
   * because the JDK cannot sort pairs of primitives.
   */
  long[] sortEntries() {
    long[] source = Arrays.copyOf(entries, 2 * entryCount);
    long[] target = new long[source.length];
    for (int shift = 0; shift < Long.SIZE; shift += DIGIT_BITS) {
      int[] offsets = new int[DIGIT_COUNT + 1];
      for (int index = 0; index < source.length; index += 2) {
        offsets[getDigit(source[index], shift) + 1] += 2;
      }
      Arrays.setAll(offsets, digit -> offsets[digit] + (digit == 0 ? 0 : offsets[digit - 1]));
      for (int index = 0; index < source.length; index += 2) {
        int digit = getDigit(source[index], shift);
        target[offsets[digit]++] = source[index];
        target[offsets[digit]++] = source[index + 1];
      }
      long[] sorted = target;
      target = source;
      source = sorted;
    }
    return source;
  }

  private static int getDigit(long hash, int shift) {
    return (int) ((hash ^ Long.MIN_VALUE) >>> shift) & (DIGIT_COUNT - 1);
  }

  private static Long2LongHashMap createTable(int expectedCount) {
    return new Long2LongHashMap(
        2 * expectedCount, Hashing.DEFAULT_LOAD_FACTOR, ShardStorage.NO_SEQUENCE, false);
  }

  private static void addToTable(Long2LongHashMap table, long hash, long sequence) {
    if (table.put(hash, sequence) != ShardStorage.NO_SEQUENCE) {
      throw new IllegalStateException("hash=" + hash + " already has an index entry");
    }
  }
}
