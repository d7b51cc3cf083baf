package dev.lantern.payments.closing;

import java.util.Collection;
import java.util.Iterator;
import java.util.function.BiConsumer;

/** Runs an asynchronous step for each item of a collection, on one event loop. */
final class ConcurrentSteps<T> {
  private final Iterator<T> unstartedItems;
  private final BiConsumer<T, Runnable> step;
  private final Runnable onDone;
  private int unfinishedCount;

  private ConcurrentSteps(Collection<T> items, BiConsumer<T, Runnable> step, Runnable onDone) {
    this.unstartedItems = items.iterator();
    this.step = step;
    this.onDone = onDone;
    this.unfinishedCount = items.size();
  }

  /** Starts every step at once, and runs {@code onDone} when each has run its second argument. */
  static <T> void runAll(Collection<T> items, BiConsumer<T, Runnable> step, Runnable onDone) {
    runLimited(items, items.size(), step, onDone);
  }

  /** As {@link #runAll}, with at most {@code maxRunningCount} steps in progress. */
  static <T> void runLimited(
      Collection<T> items, int maxRunningCount, BiConsumer<T, Runnable> step, Runnable onDone) {
    if (items.isEmpty()) {
      onDone.run();
      return;
    }
    ConcurrentSteps<T> steps = new ConcurrentSteps<>(items, step, onDone);
    for (int i = 0; i < maxRunningCount; i++) {
      steps.startStep();
    }
  }

  private void startStep() {
    if (unstartedItems.hasNext()) {
      step.accept(unstartedItems.next(), this::finishStep);
    }
  }

  private void finishStep() {
    if (--unfinishedCount == 0) {
      onDone.run();
    } else {
      startStep();
    }
  }
}
