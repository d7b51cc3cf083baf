package dev.lantern.sandbox.cluster;

import dev.lantern.common.OperationException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Bounded waits for other processes. */
public final class Polling {
  private static final Duration MAX_POLL_PERIOD = Duration.ofMillis(100);

  private Polling() {}

  /** Waits for {@code condition}, or throws a message that contains {@code description}. */
  public static void waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    waitUntil(description, timeout, MAX_POLL_PERIOD, condition);
  }

  static void waitUntil(
      String description, Duration timeout, Duration maxPeriod, BooleanSupplier condition) {
    if (!pollValue(timeout, maxPeriod, condition::getAsBoolean, isMet -> isMet)) {
      throw createTimeoutError(description, timeout);
    }
  }

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean pollUntil(Duration timeout, BooleanSupplier condition) {
    return pollValue(timeout, condition::getAsBoolean, isMet -> isMet);
  }

  /** Returns the first value that {@code isExpected}, or the last one after {@code timeout}. */
  static <T> T pollValue(Duration timeout, Supplier<T> source, Predicate<T> isExpected) {
    return pollValue(timeout, MAX_POLL_PERIOD, source, isExpected);
  }

  private static <T> T pollValue(
      Duration timeout, Duration maxPeriod, Supplier<T> source, Predicate<T> isExpected) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long periodMs = 1;
    T value = source.get();
    while (!isExpected.test(value) && System.nanoTime() - deadlineNanos < 0) {
      sleepFor(Duration.ofMillis(periodMs));
      periodMs = Math.min(2 * periodMs, maxPeriod.toMillis());
      value = source.get();
    }
    return value;
  }

  static OperationException createTimeoutError(String description, Duration timeout) {
    return new OperationException(
        "Timed out after " + timeout.toSeconds() + " s waiting until " + description);
  }

  /** Sleeps, and turns an interrupt into an {@link OperationException}. */
  public static void sleepFor(Duration duration) {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new OperationException("Interrupted", e);
    }
  }
}
