package dev.lantern.replication.journal;

import com.google.protobuf.ByteString;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * One shard's part of the {@link Journal}: the entries after a committed start position, and the
 * replica's promise. Changes are visible at once and durable after {@link #sync}.
 */
public final class ShardLog {
  private static final int MAX_READ_BYTES = 512 * 1024;

  /**
   * Bounds what one read of every shard returns in all, whatever their number, and keeps the shards
   * close enough together to share cached blocks.
   */
  private static final int MAX_READ_BLOCK_COUNT = Block.COUNT_PER_SEGMENT / 2;

  private final Journal journal;
  private final int shard;
  private final LogIndex index;
  private final SyncBatcher syncBatcher;
  private final long maxCacheBytes;

  /** The entries from {@code firstCachedIndex} through the last index. */
  private final Long2ObjectHashMap<ByteString> cache = new Long2ObjectHashMap<>();

  private final AtomicLong readProgress = new AtomicLong();
  private long firstCachedIndex;
  private long cacheBytes;
  private long pinnedAfterIndex = Long.MAX_VALUE;
  private long maxPinnedBytes;
  private long changeCount;
  private long durableChangeCount;
  private long rewindCount;

  ShardLog(
      Journal journal, int shard, LogIndex index, SyncBatcher syncBatcher, long maxCacheBytes) {
    this.journal = journal;
    this.shard = shard;
    this.index = index;
    this.syncBatcher = syncBatcher;
    this.maxCacheBytes = maxCacheBytes;
    this.firstCachedIndex = index.getLastIndex() + 1;
  }

  /** Returns the position that precedes the oldest entry. */
  public LogPosition getStart() {
    return index.getStart();
  }

  public long getLastIndex() {
    return index.getLastIndex();
  }

  public LogPosition getLast() {
    return getPositionAt(index.getLastIndex());
  }

  /** Returns the position at {@code entryIndex}, from the start's index through the last. */
  public LogPosition getPositionAt(long entryIndex) {
    return LogPosition.newBuilder()
        .setIndex(entryIndex)
        .setTerm(index.getTermAt(entryIndex))
        .build();
  }

  /** Returns whether {@code position} is the start or an entry of this log. */
  public boolean containsPosition(LogPosition position) {
    return index.containsPosition(position.getIndex(), position.getTerm());
  }

  /** Returns the id of the cluster that the journal belongs to, or 0 if it has recorded none. */
  public long getClusterId() {
    return journal.getClusterRecord().getClusterId();
  }

  public long getPromisedTerm() {
    return index.getPromisedTerm();
  }

  /** Returns the highest configuration version under which this log has accepted an append. */
  public long getAcceptedVersion() {
    return index.getAcceptedVersion();
  }

  public long getByteCount() {
    return index.getByteCount();
  }

  /** Returns the size of the entries in memory, which include all that are not yet released. */
  public long getCacheBytes() {
    return cacheBytes;
  }

  /** Returns a number that grows while a read of this log waits for a disk that is delivering. */
  public long getReadProgress() {
    return readProgress.get();
  }

  public boolean isDurable() {
    return durableChangeCount == changeCount;
  }

  /** Raises the promised term and the accepted version; lower arguments have no effect. */
  public void raisePromise(long term, long version) {
    if (term > getPromisedTerm() || version > getAcceptedVersion()) {
      changeCount++;
      journal.storePromise(
          shard, index, Math.max(term, getPromisedTerm()), Math.max(version, getAcceptedVersion()));
    }
  }

  /** Makes {@code checkpoint} the last position, and promises its term. */
  public void resumeFromCheckpoint(LogPosition checkpoint) {
    rewindTo(checkpoint);
    raisePromise(checkpoint.getTerm(), 0);
  }

  /** Records that the log is about to start at {@code startIndex}, which may follow the base. */
  public void markRebuiltStart(long startIndex) {
    journal.updateClusterRecord(
        record -> record.toBuilder().putRebuiltStartIndexes(shard, startIndex));
  }

  /** Returns whether the log starts where {@link #markRebuiltStart} has recorded. */
  public boolean hasRebuiltStart() {
    return getStart().getIndex() > 0 && getStart().getIndex() <= getRebuiltStartIndex();
  }

  /** Removes the record of {@link #markRebuiltStart} once {@code baseIndex} has reached it. */
  public void clearRebuiltStartThrough(long baseIndex) {
    if (getRebuiltStartIndex() > 0 && getRebuiltStartIndex() <= baseIndex) {
      journal.updateClusterRecord(record -> record.toBuilder().removeRebuiltStartIndexes(shard));
    }
  }

