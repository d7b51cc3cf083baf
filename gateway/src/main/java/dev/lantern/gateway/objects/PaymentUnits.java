package dev.lantern.gateway.objects;

import dev.lantern.common.money.Currencies;
import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;

/**
 * The units in which the API counts one payment, its captures and its refunds: those of the request
 * that created it. Release 0.1.0 read every amount as ISO 4217 minor units.
 */
public final class PaymentUnits {
  private PaymentUnits() {}

  /** Returns the units of the payment that {@code view} is, or that it applies to. */
  public static CurrencyDefinition getUnits(OperationView view) {
    Operation operation = view.getOperation();
    CurrencyDefinition currency = Currencies.getCurrency(operation.getCurrency());
    if (!currency.isConverted()) {
      return currency;
    }
    if (Operations.isFollowUp(operation.getKind()) && !view.hasPayment()) {
      throw new IllegalArgumentException(
          "The view of reference=" + operation.getReference() + " has no payment");
    }
    Operation payment = view.hasPayment() ? view.getPayment() : operation;
    // Only an adopted payment has no details, and release 0.1.0 could adopt none (S5).
    return payment.getDetails().isEmpty()
            || ObjectFields.parseDetails(payment.getDetails()).getIsAmountConverted()
        ? currency
        : new CurrencyDefinition(
            currency.code(),
            currency.isoExponent(),
            currency.isoExponent(),
            currency.minApiAmount());
  }
}
