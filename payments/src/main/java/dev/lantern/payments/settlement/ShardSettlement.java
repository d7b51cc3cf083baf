package dev.lantern.payments.settlement;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.AcquirerProfiles;
import dev.lantern.payments.resolution.proto.ResolutionCommand;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.resolution.proto.VoidResult;
import dev.lantern.payments.restore.ConcealedCaptures;
import dev.lantern.payments.restore.LostHistory;
import dev.lantern.payments.restore.SearchProgress;
import dev.lantern.payments.restore.SuspendedCaptures;
import dev.lantern.payments.restore.SuspendedRefunds;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.proto.SettlementImage;
import dev.lantern.payments.settlement.tables.ChargeEvidence;
import dev.lantern.payments.settlement.tables.LostReferences;
import dev.lantern.payments.settlement.tables.SaleCaptures;
import dev.lantern.payments.settlement.tables.SettlementTables;
import dev.lantern.payments.settlement.tables.ShardBatches;
import dev.lantern.payments.settlement.tables.StrayVoids;
import dev.lantern.payments.settlement.tables.WithheldVoids;
import dev.lantern.payments.shard.SettlementLeader;
import dev.lantern.payments.shard.SettlementState;
import dev.lantern.payments.shard.SettlementState.LostCapture;
import dev.lantern.payments.shard.ShardLeader;
import dev.lantern.payments.shard.ShardState;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** Applies one payment shard's settlement commands and outcomes to its {@link SettlementTables}. */
public final class ShardSettlement implements SettlementState {
  private final ShardState shard;
  private final SettlementTables tables;
  private final StrayVoids strayVoids;
  private final WithheldVoids withheldVoids;
  private final AutomaticRemedies automaticRemedies;
  private final OperatorRemedies operatorRemedies;

