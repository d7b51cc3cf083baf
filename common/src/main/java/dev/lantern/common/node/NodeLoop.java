package dev.lantern.common.node;

import dev.lantern.common.FatalErrors;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.common.transport.PeriodicTimer;
import io.netty.channel.EventLoop;
import io.netty.util.concurrent.Future;
import java.security.SecureRandom;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** One event loop of a node: a thread with its timers, sockets and peer messaging. */
public final class NodeLoop implements Scheduler {
  private final EventLoop eventLoop;
  private final Network network;
  private final WallClock wallClock;
  private final Rpc rpc;
  private final RandomGenerator random = new SplittableRandom(new SecureRandom().nextLong());

  /** Wraps {@code eventLoop}, on which {@code network} must deliver its messages. */
  public NodeLoop(EventLoop eventLoop, Network network, WallClock wallClock) {
    this.wallClock = wallClock;
    this.eventLoop = eventLoop;
    this.network = network;
    this.rpc = new Rpc(this, network);
  }

  /** Returns a clock over the operating system's clocks. */
  public static WallClock createWallClock() {
    return new WallClock(System::currentTimeMillis, System::nanoTime);
  }

  /** Returns the epoll event loop, for channels that should share this thread. */
  public EventLoop getEventLoop() {
    return eventLoop;
  }

  public Network getNetwork() {
    return network;
  }

  public Rpc getRpc() {
    return rpc;
  }

  /** Runs {@code task} on this loop, and rethrows its exception. Not for use on an event loop. */
  public void runAndWait(Runnable task) {
    eventLoop.submit(task).syncUninterruptibly();
  }

  /** Like {@link #runAndWait}, with a result. */
  public <T> T callAndWait(Callable<T> task) {
    return eventLoop.submit(task).syncUninterruptibly().getNow();
  }

  @Override
  public void execute(Runnable task) {
    eventLoop.execute(() -> FatalErrors.runOrHalt(task));
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public long getCollectionPauseNanos() {
    return CollectionPauses.getTotalNanos();
  }

  @Override
  public WallClock getWallClock() {
    return wallClock;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Future<?> timer =
        eventLoop.schedule(() -> FatalErrors.runOrHalt(task), delayNanos, TimeUnit.NANOSECONDS);
    return () -> timer.cancel(false);
  }

  @Override
  public Cancellable schedulePeriodically(long periodNanos, Runnable task) {
    return PeriodicTimer.start(eventLoop, periodNanos, task);
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}
