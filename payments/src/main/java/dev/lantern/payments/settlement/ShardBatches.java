package dev.lantern.payments.settlement;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.VoidQueue;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.shard.OpenOperation;
import dev.lantern.payments.shard.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
final class ShardBatches {
  /** The sequence numbers that one page covers. It bounds the time that a page holds the loop. */
  static final int PAGE_SEQUENCE_COUNT = 512;

  private final ShardState shard;
  private final VoidQueue voids;
  private final String acquirer;
  private final BatchState.Builder state;
  private RunningDigest digest;
  private RunningDigest nextDigest;

  ShardBatches(ShardState shard, VoidQueue voids, BatchState state) {
    this.shard = shard;
    this.voids = voids;
    this.acquirer = state.getAcquirer();
    this.state = state.toBuilder();
    this.digest = new RunningDigest(state.getDigest());
    this.nextDigest = new RunningDigest(state.getNextDigest());
  }

  BatchState captureState() {
    return state.setDigest(digest.toDigest()).setNextDigest(nextDigest.toDigest()).build();
  }

  /** Returns the id of the oldest batch that has not settled. */
  long getOldestBatchId() {
    return state.getBatchId();
  }

  BatchStage getStage() {
    return state.getStage();
  }

  /** Returns the unsettled batch that the operation with {@code reference} is counted in. */
  long getBatchId(long reference) {
    boolean isOldest =
        state.getStage() == BatchStage.OPEN
            || References.getSequence(reference) < state.getEndSequence();
    return isOldest ? state.getBatchId() : state.getBatchId() + 1;
  }

  void recordApproval(Operation operation) {
    (operation.getBatchId() == state.getBatchId() ? digest : nextDigest)
        .addTransaction(Transactions.toTransaction(operation));
  }

  /** Returns the references of the draining batch's operations that have no outcome. */
  List<Long> findOpenReferences() {
    return shard.getOpenOperations().stream()
        .map(OpenOperation::getIntent)
        .takeWhile(intent -> References.getSequence(intent.getReference()) < state.getEndSequence())
        .filter(intent -> intent.getAcquirer().equals(acquirer))
        .map(Operation::getReference)
        .toList();
  }

  void applyCommand(BatchCommand command) {
    if (command.hasRequestClose()) {
      state.setRequestedBatchId(Math.max(state.getRequestedBatchId(), command.getBatchId()));
      return;
    }
    if (command.getBatchId() != state.getBatchId()) {
      return;
    }
    BatchStage stage = state.getStage();
    if (command.hasDrain() && stage == BatchStage.OPEN) {
      startDrain(command.getDrain());
    } else if (command.hasVoidOpenOperations() && stage == BatchStage.DRAINING) {
      findOpenReferences().forEach(shard::voidOperation);
    } else if (command.hasMarkSubmitted() && stage == BatchStage.DRAINING) {
      state.setStage(BatchStage.SUBMITTED);
    } else if (command.hasSettle() && stage == BatchStage.SUBMITTED) {
      settleBatch(command.getSettle());
    }
  }

  /** Returns up to {@code limit} settled batches from {@code maxBatchId} downward. */
  List<SettledBatch> listSettledBatches(long maxBatchId, int limit) {
    List<SettledBatch> batches = new ArrayList<>();
    long batchId = Math.min(maxBatchId, state.getBatchId() - 1);
    for (; batchId >= 1 && batches.size() < limit; batchId--) {
      batches.add(getSettledBatch(batchId));
    }
    return batches;
  }

  /** Returns a page of a batch, or null if this replica has not closed that batch. */
  @Nullable BatchPage readPage(ReadBatchPage request) {
    long batchId = request.getBatchId();
    if (batchId >= 1 && batchId < state.getBatchId()) {
      SettledBatch batch = getSettledBatch(batchId);
      return scanPage(request, batch.getFirstSequence(), batch.getEndSequence());
    }
    boolean isClosed =
        batchId == state.getBatchId()
            && state.getStage() != BatchStage.OPEN
            && findOpenReferences().isEmpty();
    return isClosed ? scanPage(request, state.getFirstSequence(), state.getEndSequence()) : null;
  }

  private void startDrain(BatchCommand.Drain drain) {
    state
        .setStage(BatchStage.DRAINING)
        .setEndSequence(shard.getNextSequence())
        .setDrainedAtMs(drain.getDrainedAtMs())
        .setCutoffAtMs(drain.getCutoffAtMs());
    voids.repeatWatchedEntries(acquirer);
  }

  private void settleBatch(SettledBatch summary) {
    long batchId = state.getBatchId();
    shard.getLedger().postSettlement(acquirer, batchId);
    if (shard.getShard() == Transactions.HOME_SHARD) {
      for (var fee : summary.getFeesList()) {
        shard.getLedger().postFee(acquirer, fee.getCurrency(), fee.getAmount());
      }
    }
    SettledBatch record =
        summary.toBuilder()
            .setFirstSequence(state.getFirstSequence())
            .setEndSequence(state.getEndSequence())
            .build();
    shard.getStorage().putEntry(TableKeys.createBatchKey(acquirer, batchId), record.toByteArray());
    voids.endWatches(acquirer, batchId);
    state
        .setBatchId(batchId + 1)
        .setStage(BatchStage.OPEN)
        .setFirstSequence(state.getEndSequence())
        .clearEndSequence();
    digest = nextDigest;
    nextDigest = new RunningDigest();
  }

  private SettledBatch getSettledBatch(long batchId) {
    byte[] record = shard.getStorage().findEntry(TableKeys.createBatchKey(acquirer, batchId));
    if (record == null) {
      throw new IllegalStateException(
          "acquirer=" + acquirer + " batchId=" + batchId + " has settled but has no record");
    }
    return MessageTypes.parseMessage(
        SettledBatch.getDefaultInstance(), ByteString.copyFrom(record));
  }

  /**
   * Pages end at multiples of {@link #PAGE_SEQUENCE_COUNT}, and not after a number of records,
   * since other acquirers' operations in the range can become final between two reads.
   */
  private BatchPage scanPage(ReadBatchPage request, long firstSequence, long endSequence) {
    long startSequence = Math.max(request.getCursor(), firstSequence);
    long pageIndex = startSequence / PAGE_SEQUENCE_COUNT;
    BatchPage.Builder page = BatchPage.newBuilder();
    ByteString acquirerBytes = ByteString.copyFromUtf8(acquirer);
    shard
        .getStorage()
        .scanRecords(
            startSequence,
            (sequence, record) -> {
              if (sequence >= endSequence) {
                return false;
              }
              if (sequence / PAGE_SEQUENCE_COUNT > pageIndex) {
                page.setNextCursor(sequence);
                return false;
              }
              if (Records.readAcquirer(record).equals(acquirerBytes)) {
                addApproval(page, Records.parseOperation(record), request);
              }
              return true;
            });
    return page.build();
  }

  private void addApproval(BatchPage.Builder page, Operation operation, ReadBatchPage request) {
    if (!Operations.isPosted(operation) || operation.getBatchId() != request.getBatchId()) {
      return;
    }
    page.addItems(Transactions.toTransaction(operation));
    if (request.getWithOwners()) {
      Operation owner =
          Attempts.hasParent(operation)
              ? Objects.requireNonNull(shard.findOperation(operation.getParentReference()))
              : operation;
      page.addOwners(
          BatchPage.Owner.newBuilder()
              .setMerchant(operation.getMerchant())
              .setIdempotencyKey(owner.getIdempotencyKey())
              .setCreatedAtMs(operation.getCreatedAtMs()));
    }
  }
}
