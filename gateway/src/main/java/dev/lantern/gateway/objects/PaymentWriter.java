package dev.lantern.gateway.objects;

import static dev.lantern.common.JsonDocuments.createTemplate;
import static dev.lantern.gateway.objects.ObjectFields.parseDetails;
import static dev.lantern.gateway.objects.ObjectFields.writeNullableString;

import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.validation.ContactFields;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.PaymentStatus;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import java.util.Locale;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;

/**
 * Writes PaymentIntents and PaymentMethods. The output depends only on the stored records, which
 * makes a replay identical to the first response, byte for byte and on every gateway.
 */
public final class PaymentWriter {
  // The constant runs of a PaymentIntent, which every payment's response has.
  private static final SerializableString NO_ERROR = createTemplate(",\"last_payment_error\":null");
  private static final SerializableString NO_CANCELLATION =
      createTemplate(",\"canceled_at\":null,\"cancellation_reason\":null");
  private static final SerializableString NO_MERCHANT_FIELDS =
      createTemplate(
          """
          ,"description":null,"receipt_email":null,"statement_descriptor_suffix":null\
          ,"shipping":null,"metadata":{}\
          """);

  private final boolean isLiveMode;
  private final SerializableString fixedProperties;
  private final BiConsumer<JsonGenerator, OperationView> plainIntentWriter =
      (json, view) -> writePaymentIntent(json, view, false);
  private final BiConsumer<JsonGenerator, OperationView> expandedIntentWriter =
      (json, view) -> writePaymentIntent(json, view, true);

  public PaymentWriter(boolean isLiveMode) {
    this.isLiveMode = isLiveMode;
    this.fixedProperties =
        createTemplate(
            """
            ,"confirmation_method":"automatic","livemode":%b,"client_secret":null\
            ,"next_action":null,"payment_method_types":["card"]\
            """
                .formatted(isLiveMode));
  }

  /** Returns {@link #writePaymentIntent} as a function that all requests share. */
  public BiConsumer<JsonGenerator, OperationView> getIntentWriter(boolean isMethodExpanded) {
    return isMethodExpanded ? expandedIntentWriter : plainIntentWriter;
  }

  /** Writes the PaymentIntent of {@code view}: a payment, a capture or a cancellation. */
  public void writePaymentIntent(JsonGenerator json, OperationView view, boolean isMethodExpanded) {
    Operation payment = view.hasPayment() ? view.getPayment() : view.getOperation();
    ObjectDetails details = parseDetails(payment.getDetails());
    PaymentStatus status = PaymentStatus.getStatus(payment, view.getState());
    CurrencyDefinition units = PaymentUnits.getUnits(view);
    long amount = units.toApiUnits(payment.getAmount());
    long receivedAmount =
        payment.getKind() == OperationKind.SALE
            ? amount
            : units.toApiUnits(view.getState().getCapturedAmount());
    // During a pending capture, the authorization's approval would read as the capture's.
    Outcome outcome = status == PaymentStatus.PROCESSING ? Outcome.PENDING : payment.getOutcome();
    ObjectFields.startObject(
        json, ObjectType.PAYMENT_INTENT, payment.getReference(), payment.getCreatedAtMs());
    json.writeStringProperty("status", status.getLabel())
        .writeStringProperty("outcome", Operations.getOutcomeLabel(outcome))
        .writeNumberProperty("amount", amount)
        .writeNumberProperty(
            "amount_capturable", status == PaymentStatus.REQUIRES_CAPTURE ? amount : 0)
        .writeNumberProperty(
            "amount_received", status == PaymentStatus.SUCCEEDED ? receivedAmount : 0)
        .writeStringProperty("currency", payment.getCurrency())
        .writeStringProperty("capture_method", getCaptureMethod(payment, details))
        .writeRaw(fixedProperties);
    writeAttempt(json, view, payment, details.getPaymentMethod(), isMethodExpanded);
    writeCancellation(json, view.getState());
    writeMerchantFields(json, details);
    json.writeEndObject();
  }

  /** Writes the PaymentMethod that {@code operation} stored or paid with. */
  public void writePaymentMethod(JsonGenerator json, Operation operation) {
    writePaymentMethod(json, operation, parseDetails(operation.getDetails()).getPaymentMethod());
  }

