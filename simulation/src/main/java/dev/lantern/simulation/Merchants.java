package dev.lantern.simulation;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.simulation.check.InvariantViolation;
import dev.lantern.simulation.check.PaymentChecker;
import dev.lantern.simulation.check.RevisionChecker;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Submits payments and, once they are approved, competing captures, cancellations and refunds. Each
 * request is retried with its key until it has a final answer, also while an attempt is in flight.
 */
final class Merchants {
  private static final long MEAN_ARRIVAL_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long MAX_JOB_DELAY_NANOS = TimeUnit.SECONDS.toNanos(40);
  private static final int MERCHANT_COUNT = 3;
  private static final int PAYMENTS_PER_LIST = 8;
  private static final int PAYMENTS_PER_CHECKOUT = 6;
  private static final int BACKLOG_MERCHANT = MERCHANT_COUNT + 1;
  private static final long MAX_BACKLOG_DELAY_NANOS = TimeUnit.SECONDS.toNanos(17);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final PaymentChecker checker;
  private final List<Request> requests = new ArrayList<>();
  private final Map<Long, Long> refundableAmountsByPayment = new HashMap<>();
  private final List<Operation> checkouts = new ArrayList<>();
  private final RevisionChecker revisionChecker = new RevisionChecker();
  private int keyCount;
  private boolean isStopped;
  private boolean hasEndedRefusedRetries;

  Merchants(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.getWorld();
    this.random = world.getRandom();
    this.checker = cluster.getPaymentChecker();
  }

  /** Submits new payments until {@link #stop}. */
  void start() {
    isStopped = false;
    submitPayments();
  }

  /** Submits {@code count} authorizations now, and later a follow-up of {@code kind} for each. */
  void startBacklog(int count, OperationKind kind) {
    int firstIndex = requests.size();
    for (int index = 0; index < count; index++) {
      submitRequest(
          Operation.newBuilder()
              .setKind(OperationKind.AUTHORIZATION)
              .setMerchant(BACKLOG_MERCHANT)
              .setAmount(900)
              .setCurrency("usd"));
    }
    List<Request> authorizations = List.copyOf(requests.subList(firstIndex, requests.size()));
    world.schedule(
        random.nextLong(MAX_BACKLOG_DELAY_NANOS / 3, MAX_BACKLOG_DELAY_NANOS),
        () -> authorizations.forEach(request -> request.submitBacklogFollowUp(kind)));
  }

  /** Ends all retries, because a restore may lose their keys. */
  void abandonRequests(FaultHistory history) {
    for (Request request : requests) {
      if (!request.isAnswered) {
        request.isAnswered = true;
        request.wasUnansweredAtRestore = true;
        request.lastAnswer = null;
        history.abandonRequest(
            request.operation.getIdempotencyKey().toStringUtf8(),
            request.operation.getPaymentReference());
      }
      request.isAbandoned = true;
    }
  }

  /**
   * Sends again, under the same key, each capture and refund that had no answer at the restore or
   * got its outcome in the gap. An SDK does so at once, and a job queue later. Requires {@link
   * #abandonRequests}.
   */
  void retryFollowUps(FaultHistory history) {
    for (Request request : List.copyOf(requests)) {
      if (request.operation.getKind() == OperationKind.REFUND) {
        history.addRefundRequest(request.operation);
      }
      if (Attempts.isDeferrable(request.operation.getKind()) && request.mayBeLost(history)) {
        Request retry = new Retry(request.operation, history);
        requests.add(retry);
        world.schedule(
            random.nextLong(random.nextBoolean() ? MAX_RETRY_DELAY_NANOS : MAX_JOB_DELAY_NANOS),
            retry::sendUntilAnswered);
      }
    }
    // A shopper who saw no confirmation enters the card again.
    for (Operation checkout : checkouts) {
      world.schedule(
          random.nextLong(MAX_JOB_DELAY_NANOS),
          () -> createRequest(createRevision(OperationKind.SALE, checkout)).sendAttempt());
    }
  }

