package dev.lantern.payments.settlement.tables;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.resolution.proto.CaptureEntry;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Derives from the exceptions and the batches how much of a charge {@code acquirer} has collected
 * (S9). It reads no record, and depends only on replicated state.
 */
public record ChargeEvidence(SettlementTables tables, String acquirer) {
  /** The refund limit of a charge that no operator has marked as failed. */
  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** A summary from before format 5 has no flag, so only equal totals show a matched report. */
  public static boolean isReportMatched(SettledBatch batch) {
    return batch.getIsReportMatched()
        || Set.copyOf(batch.getReportedTotalsList())
            .equals(Set.copyOf(batch.getLedgerTotalsList()));
  }

  /** Returns whether {@code request} is a refund that must wait for the result of its charge. */
  public boolean blocksRefund(Operation request) {
    if (request.getKind() != OperationKind.REFUND) {
      return false;
    }
    if (tables.getCaptures().blocksRefund(request)) {
      return true;
    }

    long chargeId = request.getOriginalTransactionId();
    long limit = findRefundLimit(request);
    if (limit != NO_LIMIT && !tables.getShardState().hasFormat5()) {
      // A replica of format 4 would not decline the refund.
      return true;
    }
    if (findException(ExceptionKind.AMOUNT_MISMATCH, chargeId)
            instanceof SettlementException mismatch
        && !mismatch.getIsClosed()
        && (mismatch.getWithholdsFunds()
            || getListedAmount(mismatch, request) < request.getAmount())) {
      return true;
    }
    return limit == NO_LIMIT
        && findException(ExceptionKind.MISSING_FROM_REPORT, chargeId)
            instanceof SettlementException missing
        && (!missing.getIsClosed() || isAwaitingReport(missing));
  }

  /** Returns the totals of the oldest unsettled batch's sales whose captures are queued. */
  public List<BatchTotal> sumQueuedSales() {
    ShardBatches batches = tables.getBatches(acquirer);
    RunningTotals totals = new RunningTotals();
    tables.getCaptures().getEntries(acquirer).stream()
        .map(CaptureEntry::getSale)
        .filter(sale -> batches.findLatestBatchId(sale) == batches.getOldestBatchId())
        .forEach(totals::addTransaction);
    return totals.toList();
  }

  /** Returns whether a final report has listed {@code sale}, whose capture is unconfirmed. */
  public boolean isSaleListed(AcquirerTransaction sale) {
    ShardBatches batches = tables.getBatches(acquirer);
    long batchId = batches.findLatestBatchId(sale);
    SettlementException missing =
        findException(ExceptionKind.MISSING_FROM_REPORT, sale.getTransactionId());

    return (missing == null || wasResubmittedBefore(missing, batchId))
        ? hasMatchedReport(batches, batchId)
        : missing.getRemedy() == Remedy.SETTLED_IN_OTHER_BATCH;
  }

  /**
   * Returns the amount that a report has listed of the charge of {@code refund}, if an operator has
   * marked that charge as failed, and otherwise {@link #NO_LIMIT}.
   */
  public long findRefundLimit(Operation refund) {
    long chargeId = refund.getOriginalTransactionId();
    SettlementException mismatch = findException(ExceptionKind.AMOUNT_MISMATCH, chargeId);
    if (!isMarkedFailed(mismatch)
        && !isMarkedFailed(findException(ExceptionKind.MISSING_FROM_REPORT, chargeId))
        && !hasFailedCapture(chargeId)) {
      return NO_LIMIT;
    }

    SettlementException listing =
        mismatch != null ? mismatch : findException(ExceptionKind.UNEXPECTED_IN_REPORT, chargeId);
    return listing == null ? 0 : getListedAmount(listing, refund);
  }

  /**
   * Returns the MISSING_FROM_REPORT that {@code sale}, whose capture is unconfirmed, needs for its
   * latest batch. Returns null if a report or an exception accounts for it in that batch.
   */
  public @Nullable SettlementException describeUnprovenSale(AcquirerTransaction sale) {
    ShardBatches batches = tables.getBatches(acquirer);
    long id = sale.getTransactionId();
    long batchId = batches.findLatestBatchId(sale);
    SettlementException missing = findException(ExceptionKind.MISSING_FROM_REPORT, id);

    if ((missing != null && !wasResubmittedBefore(missing, batchId))
        || findException(ExceptionKind.UNEXPECTED_IN_REPORT, id) != null
        || findException(ExceptionKind.AMOUNT_MISMATCH, id) != null
        || hasMatchedReport(batches, batchId)) {
      return null;
    }
    return createException(ExceptionKind.MISSING_FROM_REPORT, batchId, sale);
  }

