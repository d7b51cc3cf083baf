package dev.lantern.replication.journal;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** Selects the segments for the {@link SegmentCompactor}. Runs under the journal's lock. */
final class CompactionPlanner {
  /**
   * In multiples of the retained segments. Shards trim at different times, and that alone must not
   * cause a compaction.
   */
  private static final int TOLERATED_OBSOLETE_FACTOR = 4;

  /** A segment is copied only if that frees one of this many parts. */
  private static final int MIN_GAIN_DIVISOR = 4;

  private CompactionPlanner() {}

  /**
   * Returns the tasks for the segments from {@code firstSequence} and before {@code endSequence},
   * and stops counting the bytes that they free.
   */
  static List<SegmentCompactor.Task> planTasks(
      Map<Integer, LogIndex> indexesByShard,
      long firstSequence,
      long endSequence,
      Journal.Settings settings) {
    SortedMap<Long, Long> bytesBySegment = new TreeMap<>();
    for (LogIndex index : indexesByShard.values()) {
      index.getObsoleteBytesBySegment().headMap(firstSequence).clear();
      index
          .getObsoleteBytesBySegment()
          .headMap(Math.min(endSequence, index.getOldestSegment()))
          .forEach((sequence, byteCount) -> bytesBySegment.merge(sequence, byteCount, Long::sum));
    }
    long toleratedBytes =
        TOLERATED_OBSOLETE_FACTOR * settings.segmentBytes() * (settings.retainedSegmentCount() + 1);
    List<SegmentCompactor.Task> tasks = new ArrayList<>();
    if (bytesBySegment.values().stream().mapToLong(Long::longValue).sum() > toleratedBytes) {
      bytesBySegment.forEach((sequence, byteCount) -> {
        if (byteCount >= settings.segmentBytes() / MIN_GAIN_DIVISOR) {
          tasks.add(createTask(indexesByShard, sequence));
        }
      });
    }
    return tasks;
  }

  private static SegmentCompactor.Task createTask(
      Map<Integer, LogIndex> indexesByShard, long sequence) {
    Set<Integer> trimmedShards = new HashSet<>();
    indexesByShard.forEach((shard, index) -> {
      if (sequence < index.getOldestSegment()) {
        trimmedShards.add(shard);
        index.getObsoleteBytesBySegment().remove(sequence);
      }
    });
    return new SegmentCompactor.Task(sequence, trimmedShards);
  }
}
