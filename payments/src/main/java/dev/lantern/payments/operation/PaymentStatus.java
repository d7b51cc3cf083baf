package dev.lantern.payments.operation;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import java.util.Locale;

/** The {@code status} of a PaymentIntent. */
public enum PaymentStatus {
  PROCESSING,
  REQUIRES_PAYMENT_METHOD,
  REQUIRES_CAPTURE,
  SUCCEEDED,
  CANCELED;

  private final String label = name().toLowerCase(Locale.ROOT);

  public static PaymentStatus getStatus(Operation payment, PaymentState state) {
    if (payment.getOutcome() == Outcome.PENDING) {
      return PROCESSING;
    }
    if (Revisions.isUnpaid(payment)) {
      return state.getCancelReference() == 0 ? REQUIRES_PAYMENT_METHOD : CANCELED;
    }
    if (state.getCapturedAmount() > 0) {
      return SUCCEEDED;
    }
    if (state.getCancelReference() != 0) {
      return CANCELED;
    }
    return state.getCaptureReference() == 0 ? REQUIRES_CAPTURE : PROCESSING;
  }

  public String getLabel() {
    return label;
  }
}
