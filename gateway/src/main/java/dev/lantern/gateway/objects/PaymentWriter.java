package dev.lantern.gateway.objects;

import static dev.lantern.common.JsonDocuments.createTemplate;
import static dev.lantern.gateway.objects.ObjectFields.parseDetails;
import static dev.lantern.gateway.objects.ObjectFields.writeNullableString;
import static dev.lantern.gateway.validation.Expansions.LATEST_CHARGE;

import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.validation.ContactFields;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.gateway.validation.PaymentParameters;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.PaymentStatus;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import java.util.List;
import java.util.function.BiConsumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.SerializableString;

/**
 * Writes PaymentIntents. The output depends only on the stored records, which makes a replay
 * identical to the first response, byte for byte and on every gateway.
 */
public final class PaymentWriter {
  // The constant runs of a PaymentIntent, which every payment's response has.
  private static final SerializableString NO_ERROR = createTemplate(",\"last_payment_error\":null");
  private static final SerializableString CHECKOUT_PROPERTIES =
      createTemplate(
          """
          ,"confirmation_method":"automatic","next_action":null,"payment_method_types":["card"]\
          """);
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
  private final ChargeWriter chargeWriter;
  private final PaymentMethodWriter methodWriter;
  private final BiConsumer<JsonGenerator, OperationView> plainResultWriter =
      (json, view) -> writeResult(json, view, Expansions.NONE);

  public PaymentWriter(boolean isLiveMode) {
    this.methodWriter = new PaymentMethodWriter(isLiveMode);
    this.isLiveMode = isLiveMode;
    this.chargeWriter = new ChargeWriter(isLiveMode);
    this.fixedProperties =
        createTemplate(
            """
            ,"confirmation_method":"automatic","livemode":%b,"client_secret":null\
            ,"next_action":null,"payment_method_types":["card"]\
            """
                .formatted(isLiveMode));
  }

  /** Returns the writer of the response to a payment, a capture or a cancellation. */
  public BiConsumer<JsonGenerator, OperationView> getResultWriter(Expansions expansions) {
    return expansions.paths().isEmpty()
        ? plainResultWriter
        : (json, view) -> writeResult(json, view, expansions);
  }

  /** Writes the PaymentIntent of {@code view}: a payment, a capture or a cancellation. */
  public void writePaymentIntent(JsonGenerator json, OperationView view, Expansions expansions) {
    writePaymentIntent(json, PaymentSnapshot.fromView(view), expansions);
  }

  /** Writes {@code error.charge} of a declined payment, if its request's version had that field. */
  public static void writeErrorCharge(JsonGenerator json, Operation operation) {
    if (ObjectType.CHARGE.existsFor(operation)
        && parseDetails(operation.getDetails()).getHasChargeList()) {
      json.writeStringProperty("charge", ObjectType.CHARGE.formatId(operation.getReference()));
    }
  }

  private void writeResult(JsonGenerator json, OperationView view, Expansions expansions) {
    PaymentSnapshot snapshot = PaymentSnapshot.fromView(view);
    ObjectDetails request =
        view.hasPayment() ? parseDetails(view.getOperation().getDetails()) : snapshot.details();
    writePaymentIntent(
        json, snapshot, expansions.addField(Expansions.CHARGES, request.getHasChargeList()));
  }

