package dev.lantern.payments.settlement;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.AcquirerProfiles;
import dev.lantern.payments.resolution.VoidQueue;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.resolution.proto.VoidResult;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.CheckTransactions;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.GapRange;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.SettlementImage;
import dev.lantern.payments.settlement.proto.Verdict;
import dev.lantern.payments.shard.SettlementLeader;
import dev.lantern.payments.shard.SettlementState;
import dev.lantern.payments.shard.SettlementState.LostCapture;
import dev.lantern.payments.shard.ShardLeader;
import dev.lantern.payments.shard.ShardState;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One payment shard's replicated voids, batches and exceptions. */
public final class ShardSettlement implements SettlementState {
  private final Scheduler scheduler;
  private final AcquirerProfiles profiles;
  private final ShardState shard;
  private final VoidQueue voids;
  private final ExceptionTable exceptions;
  private final Map<String, ShardBatches> batchesByAcquirer = new TreeMap<>();
  private final IntentTimes intentTimes;
  private final JournalGaps gaps;
  private final LostReferences lostReferences;
  private final StuckItems stuckItems;
  private final WithheldVoids withheldVoids;
  private final AutomaticRemedies automaticRemedies;
  private final OperatorRemedies operatorRemedies;
  private final PreGapRefunds preGapRefunds;

  private ShardSettlement(
      Scheduler scheduler, AcquirerProfiles profiles, ShardState shard, SettlementImage image) {
    this.scheduler = scheduler;
    this.profiles = profiles;
    this.shard = shard;
    this.voids = new VoidQueue(shard, image.getVoidsList());
    this.exceptions = new ExceptionTable(shard, image);
    this.intentTimes = new IntentTimes(scheduler);
    this.gaps = new JournalGaps(image);
    this.lostReferences = new LostReferences(this, shard, gaps);
    this.stuckItems = new StuckItems(shard, voids, exceptions);
    this.withheldVoids = new WithheldVoids(this, exceptions);
    this.automaticRemedies = new AutomaticRemedies(this, exceptions);
    this.operatorRemedies = new OperatorRemedies(this, shard, exceptions);
    this.preGapRefunds = new PreGapRefunds(this, shard, exceptions.getLostRefunds());
    for (BatchState state : image.getBatchesList()) {
      batchesByAcquirer.put(state.getAcquirer(), new ShardBatches(shard, voids, state));
      intentTimes.recordIntent(state.getAcquirer(), state.getBatchId());
      intentTimes.recordIntent(state.getAcquirer(), state.getBatchId() + 1);
    }
  }

  /** Returns the loader for the shards that run on {@code scheduler}. */
  public static Loader createLoader(Scheduler scheduler, List<AcquirerProfile> profiles) {
    return (shard, image) ->
        new ShardSettlement(
            scheduler,
            new AcquirerProfiles(profiles),
            shard,
            MessageTypes.parseMessage(SettlementImage.getDefaultInstance(), image));
  }

  @Override
  public Message captureImage() {
    SettlementImage.Builder image =
        SettlementImage.newBuilder()
            .addAllVoids(voids.getEntries())
            .addAllGaps(gaps.getGaps())
            .addAllSearchedAcquirers(gaps.getSearchedAcquirers())
            .addAllOpenLostRefunds(exceptions.getLostRefunds().captureImage())
            .putAllOpenExceptionCounts(exceptions.getOpenCounts());
    batchesByAcquirer.values().forEach(batches -> image.addBatches(batches.captureState()));
    return image.build();
  }

  @Override
  public void applyCommand(ByteString bytes) {
    SettlementCommand command =
        MessageTypes.parseMessage(SettlementCommand.getDefaultInstance(), bytes);
    switch (command.getKindCase()) {
      case RESOLUTION -> applyResolution(command.getResolution());
      case BATCH -> applyBatchStep(command.getBatch());
      case VOID_STRAYS -> voidStrays(command.getVoidStrays());
      case RECORD_EXCEPTION ->
          new BatchExceptions(shard, exceptions).recordException(command.getRecordException());
      case CLOSE_EXCEPTION -> operatorRemedies.closeException(command.getCloseException());
      case RECORD_DIFFERENCES ->
          automaticRemedies.recordDifferences(command.getRecordDifferences());
      case REFUND_ATTEMPT -> automaticRemedies.recordRefundAttempt(command.getRefundAttempt());
      case RESOLVE_EXCEPTION -> operatorRemedies.resolveException(command.getResolveException());
      case SEARCH_REFERENCE -> lostReferences.searchReference(command.getSearchReference());
      case END_SEARCH -> gaps.setSearchedAcquirers(command.getEndSearch().getAcquirersList());
      case KIND_NOT_SET ->
          throw new IllegalStateException("The settlement command is from a newer format");
    }
  }