  /**
   * Returns the AMOUNT_MISMATCH that the charge with {@code transactionId} lacks, if it has settled
   * outside its batch with another amount or currency.
   */
  public @Nullable SettlementException describeAmountMismatch(long transactionId) {
    SettlementException missing = findException(ExceptionKind.MISSING_FROM_REPORT, transactionId);
    SettlementException listing = findException(ExceptionKind.UNEXPECTED_IN_REPORT, transactionId);
    if (missing == null
        || listing == null
        || missing.getRemedy() != Remedy.SETTLED_IN_OTHER_BATCH
        || findException(ExceptionKind.AMOUNT_MISMATCH, transactionId) != null) {
      return null;
    }

    AcquirerTransaction charge = missing.getTransaction();
    AcquirerTransaction line = listing.getTransaction();
    boolean isEqual =
        line.getAmount() == charge.getAmount() && line.getCurrency().equals(charge.getCurrency());
    return isEqual || Transactions.isRefund(charge)
        ? null
        : createException(ExceptionKind.AMOUNT_MISMATCH, listing.getBatchId(), line);
  }

  /** Returns whether {@code exception} has moved its line out of a batch before {@code batchId}. */
  public static boolean wasResubmittedBefore(SettlementException exception, long batchId) {
    return exception.getKey().getKind() == ExceptionKind.MISSING_FROM_REPORT
        && exception.getRemedy() == Remedy.RESUBMITTED
        && exception.getBatchId() < batchId;
  }

  /** Returns whether an operator has ended the attempts of a capture as failed. */
  public static boolean isFailedCapture(SettlementException exception) {
    return exception.getKey().getKind() == ExceptionKind.CAPTURE_REFUSED
        && isMarkedFailed(exception);
  }

  private static boolean hasMatchedReport(ShardBatches batches, long batchId) {
    return batchId < batches.getOldestBatchId()
        && batches.listSettledBatches(batchId, 1).stream()
            .allMatch(ChargeEvidence::isReportMatched);
  }

  /** A resubmission proves nothing. After an automatic one at a host, the capture decides. */
  private boolean isAwaitingReport(SettlementException missing) {
    return (missing.getIsResubmittedByOperator() || !tables.getProfiles().isHostCapture(acquirer))
        && tables.getBatches(acquirer).isResubmissionPending(missing.getTransaction());
  }

  /** A report that lists the sale, or a later decision, overrules the failure. */
  private boolean hasFailedCapture(long saleId) {
    SettlementException refusal = findException(ExceptionKind.CAPTURE_REFUSED, saleId);
    if (refusal == null || !isFailedCapture(refusal)) {
      return false;
    }

    SettlementException missing = findException(ExceptionKind.MISSING_FROM_REPORT, saleId);
    return describeUnprovenSale(refusal.getTransaction()) != null
        || (missing != null && missing.getRemedy() == Remedy.NO_REMEDY);
  }

  private static boolean isMarkedFailed(@Nullable SettlementException exception) {
    return exception != null && exception.getRemedy() == Remedy.MARKED_FAILED;
  }

  private static long getListedAmount(SettlementException listing, Operation refund) {
    AcquirerTransaction line = listing.getTransaction();
    return line.getCurrency().equals(refund.getCurrency()) ? line.getAmount() : 0;
  }

  private @Nullable SettlementException findException(ExceptionKind kind, long transactionId) {
    return tables
        .getExceptions()
        .findException(Transactions.createKey(acquirer, kind, transactionId));
  }

  private SettlementException createException(
      ExceptionKind kind, long batchId, AcquirerTransaction line) {
    return SettlementException.newBuilder()
        .setKey(Transactions.createKey(acquirer, kind, line.getTransactionId()))
        .setBatchId(batchId)
        .setTransaction(line)
        .build();
  }
}
