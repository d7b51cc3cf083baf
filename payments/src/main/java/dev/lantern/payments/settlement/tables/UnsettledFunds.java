package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.shard.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a charge's funds pending while an exception says that its acquirer has not paid them in
 * full, so that no payout run covers them (S9).
 */
record UnsettledFunds(ShardState shard) {
  /** Withholds or releases the funds of {@code exception}, which is about to be stored. */
  void updateFunds(SettlementException.Builder exception) {
    ExceptionKind kind = exception.getKey().getKind();
    if (!shard.hasFormat4()
        || (kind != ExceptionKind.MISSING_FROM_REPORT && kind != ExceptionKind.AMOUNT_MISMATCH)
        || exception.getIsClosed() != exception.getWithholdsFunds()) {
      return;
    }
    AcquirerTransaction line = exception.getTransaction();
    Operation charge = findApproval(line);
    if (charge == null || Operations.isRefund(charge.getKind())) {
      return;
    }
    if (exception.getIsClosed()) {
      exception.clearWithholdsFunds();
      if (shard.getLedger().releaseFunds(charge) && exception.getRemedy() == Remedy.MARKED_FAILED) {
        reverseCharge(charge, line);
      }
    } else if (kind == ExceptionKind.MISSING_FROM_REPORT) {
      exception.setWithholdsFunds(shard.getLedger().withholdFunds(charge, exception.getBatchId()));
    } else if (line.getAmount() < charge.getAmount()
        || !line.getCurrency().equals(charge.getCurrency())) {
      exception.setWithholdsFunds(shard.getLedger().withholdFunds(charge, charge.getBatchId()));
    }
  }

  /** Returns the approval that posted {@code line}. A capture's line names its authorization. */
  @Nullable Operation findApproval(AcquirerTransaction line) {
    Operation operation = shard.findOperation(line.getReference());
    if (operation != null
        && operation.getKind() == OperationKind.AUTHORIZATION
        && !Transactions.isRefund(line)) {
      operation = shard.findOperation(shard.getCaptureReference(operation));
    }
    return operation != null && Operations.isPosted(operation) ? operation : null;
  }

  /** The merchant gets nothing for a charge that was never collected, and pays no fee. */
  private void reverseCharge(Operation charge, AcquirerTransaction line) {
    shard.createPosting(
        charge.getMerchant(),
        charge.getCurrency(),
        Posting.newBuilder()
            .setType(Posting.Type.ADJUSTMENT)
            .setAmount(-BalanceChanges.computeNetAmount(charge))
            .setSourceId(References.formatId("ch_", line.getReference()))
            .setReason("The acquirer did not settle the charge"));
  }
}
