package dev.lantern.payments.settlement.tables;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.account.FundsSource;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.RunningDigest;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.VoidQueue;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.GapRange;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.ShardTotals;
import dev.lantern.payments.shard.OpenOperation;
import dev.lantern.payments.shard.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One shard's replicated batches at one acquirer (S2).
 *
 * <pre>
 * OPEN -> DRAINING -> SUBMITTED -> SETTLED
 * </pre>
 *
 * <p>A drain fixes the batch's range of sequence numbers and opens the next batch. The shard's part
 * is closed, and can never change again, once no operation in that range is open.
 */
public final class ShardBatches {
  private final ShardState shard;
  private final VoidQueue voids;
  private final String acquirer;
  private final BatchState.Builder state;
  private final BatchPages pages;
  private RunningDigest digest;
  private RunningDigest nextDigest;

  ShardBatches(ShardState shard, VoidQueue voids, BatchState state) {
    this.shard = shard;
    this.voids = voids;
    this.acquirer = state.getAcquirer();
    this.state = state.toBuilder();
    this.pages = new BatchPages(shard, acquirer);
    this.digest = new RunningDigest(state.getDigest());
    this.nextDigest = new RunningDigest(state.getNextDigest());
  }

  public BatchState captureState() {
    return state.setDigest(digest.toDigest()).setNextDigest(nextDigest.toDigest()).build();
  }

  public List<Long> getSearchedGapEnds() {
    return state.getSearchedGapEndsList();
  }

  /** Returns the id of the oldest batch that has not settled. */
  public long getOldestBatchId() {
    return state.getBatchId();
  }

  public BatchStage getStage() {
    return state.getStage();
  }

  /** Returns the batch that new operations join. */
  long getOpenBatchId() {
    return state.getStage() == BatchStage.OPEN ? state.getBatchId() : state.getBatchId() + 1;
  }

  public boolean isRecovered() {
    return state.getIsRecovered();
  }

  boolean areCapturesPostponed() {
    return state.getAreCapturesPostponed();
  }

  public boolean hasUnconfirmedClose() {
    return state.getUnconfirmedIdsCount() > 0;
  }

  public boolean isCloseUnconfirmed(long batchId) {
    return state.getUnconfirmedIdsList().contains(batchId);
  }

  /** Returns whether the report of a batch before the oldest has listed {@code line}. */
  public boolean hasSettledEarlier(AcquirerTransaction line) {
    return pages.hasSettledEarlier(line, state.getBatchId());
  }

  /** Counts one more automatic refund, and returns false if the batch allows none. */
  public boolean reserveAutomaticRefund(int refundLimit) {
    if (state.getIsRecovered() || state.getAutomaticRefundCount() >= refundLimit) {
      return false;
    }
    state.setAutomaticRefundCount(state.getAutomaticRefundCount() + 1);
    return true;
  }

  /** A lost history may have taken a close in progress further, and refunded its strays. */
  public void recordJournalGap() {
    if (state.getStage() != BatchStage.OPEN) {
      state.setIsRecovered(true);
    }
  }

  /** Returns the unsettled batch that the operation with {@code reference} is counted in. */
  public long getBatchId(long reference) {
    boolean isOldest =
        state.getStage() == BatchStage.OPEN
            || References.getSequence(reference) < state.getEndSequence();
    return isOldest ? state.getBatchId() : state.getBatchId() + 1;
  }

  /** Returns the latest batch, settled or not, that lists the approved {@code sale}. */
  long findLatestBatchId(AcquirerTransaction sale) {
    long sequence = References.getSequence(sale.getReference());
    long firstUnsettledId = getBatchId(sale.getReference());
    long batchId = getOpenBatchId();

    while (batchId > 1
        && !pages.hasAddedLine(batchId, sale)
        && (batchId > firstUnsettledId || sequence < getFirstSequence(batchId))) {
      batchId--;
    }
    return batchId;
  }

  private long getFirstSequence(long batchId) {
    return batchId < state.getBatchId()
        ? getSettledBatch(batchId).getFirstSequence()
        : state.getFirstSequence();
  }

  public void recordApproval(Operation operation) {
    addToDigest(operation.getBatchId(), Transactions.toTransaction(operation));
  }

  /**
   * Stores {@code request} as an approval in {@code batchId}, and returns false if it is invalid.
   */
  public boolean adoptApproval(Operation.Builder request, long batchId, AcquirerTransaction line) {
    request
        .setAcquirer(acquirer)
        .setBatchId(Operations.isSettleable(request.getKind()) ? batchId : 0);
    Operation approval =
        shard.adoptOperation(request.build(), line.getTransactionId(), line.getTransactionText());
    if (approval != null && Operations.isPosted(approval)) {
      listAdoptedApproval(approval);
    }
    return approval != null;
  }

