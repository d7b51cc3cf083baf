package dev.lantern.payments.settlement;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.Remedy;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Refunds a stray charge as an ordinary operation (P8). Its idempotency keys follow from the
 * charge, so a repeated match replays the same attempts and never refunds twice.
 */
record StrayRefund(AcquirerSession session, AcquirerTransaction charge, Consumer<Remedy> onEnd) {
  private static final int MAX_ATTEMPT_COUNT = 5;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Submits or replays the attempt with {@code attemptNumber}, from 1. */
  void submitAttempt(int attemptNumber) {
    String acquirer = session.getProfile().name();
    String chargeId = Long.toUnsignedString(charge.getTransactionId());
    Operation request =
        Operation.newBuilder()
            .setKind(OperationKind.STRAY_REFUND)
            .setIdempotencyKey(
                ByteString.copyFromUtf8("stray-" + acquirer + "-" + chargeId + "-" + attemptNumber))
            .setAcquirer(acquirer)
            .setAmount(charge.getAmount())
            .setCurrency(charge.getCurrency())
            .setOriginalTransactionId(charge.getTransactionId())
            .build();
    session.submitOperation(request, answer -> handleAnswer(attemptNumber, answer));
  }

  private void handleAnswer(int attemptNumber, SubmissionResult answer) {
    switch (answer) {
      case SubmissionResult.Completed completed ->
          handleOutcome(attemptNumber, completed.view().getOperation().getOutcome());
      case SubmissionResult.Rejected _ -> onEnd.accept(Remedy.REFUND_FAILED);
      case SubmissionResult.Pending _, SubmissionResult.Unavailable _ ->
          scheduleAttempt(attemptNumber);
    }
  }

  private void handleOutcome(int attemptNumber, Outcome outcome) {
    if (outcome == Outcome.APPROVED) {
      onEnd.accept(Remedy.REFUNDED);
    } else if (outcome == Outcome.DECLINED || attemptNumber == MAX_ATTEMPT_COUNT) {
      onEnd.accept(Remedy.REFUND_FAILED);
    } else {
      scheduleAttempt(attemptNumber + 1);
    }
  }

  private void scheduleAttempt(int attemptNumber) {
    session.schedule(RETRY_DELAY_NANOS, () -> submitAttempt(attemptNumber));
  }
}
