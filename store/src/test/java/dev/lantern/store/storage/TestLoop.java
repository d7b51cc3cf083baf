package dev.lantern.store.storage;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A shard loop whose tasks run on the calling thread, when that thread asks. Timers are due at
 * once.
 */
final class TestLoop implements Scheduler {
  private static final long TIMEOUT_SECONDS = 120;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public Cancellable schedulePeriodically(long periodNanos, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getMonotonicNanos() {
    return System.nanoTime();
  }

  @Override
  public WallClock getWallClock() {
    throw new UnsupportedOperationException();
  }

  @Override
  public RandomGenerator getRandom() {
    throw new UnsupportedOperationException();
  }

  void runUntil(BooleanSupplier condition) {
    try {
      while (!condition.getAsBoolean()) {
        Runnable task = tasks.poll(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        if (task == null) {
          throw new AssertionError("No callback within " + TIMEOUT_SECONDS + " s");
        }
        task.run();
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
  }

  <T> T awaitResult(Consumer<Consumer<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    operation.accept(result::complete);
    runUntil(result::isDone);
    return result.join();
  }

  void awaitCompletion(Consumer<Runnable> operation) {
    this.<Boolean>awaitResult(onResult -> operation.accept(() -> onResult.accept(true)));
  }
}