  private void writePaymentIntent(
      JsonGenerator json, PaymentSnapshot snapshot, Expansions expansions) {
    OperationView view = snapshot.view();
    Operation payment = snapshot.payment();
    ObjectDetails details = snapshot.details();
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
        json,
        ObjectType.PAYMENT_INTENT,
        Revisions.getRootReference(payment),
        Revisions.getRootCreatedAtMs(payment));
    boolean isUnconfirmed = Revisions.isUnconfirmed(payment.getKind());
    boolean hasMethod =
        isUnconfirmed
            && status != PaymentStatus.CANCELED
            && !details.getCheckout().getPaymentMethodId().isEmpty();
    json.writeStringProperty("status", hasMethod ? "requires_confirmation" : status.getLabel());
    writeNullableString(json, "outcome", isUnconfirmed ? "" : Operations.getOutcomeLabel(outcome));
    json.writeNumberProperty("amount", amount)
        .writeNumberProperty(
            "amount_capturable", status == PaymentStatus.REQUIRES_CAPTURE ? amount : 0)
        .writeNumberProperty(
            "amount_received", status == PaymentStatus.SUCCEEDED ? receivedAmount : 0)
        .writeStringProperty("currency", payment.getCurrency())
        .writeStringProperty("capture_method", getCaptureMethod(payment, details));
    writeConfirmationFields(json, payment, details);
    writeCharges(json, snapshot, expansions);
    if (isUnconfirmed) {
      writeNextMethod(json, snapshot, expansions, hasMethod);
    } else {
      writeAttempt(json, snapshot, expansions);
    }
    writeCancellation(json, view.getState());
    writeMerchantFields(json, details);
    PaymentMethodWriter.writeCardUsage(json, details);
    json.writeEndObject();
  }

  private void writeConfirmationFields(
      JsonGenerator json, Operation payment, ObjectDetails details) {
    String clientSecret = PaymentIntentIds.formatClientSecret(payment, details);
    if (clientSecret.isEmpty()) {
      json.writeRaw(fixedProperties);
      return;
    }
    json.writeBooleanProperty("livemode", isLiveMode)
        .writeStringProperty("client_secret", clientSecret)
        .writeRaw(CHECKOUT_PROPERTIES);
  }

  /** Writes the card that a confirmation would use if it named none. */
  private void writeNextMethod(
      JsonGenerator json, PaymentSnapshot snapshot, Expansions expansions, boolean hasMethod) {
    ObjectDetails details = snapshot.details();
    if (hasMethod
        && expansions.containsField(Expansions.PAYMENT_METHOD)
        && details.hasPaymentMethod()) {
      methodWriter.writePaymentMethod(json.writeName("payment_method"), details.getPaymentMethod());
    } else {
      writeNullableString(
          json, "payment_method", hasMethod ? details.getCheckout().getPaymentMethodId() : "");
    }
    json.writeRaw(NO_ERROR);
  }

  private void writeCharges(JsonGenerator json, PaymentSnapshot snapshot, Expansions expansions) {
    long reference = snapshot.payment().getReference();
    boolean hasCharge = ObjectType.CHARGE.existsFor(snapshot.payment());
    if (hasCharge && expansions.containsField(LATEST_CHARGE)) {
      chargeWriter.writeCharge(
          json.writeName(LATEST_CHARGE), snapshot, expansions.getNested(LATEST_CHARGE), null);
    } else {
      writeNullableString(
          json, LATEST_CHARGE, hasCharge ? ObjectType.CHARGE.formatId(reference) : "");
    }
    if (expansions.containsField(Expansions.CHARGES)) {
      Expansions itemExpansions =
          expansions.getNested(Expansions.CHARGES).getNested(Expansions.ITEMS);
      ListWriter.writeList(
          json.writeName(Expansions.CHARGES),
          "/v1/charges?payment_intent=" + PaymentIntentIds.formatId(snapshot.payment()),
          hasCharge ? List.of(snapshot) : List.<PaymentSnapshot>of(),
          false,
          (itemJson, item) -> chargeWriter.writeCharge(itemJson, item, itemExpansions, null));
    }
  }

  private void writeAttempt(JsonGenerator json, PaymentSnapshot snapshot, Expansions expansions) {
    OperationView view = snapshot.view();
    Operation payment = snapshot.payment();
    PaymentMethodDetails method = snapshot.details().getPaymentMethod();
    ApiError error = OperationErrors.findError(payment);
    if (error != null && view.getState().getCancelReference() != 0) {
      json.writeNullProperty("payment_method").writeRaw(NO_ERROR);
      return;
    }
    if (error != null) {
      json.writeNullProperty("payment_method").writeObjectPropertyStart("last_payment_error");
      error.writeProperties(json);
      if (expansions.containsField(Expansions.CHARGES) && ObjectType.CHARGE.existsFor(payment)) {
        json.writeStringProperty("charge", ObjectType.CHARGE.formatId(payment.getReference()));
      }
      methodWriter.writePaymentMethod(json.writeName("payment_method"), payment);
      json.writeEndObject();
      return;
    }
    json.writeName("payment_method");
    if (expansions.containsField(Expansions.PAYMENT_METHOD)) {
      methodWriter.writePaymentMethod(json, payment);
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
    // Absent unless it is set, because a replay of an earlier release's payment gains no field.
    if (!details.getStatementDescriptor().isEmpty()) {
      json.writeStringProperty("statement_descriptor", details.getStatementDescriptor());
    }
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
    if (PaymentParameters.isManualCapture(payment, details)) {
      return "manual";
    }
    return details.getIsCaptureAsync() ? "automatic_async" : "automatic";
  }
}
