package dev.lantern.payments.shard;

import dev.lantern.payments.operation.TableKeys;
import dev.lantern.replication.storage.ShardStorage;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The hashes of the unused keys of one shard's latest invalid requests (P9), in a stored ring
 * buffer. A new mark evicts the oldest, so a flood of invalid requests cannot grow the state.
 */
record InvalidKeyMarks(ShardStorage storage, int capacity) {
  /** Part of the storage format: replicas with different values would evict different marks. */
  private static final int CAPACITY = 1 << 20;

  InvalidKeyMarks(ShardStorage storage) {
    this(storage, CAPACITY);
  }

  void addMark(long keyHash) {
    long markNumber = getMarkCount();
    byte[] slotKey = TableKeys.INVALID_KEY_SLOT.createKey(markNumber % capacity);
    // A key that was marked again has a later number, and keeps its mark.
    if (findNumber(slotKey) instanceof Long oldestHash
        && findMarkNumber(oldestHash) instanceof Long oldestNumber
        && oldestNumber == markNumber - capacity) {
      storage.deleteEntry(TableKeys.INVALID_KEY.createKey(oldestHash));
    }
    putNumber(slotKey, keyHash);
    putNumber(TableKeys.INVALID_KEY.createKey(keyHash), markNumber);
    putNumber(TableKeys.INVALID_KEY_COUNT.createKey(0), markNumber + 1);
  }

  boolean hasMark(long keyHash) {
    return findMarkNumber(keyHash) != null;
  }

  /** Returns whether {@code keyHash} has a mark that outlasts {@code capacity / 2} further ones. */
  boolean hasRecentMark(long keyHash) {
    return findMarkNumber(keyHash) instanceof Long markNumber
        && getMarkCount() - markNumber <= capacity / 2;
  }

  private long getMarkCount() {
    return findNumber(TableKeys.INVALID_KEY_COUNT.createKey(0)) instanceof Long count ? count : 0;
  }

  private @Nullable Long findMarkNumber(long keyHash) {
    return findNumber(TableKeys.INVALID_KEY.createKey(keyHash));
  }

  private @Nullable Long findNumber(byte[] key) {
    byte[] value = storage.findEntry(key);
    return value == null ? null : ByteBuffer.wrap(value).getLong();
  }

  private void putNumber(byte[] key, long number) {
    storage.putEntry(key, ByteBuffer.allocate(Long.BYTES).putLong(number).array());
  }
}
