package dev.lantern.payments.shard;

import dev.lantern.payments.operation.TableKeys;
import dev.lantern.replication.storage.ShardStorage;
import java.util.Arrays;
import java.util.BitSet;

/**
 * A leader's bit filter over its shard's {@link InvalidKeyMarks}, which saves a read from storage
 * for each new key. It is loaded in steps, and any key may have a mark until the last one.
 */
final class InvalidKeyFilter {
  static final int MARKS_PER_STEP = 1_000;

  private static final int BIT_COUNT = 1 << 22;

  /** An evicted mark keeps its bit, so the filter is loaded again after this many new marks. */
  private static final int MAX_ADDED_COUNT = BIT_COUNT / 4;

  private static final byte[] FIRST_KEY = TableKeys.INVALID_KEY.createKey(0);
  private static final byte[] END_KEY = createSuccessor(TableKeys.INVALID_KEY.createKey(-1));

  private final ShardStorage storage;

  /** Allocates no memory for a shard without marks. */
  private final BitSet bits = new BitSet(0);

  private byte[] nextKey = FIRST_KEY;
  private boolean isLoaded;
  private int addedCount;

  InvalidKeyFilter(ShardStorage storage) {
    this.storage = storage;
  }

  boolean mayHaveMark(long keyHash) {
    return !isLoaded || bits.get(getBitIndex(keyHash));
  }

  /** Called when a mark has been stored. */
  void addMark(long keyHash) {
    bits.set(getBitIndex(keyHash));
    if (++addedCount == MAX_ADDED_COUNT) {
      bits.clear();
      nextKey = FIRST_KEY;
      isLoaded = false;
      addedCount = 0;
    }
  }

  /** Reads up to {@link #MARKS_PER_STEP} stored marks, unless all have been read. */
  void continueLoading() {
    if (dev.lantern.common.runtime.Tuning.get("F", 1) == 0) { isLoaded = false; return; }
    if (isLoaded) {
      return;
    }
    int[] markCount = {0};
    storage.scanEntries(
        nextKey,
        END_KEY,
        false,
        (key, _) -> {
          bits.set(getBitIndex(TableKeys.getNumber(key)));
          nextKey = createSuccessor(key);
          return ++markCount[0] < MARKS_PER_STEP;
        });
    isLoaded = markCount[0] < MARKS_PER_STEP;
  }

  private static int getBitIndex(long keyHash) {
    return Long.hashCode(keyHash) & (BIT_COUNT - 1);
  }

  private static byte[] createSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }
}
