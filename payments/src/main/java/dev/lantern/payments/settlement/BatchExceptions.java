package dev.lantern.payments.settlement;

import dev.lantern.payments.batch.RefusedBatches;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ChargeEvidence;
import dev.lantern.payments.settlement.tables.ExceptionTable;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.payments.shard.ShardState;

/** Keeps the exceptions about a whole batch open for as long as that batch is stuck (S6). */
record BatchExceptions(ShardState shard, ExceptionTable exceptions) {
  /**
   * The search of a gap can resume, so the status of one batch can be missing more than once. So
   * can a resubmitted line.
   */
  void recordException(SettlementException exception) {
    SettlementException existing = exceptions.findException(exception.getKey());
    if (existing != null
        && ((exception.getKey().getKind() == ExceptionKind.STATUS_MISSING
                && existing.getRemedy() == Remedy.RESOLVED)
            || (shard.hasFormat5()
                && ChargeEvidence.wasResubmittedBefore(existing, exception.getBatchId())))) {
      exceptions.raiseException(exception.toBuilder());
    } else {
      exceptions.recordException(exception);
    }
  }

  /** Observes {@code step} after {@code batches} has applied it. */
  void recordStep(BatchCommand step, ShardBatches batches) {
    if (step.hasMarkSubmitted() || step.hasSettle()) {
      exceptions.closeException(
          RefusedBatches.createExceptionKey(step.getAcquirer(), step.getBatchId()),
          batches.captureState().getIsSkipped() ? Remedy.RESUBMITTED : Remedy.RESOLVED);
      resolveException(step, ExceptionKind.DIGEST_MISMATCH, step.getBatchId());
    }
    if (step.hasSettle()) {
      resolveException(step, ExceptionKind.REPORT_MISSING, step.getBatchId());
      resolveException(step, ExceptionKind.STATUS_MISSING, step.getBatchId());
    } else if (step.hasSearchedGap()) {
      resolveException(step, ExceptionKind.STATUS_MISSING, batches.getOldestBatchId());
    } else if (step.hasRemoveUnconfirmedId()) {
      resolveException(step, ExceptionKind.CLOSE_UNCONFIRMED, step.getRemoveUnconfirmedId());
    } else if (step.hasAddUnconfirmedId()
        && shard.getShard() == Transactions.HOME_SHARD
        && batches.isCloseUnconfirmed(step.getAddUnconfirmedId())) {
      raiseUnconfirmedClose(step.getAcquirer(), step.getAddUnconfirmedId());
    }
  }

  /** An operator's approval does not cover a close that was sent afterwards. */
  private void raiseUnconfirmedClose(String acquirer, long batchId) {
    ExceptionKey key = Transactions.createKey(acquirer, ExceptionKind.CLOSE_UNCONFIRMED, batchId);
    SettlementException existing = exceptions.findException(key);
    if (existing == null || existing.getIsClosed()) {
      exceptions.raiseException(SettlementException.newBuilder().setKey(key).setBatchId(batchId));
    }
  }

  private void resolveException(BatchCommand step, ExceptionKind kind, long batchId) {
    exceptions.closeException(
        Transactions.createKey(step.getAcquirer(), kind, batchId), Remedy.RESOLVED);
  }
}
