package dev.lantern.replication.journal;

/**
 * Consecutive entries of one shard and term in one {@link Block}. The sparse index keeps these, and
 * nothing for each entry.
 *
 * @param byteCount the size of the entries, including any that were later truncated
 */
record Extent(Block block, long term, long firstIndex, long lastIndex, long byteCount) {
  long getSegmentSequence() {
    return block.getSegment().sequence();
  }

  Extent withLastIndex(long newLastIndex, long addedBytes) {
    return new Extent(block, term, firstIndex, newLastIndex, byteCount + addedBytes);
  }
}
