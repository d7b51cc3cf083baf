package dev.lantern.payments.restore;

import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.shard.SettlementState.LostCapture;

/** Tells which requests may concern what a gap in the journal has lost (S5). */
public record LostHistory(SettlementTables tables) {
  public LostCapture findLostCapture(Operation payment) {
    if (tables.getGaps().getGaps().isEmpty()) {
      return LostCapture.NONE;
    }
    boolean precedesGap = tables.precedesGap(payment.getReference());
    if (payment.getOutcome() == Outcome.PENDING) {
      return precedesGap ? LostCapture.POSSIBLE : LostCapture.NONE;
    }
    String acquirer = payment.getAcquirer();
    // The capture of an authorization from the gap itself can be found after its adoption (P5).
    SettlementException exception = tables.findUnrecordedException(payment);
    if (exception != null && !exception.getIsClosed()) {
      return LostCapture.FOUND;
    }
    return precedesGap && tables.hasUnsearchedGap(acquirer)
        ? LostCapture.POSSIBLE
        : LostCapture.NONE;
  }

  public boolean mayBeLost(long reference, boolean isHeld) {
    if (!tables.getGaps().reachesFirstGap(References.getSequence(reference))
        || tables.findRecordedOperation(reference) != null) {
      return false;
    }
    return isHeld
        || new SearchProgress(tables).isSearching()
        || !tables.getExceptions().loadUnrecordedTransactions().findExceptions(reference).isEmpty();
  }

  public boolean mayLackTransactions(boolean isHeld) {
    return isHeld
        || new SearchProgress(tables).isSearching()
        || !tables.getExceptions().loadUnrecordedTransactions().isEmpty();
  }

  public boolean mayRepeatLostOperation(Operation request) {
    if (tables.getGaps().getGaps().isEmpty() || Attempts.hasParent(request)) {
      return false;
    }
    if (Operations.isPayment(request.getKind())) {
      return tables
          .getExceptions()
          .loadUnrecordedTransactions()
          .mayBeRepeatedBy(request, tables.getProfiles().hasSeparateCaptures());
    }
    if (request.getKind() == OperationKind.CAPTURE) {
      Operation payment = tables.getShardState().findOperation(request.getPaymentReference());
      return payment != null
          && (findLostCapture(payment) != LostCapture.NONE
              || tables
                  .getExceptions()
                  .loadUnrecordedTransactions()
                  .hasCapture(payment.getReference()));
    }
    return request.getKind() == OperationKind.REFUND
        && new PreGapRefunds(tables).mayConflictWithLostRefund(request)
        && tables.isKnownToLostHistory(request.getPaymentReference());
  }
}
