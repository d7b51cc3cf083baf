package dev.lantern.common.collections;

import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Work in flight, by a number that increases with each addition. Iterates oldest first.
 *
 * <p>Neighbouring keys share an array, so an entry costs no allocation and at most one cache miss.
 * A {@code LinkedHashMap} costs two objects and about five misses (journal/throughput.md).
 */
public final class SequenceMap<V> {
  private static final int SLOT_BITS = 6;
  private static final int SLOT_COUNT = 1 << SLOT_BITS;

  /** The entries whose keys differ only in the slot bits. A page in the list is never empty. */
  private static final class Page {
    private final @Nullable Object[] values = new Object[SLOT_COUNT];
    private long usedSlots;
    private Page previous = this;
    private Page next = this;
  }

  private final Long2ObjectHashMap<Page> pagesByNumber = new Long2ObjectHashMap<>();
  private final Page sentinel = new Page();
  private long lastKey;
  private int size;

  public int size() {
    return size;
  }

  /** Adds {@code value} under a key that follows every key in the map. */
  public void add(long key, V value) {
    if (size > 0 && key - lastKey <= 0) {
      throw new IllegalArgumentException("key=" + key + " does not follow lastKey=" + lastKey);
    }
    lastKey = key;
    Page page = pagesByNumber.get(key >>> SLOT_BITS);
    if (page == null) {
      page = new Page();
      page.previous = sentinel.previous;
      page.next = sentinel;
      sentinel.previous.next = page;
      sentinel.previous = page;
      pagesByNumber.put(key >>> SLOT_BITS, page);
    }
    page.values[getSlot(key)] = value;
    page.usedSlots |= 1L << getSlot(key);
    size++;
  }

  public @Nullable V get(long key) {
    Page page = pagesByNumber.get(key >>> SLOT_BITS);
    return page == null ? null : getValue(page, getSlot(key));
  }

  /** Returns the value that was removed, if any. */
  public @Nullable V remove(long key) {
    Page page = pagesByNumber.get(key >>> SLOT_BITS);
    V value = page == null ? null : getValue(page, getSlot(key));
    if (page == null || value == null) {
      return null;
    }
    page.values[getSlot(key)] = null;
    page.usedSlots &= ~(1L << getSlot(key));
    size--;
    if (page.usedSlots == 0) {
      page.previous.next = page.next;
      page.next.previous = page.previous;
      pagesByNumber.remove(key >>> SLOT_BITS);
    }
    return value;
  }

  /** Returns a read-only view. The map must not change during an iteration. */
  public Collection<V> values() {
    return new AbstractCollection<>() {
      @Override
      public int size() {
        return size;
      }

      @Override
      public Iterator<V> iterator() {
        return new ValueIterator();
      }
    };
  }

  private static int getSlot(long key) {
    return (int) (key & (SLOT_COUNT - 1));
  }

  @SuppressWarnings("unchecked")
  private @Nullable V getValue(Page page, int slot) {
    return (V) page.values[slot];
  }

  private final class ValueIterator implements Iterator<V> {
    private Page page = sentinel.next;
    private long remainingSlots = page.usedSlots;

    @Override
    public boolean hasNext() {
      return remainingSlots != 0;
    }

    @Override
    public V next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      V value = getValue(page, Long.numberOfTrailingZeros(remainingSlots));
      remainingSlots &= remainingSlots - 1;
      if (remainingSlots == 0) {
        page = page.next;
        remainingSlots = page.usedSlots;
      }
      return Objects.requireNonNull(value, "The map changed during the iteration");
    }
  }
}
