package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.account.MerchantAccounts;
import dev.lantern.payments.account.MerchantListings;
import dev.lantern.payments.ledger.Ledger;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.IntentCommand;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ResultCommand;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.proto.ShardImage;
import dev.lantern.payments.shard.PaymentLifecycle.Admission;
import dev.lantern.payments.webhook.WebhookOutbox;
import dev.lantern.replication.storage.ShardStorage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What every replica derives from a payment shard's journal, and the transitions between. */
final class AppliedState implements ShardState {
  private final int shard;
  private final ShardStorage storage;
  private final OperationTable operations;
  private final PaymentLifecycle lifecycle;
  private final AttemptOutcomes attemptOutcomes = new AttemptOutcomes(this);
  private final MerchantAccounts accounts;
  private final MerchantListings listings;
  private final EventLog eventLog;
  private final WebhookOutbox webhookOutbox;
  private final Ledger ledger;
  private final LedgerAuditor auditor;
  private final SettlementState settlement;
  private long journalTimeMs;
  private long epoch;
  private int formatVersion;
  private long adoptionCount;
  private long recoveryId;

  AppliedState(
      int shard,
      Scheduler scheduler,
      BulkReadQueue bulkReads,
      ShardStorage storage,
      ShardImage image,
      SettlementState.Loader settlementLoader) {
    this.shard = shard;
    this.storage = storage;
    this.journalTimeMs = image.getJournalTimeMs();
    this.recoveryId = image.getRecoveryId();
    this.operations = new OperationTable(shard, scheduler, storage, image);
    this.lifecycle =
        new PaymentLifecycle(
            storage, operations, payment -> getSettlement().findLostCapture(payment));
    this.accounts = new MerchantAccounts(storage);
    this.listings = new MerchantListings(shard, storage, accounts);
    this.eventLog = new EventLog(storage, image.getEventLog());
    this.webhookOutbox = new WebhookOutbox(storage);
    this.ledger = new Ledger(accounts, image.getLedger());
    this.auditor = new LedgerAuditor(bulkReads, storage, operations, ledger);
    this.settlement = settlementLoader.loadState(this, image.getSettlement());
  }

  /** Applies {@code command}, and returns the operation that it created or concerned, if any. */
  @Nullable Operation applyCommand(long journalIndex, long entryEpoch, ShardCommand command) {
    epoch = entryEpoch;
    formatVersion = command.getFormatVersion();
    journalTimeMs = Math.max(journalTimeMs, command.getTimeMs());
    switch (command.getKindCase()) {
      case INTENT -> {
        return applyIntent(command.getIntent());
      }
      case RESULT -> {
        return applyResult(command.getResult());
      }
      case SETTLEMENT -> settlement.applyCommand(command.getSettlement());
      case SKIPPED_SEQUENCE_COUNT -> {
        if (command.getSkippedSequenceCount() > 0) {
          recoveryId = command.getRecoveryId();
          if (hasFormat2()) {
            settlement.recordJournalGap();
          }
        }
        operations.skipSequences(command.getSkippedSequenceCount());
      }
      case AUDIT_ID -> auditor.startAudit(command.getAuditId(), journalIndex);
      case WEBHOOK_PROGRESS -> webhookOutbox.applyProgress(command.getWebhookProgress());
      case REJECTED_KEY_HASH -> RejectionFences.markRejected(storage, command.getRejectedKeyHash());
      case INVALID_KEY_HASH -> new InvalidKeyMarks(storage).addMark(command.getInvalidKeyHash());
      case RENEWED_REFERENCE -> applyRenewal(command.getRenewedReference());
      case KIND_NOT_SET ->
          throw new IllegalStateException(
              "shard=" + shard + " index=" + journalIndex + " has a command of a newer format");
    }
    return null;
  }

  Supplier<ByteString> captureImage() {
    accounts.flushAccounts(Integer.MAX_VALUE);
    ShardImage.Builder image =
        ShardImage.newBuilder()
            .setJournalTimeMs(journalTimeMs)
            .setRecoveryId(recoveryId)
            .setLedger(ledger.captureImage())
            .setEventLog(eventLog.captureImage());
    operations.captureCounters(image);
    // Only references are copied here: reading thousands of intents would stall the loop.
    List<OpenOperation> openOperations = new ArrayList<>(operations.getOpenOperations());
    image.addAllOpenOperations(operations.getDeferredOperations().getOperations());
    Message settlementImage = settlement.captureImage();
    return () -> {
      openOperations.forEach(open -> image.addOpenOperations(open.getIntent()));
      return image.setSettlement(settlementImage.toByteString()).build().toByteString();
    };
  }

