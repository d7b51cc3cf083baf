package dev.lantern.testkit;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** One incarnation of a node: the scheduler of all its loops, and a network for each of them. */
public final class SimulatedProcess implements Scheduler {

  private final SimulatedWorld world;
  private final String node;
  private final long monotonicOriginNanos;
  private final WallClock wallClock;
  private final List<Map<Class<?>, BiConsumer<Address, Message>>> handlersByLoop =
      new ArrayList<>();
  private final Queue<Runnable> deferredTasks = new ArrayDeque<>();
  private long wallClockErrorMillis;
  private long collectionPauseNanos;
  private boolean isAlive = true;
  private boolean isPaused;

  SimulatedProcess(SimulatedWorld world, String node) {
    this.world = world;
    this.node = node;
    this.monotonicOriginNanos = world.getRandom().nextLong(-(1L << 60), 1L << 60);
    this.wallClock =
        new WallClock(
            () -> world.getWallClockMillis() + wallClockErrorMillis, this::getMonotonicNanos);
  }

  public boolean isAlive() {
    return isAlive;
  }

  /** Discards every current and future task of this incarnation. */
  public void kill() {
    isAlive = false;
    deferredTasks.clear();
  }

  /** Defers all tasks until {@link #resume}, while the clocks keep running. */
  public void pause() {
    isPaused = true;
  }

  /** Runs the deferred tasks in order. */
  public void resume() {
    isPaused = false;
    while (!isPaused && !deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  public void setWallClockErrorMillis(long wallClockErrorMillis) {
    this.wallClockErrorMillis = wallClockErrorMillis;
  }

  /** Attributes {@code durationNanos} of a {@link #pause} to the garbage collector. */
  public void addCollectionPauseNanos(long durationNanos) {
    collectionPauseNanos += durationNanos;
  }

  @Override
  public long getCollectionPauseNanos() {
    return collectionPauseNanos;
  }

  /** Returns the network of the loop with {@code loopIndex}. */
  public Network getNetwork(int loopIndex) {
    return new LoopNetwork(new Address(node, loopIndex));
  }

  @Override
  public long getMonotonicNanos() {
    return monotonicOriginNanos + world.getNowNanos();
  }

  @Override
  public WallClock getWallClock() {
    return wallClock;
  }

  @Override
  public void execute(Runnable task) {
    world.schedule(0, () -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(task, delayNanos, false);
    timer.start();
    return timer;
  }

  @Override
  public Cancellable schedulePeriodically(long periodNanos, Runnable task) {
    Timer timer = new Timer(task, periodNanos, true);
    timer.start();
    return timer;
  }

  @Override
  public RandomGenerator getRandom() {
    return world.getRandom();
  }

  void deliverMessage(Address source, Address destination, Message message) {
    var handler = getHandlers(destination.loopIndex()).get(message.getClass());
    if (handler != null && isRunning()) {
      handler.accept(source, message);
    } else if (handler != null) {
      runTask(() -> handler.accept(source, message));
    }
  }

  private Map<Class<?>, BiConsumer<Address, Message>> getHandlers(int loopIndex) {
    while (handlersByLoop.size() <= loopIndex) {
      handlersByLoop.add(new IdentityHashMap<>());
    }
    return handlersByLoop.get(loopIndex);
  }

  private boolean isRunning() {
    return isAlive && !isPaused;
  }

  private void runTask(Runnable task) {
    if (!isAlive) {
      return;
    }
    if (isPaused) {
      deferredTasks.add(task);
    } else {
      task.run();
    }
  }

  private final class Timer implements Cancellable, Runnable {
    private final Runnable task;
    private final long delayNanos;
    private final boolean isPeriodic;
    private boolean isCancelled;

    private Timer(Runnable task, long delayNanos, boolean isPeriodic) {
      this.task = task;
      this.delayNanos = delayNanos;
      this.isPeriodic = isPeriodic;
    }

    @Override
    public void cancel() {
      isCancelled = true;
    }

    @Override
    public void run() {
      if (isRunning()) {
        expire();
      } else {
        runTask(this::expire);
      }
    }

    private void start() {
      world.schedule(isPeriodic ? world.getEffectivePeriodNanos(delayNanos) : delayNanos, this);
    }

    private void expire() {
      if (!isCancelled) {
        task.run();
      }
      if (isPeriodic && !isCancelled) {
        start();
      }
    }
  }

  private final class LoopNetwork implements Network {
    private final Address localAddress;

    private LoopNetwork(Address localAddress) {
      this.localAddress = localAddress;
    }

    @Override
    public Address getLocalAddress() {
      return localAddress;
    }

    @Override
    public void send(Address destination, Message message) {
      world.sendMessage(localAddress, destination, message);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <M extends Message> void register(M prototype, BiConsumer<Address, M> handler) {
      Class<?> type = prototype.getClass();
      if (getHandlers(localAddress.loopIndex()).put(type, (BiConsumer<Address, Message>) handler)
          != null) {
        throw new IllegalStateException(localAddress + " already has a handler for " + type);
      }
    }
  }
}
