package dev.lantern.payments.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.TransactionKind;

/** Classifies the results that any acquirer call can have. */
public final class CallResults {
  private CallResults() {}

  /**
   * Returns whether {@code result} approves less than {@code requestedAmount}. After a restore, an
   * open authorization can be listed with the amount of its lost capture, which does not count.
   */
  public static boolean isPartialApproval(AcquirerResult result, long requestedAmount) {
    return result.getStatus() == Status.APPROVED
        && result.getTransactionsList().stream()
            .anyMatch(listed ->
                listed.getTransactionId() == result.getTransactionId()
                    && listed.getKind() != TransactionKind.TRANSACTION_KIND_CAPTURE
                    && listed.getAmount() < requestedAmount);
  }

  /** Returns whether the call had no effect, for a reason that is unrelated to its content. */
  public static boolean isPostponed(Status status) {
    return status == Status.NOT_SENT
        || status == Status.RATE_LIMITED
        || status == Status.NOT_PROCESSED;
  }
}
