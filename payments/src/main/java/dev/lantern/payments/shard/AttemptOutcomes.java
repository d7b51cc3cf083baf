package dev.lantern.payments.shard;

import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.DeferralOrBuilder;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;

/**
 * Applies the outcome of an attempt. It decides a payment. It decides a capture or refund only if
 * it is the acquirer's decision, and otherwise defers that operation for another attempt (P8).
 */
final class AttemptOutcomes {
  private static final int MAX_REJECTION_COUNT = 8;

  private final AppliedState state;

  AttemptOutcomes(AppliedState state) {
    this.state = state;
  }

  /**
   * Ends the open {@code intent}, and returns its new record.
   *
   * @param isRejected a DECLINED outcome stands for a call that the acquirer did not process
   */
  Operation applyOutcome(Operation intent, Outcome outcome, Decision decision, boolean isRejected) {
    boolean hasParent = Attempts.hasParent(intent);
    if (!hasParent && !(Attempts.isDeferrable(intent.getKind()) && state.hasFormat2())) {
      return state.getTransitions().decideOperation(intent, outcome, decision);
    }
    boolean isVoidedRefund = outcome == Outcome.VOIDED && intent.getKind() == OperationKind.REFUND;
    // A stale request was delayed in the network, or overtaken by its own void.
    boolean isFailure =
        isRejected
            || isVoidedRefund
            || decision.getDeclineReason() == DeclineReason.DECLINE_REASON_STALE_REQUEST;
    Operation parent = getParent(intent);
    Deferral.Builder deferral = parent.getDeferral().toBuilder().clearOpenReference();
    if (leavesCaptureInDoubt(intent, outcome, decision, isFailure)) {
      deferral.setIsInDoubt(true);
    }
    if (isFailure && countRejections(deferral) < MAX_REJECTION_COUNT) {
      deferral
          .addFailedReferences(intent.getReference())
          .setVoidedCount(deferral.getVoidedCount() + (isVoidedRefund ? 1 : 0));
    }
    // A rejection says nothing about an earlier attempt, which may have charged the customer.
    boolean isFinal =
        isFailure
            ? countRejections(deferral) >= MAX_REJECTION_COUNT && !deferral.getIsInDoubt()
            : outcome == Outcome.APPROVED || outcome == Outcome.DECLINED;
    if (hasParent) {
      Operation attempt = state.getTransitions().decideOperation(intent, outcome, decision);
      if (isFinal) {
        decideParent(
            parent,
            outcome,
            decision.toBuilder().setAttemptReference(intent.getReference()),
            deferral);
      } else {
        deferOperation(parent, deferral);
        if (isFailure) {
          recordFailedAttempt(attempt, deferral);
        }
      }
      return attempt;
    }
    if (isFinal) {
      return state.getTransitions().decideOperation(intent, outcome, decision);
    }
    Operation deferred = deferOperation(intent, deferral);
    if (isVoidedRefund) {
      state.getSettlement().recordDecision(intent.toBuilder().setOutcome(outcome).build());
    } else if (isFailure) {
      recordFailedAttempt(intent, deferral);
    }
    return deferred;
  }

  /** Tells settlement of a failed {@code attempt} whose operation stays pending. */
  private void recordFailedAttempt(Operation attempt, Deferral.Builder deferral) {
    if (deferral.getIsInDoubt()) {
      state.getSettlement().recordUnresolvedCapture(attempt);
    } else if (attempt.getKind() == OperationKind.REFUND
        && attempt.getOutcome() == Outcome.DECLINED) {
      state.getSettlement().recordRejectedRefund(attempt);
    }
  }

  /** Approves a deferred refund, of which the attempt with {@code reference} has been paid. */
  void adoptRefund(long reference, long transactionId, String transactionText) {
    Operation attempt = state.findOperation(reference);
    if (attempt == null || attempt.getKind() != OperationKind.REFUND || hasExpiredParent(attempt)) {
      return;
    }
    Operation parent = getParent(attempt);
    // With an open attempt it is too late, and the final report shows the payment as a stray.
    if (parent.hasDeferral() && parent.getDeferral().getOpenReference() == 0) {
      decideUnsent(
          parent,
          Outcome.APPROVED,
          Decision.newBuilder()
              .setTransactionId(transactionId)
              .setTransactionText(transactionText)
              .setAdoptedReference(reference));
    }
  }

