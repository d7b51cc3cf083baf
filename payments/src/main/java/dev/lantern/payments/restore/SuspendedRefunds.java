package dev.lantern.payments.restore;

import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ExceptionActions;
import dev.lantern.payments.settlement.tables.ExceptionTable;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.shard.OpenOperation;
import dev.lantern.payments.shard.ShardState;
import java.util.List;
import java.util.stream.Stream;

/**
 * Leaves to an operator whether a refund that was pending at a journal gap is sent again (S5).
 * Rejected attempts leave no trace at an acquirer, so only the merchant knows whether it failed.
 */
public record SuspendedRefunds(
    SettlementTables tables, ShardState shard, ExceptionTable exceptions) {

  public SuspendedRefunds(SettlementTables tables) {
    this(tables, tables.getShardState(), tables.getExceptions());
  }

  public void suspendPendingRefunds() {
    listPendingOperations(shard, OperationKind.REFUND)
        .forEach(refund -> raiseException(ExceptionKind.REFUND_SUSPENDED, refund));
  }

  /** Returns the merchants' deferred and open operations of {@code kind}, without attempts. */
  static List<Operation> listPendingOperations(ShardState shard, OperationKind kind) {
    return Stream.concat(
            shard.getDeferredOperations().getOperations().stream(),
            shard.getOpenOperations().stream().map(OpenOperation::getIntent))
        .filter(pending -> pending.getKind() == kind && !Attempts.hasParent(pending))
        .toList();
  }

  /** Returns whether the refund of {@code attempt} awaits an operator. */
  public boolean isSuspended(Operation attempt) {
    SettlementException exception =
        exceptions.findException(
            Transactions.createKey(
                attempt.getAcquirer(),
                ExceptionKind.REFUND_SUSPENDED,
                attempt.getParentReference()));
    return exception != null && !exception.getIsClosed();
  }

  /** Observes the final {@code outcome} of the merchant's {@code refund}, which precedes a gap. */
  public void recordOutcome(Operation refund, Outcome outcome) {
    exceptions.closeException(createKey(ExceptionKind.REFUND_SUSPENDED, refund), Remedy.RESOLVED);
    // The lost history may have told the merchant that the voided attempt succeeded.
    if (outcome != Outcome.APPROVED && refund.getDeferral().getVoidedCount() > 0) {
      raiseException(ExceptionKind.REFUND_UNRESOLVED, refund);
    }
  }

  /** Declines the refund of the open exception with {@code key}, and returns the refusal. */
  public String declineRefund(ExceptionKey key) {
    Operation refund = shard.getDeferredOperations().findOperation(key.getSubject());
    if (refund == null
        || refund.getDeferral().getOpenReference() != 0
        || tables.getVoids().hasUnconfirmedVoid(refund)) {
      return "an attempt may still be paid: repeat when its void is confirmed";
    }
    exceptions.closeException(key, Remedy.MARKED_FAILED);
    shard.declineRefund(refund);
    exceptions.closeException(
        createKey(ExceptionKind.REFUND_UNRESOLVED, refund), Remedy.MARKED_FAILED);
    return ExceptionActions.NO_REFUSAL;
  }

  private void raiseException(ExceptionKind kind, Operation refund) {
    exceptions.raiseException(
        SettlementException.newBuilder()
            .setKey(createKey(kind, refund))
            .setTransaction(Transactions.toTransaction(refund)));
  }

  private static ExceptionKey createKey(ExceptionKind kind, Operation refund) {
    return Transactions.createKey(refund.getAcquirer(), kind, refund.getReference());
  }
}
