package dev.lantern.payments.shard;

import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.shard.MissingSegmentException;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongPredicate;

/**
 * The old records that the leader's commands have named since an expiry's first command. Such a
 * command can add a dispute, a void or an exception to a family that is already planned to expire.
 */
final class ExpiryConflicts {
  private final RecordDependencies dependencies;
  private final long endSequence;
  private final Set<Long> namedReferences = new HashSet<>();
  private boolean isIncomplete;

  ExpiryConflicts(AppliedState state, long endSequence) {
    this.dependencies = new RecordDependencies(state);
    this.endSequence = endSequence;
  }

  void recordProposal(ShardCommand command) {
    try {
      for (long reference : dependencies.listReferences(command)) {
        if (References.getSequence(reference) < endSequence) {
          namedReferences.add(reference);
        }
      }
    } catch (MissingSegmentException _) {
      isIncomplete = true;
    }
  }

  /** Returns whether a command may have named a reference that satisfies {@code isExpiring}. */
  boolean hasConflict(LongPredicate isExpiring) {
    return isIncomplete || namedReferences.stream().anyMatch(isExpiring::test);
  }
}