  private ShardSettlement(
      Scheduler scheduler, AcquirerProfiles profiles, ShardState shard, SettlementImage image) {
    this.shard = shard;
    this.tables = new SettlementTables(scheduler, profiles, shard, image);
    this.strayVoids = new StrayVoids(tables);
    this.withheldVoids = new WithheldVoids(tables);
    this.automaticRemedies = new AutomaticRemedies(tables, tables.getExceptions());
    this.operatorRemedies = new OperatorRemedies(tables, this::applyVoidResult);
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
  public void applyCommand(ByteString bytes) {
    SettlementCommand command =
        MessageTypes.parseMessage(SettlementCommand.getDefaultInstance(), bytes);
    switch (command.getKindCase()) {
      case RESOLUTION -> applyResolution(command.getResolution());
      case BATCH -> applyBatchStep(command.getBatch());
      case VOID_STRAYS -> strayVoids.voidStrays(command.getVoidStrays());
      case RECORD_EXCEPTION ->
          new BatchExceptions(shard, tables.getExceptions())
              .recordException(command.getRecordException());
      case CLOSE_EXCEPTION -> operatorRemedies.closeException(command.getCloseException());
      case RECORD_DIFFERENCES ->
          automaticRemedies.recordDifferences(command.getRecordDifferences());
      case REFUND_ATTEMPT -> automaticRemedies.recordRefundAttempt(command.getRefundAttempt());
      case RESOLVE_EXCEPTION -> operatorRemedies.resolveException(command.getResolveException());
      case SEARCH_REFERENCE ->
          new LostReferences(tables).searchReference(command.getSearchReference());
      case END_SEARCH ->
          tables.getGaps().setSearchedAcquirers(command.getEndSearch().getAcquirersList());
      case RECORD_DISPUTES ->
          new DisputeRecorder(tables).recordDisputes(command.getRecordDisputes());
      case KIND_NOT_SET ->
          throw new IllegalStateException("The settlement command is from a newer format");
    }
  }

  @Override
  public long assignBatch(OperationOrBuilder operation) {
    return tables.recordIntent(operation);
  }

  @Override
  public void recordUnresolvedCapture(Operation attempt) {
    tables.getStuckItems().recordUnresolvedCapture(attempt);
  }

  @Override
  public void recordRejectedRefund(Operation attempt) {
    tables.getStuckItems().recordRejectedRefund(attempt);
  }

  @Override
  public void recordDecision(Operation operation) {
    OperationKind kind = operation.getKind();
    if (kind == OperationKind.AUTHORIZATION) {
      // It was given no batch, but reconciliation must still wait for its duplicates.
      tables.recordIntent(operation);
    }
    if (kind == OperationKind.CAPTURE && operation.getOutcome() != Outcome.NOT_SENT) {
      tables
          .getStuckItems()
          .recordCaptureDecision(
              operation, tables.precedesGap(Attempts.getAcquirerReference(operation)));
    }
    if (kind == OperationKind.REFUND) {
      // Format 3 raises the exception of a gap only when the refund has failed.
      tables
          .getStuckItems()
          .recordRefundDecision(
              operation, !shard.hasFormat3() && tables.precedesGap(operation.getParentReference()));
    }
    if (kind == OperationKind.CANCEL) {
      tables.getVoids().addEntry(createHoldEntry(operation).build());
    } else if (operation.getOutcome() == Outcome.VOIDED && !withheldVoids.isWithheld(operation)) {
      voidByReference(operation);
    } else if (operation.getOutcome() == Outcome.APPROVED && Operations.isSettleable(kind)) {
      tables.openBatches(operation.getAcquirer()).recordApproval(operation);
      tables.getCaptures().addSale(operation);
      if (kind == OperationKind.CAPTURE && shard.hasFormat4()) {
        releaseRemainder(operation);
      }
    }
  }

  private void releaseRemainder(Operation capture) {
    Operation payment = shard.findOperation(capture.getPaymentReference());
    if (payment != null && capture.getAmount() < payment.getAmount()) {
      tables
          .getVoids()
          .addEntry(createHoldEntry(capture).setCapturedAmount(capture.getAmount()).build());
    }
  }

  /** Returns a void of the authorization that the capture or cancellation {@code followUp} ends. */
  private VoidEntry.Builder createHoldEntry(Operation followUp) {
    return tables
        .createVoidEntry(followUp.getAcquirer(), followUp.getReference())
        .setReference(followUp.getPaymentReference())
        .setTransactionId(followUp.getOriginalTransactionId())
        .setTransactionText(followUp.getOriginalTransactionText())
        .setKind(TransactionKind.TRANSACTION_KIND_AUTHORIZATION);
  }

  @Override
  public void recordRefundOutcome(Operation refund, Outcome outcome) {
    if (shard.hasFormat3() && tables.precedesGap(refund.getReference())) {
      new SuspendedRefunds(tables).recordOutcome(refund, outcome);
    }
  }

  @Override
  public void recordCaptureOutcome(Operation capture) {
    if (shard.hasFormat3() && tables.precedesGap(capture.getReference())) {
      new SuspendedCaptures(tables).recordOutcome(capture);
      new ConcealedCaptures(tables).recordOutcome(capture);
    }
  }

  @Override
  public void recordJournalGap() {
    tables.addGap();
    if (shard.hasFormat3()) {
      new SuspendedRefunds(tables).suspendPendingRefunds();
      new SuspendedCaptures(tables).suspendPendingCaptures();
    }
    getKnownAcquirers().forEach(acquirer -> tables.getBatches(acquirer).recordJournalGap());
    getKnownAcquirers().forEach(automaticRemedies::withholdPendingRefunds);
  }

  @Override
  public boolean isMissingFromReports(Operation approval) {
    AcquirerTransaction line = Transactions.toTransaction(approval);
    String acquirer = approval.getAcquirer();
    SettlementException exception =
        tables
            .getExceptions()
            .findException(
                Transactions.createKey(
                    acquirer, ExceptionKind.MISSING_FROM_REPORT, line.getTransactionId()));
    return exception != null
        && (!exception.getIsClosed() || tables.getBatches(acquirer).isResubmissionPending(line));
  }

  @Override
  public long findRefundLimit(Operation refund) {
    return new ChargeEvidence(tables, refund.getAcquirer()).findRefundLimit(refund);
  }

  @Override
  public void withholdEarlierFunds() {
    tables.getExceptions().withholdEarlierFunds();
  }

  @Override
  public Optional<SettlementException> findException(ExceptionKey key) {
    return Optional.ofNullable(tables.getExceptions().findException(key));
  }

  @Override
  public List<Long> listOpenExceptionReferences() {
    return tables.getExceptions().listOpenReferences();
  }

  @Override
  public Message captureImage() {
    return tables.captureImage();
  }

  @Override
  public Collection<String> getKnownAcquirers() {
    return tables.getKnownAcquirers();
  }

  @Override
  public boolean precedesGap(long reference) {
    return tables.precedesGap(reference);
  }

  @Override
  public LostCapture findLostCapture(Operation payment) {
    return new LostHistory(tables).findLostCapture(payment);
  }

  @Override
  public boolean mayBeLost(long reference, boolean isHeld) {
    return new LostHistory(tables).mayBeLost(reference, isHeld);
  }

  @Override
  public boolean mayLackTransactions(boolean isHeld) {
    return new LostHistory(tables).mayLackTransactions(isHeld);
  }

  @Override
  public boolean maySearchResume(long paymentReference) {
    return new SearchProgress(tables).maySearchResume(paymentReference);
  }

  @Override
  public void recordStrayApproval(
      Operation operation, long transactionId, String transactionText, long amount) {
    strayVoids.recordStrayApproval(operation, transactionId, transactionText, amount);
  }

  @Override
  public SettlementLeader startLeading(ShardLeader leader) {
    return new SettlementService(leader.getScheduler(), tables, operatorRemedies, leader);
  }

  @Override
  public boolean hasUnfinishedWork(String acquirer) {
    ShardBatches batches = tables.getBatches(acquirer);
    return batches.getStage() != BatchStage.OPEN
        || !tables.getCaptures().getEntries(acquirer).isEmpty()
        || !shard.getLedger().getBatchTotals(acquirer, batches.getOldestBatchId()).isEmpty()
        || tables.getExceptions().getOpenCounts().getOrDefault(acquirer, 0L) > 0
        || tables.getVoids().getEntries().stream()
            .anyMatch(entry -> entry.getAcquirer().equals(acquirer));
  }

  private void applyBatchStep(BatchCommand step) {
    ShardBatches batches = tables.openBatches(step.getAcquirer());
    batches.applyCommand(step, this::voidWithoutProof);
    new BatchExceptions(shard, tables.getExceptions()).recordStep(step, batches);
  }

  private void applyResolution(ResolutionCommand command) {
    if (command.hasCaptureResults()) {
      new SaleCaptures(tables).applyResults(command.getCaptureResults());
      return;
    }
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
      tables.getStuckItems().recordUnresolvedCapture(intent);
    }
  }

  /** Queues a void of every transaction under the reference of the voided {@code operation}. */
  private void voidByReference(Operation operation) {
    tables
        .getVoids()
        .addEntry(
            tables
                .createVoidEntry(operation.getAcquirer(), operation.getReference())
                .setKind(Transactions.getKind(operation.getKind()))
                .build());
  }

  private void applyVoidResult(VoidResult result) {
    tables.getVoids().applyResult(result);
    if (result.getEntry().getCapturedAmount() > 0) {
      return;
    }
    if (shard.hasFormat2()) {
      tables.getStuckItems().recordVoidResult(result);
    }
    if (result.getEntry().getTransactionId() != 0
        && result.getStatus() != VoidResult.Status.REFUSED) {
      boolean isTooLate = result.getStatus() == VoidResult.Status.ALREADY_SETTLED;
      tables
          .getExceptions()
          .closeException(
              StrayVoids.createStrayKey(result.getEntry()),
              isTooLate ? Remedy.VOID_TOO_LATE : Remedy.VOIDED);
      automaticRemedies.recordVoid(result.getEntry(), isTooLate);
    }
  }
}
