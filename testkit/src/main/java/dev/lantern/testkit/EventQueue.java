package dev.lantern.testkit;

import java.util.BitSet;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Orders events by time, and then by insertion. Those of the next second are in a timing wheel,
 * whose buckets are short sorted lists, and later ones are in a heap.
 */
final class EventQueue {
  private static final int BUCKET_NANOS_LOG2 = 19;
  private static final int BUCKET_COUNT = 2048;
  private static final Comparator<Event> ORDER =
      (first, second) ->
          first.timeNanos == second.timeNanos
              ? Long.compare(first.sequence, second.sequence)
              : Long.compare(first.timeNanos, second.timeNanos);

  /** A task that is due at {@code timeNanos}. */
  static final class Event {
    final long timeNanos;
    final Runnable task;
    private final long sequence;
    private @Nullable Event next;

    private Event(long timeNanos, long sequence, Runnable task) {
      this.timeNanos = timeNanos;
      this.sequence = sequence;
      this.task = task;
    }
  }

  private final @Nullable Event[] firstEvents = new Event[BUCKET_COUNT];
  private final @Nullable Event[] lastEvents = new Event[BUCKET_COUNT];
  private final BitSet occupiedBuckets = new BitSet(BUCKET_COUNT);
  private final PriorityQueue<Event> distantEvents = new PriorityQueue<>(ORDER);

  /** Still in the wheel. Without it, many events for one time would each walk past the others. */
  private @Nullable Event newestEvent;

  private long removedTimeNanos;
  private long nextSequence;

  /** {@code timeNanos} must not be before the time of an event that was removed. */
  void addEvent(long timeNanos, Runnable task) {
    Event event = new Event(timeNanos, nextSequence++, task);
    if ((timeNanos >> BUCKET_NANOS_LOG2) - (removedTimeNanos >> BUCKET_NANOS_LOG2)
        >= BUCKET_COUNT) {
      distantEvents.add(event);
      return;
    }
    int bucket = getBucket(timeNanos);
    Event last = lastEvents[bucket];
    Event previous = last != null && last.timeNanos <= timeNanos ? last : null;
    if (previous == null && newestEvent != null && newestEvent.timeNanos == timeNanos) {
      previous = newestEvent;
    }
    newestEvent = event;
    Event next = previous == null ? firstEvents[bucket] : previous.next;
    while (next != null && next.timeNanos <= timeNanos) {
      previous = next;
      next = next.next;
    }
    event.next = next;
    if (previous == null) {
      firstEvents[bucket] = event;
      occupiedBuckets.set(bucket);
    } else {
      previous.next = event;
    }
    if (next == null) {
      lastEvents[bucket] = event;
    }
  }

  /** Removes the first event, or returns null if none is due by {@code deadlineNanos}. */
  @Nullable Event pollEvent(long deadlineNanos) {
    int bucket = occupiedBuckets.nextSetBit(getBucket(removedTimeNanos));
    bucket = bucket < 0 ? occupiedBuckets.nextSetBit(0) : bucket;
    Event near = bucket < 0 ? null : firstEvents[bucket];
    Event distant = distantEvents.peek();
    boolean isDistant = near == null || (distant != null && ORDER.compare(distant, near) < 0);
    Event event = isDistant ? distant : near;
    if (event == null || event.timeNanos > deadlineNanos) {
      return null;
    }
    removedTimeNanos = event.timeNanos;
    if (isDistant) {
      return distantEvents.remove();
    }
    if (event.equals(newestEvent)) {
      newestEvent = null;
    }
    firstEvents[bucket] = event.next;
    if (event.next == null) {
      lastEvents[bucket] = null;
      occupiedBuckets.clear(bucket);
    }
    // A link from a promoted event would keep its successors alive in young collections.
    event.next = null;
    return event;
  }

  private static int getBucket(long timeNanos) {
    return (int) (timeNanos >> BUCKET_NANOS_LOG2) & (BUCKET_COUNT - 1);
  }
}
