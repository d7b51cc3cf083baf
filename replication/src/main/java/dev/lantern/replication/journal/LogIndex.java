package dev.lantern.replication.journal;

import dev.lantern.replication.proto.LogPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What the journal holds for one shard, and where. The shard's loop changes it under the journal's
 * lock and reads it without; other threads read it under the lock.
 */
final class LogIndex {
  private final List<Extent> extents = new ArrayList<>();
  private final SortedMap<Long, Long> obsoleteBytesBySegment = new TreeMap<>();
  private LogPosition start = LogPosition.getDefaultInstance();
  private long byteCount;
  private long promisedTerm;
  private long acceptedVersion;

  LogPosition getStart() {
    return start;
  }

  long getLastIndex() {
    return extents.isEmpty() ? start.getIndex() : extents.getLast().lastIndex();
  }

  long getLastTerm() {
    return extents.isEmpty() ? start.getTerm() : extents.getLast().term();
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the mutable sizes of the entries that have left this index but not the disk. */
  SortedMap<Long, Long> getObsoleteBytesBySegment() {
    return obsoleteBytesBySegment;
  }

  long getPromisedTerm() {
    return promisedTerm;
  }

  long getAcceptedVersion() {
    return acceptedVersion;
  }

  long getTermAt(long index) {
    return index == start.getIndex() ? start.getTerm() : extents.get(findExtent(index)).term();
  }

  boolean containsPosition(long index, long term) {
    return index >= start.getIndex() && index <= getLastIndex() && getTermAt(index) == term;
  }

  /** Returns the sequence of the oldest segment in use, or {@link Long#MAX_VALUE}. */
  long getOldestSegment() {
    return extents.isEmpty() ? Long.MAX_VALUE : extents.getFirst().getSegmentSequence();
  }

  /**
   * Returns the extents that hold {@code fromIndex} to {@code toIndex}, until a limit is reached.
   */
  List<Extent> getExtents(long fromIndex, long toIndex, long maxBytes, int maxCount) {
    int first = findExtent(fromIndex);
    int end = first + 1;
    int maxEnd = Math.min(first + maxCount, findExtent(toIndex) + 1);
    for (long total = extents.get(first).byteCount(); end < maxEnd && total < maxBytes; end++) {
      total += extents.get(end).byteCount();
    }
    return List.copyOf(extents.subList(first, end));
  }

  void setPromise(long term, long version) {
    promisedTerm = term;
    acceptedVersion = version;
  }

  void addEntry(long term, int length, Block block) {
    long index = getLastIndex() + 1;
    Extent last = extents.isEmpty() ? null : extents.getLast();
    if (last != null && last.term() == term && last.block() == block) {
      extents.set(extents.size() - 1, last.withLastIndex(index, length));
    } else {
      extents.add(new Extent(block, term, index, index, length));
    }
    byteCount += length;
  }

  /** Applies a {@link JournalRecord.Type#REWIND}. */
  void rewindTo(long index, long term) {
    if (!containsPosition(index, term)) {
      removeExtents(extents);
      start = LogPosition.newBuilder().setIndex(index).setTerm(term).build();
    } else if (index == start.getIndex()) {
      removeExtents(extents);
    } else {
      int position = findExtent(index);
      removeExtents(extents.subList(position + 1, extents.size()));
      extents.set(position, extents.get(position).withLastIndex(index, 0));
    }
  }

  /** Forgets the extents that end by {@code index} and lie in segments before {@code sequence}. */
  void trimThrough(long index, long sequence) {
    int count = 0;
    while (count < extents.size()
        && extents.get(count).lastIndex() <= index
        && extents.get(count).getSegmentSequence() < sequence) {
      count++;
    }
    if (count > 0) {
      Extent last = extents.get(count - 1);
      start = LogPosition.newBuilder().setIndex(last.lastIndex()).setTerm(last.term()).build();
      removeExtents(extents.subList(0, count));
    }
  }

  private void removeExtents(List<Extent> removed) {
    for (Extent extent : removed) {
      byteCount -= extent.byteCount();
      obsoleteBytesBySegment.merge(extent.getSegmentSequence(), extent.byteCount(), Long::sum);
    }
    removed.clear();
  }

  private int findExtent(long index) {
    if (index <= start.getIndex() || index > getLastIndex()) {
      throw new IllegalArgumentException(
          "index=%d is outside the log (%d, %d]"
              .formatted(index, start.getIndex(), getLastIndex()));
    }
    int high = extents.size() - 1;
    // Appends ask about the last extent, and each step of the search is a cache miss.
    int low = index >= extents.get(high).firstIndex() ? high : 0;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (extents.get(middle).lastIndex() < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
