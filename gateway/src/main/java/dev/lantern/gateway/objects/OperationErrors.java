package dev.lantern.gateway.objects;

import dev.lantern.gateway.request.ApiError;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import org.jspecify.annotations.Nullable;

/** The card errors of operations that were declined or have failed. */
public final class OperationErrors {
  private static final String CARD_DECLINED = "card_declined";
  private static final String PROCESSING_ERROR = "processing_error";

  private OperationErrors() {}

  /** Returns the error of {@code operation}, or null if it is approved or pending. */
  public static @Nullable ApiError findError(Operation operation) {
    return switch (operation.getOutcome()) {
      case PENDING, APPROVED -> null;
      case DECLINED -> describeDecline(operation);
      case NOT_SENT, VOIDED, UNRECOGNIZED -> describeFailure(operation.getKind());
    };
  }

  private static ApiError describeFailure(OperationKind kind) {
    return switch (kind) {
      case REFUND ->
          createError(
              PROCESSING_ERROR,
              "refund_voided",
              "The refund could not be completed. Repeat it with a new Idempotency-Key.");
      case CAPTURE ->
          createError(
              PROCESSING_ERROR,
              "capture_failed",
              "The capture could not be completed. Repeat it with a new Idempotency-Key.");
      default ->
          createError(
              PROCESSING_ERROR,
              "authorization_voided",
              "The payment could not be completed, and the card is not charged.");
    };
  }

  private static ApiError describeDecline(Operation operation) {
    return switch (operation.getDecision().getDeclineReason()) {
      case DECLINE_REASON_GENERIC, UNRECOGNIZED ->
          createError(CARD_DECLINED, "generic_decline", "Your card was declined.");
      case DECLINE_REASON_INSUFFICIENT_FUNDS ->
          createError(CARD_DECLINED, "insufficient_funds", "Your card has insufficient funds.");
      case DECLINE_REASON_LOST_CARD ->
          createError(CARD_DECLINED, "lost_card", "Your card was declined.");
      case DECLINE_REASON_STOLEN_CARD ->
          createError(CARD_DECLINED, "stolen_card", "Your card was declined.");
      case DECLINE_REASON_EXPIRED_CARD ->
          createError("expired_card", "expired_card", "Your card has expired.");
      case DECLINE_REASON_INCORRECT_CVC ->
          createError("incorrect_cvc", "incorrect_cvc", "Your card's security code is incorrect.");
      case DECLINE_REASON_PROCESSING_ERROR, DECLINE_REASON_STALE_REQUEST ->
          createError(
              PROCESSING_ERROR, PROCESSING_ERROR, "An error occurred while processing your card.");
      case DECLINE_REASON_INVALID_OPERATION ->
          createError(
              CARD_DECLINED, "transaction_not_allowed", "The acquirer refused the operation.");
    };
  }

  private static ApiError createError(String code, String declineCode, String message) {
    return new ApiError(402, ApiError.CARD_ERROR, code, declineCode, null, message);
  }
}
