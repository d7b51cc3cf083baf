package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Applies what the followers of one loop have learned to be committed. No commit waits for that.
 *
 * <p>A pass takes one shard after another, so that a shard's state stays in the CPU cache for
 * hundreds of commands (journal/replica-cost.md). The loop polls its sockets between slices. A
 * slice is a share of the backlog, so a loop with long iterations gets longer slices and does not
 * fall behind.
 */
final class BackgroundApplier {
  private static final int SLICES_PER_SHARD = 8;

  private record Slice(ReplicatedLog log, long lastIndex) {}

  private int ticks;
  private final Scheduler scheduler;
  private final Queue<Slice> slices = new ArrayDeque<>();

  BackgroundApplier(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Starts a pass over the backlogs of {@code logs}, unless the previous pass is still running. */
  void startPass(List<ReplicatedLog> logs) {
    if (!slices.isEmpty() || ++ticks % (int) dev.lantern.common.runtime.Tuning.get("A", 1) != 0) {
      return;
    }
    for (ReplicatedLog log : logs) {
      long commitIndex = log.getCommitIndex();
      long index = log.getAppliedIndex();
      long entriesPerSlice = Math.ceilDiv(commitIndex - index, SLICES_PER_SHARD);
      while (index < commitIndex) {
        index = Math.min(index + entriesPerSlice, commitIndex);
        slices.add(new Slice(log, index));
      }
    }
    scheduleSlice();
  }

  private void scheduleSlice() {
    if (!slices.isEmpty()) {
      scheduler.schedule(0, this::applySlice);
    }
  }

  private void applySlice() {
    Slice slice = slices.remove();
    slice.log().applyThrough(slice.lastIndex());
    scheduleSlice();
  }
}