  /**
   * The batch's range of sequence numbers may not cover {@code approval}, or its part may have been
   * uploaded without it.
   */
  private void listAdoptedApproval(Operation approval) {
    long batchId = approval.getBatchId();
    long sequence = References.getSequence(approval.getReference());
    boolean isInRange =
        !shard.hasFormat4()
            && sequence >= state.getFirstSequence()
            && getBatchId(approval.getReference()) == batchId;
    if (batchId < state.getBatchId()) {
      SettledBatch batch = getSettledBatch(batchId);
      isInRange = sequence >= batch.getFirstSequence() && sequence < batch.getEndSequence();
      shard.getLedger().postSettlement(acquirer, batchId);
      correctTotals(batchId, Transactions.toTransaction(approval), 1);
    }
    if (!isInRange) {
      pages.addLine(batchId, Transactions.toTransaction(approval), approval);
    }
  }

  /** Moves {@code line}, which {@code previousBatchId} did not settle, into the open batch. */
  public void resubmitLine(AcquirerTransaction line, long previousBatchId) {
    Operation owner = Objects.requireNonNull(shard.findOperation(line.getReference()));
    long batchId = getOpenBatchId();
    pages.removeLine(previousBatchId, line);
    correctTotals(previousBatchId, line, -1);
    pages.addLine(batchId, line, owner);
    addToDigest(batchId, line);
    shard
        .getLedger()
        .postResubmission(
            Objects.requireNonNullElse(new UnsettledFunds(shard).findApproval(line), owner),
            Transactions.getSignedAmount(line),
            previousBatchId,
            new FundsSource(line.getCurrency(), acquirer, batchId));
  }

  /**
   * Moves {@code line} from the oldest batch to the earlier {@code settledBatchId}, if it is a
   * refund that was adopted after that batch had paid it. The postings of both have the same
   * effect.
   */
  public void moveAdoptedRefund(AcquirerTransaction line, long settledBatchId) {
    Operation attempt = shard.findOperation(line.getReference());
    long batchId = state.getBatchId();
    if (shard.hasFormat3()
        && settledBatchId < batchId
        && attempt != null
        && attempt.getDecision().getAdoptedReference() != 0
        && attempt.getBatchId() == batchId) {
      pages.removeLine(batchId, line);
      correctTotals(batchId, line, -1);
      pages.addLine(settledBatchId, line, attempt);
      correctTotals(settledBatchId, line, 1);
    }
  }

  /** Adds {@code line} {@code count} times to the corrections of the batch's ledger totals. */
  private void correctTotals(long batchId, AcquirerTransaction line, int count) {
    if (!shard.hasFormat3()) {
      return;
    }
    RunningTotals totals = new RunningTotals();
    totals.addTransaction(line, count);
    if (batchId < state.getBatchId()) {
      SettledBatch.Builder batch = getSettledBatch(batchId).toBuilder();
      totals.addTotals(batch.getLedgerCorrectionsList());
      putSettledBatch(
          batchId, batch.clearLedgerCorrections().addAllLedgerCorrections(totals.toList()));
    } else {
      totals.addTotals(state.getLedgerCorrectionsList());
      state.clearLedgerCorrections().addAllLedgerCorrections(totals.toList());
    }
  }

  /** Returns the time of the first batch's first operation until that batch drains, or else 0. */
  public long findFirstOperationTimeMs() {
    long[] timeMs = {0};
    if (state.getDrainedAtMs() == 0) {
      shard
          .getStorage()
          .scanRecords(
              state.getFirstSequence(),
              (_, record) -> {
                timeMs[0] = Records.parseOperation(record).getCreatedAtMs();
                return false;
              });
    }
    return timeMs[0];
  }

  /** Returns the draining batch's operations that have no outcome. */
  public List<Operation> findOpenIntents() {
    return shard.getOpenOperations().stream()
        .map(OpenOperation::getIntent)
        .takeWhile(intent -> References.getSequence(intent.getReference()) < state.getEndSequence())
        .filter(intent -> intent.getAcquirer().equals(acquirer))
        .toList();
  }

  /**
   * Returns false, and has no effect, if the shard lacks an earlier page or already has a later
   * one. Both can follow a restore.
   */
  public boolean advanceDisputeCursor(long cursor, long nextCursor) {
    long endCursor = Math.max(cursor, nextCursor);
    if (cursor > state.getDisputeCursor() || endCursor < state.getDisputeCursor()) {
      return false;
    }
    state.setDisputeCursor(endCursor);
    return true;
  }

