package dev.lantern.payments.settlement;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.shard.ShardState;

/**
 * Keeps the line of a payment that the gap search finds captured while its capture is pending (S5).
 * The lost history may have declined that capture and approved another, and the search sees the
 * line only once. It is kept as a closed exception, which opens if the pending capture fails.
 */
record ConcealedCaptures(ShardSettlement settlement, ShardState shard, ExceptionTable exceptions) {
  /** Observes a {@code listing} that agrees with the ledger and has no exception yet. */
  void recordListing(SettlementException listing) {
    AcquirerTransaction line = listing.getTransaction();
    if (!shard.hasFormat3()
        || listing.getBatchId() != 0
        || line.getKind() != TransactionKind.TRANSACTION_KIND_CAPTURE
        || !settlement.isOwnReference(line.getReference())) {
      return;
    }
    Operation payment = settlement.findRecordedOperation(line.getReference());
    if (payment != null
        && payment.getDecision().getTransactionId() == line.getTransactionId()
        && settlement.hasPendingCapture(payment)) {
      exceptions.raiseException(listing.toBuilder().setRemedy(Remedy.RESOLVED).setIsClosed(true));
    }
  }

  void recordOutcome(Operation capture) {
    if (capture.getOutcome() != Outcome.APPROVED
        && shard.findOperation(capture.getPaymentReference()) instanceof Operation payment
        && settlement.findUnrecordedException(payment) instanceof SettlementException listing
        && listing.getRemedy() == Remedy.RESOLVED) {
      exceptions.raiseException(listing.toBuilder().clearRemedy().clearIsClosed());
    }
  }
}
