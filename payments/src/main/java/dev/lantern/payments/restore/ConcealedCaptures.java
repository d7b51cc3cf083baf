package dev.lantern.payments.restore;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ExceptionTable;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.shard.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the line of a payment that a gap search or a report shows as captured while its capture is
 * pending (S5). The lost history may have declined that capture and approved another, and the
 * search sees the line only once. It is kept as a closed exception, which opens if the pending
 * capture fails.
 */
public record ConcealedCaptures(
    SettlementTables tables, ShardState shard, ExceptionTable exceptions) {

  public ConcealedCaptures(SettlementTables tables) {
    this(tables, tables.getShardState(), tables.getExceptions());
  }

  /** Observes a {@code listing} whose line is not unrecorded. */
  public void recordListing(SettlementException listing) {
    AcquirerTransaction line = listing.getTransaction();
    if (!shard.hasFormat3()
        || line.getKind() != TransactionKind.TRANSACTION_KIND_CAPTURE
        || !tables.isOwnReference(line.getReference())) {
      return;
    }
    Operation payment = tables.findRecordedOperation(line.getReference());
    if (payment != null
        && payment.getDecision().getTransactionId() == line.getTransactionId()
        && tables.precedesGap(payment.getReference())
        && tables.hasPendingCapture(payment)
        && isReplaceable(tables.findUnrecordedException(payment))) {
      exceptions.raiseException(
          listing.toBuilder()
              .setKey(listing.getKey().toBuilder().setKind(ExceptionKind.UNRECORDED_TRANSACTION))
              .setRemedy(Remedy.RESOLVED)
              .setIsClosed(true));
    }
  }

  /** A line that was open when it was kept can settle afterwards. */
  private static boolean isReplaceable(@Nullable SettlementException existing) {
    return existing == null
        || (existing.getRemedy() == Remedy.RESOLVED && existing.getBatchId() == 0);
  }

  public void recordOutcome(Operation capture) {
    if (capture.getOutcome() != Outcome.APPROVED
        && shard.findOperation(capture.getPaymentReference()) instanceof Operation payment
        && tables.findUnrecordedException(payment) instanceof SettlementException listing
        && listing.getRemedy() == Remedy.RESOLVED) {
      exceptions.raiseException(listing.toBuilder().clearRemedy().clearIsClosed());
    }
  }
}
