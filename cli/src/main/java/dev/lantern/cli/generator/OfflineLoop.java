package dev.lantern.cli.generator;

import com.google.protobuf.Message;
import dev.lantern.common.OperationException;
import dev.lantern.common.rpc.Rpc;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * An event loop that its one user drives, with a virtual clock, so that no pause which protects a
 * store's latency costs time. It is also a network that connects the loop only to itself.
 */
final class OfflineLoop implements Scheduler, Network {
  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final Address ADDRESS = new Address("offline", 1);

  private record Timer(long dueNanos, long number, Runnable task) {}

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final NavigableSet<Timer> timers =
      new TreeSet<>(Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::number));
  private final Map<Class<?>, Consumer<Message>> receivers = new HashMap<>();
  private final WallClock wallClock = new WallClock(System::currentTimeMillis, System::nanoTime);
  private final RandomGenerator random = new SplittableRandom(0);
  private volatile long nowNanos;
  private long timerCount;
  private final Rpc rpc = new Rpc(this, this);

  Rpc getRpc() {
    return rpc;
  }

  /** Runs the queued tasks, and the timers of the next {@code durationNanos}. */
  void advanceClock(long durationNanos) {
    long endNanos = nowNanos + durationNanos;
    while (true) {
      if (tasks.poll() instanceof Runnable task) {
        task.run();
      } else if (!timers.isEmpty() && timers.first().dueNanos() <= endNanos) {
        Timer timer = timers.removeFirst();
        nowNanos = timer.dueNanos();
        timer.task().run();
      } else {
        nowNanos = endNanos;
        return;
      }
    }
  }

  /** Runs the loop at about the speed of real time, until {@code condition} holds. */
  void runUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        if (tasks.poll(POLL_NANOS, TimeUnit.NANOSECONDS) instanceof Runnable task) {
          task.run();
        }
        advanceClock(POLL_NANOS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperationException("The generation was interrupted", e);
    }
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }

  @Override
  public WallClock getWallClock() {
    return wallClock;
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(nowNanos + delayNanos, timerCount++, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public Cancellable schedulePeriodically(long periodNanos, Runnable task) {
    Cancellable[] nextRun = new Cancellable[1];
    nextRun[0] =
        schedule(
            periodNanos,
            () -> {
              nextRun[0] = schedulePeriodically(periodNanos, task);
              task.run();
            });
    return () -> nextRun[0].cancel();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Address getLocalAddress() {
    return ADDRESS;
  }

  @Override
  public void send(Address destination, Message message) {
    execute(() -> Objects.requireNonNull(receivers.get(message.getClass())).accept(message));
  }

  @Override
  @SuppressWarnings("unchecked")
  public <M extends Message> void register(M prototype, BiConsumer<Address, M> handler) {
    receivers.put(prototype.getClass(), message -> handler.accept(ADDRESS, (M) message));
  }
}