  @Override
  public int getShard() {
    return shard;
  }

  @Override
  public long getCaptureReference(Operation payment) {
    long reference = lifecycle.getState(payment).getCaptureReference();
    return reference == 0 ? 0 : Attempts.getAttemptReference(operations.getOperation(reference));
  }

  @Override
  public long getJournalTimeMs() {
    return journalTimeMs;
  }

  @Override
  public boolean hasFormat2() {
    return formatVersion >= FormatVersions.FORMAT_2;
  }

  @Override
  public boolean hasFormat3() {
    return formatVersion >= FormatVersions.FORMAT_3;
  }

  @Override
  public boolean hasFormat4() {
    return formatVersion >= FormatVersions.FORMAT_4;
  }

  @Override
  public long getNextSequence() {
    return operations.getNextSequence();
  }

  @Override
  public void skipSequences(long count) {
    operations.skipSequences(count);
  }

  @Override
  public ShardStorage getStorage() {
    return storage;
  }

  @Override
  public Ledger getLedger() {
    return ledger;
  }

  @Override
  public @Nullable Operation findOperation(long reference) {
    return operations.findOperation(reference);
  }

  @Override
  public Collection<OpenOperation> getOpenOperations() {
    return operations.getOpenOperations();
  }

  @Override
  public boolean voidOperation(long reference) {
    OpenOperation open = operations.findOpenOperation(reference);
    if (open == null || (open.getIntent().getKind() == OperationKind.CAPTURE && !hasFormat2())) {
      return false;
    }
    Decision decision = Decision.newBuilder().setSource(DecisionSource.RESOLUTION).build();
    attemptOutcomes.applyOutcome(open.getIntent(), Outcome.VOIDED, decision, false);
    return true;
  }

  @Override
  public DeferredOperations getDeferredOperations() {
    return operations.getDeferredOperations();
  }

  @Override
  public void deferPayment(Operation payment) {
    // No further attempt starts while one is open (P1).
    Deferral.Builder deferral = Deferral.newBuilder().setOpenReference(payment.getReference());
    operations.addIntent(payment.toBuilder().clearAttemptId().setDeferral(deferral).build());
  }

  @Override
  public void failPayment(Operation payment) {
    Decision decision = Decision.newBuilder().setSource(DecisionSource.RESOLUTION).build();
    decideOperation(payment, Outcome.VOIDED, decision);
  }

  @Override
  public void adoptRefund(long reference, long transactionId) {
    attemptOutcomes.adoptRefund(reference, transactionId);
  }

  @Override
  public void failRefund(Operation refund) {
    attemptOutcomes.failRefund(refund);
  }

  @Override
  public void declineRefund(Operation refund) {
    attemptOutcomes.declineRefund(refund);
  }

  @Override
  public long getUnreservedAmount(Operation payment) {
    return lifecycle.getUnreservedAmount(payment);
  }

  @Override
  public long getChargeTransactionId(Operation payment) {
    return lifecycle.getChargeTransactionId(payment, lifecycle.getState(payment));
  }

  @Override
  public boolean decideCapture(long reference, boolean isApproved) {
    return attemptOutcomes.decideCapture(reference, isApproved);
  }

  @Override
  public Operation createTombstone(long reference, String acquirer) {
    return operations.createTombstone(reference, acquirer, journalTimeMs);
  }

  @Override
  public @Nullable Operation adoptOperation(Operation request, long transactionId) {
    Decision.Builder decision =
        Decision.newBuilder().setTransactionId(transactionId).setSource(DecisionSource.RESOLUTION);
    if (request.hasDeferral()) {
      adoptionCount++;
      return decideOperation(request, Outcome.APPROVED, decision.build());
    }
    Operation intent = adoptIntent(request);
    if (intent == null) {
      return null;
    }
    if (hasFormat3() && intent.getKind() == OperationKind.CAPTURE && !Attempts.hasParent(intent)) {
      // The lost history may have captured a duplicate of the approval that the ledger holds.
      intent = intent.toBuilder().setOriginalTransactionId(transactionId).build();
    }
    Operation approval =
        attemptOutcomes.applyOutcome(intent, Outcome.APPROVED, decision.build(), false);
    if (hasFormat3() && approval.getKind() == OperationKind.AUTHORIZATION) {
      lifecycle.alignExpiry(approval);
    }
    return approval;
  }

  @Override
  public @Nullable Operation adoptDeferredRefund(Operation refund) {
    Operation intent =
        adoptIntent(refund.toBuilder().setDeferral(Deferral.getDefaultInstance()).build());
    if (intent != null) {
      operations.addIntent(intent);
    }
    return intent;
  }

