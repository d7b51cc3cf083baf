package dev.lantern.gateway.objects;

import dev.lantern.gateway.proto.CardUsage;
import dev.lantern.gateway.proto.Contact;
import dev.lantern.gateway.proto.FutureUsage;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.validation.CardUsageParameters;
import dev.lantern.gateway.validation.ContactFields;
import dev.lantern.payments.acquirer.proto.CardChecks;
import dev.lantern.payments.acquirer.proto.ThreeDSecure;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;

/** Writes PaymentMethods, and the fields of a payment that concern its customer and its card. */
public final class PaymentMethodWriter {
  private final boolean isLiveMode;

  public PaymentMethodWriter(boolean isLiveMode) {
    this.isLiveMode = isLiveMode;
  }

  /** Writes the PaymentMethod that {@code operation} stored or paid with, as that left it. */
  public void writePaymentMethod(JsonGenerator json, Operation operation) {
    ObjectDetails details = ObjectFields.parseDetails(operation.getDetails());
    PaymentMethodDetails.Builder method =
        PaymentMethodIds.locateMethod(operation, details.getPaymentMethod());
    if (operation.getSavesCard() && operation.getOutcome() == Outcome.APPROVED) {
      method.setCustomerReference(details.getCardUsage().getCustomerReference());
    }
    writePaymentMethod(json, method.build());
  }

  /** Writes {@code method}, which has its {@code stored_reference}. */
  public void writePaymentMethod(JsonGenerator json, PaymentMethodDetails method) {
    ObjectFields.startObject(
        json, ObjectType.PAYMENT_METHOD, PaymentMethodIds.formatId(method), method.getStoredAtMs());
    json.writeStringProperty("type", "card").writeBooleanProperty("livemode", isLiveMode);
    writeCustomer(json, method.getCustomerReference());
    startCard(json, method);
    json.writeEndObject();
    ObjectFields.writeContact(
        json, "billing_details", method.getBillingDetails(), ContactFields.BILLING);
    ObjectFields.writeMetadata(json, method.getMetadataList());
    json.writeEndObject();
  }

  /** Starts the property {@code card}, and writes the card's summary. */
  static void startCard(JsonGenerator json, PaymentMethodDetails method) {
    json.writeObjectPropertyStart("card")
        .writeStringProperty("brand", method.getBrand().name().toLowerCase(Locale.ROOT));
    if (method.getIsRedacted()) {
      json.writeStringProperty("last4", "[redacted]")
          .writeNullProperty("exp_month")
          .writeNullProperty("exp_year");
    } else {
      json.writeStringProperty(
              "last4", Integer.toString(10_000 + method.getLastFourDigits()).substring(1))
          .writeNumberProperty("exp_month", method.getExpiryMonth())
          .writeNumberProperty("exp_year", method.getExpiryYear());
    }
    json.writeStringProperty("funding", "unknown");
    if (!method.getFingerprint().isEmpty()) {
      json.writeStringProperty("fingerprint", method.getFingerprint());
    }
  }

  /**
   * Writes a PaymentIntent's {@code customer} and {@code setup_future_usage}, unless it has
   * neither: the replay of an earlier release's payment gains no field.
   */
  static void writeCardUsage(JsonGenerator json, ObjectDetails details) {
    if (details.hasCardUsage()) {
      CardUsage usage = details.getCardUsage();
      writeCustomer(json, usage.getCustomerReference());
      writeFutureUsage(json, CardUsageParameters.FUTURE_USAGE, usage.getFutureUsage());
    }
  }

  static void writeCustomer(JsonGenerator json, long reference) {
    ObjectFields.writeNullableString(
        json, "customer", reference == 0 ? "" : ObjectType.CUSTOMER.formatId(reference));
  }

  static void writeFutureUsage(JsonGenerator json, String name, FutureUsage usage) {
    ObjectFields.writeNullableString(
        json,
        name,
        usage == FutureUsage.NO_FUTURE_USAGE ? "" : usage.name().toLowerCase(Locale.ROOT));
  }

  /** Writes a Charge's {@code payment_method_details}. */
  static void writeChargeDetails(JsonGenerator json, Operation payment, ObjectDetails details) {
    PaymentMethodDetails method = details.getPaymentMethod();
    Decision decision = payment.getDecision();
    json.writeObjectPropertyStart("payment_method_details").writeStringProperty("type", "card");
    startCard(json, method);
    if (!decision.getNetworkTransactionId().isEmpty()) {
      json.writeStringProperty("network_transaction_id", decision.getNetworkTransactionId());
    }
    if (payment.getLifetimeMs() != 0 && payment.getOutcome() == Outcome.APPROVED) {
      ObjectFields.writeTime(
          json, "capture_before", payment.getCreatedAtMs() + payment.getLifetimeMs());
    }
    writeThreeDSecure(json, details.getCardUsage());
    json.writeObjectPropertyStart("checks");
    CardChecks checks = decision.getCardChecks();
    Contact billing = method.getBillingDetails();
    writeCheck(
        json, "address_line1_check", checks.getAddressLine(), billing.containsAddress("line1"));
    writeCheck(
        json,
        "address_postal_code_check",
        checks.getPostalCode(),
        billing.containsAddress("postal_code"));
    writeCheck(json, "cvc_check", checks.getCvc(), /* isProvided= */ false);
    json.writeEndObject().writeEndObject().writeEndObject();
  }

  private static void writeThreeDSecure(JsonGenerator json, CardUsage usage) {
    if (!usage.hasThreeDSecure()) {
      json.writeNullProperty("three_d_secure");
      return;
    }
    ThreeDSecure result = usage.getThreeDSecure();
    json.writeObjectPropertyStart("three_d_secure")
        .writeStringProperty("version", result.getVersion())
        .writeStringProperty("transaction_id", result.getTransactionId());
    ObjectFields.writeNullableString(
        json, "electronic_commerce_indicator", result.getElectronicCommerceIndicator());
    json.writeEndObject();
  }

  private static void writeCheck(
      JsonGenerator json, String name, CardChecks.Check check, boolean isProvided) {
    String unreported = isProvided ? "unchecked" : "";
    ObjectFields.writeNullableString(
        json,
        name,
        check == CardChecks.Check.NOT_REPORTED
            ? unreported
            : check.name().toLowerCase(Locale.ROOT));
  }
}
