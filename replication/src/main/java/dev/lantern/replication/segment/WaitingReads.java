package dev.lantern.replication.segment;

import dev.lantern.replication.shard.MissingSegmentException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Predicate;

/** Tasks that have met missing history. One that waits long is dropped: its client retransmits. */
final class WaitingReads {
  private static final int MAX_TASK_COUNT = 8_192;
  private static final int MAX_WAIT_TICKS = 40;

  private record Waiter(Runnable task, MissingSegmentException cause, long deadlineTick) {}

  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private long tickCount;

  void runTask(Runnable task) {
    runTask(task, tickCount + MAX_WAIT_TICKS);
  }

  /** {@code endSequence} is that of the awaited segment, or 0 for other history. */
  void resumeTasks(long endSequence) {
    resumeMatchingTasks(cause -> cause.findEndSequence().orElse(0) == endSequence);
  }

  void resumeMatchingTasks(Predicate<MissingSegmentException> isResolved) {
    List<Waiter> resumed = new ArrayList<>();
    waiters.removeIf(waiter -> isResolved.test(waiter.cause()) && resumed.add(waiter));
    resumed.forEach(waiter -> runTask(waiter.task(), waiter.deadlineTick()));
  }

  void cancelTasks() {
    waiters.clear();
  }

  void handleTick() {
    tickCount++;
    waiters.removeIf(waiter -> waiter.deadlineTick() <= tickCount);
  }

  private void runTask(Runnable task, long deadlineTick) {
    try {
      task.run();
    } catch (MissingSegmentException e) {
      if (waiters.size() < MAX_TASK_COUNT) {
        waiters.add(new Waiter(task, e, deadlineTick));
      }
    }
  }
}
