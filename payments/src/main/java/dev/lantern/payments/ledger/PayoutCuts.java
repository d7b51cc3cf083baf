package dev.lantern.payments.ledger;

import dev.lantern.payments.account.FundsSource;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PayoutCut;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * One shard's cuts (S9). A cut fixes which postings a run covers, so each merchant's covered total
 * never changes while the run reads it, and the cut itself writes to no account.
 *
 * <p>The batch id of an available {@link FundsSource} is the id of the last run before its funds.
 */
public final class PayoutCuts {
  /** Holds the funds that an acquirer has not paid. It never settles. */
  static final long WITHHELD_BATCH_ID = Long.MAX_VALUE;

  /** Stands for funds that were withheld, and became available at a time of their own. */
  static final long RELEASED_BATCH_ID = Long.MAX_VALUE - 1;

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
            || coversFunds(cut, posted, getFundsBatchId(posted, posted.getBatchId())));
  }

  /** Returns the references of the approvals whose funds are withheld. */
  public List<Long> listWithheldReferences() {
    List<Long> references = new ArrayList<>();
    scanWithheldApprovals(key -> references.add(LedgerKeys.getSecondNumber(key)));
    return references;
  }

  /** Returns the creation time of the oldest approval whose funds are withheld, or the default. */
  long findFirstWithheldAtMs(long defaultMs) {
    long[] timeMs = {defaultMs};
    scanWithheldApprovals(key -> {
      timeMs[0] = LedgerKeys.readNumber(storage, key);
      return false;
    });
    return timeMs[0];
  }

  /** Returns whether {@code cut} covers the funds that {@code approval} has in {@code batchId}. */
  boolean coversFunds(PayoutCut cut, Operation approval, long batchId) {
    return batchId == RELEASED_BATCH_ID
        ? readSettlementTimeMs(approval, batchId) <= cut.getTimeMs()
        : coversBatch(cut, approval.getAcquirer(), batchId);
  }

  /** Returns when the funds that {@code approval} has in {@code batchId} became available, or 0. */
  long readSettlementTimeMs(Operation approval, long batchId) {
    return LedgerKeys.readNumber(storage, createSettlementTimeKey(approval, batchId));
  }

  void recordRelease(Operation approval, long timeMs) {
    putFundsBatchId(approval, RELEASED_BATCH_ID);
    LedgerKeys.writeNumber(storage, createSettlementTimeKey(approval, RELEASED_BATCH_ID), timeMs);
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

  /** Returns the batch to which the funds were last moved, or {@code defaultBatchId}. */
  long getFundsBatchId(Operation approval, long defaultBatchId) {
    long batchId =
        LedgerKeys.readNumber(storage, LedgerKeys.RESUBMISSION.createKey(approval.getReference()));
    return batchId == 0 ? defaultBatchId : batchId;
  }

  void putFundsBatchId(Operation approval, long batchId) {
    byte[] withheldKey =
        LedgerKeys.WITHHELD_APPROVAL.createKey(
            "", approval.getCreatedAtMs(), approval.getReference());
    if (batchId == WITHHELD_BATCH_ID) {
      LedgerKeys.writeNumber(storage, withheldKey, approval.getCreatedAtMs());
    } else if (getFundsBatchId(approval, 0) == WITHHELD_BATCH_ID) {
      storage.deleteEntry(withheldKey);
    }
    LedgerKeys.writeNumber(
        storage, LedgerKeys.RESUBMISSION.createKey(approval.getReference()), batchId);
  }

  /** Passes their keys to {@code visitor}, oldest first, while it returns true. */
  private void scanWithheldApprovals(Predicate<byte[]> visitor) {
    storage.scanEntries(
        LedgerKeys.WITHHELD_APPROVAL.createKey(0),
        LedgerKeys.WITHHELD_APPROVAL.createKey(Long.MAX_VALUE),
        false,
        (key, _) -> visitor.test(key));
  }

  private static byte[] createSettlementTimeKey(Operation approval, long batchId) {
    return LedgerKeys.SETTLEMENT_TIME.createKey(
        approval.getAcquirer(),
        batchId,
        batchId == RELEASED_BATCH_ID ? approval.getReference() : 0);
  }

  private static boolean coversBatch(PayoutCut cut, String acquirer, long batchId) {
    return batchId <= cut.getLastSettledBatchIdsOrDefault(acquirer, -1);
  }
}