  private @Nullable Operation adoptIntent(Operation request) {
    // The key of an attempt needs no index entry, because its parent is decided with it.
    ByteString key = Attempts.hasParent(request) ? ByteString.EMPTY : request.getIdempotencyKey();
    OperationTable.KeySlot keySlot = probeKey(request.getMerchant(), key);
    Operation holder = key.isEmpty() ? null : keySlot.operation();
    if ((holder != null && !Operations.isAdoptedClaimOf(holder, request.getReference()))
        || !(lifecycle.checkAdmission(request, formatVersion)
            instanceof Admission.Admitted admitted)) {
      return null;
    }
    Operation intent =
        admitted.request().toBuilder()
            .setReference(operations.adoptReference(request.getReference()))
            .setCreatedAtMs(journalTimeMs)
            .setIntentEpoch(epoch)
            .build();
    if (!key.isEmpty() && holder == null) {
      operations.indexKey(keySlot.slot(), intent.getReference());
    }
    adoptionCount++;
    auditor.excludeLaterRecord(intent);
    lifecycle.recordIntent(intent);
    listIntent(intent);
    return intent;
  }

  @Override
  public @Nullable Operation findOperationByKey(int merchant, ByteString key) {
    return probeKey(merchant, key).operation();
  }

  @Override
  public void claimAdoptedKey(int merchant, ByteString key, long reference) {
    createIntent(
        Operation.newBuilder()
            .setKind(OperationKind.KEY_CLAIM)
            .setMerchant(merchant)
            .setIdempotencyKey(key)
            .setPaymentReference(reference),
        probeKey(merchant, key).slot());
  }

  private OperationTable.KeySlot probeKey(int merchant, ByteString key) {
    return operations.probeKey(new KeyHash().hashKey(merchant, key), merchant, key);
  }

  /** Returns how many operations this instance has adopted. It is not replicated state. */
  long getAdoptionCount() {
    return adoptionCount;
  }

  /** Returns the id of the last recovery whose gap is applied. */
  long getRecoveryId() {
    return recoveryId;
  }

  OperationTable getOperations() {
    return operations;
  }

  PaymentLifecycle getLifecycle() {
    return lifecycle;
  }

  MerchantAccounts getAccounts() {
    return accounts;
  }

  MerchantListings getListings() {
    return listings;
  }

  EventLog getEventLog() {
    return eventLog;
  }

  WebhookOutbox getWebhookOutbox() {
    return webhookOutbox;
  }

  LedgerAuditor getAuditor() {
    return auditor;
  }

  SettlementState getSettlement() {
    return settlement;
  }

  /** Returns whether {@code transactionId} is an approval that {@code operation} did not adopt. */
  static boolean isStrayApproval(Operation operation, long transactionId) {
    // A capture reports its authorization's id, which must never be voided on its account.
    return transactionId != 0
        && operation.getKind() != OperationKind.CAPTURE
        && (operation.getOutcome() != Outcome.APPROVED
            || operation.getDecision().getTransactionId() != transactionId);
  }

  /** A sale keeps its batch, whose idle time restarts. An authorization has no batch. */
  private void applyRenewal(long reference) {
    if (operations.renewIntent(reference) instanceof OpenOperation open
        && open.getIntent().getBatchId() != 0) {
      settlement.assignBatch(open.getIntent());
    }
  }

  private @Nullable Operation applyIntent(IntentCommand command) {
    // The leader checked this too, but an earlier proposal may have changed the payment since.
    if (!(lifecycle.checkAdmission(command.getRequest(), formatVersion)
        instanceof Admission.Admitted admitted)) {
      return null;
    }
    Operation.Builder request = admitted.request().toBuilder();
    if (command.getIsDeferred()) {
      request.clearAttemptId().setDeferral(Deferral.getDefaultInstance());
    }
    return createIntent(request, command.getKeySlot());
  }

  Operation createIntent(Operation.Builder request, long keySlot) {
    Operation.Builder builder =
        request
            .setReference(operations.assignReference())
            .setCreatedAtMs(journalTimeMs)
            .setIntentEpoch(epoch);
    OperationKind kind = builder.getKind();
    if (Operations.isSettleable(kind) && !builder.hasDeferral()) {
      builder.setBatchId(settlement.assignBatch(builder.build()));
    }
    Operation intent = builder.build();
    if (!intent.getIdempotencyKey().isEmpty()) {
      operations.indexKey(keySlot, intent.getReference());
    }
    if (!Operations.isExternal(kind)) {
      return decideOperation(intent, Outcome.APPROVED, Decision.getDefaultInstance());
    }
    operations.addIntent(intent);
    lifecycle.recordIntent(intent);
    listIntent(intent);
    return intent;
  }

