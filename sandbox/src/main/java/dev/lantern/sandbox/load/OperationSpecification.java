package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.Operation;
import io.netty.util.AsciiString;

/**
 * The content of an operation's request, and the response that an approval must have.
 *
 * @param amount of the payment, capture or refund; 0 for a cancellation
 * @param parameters the form-encoded parameters that follow the amount
 * @param approvedStatus the {@code status} of an approval
 * @param checkoutId the PaymentIntent of an update or a confirmation, and otherwise empty
 */
record OperationSpecification(
    Operation type,
    AsciiString path,
    long amount,
    String currency,
    String parameters,
    String approvedStatus,
    String checkoutId,
    SavedCards.Subscription subscription) {
  OperationSpecification(
      Operation type,
      AsciiString path,
      long amount,
      String currency,
      String parameters,
      String approvedStatus,
      String checkoutId) {
    this(
        type,
        path,
        amount,
        currency,
        parameters,
        approvedStatus,
        checkoutId,
        SavedCards.Subscription.NONE);
  }

  OperationSpecification(
      Operation type,
      AsciiString path,
      long amount,
      String currency,
      String parameters,
      String approvedStatus) {
    this(type, path, amount, currency, parameters, approvedStatus, "");
  }

  boolean isConfirmation() {
    return type == Operation.AUTHORIZE && !checkoutId.isEmpty();
  }

  boolean isCustomerChange() {
    return type == Operation.CREATE_CUSTOMER || type == Operation.DETACH_CARD;
  }

  boolean isUnconfirmed() {
    return type == Operation.CREATE || type == Operation.UPDATE;
  }

  String formatBody(long requestAmount) {
    return switch (type) {
      case AUTHORIZE, CREATE, UPDATE, MISUSE_CARD, REFUND ->
          isConfirmation() ? parameters : "amount=" + requestAmount + parameters;
      case CAPTURE -> "amount_to_capture=" + requestAmount + parameters;
      case CANCEL, CREATE_CUSTOMER, DETACH_CARD, UNRECOGNIZED -> parameters;
    };
  }
}