  @Override
  public long assignBatch(Operation operation) {
    return recordIntent(operation);
  }

  @Override
  public void recordUnresolvedCapture(Operation attempt) {
    stuckItems.recordUnresolvedCapture(attempt);
  }

  @Override
  public void recordRejectedRefund(Operation attempt) {
    stuckItems.recordRejectedRefund(attempt);
  }

  @Override
  public void recordDecision(Operation operation) {
    OperationKind kind = operation.getKind();
    if (kind == OperationKind.AUTHORIZATION) {
      // It was given no batch, but reconciliation must still wait for its duplicates.
      recordIntent(operation);
    }
    if (kind == OperationKind.CAPTURE && operation.getOutcome() != Outcome.NOT_SENT) {
      stuckItems.recordCaptureDecision(
          operation, precedesGap(Attempts.getAcquirerReference(operation)));
    }
    if (kind == OperationKind.REFUND) {
      // Format 3 raises the exception of a gap only when the refund has failed.
      stuckItems.recordRefundDecision(
          operation, !shard.hasFormat3() && precedesGap(operation.getParentReference()));
    }
    if (kind == OperationKind.CANCEL) {
      voids.addEntry(
          createVoidEntry(operation.getAcquirer(), operation.getReference())
              .setReference(operation.getPaymentReference())
              .setTransactionId(operation.getOriginalTransactionId())
              .setKind(TransactionKind.TRANSACTION_KIND_AUTHORIZATION)
              .build());
    } else if (operation.getOutcome() == Outcome.VOIDED && !withheldVoids.isWithheld(operation)) {
      voidByReference(operation);
    } else if (operation.getOutcome() == Outcome.APPROVED && Operations.isSettleable(kind)) {
      openBatches(operation.getAcquirer()).recordApproval(operation);
    }
  }

  @Override
  public void recordRefundOutcome(Operation refund, Outcome outcome) {
    if (shard.hasFormat3() && precedesGap(refund.getReference())) {
      getSuspendedRefunds().recordOutcome(refund, outcome);
    }
  }

  @Override
  public void recordCaptureOutcome(Operation capture) {
    if (shard.hasFormat3() && precedesGap(capture.getReference())) {
      getSuspendedCaptures().recordOutcome(capture);
      getConcealedCaptures().recordOutcome(capture);
    }
  }

  @Override
  public void recordStrayApproval(Operation operation, long transactionId, long amount) {
    // A capture's transaction is its authorization, which the ledger holds.
    if (operation.getKind() != OperationKind.CAPTURE
        && transactionId != 0
        && !withheldVoids.isWithheld(operation)) {
      AcquirerTransaction stray =
          Transactions.toTransaction(operation).toBuilder()
              .setTransactionId(transactionId)
              .setAmount(amount)
              .build();
      voidStray(createVoidEntry(operation.getAcquirer(), operation.getReference()), stray);
    }
  }

  @Override
  public void recordJournalGap() {
    gaps.addGap(shard.getNextSequence());
    exceptions.recountLostRefunds();
    if (shard.hasFormat3()) {
      getSuspendedRefunds().suspendPendingRefunds();
      getSuspendedCaptures().suspendPendingCaptures();
    }
    batchesByAcquirer.values().forEach(ShardBatches::recordJournalGap);
    batchesByAcquirer.keySet().forEach(automaticRemedies::withholdPendingRefunds);
  }

