package dev.lantern.store.erasure;

import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.ErasureMark;
import dev.lantern.payments.proto.ErasureMarks;
import dev.lantern.payments.proto.RedactedCustomers;
import java.util.HashMap;
import java.util.Map;

/** Caches what one inspection has read from the shards. */
final class ShardFacts {
  private static final int MAX_CACHED_RANGE_COUNT = 256;

  private record MarkRange(int shard, long firstSequence) {}

  private final Inspection.MarkSource source;
  private final Map<MarkRange, ErasureMarks> marksByRange = new HashMap<>();
  private final Map<Integer, Map<Long, Long>> redactionTimesByShard = new HashMap<>();

  ShardFacts(Inspection.MarkSource source) {
    this.source = source;
  }

  ErasureMark getMark(long reference) {
    return getRange(reference)
        .getMarksBySequenceOrDefault(
            References.getSequence(reference), ErasureMark.getDefaultInstance());
  }

  /** Returns the customer to which the card is bound, or 0. */
  long getCardOwner(long reference) {
    return getRange(reference).getOwnersBySequenceOrDefault(References.getSequence(reference), 0);
  }

  /** Returns when the redaction of the customer reached {@code shard}, or 0. */
  long getCustomerRedactedAtMs(int shard, long customerReference) {
    return customerReference == 0
        ? 0
        : redactionTimesByShard
            .computeIfAbsent(shard, this::readRedactionTimes)
            .getOrDefault(customerReference, 0L);
  }

  private Map<Long, Long> readRedactionTimes(int shard) {
    Map<Long, Long> timesMsByCustomer = new HashMap<>();
    long firstReference = 0;
    do {
      RedactedCustomers page = source.readRedactedCustomers(shard, firstReference);
      timesMsByCustomer.putAll(page.getTimesMsByReferenceMap());
      firstReference = page.getNextReference();
    } while (firstReference != 0);
    return timesMsByCustomer;
  }

  private ErasureMarks getRange(long reference) {
    long sequence = References.getSequence(reference);
    if (marksByRange.size() == MAX_CACHED_RANGE_COUNT) {
      marksByRange.clear();
    }
    return marksByRange.computeIfAbsent(
        new MarkRange(
            References.getShard(reference), sequence - sequence % Inspection.MARK_RANGE_LENGTH),
        range -> source.readMarks(range.shard(), range.firstSequence()));
  }
}
