package dev.lantern.simulation.machine;

import dev.lantern.common.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Runs tasks in order, and none while the disk is hung. Each waits for a random latency, and for
 * the bytes that earlier tasks have read and written.
 */
final class SimulatedIoThread implements Executor {
  private static final long TYPICAL_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long SLOW_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(80);
  private static final int SLOW_TASK_INTERVAL = 20;

  private final Scheduler scheduler;
  private final BooleanSupplier isHung;
  private final LongSupplier backlogNanos;
  private final Queue<Runnable> tasks = new ArrayDeque<>();

  SimulatedIoThread(Scheduler scheduler, BooleanSupplier isHung) {
    this(scheduler, isHung, () -> 0);
  }

  /** {@code backlogNanos} supplies the time until the disk has finished its transfers. */
  SimulatedIoThread(Scheduler scheduler, BooleanSupplier isHung, LongSupplier backlogNanos) {
    this.backlogNanos = backlogNanos;
    this.scheduler = scheduler;
    this.isHung = isHung;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (tasks.size() == 1) {
      scheduleNextTask();
    }
  }

  private void scheduleNextTask() {
    boolean isSlow =
        isHung.getAsBoolean() || scheduler.getRandom().nextInt(SLOW_TASK_INTERVAL) == 0;
    long boundNanos = isSlow ? SLOW_LATENCY_NANOS : TYPICAL_LATENCY_NANOS;
    scheduler.schedule(
        backlogNanos.getAsLong() + scheduler.getRandom().nextLong(boundNanos), this::runNextTask);
  }

  private void runNextTask() {
    if (!isHung.getAsBoolean()) {
      tasks.element().run();
      tasks.remove();
    }
    if (!tasks.isEmpty()) {
      scheduleNextTask();
    }
  }
}
