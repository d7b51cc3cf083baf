package dev.lantern.acquirer.iso.dialect;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.ReverseCall;

/** The requests that a dialect can describe, under their names in its file. */
public enum MessageKind {
  SALE,
  AUTHORIZATION,
  VERIFICATION,
  CAPTURE,
  REFUND,
  /** Names its original by reference. */
  REVERSAL,
  REVERSAL_BY_ID,
  /** Releases what a capture left of an authorization. */
  PARTIAL_REVERSAL,
  INQUIRY,
  LIST_TRANSACTIONS,
  UPLOAD_BATCH_PART,
  CLOSE_BATCH,
  INQUIRE_BATCH,
  LIST_SETTLED,
  LIST_DISPUTES,
  SIGN_ON,
  ECHO;

  public static MessageKind ofCall(AcquirerCall call) {
    return switch (call.getKindCase()) {
      case AUTHORIZE -> ofAuthorization(call.getAuthorize());
      case CAPTURE -> CAPTURE;
      case REFUND -> REFUND;
      case REVERSE -> ofReversal(call.getReverse());
      case INQUIRE -> INQUIRY;
      case LIST_TRANSACTIONS -> LIST_TRANSACTIONS;
      case UPLOAD_BATCH_PART -> UPLOAD_BATCH_PART;
      case CLOSE_BATCH -> CLOSE_BATCH;
      case INQUIRE_BATCH -> INQUIRE_BATCH;
      case LIST_SETTLED -> LIST_SETTLED;
      case LIST_DISPUTES -> LIST_DISPUTES;
      case KIND_NOT_SET -> throw new IllegalArgumentException("The call has no kind");
    };
  }

  /** Returns whether the request starts a transaction under a reference of its own. */
  public boolean isOperation() {
    return isCardPayment() || this == CAPTURE || this == REFUND;
  }

  public String getName() {
    return YamlNode.formatConstant(this);
  }

  boolean isCardPayment() {
    return this == SALE || this == AUTHORIZATION || this == VERIFICATION;
  }

  boolean isReversal() {
    return this == REVERSAL || this == REVERSAL_BY_ID || this == PARTIAL_REVERSAL;
  }

  boolean isNetworkManagement() {
    return this == SIGN_ON || this == ECHO;
  }

  boolean isList() {
    return this == LIST_TRANSACTIONS || this == LIST_SETTLED;
  }

  private static MessageKind ofAuthorization(AuthorizeCall call) {
    if (call.getIsVerification()) {
      return VERIFICATION;
    }
    return call.getAuthorizationOnly() ? AUTHORIZATION : SALE;
  }

  private static MessageKind ofReversal(ReverseCall call) {
    if (call.getRemainingAmount() > 0) {
      return PARTIAL_REVERSAL;
    }
    return call.getTransactionId() == 0 ? REVERSAL : REVERSAL_BY_ID;
  }
}
