package dev.lantern.simulation.acquirer;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The reversals of a {@link ModelAcquirer}. */
final class ModelReversals {
  final Set<Long> blockedReferences = new HashSet<>();
  final Set<Long> irreversibleIds = new HashSet<>();
  boolean hidesReversalResult;
  boolean hidesResultById;
  private final AcquirerProfile profile;
  private final List<ModelTransaction> transactions;

  ModelReversals(AcquirerProfile profile, List<ModelTransaction> transactions) {
    this.profile = profile;
    this.transactions = transactions;
  }

  Status handleReversal(ReverseCall call, long nowMs) {
    if (irreversibleIds.contains(call.getTransactionId()) || call.getOperation().getAmount() == 0) {
      return Status.REJECTED;
    }
    if (call.getRemainingAmount() > 0) {
      return getTransaction(call.getTransactionId()).releaseRemainder(call.getRemainingAmount());
    }
    if (call.getTransactionId() != 0) {
      Status status = reverseTransactions(List.of(getTransaction(call.getTransactionId())));
      return hidesResultById ? Status.ACCEPTED : status;
    }
    if (profile.recovery().reversalKey() == AcquirerProfile.ReversalKey.TRANSACTION_ID) {
      return Status.REJECTED;
    }
    Status status = reverseByReference(call.getOperation().getReference(), nowMs);
    return hidesReversalResult ? Status.ACCEPTED : status;
  }

  private Status reverseByReference(long reference, long nowMs) {
    List<ModelTransaction> originals =
        transactions.stream().filter(t -> t.operation.getReference() == reference).toList();
    if (originals.isEmpty()) {
      if (profile.recovery().earlyReversalBlocksOriginal()) {
        blockedReferences.add(reference);
      }
      return Status.UNMATCHED;
    }
    long ageMs = nowMs - originals.getFirst().receivedAtMs;
    return ageMs < profile.recovery().minReversalAgeMs()
        ? Status.TOO_EARLY
        : reverseTransactions(originals);
  }

  private static Status reverseTransactions(List<ModelTransaction> originals) {
    originals.stream().filter(t -> !t.isSettled()).forEach(t -> t.isReversed = true);
    boolean isTooLate = originals.stream().anyMatch(ModelTransaction::isSettled);
    return isTooLate ? Status.ALREADY_SETTLED : Status.MATCHED;
  }

  private ModelTransaction getTransaction(long id) {
    return transactions.get(Math.toIntExact(id - 1));
  }
}
