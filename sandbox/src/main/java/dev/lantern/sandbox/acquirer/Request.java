package dev.lantern.sandbox.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import java.util.Currency;
import java.util.Locale;

/**
 * A request as a simulator decoded it. An invalid one throws {@link IllegalArgumentException}.
 *
 * @param cardSuffix the last four digits of the card, or {@link #NO_CARD}
 * @param traceHash for ISO 8583, a hash of the type, terminal id, STAN and transmission time of the
 *     operation, or of the original that a reversal names; otherwise 0
 */
record Request(AcquirerCall call, int cardSuffix, int traceHash) {
  static final int NO_CARD = -1;

  Request {
    switch (call.getKindCase()) {
      case AUTHORIZE -> {
        if (!call.getAuthorize().getIsVerification()) {
          checkOperation(call.getAuthorize().getOperation());
        }
        if (cardSuffix == NO_CARD) {
          throw new IllegalArgumentException("An authorization needs a card number");
        }
      }
      case CAPTURE -> checkOperation(call.getCapture().getOperation());
      case REFUND -> checkOperation(call.getRefund().getOperation());
      default -> {}
    }
  }

  static int parseCardSuffix(String cardNumber) {
    int length = cardNumber.length();
    return length < 4 ? NO_CARD : Integer.parseUnsignedInt(cardNumber, length - 4, length, 10);
  }

  /** Returns true for an authorization, a capture or a refund. */
  boolean isOperation() {
    return call.hasAuthorize() || call.hasCapture() || call.hasRefund();
  }

  boolean isRecovery() {
    return call.hasInquire() || call.hasReverse();
  }

  /** Requires {@link #isOperation}. */
  AcquirerOperation getOperation() {
    if (call.hasAuthorize()) {
      return call.getAuthorize().getOperation();
    }
    return call.hasCapture() ? call.getCapture().getOperation() : call.getRefund().getOperation();
  }

  private static void checkOperation(AcquirerOperation operation) {
    Currency currency = Currency.getInstance(operation.getCurrency().toUpperCase(Locale.ROOT));
    if (operation.getAmount() <= 0) {
      throw new IllegalArgumentException(
          "amount=" + operation.getAmount() + " " + currency + " is not positive");
    }
  }
}
