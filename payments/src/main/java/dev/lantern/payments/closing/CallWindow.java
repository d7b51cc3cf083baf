package dev.lantern.payments.closing;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Bounds the bulk calls in flight to one acquirer. They share a connection and a loop with
 * payments, so the window grows only while they do not queue: on a slow link it stays small.
 */
final class CallWindow {
  /** A call that takes this much longer than the fastest one has waited in a queue. */
  private static final long MAX_QUEUE_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final LongSupplier nanoClock;
  private final int minSize;
  private final int maxSize;
  private final Queue<Consumer<Runnable>> waitingCalls = new ArrayDeque<>();

  private double size;
  private int inFlightCount;
  private long minDurationNanos = Long.MAX_VALUE;
  private boolean hasFailure;

  CallWindow(LongSupplier nanoClock, int minSize, int maxSize) {
    this.nanoClock = nanoClock;
    this.minSize = minSize;
    this.maxSize = maxSize;
    this.size = minSize;
  }

  /** Starts {@code call} when the window has room. It runs its argument when it has ended. */
  void submitCall(Consumer<Runnable> call) {
    waitingCalls.add(call);
    startCalls();
  }

  /**
   * Halves the window. From now on it grows by one call in each round trip, and no longer doubles.
   */
  void recordFailure() {
    hasFailure = true;
    size = Math.max(minSize, size / 2);
  }

  private void startCalls() {
    while (inFlightCount < (int) size && !waitingCalls.isEmpty()) {
      inFlightCount++;
      long startNanos = nanoClock.getAsLong();
      waitingCalls.remove().accept(() -> finishCall(nanoClock.getAsLong() - startNanos));
    }
  }

  private void finishCall(long durationNanos) {
    minDurationNanos = Math.min(minDurationNanos, durationNanos);
    if (durationNanos - minDurationNanos > MAX_QUEUE_DELAY_NANOS) {
      size = Math.max(minSize, size - 1);
    } else if (2 * inFlightCount >= size) {
      // The calls of a window that is mostly unused show nothing about a larger one.
      size = Math.min(maxSize, size + (hasFailure ? 1 / size : 1));
    }
    inFlightCount--;
    startCalls();
  }
}
