package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.RateLimitId;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One inquiry about a payment, within the acquirer's rate limit. */
public final class SingleInquiry implements RecoveryTask {
  /** Shorter than the timeout of the operator's request. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Operation payment;
  private final CallRank.Priority priority;
  private final Consumer<AcquirerResult> onResult;
  private boolean isFinished;

  private SingleInquiry(
      Operation payment, CallRank.Priority priority, Consumer<AcquirerResult> onResult) {
    this.priority = priority;
    this.payment = payment;
    this.onResult = onResult;
  }

  /** Reports the result once. It is UNKNOWN after a timeout, even if the term has ended. */
  public static void inquirePayment(
      LeaderContext context,
      Operation payment,
      CallRank.Priority priority,
      Consumer<AcquirerResult> onResult) {
    SingleInquiry inquiry = new SingleInquiry(payment, priority, onResult);
    context.dispatcher().submitTask(payment.getAcquirer(), RateLimitId.Limit.INQUIRIES, inquiry, 0);
    context
        .scheduler()
        .schedule(TIMEOUT_NANOS, () -> inquiry.handleResult(AcquirerResult.getDefaultInstance()));
  }

  @Override
  public boolean isObsolete() {
    return isFinished;
  }

  @Override
  public CallRank getRank() {
    return CallRank.newBuilder().setPriority(priority).setTimeMs(payment.getCreatedAtMs()).build();
  }

  @Override
  public RecoveryCall.Builder createCall() {
    return RecoveryCall.newBuilder().setCall(Inquiries.createInquiry(payment));
  }

  @Override
  public void handleResult(AcquirerResult result) {
    if (!isFinished) {
      isFinished = true;
      onResult.accept(result);
    }
  }
}