  /** Ends each retry of {@link #retryFollowUps} that is being refused because of the gap. */
  void endRefusedRetries() {
    hasEndedRefusedRetries = true;
  }

  /** Returns the outcome of each key that has one, and the operations that are still pending. */
  List<Operation> getLastAnswers() {
    return getAnswersAt(Long.MAX_VALUE);
  }

  /**
   * As {@link #getLastAnswers}, but an operation that was decided after {@code timeMs} is pending.
   */
  List<Operation> getAnswersAt(long timeMs) {
    return requests.stream()
        .map(request -> request.findAnswerAt(timeMs))
        .filter(Objects::nonNull)
        .toList();
  }

  private void submitPayments() {
    if (isStopped) {
      return;
    }
    boolean isCheckout =
        random.nextInt(PAYMENTS_PER_CHECKOUT) == 0 && ClusterFormat.hasFormat4(cluster.getView());
    submitRequest(
        Operation.newBuilder()
            .setKind(isCheckout ? OperationKind.CHECKOUT : drawPaymentKind())
            .setMerchant(1 + random.nextInt(MERCHANT_COUNT))
            .setAmount(random.nextLong(100, 10_000))
            .setCurrency(random.nextBoolean() ? "usd" : "jpy"));
    if (random.nextInt(PAYMENTS_PER_LIST) == 0) {
      new ListPoller(cluster).pollList(1 + random.nextInt(MERCHANT_COUNT));
    }
    world.schedule(
        (long) (MEAN_ARRIVAL_GAP_NANOS * random.nextExponential()), this::submitPayments);
  }

  private OperationKind drawPaymentKind() {
    return random.nextInt(4) == 0 ? OperationKind.AUTHORIZATION : OperationKind.SALE;
  }

  /** Two confirmations compete, and an update or a cancellation with them. */
  private void continueCheckout(Operation checkout) {
    checkouts.add(checkout);
    submitRevision(drawPaymentKind(), checkout);
    world.schedule(
        random.nextLong(random.nextBoolean() ? 1 : MAX_RETRY_DELAY_NANOS),
        () -> submitRevision(drawPaymentKind(), checkout));
    if (random.nextBoolean()) {
      submitRevision(OperationKind.CHECKOUT_UPDATE, checkout);
    } else if (random.nextInt(4) == 0) {
      submitRequest(
          Operation.newBuilder()
              .setKind(OperationKind.CANCEL)
              .setMerchant(checkout.getMerchant())
              .setPaymentReference(checkout.getReference()));
    }
  }

  private void submitRevision(OperationKind kind, Operation checkout) {
    if (!isStopped) {
      submitRequest(createRevision(kind, checkout));
    }
  }

  private static Operation.Builder createRevision(OperationKind kind, Operation checkout) {
    return Revisions.createProbe(checkout.getReference())
        .setKind(kind)
        .setMerchant(checkout.getMerchant());
  }

  /** Submits no new key. */
  void stop() {
    isStopped = true;
  }

  /** Returns whether every sale and authorization has a final answer. */
  boolean arePaymentsFinished() {
    return requests.stream()
        .allMatch(request ->
            request.isAnswered
                || request.operation.getPaymentReference() != 0
                || (request.operation.hasRevision() && request.lastAnswer == null));
  }

  boolean isFinished() {
    return requests.stream().allMatch(request -> request.isAnswered);
  }

  /**
   * Repeats every request. This shows that no outcome was lost, and finds the outcome of a request
   * that was rejected once and then accepted in a concurrent attempt.
   */
  void replayAllKeys() {
    for (Request request : requests) {
      request.isAnswered = false;
      request.sendUntilAnswered();
    }
  }

