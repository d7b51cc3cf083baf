package dev.lantern.gateway.api;

import dev.lantern.common.JsonDocuments;
import dev.lantern.gateway.api.OperationStore.ObjectId;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.objects.OperationErrors;
import dev.lantern.gateway.objects.PaymentWriter;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Rejection;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/**
 * A request that creates an operation, and the rules that turn the answer into a response.
 *
 * @param resultType the type of the object that {@code writer} writes
 * @param target the payment that a capture, cancellation or refund applies to
 * @param amountKey the parameter that holds the amount
 * @param staleHandler repeats a request that was not built from its PaymentIntent's latest revision
 */
record OperationRequest(
    ApiCall call,
    String idempotencyKey,
    ObjectType resultType,
    BiConsumer<JsonGenerator, OperationView> writer,
    @Nullable ObjectId target,
    String amountKey,
    @Nullable Runnable staleHandler) {

  /** Active Merchant, Kill Bill and many proxies time out after 60 s, network delays included. */
  private static final int PAYMENT_WAIT_SECONDS = 50;

  /**
   * A capture or refund in doubt is carried out in the end, and no customer waits at a checkout.
   */
  private static final int FOLLOW_UP_WAIT_SECONDS = 10;

  OperationRequest(
      ApiCall call,
      String idempotencyKey,
      ObjectType resultType,
      BiConsumer<JsonGenerator, OperationView> writer,
      @Nullable ObjectId target) {
    this(call, idempotencyKey, resultType, writer, target, "amount", null);
  }

  OperationRequest withAmountKey(String key) {
    return new OperationRequest(
        call, idempotencyKey, resultType, writer, target, key, staleHandler);
  }

  OperationRequest withStaleHandler(@Nullable Runnable handler) {
    return new OperationRequest(
        call, idempotencyKey, resultType, writer, target, amountKey, handler);
  }

  MerchantResponse createResponse(SubmissionResult answer) {
    return switch (answer) {
      case SubmissionResult.Completed completed -> createFinalResponse(completed);
      case SubmissionResult.Pending(OperationView view) ->
          createObjectResponse(202, view)
              .addHeader(HttpHeaderNames.RETRY_AFTER, "1")
              .addHeader(MerchantResponse.SHOULD_RETRY, "true")
              .setPendingOperation(describePending(view.getOperation()));
      case SubmissionResult.Rejected(Rejection rejection) ->
          describeRejection(rejection).createResponse();
      case SubmissionResult.Unavailable(SubmissionResult.Reason reason) ->
          describeReason(reason).createResponse();
    };
  }

  private MerchantResponse createFinalResponse(SubmissionResult.Completed answer) {
    OperationView view = answer.view();
    ApiError error = OperationErrors.findError(view.getOperation());
    MerchantResponse response =
        error == null
            ? createObjectResponse(200, view)
            : error.createResponse(json -> {
              PaymentWriter.writeErrorCharge(json, view.getOperation());
              writer.accept(json.writeName(resultType.getLabel()), view);
            });
    return answer.isReplay() && !call.isCreatorOf(view.getOperation())
        ? response.addHeader(MerchantResponse.IDEMPOTENT_REPLAYED, "true")
        : response.addServerTiming(answer.acquirerMicros());
  }

  /**
   * Only the call that submitted an operation waits for it, and not if its acquirer is away (I3).
   */
  private MerchantResponse.PendingOperation describePending(Operation operation) {
    int waitSeconds =
        Operations.isPayment(operation.getKind()) ? PAYMENT_WAIT_SECONDS : FOLLOW_UP_WAIT_SECONDS;
    int creatorWaitSeconds = operation.hasDeferral() ? 0 : waitSeconds;
    return new MerchantResponse.PendingOperation(
        operation.getReference(),
        call.isCreatorOf(operation) ? creatorWaitSeconds : 0,
        creatorWaitSeconds,
        operation.getCreatedAtMs());
  }

  private MerchantResponse createObjectResponse(int status, OperationView view) {
    return new MerchantResponse(
        status, JsonDocuments.renderDocument(json -> writer.accept(json, view)));
  }

  ApiError describeRejection(Rejection rejection) {
    boolean isRefund = resultType == ObjectType.REFUND;
    return switch (rejection) {
      case KEY_REUSED -> ApiError.KEY_REUSED;
      case KEY_ADOPTED -> ApiError.KEY_ADOPTED;
      case PAYMENT_NOT_FOUND ->
          target == null ? ApiError.INTERNAL : target.createMissingError().getError();
      case UNEXPECTED_STATE ->
          createError(
              "payment_intent_unexpected_state",
              isRefund
                  ? "Only a PaymentIntent with status succeeded can be refunded. Cancel one that"
                      + " is not captured."
                  : "The status of the PaymentIntent does not allow this. An unpaid one can be updated,"
                      + " confirmed or canceled, and one with status requires_capture captured or canceled.");
      case AMOUNT_TOO_LARGE ->
          ApiException.ofInvalidParameter(
                  amountKey,
                  isRefund
                      ? "it exceeds the captured amount that is not refunded"
                      : "it exceeds amount_capturable")
              .withCode("amount_too_large")
              .getError();
      case ALREADY_REFUNDED ->
          createError("charge_already_refunded", "The payment is already refunded in full.");
      case CHARGE_DISPUTED ->
          createError(
              "charge_disputed",
              "The refund exceeds the amount that a dispute has left of the payment.");
      case TOO_MANY_REFUNDS ->
          createError("refund_limit_exceeded", "The payment has the maximum number of refunds.");
      case ACQUIRER_RETIRED ->
          createError(
              "charge_not_refundable", "The acquirer of this payment is no longer connected.");
      case CHARGE_UNCOLLECTED ->
          createError(
              "charge_not_refundable",
              "The refund exceeds the amount that the acquirer has collected for this payment.");
      case LEDGER_FULL ->
          createError("amount_too_large", "The ledger holds its maximum total in this currency.");
      case TOO_MANY_REVISIONS ->
          createError(
              "payment_intent_unexpected_state",
              "The PaymentIntent has the maximum number of updates and attempts. Cancel it.");
      case PRECEDES_GAP ->
          createError(
              "payment_intent_unexpected_state",
              "A data recovery may have lost changes of this PaymentIntent, so it can only be"
                  + " canceled. Before you create another, look for a recovered payment.");
      case NOT_REJECTED, STALE_CHANGE, UNRECOGNIZED -> ApiError.INTERNAL;
    };
  }

  static RefusalReason describeReason(SubmissionResult.Reason reason) {
    return switch (reason) {
      case NO_LEASE -> RefusalReason.NOT_ACTIVE;
      case NO_ACQUIRER -> RefusalReason.NO_ACQUIRER;
      case NO_ELIGIBLE_ACQUIRER -> RefusalReason.NO_ELIGIBLE_ACQUIRER;
      case AT_CAPACITY -> RefusalReason.JOURNAL_QUOTA;
      case DETAIL_QUOTA -> RefusalReason.MEMORY_BUDGET;
      case PAYMENT_BUSY, STALE_REVISION -> RefusalReason.PAYMENT_BUSY;
      case PRECEDES_REJECTION -> RefusalReason.PRECEDES_REJECTION;
      case SHARD_TIMEOUT -> RefusalReason.SHARD_TIMEOUT;
      case RECOVERY_HOLD -> RefusalReason.RECOVERY_HOLD;
    };
  }

  private static ApiError createError(String code, String message) {
    return ApiException.ofInvalidRequest(message).withCode(code).getError();
  }
}
