package dev.lantern.gateway.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Waiting requests, served lightest first and shed heaviest first. A request's weight is its
 * merchant's rate times a uniform random number. Serving the weights below some threshold therefore
 * serves each merchant at its own rate or at that threshold, whichever is lower, which is max-min
 * fairness without a queue for each merchant.
 *
 * <p>Weights are rounded to 64 logarithmic levels. The methods that return one entry require a
 * queue that is not empty.
 */
final class FairQueue<T> {
  /** A request, its merchant's requests a second, its level, and when it expires. */
  record Entry<T>(T request, double merchantRate, int level, long deadlineNanos) {}

  /** Below the rate of a merchant with one recent request. */
  private static final double LOWEST_LEVEL_WEIGHT = 0.1;

  private static final double LOG_LEVEL_RATIO = Math.log(1.25);

  private final RandomGenerator random;
  private final List<Deque<Entry<T>>> entriesByLevel =
      Stream.<Deque<Entry<T>>>generate(ArrayDeque::new).limit(Long.SIZE).toList();

  /** Bit n is set if level n has entries. */
  private long occupiedLevels;

  private int size;

  FairQueue(RandomGenerator random) {
    this.random = random;
  }

  int getSize() {
    return size;
  }

  /** Returns a level for one request of a merchant with {@code merchantRate}. */
  int drawLevel(double merchantRate) {
    double weight = merchantRate * random.nextDouble();
    return (int)
        Math.clamp(Math.log(weight / LOWEST_LEVEL_WEIGHT) / LOG_LEVEL_RATIO, 0, Long.SIZE - 1);
  }

  /** Returns the lowest level that has an entry. */
  int getLightestLevel() {
    return Long.numberOfTrailingZeros(occupiedLevels);
  }

  void addEntry(Entry<T> entry) {
    entriesByLevel.get(entry.level()).addLast(entry);
    occupiedLevels |= 1L << entry.level();
    size++;
  }

  /** Removes the oldest entry of the lowest level. */
  Entry<T> removeLightest() {
    return recordRemoval(entriesByLevel.get(getLightestLevel()).removeFirst());
  }

  /** Returns the newest entry of the highest level. */
  Entry<T> getHeaviest() {
    int level = Long.numberOfTrailingZeros(Long.highestOneBit(occupiedLevels));
    return entriesByLevel.get(level).getLast();
  }

  Entry<T> removeHeaviest() {
    return recordRemoval(entriesByLevel.get(getHeaviest().level()).removeLast());
  }

  void removeExpired(long nowNanos, Consumer<Entry<T>> consumer) {
    for (long levels = occupiedLevels; levels != 0; levels &= levels - 1) {
      Deque<Entry<T>> entries = entriesByLevel.get(Long.numberOfTrailingZeros(levels));
      while (!entries.isEmpty() && nowNanos - entries.getFirst().deadlineNanos() >= 0) {
        consumer.accept(recordRemoval(entries.removeFirst()));
      }
    }
  }

  private Entry<T> recordRemoval(Entry<T> entry) {
    if (entriesByLevel.get(entry.level()).isEmpty()) {
      occupiedLevels &= ~(1L << entry.level());
    }
    size--;
    return entry;
  }
}
