package dev.lantern.payments.operation;

import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.DisputeStatus;
import dev.lantern.payments.proto.Dispute;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;
import dev.lantern.payments.proto.PaymentStateOrBuilder;
import dev.lantern.payments.proto.Posting;

/** Facts that follow from a dispute or one of its records alone. */
public final class Disputes {
  public static final String ID_PREFIX = "du_";

  private Disputes() {}

  /** Completes {@code record} with its posting, if it withdraws or reinstates the funds. */
  public static Operation buildRecord(Operation.Builder record) {
    boolean isWithdrawal = isOpening(record);
    if (isWithdrawal || isWon(record.getDispute())) {
      record.setPosting(
          Posting.newBuilder()
              .setType(isWithdrawal ? Posting.Type.DISPUTE : Posting.Type.DISPUTE_REVERSAL)
              .setAmount(isWithdrawal ? -record.getAmount() : record.getAmount())
              .setSourceId(References.formatId(ID_PREFIX, record.getDispute().getReference())));
    }
    return record.build();
  }

  /** Returns whether {@code operation} is the first record of a dispute. */
  public static boolean isOpening(OperationOrBuilder operation) {
    return operation.getKind() == OperationKind.DISPUTE
        && operation.getDispute().getReference() == operation.getReference();
  }

  public static boolean isWon(Dispute dispute) {
    return dispute.getNotice().getStatus() == DisputeStatus.DISPUTE_STATUS_WON;
  }

  public static boolean isClosed(Dispute dispute) {
    return isClosing(dispute.getNotice());
  }

  public static boolean isClosing(DisputeNotice notice) {
    return notice.getStatusValue() >= DisputeStatus.DISPUTE_STATUS_LOST_VALUE;
  }

  /**
   * Returns whether {@code notice} changes the status of {@code current}. A page can repeat earlier
   * notices, so one that {@code isSuperseded} within its page changes no closed dispute.
   */
  public static boolean changesStatus(
      DisputeNotice current, DisputeNotice notice, boolean isSuperseded) {
    if (isClosing(current) && isClosing(notice)) {
      return !isSuperseded && notice.getStatus() != current.getStatus();
    }
    return notice.getStatusValue() > current.getStatusValue();
  }

  /** Returns the captured amount that neither a refund nor a dispute has returned; at least 0. */
  public static long getRefundableAmount(PaymentStateOrBuilder state) {
    long amount = state.getCapturedAmount() - state.getRefundedAmount();
    for (Dispute dispute : state.getDisputesList()) {
      amount -= isWon(dispute) ? 0 : dispute.getNotice().getCharge().getAmount();
    }
    return Math.max(0, amount);
  }
}
