package dev.lantern.common.fairness;

import java.util.NavigableSet;
import java.util.TreeSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Start-time fair queueing with a burst allowance. A key stands for a merchant or a client.
 *
 * <p>Each key has a virtual clock, which advances by the cost of its items. Items leave in the
 * order of their start times, and the queue's <em>virtual time</em> is the latest start time that
 * has left. It advances at the max-min fair rate, so no rate is estimated. A key that uses less
 * falls behind it by up to the burst, and its items precede those of every backlogged key. The
 * items of one key leave in the order of their arrival.
 */
public final class FairQueue<T> {
  /** A queued item. An entry that has left the queue no longer refers to its item. */
  public static final class Entry<T> implements Comparable<Entry<T>> {
    private final long key;
    private final long startTime;
    private final long endTime;
    private final long number;
    private @Nullable T item;

    private Entry(long key, long startTime, long cost, long number, T item) {
      this.key = key;
      this.startTime = startTime;
      this.endTime = startTime + cost;
      this.number = number;
      this.item = item;
    }

    public long getKey() {
      return key;
    }

    /** Returns the item, or null if it has left the queue. */
    public @Nullable T getItem() {
      return item;
    }

    @Override
    public int compareTo(Entry<T> other) {
      int order = Long.compare(startTime, other.startTime);
      return order != 0 ? order : Long.compare(number, other.number);
    }
  }

  private static final long NO_CLOCK = Long.MIN_VALUE;
  private static final int MIN_PURGE_KEY_COUNT = 1_024;

  /** Bounds the memory when a client invents keys. Further keys keep their whole burst. */
  private static final int MAX_KEY_COUNT = 1 << 17;

  private final long burstCost;
  private final NavigableSet<Entry<T>> entries = new TreeSet<>();
  private Long2LongHashMap clocksByKey = new Long2LongHashMap(NO_CLOCK);
  private int purgeKeyCount = MIN_PURGE_KEY_COUNT;
  private long virtualTime;
  private long entryCount;

  /** {@code burstCost} is what a key may use at once beyond the fair rate. */
  public FairQueue(long burstCost) {
    this.burstCost = burstCost;
  }

  public int getSize() {
    return entries.size();
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** Returns the start time that a new item of {@code key} would get. */
  public long getClock(long key) {
    return Math.max(clocksByKey.get(key), virtualTime - burstCost);
  }

  /** Returns the start time of the next item. The queue must not be empty. */
  public long getFirstStartTime() {
    return entries.getFirst().startTime;
  }

  /** Returns the cost by which {@code key} exceeds its share. It is negative within the share. */
  public long getExcess(long key) {
    return getClock(key) - virtualTime;
  }

  /** Charges {@code key} for work that did not wait in the queue. */
  public void chargeKey(long key, long cost) {
    setClock(key, getClock(key) + cost);
  }

  public Entry<T> addItem(long key, long cost, T item) {
    Entry<T> entry = new Entry<>(key, getClock(key), cost, entryCount++, item);
    entries.add(entry);
    setClock(key, entry.endTime);
    return entry;
  }

  /** Returns whether the next item precedes those of every backlogged key. */
  public boolean hasItemWithinShare() {
    return !entries.isEmpty() && getFirstStartTime() < virtualTime;
  }

  /** Returns the newest entry of the key with the largest excess. The queue must not be empty. */
  public Entry<T> getLast() {
    return entries.getLast();
  }

  /** Removes the item to serve next. The queue must not be empty. */
  public T removeFirst() {
    Entry<T> entry = entries.removeFirst();
    virtualTime = Math.max(virtualTime, entry.startTime);
    return takeItem(entry);
  }

  /** Removes the item of {@link #getLast} unserved, and refunds its cost. */
  public T removeLast() {
    Entry<T> entry = entries.removeLast();
    setClock(entry.key, entry.startTime);
    return takeItem(entry);
  }

  /** Removes a queued {@code entry} unserved. A refund would reorder its key's later items. */
  public T removeEntry(Entry<T> entry) {
    entries.remove(entry);
    return takeItem(entry);
  }

  /**
   * Removes the oldest queued {@code entry} of a key unserved. If it is also the newest, the key no
   * longer pays for the items that were not served.
   */
  public T expireEntry(Entry<T> entry) {
    if (entry.endTime == getClock(entry.key)) {
      setClock(entry.key, Math.min(entry.startTime, virtualTime));
    }
    return removeEntry(entry);
  }

  /** Restores every key's burst if the queue is empty. Call it when contention has ended. */
  public void forgetUsage() {
    if (entries.isEmpty() && !clocksByKey.isEmpty()) {
      clocksByKey = new Long2LongHashMap(NO_CLOCK);
      purgeKeyCount = MIN_PURGE_KEY_COUNT;
    }
  }

  private void setClock(long key, long clock) {
    clocksByKey.put(key, clock);
    if (clocksByKey.size() >= purgeKeyCount) {
      purgeClocks();
    }
  }

  /** Drops the clocks that say nothing. At the limit, the lightest keys' are dropped too. */
  private void purgeClocks() {
    long minClock = virtualTime - burstCost;
    if (clocksByKey.size() >= MAX_KEY_COUNT) {
      long[] clocks = clocksByKey.values().stream().mapToLong(Long::longValue).sorted().toArray();
      minClock = Math.max(minClock, clocks[clocks.length / 2]);
    }
    long threshold = minClock;
    Long2LongHashMap retainedClocks = new Long2LongHashMap(NO_CLOCK);
    clocksByKey.forEachLong((key, clock) -> {
      if (clock > threshold) {
        retainedClocks.put(key, clock);
      }
    });
    clocksByKey = retainedClocks;
    purgeKeyCount = Math.clamp(2L * clocksByKey.size(), MIN_PURGE_KEY_COUNT, MAX_KEY_COUNT);
  }

  private T takeItem(Entry<T> entry) {
    T item = entry.item;
    if (item == null) {
      throw new IllegalStateException("The entry of key=" + entry.key + " has left the queue");
    }
    entry.item = null;
    return item;
  }
}
