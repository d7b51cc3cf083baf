package dev.lantern.payments.closing;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.resolution.Backoff;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.GetRefundVoidStatus;
import dev.lantern.payments.settlement.proto.ListPendingRefunds;
import dev.lantern.payments.settlement.proto.RefundAttempt;
import dev.lantern.payments.settlement.proto.RefundVoidStatus;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Sends the shards' pending refunds of stray charges, each as an ordinary operation (P8).
 *
 * <p>An attempt's idempotency key follows from the charge and the attempt's number, and the shard
 * allows the next number only after an outcome, so no charge is refunded twice. Only a decline ends
 * a refund without success. Each refund has its own backoff, and a batch waits only for the first
 * attempts.
 */
final class StrayRefunds {
  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int MAX_CONCURRENT_REFUNDS = 32;

  /** Every attempt is a record of the ledger. */
  private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(1), Duration.ofMinutes(15));

  private final AcquirerSession session;
  private final ShardRequests shards;

  /** The earliest time of the next attempt, for each refund whose last attempt failed. */
  private final Map<ExceptionKey, Long> retryTimesNanos = new HashMap<>();

  private boolean isPolling;

  StrayRefunds(AcquirerSession session) {
    this.session = session;
    this.shards = new ShardRequests(session);
  }

  /** Sends refunds until the session is closed. It needs the current cluster format. */
  void startPolling() {
    if (!isPolling) {
      isPolling = true;
      scheduleRound();
    }
  }

  /** Makes one attempt at each refund that is due. */
  void runRound(Runnable onEnd) {
    shards.runScans(
        shards.getShards(), (shard, onDone) -> readPage(shard, ByteString.EMPTY, onDone), onEnd);
  }

  private void scheduleRound() {
    session.schedule(POLL_PERIOD_NANOS, () -> runRound(this::scheduleRound));
  }

  private void readPage(int shard, ByteString cursor, Runnable onEnd) {
    String acquirer = session.getProfile().name();
    session.callShard(
        shard,
        ListPendingRefunds.newBuilder().setAcquirer(acquirer).setCursor(cursor).build(),
        ExceptionPage.getDefaultInstance(),
        page -> {
          ByteString nextCursor = page.getNextCursor();
          sendRefunds(
              page.getExceptionsList().stream().filter(this::isDue).toList(),
              nextCursor.isEmpty() ? onEnd : () -> readPage(shard, nextCursor, onEnd));
        });
  }

  private boolean isDue(SettlementException exception) {
    Long retryNanos = retryTimesNanos.get(exception.getKey());
    return retryNanos == null || session.getNowNanos() - retryNanos >= 0;
  }

  private void sendRefunds(List<SettlementException> exceptions, Runnable onEnd) {
    if (exceptions.isEmpty()) {
      onEnd.run();
      return;
    }
    AcquirerProbe.awaitAnswer(
        session,
        _ ->
            ConcurrentSteps.runLimited(
                exceptions, MAX_CONCURRENT_REFUNDS, this::submitAttempt, onEnd));
  }

  private void submitAttempt(SettlementException exception, Runnable onEnd) {
    String acquirer = session.getProfile().name();
    AcquirerTransaction charge = exception.getTransaction();
    ByteString key =
        Transactions.createRefundKey(
            acquirer, charge.getTransactionId(), exception.getRefundAttemptCount() + 1);
    Operation request =
        Operation.newBuilder()
            .setKind(OperationKind.STRAY_REFUND)
            .setIdempotencyKey(key)
            .setAcquirer(acquirer)
            .setAmount(charge.getAmount())
            .setCurrency(charge.getCurrency())
            .setOriginalTransactionId(charge.getTransactionId())
            .setOriginalTransactionText(charge.getTransactionText())
            .build();
    session.submitOperation(
        request,
        result -> {
          if (result instanceof SubmissionResult.Completed completed) {
            handleOutcome(exception, completed.view().getOperation(), onEnd);
          } else {
            // The next round replays this attempt. Scheduling bounds the depth of the stack.
            session.schedule(0, onEnd);
          }
        });
  }

  private void handleOutcome(SettlementException exception, Operation refund, Runnable onEnd) {
    if (refund.getOutcome() != Outcome.VOIDED) {
      recordAttempt(exception, getRemedy(refund), onEnd);
      return;
    }
    // The acquirer may have approved this attempt, so the next one waits for its void.
    session.callShard(
        References.getShard(refund.getReference()),
        GetRefundVoidStatus.newBuilder().setReference(refund.getReference()).build(),
        RefundVoidStatus.getDefaultInstance(),
        status -> {
          if (status.getIsUnconfirmed()) {
            onEnd.run();
          } else {
            recordAttempt(
                exception, status.getIsPaid() ? Remedy.REFUNDED : Remedy.REFUND_PENDING, onEnd);
          }
        });
  }

  private static Remedy getRemedy(Operation refund) {
    if (refund.getOutcome() == Outcome.APPROVED) {
      return Remedy.REFUNDED;
    }
    DeclineReason reason = refund.getDecision().getDeclineReason();
    return refund.getOutcome() == Outcome.DECLINED
            && reason != DeclineReason.DECLINE_REASON_PROCESSING_ERROR
            && reason != DeclineReason.DECLINE_REASON_STALE_REQUEST
        ? Remedy.REFUND_FAILED
        : Remedy.REFUND_PENDING;
  }

  private void recordAttempt(SettlementException exception, Remedy remedy, Runnable onEnd) {
    int earlierCount = exception.getRefundAttemptCount();
    if (remedy == Remedy.REFUND_PENDING) {
      retryTimesNanos.put(
          exception.getKey(), session.getNowNanos() + BACKOFF.getDelayNanos(earlierCount));
    } else {
      retryTimesNanos.remove(exception.getKey());
    }
    RefundAttempt.Builder attempt =
        RefundAttempt.newBuilder()
            .setKey(exception.getKey())
            .setAttemptNumber(earlierCount + 1)
            .setRemedy(remedy);
    shards.commitCommand(
        shards.getShard(exception.getTransaction()),
        SettlementCommand.newBuilder().setRefundAttempt(attempt),
        onEnd);
  }
}
