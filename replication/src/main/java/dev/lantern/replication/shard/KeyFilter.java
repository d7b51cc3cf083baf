package dev.lantern.replication.shard;

import dev.lantern.replication.proto.TableChanges;
import java.util.BitSet;

/**
 * A Bloom filter of one index file's keys and entries. A key is tested against hundreds of files,
 * so only about 1 in 100,000 absent hashes may pass. Rejecting one takes two probes on average.
 */
final class KeyFilter {
  private static final int BITS_PER_KEY = 24;
  private static final int PROBE_COUNT = 16;
  private static final long PROBE_MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

  private final BitSet bits;
  private final int bitCount;

  KeyFilter(TableChanges changes) {
    bitCount = Math.max(1, changes.getIndexHashesCount() + changes.getKeysCount()) * BITS_PER_KEY;
    bits = new BitSet(bitCount);
    changes.getIndexHashesList().forEach(this::addHash);
    changes.getKeysList().forEach(key -> addHash(IndexFiles.hashEntryKey(key)));
  }

  boolean mayContain(long hash) {
    long state = hash;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      state = advanceState(state);
      if (!bits.get(getBitIndex(state))) {
        return false;
      }
    }
    return true;
  }

  int getByteCount() {
    return bitCount / Byte.SIZE;
  }

  private void addHash(long hash) {
    long state = hash;
    for (int probe = 0; probe < PROBE_COUNT; probe++) {
      state = advanceState(state);
      bits.set(getBitIndex(state));
    }
  }

  private static long advanceState(long state) {
    return state * PROBE_MULTIPLIER + 1;
  }

  private int getBitIndex(long state) {
    return (int) Math.unsignedMultiplyHigh(state, bitCount);
  }
}