  /** Retries a random earlier request, or captures or refunds its payment. */
  void revisitEarlierRequest() {
    if (requests.isEmpty()) {
      return;
    }
    Request request = requests.get(random.nextInt(requests.size()));
    Operation answer = request.lastAnswer;
    if (answer != null
        && answer.getOutcome() == Outcome.APPROVED
        && answer.getPaymentReference() == 0
        && random.nextBoolean()) {
      boolean isSale = answer.getKind() == OperationKind.SALE;
      submitFollowUp(
          isSale ? OperationKind.REFUND : OperationKind.CAPTURE, answer, answer.getReference());
    } else if (request.isAnswered) {
      request.isAnswered = false;
      request.sendUntilAnswered();
    }
  }

  private void submitRequest(Operation.Builder operation) {
    Request request = createRequest(operation);
    requests.add(request);
    request.sendUntilAnswered();
  }

  private Request createRequest(Operation.Builder operation) {
    ByteString key = ByteString.copyFromUtf8("key-" + keyCount++);
    if (cluster.erasesCards() && Operations.isPayment(operation.getKind())) {
      operation.setEncryptedCard(key);
    }
    return new Request(operation.setIdempotencyKey(key).setFingerprint(key).build());
  }

  private void handleApproval(Operation approval) {
    long reference =
        approval.getPaymentReference() == 0
            ? approval.getReference()
            : approval.getPaymentReference();
    switch (approval.getKind()) {
      case CHECKOUT -> continueCheckout(approval);
      case AUTHORIZATION -> {
        submitFollowUp(OperationKind.CAPTURE, approval, reference);
        submitFollowUp(
            random.nextBoolean() ? OperationKind.CANCEL : OperationKind.CAPTURE,
            approval,
            reference);
      }
      case SALE, CAPTURE -> {
        refundableAmountsByPayment.merge(reference, approval.getAmount(), Long::sum);
        for (int count = random.nextInt(4) == 0 ? 3 : 0; count > 0; count--) {
          submitFollowUp(OperationKind.REFUND, approval, reference);
        }
      }
      case REFUND -> {
        if (refundableAmountsByPayment.merge(reference, -approval.getAmount(), Long::sum) < 0) {
          throw new InvariantViolation("refunds stay within the charge", approval.toString());
        }
      }
      default -> {}
    }
  }

  private void submitFollowUp(OperationKind kind, Operation original, long paymentReference) {
    if (!isStopped && original.getMerchant() != BACKLOG_MERCHANT && random.nextInt(4) != 0) {
      submitRequest(
          Operation.newBuilder()
              .setKind(kind)
              .setMerchant(original.getMerchant())
              .setPaymentReference(paymentReference)
              .setNamesCharge(original.hasRevision() || original.getNamesCharge())
              .setAmount(kind == OperationKind.CANCEL ? 0 : random.nextLong(original.getAmount())));
    }
  }

  private class Request {
    final Operation operation;
    boolean isAnswered;
    private boolean isAbandoned;
    private boolean wasUnansweredAtRestore;
    private @Nullable Operation lastAnswer;
    private long decidedAtMs;

    private Request(Operation operation) {
      this.operation = operation;
    }

    private boolean mayBeLost(FaultHistory history) {
      return wasUnansweredAtRestore
          || (lastAnswer != null && history.overlapsGap(decidedAtMs, decidedAtMs));
    }

    /** Returns the key under which {@link PaymentChecker} requires a single outcome. */
    ByteString getCheckedKey() {
      return operation.getIdempotencyKey();
    }

    private @Nullable Operation findAnswerAt(long timeMs) {
      return lastAnswer != null && decidedAtMs > timeMs
          ? lastAnswer.toBuilder().setOutcome(Outcome.PENDING).build()
          : lastAnswer;
    }

    private void submitBacklogFollowUp(OperationKind kind) {
      if (lastAnswer != null && lastAnswer.getOutcome() == Outcome.APPROVED && !isAbandoned) {
        submitRequest(
            Operation.newBuilder()
                .setKind(kind)
                .setMerchant(BACKLOG_MERCHANT)
                .setPaymentReference(lastAnswer.getReference()));
      }
    }

