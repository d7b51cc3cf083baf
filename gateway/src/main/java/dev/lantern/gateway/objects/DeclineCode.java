package dev.lantern.gateway.objects;

import dev.lantern.gateway.proto.CardBrand;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@code decline_code} that an acquirer's decline can have. A replay renders its
 * decline again, so the meaning of a code that is listed here must not change.
 */
enum DeclineCode {
  GENERIC_DECLINE,
  CALL_ISSUER,
  PICKUP_CARD,
  LOST_CARD,
  STOLEN_CARD,
  RESTRICTED_CARD,
  INVALID_ACCOUNT,
  INVALID_AMOUNT,
  SECURITY_VIOLATION,
  CARD_VELOCITY_EXCEEDED,
  WITHDRAWAL_COUNT_LIMIT_EXCEEDED,
  PIN_TRY_EXCEEDED,
  STOP_PAYMENT_ORDER,
  REVOCATION_OF_AUTHORIZATION,
  REVOCATION_OF_ALL_AUTHORIZATIONS,
  INSUFFICIENT_FUNDS(false, "Your card has insufficient funds."),
  TRANSACTION_NOT_ALLOWED(false, "The acquirer refused the operation."),
  AUTHENTICATION_REQUIRED(true, "Your card was declined. This payment requires authentication."),
  EXPIRED_CARD(true, "Your card has expired."),
  INCORRECT_CVC(true, "Your card's security code is incorrect."),
  INCORRECT_NUMBER(true, "Your card number is incorrect."),
  PROCESSING_ERROR(true, "An error occurred while processing your card.");

  private final boolean isErrorCode;
  private final String message;

  DeclineCode() {
    this(false, "Your card was declined.");
  }

  DeclineCode(boolean isErrorCode, String message) {
    this.isErrorCode = isErrorCode;
    this.message = message;
  }

  static DeclineCode ofReason(DeclineReason reason) {
    return switch (reason) {
      case DECLINE_REASON_GENERIC, UNRECOGNIZED -> GENERIC_DECLINE;
      case DECLINE_REASON_INSUFFICIENT_FUNDS -> INSUFFICIENT_FUNDS;
      case DECLINE_REASON_LOST_CARD -> LOST_CARD;
      case DECLINE_REASON_STOLEN_CARD -> STOLEN_CARD;
      case DECLINE_REASON_EXPIRED_CARD -> EXPIRED_CARD;
      case DECLINE_REASON_INCORRECT_CVC -> INCORRECT_CVC;
      case DECLINE_REASON_PROCESSING_ERROR, DECLINE_REASON_STALE_REQUEST -> PROCESSING_ERROR;
      case DECLINE_REASON_INVALID_OPERATION -> TRANSACTION_NOT_ALLOWED;
    };
  }

  /** Returns null if {@code responseCode} says no more than the decline's reason. */
  static @Nullable DeclineCode findByResponseCode(String responseCode, CardBrand brand) {
    return switch (responseCode) {
      case "01", "02" -> CALL_ISSUER;
      case "04", "07" -> PICKUP_CARD;
      case "13" -> INVALID_AMOUNT;
      case "14", "15" -> INCORRECT_NUMBER;
      case "39", "46", "52", "53" -> INVALID_ACCOUNT;
      case "41" -> LOST_CARD;
      case "43" -> STOLEN_CARD;
      case "51" -> INSUFFICIENT_FUNDS;
      case "54" -> EXPIRED_CARD;
      case "61" -> CARD_VELOCITY_EXCEEDED;
      case "62" -> RESTRICTED_CARD;
      case "63" -> SECURITY_VIOLATION;
      case "65" -> WITHDRAWAL_COUNT_LIMIT_EXCEEDED;
      case "75" -> PIN_TRY_EXCEEDED;
      // At Mastercard it stands for any decline by the issuer's policy.
      case "82" -> brand == CardBrand.VISA ? INCORRECT_CVC : null;
      case "1A" -> AUTHENTICATION_REQUIRED;
      case "N7" -> INCORRECT_CVC;
      case "R0" -> STOP_PAYMENT_ORDER;
      case "R1" -> REVOCATION_OF_AUTHORIZATION;
      case "R3" -> REVOCATION_OF_ALL_AUTHORIZATIONS;
      default -> null;
    };
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Returns the error's {@code code}. */
  String getErrorCode() {
    return isErrorCode ? getLabel() : "card_declined";
  }

  String getMessage() {
    return message;
  }
}
