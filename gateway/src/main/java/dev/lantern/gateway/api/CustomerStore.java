package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.EraseDataResponse;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.ReadCustomer;
import dev.lantern.payments.proto.Rejection;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The reads, changes and verifications of which the flows of customers consist. A flow has up to
 * ten such steps, so they return futures. Every future completes on the gateway's loop.
 */
final class CustomerStore {
  /** A flow that loses to more concurrent changes than this gets a retryable error. */
  private static final int MAX_CONFLICT_COUNT = 10;

  /** Ends a flow with a response that tells the merchant to retry. */
  static final class UnavailableException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final RefusalReason reason;

    UnavailableException(RefusalReason reason) {
      super(reason.getLabel(), null, false, false);
      this.reason = reason;
    }

    RefusalReason getReason() {
      return reason;
    }
  }

  /** The state from which a change was derived is no longer current. */
  private static final class ConflictException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ConflictException() {
      super(null, null, false, false);
    }
  }

  private final Scheduler scheduler;
  private final OperationSubmitter submitter;
  private final PaymentQueries queries;

  CustomerStore(Scheduler scheduler, OperationSubmitter submitter, PaymentQueries queries) {
    this.scheduler = scheduler;
    this.submitter = submitter;
    this.queries = queries;
  }

  /** Returns a change of the object {@code targetReference}, or of a new one for 0. */
  static Operation.Builder createChange(long targetReference, CustomerChange.Builder change) {
    return Operation.newBuilder()
        .setKind(OperationKind.CUSTOMER_CHANGE)
        .setPaymentReference(targetReference)
        .setCustomerChange(change);
  }

  /** Returns the change of {@code type} that replaces {@code latest}, with the same content. */
  static Operation.Builder createNextChange(Operation latest, CustomerChange.Type type) {
    return createChange(
            CustomerChanges.getObjectReference(latest),
            latest.getCustomerChange().toBuilder()
                .setType(type)
                .setPreviousReference(latest.getReference())
                .setObjectCreatedAtMs(CustomerChanges.getObjectCreatedAtMs(latest))
                .clearSave()
                .clearDecline())
        .setEncryptedCard(latest.getEncryptedCard())
        .setDetails(latest.getDetails());
  }

  /** Returns the exception that a step threw. */
  static RuntimeException getCause(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof RuntimeException exception
        ? exception
        : new IllegalStateException(cause);
  }

  /** Runs {@code flow}, and runs it again while one of its changes conflicts with another. */
  static <T> CompletableFuture<T> repeatOnConflict(Supplier<CompletableFuture<T>> flow) {
    return repeatOnConflict(flow, MAX_CONFLICT_COUNT);
  }

  private static <T> CompletableFuture<T> repeatOnConflict(
      Supplier<CompletableFuture<T>> flow, int remainingCount) {
    return startFlow(flow)
        .exceptionallyCompose(failure -> {
          if (!(getCause(failure) instanceof ConflictException)) {
            return CompletableFuture.failedFuture(failure);
          }
          if (remainingCount == 0) {
            throw new UnavailableException(RefusalReason.SHARD_TIMEOUT);
          }
          return repeatOnConflict(flow, remainingCount - 1);
        });
  }

  /** Completes with null in place of a conflict. */
  static CompletableFuture<Void> ignoreConflict(CompletableFuture<?> change) {
    return change.handle((_, failure) -> {
      if (failure != null && !(getCause(failure) instanceof ConflictException)) {
        throw getCause(failure);
      }
      return null;
    });
  }

  /** Turns an exception that {@code flow} throws at once into a failed future. */
  static <T> CompletableFuture<T> startFlow(Supplier<CompletableFuture<T>> flow) {
    try {
      return flow.get();
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  CompletableFuture<CustomerRecords> readRecords(Merchant merchant, ReadCustomer.Builder query) {
    CompletableFuture<CustomerRecords> result = new CompletableFuture<>();
    queries.readCustomer(
        query.setMerchant(merchant.number()).build(),
        records -> completeUnlessLost(result, records, records.getMayBeLost()),
        () -> failStep(result, RefusalReason.SHARD_TIMEOUT));
    return result;
  }

  CompletableFuture<FindOperationResponse> findOperation(
      Merchant merchant, FindOperation.Builder query) {
    CompletableFuture<FindOperationResponse> result = new CompletableFuture<>();
    queries.findOperation(
        query.setMerchant(merchant.number()).build(),
        response -> completeUnlessLost(result, response, response.getMayBeLost()),
        () -> failStep(result, RefusalReason.SHARD_TIMEOUT));
    return result;
  }

  /** Completes once {@code shard} has committed the whole erasure. */
  CompletableFuture<Void> eraseData(int shard, EraseData request) {
    CompletableFuture<EraseDataResponse> result = new CompletableFuture<>();
    queries.eraseData(
        shard, request, result::complete, () -> failStep(result, RefusalReason.SHARD_TIMEOUT));
    return result.thenCompose(response ->
        response.getNextSequence() == 0
            ? CompletableFuture.completedFuture(null)
            : eraseData(
                shard, request.toBuilder().setFirstSequence(response.getNextSequence()).build()));
  }

  /** Completes with {@code result} once a restore would keep the steps that have committed. */
  <T> CompletableFuture<T> awaitArchive(T result) {
    return queries.awaitArchive().thenApply(_ -> result);
  }

  /** Completes with whether the leader of {@code term} still leads the shard of the reference. */
  CompletableFuture<Boolean> confirmTerm(long reference, long term) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    queries.confirmTerm(
        References.getShard(reference),
        currentTerm -> result.complete(currentTerm != 0 && currentTerm == term));
    return result;
  }

  /** Completes when the operation is no longer pending, or after half a minute. */
  CompletableFuture<Void> watchOperation(long reference) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    queries.watchOperation(reference, () -> result.complete(null));
    return result;
  }

  /** Commits a change that is only a step of a request. Its own rules prevent a repetition. */
  CompletableFuture<Operation> submitStep(Merchant merchant, Operation.Builder change) {
    RandomGenerator random = scheduler.getRandom();
    byte[] name =
        ByteBuffer.allocate(2 * Long.BYTES)
            .putLong(random.nextLong())
            .putLong(random.nextLong())
            .array();
    return submitStep(merchant, change, ByteString.copyFromUtf8(HexFormat.of().formatHex(name)));
  }

  /** Commits a step at most once for {@code name}, and completes with its first record. */
  CompletableFuture<Operation> submitStep(
      Merchant merchant, Operation.Builder step, ByteString name) {
    // A key without a fingerprint would count as adopted.
    step.setMerchant(merchant.number())
        .setIdempotencyKey(CustomerChanges.createStepKey(name))
        .setFingerprint(ByteString.copyFrom(new byte[1]));
    return submitChange(step.build(), 0).thenApply(completed -> completed.view().getOperation());
  }

  /** Commits {@code change}, which has its merchant, key and fingerprint. */
  CompletableFuture<SubmissionResult.Completed> submitChange(Operation change, long ageNanos) {
    CompletableFuture<SubmissionResult> result = new CompletableFuture<>();
    submitter.submitOperation(
        change, AuthorizeCall.getDefaultInstance(), ageNanos, () -> {}, result::complete);
    return result.thenApply(CustomerStore::requireCompleted);
  }

  /** Completes with the issuer's approval or decline of {@code card}. */
  CompletableFuture<AcquirerResult> verifyCard(Merchant merchant, AuthorizeCall card) {
    CompletableFuture<AcquirerResult> result = new CompletableFuture<>();
    submitter.verifyCard(
        merchant.number(),
        card,
        answer -> {
          if (answer.getStatus() == AcquirerResult.Status.UNKNOWN) {
            failStep(result, RefusalReason.NO_ACQUIRER);
          } else {
            result.complete(answer);
          }
        });
    return result;
  }

  private static SubmissionResult.Completed requireCompleted(SubmissionResult result) {
    return switch (result) {
      case SubmissionResult.Completed completed -> completed;
      case SubmissionResult.Rejected(Rejection rejection) ->
          throw switch (rejection) {
            case STALE_CHANGE -> new ConflictException();
            case KEY_REUSED -> new ApiException(ApiError.KEY_REUSED);
            case KEY_ADOPTED -> new ApiException(ApiError.KEY_ADOPTED);
            default -> new IllegalStateException("A change got rejection=" + rejection);
          };
      case SubmissionResult.Unavailable(SubmissionResult.Reason reason) ->
          throw new UnavailableException(OperationRequest.describeReason(reason));
      case SubmissionResult.Pending _ -> throw new IllegalStateException("A change is pending");
    };
  }

  private static <T> void completeUnlessLost(
      CompletableFuture<T> result, T value, boolean mayBeLost) {
    if (mayBeLost) {
      failStep(result, RefusalReason.RECOVERY_HOLD);
    } else {
      result.complete(value);
    }
  }

  private static void failStep(CompletableFuture<?> result, RefusalReason reason) {
    result.completeExceptionally(new UnavailableException(reason));
  }
}