  public void requestClose(long batchId) {
    state.setRequestedBatchId(Math.max(state.getRequestedBatchId(), batchId));
  }

  public void applyCommand(BatchCommand command, Consumer<Operation> voider) {
    if (command.hasRequestClose()) {
      requestClose(command.getBatchId());
      return;
    }
    if (command.hasSearchedGap()) {
      recordSearchedGap(command.getSearchedGap());
      return;
    }
    if (command.hasRemoveUnconfirmedId()) {
      List<Long> remainingIds = new ArrayList<>(state.getUnconfirmedIdsList());
      remainingIds.removeIf(batchId -> batchId == command.getRemoveUnconfirmedId());
      state.clearUnconfirmedIds().addAllUnconfirmedIds(remainingIds);
      return;
    }
    if (command.hasRecordFence()) {
      if (!state.getFencedIdsList().contains(command.getBatchId())) {
        state.addFencedIds(command.getBatchId());
      }
      return;
    }
    if (command.hasRecordShardTotals()) {
      recordShardTotals(command.getBatchId(), command.getRecordShardTotals());
      return;
    }
    if (command.getBatchId() != state.getBatchId()) {
      return;
    }
    BatchStage stage = state.getStage();
    if (command.hasMarkRecovered()) {
      state.setIsRecovered(true);
    } else if (command.hasMarkSkipped()) {
      state.setIsRecovered(true).setIsSkipped(true);
    } else if (command.hasAnnounceClose()) {
      state.clearIsCloseUnsent();
    } else if (command.hasDrain() && stage == BatchStage.OPEN) {
      startDrain(command.getDrain());
    } else if (command.hasRecordUpload() && stage == BatchStage.OPEN) {
      state.setUpload(command.getRecordUpload());
    } else if (stage == BatchStage.DRAINING) {
      applyDrainingStep(command, voider);
    } else if (command.hasSettle() && stage == BatchStage.SUBMITTED) {
      settleBatch(command.getSettle());
    }
  }

  private void applyDrainingStep(BatchCommand command, Consumer<Operation> voider) {
    if (command.hasVoidOpenOperations()) {
      findOpenIntents().forEach(voider);
      if (command.getPostponesCaptures() && shard.hasFormat4()) {
        state.setAreCapturesPostponed(true);
      }
    } else if (command.hasMarkSubmitted()) {
      state.setStage(BatchStage.SUBMITTED);
    } else if (command.hasRecordPartialClose()) {
      state.setPartialClose(command.getRecordPartialClose());
    } else if (command.hasAddUnconfirmedId()
        && !isCloseUnconfirmed(command.getAddUnconfirmedId())) {
      state.addUnconfirmedIds(command.getAddUnconfirmedId());
    }
  }

  /** Returns up to {@code limit} settled batches from {@code maxBatchId} downward. */
  public List<SettledBatch> listSettledBatches(long maxBatchId, int limit) {
    List<SettledBatch> batches = new ArrayList<>();
    long batchId = Math.min(maxBatchId, state.getBatchId() - 1);
    for (; batchId >= 1 && batches.size() < limit; batchId--) {
      batches.add(getSettledBatch(batchId));
    }
    return batches;
  }

  /** Returns a page of a batch, or null if this replica has not closed that batch. */
  public @Nullable BatchPage readPage(ReadBatchPage request) {
    long batchId = request.getBatchId();
    if (request.getIsEarly()) {
      return batchId == state.getBatchId() && state.getStage() == BatchStage.OPEN
          ? pages.scanRecords(request, state.getFirstSequence(), findFirstOpenSequence(), false)
          : BatchPage.getDefaultInstance();
    }
    if (batchId >= 1 && batchId < state.getBatchId()) {
      SettledBatch batch = getSettledBatch(batchId);
      return pages.readPage(
          request,
          batch.getFirstSequence(),
          batch.getEndSequence(),
          !request.getWithRemovedLines());
    }
    boolean isClosed =
        batchId == state.getBatchId()
            && state.getStage() != BatchStage.OPEN
            && findOpenIntents().isEmpty();
    if (!isClosed) {
      return null;
    }
    return state.getHasAddedLinesLast()
        ? pages.readRecordsFirst(request, state.getFirstSequence(), state.getEndSequence())
        : pages.readPage(request, state.getFirstSequence(), state.getEndSequence(), false);
  }