  @Override
  public LostCapture findLostCapture(Operation payment) {
    if (gaps.getGaps().isEmpty()) {
      return LostCapture.NONE;
    }
    boolean precedesGap = precedesGap(payment.getReference());
    if (payment.getOutcome() == Outcome.PENDING) {
      return precedesGap ? LostCapture.POSSIBLE : LostCapture.NONE;
    }
    String acquirer = payment.getAcquirer();
    // The capture of an authorization from the gap itself can be found after its adoption (P5).
    SettlementException exception = findUnrecordedException(payment);
    if (exception != null && !exception.getIsClosed()) {
      return LostCapture.FOUND;
    }
    return precedesGap && hasUnsearchedGap(acquirer) ? LostCapture.POSSIBLE : LostCapture.NONE;
  }

  @Override
  public boolean mayBeLost(long reference, boolean isHeld) {
    if (!gaps.reachesFirstGap(References.getSequence(reference))
        || findRecordedOperation(reference) != null) {
      return false;
    }
    return isHeld
        || getSearchProgress().isSearching()
        || !exceptions.loadUnrecordedTransactions().findExceptions(reference).isEmpty();
  }

  @Override
  public boolean maySearchResume(long paymentReference) {
    Operation payment =
        getSearchProgress().isSearching() ? shard.findOperation(paymentReference) : null;
    return payment != null
        && profiles.isConfigured(payment.getAcquirer())
        && !new CutoffSchedule(profiles.getProfile(payment.getAcquirer())).hasList()
        && isKnownToLostHistory(paymentReference);
  }

  @Override
  public boolean mayLackTransactions(boolean isHeld) {
    return isHeld
        || getSearchProgress().isSearching()
        || !exceptions.loadUnrecordedTransactions().isEmpty();
  }

  SearchProgress getSearchProgress() {
    return new SearchProgress(this, gaps, profiles);
  }

  @Override
  public boolean isMissingFromReports(Operation approval) {
    AcquirerTransaction line = Transactions.toTransaction(approval);
    String acquirer = approval.getAcquirer();
    SettlementException exception =
        exceptions.findException(
            Transactions.createKey(
                acquirer, ExceptionKind.MISSING_FROM_REPORT, line.getTransactionId()));
    return exception != null
        && (!exception.getIsClosed() || getBatches(acquirer).isResubmissionPending(line));
  }

  boolean mayRepeatLostOperation(Operation request) {
    if (gaps.getGaps().isEmpty() || Attempts.hasParent(request)) {
      return false;
    }
    if (Operations.isPayment(request.getKind())) {
      return exceptions.loadUnrecordedTransactions().mayBeRepeatedBy(request);
    }
    if (request.getKind() == OperationKind.CAPTURE) {
      Operation payment = shard.findOperation(request.getPaymentReference());
      return payment != null
          && (findLostCapture(payment) != LostCapture.NONE
              || exceptions.loadUnrecordedTransactions().hasCapture(payment.getReference()));
    }
    return request.getKind() == OperationKind.REFUND
        && preGapRefunds.mayConflictWithLostRefund(request)
        && isKnownToLostHistory(request.getPaymentReference());
  }

  /** A payment lies beyond the end of the gap if the lost history had a recovery hold before it. */
  boolean isKnownToLostHistory(long paymentReference) {
    if (gaps.precedesEndOfGap(References.getSequence(paymentReference))) {
      return true;
    }
    Operation payment = shard.findOperation(paymentReference);
    SettlementException exception = payment == null ? null : findUnrecordedException(payment);
    return exception != null && exception.getRemedy() == Remedy.ADOPTED;
  }

  @Nullable SettlementException findUnrecordedException(Operation payment) {
    return exceptions.findException(
        Transactions.createKey(
            payment.getAcquirer(),
            ExceptionKind.UNRECORDED_TRANSACTION,
            payment.getDecision().getTransactionId()));
  }

  /** Returns null for a tombstone too. */
  @Nullable Operation findRecordedOperation(long reference) {
    Operation operation = shard.findOperation(reference);
    return operation == null || operation.getKind() == OperationKind.TOMBSTONE ? null : operation;
  }

  boolean hasOpenFollowUp(long paymentReference) {
    return shard.getOpenOperations().stream()
        .anyMatch(open -> open.getIntent().getPaymentReference() == paymentReference);
  }

