package dev.lantern.payments.settlement;

import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Disputes;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.RecordDisputes;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ExceptionActions;
import dev.lantern.payments.settlement.tables.SettlementTables;
import java.util.List;

/** Applies one shard's part of a dispute report. A notice without a charge becomes an exception. */
record DisputeRecorder(SettlementTables tables) {
  void recordDisputes(RecordDisputes command) {
    if (!tables
        .openBatches(command.getAcquirer())
        .advanceDisputeCursor(command.getCursor(), command.getNextCursor())) {
      return;
    }
    List<DisputeNotice> notices = command.getNoticesList();
    for (int index = 0; index < notices.size(); index++) {
      DisputeNotice notice = notices.get(index);
      boolean isSuperseded =
          notices.subList(index + 1, notices.size()).stream()
              .anyMatch(later -> later.getId().equals(notice.getId()) && Disputes.isClosing(later));
      recordNotice(command.getAcquirer(), notice, isSuperseded);
    }
  }

  /** Applies the notice of {@code exception}, and returns the refusal. */
  String resubmitNotice(SettlementException exception) {
    if (!tables
        .getShardState()
        .recordDispute(exception.getKey().getAcquirer(), exception.getDisputeNotice(), false)) {
      return "the ledger has no charge with its transaction id and currency that covers its amount";
    }
    tables.getExceptions().closeException(exception.getKey(), Remedy.RESUBMITTED);
    return ExceptionActions.NO_REFUSAL;
  }

  /**
   * An operator may have booked an unmatched dispute by hand, so until a resubmission its notices
   * only raise the exception again.
   */
  private void recordNotice(String acquirer, DisputeNotice notice, boolean isSuperseded) {
    ExceptionKey key =
        Transactions.createKey(
            acquirer, ExceptionKind.UNMATCHED_DISPUTE, TransactionIds.toNumber(notice.getId()));
    SettlementException existing = tables.getExceptions().findException(key);
    boolean isRecorded =
        (existing == null || existing.getRemedy() == Remedy.RESUBMITTED)
            && tables.getShardState().recordDispute(acquirer, notice, isSuperseded);
    if (!isRecorded
        && (existing == null
            || Disputes.changesStatus(existing.getDisputeNotice(), notice, isSuperseded))) {
      tables
          .getExceptions()
          .raiseException(
              SettlementException.newBuilder()
                  .setKey(key)
                  .setTransaction(notice.getCharge())
                  .setDisputeNotice(notice));
    }
  }
}
