package dev.lantern.payments.client;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.AcquirerRouter;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SubmissionResult.Reason;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The gateway's side of every operation (P1, P8): obtain an intent, send it once, commit the
 * result, answer. One instance serves one event loop.
 */
public final class PaymentClient implements OperationSubmitter {
  /** How long routing avoids an acquirer after a leader refused it as draining. */
  private static final long DRAINING_MEMORY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long BUSY_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BUSY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final AcquirerResult NOT_SENT =
      AcquirerResult.newBuilder().setStatus(AcquirerResult.Status.NOT_SENT).build();

  private final Scheduler scheduler;
  private final ShardClient shardClient;
  private final int paymentShardCount;
  private final Lease lease;
  private final AcquirerPort acquirerPort;
  private final AcquirerRouter router;
  private final OutcomeReporter reporter;
  private final KeyHash keyHash = new KeyHash();
  private final Map<String, Long> drainingUntilNanos = new HashMap<>();
  private final Predicate<String> isDraining = this::isDraining;
  private int openSubmissionCount;

  /** Creates the client, and makes it the handler of {@code acquirerPort}'s late results. */
  public PaymentClient(
      Scheduler scheduler,
      ShardClient shardClient,
      Topology topology,
      Lease lease,
      AcquirerPort acquirerPort,
      AcquirerRouter router) {
    this.scheduler = scheduler;
    this.shardClient = shardClient;
    this.paymentShardCount = topology.getPaymentShardCount();
    this.lease = lease;
    this.acquirerPort = acquirerPort;
    this.router = router;
    this.reporter = new OutcomeReporter(shardClient, paymentShardCount);
    acquirerPort.setLateResultHandler(
        (acquirer, reference, result) -> reporter.reportLateResult(reference, result));
  }

  @Override
  public void submitOperation(
      Operation request,
      AuthorizeCall card,
      Runnable onIntent,
      Consumer<SubmissionResult> onResult) {
    if (request.getIdempotencyKey().isEmpty()) {
      throw new IllegalArgumentException("kind=" + request.getKind() + " has no idempotency_key");
    }
    openSubmissionCount++;
    new OpenSubmission(request, card, onIntent, onResult).beginAttempt();
  }

  @Override
  public int getUnfinishedCount() {
    return openSubmissionCount + reporter.getBacklog();
  }

  /**
   * Refuses every request that still waits for its intent. A deposed gateway calls this, so that
   * its merchants retry at the other site at once, and so that its backlog is not retransmitted to
   * the new leaders in their first second.
   */
  public void abandonWaitingAttempts() {
    shardClient.expireRequests(BeginIntent.class);
  }

  private boolean isDraining(String acquirer) {
    Long untilNanos = drainingUntilNanos.get(acquirer);
    return untilNanos != null && scheduler.getMonotonicNanos() - untilNanos < 0;
  }

  /**
   * One merchant request. After a refusal it can begin another attempt, under a new attempt id, so
   * that a delayed copy of the refused BeginIntent can never be granted to it.
   */
  private final class OpenSubmission {
    private final Runnable onIntent;
    private final Consumer<SubmissionResult> onResult;
    private final long hash;
    private final int shard;
    private final long submittedNanos = scheduler.getMonotonicNanos();
    private Operation request;
    private AuthorizeCall card;
    private BeginIntent begin = BeginIntent.getDefaultInstance();
    private long beginNanos;
    private @Nullable String reservedAcquirer;
    private boolean isKeyClaimed;

    private OpenSubmission(
        Operation request,
        AuthorizeCall card,
        Runnable onIntent,
        Consumer<SubmissionResult> onResult) {
      this.request = request;
      this.card = card;
      this.onIntent = onIntent;
      this.onResult = onResult;
      this.hash = keyHash.hashKey(request.getMerchant(), request.getIdempotencyKey());
      this.shard =
          Operations.isFollowUp(request.getKind())
              ? References.getShard(request.getPaymentReference())
              : KeyHash.getShard(hash, paymentShardCount);
    }

    private void beginAttempt() {
      long epoch = lease.getValidEpoch();
      if (epoch == Lease.NO_EPOCH) {
        refuseSubmission(Reason.NO_LEASE);
        return;
      }
      if (shard < 1 || shard > paymentShardCount) {
        deliverResult(new SubmissionResult.Rejected(Rejection.PAYMENT_NOT_FOUND));
        return;
      }
      Operation.Builder operation =
          request.toBuilder().setAttemptId(scheduler.getRandom().nextLong());
      if (Operations.isPayment(request.getKind())) {
        // Without an acquirer the leader can still replay the key.
        reservedAcquirer = router.reserveAcquirer(isDraining);
        operation.setAcquirer(reservedAcquirer == null ? "" : reservedAcquirer);
      }
      begin =
          BeginIntent.newBuilder()
              .setOperation(operation)
              .setKeyHash(hash)
              .setEpoch(epoch)
              .setIsKeyClaimed(isKeyClaimed)
              .build();
      beginNanos = scheduler.getMonotonicNanos();
      shardClient.call(
          shard,
          begin,
          BeginIntentResponse.getDefaultInstance(),
          Operations.SEND_DEADLINE_NANOS,
          this::handleBeginResponse,
          this::abandonAttempt);
    }

