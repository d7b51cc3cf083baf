package dev.lantern.payments.shard;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.DisputeStatus;
import dev.lantern.payments.operation.Disputes;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.Dispute;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;

/**
 * Applies an acquirer's notices to a payment's disputes. The payment's state holds each dispute's
 * id and status, and a status only rises, so a repeated notice has no effect. The loss of a won
 * dispute is booked as a second dispute with the same id.
 */
record DisputeTransitions(AppliedState state) {
  /** Bounds the size of a payment's state. */
  private static final int MAX_DISPUTE_COUNT = 20;

  /** See {@link ShardState#recordDispute}. */
  boolean applyNotice(String acquirer, DisputeNotice notice, boolean isSuperseded) {
    Operation payment = state.findOperation(notice.getCharge().getReference());
    if (payment == null
        || !Operations.isPayment(payment.getKind())
        || !payment.getAcquirer().equals(acquirer)) {
      return false;
    }
    PaymentState paymentState = state.getLifecycle().getState(payment);
    int index =
        paymentState.getDisputesList().stream()
            .map(dispute -> dispute.getNotice().getId())
            .toList()
            .lastIndexOf(notice.getId());
    if (index >= 0) {
      Dispute current = paymentState.getDisputes(index);
      if (!Disputes.changesStatus(current.getNotice(), notice, isSuperseded)) {
        return true;
      }
      if (Disputes.isWon(current)) {
        index = -1;
      }
    }
    if (index < 0) {
      if (!canOpenDispute(payment, paymentState, notice.getCharge())) {
        return false;
      }
      index = paymentState.getDisputesCount();
      // The withdrawal has a record of its own, even if the first notice already closes the
      // dispute.
      Dispute.Builder opened = Dispute.newBuilder().setNotice(notice);
      if (Disputes.isClosed(opened.build())) {
        opened.getNoticeBuilder().setStatus(DisputeStatus.DISPUTE_STATUS_NEEDS_RESPONSE);
      }
      storeChange(payment, index, opened);
      declineExcessRefunds(payment);
    }
    Dispute.Builder dispute = state.getLifecycle().getState(payment).getDisputes(index).toBuilder();
    if (notice.getStatusValue() > dispute.getNotice().getStatusValue()) {
      long amount = notice.getCharge().getAmount();
      // A dispute that is won in part must not reinstate its whole amount.
      if (amount != 0 && amount != dispute.getNotice().getCharge().getAmount()) {
        return false;
      }
      dispute.getNoticeBuilder().setStatus(notice.getStatus());
      storeChange(payment, index, dispute);
    }
    return true;
  }

  /**
   * Returns whether the pending {@code refund} would return more than the disputes have left of its
   * payment. A lost history may have paid one that precedes a gap, so that never counts.
   */
  boolean isExcessRefund(Operation refund) {
    PaymentState current =
        state
            .getLifecycle()
            .getState(state.getOperations().getOperation(refund.getPaymentReference()));
    return current.getDisputesCount() > 0
        && current.getRefundingAmount() > Disputes.getRefundableAmount(current)
        && !state.getSettlement().precedesGap(refund.getReference());
  }

  /** The dispute of a duplicate has the payment's reference, but another transaction id. */
  private boolean canOpenDispute(
      Operation payment, PaymentState paymentState, AcquirerTransaction charge) {
    return charge.getAmount() > 0
        && charge.getAmount() <= paymentState.getCapturedAmount()
        && charge.getCurrency().equals(payment.getCurrency())
        && charge.getTransactionId() == state.getChargeTransactionId(payment)
        && paymentState.getDisputesCount() < MAX_DISPUTE_COUNT;
  }

  /** Writes the record, the payment's state, the postings and the events in one step (P2). */
  private void storeChange(Operation payment, int index, Dispute.Builder dispute) {
    long reference = state.getOperations().assignReference();
    long timeMs = state.getJournalTimeMs();
    PaymentState.Builder paymentState = state.getLifecycle().getState(payment).toBuilder();
    if (index == paymentState.getDisputesCount()) {
      paymentState.addDisputes(dispute.setReference(reference).setCreatedAtMs(timeMs));
      state.getListings().appendEntry(payment.getMerchant(), Listing.DISPUTES, timeMs, reference);
    } else if (Disputes.isWon(dispute.build())) {
      dispute.setReinstatementReference(reference).setReinstatedAtMs(timeMs);
    }
    paymentState.setDisputes(index, dispute);
    Operation change =
        Disputes.buildRecord(
            Operation.newBuilder()
                .setKind(OperationKind.DISPUTE)
                .setReference(reference)
                .setCreatedAtMs(timeMs)
                .setIntentEpoch(state.getEpoch())
                .setMerchant(payment.getMerchant())
                .setPaymentReference(payment.getReference())
                .setAcquirer(payment.getAcquirer())
                .setAmount(dispute.getNotice().getCharge().getAmount())
                .setCurrency(payment.getCurrency())
                .setDispute(dispute));
    state.getLifecycle().storeState(change, paymentState);
    Decision.Builder decision = Decision.newBuilder().setSource(DecisionSource.RESOLUTION);
    decision
        .getPaymentStateBuilder()
        .setCapturedAmount(paymentState.getCapturedAmount())
        .setRefundedAmount(paymentState.getRefundedAmount())
        .addAllDisputes(paymentState.getDisputesList());
    state.getTransitions().decideOperation(change, Outcome.APPROVED, decision.build());
  }

  /**
   * Declines the deferred refunds that no longer fit, newest first. One that the acquirer may have
   * paid stays pending, and is declined in place of its next attempt.
   */
  void declineExcessRefunds(Operation payment) {
    for (long reference :
        state.getLifecycle().getState(payment).getRefundReferencesList().reversed()) {
      if (state.getDeferredOperations().findOperation(reference) instanceof Operation refund
          && refund.getDeferral().getOpenReference() == 0
          && refund.getDeferral().getVoidedCount() == 0
          && isExcessRefund(refund)) {
        state.declineRefund(refund);
      }
    }
  }
}
