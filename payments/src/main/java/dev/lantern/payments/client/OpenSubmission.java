package dev.lantern.payments.client;

import com.google.protobuf.Message;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SubmissionResult.Reason;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.BeginIntentResponse;
import dev.lantern.payments.proto.Deferral;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.RejectionFence;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One request on its way through an intent, a send and a commit (P1, P8). It is itself the callback
 * of each step, so that a payment in flight keeps few objects alive.
 *
 * <p>After a refusal it can begin another attempt, under a new attempt id, so that a delayed copy
 * of the refused BeginIntent can never be granted to it.
 */
final class OpenSubmission
    implements ShardClient.Caller, BooleanSupplier, Consumer<AcquirerResult> {
  private static final long BUSY_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long BUSY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** How long a merchant waits for the commit. It spans a leader change within the site. */
  private static final long COMMIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);

  /** A new leader can take a second for its first commits. */
  private static final long MAX_RETRANSMITTED_AGE_NANOS = Operations.SEND_DEADLINE_NANOS / 2;

  /**
   * How long a payment waits for its grant. Abandoning it fails the payment if the intent commits,
   * so this outlasts a store's backlog. It ends within the 30 s for which an edge holds a request.
   */
  private static final long GRANT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A grant that leaves less time for the send is requested again, for a better dating. */
  private static final long MIN_SEND_TIME_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final AcquirerResult NOT_SENT =
      AcquirerResult.newBuilder().setStatus(AcquirerResult.Status.NOT_SENT).build();

  /** A payment passes through these in order. Only a grant leads to AWAITING_ACQUIRER. */
  private enum State {
    /** No attempt is open: the request is new, claims its key or waits for a capture. */
    IDLE,
    AWAITING_INTENT,
    AWAITING_ACQUIRER,
    AWAITING_COMMIT,
    ANSWERED
  }

  /** An attempt that never received an answer, and may have an intent. */
  private record ReplacedAttempt(long id, long startNanos) {}

  private final PaymentClient client;
  private final SendCondition condition;
  private final Runnable onIntent;
  private final Consumer<SubmissionResult> onResult;
  private final long keyHash;
  private final int shard;
  private final long submittedNanos;
  private final long arrivalNanos;

  /** The request's fields, then also those of the attempt, the intent and the decision. */
  private final Operation.Builder operation;

  private State state = State.IDLE;
  private AuthorizeCall card;
  private long attemptEpoch;
  private long attemptStartNanos;
  private long requestNanos;
  private long sendDeadlineNanos;
  private long grantNanos;
  private long resultNanos;
  private boolean hasRepeatedRequest;
  private boolean needsRenewal;
  private @Nullable ReplacedAttempt replacedAttempt;
  private boolean hasReplacedAttempt;
  private @Nullable AcquirerReservation reservation;
  private boolean isKeyClaimed;
  private @Nullable RejectionFence passedFence;

  /** Has only the payment that a capture or refund applies to, and a refund's capture. */
  private @Nullable OperationView payment;

  private AcquirerResult acquirerResult = NOT_SENT;

  OpenSubmission(
      PaymentClient client,
      Operation request,
      AuthorizeCall card,
      SendCondition condition,
      long ageNanos,
      Runnable onIntent,
      Consumer<SubmissionResult> onResult) {
    this.client = client;
    this.operation = request.toBuilder();
    this.card = card;
    this.condition = condition;
    this.isKeyClaimed = condition instanceof ConcurrentClaim;
    this.onIntent = onIntent;
    this.onResult = onResult;
    this.submittedNanos = client.scheduler.getMonotonicNanos();
    this.arrivalNanos = submittedNanos - ageNanos;
    this.keyHash = client.keyHash.hashKey(request.getMerchant(), request.getIdempotencyKey());
    this.shard =
        Revisions.hasTarget(request) || CustomerChanges.hasTarget(request)
            ? References.getShard(Revisions.getTargetReference(request))
            : KeyHash.getShard(keyHash, client.paymentShardCount);
  }

  void beginAttempt() {
    changeState(State.IDLE, State.AWAITING_INTENT);
    attemptEpoch = client.lease.getValidEpoch();
    if (attemptEpoch == Lease.NO_EPOCH) {
      refuseSubmission(Reason.NO_LEASE);
      return;
    }
    if (shard < 1 || shard > client.paymentShardCount) {
      deliverResult(new SubmissionResult.Rejected(Rejection.PAYMENT_NOT_FOUND));
      return;
    }
    if (Operations.isPayment(operation.getKind())) {
      // Without an acquirer the leader can still replay the key.
      reservation = AcquirerReservation.tryReserve(client, shard, operation, card, attemptEpoch);
      operation.setAcquirer(reservation == null ? "" : reservation.getAcquirer());
      operation.setRelayId(reservation == null ? 0 : reservation.getRelayId());
    }
    requestNewIntent();
  }

  /**
   * An attempt that reached a new leader late would get its intent after the send deadline, and the
   * payment would fail although no acquirer was called. Once, it is therefore replaced.
   */
  @Override
  public boolean tryReplaceRequest() {
    if (state != State.AWAITING_INTENT
        || hasReplacedAttempt
        || getAttemptNanos() < MAX_RETRANSMITTED_AGE_NANOS
        || !client.lease.isValid(attemptEpoch)) {
      return false;
    }
    hasReplacedAttempt = true;
    replacedAttempt = new ReplacedAttempt(operation.getAttemptId(), attemptStartNanos);
    requestNewIntent();
    return true;
  }

  /** A capture or refund need not wait, because it is deferred if its grant is late (P8). */
  @Override
  public boolean tryExtendTimeout() {
    if (state != State.AWAITING_INTENT || !isRoutedPayment()) {
      return false;
    }
    if (reservation != null) {
      reservation.markOverdue();
    }
    return mayAwaitGrant();
  }

  /** An outcome is small, and must never wait. */
  @Override
  public int getMerchant() {
    return state == State.AWAITING_INTENT ? operation.getMerchant() : ShardClient.NO_MERCHANT;
  }

  @Override
  public void handleResponse(Message response) {
    if (state == State.AWAITING_INTENT) {
      handleIntentResponse((BeginIntentResponse) response);
    } else {
      deliverOutcome((OutcomeResponse) response);
    }
  }

  @Override
  public void handleTimeout() {
    if (state == State.AWAITING_INTENT) {
      abandonAttempt();
    } else {
      client.reporter.offerResult(createReport());
      refuseSubmission(Reason.SHARD_TIMEOUT);
    }
  }

  /** Returns whether the intent may still be sent, right before the write (P1, E1). */
  @Override
  public boolean getAsBoolean() {
    return client.lease.isValid(operation.getIntentEpoch())
        && client.scheduler.getMonotonicNanos() - sendDeadlineNanos < 0;
  }

  /** Takes the result of the send. */
  @Override
  public void accept(AcquirerResult result) {
    changeState(State.AWAITING_ACQUIRER, State.AWAITING_COMMIT);
    resultNanos = client.scheduler.getMonotonicNanos();
    acquirerResult = result;
    commitResult();
  }

  private void requestNewIntent() {
    requestIntent(client.scheduler.getRandom().nextLong(), client.scheduler.getMonotonicNanos());
  }

  private void requestIntent(long attemptId, long startNanos) {
    attemptStartNanos = startNanos;
    requestNanos = client.scheduler.getMonotonicNanos();
    BeginIntent.Builder begin =
        BeginIntent.newBuilder()
            .setOperation(operation.setAttemptId(attemptId))
            .setKeyHash(keyHash)
            .setEpoch(attemptEpoch)
            .setIsKeyClaimed(isKeyClaimed)
            .setNeedsRenewal(needsRenewal);
    if (passedFence != null) {
      begin.setPassedFence(passedFence);
    }
    client.shardClient.call(
        shard,
        begin.build(),
        BeginIntentResponse.getDefaultInstance(),
        Operations.SEND_DEADLINE_NANOS - getAttemptNanos(),
        this);
  }

  private void handleIntentResponse(BeginIntentResponse response) {
    switch (response.getStatus()) {
      case GRANTED -> handleGrant(response);
      case COMPLETED -> {
        onIntent.run();
        deliverResult(new SubmissionResult.Completed(response.getView(), false, 0));
      }
      case EXISTING -> handleExistingOperation(response.getView());
      case REJECTED -> deliverResult(new SubmissionResult.Rejected(response.getRejection()));
      case CLAIM_KEY_FIRST -> claimKey();
      case CHECK_ARRIVAL -> checkArrival(response);
      case ACQUIRER_DRAINING -> reroutePayment();
      case PAYMENT_BUSY -> waitForCapture();
      case STALE_REVISION -> refuseSubmission(Reason.STALE_REVISION);
      case AT_CAPACITY -> refuseSubmission(Reason.AT_CAPACITY);
      case DETAIL_QUOTA -> refuseSubmission(Reason.DETAIL_QUOTA);
      case RECOVERY_HOLD -> refuseSubmission(Reason.RECOVERY_HOLD);
      case WRONG_EPOCH -> refuseSubmission(Reason.NO_LEASE);
      case UNRECOGNIZED -> abandonAttempt();
    }
  }

  /** Sets a send deadline that ends within SEND_DEADLINE_NANOS of the intent's application. */
  private void handleGrant(BeginIntentResponse response) {
    client
        .shardClient
        .getIntentLatencies()
        .recordGrant(shard, client.scheduler.getMonotonicNanos() - requestNanos);
    sendDeadlineNanos = attemptStartNanos + Operations.SEND_DEADLINE_NANOS;
    // A deposed leader can apply an intent long after its successor did.
    if (response.hasTiming()
        && response.getTiming().getTerm() == client.shardClient.getLeaderTerm(shard)) {
      long nowNanos = client.scheduler.getMonotonicNanos();
      long appliedNanos =
          client
              .getLeaderClock(shard)
              .computeAppliedNanos(response.getTiming(), requestNanos, nowNanos);
      sendDeadlineNanos += Math.max(0, appliedNanos - attemptStartNanos);
      if (sendDeadlineNanos - nowNanos < MIN_SEND_TIME_NANOS && !hasRepeatedRequest) {
        hasRepeatedRequest = true;
        requestIntent(operation.getAttemptId(), attemptStartNanos);
        return;
      }
    } else if (Operations.SEND_DEADLINE_NANOS - getAttemptNanos() < MIN_SEND_TIME_NANOS
        && !needsRenewal
        && isRoutedPayment()
        && mayAwaitGrant()) {
      needsRenewal = true;
      requestIntent(operation.getAttemptId(), attemptStartNanos);
      return;
    }
    sendIntent(response);
    onIntent.run();
  }

  private void sendIntent(BeginIntentResponse response) {
    changeState(State.AWAITING_INTENT, State.AWAITING_ACQUIRER);
    grantNanos = client.scheduler.getMonotonicNanos();
    operation.mergeFrom(response.getGrant());
    retainPayment(response.getView());
    AcquirerCall call = Operations.createCall(operation, card);
    card = AuthorizeCall.getDefaultInstance();
    condition.awaitDecision(isMet -> {
      if (!isMet) {
        accept(NOT_SENT);
      } else if (reservation == null) {
        client.acquirerPort.send(call, this, this);
      } else {
        reservation.sendCall(call, operation.getIntentEpoch(), sendDeadlineNanos, this);
      }
    });
  }

  private void handleExistingOperation(OperationView view) {
    Operation existing = view.getOperation();
    if (existing.getOutcome() != Outcome.PENDING) {
      deliverResult(new SubmissionResult.Completed(view, true, 0));
    } else if (existing.getAttemptId() == operation.getAttemptId()) {
      // The intent is this attempt's own, and it was in doubt before any grant arrived.
      changeState(State.AWAITING_INTENT, State.AWAITING_COMMIT);
      operation.clear().mergeFrom(existing);
      retainPayment(view);
      commitResult();
    } else if (replacedAttempt instanceof ReplacedAttempt(long id, long startNanos)
        && id == existing.getAttemptId()) {
      // The previous leader committed it. It continues under its own deadline (P1).
      replacedAttempt = null;
      requestIntent(id, startNanos);
    } else {
      deliverResult(new SubmissionResult.Pending(view));
    }
  }

  private void retainPayment(OperationView view) {
    payment = view.hasPayment() ? view.toBuilder().clearOperation().clearState().build() : null;
  }

  private void commitResult() {
    releaseAcquirer();
    client.shardClient.call(
        References.getShard(operation.getReference()),
        createReport(),
        OutcomeResponse.getDefaultInstance(),
        COMMIT_TIMEOUT_NANOS,
        this);
  }

  private RecordOutcome createReport() {
    return OutcomeReporter.createReport(operation.getReference(), acquirerResult);
  }

  private void deliverOutcome(OutcomeResponse response) {
    if (acquirerResult.getStatus() != AcquirerResult.Status.NOT_SENT) {
      client.recordStages(operation, arrivalNanos, submittedNanos, grantNanos, resultNanos);
    }
    boolean isPending = response.getOutcome() == Outcome.PENDING;
    if (reservation != null && !isPending) {
      reservation.confirmDecision(operation.getReference());
    }
    if (response.getIsDeferred()) {
      operation.setDeferral(Deferral.getDefaultInstance());
    }
    OperationView view =
        Operations.createView(
            isPending
                ? operation.build()
                : Operations.applyDecision(
                    operation, response.getOutcome(), response.getDecision()));
    if (payment != null) {
      view = view.toBuilder().mergeFrom(payment).build();
    }
    deliverResult(
        isPending
            ? new SubmissionResult.Pending(view)
            : new SubmissionResult.Completed(view, false, acquirerResult.getDurationMicros()));
  }

  /** Consumes the key in its own shard, so that no other endpoint or payment can use it. */
  private void claimKey() {
    endAttempt();
    client.submitOperation(
        ConcurrentClaim.createClaim(operation),
        AuthorizeCall.getDefaultInstance(),
        client.scheduler.getMonotonicNanos() - arrivalNanos,
        /* onIntent= */ () -> {},
        claimResult -> {
          if (claimResult instanceof SubmissionResult.Completed) {
            isKeyClaimed = true;
            beginAttempt();
          } else {
            deliverResult(claimResult);
          }
        });
  }

  /** The response's time in transit counts against the request, so a delay is safe (P9). */
  private void checkArrival(BeginIntentResponse response) {
    if (client.scheduler.getMonotonicNanos() - arrivalNanos > response.getFenceAgeNanos()) {
      refuseSubmission(Reason.PRECEDES_REJECTION);
      return;
    }
    passedFence = response.getFence();
    endAttempt();
    beginAttempt();
  }

  private void reroutePayment() {
    if (!isRoutedPayment()
        && Operations.isPayment(operation.getKind())
        && !client.hasEligibleAcquirer(AcquirerReservation.describePayment(operation, card))) {
      // That is no overload, so it must not lower the other merchants' rate limit.
      refuseSubmission(Reason.NO_ELIGIBLE_ACQUIRER);
      return;
    }
    if (!isRoutedPayment()) {
      // NO_ACQUIRER would lower the rate limit of every shard's payments.
      boolean isStalled =
          Operations.isPayment(operation.getKind()) && client.overduePayments.containsShard(shard);
      refuseSubmission(isStalled ? Reason.SHARD_TIMEOUT : Reason.NO_ACQUIRER);
      return;
    }
    client.recordDraining(operation.getAcquirer());
    endAttempt();
    beginAttempt();
  }

  private void waitForCapture() {
    if (client.scheduler.getMonotonicNanos() - submittedNanos < BUSY_TIMEOUT_NANOS) {
      endAttempt();
      client.scheduler.schedule(BUSY_RETRY_DELAY_NANOS, this::beginAttempt);
    } else {
      refuseSubmission(Reason.PAYMENT_BUSY);
    }
  }

  private void abandonAttempt() {
    client.reporter.reportAbandonment(shard, operation, keyHash);
    if (replacedAttempt != null) {
      client.reporter.reportAbandonment(
          shard, operation.setAttemptId(replacedAttempt.id()), keyHash);
    }
    refuseSubmission(Reason.SHARD_TIMEOUT);
  }

  private void endAttempt() {
    changeState(State.AWAITING_INTENT, State.IDLE);
    // The next attempt can name another acquirer, so it could not continue the replaced one.
    replacedAttempt = null;
    releaseAcquirer();
  }

  private void refuseSubmission(Reason reason) {
    deliverResult(new SubmissionResult.Unavailable(reason));
  }

  private void deliverResult(SubmissionResult result) {
    state = State.ANSWERED;
    releaseAcquirer();
    client.recordAnswer();
    condition.handleResult(result);
    boolean hasLease = client.lease.getValidEpoch() != Lease.NO_EPOCH;
    onResult.accept(hasLease ? result : new SubmissionResult.Unavailable(Reason.NO_LEASE));
  }

  private void releaseAcquirer() {
    if (reservation != null) {
      reservation.releaseSlot(/* wasGranted= */ state == State.AWAITING_COMMIT);
    }
  }

  private boolean mayAwaitGrant() {
    return client.lease.isValid(attemptEpoch)
        && client.scheduler.getMonotonicNanos() - submittedNanos < GRANT_TIMEOUT_NANOS;
  }

  private boolean isRoutedPayment() {
    return Operations.isPayment(operation.getKind()) && !operation.getAcquirer().isEmpty();
  }

  private long getAttemptNanos() {
    return client.scheduler.getMonotonicNanos() - attemptStartNanos;
  }

  private void changeState(State expectedState, State nextState) {
    if (state != expectedState) {
      throw new IllegalStateException(
          "Cannot enter nextState=" + nextState + " from state=" + state);
    }
    state = nextState;
  }
}
