package dev.lantern.gateway.objects;

import dev.lantern.gateway.proto.CardBrand;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.request.DeclineAdvice;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.NetworkDecline;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The card errors of operations that were declined or have failed. */
public final class OperationErrors {

  private OperationErrors() {}

  /** Returns the error of {@code operation}, or null if it is approved or pending. */
  public static @Nullable ApiError findError(Operation operation) {
    return switch (operation.getOutcome()) {
      case PENDING -> null;
      case APPROVED ->
          operation.getCustomerChange().hasDecline()
              ? describeVerification(
                  operation.getCustomerChange().getDecline(), getBrand(operation))
              : null;
      case DECLINED -> describeDecline(operation.getDecision(), getBrand(operation));
      case NOT_SENT, VOIDED, UNRECOGNIZED -> describeFailure(operation.getKind());
    };
  }

  /** Returns the error of a card whose verification the issuer has declined. */
  public static ApiError describeVerification(AcquirerResult decline, CardBrand brand) {
    return describeDecline(
        Decision.newBuilder()
            .setDeclineReason(decline.getDeclineReason())
            .setNetworkDecline(decline.getNetworkDecline())
            .build(),
        brand);
  }

  private static CardBrand getBrand(Operation operation) {
    return ObjectFields.parseDetails(operation.getDetails()).getPaymentMethod().getBrand();
  }

  private static ApiError describeFailure(OperationKind kind) {
    return switch (kind) {
      case REFUND ->
          createFailure(
              "refund_voided",
              "The refund could not be completed. Repeat it with a new Idempotency-Key.");
      case CAPTURE ->
          createFailure(
              "capture_failed",
              "The capture could not be completed. Repeat it with a new Idempotency-Key.");
      default ->
          createFailure(
              "authorization_voided",
              "The payment could not be completed, and the card is not charged.");
    };
  }

  private static ApiError describeDecline(Decision decision, CardBrand brand) {
    DeclineCode code = DeclineCode.ofReason(decision.getDeclineReason());
    DeclineAdvice advice = DeclineAdvice.NONE;
    if (decision.hasNetworkDecline()) {
      NetworkDecline decline = decision.getNetworkDecline();
      code =
          Objects.requireNonNullElse(
              DeclineCode.findByResponseCode(decline.getResponseCode(), brand), code);
      advice =
          new DeclineAdvice(
              AdviceCodes.selectAdvice(decline, code),
              decline.getResponseCode(),
              decline.getAdviceCode());
    }
    return new ApiError(
        402,
        ApiError.CARD_ERROR,
        code.getErrorCode(),
        code.getLabel(),
        null,
        code.getMessage(),
        advice);
  }

  private static ApiError createFailure(String declineCode, String message) {
    return new ApiError(402, ApiError.CARD_ERROR, "processing_error", declineCode, null, message);
  }
}
