package dev.lantern.payments.closing;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.ListExceptions;
import dev.lantern.payments.settlement.tables.ChargeEvidence;
import java.util.List;
import java.util.function.Consumer;

/**
 * Finds whether a batch without a final report has closed with other charges than the ledger's
 * (S9). A queued or failed capture explains a difference, because its sale is withheld separately.
 */
final class ClosedTotalsCheck {
  private final AcquirerSession session;
  private final ShardRequests shards;
  private final long batchId;

  /** The ledger's totals, less the host's and those of the unconfirmed captures found so far. */
  private final RunningTotals difference = new RunningTotals();

  ClosedTotalsCheck(AcquirerSession session, long batchId) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.batchId = batchId;
  }

  /** Tells {@code onResult} whether the totals have an unexplained difference. Call it once. */
  void checkTotals(Consumer<Boolean> onResult) {
    if (!new CutoffSchedule(session.getProfile()).isHostCapture()) {
      readMismatch(onResult);
      return;
    }
    BatchInquiry.tryInquiry(
        session,
        batchId,
        inquiry -> {
          if (inquiry.isClosed()) {
            shards.readStatusesWithQueuedTotals(
                progress -> compareTotals(progress, inquiry.totals(), onResult));
          } else {
            readMismatch(onResult);
          }
        });
  }

  private void readMismatch(Consumer<Boolean> onResult) {
    shards.readBatchException(
        ExceptionKind.TOTALS_MISMATCH, batchId, mismatch -> onResult.accept(mismatch.hasKey()));
  }

  private void compareTotals(
      BatchProgress progress, List<BatchTotal> hostTotals, Consumer<Boolean> onResult) {
    difference.addTotals(progress.getTotals());
    difference.subtractTotals(hostTotals);
    if (!hasDifference()) {
      onResult.accept(false);
      return;
    }

    difference.subtractTotals(progress.getQueuedTotals());
    shards.runScans(
        shards.getShards(),
        (shard, onDone) -> subtractFailedCaptures(shard, ByteString.EMPTY, onDone),
        () -> onResult.accept(hasDifference()));
  }

  private void subtractFailedCaptures(int shard, ByteString cursor, Runnable onDone) {
    session.callShard(
        shard,
        ListExceptions.newBuilder().setCursor(cursor).setWithClosed(true).build(),
        ExceptionPage.getDefaultInstance(),
        page -> {
          page.getExceptionsList().stream()
              .filter(ChargeEvidence::isFailedCapture)
              .filter(
                  exception -> exception.getKey().getAcquirer().equals(session.getProfile().name()))
              .filter(exception -> exception.getBatchId() == batchId)
              .forEach(exception -> difference.addTransaction(exception.getTransaction(), -1));
          if (page.getNextCursor().isEmpty()) {
            onDone.run();
          } else {
            subtractFailedCaptures(shard, page.getNextCursor(), onDone);
          }
        });
  }

  private boolean hasDifference() {
    return difference.toList().stream()
        .anyMatch(total -> total.getChargeCount() != 0 || total.getChargeAmount() != 0);
  }
}