  private void writePaymentMethod(
      JsonGenerator json, Operation operation, PaymentMethodDetails method) {
    ObjectFields.startObject(
        json,
        ObjectType.PAYMENT_METHOD,
        PaymentMethodIds.formatId(operation, method),
        method.getStoredReference() == 0 ? operation.getCreatedAtMs() : method.getStoredAtMs());
    json.writeStringProperty("type", "card")
        .writeBooleanProperty("livemode", isLiveMode)
        .writeNullProperty("customer");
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
        .writeStringProperty("brand", method.getBrand().name().toLowerCase(Locale.ROOT))
        .writeStringProperty(
            "last4", Integer.toString(10_000 + method.getLastFourDigits()).substring(1))
        .writeNumberProperty("exp_month", method.getExpiryMonth())
        .writeNumberProperty("exp_year", method.getExpiryYear())
        .writeStringProperty("funding", "unknown");
  }

  private void writeAttempt(
      JsonGenerator json,
      OperationView view,
      Operation payment,
      PaymentMethodDetails method,
      boolean isExpanded) {
    ApiError error = OperationErrors.findError(payment);
    boolean hasCharge = ObjectType.CHARGE.existsFor(payment);
    writeNullableString(
        json, "latest_charge", hasCharge ? ObjectType.CHARGE.formatId(payment.getReference()) : "");
    if (error != null && view.getState().getCancelReference() != 0) {
      json.writeNullProperty("payment_method").writeRaw(NO_ERROR);
      return;
    }
    if (error != null) {
      json.writeNullProperty("payment_method").writeObjectPropertyStart("last_payment_error");
      error.writeProperties(json);
      writePaymentMethod(json.writeName("payment_method"), payment, method);
      json.writeEndObject();
      return;
    }
    json.writeName("payment_method");
    if (isExpanded) {
      writePaymentMethod(json, payment, method);
    } else {
      json.writeString(PaymentMethodIds.formatId(payment, method));
    }
    writeCaptureError(json, view.getOperation());
  }

  /** The response of a capture that release 0.1.0 decided has no error, nor has its replay. */
  private static void writeCaptureError(JsonGenerator json, Operation operation) {
    ApiError error =
        operation.getDecision().hasPaymentState() ? OperationErrors.findError(operation) : null;
    if (error == null) {
      json.writeRaw(NO_ERROR);
    } else {
      error.writeProperties(json.writeObjectPropertyStart("last_payment_error"));
      json.writeEndObject();
    }
  }

  private static void writeCancellation(JsonGenerator json, PaymentState state) {
    if (state.getCancelReference() == 0) {
      json.writeRaw(NO_CANCELLATION);
      return;
    }
    ObjectFields.writeTime(json, "canceled_at", state.getCanceledAtMs());
    writeNullableString(
        json,
        "cancellation_reason",
        state.getIsExpired() ? "automatic" : parseDetails(state.getCancelDetails()).getReason());
  }

  static void writeMerchantFields(JsonGenerator json, ObjectDetails details) {
    if (details.getDescription().isEmpty()
        && details.getReceiptEmail().isEmpty()
        && details.getStatementDescriptorSuffix().isEmpty()
        && !details.hasShipping()
        && details.getMetadataCount() == 0) {
      json.writeRaw(NO_MERCHANT_FIELDS);
      return;
    }
    writeNullableString(json, "description", details.getDescription());
    writeNullableString(json, "receipt_email", details.getReceiptEmail());
    writeNullableString(
        json, "statement_descriptor_suffix", details.getStatementDescriptorSuffix());
    if (details.hasShipping()) {
      ObjectFields.writeContact(json, "shipping", details.getShipping(), ContactFields.SHIPPING);
    } else {
      json.writeNullProperty("shipping");
    }
    ObjectFields.writeMetadata(json, details.getMetadataList());
  }

  private static String getCaptureMethod(Operation payment, ObjectDetails details) {
    if (payment.getKind() == OperationKind.AUTHORIZATION) {
      return "manual";
    }
    return details.getIsCaptureAsync() ? "automatic_async" : "automatic";
  }
}
