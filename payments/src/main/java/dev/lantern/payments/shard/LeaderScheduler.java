package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.MissingSegmentException;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one term's timers. A timer that reads a damaged block of a segment ends the term, and not
 * the process. It can have changed only the term's state, and the next term waits for the segment.
 */
record LeaderScheduler(Scheduler delegate, Leadership leadership, RecordGuard guard)
    implements Scheduler {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderScheduler.class);

  @Override
  public void execute(Runnable task) {
    delegate.execute(() -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return delegate.schedule(delayNanos, () -> runTask(task));
  }

  @Override
  public Cancellable schedulePeriodically(long periodNanos, Runnable task) {
    return delegate.schedulePeriodically(periodNanos, () -> runTask(task));
  }

  @Override
  public long getMonotonicNanos() {
    return delegate.getMonotonicNanos();
  }

  @Override
  public WallClock getWallClock() {
    return delegate.getWallClock();
  }

  @Override
  public long getWallClockMillis() {
    return delegate.getWallClockMillis();
  }

  @Override
  public long getCollectionPauseNanos() {
    return delegate.getCollectionPauseNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return delegate.getRandom();
  }

  private void runTask(Runnable task) {
    try {
      guard.runTask(task);
    } catch (MissingSegmentException e) {
      LOG.warn("Resigning term={}, because a timer needs history", leadership.getTerm(), e);
      leadership.resignTerm();
    }
  }
}
