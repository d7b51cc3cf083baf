package dev.lantern.payments.client;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.proto.Operation;
import java.util.function.Consumer;

/** Performs merchants' operations from one gateway loop. Used only on that loop's thread. */
public interface OperationSubmitter {
  /**
   * Performs {@code request} at most once for its key.
   *
   * @param request the fields of {@link Operation} that are set by the gateway
   * @param card the card fields for a SALE or AUTHORIZATION; the default instance otherwise
   * @param condition what a payment's send waits for, besides its grant
   * @param ageNanos an upper bound of the time since the merchant's request reached Lantern (P9)
   * @param onIntent called when the intent has committed; never for a replay or a refusal
   * @param onResult called exactly once, possibly from within this method. Any result other than
   *     {@link SubmissionResult.Unavailable} follows a lease check in the same task.
   */
  void submitOperation(
      Operation request,
      AuthorizeCall card,
      SendCondition condition,
      long ageNanos,
      Runnable onIntent,
      Consumer<SubmissionResult> onResult);

  /** The same, without a condition. */
  default void submitOperation(
      Operation request,
      AuthorizeCall card,
      long ageNanos,
      Runnable onIntent,
      Consumer<SubmissionResult> onResult) {
    submitOperation(request, card, SendCondition.NONE, ageNanos, onIntent, onResult);
  }

  /** The same, for a caller whose request is new, and that needs only the result. */
  default void submitOperation(
      Operation request, AuthorizeCall card, Consumer<SubmissionResult> onResult) {
    submitOperation(request, card, /* ageNanos= */ 0, () -> {}, onResult);
  }

  /**
   * Asks the issuer of {@code card} whether it is valid, without reserving funds.
   *
   * @param onResult called exactly once, with APPROVED, DECLINED or UNKNOWN
   */
  void verifyCard(int merchant, AuthorizeCall card, Consumer<AcquirerResult> onResult);

  /**
   * Returns the number of open submissions plus the outcomes that no leader has accepted. A gateway
   * that stops submitting leaves nothing in doubt once this reaches 0.
   */
  int getUnfinishedCount();

  /**
   * Refuses every request that still waits for its intent. A deposed gateway calls this, so that
   * its merchants retry at the other site at once, and so that its backlog is not retransmitted to
   * the new leaders in their first second.
   */
  void abandonWaitingAttempts();
}
