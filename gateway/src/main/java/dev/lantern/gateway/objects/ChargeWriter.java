package dev.lantern.gateway.objects;

import static dev.lantern.gateway.objects.ObjectFields.writeNullableString;

import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.validation.ContactFields;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PaymentState;
import java.util.Objects;
import tools.jackson.core.JsonGenerator;

/** Writes Charges. A payment that its acquirer approved or declined has exactly one. */
public final class ChargeWriter {
  private final boolean isLiveMode;

  public ChargeWriter(boolean isLiveMode) {
    this.isLiveMode = isLiveMode;
  }

  /** Writes the Charge of the payment in {@code view}. */
  public void writeCharge(JsonGenerator json, OperationView view) {
    Operation payment = view.getOperation();
    ObjectDetails details = ObjectFields.parseDetails(payment.getDetails());
    ApiError error = OperationErrors.findError(payment);
    ObjectFields.startObject(
        json, ObjectType.CHARGE, payment.getReference(), payment.getCreatedAtMs());
    json.writeStringProperty("status", error == null ? "succeeded" : "failed")
        .writeBooleanProperty("paid", error == null)
        .writeBooleanProperty("disputed", false)
        .writeBooleanProperty("livemode", isLiveMode)
        .writeStringProperty(
            "payment_intent", ObjectType.PAYMENT_INTENT.formatId(payment.getReference()));
    writeNullableString(
        json, "failure_code", error == null ? "" : Objects.requireNonNull(error.code()));
    writeNullableString(json, "failure_message", error == null ? "" : error.message());
    ChargeOutcomes.writeOutcome(json, error);
    writeAmounts(json, view);
    writeMethod(json, payment, details.getPaymentMethod());
    PaymentWriter.writeMerchantFields(json, details);
    json.writeEndObject();
  }

  private static void writeAmounts(JsonGenerator json, OperationView view) {
    Operation payment = view.getOperation();
    PaymentState state = view.getState();
    CurrencyDefinition units = PaymentUnits.getUnits(view);
    boolean isCaptured = state.getCapturedAmount() > 0;
    json.writeNumberProperty("amount", units.toApiUnits(payment.getAmount()))
        .writeNumberProperty("amount_captured", units.toApiUnits(state.getCapturedAmount()))
        .writeNumberProperty("amount_refunded", units.toApiUnits(state.getRefundedAmount()))
        .writeStringProperty("currency", payment.getCurrency())
        .writeBooleanProperty("captured", isCaptured)
        .writeBooleanProperty(
            "refunded", isCaptured && state.getRefundedAmount() == state.getCapturedAmount());
    long capturingReference =
        state.getCaptureReference() == 0 ? payment.getReference() : state.getCaptureReference();
    writeNullableString(
        json,
        "balance_transaction",
        isCaptured ? ObjectType.BALANCE_TRANSACTION.formatId(capturingReference) : "");
  }

  private static void writeMethod(
      JsonGenerator json, Operation payment, PaymentMethodDetails method) {
    json.writeStringProperty("payment_method", PaymentMethodIds.formatId(payment, method));
    ObjectFields.writeContact(
        json, "billing_details", method.getBillingDetails(), ContactFields.BILLING);
    json.writeObjectPropertyStart("payment_method_details").writeStringProperty("type", "card");
    PaymentWriter.startCard(json, method);
    json.writeNullProperty("three_d_secure").writeObjectPropertyStart("checks");
    writeAddressCheck(json, method, "line1");
    writeAddressCheck(json, method, "postal_code");
    json.writeNullProperty("cvc_check").writeEndObject().writeEndObject().writeEndObject();
  }

  /** The billing address is stored, and no acquirer verifies it. */
  private static void writeAddressCheck(
      JsonGenerator json, PaymentMethodDetails method, String field) {
    writeNullableString(
        json,
        "address_" + field + "_check",
        method.getBillingDetails().containsAddress(field) ? "unchecked" : "");
  }
}
