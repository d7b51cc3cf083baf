package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.shard.ShardState;

/** Derives the verdict on an acquirer's transaction from the applied state. */
public record TransactionChecker(SettlementTables tables, ShardState shard) {

  public TransactionChecker(SettlementTables tables) {
    this(tables, tables.getShardState());
  }

  public Verdict checkTransaction(
      String acquirer, AcquirerTransaction transaction, boolean hasFormat2) {
    long reference = transaction.getReference();
    Operation operation = tables.isOwnReference(reference) ? shard.findOperation(reference) : null;
    if (operation == null
        || operation.getKind() == OperationKind.TOMBSTONE
        || new WithheldVoids(tables).isWithheld(operation)) {
      return Verdict.UNKNOWN_REFERENCE;
    }
    if (hasFormat2 && !operation.getAcquirer().equals(acquirer)) {
      return Verdict.OTHER_ACQUIRER;
    }
    // The ledger captures only what it adopted, so a lost history gave any other to a merchant.
    boolean mayBeLostCapture =
        transaction.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE
            && (shard.hasFormat3()
                ? tables.isKnownToLostHistory(reference)
                : tables.precedesGap(reference));
    if (operation.getOutcome() == Outcome.PENDING && !operation.hasDeferral()) {
      // The search for the gap sees this line only once, so it cannot wait for the decision.
      return mayBeLostCapture && operation.getKind() == OperationKind.AUTHORIZATION
          ? Verdict.UNRECORDED_CAPTURE
          : Verdict.UNDECIDED;
    }
    if (operation.getOutcome() == Outcome.APPROVED
        && (operation.getDecision().getTransactionId() == transaction.getTransactionId()
            || isCapturedDuplicate(operation, transaction))
        && operation.getAcquirer().equals(acquirer)) {
      return checkApproval(operation, transaction, hasFormat2);
    }
    if (mayBeLostCapture) {
      return Verdict.UNKNOWN_REFERENCE;
    }
    return isInOldestBatch(acquirer, reference) ? Verdict.STRAY : Verdict.LATER_STRAY;
  }

  /** Returns whether an operator has adopted {@code line} as the capture of {@code payment}. */
  private boolean isCapturedDuplicate(Operation payment, AcquirerTransaction line) {
    return line.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE
        && payment.getKind() == OperationKind.AUTHORIZATION
        && shard.getChargeTransactionId(payment) == line.getTransactionId();
  }

  private Verdict checkApproval(
      Operation approval, AcquirerTransaction transaction, boolean hasFormat2) {
    if (!approval.getCurrency().equals(transaction.getCurrency())) {
      return Verdict.WRONG_AMOUNT;
    }
    if (transaction.getKind() != TransactionKind.TRANSACTION_KIND_CAPTURE) {
      return approval.getAmount() == transaction.getAmount()
          ? Verdict.CONFIRMED
          : Verdict.WRONG_AMOUNT;
    }
    if (approval.getIsCapturedSeparately() && approval.getAmount() != transaction.getAmount()) {
      return Verdict.WRONG_AMOUNT;
    }
    long captureReference =
        approval.getIsCapturedSeparately()
            ? approval.getReference()
            : shard.getCaptureReference(approval);
    if (hasFormat2 && captureReference == 0) {
      return Verdict.UNRECORDED_CAPTURE;
    }
    // A capture may be partial. The match of the final report compares its amount.
    return isInOldestBatch(approval.getAcquirer(), captureReference)
        ? Verdict.CONFIRMED
        : Verdict.CAPTURED_LATER;
  }

  private boolean isInOldestBatch(String acquirer, long reference) {
    ShardBatches batches = tables.getBatches(acquirer);
    return batches.getBatchId(reference) == batches.getOldestBatchId();
  }
}
