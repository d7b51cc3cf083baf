package dev.lantern.payments.ledger;

import dev.lantern.payments.account.FundsSource;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PayoutCut;
import dev.lantern.replication.storage.ShardStorage;

/**
 * One shard's cuts (S9). A cut fixes which postings a run covers, so each merchant's covered total
 * never changes while the run reads it, and the cut itself writes to no account.
 *
 * <p>The batch id of an available {@link FundsSource} is the id of the last run before its funds.
 */
public final class PayoutCuts {
  private final ShardStorage storage;
  private PayoutCut lastCut = PayoutCut.getDefaultInstance();

  PayoutCuts(ShardStorage storage, int lastRunId) {
    this.storage = storage;
    if (lastRunId != 0) {
      lastCut = getCut(lastRunId);
    }
  }

  /** Returns the last cut, or the default instance before the first. */
  public PayoutCut getLastCut() {
    return lastCut;
  }

  public int getLastRunId() {
    return lastCut.getRun().getId();
  }

  /** Returns the cut of {@code runId}, or else the default instance, which covers nothing. */
  public PayoutCut getCut(int runId) {
    byte[] value = storage.findEntry(LedgerKeys.PAYOUT_CUT.createKey(runId));
    return value == null
        ? PayoutCut.getDefaultInstance()
        : Records.parseValue(PayoutCut.getDefaultInstance(), value);
  }

  /** Closes the last run, if that has {@code runId}. */
  public void closeRun(int runId) {
    if (runId != 0 && runId == getLastRunId()) {
      putCut(lastCut.toBuilder().setIsClosed(true).build());
    }
  }

  /** Marks the last run as published, if that has {@code runId}. */
  public void markPublished(int runId) {
    if (runId != 0 && runId == getLastRunId()) {
      putCut(lastCut.toBuilder().setIsPublished(true).build());
    }
  }

  /** Returns whether {@code cut} covers {@code posted}, which is an approval or has a posting. */
  public boolean coversOperation(PayoutCut cut, Operation posted) {
    return Operations.getDecidedAtMs(posted) <= cut.getTimeMs()
        && (posted.hasPosting()
            || coversBatch(
                cut, posted.getAcquirer(), getFundsBatchId(posted, posted.getBatchId())));
  }

  void putCut(PayoutCut cut) {
    lastCut = cut;
    storage.putEntry(LedgerKeys.PAYOUT_CUT.createKey(getLastRunId()), cut.toByteArray());
  }

  /** Returns whether the last cut covers the funds that an account holds under {@code source}. */
  boolean coversSource(FundsSource source) {
    return source.isAvailable()
        ? source.batchId() < getLastRunId()
        : coversBatch(lastCut, source.acquirer(), source.batchId());
  }

  /** Returns the source of funds that become available now. */
  FundsSource getOpenSource(String currency) {
    return new FundsSource(currency, "", getLastRunId());
  }

  /**
   * Returns the one of a currency's two available sources that takes the settled {@code source}.
   */
  FundsSource getMergedSource(FundsSource source) {
    return new FundsSource(source.currency(), "", getLastRunId() - (coversSource(source) ? 1 : 0));
  }

  /** Returns the batch to which a resubmission last moved the funds, or {@code defaultBatchId}. */
  long getFundsBatchId(Operation approval, long defaultBatchId) {
    long batchId =
        LedgerKeys.readNumber(storage, LedgerKeys.RESUBMISSION.createKey(approval.getReference()));
    return batchId == 0 ? defaultBatchId : batchId;
  }

  void putFundsBatchId(Operation approval, long batchId) {
    LedgerKeys.writeNumber(
        storage, LedgerKeys.RESUBMISSION.createKey(approval.getReference()), batchId);
  }

  private static boolean coversBatch(PayoutCut cut, String acquirer, long batchId) {
    return batchId <= cut.getLastSettledBatchIdsOrDefault(acquirer, -1);
  }
}
