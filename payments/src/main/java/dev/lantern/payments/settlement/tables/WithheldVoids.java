package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.shard.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Leaves to an operator the outcome of a payment that was open when journal entries were lost, and
 * that no inquiry decided. The lost history may have given its approval to the merchant (S5), so it
 * stays pending: a failure would be final (P2).
 */
public record WithheldVoids(SettlementTables tables, ExceptionTable exceptions) {

  public WithheldVoids(SettlementTables tables) {
    this(tables, tables.getExceptions());
  }

  /**
   * Defers {@code intent}, which would otherwise be voided without an answer from its acquirer, if
   * a merchant may hold it. Returns whether it did.
   */
  public boolean withholdVoid(Operation intent) {
    ShardState shard = tables.getShardState();
    if (!shard.hasFormat2()
        || intent.getOutcome() != Outcome.PENDING
        || intent.hasDeferral()
        || !mayBeHeld(intent)) {
      return false;
    }
    exceptions.raiseException(
        SettlementException.newBuilder()
            .setKey(createKey(intent))
            .setTransaction(Transactions.toTransaction(intent)));
    shard.deferPayment(intent);
    return true;
  }

  /** Closing the exception without the action VOID leaves the payment at the acquirer for good. */
  public boolean isWithheld(Operation operation) {
    if ((operation.getOutcome() != Outcome.VOIDED && !operation.hasDeferral())
        || !mayBeHeld(operation)) {
      return false;
    }
    SettlementException exception = exceptions.findException(createKey(operation));
    return exception != null && exception.getRemedy() != Remedy.VOIDED;
  }

  /** Notes which transaction an adoption takes: of several, the one that a merchant has used. */
  public void recordListing(String acquirer, AcquirerTransaction line) {
    SettlementException exception =
        exceptions.findException(
            Transactions.createKey(acquirer, ExceptionKind.VOID_WITHHELD, line.getReference()));
    if (exception != null
        && (exception.getListedTransactionId() == 0
            || line.getIsSettled()
            || line.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE)) {
      exceptions.putException(
          exception.toBuilder().setListedTransactionId(line.getTransactionId()));
    }
  }

  /** Returns the pending payment that the exception with {@code key} withholds, or null. */
  public @Nullable Operation findPayment(ExceptionKey key) {
    return key.getKind() == ExceptionKind.VOID_WITHHELD && exceptions.findException(key) != null
        ? tables.getShardState().getDeferredOperations().findOperation(key.getSubject())
        : null;
  }

  /** Closes the exception and fails its payment, which is voided only for the remedy VOIDED. */
  public void failPayment(Operation payment, Remedy remedy) {
    exceptions.closeException(createKey(payment), remedy);
    tables.getShardState().failPayment(payment);
  }

  public void recordAdoption(Operation payment) {
    exceptions.closeException(createKey(payment), Remedy.ADOPTED);
  }

  private boolean mayBeHeld(Operation operation) {
    return Operations.isPayment(operation.getKind())
        && tables.precedesGap(operation.getReference());
  }

  private static ExceptionKey createKey(Operation payment) {
    return Transactions.createKey(
        payment.getAcquirer(), ExceptionKind.VOID_WITHHELD, payment.getReference());
  }
}
