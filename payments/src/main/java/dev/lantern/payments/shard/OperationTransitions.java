package dev.lantern.payments.shard;

import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.IntentCommand;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import dev.lantern.payments.proto.ResultCommand;
import dev.lantern.payments.shard.PaymentLifecycle.Admission;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates and decides operations, with their listings, postings and events, on every replica. */
final class OperationTransitions {
  private final AppliedState state;
  private final OperationTable operations;
  private final PaymentLifecycle lifecycle;

  /** The names of acquirers and currencies. */
  private final Map<String, String> internedNames = new HashMap<>();

  OperationTransitions(AppliedState state) {
    this.state = state;
    this.operations = state.getOperations();
    this.lifecycle = state.getLifecycle();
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
  void applyRenewal(long reference) {
    if (operations.renewIntent(reference) instanceof OpenOperation open
        && open.getIntent().getBatchId() != 0) {
      state.getSettlement().assignBatch(open.getIntent());
    }
  }

  @Nullable Operation applyIntent(IntentCommand command) {
    if (state.getExpiry().hasExpiredRoot(command.getRequest())) {
      return null;
    }

    // The leader checked this too, but an earlier proposal may have changed the payment since.
    if (!(lifecycle.checkAdmission(command.getRequest(), state.getFormatVersion())
        instanceof Admission.Admitted admitted)) {
      return null;
    }
    Operation.Builder request = admitted.request().toBuilder();
    if (command.getIsDeferred()) {
      request.clearAttemptId().setDeferral(Deferral.getDefaultInstance());
    }
    Operation intent = createIntent(request, command.getKeySlot());
    if (intent.hasRevision()) {
      operations.indexKey(command.getRevisionSlot(), intent.getReference());
    }
    if (intent.getKind() == OperationKind.REFUND
        && !intent.hasDeferral()
        && isExcessRefund(intent)) {
      Decision decision = Decision.newBuilder().setSource(DecisionSource.RESOLUTION).build();
      return state.getAttemptOutcomes().applyOutcome(intent, Outcome.DECLINED, decision, false);
    }
    return intent;
  }

  /** A further attempt proves that no earlier one was paid (P8). */
  private boolean isExcessRefund(Operation intent) {
    return (state.hasFormat5() && findRefundableAmount(intent) < 0)
        || (Attempts.hasParent(intent)
            && new DisputeTransitions(state)
                .isExcessRefund(operations.getOperation(intent.getParentReference())));
  }

  /**
   * Returns the refund limit of the charge of {@code refund}, less approved and pending refunds.
   */
  long findRefundableAmount(Operation refund) {
    PaymentState payment =
        lifecycle.getState(operations.getOperation(refund.getPaymentReference()));
    return state.getSettlement().findRefundLimit(refund)
        - payment.getRefundedAmount()
        - payment.getRefundingAmount();
  }

  Operation createIntent(Operation.Builder request, long keySlot) {
    Operation.Builder builder =
        request
            .setReference(operations.assignReference())
            .setCreatedAtMs(state.getJournalTimeMs())
            .setIntentEpoch(state.getEpoch())
            .setAcquirer(internName(request.getAcquirer()))
            .setCurrency(internName(request.getCurrency()));
    OperationKind kind = builder.getKind();
    if (Operations.isSettleable(kind) && !builder.hasDeferral()) {
      builder.setBatchId(state.getSettlement().assignBatch(builder));
    }
    Operation intent = builder.build();
    if (!intent.getIdempotencyKey().isEmpty()) {
      operations.indexKey(keySlot, intent.getReference());
    }
    boolean namesRedactedCustomer = state.getErasure().recordIntent(intent);
    state.getExpiry().recordIntent(intent);
    listIntent(intent);
    Operation operation = intent;
    if (Operations.isExternal(kind)) {
      operations.addIntent(intent);
      lifecycle.recordIntent(intent);
    } else {
      operation = decideOperation(intent, Outcome.APPROVED, Decision.getDefaultInstance());
    }
    if (namesRedactedCustomer) {
      state.getErasure().redactIntent(intent);
    }
    return operation;
  }

  /** An intent has left the CPU cache by the time of its result, and shared strings have not. */
  private String internName(String name) {
    return internedNames.computeIfAbsent(name, Function.identity());
  }

  void listIntent(Operation intent) {
    if (Revisions.isRoot(intent)) {
      addToListing(intent, Listing.PAYMENTS);
    } else if (intent.getKind() == OperationKind.REFUND && !Attempts.hasParent(intent)) {
      addToListing(intent, Listing.REFUNDS);
    }
  }

  @Nullable Operation applyResult(ResultCommand command) {
    Operation operation = operations.findOperation(command.getReference());
    if (operation == null) {
      return null;
    }
    if (operation.getOutcome() == Outcome.PENDING && !operation.hasDeferral()) {
      operation =
          state
              .getAttemptOutcomes()
              .applyOutcome(
                  operation, command.getOutcome(), command.getDecision(), command.getIsRejected());
    }
    if (command.getOutcome() == Outcome.APPROVED) {
      recordIfStray(
          operation,
          command.getDecision().getTransactionId(),
          command.getDecision().getTransactionText(),
          operation.getAmount());
    }
    for (int index = 0; index < command.getOtherTransactionIdsCount(); index++) {
      long amount =
          state.hasFormat3() && index < command.getOtherAmountsCount()
              ? command.getOtherAmounts(index)
              : 0;
      recordIfStray(
          operation,
          command.getOtherTransactionIds(index),
          index < command.getOtherTransactionTextsCount()
              ? command.getOtherTransactionTexts(index)
              : "",
          amount > 0 ? amount : operation.getAmount());
    }
    return operation;
  }

  /** The only transition out of PENDING: the record, postings and events are one step (P2). */
  Operation decideOperation(Operation intent, Outcome outcome, Decision decision) {
    // Events are listed by time and then reference, and each holds the total refunded so far.
    if (intent.getKind() == OperationKind.REFUND
        && outcome == Outcome.APPROVED
        && lifecycle.precedesLastRefundEvent(intent, state.getJournalTimeMs())) {
      state.incrementJournalTime();
    }
    Operation operation =
        Operations.applyDecision(
            intent,
            outcome,
            addPaymentState(intent, outcome, decision)
                .setHasChargeEvents(
                    state.hasFormat4() && !lifecycle.isRecoveredCancellation(intent))
                .setEpoch(state.getEpoch())
                .setDelayMs(state.getJournalTimeMs() - intent.getCreatedAtMs())
                .build());
    operations.storeFinalOperation(operation);
    lifecycle.recordDecision(operation, state.getFormatVersion());
    if (Operations.isPosted(operation)) {
      state.getLedger().postApproval(operation);
      state.getAuditor().observeApproval(operation);
    } else if (operation.hasPosting() && outcome == Outcome.APPROVED) {
      state.getLedger().postBalanceChange(operation);
      state.getAuditor().observeApproval(operation);
      if (!BalanceChanges.isPayoutEvent(operation)) {
        addToListing(operation, Listing.POSTINGS);
      }
    }
    Listing event = Operations.findEventListing(operation);
    if (event != null) {
      addToListing(operation, event);
      state.getEventLog().appendEvent(References.getSequence(operation.getReference()));
    }
    if (Operations.findSubsetListing(operation) instanceof Listing subset) {
      addToListing(operation, subset);
    }
    if (concernsSettlement(operation)) {
      state.getSettlement().recordDecision(operation);
    }
    if (intent.getKind() == OperationKind.REFUND && !Attempts.hasParent(intent)) {
      state.getSettlement().recordRefundOutcome(intent, outcome);
    }
    if (intent.getKind() == OperationKind.CAPTURE && !Attempts.hasParent(intent)) {
      state.getSettlement().recordCaptureOutcome(operation);
    }
    return operation;
  }

  /**
   * Settlement has already seen the attempt that decides a deferred operation. A capture that left
   * its batch needs no void, nor does the cancellation of a payment that holds no funds.
   */
  private boolean concernsSettlement(Operation operation) {
    if (operation.getKind() == OperationKind.CANCEL) {
      return !operation.hasRevision();
    }
    return operation.getDecision().getAttemptReference() == 0
        && !(operation.getKind() == OperationKind.CAPTURE
            && operation.getOutcome() == Outcome.VOIDED);
  }

  private Decision.Builder addPaymentState(Operation intent, Outcome outcome, Decision decision) {
    if (!state.hasFormat2()
        || (intent.getKind() != OperationKind.CAPTURE
            && intent.getKind() != OperationKind.REFUND)) {
      return decision.toBuilder();
    }
    Operation payment = operations.getOperation(intent.getPaymentReference());
    return decision.toBuilder()
        .setHasPaymentEventId(
            state.hasFormat3()
                && intent.getKind() == OperationKind.CAPTURE
                && outcome == Outcome.APPROVED)
        .setPaymentState(Event.computeStateAfter(intent, outcome, lifecycle.getState(payment)));
  }

  private void recordIfStray(
      Operation operation, long transactionId, String transactionText, long amount) {
    if (isStrayApproval(operation, transactionId)) {
      state.getSettlement().recordStrayApproval(operation, transactionId, transactionText, amount);
    }
  }

  private void addToListing(Operation operation, Listing listing) {
    state
        .getListings()
        .appendEntry(
            operation.getMerchant(), listing, state.getJournalTimeMs(), operation.getReference());
  }
}