    private void handleBeginResponse(BeginIntentResponse response) {
      switch (response.getStatus()) {
        case GRANTED -> {
          sendIntent(response);
          onIntent.run();
        }
        case COMPLETED -> {
          onIntent.run();
          deliverResult(new SubmissionResult.Completed(response.getView(), false, 0));
        }
        case EXISTING -> handleExistingOperation(response.getView());
        case REJECTED -> deliverResult(new SubmissionResult.Rejected(response.getRejection()));
        case CLAIM_KEY_FIRST -> claimKey();
        case ACQUIRER_DRAINING -> reroutePayment();
        case PAYMENT_BUSY -> waitForCapture();
        case AT_CAPACITY -> refuseSubmission(Reason.AT_CAPACITY);
        case RECOVERY_HOLD -> refuseSubmission(Reason.RECOVERY_HOLD);
        case WRONG_EPOCH -> refuseSubmission(Reason.NO_LEASE);
        case UNRECOGNIZED -> abandonAttempt();
      }
    }

    private long getAttemptNanos() {
      return scheduler.getMonotonicNanos() - beginNanos;
    }

    private void sendIntent(BeginIntentResponse response) {
      Operation intent = begin.getOperation().toBuilder().mergeFrom(response.getGrant()).build();
      long epoch = intent.getIntentEpoch();
      OperationView intentView = response.getView();
      acquirerPort.send(
          Operations.createCall(intent, card),
          () -> lease.isValid(epoch) && getAttemptNanos() < Operations.SEND_DEADLINE_NANOS,
          result -> commitResult(intent, intentView, result));
      // There is no further attempt, and the collector would trace these until the response.
      card = AuthorizeCall.getDefaultInstance();
      request = Operation.getDefaultInstance();
      begin = BeginIntent.getDefaultInstance();
    }

    private void handleExistingOperation(OperationView view) {
      Operation operation = view.getOperation();
      if (operation.getOutcome() != Outcome.PENDING) {
        deliverResult(new SubmissionResult.Completed(view, true, 0));
      } else if (operation.getAttemptId() == begin.getOperation().getAttemptId()) {
        // The intent is this attempt's own, and it was in doubt before any grant arrived.
        commitResult(operation, view, NOT_SENT);
      } else {
        deliverResult(new SubmissionResult.Pending(view));
      }
    }

    private void commitResult(Operation intent, OperationView intentView, AcquirerResult result) {
      releaseAcquirer();
      reporter.reportResult(
          intent.getReference(),
          result,
          response -> deliverOutcome(intent, intentView, response, result.getDurationMicros()),
          () -> refuseSubmission(Reason.SHARD_TIMEOUT));
    }

    private void deliverOutcome(
        Operation intent, OperationView intentView, OutcomeResponse response, long acquirerMicros) {
      boolean isPending = response.getOutcome() == Outcome.PENDING;
      OperationView view =
          Operations.createView(
              isPending
                  ? intent
                  : Operations.applyDecision(
                      intent, response.getOutcome(), response.getDecision()));
      if (intentView.hasPayment()) {
        view = view.toBuilder().setPayment(intentView.getPayment()).build();
      }
      deliverResult(
          isPending
              ? new SubmissionResult.Pending(view)
              : new SubmissionResult.Completed(view, false, acquirerMicros));
    }

    /** Consumes the key in its own shard, so that no other endpoint or payment can use it. */
    private void claimKey() {
      Operation claim =
          Operation.newBuilder()
              .setKind(OperationKind.KEY_CLAIM)
              .setMerchant(request.getMerchant())
              .setIdempotencyKey(request.getIdempotencyKey())
              .setFingerprint(request.getFingerprint())
              .setPaymentReference(request.getPaymentReference())
              .build();
      submitOperation(
          claim,
          AuthorizeCall.getDefaultInstance(),
          claimResult -> {
            if (claimResult instanceof SubmissionResult.Completed) {
              isKeyClaimed = true;
              beginAttempt();
            } else {
              deliverResult(claimResult);
            }
          });
    }

    private void reroutePayment() {
      if (reservedAcquirer == null) {
        refuseSubmission(Reason.NO_ACQUIRER);
        return;
      }
      drainingUntilNanos.put(
          reservedAcquirer, scheduler.getMonotonicNanos() + DRAINING_MEMORY_NANOS);
      releaseAcquirer();
      beginAttempt();
    }

    private void waitForCapture() {
      if (scheduler.getMonotonicNanos() - submittedNanos < BUSY_TIMEOUT_NANOS) {
        scheduler.schedule(BUSY_RETRY_DELAY_NANOS, this::beginAttempt);
      } else {
        refuseSubmission(Reason.PAYMENT_BUSY);
      }
    }

    private void abandonAttempt() {
      reporter.reportAbandonment(shard, begin);
      refuseSubmission(Reason.SHARD_TIMEOUT);
    }

    private void refuseSubmission(Reason reason) {
      deliverResult(new SubmissionResult.Unavailable(reason));
    }

    private void deliverResult(SubmissionResult result) {
      releaseAcquirer();
      openSubmissionCount--;
      boolean hasLease = lease.getValidEpoch() != Lease.NO_EPOCH;
      onResult.accept(hasLease ? result : new SubmissionResult.Unavailable(Reason.NO_LEASE));
    }

    private void releaseAcquirer() {
      if (reservedAcquirer != null) {
        router.releaseAcquirer(reservedAcquirer);
        reservedAcquirer = null;
      }
    }
  }
}
