package dev.lantern.sandbox.acquirer;

import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_EXPIRED_CARD;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_GENERIC;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_INCORRECT_CVC;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_INVALID_OPERATION;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_LOST_CARD;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_PROCESSING_ERROR;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_STALE_REQUEST;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_STOLEN_CARD;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.acquirer.proto.NetworkDecline;

/** The declines that the simulators give. The order is part of the file format. */
enum Decline {
  DO_NOT_HONOR("05", DECLINE_REASON_GENERIC),
  INSUFFICIENT_FUNDS("51", DECLINE_REASON_INSUFFICIENT_FUNDS),
  LOST_CARD("41", DECLINE_REASON_LOST_CARD),
  STOLEN_CARD("43", DECLINE_REASON_STOLEN_CARD),
  EXPIRED_CARD("54", DECLINE_REASON_EXPIRED_CARD),
  INCORRECT_CVC("N7", DECLINE_REASON_INCORRECT_CVC),
  PROCESSING_ERROR("06", DECLINE_REASON_PROCESSING_ERROR),
  STALE_REQUEST("19", DECLINE_REASON_STALE_REQUEST),
  INVALID_OPERATION("12", DECLINE_REASON_INVALID_OPERATION),
  REFERRAL("01", DECLINE_REASON_GENERIC),
  INVALID_MERCHANT("03", DECLINE_REASON_INVALID_OPERATION),
  PICK_UP("04", DECLINE_REASON_GENERIC),
  INVALID_AMOUNT("13", DECLINE_REASON_INVALID_OPERATION),
  INVALID_NUMBER("14", DECLINE_REASON_GENERIC),
  UNKNOWN_ISSUER("15", DECLINE_REASON_GENERIC),
  NOT_PERMITTED_TO_CARDHOLDER("57", DECLINE_REASON_INVALID_OPERATION),
  NOT_PERMITTED_TO_TERMINAL("58", DECLINE_REASON_INVALID_OPERATION),
  AMOUNT_LIMIT("61", DECLINE_REASON_GENERIC),
  RESTRICTED_CARD("62", DECLINE_REASON_INVALID_OPERATION),
  SECURITY_VIOLATION("63", DECLINE_REASON_GENERIC),
  COUNT_LIMIT("65", DECLINE_REASON_GENERIC),
  AUTHENTICATION_REQUIRED("1A", DECLINE_REASON_GENERIC),
  BLOCKED_BY_ISSUER("5C", DECLINE_REASON_INVALID_OPERATION),
  BLOCKED_BY_CARDHOLDER("9G", DECLINE_REASON_GENERIC),
  LIFE_CYCLE("79", "01", DECLINE_REASON_GENERIC),
  POLICY("82", "02", DECLINE_REASON_GENERIC),
  SECURITY("83", "03", DECLINE_REASON_GENERIC);

  private final String responseCode;
  private final String adviceCode;
  private final DeclineReason reason;

  Decline(String responseCode, DeclineReason reason) {
    this(responseCode, "", reason);
  }

  Decline(String responseCode, String adviceCode, DeclineReason reason) {
    this.responseCode = responseCode;
    this.adviceCode = adviceCode;
    this.reason = reason;
  }

  AcquirerResult.Builder createResult() {
    return AcquirerResult.newBuilder()
        .setStatus(AcquirerResult.Status.DECLINED)
        .setDeclineReason(reason)
        .setNetworkDecline(
            NetworkDecline.newBuilder().setResponseCode(responseCode).setAdviceCode(adviceCode));
  }
}