  /** Returns false, unless it decided the pending capture that {@code reference} belongs to. */
  boolean decideCapture(long reference, boolean isApproved) {
    Operation attempt = state.findOperation(reference);
    if (attempt == null
        || attempt.getKind() != OperationKind.CAPTURE
        || hasExpiredParent(attempt)) {
      return false;
    }
    Operation parent = getParent(attempt);
    if (parent.getOutcome() != Outcome.PENDING) {
      return false;
    }
    decideUnsent(
        parent,
        isApproved ? Outcome.APPROVED : Outcome.DECLINED,
        Decision.newBuilder().setTransactionId(isApproved ? parent.getOriginalTransactionId() : 0));
    return true;
  }

  /** Fails a deferred refund that has no open attempt, and several that were voided. */
  void failRefund(Operation parent) {
    Deferral deferral = parent.getDeferral();
    decideParent(
        parent,
        Outcome.VOIDED,
        Decision.newBuilder()
            .setSource(DecisionSource.RESOLUTION)
            .setAttemptReference(deferral.getFailedReferencesList().getLast()),
        deferral.toBuilder());
  }

  void declineRefund(Operation parent) {
    decideUnsent(parent, Outcome.DECLINED, Decision.newBuilder());
  }

  /** Only an attempt has a batch, so one is created unless one is open. */
  private void decideUnsent(Operation parent, Outcome outcome, Decision.Builder decision) {
    Operation attempt = state.getOperations().getOperation(Attempts.getAttemptReference(parent));
    if (attempt.hasDeferral()) {
      attempt =
          state
              .getTransitions()
              .createIntent(Attempts.createRequest(parent).toBuilder().clearIdempotencyKey(), 0);
    }
    applyOutcome(attempt, outcome, decision.setSource(DecisionSource.RESOLUTION).build(), false);
  }

  private void decideParent(
      Operation parent, Outcome outcome, Decision.Builder decision, Deferral.Builder deferral) {
    state
        .getTransitions()
        .decideOperation(
            parent,
            outcome,
            decision.addAllFailedReferences(deferral.getFailedReferencesList()).build());
  }

  private Operation deferOperation(Operation parent, Deferral.Builder deferral) {
    Operation deferred = parent.toBuilder().clearAttemptId().setDeferral(deferral).build();
    state.getOperations().addIntent(deferred);
    return deferred;
  }

  /** Returns whether the attempt ends although one of its sends got no result. */
  private static boolean leavesCaptureInDoubt(
      Operation intent, Outcome outcome, Decision decision, boolean isFailure) {
    return intent.getKind() == OperationKind.CAPTURE
        && (outcome == Outcome.VOIDED
            || (isFailure && decision.getSource() == DecisionSource.RESOLUTION));
  }

  /** Returns whether one more rejection would decline the operation with {@code deferral}. */
  static boolean isNextRejectionFinal(Deferral deferral) {
    return countRejections(deferral) + 1 >= MAX_REJECTION_COUNT && !deferral.getIsInDoubt();
  }

  private static int countRejections(DeferralOrBuilder deferral) {
    return deferral.getFailedReferencesCount() - deferral.getVoidedCount();
  }

  /** An unsent attempt can outlive its final parent. Release 0.4.0 halts where this is true. */
  private boolean hasExpiredParent(Operation attempt) {
    return Attempts.hasParent(attempt)
        && state
                .getOperations()
                .findUnexpiredOperation(References.getSequence(attempt.getParentReference()))
            == null;
  }

  private Operation getParent(Operation attempt) {
    return Attempts.hasParent(attempt)
        ? state.getOperations().getOperation(attempt.getParentReference())
        : attempt;
  }
}
