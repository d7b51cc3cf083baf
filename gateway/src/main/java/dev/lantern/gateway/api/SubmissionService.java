package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.PaymentUnits;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.parameters.RequestFingerprinter;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.IdempotencyKeys;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.gateway.validation.Amounts;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.payments.client.SendCondition;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import java.util.Objects;
import java.util.function.Consumer;

/** Submits operations under their merchant, idempotency key and fingerprint. */
final class SubmissionService {
  private static final int MAX_UNCOUNTED_DETAIL_BYTES = 4 * 1024;
  private static final SubmissionResult STALE_REVISION =
      new SubmissionResult.Unavailable(SubmissionResult.Reason.STALE_REVISION);

  private final Scheduler scheduler;
  private final OperationSubmitter submitter;
  private final OperationStore store;
  private final RequestFingerprinter fingerprinter;
  private final AdmissionController admission;

  SubmissionService(
      Scheduler scheduler,
      OperationSubmitter submitter,
      OperationStore store,
      RequestFingerprinter fingerprinter,
      AdmissionController admission) {
    this.scheduler = scheduler;
    this.submitter = submitter;
    this.store = store;
    this.fingerprinter = fingerprinter;
    this.admission = admission;
  }

  /** Submits an operation that sends no card to an acquirer, and answers its call. */
  void submitOperation(OperationRequest submission, Operation.Builder operation) {
    submitOperation(submission, operation, AuthorizeCall.getDefaultInstance(), SendCondition.NONE);
  }

  void submitOperation(
      OperationRequest submission,
      Operation.Builder operation,
      AuthorizeCall card,
      SendCondition condition) {
    ApiCall call = submission.call();
    // It is final when it commits, so only the tag tells a retransmission that it is the creator.
    if (!Operations.isExternal(operation.getKind())) {
      call.ensureCallTag(scheduler.getRandom());
    }
    operation
        .setMerchant(call.getMerchant().number())
        .setCallTag(call.getCallTag())
        .setIdempotencyKey(IdempotencyKeys.encodeKey(submission.idempotencyKey()))
        .setFingerprint(computeFingerprint(call, submission.idempotencyKey()));
    Runnable onIntent = call.getPermit()::recordIntent;
    if (submission.staleHandler() == null) {
      call.releaseRequest();
    } else {
      onIntent =
          () -> {
            call.releaseRequest();
            call.getPermit().recordIntent();
          };
    }
    // A short request can name a stored payment method with 100 KB of metadata.
    int detailBytes = operation.getDetails().size();
    boolean hasLargeDetails = detailBytes > MAX_UNCOUNTED_DETAIL_BYTES;
    if (hasLargeDetails && !admission.tryAdmitStoredData(detailBytes)) {
      call.respond(RefusalReason.MEMORY_BUDGET.createResponse());
      return;
    }
    submitter.submitOperation(
        operation.build(),
        card,
        condition,
        scheduler.getMonotonicNanos() - call.getEarliestArrivalNanos(),
        onIntent,
        new ResultHandler(
            submission,
            operation.getKind(),
            operation.getFingerprint(),
            hasLargeDetails ? detailBytes : 0));
  }

  /** Submits a capture or refund of the amount in the parameter {@code submission.amountKey()}. */
  void submitWithAmount(OperationRequest submission, Operation.Builder operation) {
    String amountKey = submission.amountKey();
    long amount = Amounts.parsePartialAmount(submission.call().getParameters(), amountKey);
    if (amount == 0) {
      submitOperation(submission, operation);
      return;
    }
    store.findOriginalLazily(
        submission.call(),
        Objects.requireNonNull(submission.target()),
        payment ->
            runOrReplay(
                submission,
                () ->
                    submitOperation(
                        submission,
                        operation.setAmount(
                            Amounts.convertPartialAmount(
                                amountKey, amount, PaymentUnits.getUnits(payment.get()))))));
  }

  /**
   * Wraps {@code endpoint}, so that an invalid request with the key of another request gets {@code
   * idempotency_error}. Any other error would tell the merchant that the key is unused.
   */
  Consumer<ApiCall> addKeyCheck(Consumer<ApiCall> endpoint) {
    return call -> {
      try {
        endpoint.accept(call);
      } catch (ApiException refusal) {
        if (!(call.getHead().idempotencyKey() instanceof String key)
            || !IdempotencyKeys.isValid(key)) {
          throw refusal;
        }
        findRepeatedOperation(
            call,
            key,
            refusal,
            _ -> {
              throw refusal;
            });
      }
    };
  }

  /** Runs {@code onUnused} for a request that can repeat no operation, unless its key is used. */
  void requireUnusedKey(ApiCall call, Runnable onUnused) {
    if (!(call.getHead().idempotencyKey() instanceof String key) || !IdempotencyKeys.isValid(key)) {
      onUnused.run();
      return;
    }
    store.findKeyHolder(
        call,
        IdempotencyKeys.encodeKey(key),
        holder -> {
          if (holder.isPresent()) {
            throw createReuseError(holder.get());
          }
          onUnused.run();
        });
  }

  /**
   * Runs {@code task}, which validates a request and submits it. An invalid request is refused only
   * if it does not repeat an earlier one: a card can expire between a payment and its retry, and an
   * error would then tell the merchant that a charged customer was not charged.
   */
  void runOrReplay(OperationRequest submission, Runnable task) {
    try {
      task.run();
    } catch (ApiException refusal) {
      findRepeatedOperation(
          submission.call(),
          submission.idempotencyKey(),
          refusal,
          found -> {
            // A claim holds no outcome: that is in the shard of the payment.
            if (found.getOperation().getKind() == OperationKind.KEY_CLAIM) {
              throw refusal;
            }
            // An expanded balance transaction was pending in the first response.
            OperationView view = found.toBuilder().clearIsSettled().build();
            SubmissionResult answer =
                view.getOperation().getOutcome() == Outcome.PENDING
                    ? new SubmissionResult.Pending(view)
                    : new SubmissionResult.Completed(view, true, 0);
            submission.call().respond(submission.createResponse(answer));
          });
    }
  }

