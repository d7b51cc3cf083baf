package dev.lantern.payments.relay;

import dev.lantern.payments.operation.References;
import org.agrona.collections.LongHashSet;

/**
 * The references that one relay loop has accepted or refused. Each can be claimed once (A2).
 *
 * <p>Old references are dropped to bound the memory. All references of a shard up to its highest
 * dropped one then count as claimed, so the guarantee depends on no clock.
 */
final class CallHistory {
  private final long[] highestDroppedByShard;
  private Generation current;
  private Generation previous;

  private static final class Generation {
    private final LongHashSet references = new LongHashSet();
    private final long[] highestByShard;

    private Generation(int shardCount) {
      highestByShard = new long[shardCount];
    }
  }

  CallHistory(int paymentShardCount) {
    highestDroppedByShard = new long[paymentShardCount + 1];
    current = new Generation(highestDroppedByShard.length);
    previous = new Generation(highestDroppedByShard.length);
  }

  /** Returns true if {@code reference} was provably never claimed before, and claims it. */
  boolean tryClaimReference(long reference) {
    int shard = References.getShard(reference);
    if (shard >= highestDroppedByShard.length
        || reference <= highestDroppedByShard[shard]
        || previous.references.contains(reference)
        || !current.references.add(reference)) {
      return false;
    }
    current.highestByShard[shard] = Math.max(current.highestByShard[shard], reference);
    return true;
  }

  /** Drops the references that were claimed before the previous call of this method. */
  void dropOldReferences() {
    Generation dropped = previous;
    for (int shard = 0; shard < highestDroppedByShard.length; shard++) {
      highestDroppedByShard[shard] =
          Math.max(highestDroppedByShard[shard], dropped.highestByShard[shard]);
    }
    dropped.references.clear();
    previous = current;
    current = dropped;
  }
}