  private void listIntent(Operation intent) {
    if (Operations.isPayment(intent.getKind())) {
      addToListing(intent, Listing.PAYMENTS);
    } else if (intent.getKind() == OperationKind.REFUND && !Attempts.hasParent(intent)) {
      addToListing(intent, Listing.REFUNDS);
    }
  }

  private @Nullable Operation applyResult(ResultCommand command) {
    Operation operation = operations.findOperation(command.getReference());
    if (operation == null) {
      return null;
    }
    if (operation.getOutcome() == Outcome.PENDING && !operation.hasDeferral()) {
      operation =
          attemptOutcomes.applyOutcome(
              operation, command.getOutcome(), command.getDecision(), command.getIsRejected());
    }
    if (command.getOutcome() == Outcome.APPROVED) {
      recordIfStray(operation, command.getDecision().getTransactionId(), operation.getAmount());
    }
    for (int index = 0; index < command.getOtherTransactionIdsCount(); index++) {
      long amount =
          hasFormat3() && index < command.getOtherAmountsCount()
              ? command.getOtherAmounts(index)
              : 0;
      recordIfStray(
          operation,
          command.getOtherTransactionIds(index),
          amount > 0 ? amount : operation.getAmount());
    }
    return operation;
  }

  /** The only transition out of PENDING: the record, postings and events are one step (P2). */
  Operation decideOperation(Operation intent, Outcome outcome, Decision decision) {
    // Events are listed by time and then reference, and each holds the total refunded so far.
    if (intent.getKind() == OperationKind.REFUND
        && outcome == Outcome.APPROVED
        && lifecycle.precedesLastRefundEvent(intent, journalTimeMs)) {
      journalTimeMs++;
    }
    Operation operation =
        Operations.applyDecision(
            intent,
            outcome,
            addPaymentState(intent, outcome, decision)
                .setHasChargeEvents(hasFormat4() && !lifecycle.isRecoveredCancellation(intent))
                .setEpoch(epoch)
                .setDelayMs(journalTimeMs - intent.getCreatedAtMs())
                .build());
    operations.storeFinalOperation(operation);
    lifecycle.recordDecision(operation, formatVersion);
    if (Operations.isPosted(operation)) {
      ledger.postApproval(operation);
      auditor.observeApproval(operation);
    }
    Listing event = Operations.findEventListing(operation);
    if (event != null) {
      addToListing(operation, event);
      eventLog.appendEvent(References.getSequence(operation.getReference()));
    }
    if (Operations.findSubsetListing(operation) instanceof Listing subset) {
      addToListing(operation, subset);
    }
    if (concernsSettlement(operation)) {
      settlement.recordDecision(operation);
    }
    if (intent.getKind() == OperationKind.REFUND && !Attempts.hasParent(intent)) {
      settlement.recordRefundOutcome(intent, outcome);
    }
    if (intent.getKind() == OperationKind.CAPTURE && !Attempts.hasParent(intent)) {
      settlement.recordCaptureOutcome(operation);
    }
    return operation;
  }

  /**
   * Settlement has already seen the attempt that decides a deferred operation. A capture that left
   * its batch needs no void, nor does the cancellation of a payment that holds no funds.
   */
  private boolean concernsSettlement(Operation operation) {
    if (operation.getKind() == OperationKind.CANCEL) {
      return !Operations.isUnsuccessful(operations.getOperation(operation.getPaymentReference()));
    }
    return operation.getDecision().getAttemptReference() == 0
        && !(operation.getKind() == OperationKind.CAPTURE
            && operation.getOutcome() == Outcome.VOIDED);
  }

  private Decision.Builder addPaymentState(Operation intent, Outcome outcome, Decision decision) {
    if (!hasFormat2()
        || (intent.getKind() != OperationKind.CAPTURE
            && intent.getKind() != OperationKind.REFUND)) {
      return decision.toBuilder();
    }
    Operation payment = operations.getOperation(intent.getPaymentReference());
    return decision.toBuilder()
        .setHasPaymentEventId(
            hasFormat3()
                && intent.getKind() == OperationKind.CAPTURE
                && outcome == Outcome.APPROVED)
        .setPaymentState(Event.computeStateAfter(intent, outcome, lifecycle.getState(payment)));
  }

  private void recordIfStray(Operation operation, long transactionId, long amount) {
    if (isStrayApproval(operation, transactionId)) {
      settlement.recordStrayApproval(operation, transactionId, amount);
    }
  }

  private void addToListing(Operation operation, Listing listing) {
    listings.appendEntry(operation.getMerchant(), listing, journalTimeMs, operation.getReference());
  }
}
