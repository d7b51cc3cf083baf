package dev.lantern.replication.shard;

import dev.lantern.replication.proto.Append;
import dev.lantern.replication.proto.EntryRange;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Applies the ranges with which a follower catches up in short slices, and acknowledges each one
 * afterwards, which keeps the leader to that pace. Applying a whole window at once would hold the
 * loop for 100 ms, and with it the commits of the shards in which this store is a member.
 */
final class CatchUpPacer {
  private static final int SLICES_PER_RANGE = 32;

  private record PendingRange(
      long commitIndex, long entriesPerSlice, boolean isBacklog, Runnable onApplied) {}

  private final ShardContext context;
  private final Queue<PendingRange> ranges = new ArrayDeque<>();
  private int backlogCount;

  CatchUpPacer(ShardContext context) {
    this.context = context;
  }

  /** Returns whether {@code range} has entries that were committed without this replica. */
  static boolean isBacklog(EntryRange range) {
    return range.getEntriesCount() > 0 && range.getCommitIndex() > range.getPrevious().getIndex();
  }

  /**
   * Backlogs are large after a snapshot, and while a site is absent: a store that has just taken
   * over copies the whole tail of the shards that it follows. Any range that arrives behind a
   * backlog must wait too, since it would commit all of that.
   */
  boolean shouldPace(Append append) {
    boolean expectsLargeBacklog =
        (append.hasBase() && !append.getIsBaseAdvancing())
            || context.loop().snapshotActivity().isActive();
    return backlogCount > 0 || (isBacklog(append.getRange()) && expectsLargeBacklog);
  }

  /**
   * Syncs {@code range}, which the log has just accepted without its commit index. Then commits it
   * in slices, and runs {@code onApplied}.
   */
  void addRange(EntryRange range, Runnable onApplied) {
    long lastIndex = range.getPrevious().getIndex() + range.getEntriesCount();
    PendingRange pending =
        new PendingRange(
            Math.min(range.getCommitIndex(), lastIndex),
            Math.max(1, range.getEntriesCount() / SLICES_PER_RANGE),
            isBacklog(range),
            onApplied);
    backlogCount += pending.isBacklog() ? 1 : 0;
    context
        .log()
        .sync(() -> {
          ranges.add(pending);
          if (ranges.size() == 1) {
            scheduleSlice();
          }
        });
  }

  private void scheduleSlice() {
    context.loop().scheduler().schedule(0, this::applySlice);
  }

  private void applySlice() {
    PendingRange range = ranges.element();
    ReplicatedLog log = context.replicatedLog();
    // A replica that was removed meanwhile has an empty log.
    long targetIndex = Math.min(range.commitIndex(), context.log().getLastIndex());
    if (log.getCommitIndex() < targetIndex) {
      log.advanceCommitIndex(Math.min(log.getCommitIndex() + range.entriesPerSlice(), targetIndex));
    }
    if (log.getCommitIndex() >= targetIndex) {
      backlogCount -= range.isBacklog() ? 1 : 0;
      ranges.remove().onApplied().run();
    }
    if (!ranges.isEmpty()) {
      scheduleSlice();
    }
  }
}
