package dev.lantern.payments.shard;

import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.TableKeys;
import dev.lantern.payments.proto.EventLogImage;
import dev.lantern.payments.proto.EventPage;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;

/**
 * The sequence numbers of a shard's events in the order of their decisions, at about two bytes
 * each. A consumer needs only a position, and an operation that stays in doubt delays nothing.
 */
final class EventLog {
  private static final int PAGE_SIZE = 1_024;

  private final ShardStorage storage;
  private final EventPage.Builder tail;
  private long eventCount;
  private long lastSequence;

  EventLog(ShardStorage storage, EventLogImage image) {
    this.storage = storage;
    this.tail = image.getTail().toBuilder();
    this.eventCount = image.getEventCount();
    this.lastSequence = tail.getSequenceDeltasList().stream().mapToLong(Long::longValue).sum();
  }

  long getEventCount() {
    return eventCount;
  }

  void appendEvent(long sequence) {
    tail.addSequenceDeltas(sequence - lastSequence);
    lastSequence = sequence;
    if (++eventCount % PAGE_SIZE == 0) {
      long pageNumber = eventCount / PAGE_SIZE - 1;
      storage.putDeferrableEntry(
          TableKeys.EVENT_PAGE.createKey(pageNumber), tail.build().toByteArray());
      tail.clear();
      lastSequence = 0;
    }
  }

  /** Returns up to {@code limit} sequence numbers from {@code position}, within one page. */
  List<Long> readSequences(long position, int limit) {
    List<Long> sequences = new ArrayList<>();
    if (position >= eventCount) {
      return sequences;
    }
    byte[] value = storage.findEntry(TableKeys.EVENT_PAGE.createKey(position / PAGE_SIZE));
    EventPage page =
        value == null ? tail.build() : Records.parseValue(EventPage.getDefaultInstance(), value);
    long sequence = 0;
    for (int index = 0; index < page.getSequenceDeltasCount(); index++) {
      sequence += page.getSequenceDeltas(index);
      if (index >= position % PAGE_SIZE && sequences.size() < limit) {
        sequences.add(sequence);
      }
    }
    return sequences;
  }

  EventLogImage captureImage() {
    return EventLogImage.newBuilder().setEventCount(eventCount).setTail(tail).build();
  }
}