    private void sendUntilAnswered() {
      if (!isAnswered) {
        sendAttempt();
        world.schedule(random.nextLong(MAX_RETRY_DELAY_NANOS), this::sendUntilAnswered);
      }
    }

    void sendAttempt() {
      boolean wasFinal = checker.isFinal(getCheckedKey());
      GatewayMachine gateway = cluster.pickGateway();
      if (operation.hasRevision()) {
        new RevisionReader(gateway, random)
            .completeRequest(operation, request -> sendRequest(gateway, request, wasFinal));
      } else {
        sendRequest(gateway, operation, wasFinal);
      }
    }

    private void sendRequest(GatewayMachine gateway, Operation request, boolean wasFinal) {
      ByteString key = getCheckedKey();
      cluster.getCiphertextChecker().observeRequest(request);
      gateway.submitOperation(
          request,
          AuthorizeCall.newBuilder()
              .setCardNumber(operation.getIdempotencyKey().toStringUtf8())
              .build(),
          answer -> {
            boolean isNewOutcome = !checker.isFinal(key);
            checker.checkAnswer(key, wasFinal, answer, gateway.getLeaseEpoch());
            handleAnswer(answer, isNewOutcome);
          });
    }

    void handleAnswer(SubmissionResult answer, boolean isNewOutcome) {
      recordAnswer(answer, isNewOutcome);
      if (answer instanceof SubmissionResult.Completed completed
          && isNewOutcome
          && completed.view().getOperation().getOutcome() == Outcome.APPROVED) {
        handleApproval(completed.view().getOperation());
      }
    }

    final void recordAnswer(SubmissionResult answer, boolean isNewOutcome) {
      if (answer instanceof SubmissionResult.Completed completed) {
        lastAnswer = completed.view().getOperation();
        revisionChecker.checkAnswer(lastAnswer);
        decidedAtMs = isNewOutcome ? world.getWallClockMillis() : decidedAtMs;
      } else if (answer instanceof SubmissionResult.Pending pending && lastAnswer == null) {
        lastAnswer = pending.view().getOperation();
      }
      isAnswered |=
          answer instanceof SubmissionResult.Completed
              || answer instanceof SubmissionResult.Rejected;
    }
  }

  /** A request after a restore. It has an answer of its own only if the ledger lost its key. */
  private final class Retry extends Request {
    private final FaultHistory history;
    private boolean isRefused;
    private boolean isAdmitted;

    private Retry(Operation operation, FaultHistory history) {
      super(operation);
      this.history = history;
    }

    @Override
    ByteString getCheckedKey() {
      return operation.getIdempotencyKey().concat(ByteString.copyFromUtf8(" after the restore"));
    }

    /** An attempt that is still in flight can be admitted, so the timer must keep running. */
    @Override
    void sendAttempt() {
      if (isAdmitted || !isRefused || !hasEndedRefusedRetries) {
        super.sendAttempt();
      }
    }

    @Override
    void handleAnswer(SubmissionResult answer, boolean isNewOutcome) {
      switch (answer) {
        case SubmissionResult.Completed completed ->
            handleOperation(completed.view().getOperation(), answer, isNewOutcome);
        case SubmissionResult.Pending pending ->
            handleOperation(pending.view().getOperation(), answer, isNewOutcome);
        case SubmissionResult.Rejected _ -> isAnswered = true;
        case SubmissionResult.Unavailable unavailable ->
            isRefused = unavailable.reason() == SubmissionResult.Reason.PAYMENT_BUSY;
      }
    }

    private void handleOperation(Operation stored, SubmissionResult answer, boolean isNewOutcome) {
      if (stored.getIntentEpoch() < SimulatedArchive.RESTORED_EPOCH) {
        isAnswered = true;
      } else {
        isAdmitted = true;
        history.addReadmission(stored.getReference());
        recordAnswer(answer, isNewOutcome);
      }
    }
  }
}
