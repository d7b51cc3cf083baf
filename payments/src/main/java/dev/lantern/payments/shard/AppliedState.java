package dev.lantern.payments.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.account.MerchantAccounts;
import dev.lantern.payments.account.MerchantListings;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.erasure.ErasureTable;
import dev.lantern.payments.erasure.ShardErasure;
import dev.lantern.payments.ledger.Ledger;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Posting;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.proto.ShardImage;
import dev.lantern.payments.resolution.proto.VoidEntry;
import dev.lantern.payments.settlement.proto.SettlementImage;
import dev.lantern.payments.webhook.WebhookOutbox;
import dev.lantern.replication.segment.SegmentedStorage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What every replica derives from a payment shard's journal, and each command's entry point. */
final class AppliedState implements ShardState {
  private final int shard;
  private final SegmentedStorage storage;
  private final ShardErasure erasure;
  private final RecordExpiry expiry;
  private final OperationTable operations;
  private final PaymentLifecycle lifecycle;
  private final AttemptOutcomes attemptOutcomes = new AttemptOutcomes(this);
  private final MerchantAccounts accounts;
  private final MerchantListings listings;
  private final EventLog eventLog;
  private final WebhookOutbox webhookOutbox;
  private final Ledger ledger;
  private final LedgerAuditor auditor;
  private final OperationTransitions transitions;
  private final OperationAdopter adopter;
  private final SettlementState settlement;
  private long journalTimeMs;
  private long epoch;
  private int formatVersion;
  private long recoveryId;

  AppliedState(
      int shard,
      Scheduler scheduler,
      BulkReadQueue bulkReads,
      SegmentedStorage storage,
      ShardImage image,
      SettlementState.Loader settlementLoader) {
    this.shard = shard;
    this.storage = storage;
    this.journalTimeMs = image.getJournalTimeMs();
    this.recoveryId = image.getRecoveryId();
    ErasureTable erasures = new ErasureTable(storage);
    this.expiry = new RecordExpiry(storage, erasures);
    this.erasure = new ShardErasure(storage, erasures, this::streamUnresolvedReferences);
    this.operations = new OperationTable(shard, scheduler, storage, erasures, image);
    this.lifecycle =
        new PaymentLifecycle(
            storage, operations, payment -> getSettlement().findLostCapture(payment));
    this.accounts = new MerchantAccounts(storage);
    this.listings = new MerchantListings(shard, storage, accounts, expiry::getExpiredTimeMs);
    this.eventLog = new EventLog(storage, image.getEventLog());
    this.webhookOutbox = new WebhookOutbox(storage);
    this.ledger = new Ledger(storage, accounts, image.getLedger());
    this.auditor = new LedgerAuditor(bulkReads, storage, operations, ledger);
    auditor.setMinStartSequence(expiry.getAuditSequence());
    this.transitions = new OperationTransitions(this);
    this.adopter = new OperationAdopter(this);
    this.settlement = settlementLoader.loadState(this, image.getSettlement());
  }