  /** Finds the operation that {@code call} repeats, or answers with an error if there is none. */
  private void findRepeatedOperation(
      ApiCall call, String key, ApiException refusal, Consumer<OperationView> onFound) {
    store.findOrFenceKey(
        call,
        IdempotencyKeys.encodeKey(key),
        response -> {
          if (response.getMayBeLost()) {
            call.respond(RefusalReason.RECOVERY_HOLD.createResponse());
            return;
          }
          if (!response.hasView()) {
            throw refusal;
          }
          Operation operation = response.getView().getOperation();
          if (!operation.getFingerprint().equals(computeFingerprint(call, key))) {
            throw createReuseError(operation);
          }
          onFound.accept(response.getView());
        });
  }

  static ApiException createReuseError(Operation holder) {
    return new ApiException(
        Operations.hasAdoptedKey(holder) ? ApiError.KEY_ADOPTED : ApiError.KEY_REUSED);
  }

  /** These rejections neither read the key's shard nor fence another request with the key. */
  private static boolean mayHideKeyReuse(SubmissionResult result) {
    return result instanceof SubmissionResult.Rejected(Rejection rejection)
        && rejection != Rejection.KEY_REUSED
        && rejection != Rejection.KEY_ADOPTED;
  }

  /** A capture or refund has one possible acquirer, whose daily drain is no overload (S3). */
  private static boolean isOverload(SubmissionResult.Reason reason, OperationKind kind) {
    return reason == SubmissionResult.Reason.AT_CAPACITY
        || (reason == SubmissionResult.Reason.NO_ACQUIRER && Operations.isPayment(kind));
  }

  /** A refused capture or cancellation shows the payment, whose status says what preceded it. */
  private void respondWithResult(OperationRequest submission, SubmissionResult result) {
    if (submission.resultType() == ObjectType.PAYMENT_INTENT
        && result instanceof SubmissionResult.Rejected(Rejection rejection)
        && rejection == Rejection.UNEXPECTED_STATE) {
      store.respondWithPaymentError(
          submission.call(),
          Objects.requireNonNull(submission.target()),
          submission.describeRejection(rejection),
          submission.writer());
    } else {
      submission.call().respond(submission.createResponse(result));
    }
  }

  ByteString computeFingerprint(ApiCall call, String key) {
    return fingerprinter.computeFingerprint(
        call.getMerchant().id(), key, describeTarget(call), call.getParameterTree());
  }

  /**
   * A fingerprint omits the method and empty values. Where they remove something, they join the
   * path. No request to those paths was stored before format 4.
   */
  private static String describeTarget(ApiCall call) {
    String path = call.getHead().getPath();
    String id = call.getPathId();
    if (id.isEmpty() || !(path.endsWith(id) || path.endsWith("/confirm"))) {
      return path;
    }
    StringBuilder target = new StringBuilder(call.getHead().method()).append(' ').append(path);
    appendEmptyNames(call.getParameters(), target);
    return target.toString();
  }

  private static void appendEmptyNames(Parameters parameters, StringBuilder target) {
    for (String key : parameters.getKeys()) {
      // A new card has no field to remove, and a retry may leave its CVC empty.
      if (key.equals("payment_method_data")) {
        continue;
      }
      if (parameters.isObject(key)) {
        appendEmptyNames(parameters.requireObject(key), target);
      } else if (parameters.findText(key) == null) {
        target.append('&').append(parameters.getName(key));
      }
    }
  }

  /** Answers a call with the result of its operation, and releases its {@code storedDataBytes}. */
  private final class ResultHandler implements Consumer<SubmissionResult> {
    private final OperationRequest submission;
    private final OperationKind kind;
    private final ByteString fingerprint;
    private final int storedDataBytes;

    private ResultHandler(
        OperationRequest submission,
        OperationKind kind,
        ByteString fingerprint,
        int storedDataBytes) {
      this.submission = submission;
      this.kind = kind;
      this.fingerprint = fingerprint;
      this.storedDataBytes = storedDataBytes;
    }

    @Override
    public void accept(SubmissionResult result) {
      try {
        if (storedDataBytes > 0) {
          admission.releaseStoredData(storedDataBytes);
        }
        if (result instanceof SubmissionResult.Unavailable(SubmissionResult.Reason reason)
            && isOverload(reason, kind)) {
          admission.recordFullAcquirers();
        }
        if (submission.staleHandler() instanceof Runnable staleHandler
            && result.equals(STALE_REVISION)) {
          staleHandler.run();
        } else if (mayHideKeyReuse(result)) {
          respondAfterKeyCheck(result);
        } else {
          respondWithResult(submission, result);
        }
      } catch (RuntimeException e) {
        submission.call().respondWithFailure(e);
      }
    }

    private void respondAfterKeyCheck(SubmissionResult result) {
      store.findKeyHolder(
          submission.call(),
          IdempotencyKeys.encodeKey(submission.idempotencyKey()),
          holder -> {
            if (holder.isPresent() && !holder.get().getFingerprint().equals(fingerprint)) {
              throw createReuseError(holder.get());
            }
            respondWithResult(submission, result);
          });
    }
  }
}