  private long findFirstOpenSequence() {
    return shard.getOpenOperations().stream()
        .map(OpenOperation::getIntent)
        .filter(intent -> intent.getAcquirer().equals(acquirer))
        .mapToLong(intent -> References.getSequence(intent.getReference()))
        .findFirst()
        .orElse(shard.getNextSequence());
  }

  /** Returns whether {@code line} was resubmitted into a batch that has not settled. */
  public boolean isResubmissionPending(AcquirerTransaction line) {
    return pages.hasAddedLine(state.getBatchId(), line)
        || pages.hasAddedLine(state.getBatchId() + 1, line);
  }

  private void recordShardTotals(long batchId, ShardTotals totals) {
    for (SettledBatch batch : listSettledBatches(batchId, 1)) {
      if (batch.getBatchId() == batchId && !batch.hasShardTotals()) {
        putSettledBatch(batchId, batch.toBuilder().setShardTotals(totals));
      }
    }
  }

  private void recordSearchedGap(GapRange range) {
    int index = range.getGapIndex();
    while (state.getSearchedGapEndsCount() <= index) {
      state.addSearchedGapEnds(0);
    }
    state.setSearchedGapEnds(
        index, Math.max(state.getSearchedGapEnds(index), range.getEndSequence()));
  }

  /** A batch that has settled has no digest. */
  private void addToDigest(long batchId, AcquirerTransaction line) {
    if (batchId >= state.getBatchId()) {
      (batchId == state.getBatchId() ? digest : nextDigest).addTransaction(line);
    }
  }

  private void startDrain(BatchCommand.Drain drain) {
    state
        .setStage(BatchStage.DRAINING)
        .setIsCloseUnsent(shard.hasFormat3() && shard.getShard() == Transactions.HOME_SHARD)
        .setEndSequence(shard.getNextSequence())
        .setHasAddedLinesLast(shard.hasFormat4())
        .setDrainedAtMs(drain.getDrainedAtMs())
        .setCutoffAtMs(drain.getCutoffAtMs());
    voids.repeatWatchedEntries(acquirer);
  }

  private void settleBatch(SettledBatch summary) {
    long batchId = state.getBatchId();
    SettledBatch.Builder batch = summary.toBuilder();
    if (shard.hasFormat3()) {
      batch.setShardTotals(
          ShardTotals.newBuilder()
              .addAllTotals(shard.getLedger().getBatchTotals(acquirer, batchId)));
    }
    if (state.getIsSkipped()) {
      batch.addAllOmittedTransactionIds(state.getPartialClose().getOmittedTransactionIdsList());
    }
    shard.getLedger().postSettlement(acquirer, batchId);
    if (shard.getShard() == Transactions.HOME_SHARD) {
      for (var fee : summary.getFeesList()) {
        shard.getLedger().postFee(acquirer, fee.getCurrency(), fee.getAmount());
      }
    }
    putSettledBatch(
        batchId,
        batch
            .setFirstSequence(state.getFirstSequence())
            .setEndSequence(state.getEndSequence())
            .clearLedgerCorrections()
            .addAllLedgerCorrections(state.getLedgerCorrectionsList()));
    voids.endWatches(acquirer, batchId);
    if (!state.getIsSkipped()) {
      state.clearUnsentSkippedIds().clearFencedIds();
    } else if (state.getIsCloseUnsent()) {
      state.addUnsentSkippedIds(batchId);
    }
    state
        .setBatchId(batchId + 1)
        .setStage(BatchStage.OPEN)
        .setFirstSequence(state.getEndSequence())
        .clearEndSequence()
        .clearIsRecovered()
        .setSkippedCount(state.getIsSkipped() ? state.getSkippedCount() + 1 : 0)
        .clearIsSkipped()
        .clearIsCloseUnsent()
        .clearPartialClose()
        .clearUpload()
        .clearHasAddedLinesLast()
        .clearAreCapturesPostponed()
        .clearLedgerCorrections()
        .clearAutomaticRefundCount();
    digest = nextDigest;
    nextDigest = new RunningDigest();
  }

  private void putSettledBatch(long batchId, SettledBatch.Builder batch) {
    shard
        .getStorage()
        .putEntry(SettlementKeys.createBatchKey(acquirer, batchId), batch.build().toByteArray());
  }

  private SettledBatch getSettledBatch(long batchId) {
    byte[] record = shard.getStorage().findEntry(SettlementKeys.createBatchKey(acquirer, batchId));
    if (record == null) {
      throw new IllegalStateException(
          "acquirer=" + acquirer + " batchId=" + batchId + " has settled but has no record");
    }
    return MessageTypes.parseMessage(
        SettledBatch.getDefaultInstance(), ByteString.copyFrom(record));
  }
}
