package dev.lantern.payments.client;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.proto.Operation;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Refuses the operations of a gateway's duties once the process waits to exit. A backlog would keep
 * attempts in flight until the shutdown's timeout, and leave them in doubt.
 */
public record StoppableSubmitter(
    Executor loop, OperationSubmitter delegate, BooleanSupplier isExiting)
    implements OperationSubmitter {
  @Override
  public void submitOperation(
      Operation request,
      AuthorizeCall card,
      SendCondition condition,
      long ageNanos,
      Runnable onIntent,
      Consumer<SubmissionResult> onResult) {
    if (isExiting.getAsBoolean()) {
      loop.execute(() ->
          onResult.accept(new SubmissionResult.Unavailable(SubmissionResult.Reason.NO_ACQUIRER)));
    } else {
      delegate.submitOperation(request, card, condition, ageNanos, onIntent, onResult);
    }
  }

  @Override
  public void verifyCard(int merchant, AuthorizeCall card, Consumer<AcquirerResult> onResult) {
    delegate.verifyCard(merchant, card, onResult);
  }

  @Override
  public int getUnfinishedCount() {
    return delegate.getUnfinishedCount();
  }

  @Override
  public void abandonWaitingAttempts() {
    delegate.abandonWaitingAttempts();
  }
}