  /** Applies {@code command}, and returns the operation that it created or concerned, if any. */
  @Nullable Operation applyCommand(long journalIndex, long entryEpoch, ShardCommand command) {
    epoch = entryEpoch;
    formatVersion = command.getFormatVersion();
    journalTimeMs = Math.max(journalTimeMs, command.getTimeMs());
    advanceLedgerTime();
    switch (command.getKindCase()) {
      case INTENT -> {
        return transitions.applyIntent(command.getIntent());
      }
      case RESULT -> {
        return transitions.applyResult(command.getResult());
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
      case AUDIT_ID -> auditor.startAudit(command, journalIndex);
      case AUDIT_CHECKPOINT -> auditor.getCheckpoints().applyCommit(command.getAuditCheckpoint());
      case WEBHOOK_PROGRESS -> webhookOutbox.applyProgress(command.getWebhookProgress());
      case REJECTED_KEY_HASH -> RejectionFences.markRejected(storage, command.getRejectedKeyHash());
      case INVALID_KEY_HASH -> new InvalidKeyMarks(storage).addMark(command.getInvalidKeyHash());
      case RENEWED_REFERENCE -> transitions.applyRenewal(command.getRenewedReference());
      case SEALED_SEGMENT -> {
        storage.applySeal(command.getSealedSegment());
        erasure.getTable().handleSeal(command.getSealedSegment());
      }
      case EXPIRY -> {
        expiry.applyCommand(command.getExpiry(), journalTimeMs);
        auditor.setMinStartSequence(expiry.getAuditSequence());
      }
      case ERASURE ->
          skipSequences(
              erasure.applyCommand(command.getErasure(), journalTimeMs, getNextSequence()));
      case PAYOUT -> new PayoutTransitions(this).applyCommand(command.getPayout());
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
  public boolean hasFormat5() {
    return formatVersion >= FormatVersions.FORMAT_5;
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
  public SegmentedStorage getStorage() {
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
    operations.addIntent(
        payment.toBuilder().clearAttemptId().clearRelayId().setDeferral(deferral).build());
  }

  @Override
  public void failPayment(Operation payment) {
    Decision decision = Decision.newBuilder().setSource(DecisionSource.RESOLUTION).build();
    transitions.decideOperation(payment, Outcome.VOIDED, decision);
  }

  @Override
  public void adoptRefund(long reference, long transactionId, String transactionText) {
    attemptOutcomes.adoptRefund(reference, transactionId, hasFormat4() ? transactionText : "");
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
  public boolean isUnpaidPaymentIntent(int merchant, long rootReference) {
    return adopter.isUnpaidPaymentIntent(merchant, rootReference);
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
  public boolean recordDispute(String acquirer, DisputeNotice notice, boolean isSuperseded) {
    return new DisputeTransitions(this).applyNotice(acquirer, notice, isSuperseded);
  }

  @Override
  public void createPosting(int merchant, String currency, Posting.Builder posting) {
    new PayoutTransitions(this).createPosting(merchant, currency, posting);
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
  public @Nullable Operation adoptOperation(
      Operation request, long transactionId, String transactionText) {
    return adopter.adoptOperation(request, transactionId, hasFormat4() ? transactionText : "");
  }

  @Override
  public @Nullable Operation adoptDeferredRefund(Operation refund) {
    return adopter.adoptDeferredRefund(refund);
  }

  @Override
  public @Nullable Operation findOperationByKey(int merchant, ByteString key) {
    return adopter.findOperationByKey(merchant, key);
  }

  @Override
  public void claimAdoptedKey(int merchant, ByteString key, long reference) {
    adopter.claimAdoptedKey(merchant, key, reference);
  }

  /** Returns how many operations this instance has adopted. It is not replicated state. */
  long getAdoptionCount() {
    return adopter.getAdoptionCount();
  }

  /** Returns the epoch of the current command's entry. */
  long getEpoch() {
    return epoch;
  }

  /** Returns the cluster format of the current command. */
  int getFormatVersion() {
    return formatVersion;
  }

  void incrementJournalTime() {
    journalTimeMs++;
    advanceLedgerTime();
  }

  private void advanceLedgerTime() {
    if (hasFormat4()) {
      ledger.advanceTime(journalTimeMs);
    }
  }

  AttemptOutcomes getAttemptOutcomes() {
    return attemptOutcomes;
  }

  OperationTransitions getTransitions() {
    return transitions;
  }

  /** Returns the id of the last recovery whose gap is applied. */
  long getRecoveryId() {
    return recoveryId;
  }

  RecordExpiry getExpiry() {
    return expiry;
  }

  ShardErasure getErasure() {
    return erasure;
  }

  /** Returns the references of the pending operations and of the queued voids. */
  LongStream streamUnresolvedReferences() {
    Stream<Operation> pending =
        Stream.concat(
            getOpenOperations().stream().map(OpenOperation::getIntent),
            getDeferredOperations().getOperations().stream());
    List<VoidEntry> voids =
        settlement.captureImage() instanceof SettlementImage image
            ? image.getVoidsList()
            : List.of();
    return LongStream.concat(
        pending.mapToLong(Operation::getReference),
        voids.stream().mapToLong(VoidEntry::getReference));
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
}
