package dev.lantern.payments.settlement.tables;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.AcquirerProfiles;
import dev.lantern.payments.resolution.CaptureQueue;
import dev.lantern.payments.resolution.VoidQueue;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.GapRange;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.SettlementImage;
import dev.lantern.payments.shard.ShardState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicated data of one shard's settlement, and the queries on it. It applies no command. */
public final class SettlementTables {
  private final AcquirerProfiles profiles;
  private final ShardState shard;
  private final VoidQueue voids;
  private final CaptureQueue captures;
  private final ExceptionTable exceptions;
  private final Map<String, ShardBatches> batchesByAcquirer = new TreeMap<>();
  private final IntentTimes intentTimes;
  private final JournalGaps gaps;
  private final StuckItems stuckItems;

  public SettlementTables(
      Scheduler scheduler, AcquirerProfiles profiles, ShardState shard, SettlementImage image) {
    this.profiles = profiles;
    this.shard = shard;
    this.voids = new VoidQueue(shard, image.getVoidsList());
    this.captures = new CaptureQueue(image.getCapturesList());
    this.exceptions = new ExceptionTable(shard, image);
    this.intentTimes = new IntentTimes(scheduler);
    this.gaps = new JournalGaps(image);
    this.stuckItems = new StuckItems(shard, voids, exceptions);
    for (BatchState state : image.getBatchesList()) {
      batchesByAcquirer.put(state.getAcquirer(), new ShardBatches(shard, voids, state));
      intentTimes.recordIntent(state.getAcquirer(), state.getBatchId());
      intentTimes.recordIntent(state.getAcquirer(), state.getBatchId() + 1);
    }
  }

  /** Returns this node's profiles, on which the replicated state must not depend. */
  public AcquirerProfiles getProfiles() {
    return profiles;
  }

  /** Records that the journal may have lost entries at the next sequence number. */
  public void addGap() {
    gaps.addGap(shard.getNextSequence());
    exceptions.recountLostRefunds();
  }

  public JournalGaps getGaps() {
    return gaps;
  }

  public ShardState getShardState() {
    return shard;
  }

  public VoidQueue getVoids() {
    return voids;
  }

  public CaptureQueue getCaptures() {
    return captures;
  }

  public ExceptionTable getExceptions() {
    return exceptions;
  }

  public IntentTimes getIntentTimes() {
    return intentTimes;
  }

  public StuckItems getStuckItems() {
    return stuckItems;
  }

  public Message captureImage() {
    SettlementImage.Builder image =
        SettlementImage.newBuilder()
            .addAllVoids(voids.getEntries())
            .addAllCaptures(captures.copyEntries())
            .addAllGaps(gaps.getGaps())
            .addAllSearchedAcquirers(gaps.getSearchedAcquirers())
            .addAllOpenLostRefunds(exceptions.getLostRefunds().captureImage())
            .putAllOpenExceptionCounts(exceptions.getOpenCounts());
    batchesByAcquirer.values().forEach(batches -> image.addBatches(batches.captureState()));
    return image.build();
  }

  public Collection<String> getKnownAcquirers() {
    return batchesByAcquirer.keySet();
  }

  /** Returns the batches of {@code acquirer} for reading, without adding them to the state. */
  public ShardBatches getBatches(String acquirer) {
    ShardBatches batches = batchesByAcquirer.get(acquirer);
    if (batches != null) {
      return batches;
    }
    // The acquirer's first operation is at the earliest the one that is being applied.
    long firstSequence = shard.hasFormat2() ? shard.getNextSequence() - 1 : 0;
    BatchState.Builder state =
        BatchState.newBuilder().setAcquirer(acquirer).setBatchId(1).setFirstSequence(firstSequence);
    return new ShardBatches(shard, voids, state.build());
  }

  public ShardBatches openBatches(String acquirer) {
    ShardBatches batches = getBatches(acquirer);
    batchesByAcquirer.putIfAbsent(acquirer, batches);
    return batches;
  }

  public long recordIntent(OperationOrBuilder operation) {
    long batchId = openBatches(operation.getAcquirer()).getBatchId(operation.getReference());
    intentTimes.recordIntent(operation.getAcquirer(), batchId);
    return batchId;
  }

  public VoidEntry.Builder createVoidEntry(String acquirer, long reference) {
    return VoidEntry.newBuilder()
        .setAcquirer(acquirer)
        .setReference(reference)
        .setBatchId(getBatches(acquirer).getBatchId(reference));
  }

  public boolean isOwnReference(long reference) {
    return References.getShard(reference) == shard.getShard()
        && References.getSequence(reference) > 0;
  }

  /** Returns null for a tombstone too. */
  public @Nullable Operation findRecordedOperation(long reference) {
    Operation operation = shard.findOperation(reference);
    return operation == null || operation.getKind() == OperationKind.TOMBSTONE ? null : operation;
  }

  public boolean hasOpenFollowUp(long paymentReference) {
    return shard.getOpenOperations().stream()
        .anyMatch(open -> open.getIntent().getPaymentReference() == paymentReference);
  }

  public boolean hasPendingCapture(Operation payment) {
    long reference =
        Operations.isPayment(payment.getKind()) ? shard.getCaptureReference(payment) : 0;
    return reference != 0
        && shard.findOperation(reference) instanceof Operation capture
        && capture.getOutcome() == Outcome.PENDING;
  }

  public boolean precedesGap(long reference) {
    return gaps.precedesGap(References.getSequence(reference));
  }

  public boolean hasUnsearchedGap(String acquirer) {
    return !findUnsearchedGaps(acquirer).isEmpty();
  }

  public List<GapRange> findUnsearchedGaps(String acquirer) {
    return gaps.findUnsearchedRanges(getBatches(acquirer).getSearchedGapEnds());
  }

  /** A payment lies beyond the end of the gap if the lost history had a recovery hold before it. */
  public boolean isKnownToLostHistory(long paymentReference) {
    if (gaps.precedesEndOfGap(References.getSequence(paymentReference))) {
      return true;
    }
    Operation payment = shard.findOperation(paymentReference);
    SettlementException exception = payment == null ? null : findUnrecordedException(payment);
    return exception != null && exception.getRemedy() == Remedy.ADOPTED;
  }

  public @Nullable SettlementException findUnrecordedException(Operation payment) {
    return exceptions.findException(
        Transactions.createKey(
            payment.getAcquirer(),
            ExceptionKind.UNRECORDED_TRANSACTION,
            payment.getDecision().getTransactionId()));
  }
}
