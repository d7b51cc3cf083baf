package dev.lantern.sandbox.acquirer;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** A scheduler on a bare event loop, for connectors that run without a node. */
record EventLoopScheduler(EventLoop eventLoop) implements Scheduler {
  @Override
  public void execute(Runnable task) {
    eventLoop.execute(task);
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public WallClock getWallClock() {
    return NodeLoop.createWallClock();
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    return toCancellable(eventLoop.schedule(task, delayNanos, NANOSECONDS));
  }

  @Override
  public Cancellable schedulePeriodically(long periodNanos, Runnable task) {
    return toCancellable(
        eventLoop.scheduleWithFixedDelay(task, periodNanos, periodNanos, NANOSECONDS));
  }

  @Override
  public RandomGenerator getRandom() {
    return ThreadLocalRandom.current();
  }

  private static Cancellable toCancellable(Future<?> timer) {
    return () -> timer.cancel(false);
  }
}
