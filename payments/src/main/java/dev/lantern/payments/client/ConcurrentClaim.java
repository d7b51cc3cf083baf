package dev.lantern.payments.client;

import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins a confirmation's two commits: its key's claim in the key's shard, and its intent in the
 * PaymentIntent's. The send waits for both, so it takes no more round trips than a one-step
 * payment, and a key still gets one send. An intent whose claim fails ends as NOT_SENT.
 */
final class ConcurrentClaim implements SendCondition {
  private final SendCondition cardCondition;
  private final Consumer<SubmissionResult> onResult;
  private @Nullable SubmissionResult claimResult;
  private @Nullable SubmissionResult attemptResult;
  private @Nullable Consumer<Boolean> waitingSend;

  ConcurrentClaim(SendCondition cardCondition, Consumer<SubmissionResult> onResult) {
    this.cardCondition = cardCondition;
    this.onResult = onResult;
  }

  /** Returns whether {@code request} claims its key beside its intent, and not before it. */
  static boolean appliesTo(Operation request) {
    return request.hasRevision() && Operations.isPayment(request.getKind());
  }

  /** Returns the operation that consumes the key of {@code request} in the key's own shard. */
  static Operation createClaim(OperationOrBuilder request) {
    return Operation.newBuilder()
        .setKind(OperationKind.KEY_CLAIM)
        .setMerchant(request.getMerchant())
        .setIdempotencyKey(request.getIdempotencyKey())
        .setFingerprint(request.getFingerprint())
        .setPaymentReference(Revisions.getTargetReference(request))
        .build();
  }

  @Override
  public void awaitDecision(Consumer<Boolean> onDecided) {
    if (claimResult == null) {
      waitingSend = onDecided;
    } else if (claimResult instanceof SubmissionResult.Completed) {
      cardCondition.awaitDecision(onDecided);
    } else {
      onDecided.accept(false);
    }
  }

  @Override
  public void handleResult(SubmissionResult result) {
    cardCondition.handleResult(result);
  }

  void acceptClaimResult(SubmissionResult result) {
    claimResult = result;
    if (waitingSend != null) {
      awaitDecision(waitingSend);
    } else {
      deliverIfComplete();
    }
  }

  void acceptAttemptResult(SubmissionResult result) {
    attemptResult = result;
    deliverIfComplete();
  }

  /** Without its claim the request may not own its key, so the attempt's result says nothing. */
  private void deliverIfComplete() {
    if (claimResult != null && attemptResult != null) {
      onResult.accept(
          claimResult instanceof SubmissionResult.Completed ? attemptResult : claimResult);
    }
  }
}
