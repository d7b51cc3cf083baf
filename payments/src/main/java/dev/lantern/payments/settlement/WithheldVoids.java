package dev.lantern.payments.settlement;

import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;

/**
 * Leaves to an operator the void of a payment that was open when journal entries were lost, and
 * that no inquiry decided. The lost history may have given its approval to the merchant (S5).
 */
record WithheldVoids(ShardSettlement settlement, ExceptionTable exceptions) {
  /** Observes {@code intent} before it is voided without an answer from its acquirer. */
  void recordUnprovenVoid(Operation intent) {
    if (settlement.getShardState().isFormatCurrent()
        && intent.getOutcome() == Outcome.PENDING
        && mayBeHeld(intent)) {
      exceptions.raiseException(
          SettlementException.newBuilder()
              .setKey(createKey(intent))
              .setTransaction(Transactions.toTransaction(intent)));
    }
  }

  /** Closing the exception without the action VOID leaves the payment at the acquirer for good. */
  boolean isWithheld(Operation operation) {
    if (operation.getOutcome() != Outcome.VOIDED || !mayBeHeld(operation)) {
      return false;
    }
    SettlementException exception = exceptions.findException(createKey(operation));
    return exception != null && exception.getRemedy() != Remedy.VOIDED;
  }

  private boolean mayBeHeld(Operation operation) {
    return Operations.isPayment(operation.getKind())
        && settlement.precedesGap(operation.getReference());
  }

  private static ExceptionKey createKey(Operation payment) {
    return Transactions.createKey(
        payment.getAcquirer(), ExceptionKind.VOID_WITHHELD, payment.getReference());
  }
}