  boolean hasPendingCapture(Operation payment) {
    long reference =
        Operations.isPayment(payment.getKind()) ? shard.getCaptureReference(payment) : 0;
    return reference != 0
        && shard.findOperation(reference) instanceof Operation capture
        && capture.getOutcome() == Outcome.PENDING;
  }

  ConcealedCaptures getConcealedCaptures() {
    return new ConcealedCaptures(this, shard, exceptions);
  }

  SuspendedCaptures getSuspendedCaptures() {
    return new SuspendedCaptures(shard, exceptions);
  }

  SuspendedRefunds getSuspendedRefunds() {
    return new SuspendedRefunds(this, shard, exceptions);
  }

  Adoptions getAdoptions() {
    return new Adoptions(this, shard, exceptions);
  }

  WithheldVoids getWithheldVoids() {
    return withheldVoids;
  }

  PreGapRefunds getPreGapRefunds() {
    return preGapRefunds;
  }

  @Override
  public boolean precedesGap(long reference) {
    return gaps.precedesGap(References.getSequence(reference));
  }

  boolean hasUnsearchedGap(String acquirer) {
    return !findUnsearchedGaps(acquirer).isEmpty();
  }

  @Override
  public SettlementLeader startLeading(ShardLeader leader) {
    return new SettlementService(scheduler, profiles, this, leader);
  }

  @Override
  public Collection<String> getKnownAcquirers() {
    return batchesByAcquirer.keySet();
  }

  @Override
  public boolean hasUnfinishedWork(String acquirer) {
    ShardBatches batches = getBatches(acquirer);
    return batches.getStage() != BatchStage.OPEN
        || !shard.getLedger().getBatchTotals(acquirer, batches.getOldestBatchId()).isEmpty()
        || exceptions.getOpenCounts().getOrDefault(acquirer, 0L) > 0
        || voids.getEntries().stream().anyMatch(entry -> entry.getAcquirer().equals(acquirer));
  }

  ShardState getShardState() {
    return shard;
  }

  VoidQueue getVoids() {
    return voids;
  }

  ExceptionTable getExceptions() {
    return exceptions;
  }

  IntentTimes getIntentTimes() {
    return intentTimes;
  }

  List<GapRange> findUnsearchedGaps(String acquirer) {
    return gaps.findUnsearchedRanges(getBatches(acquirer).getSearchedGapEnds());
  }

  StuckItems getStuckItems() {
    return stuckItems;
  }

  OperatorRemedies getOperatorRemedies() {
    return operatorRemedies;
  }

