package dev.lantern.payments.restore;

import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ExceptionTable;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.shard.ShardState;

/**
 * Leaves to an operator whether a capture that was pending at a journal gap is sent again (S5).
 * Rejections decline it without a trace, so only the merchant knows its result.
 */
public record SuspendedCaptures(ShardState shard, ExceptionTable exceptions) {

  public SuspendedCaptures(SettlementTables tables) {
    this(tables.getShardState(), tables.getExceptions());
  }

  public void suspendPendingCaptures() {
    for (Operation capture : SuspendedRefunds.listPendingOperations(shard, OperationKind.CAPTURE)) {
      if (shard.hasFormat4() || isSuspendedInFormat3(capture.getDeferral())) {
        exceptions.raiseException(
            SettlementException.newBuilder()
                .setKey(createKey(capture, capture.getReference()))
                .setTransaction(Transactions.toTransaction(capture)));
      }
    }
  }

  private static boolean isSuspendedInFormat3(Deferral deferral) {
    return deferral.getFailedReferencesCount() > 0 && !deferral.getIsInDoubt();
  }

  /** Returns whether {@code attempt} belongs to a capture that awaits an operator. */
  public boolean isSuspended(Operation attempt) {
    long reference = Attempts.getAcquirerReference(attempt);
    // A new capture has no reference yet.
    return attempt.getKind() == OperationKind.CAPTURE
        && reference != 0
        && exceptions.findException(createKey(attempt, reference))
            instanceof SettlementException exception
        && !exception.getIsClosed();
  }

  public void recordOutcome(Operation capture) {
    exceptions.closeException(createKey(capture, capture.getReference()), Remedy.RESOLVED);
  }

  /** Declines the capture of the open exception with {@code key}, also if an attempt is open. */
  public void declineCapture(ExceptionKey key) {
    exceptions.closeException(key, Remedy.MARKED_FAILED);
    shard.decideCapture(key.getSubject(), /* isApproved= */ false);
    exceptions.closeException(
        key.toBuilder().setKind(ExceptionKind.CAPTURE_UNRESOLVED).build(), Remedy.MARKED_FAILED);
  }

  private static ExceptionKey createKey(Operation operation, long captureReference) {
    return Transactions.createKey(
        operation.getAcquirer(), ExceptionKind.CAPTURE_SUSPENDED, captureReference);
  }
}
