package dev.lantern.simulation.machine;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Network;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.ShardMessage;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A worker loop that is busy for the CPU time of the entries that it receives. Its messages, tasks
 * and timers queue meanwhile, while the control loop keeps running.
 */
final class SimulatedWorkerLoop implements Scheduler, Network {
  private final Scheduler process;
  private final Network network;
  private final Supplier<MachineSpeed> speed;
  private final Queue<Runnable> queuedTasks = new ArrayDeque<>();
  private boolean isBusy;

  SimulatedWorkerLoop(Scheduler process, Network network, Supplier<MachineSpeed> speed) {
    this.process = process;
    this.network = network;
    this.speed = speed;
  }

  @Override
  public long getMonotonicNanos() {
    return process.getMonotonicNanos();
  }

  @Override
  public WallClock getWallClock() {
    return process.getWallClock();
  }

  @Override
  public RandomGenerator getRandom() {
    return process.getRandom();
  }

  @Override
  public void execute(Runnable task) {
    process.execute(() -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    Timer timer = new Timer(task);
    timer.registration = process.schedule(delayNanos, timer::expire);
    return timer;
  }

  @Override
  public Cancellable schedulePeriodically(long periodNanos, Runnable task) {
    Timer timer = new Timer(task);
    timer.registration = process.schedulePeriodically(periodNanos, timer::expire);
    return timer;
  }

  @Override
  public Address getLocalAddress() {
    return network.getLocalAddress();
  }

  @Override
  public void send(Address destination, Message message) {
    network.send(destination, message);
  }

  @Override
  public <M extends Message> void register(M prototype, BiConsumer<Address, M> handler) {
    network.register(
        prototype,
        (source, message) ->
            receiveMessage(() -> {
              handler.accept(source, message);
              occupyLoop(countEntryBytes(message) * speed.get().cpuNanosPerByte());
            }));
  }

  private void receiveMessage(Runnable delivery) {
    long delayNanos = speed.get().receiveDelayNanos();
    if (delayNanos == 0) {
      runTask(delivery);
    } else {
      process.schedule(delayNanos, () -> runTask(delivery));
    }
  }

  private static long countEntryBytes(Message message) {
    if (!(message instanceof ShardMessage shardMessage)) {
      return 0;
    }
    EntryRange range =
        shardMessage.hasAppend()
            ? shardMessage.getAppend().getRange()
            : shardMessage.getFetchResult().getRange();
    return range.getEntriesCount() == 0 ? 0 : range.getSerializedSize();
  }

  private void runTask(Runnable task) {
    if (isBusy) {
      queuedTasks.add(task);
    } else {
      task.run();
    }
  }

  private void occupyLoop(long durationNanos) {
    if (durationNanos > 0) {
      isBusy = true;
      process.schedule(durationNanos, this::runQueuedTasks);
    }
  }

  private void runQueuedTasks() {
    isBusy = false;
    while (!isBusy && !queuedTasks.isEmpty()) {
      queuedTasks.remove().run();
    }
  }

  /** A periodic timer that is already queued skips its period, as one with a fixed delay does. */
  private final class Timer implements Cancellable, Runnable {
    private final Runnable task;
    private Cancellable registration = () -> {};
    private boolean isQueued;
    private boolean isCancelled;

    private Timer(Runnable task) {
      this.task = task;
    }

    @Override
    public void cancel() {
      isCancelled = true;
      registration.cancel();
    }

    @Override
    public void run() {
      isQueued = false;
      if (!isCancelled) {
        task.run();
      }
    }

    private void expire() {
      if (!isQueued) {
        isQueued = true;
        runTask(this);
      }
    }
  }
}