  /** Returns the batches of {@code acquirer} for reading, without adding them to the state. */
  ShardBatches getBatches(String acquirer) {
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

  /**
   * Compares a transaction that {@code acquirer} reported with the applied state.
   *
   * @param hasFormat2 false to return only the verdicts of the previous cluster format
   */
  Verdict checkTransaction(String acquirer, AcquirerTransaction transaction, boolean hasFormat2) {
    return new TransactionChecker(this, shard).checkTransaction(acquirer, transaction, hasFormat2);
  }

  void reserveReference(String acquirer, long reference) {
    lostReferences.reserveReference(acquirer, reference);
  }

  /** Queues a void of {@code transaction}, which the oldest unsettled batch then waits for. */
  void voidUnrecordedTransaction(String acquirer, AcquirerTransaction transaction) {
    VoidEntry.Builder entry = createVoidEntry(acquirer, transaction.getReference());
    queueVoid(entry.setBatchId(getBatches(acquirer).getOldestBatchId()), transaction);
  }

  boolean isOwnReference(long reference) {
    return References.getShard(reference) == shard.getShard()
        && References.getSequence(reference) > 0;
  }

  ShardBatches openBatches(String acquirer) {
    ShardBatches batches = getBatches(acquirer);
    batchesByAcquirer.putIfAbsent(acquirer, batches);
    return batches;
  }

  private long recordIntent(Operation operation) {
    long batchId = openBatches(operation.getAcquirer()).getBatchId(operation.getReference());
    intentTimes.recordIntent(operation.getAcquirer(), batchId);
    return batchId;
  }

  private void applyBatchStep(BatchCommand step) {
    ShardBatches batches = openBatches(step.getAcquirer());
    batches.applyCommand(step, this::voidWithoutProof);
    new BatchExceptions(shard, exceptions).recordStep(step, batches);
  }

  private void applyResolution(ResolutionCommand command) {
    if (command.hasVoidReference()) {
      Operation intent = shard.findOperation(command.getVoidReference());
      if (intent == null || !command.getIsUnproven() || !withheldVoids.withholdVoid(intent)) {
        shard.voidOperation(command.getVoidReference());
      }
      return;
    }
    applyVoidResult(command.getVoidResult());
  }

  private void voidWithoutProof(Operation intent) {
    if (!withheldVoids.withholdVoid(intent)
        && shard.voidOperation(intent.getReference())
        && intent.getKind() == OperationKind.CAPTURE) {
      stuckItems.recordUnresolvedCapture(intent);
    }
  }

  /** Queues a void of every transaction under the reference of the voided {@code operation}. */
  private void voidByReference(Operation operation) {
    voids.addEntry(
        createVoidEntry(operation.getAcquirer(), operation.getReference())
            .setKind(Transactions.getKind(operation.getKind()))
            .build());
  }

  void applyVoidResult(VoidResult result) {
    voids.applyResult(result);
    if (shard.hasFormat2()) {
      stuckItems.recordVoidResult(result);
    }
    if (result.getEntry().getTransactionId() != 0
        && result.getStatus() != VoidResult.Status.REFUSED) {
      boolean isTooLate = result.getStatus() == VoidResult.Status.ALREADY_SETTLED;
      exceptions.closeException(
          createStrayKey(result.getEntry()), isTooLate ? Remedy.VOID_TOO_LATE : Remedy.VOIDED);
      automaticRemedies.recordVoid(result.getEntry(), isTooLate);
    }
  }

  /** Checks again in journal order, so that no approval of the ledger can be voided (P2, S4). */
  private void voidStrays(CheckTransactions command) {
    String acquirer = command.getAcquirer();
    Set<Long> skippedReferences =
        command.getSkipsQueuedReferences() ? voids.findQueuedReferences(acquirer) : Set.of();
    for (AcquirerTransaction transaction : command.getTransactionsList()) {
      long reference = transaction.getReference();
      Verdict verdict = checkTransaction(acquirer, transaction, shard.hasFormat2());
      VoidEntry.Builder entry = createVoidEntry(acquirer, reference);
      boolean isStray = VerdictRules.isStray(verdict);
      // Only a gateway of the previous format proposes this, and its replicas act on it.
      if (verdict == Verdict.UNKNOWN_REFERENCE && !shard.hasFormat2()) {
        reserveReference(acquirer, reference);
        entry.setBatchId(getBatches(acquirer).getOldestBatchId());
        isStray = true;
      }
      // An entry without a transaction id would void everything under the reference.
      if (isStray
          && !transaction.getIsSettled()
          && transaction.getTransactionId() != 0
          && !skippedReferences.contains(reference)) {
        voidStray(entry, transaction);
      }
    }
  }

  private VoidEntry queueVoid(VoidEntry.Builder builder, AcquirerTransaction transaction) {
    VoidEntry entry =
        builder
            .setTransactionId(transaction.getTransactionId())
            .setKind(transaction.getKind())
            .setStrayAmount(transaction.getAmount())
            .build();
    voids.addEntry(entry);
    return entry;
  }

  private void voidStray(VoidEntry.Builder entry, AcquirerTransaction stray) {
    VoidEntry strayEntry = queueVoid(entry, stray);
    exceptions.recordException(
        SettlementException.newBuilder()
            .setKey(createStrayKey(strayEntry))
            .setBatchId(strayEntry.getBatchId())
            .setTransaction(stray)
            .build());
  }

  private VoidEntry.Builder createVoidEntry(String acquirer, long reference) {
    return VoidEntry.newBuilder()
        .setAcquirer(acquirer)
        .setReference(reference)
        .setBatchId(getBatches(acquirer).getBatchId(reference));
  }

  private static ExceptionKey createStrayKey(VoidEntry entry) {
    return Transactions.createKey(
        entry.getAcquirer(), ExceptionKind.STRAY_AUTHORIZATION, entry.getTransactionId());
  }
}