  private long getRebuiltStartIndex() {
    return journal.getClusterRecord().getRebuiltStartIndexesOrDefault(shard, 0);
  }

  public void appendEntry(Entry entry) {
    appendEncodedEntry(entry.toByteString());
  }

  public void appendEncodedEntry(ByteString entry) {
    changeCount++;
    journal.appendEntry(shard, index, entry);
    cache.put(getLastIndex(), entry);
    cacheBytes += entry.size();
  }

  /** Ends the log at {@code position}. If it does not contain the position, it becomes empty. */
  public void rewindTo(LogPosition position) {
    long keptIndex = containsPosition(position) ? position.getIndex() : 0;
    for (long i = getLastIndex(); i > keptIndex && i >= firstCachedIndex; i--) {
      evictEntry(i);
    }
    changeCount++;
    rewindCount++;
    journal.rewindLog(shard, index, position);
    if (cache.isEmpty()) {
      firstCachedIndex = getLastIndex() + 1;
    }
  }

  /** Allows the entries through {@code entryIndex} to leave memory. */
  public void releaseThrough(long entryIndex) {
    while (cacheBytes > maxCacheBytes
        && firstCachedIndex <= entryIndex
        && (firstCachedIndex <= pinnedAfterIndex || cacheBytes > maxPinnedBytes)) {
      evictEntry(firstCachedIndex++);
    }
  }

  /** Keeps released entries after {@code entryIndex} in memory, up to {@code maxBytes} in all. */
  public void pinEntriesAfter(long entryIndex, long maxBytes) {
    pinnedAfterIndex = entryIndex;
    maxPinnedBytes = maxBytes;
  }

  /** Allows the committed entries through {@code entryIndex} to be deleted. */
  public void trimThrough(long entryIndex) {
    journal.trimLog(index, entryIndex);
  }

  /** Runs {@code onDurable} on the loop, or within this call, once all changes are fsynced. */
  public void sync(Runnable onDurable) {
    if (isDurable()) {
      onDurable.run();
      return;
    }
    long syncedChangeCount = changeCount;
    syncBatcher.syncRecords(() -> {
      durableChangeCount = syncedChangeCount;
      onDurable.run();
    });
  }

  /** Returns whether the entries from {@code fromIndex} on can be read without the disk. */
  public boolean isInMemory(long fromIndex) {
    return fromIndex >= firstCachedIndex;
  }

  /**
   * Reads a bounded prefix of the encoded entries {@code fromIndex} through {@code toIndex}. {@code
   * onRead} runs within this call if they are in memory. Its list is empty if the log was rewound
   * or trimmed during a read from disk.
   */
  public void readEntries(long fromIndex, long toIndex, Consumer<List<ByteString>> onRead) {
    if (isInMemory(fromIndex)) {
      List<ByteString> entries = new ArrayList<>();
      long byteCount = 0;
      for (long i = fromIndex; i <= toIndex && byteCount < MAX_READ_BYTES; i++) {
        ByteString entry = cache.get(i);
        entries.add(entry);
        byteCount += entry.size();
      }
      onRead.accept(entries);
      return;
    }
    List<Extent> extents = findExtents(fromIndex, toIndex);
    List<Block> followingBlocks =
        findExtents(extents.getLast().lastIndex() + 1, Math.min(toIndex, firstCachedIndex - 1))
            .stream()
            .map(Extent::block)
            .toList();
    long initialRewindCount = rewindCount;
    Consumer<List<ByteString>> deliverOnLoop =
        entries ->
            syncBatcher
                .getLoop()
                .execute(() -> {
                  boolean isCurrent =
                      rewindCount == initialRewindCount && fromIndex > getStart().getIndex();
                  long count = isCurrent ? Math.min(entries.size(), toIndex - fromIndex + 1) : 0;
                  onRead.accept(entries.subList(0, (int) count));
                });
    EntryRead read = new EntryRead(shard, extents, fromIndex, readProgress, deliverOnLoop);
    sync(() -> journal.startRead(read, followingBlocks));
  }

  /** Returns the extents for one read, or none if {@code fromIndex} is above {@code toIndex}. */
  private List<Extent> findExtents(long fromIndex, long toIndex) {
    return fromIndex > toIndex
        ? List.of()
        : index.getExtents(fromIndex, toIndex, MAX_READ_BYTES, MAX_READ_BLOCK_COUNT);
  }

  private void evictEntry(long entryIndex) {
    cacheBytes -= cache.remove(entryIndex).size();
  }
}
