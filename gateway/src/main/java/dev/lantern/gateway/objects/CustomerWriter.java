package dev.lantern.gateway.objects;

import dev.lantern.gateway.proto.Contact;
import dev.lantern.gateway.proto.CustomerDetails;
import dev.lantern.gateway.proto.RedactionJob;
import dev.lantern.gateway.proto.SetupDetails;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.validation.ContactFields;
import dev.lantern.gateway.validation.CustomerParameters;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.Operation;
import tools.jackson.core.JsonGenerator;

/** Writes a Customer, saved PaymentMethod, SetupIntent or redaction job as a change left it. */
public final class CustomerWriter {
  private final boolean isLiveMode;
  private final PersonalData personalData;
  private final PaymentMethodWriter methodWriter;

  public CustomerWriter(boolean isLiveMode, PersonalData personalData) {
    this.isLiveMode = isLiveMode;
    this.personalData = personalData;
    this.methodWriter = new PaymentMethodWriter(isLiveMode);
  }

  /** Writes what a request gets, which for a deleted customer is only the id. */
  public void writeResult(JsonGenerator json, Operation change, Expansions expansions) {
    if (CustomerChanges.hasType(change, CustomerChange.Type.CUSTOMER_DELETED)) {
      json.writeStartObject()
          .writeStringProperty("id", ObjectType.CUSTOMER.formatId(change.getPaymentReference()))
          .writeStringProperty("object", ObjectType.CUSTOMER.getLabel())
          .writeBooleanProperty("deleted", true)
          .writeEndObject();
    } else {
      writeObject(json, change, expansions);
    }
  }

  void writeObject(JsonGenerator json, Operation change, Expansions expansions) {
    switch (change.getCustomerChange().getType()) {
      case CUSTOMER_CREATED, CUSTOMER_UPDATED, CUSTOMER_DELETED -> writeCustomer(json, change);
      case CARD_ATTACHED, CARD_UPDATED, CARD_DETACHED ->
          methodWriter.writePaymentMethod(json, personalData.readCard(change).getMethod());
      case SETUP_CREATED, SETUP_UPDATED, SETUP_SUCCEEDED, SETUP_FAILED, SETUP_CANCELED ->
          writeSetup(json, change, expansions);
      case REDACTION_CREATED, REDACTION_STARTED, REDACTION_SUCCEEDED, REDACTION_CANCELED ->
          writeRedactionJob(json, change);
      case CARD_BOUND, SAVE_REQUESTED, SAVE_DISMISSED, UNRECOGNIZED ->
          throw new IllegalArgumentException(
              "reference=" + change.getReference() + " changes no object of the API");
    }
  }

  private void writeCustomer(JsonGenerator json, Operation change) {
    CustomerDetails customer = personalData.readCustomer(change);
    Contact contact = customer.getContact();
    startObject(json, ObjectType.CUSTOMER, change);
    for (String field : CustomerParameters.TEXT_FIELDS) {
      ObjectFields.writeNullableString(json, field, contact.getFieldsOrDefault(field, ""));
    }
    if (contact.getAddressCount() == 0) {
      json.writeNullProperty("address");
    } else {
      ObjectFields.writeAddress(json, contact);
    }
    if (customer.hasShipping()) {
      ObjectFields.writeContact(
          json, "shipping", customer.getShipping(), ContactFields.CUSTOMER_SHIPPING);
    } else {
      json.writeNullProperty("shipping");
    }
    json.writeNumberProperty("balance", 0)
        .writeNullProperty("currency")
        .writeNullProperty("default_source")
        .writeBooleanProperty("delinquent", false)
        .writeStringProperty(
            CustomerParameters.TAX_EXEMPT,
            contact.getFieldsOrDefault(CustomerParameters.TAX_EXEMPT, "none"))
        .writeObjectPropertyStart(CustomerParameters.INVOICE_SETTINGS);
    ObjectFields.writeNullableString(
        json, CustomerParameters.DEFAULT_METHOD, customer.getDefaultPaymentMethodId());
    json.writeEndObject().writeArrayPropertyStart("preferred_locales");
    customer.getPreferredLocalesList().forEach(json::writeString);
    json.writeEndArray();
    ObjectFields.writeMetadata(json, customer.getMetadataList());
    json.writeEndObject();
  }

  private void writeSetup(JsonGenerator json, Operation change, Expansions expansions) {
    SetupDetails setup = personalData.readSetup(change);
    startObject(json, ObjectType.SETUP_INTENT, change);
    json.writeStringProperty("status", getSetupStatus(change, setup));
    ObjectFields.writeNullableString(
        json,
        "client_secret",
        setup.getClientSecretSuffix().isEmpty() ? "" : formatClientSecret(change, setup));
    json.writeNullProperty("next_action")
        .writeArrayPropertyStart("payment_method_types")
        .writeString("card")
        .writeEndArray();
    PaymentMethodWriter.writeCustomer(json, change.getCustomerChange().getCustomerReference());
    PaymentMethodWriter.writeFutureUsage(json, "usage", setup.getUsage());
    json.writeName(Expansions.PAYMENT_METHOD);
    if (!setup.hasMethod()) {
      json.writeNull();
    } else if (expansions.containsField(Expansions.PAYMENT_METHOD)) {
      methodWriter.writePaymentMethod(json, setup.getMethod());
    } else {
      json.writeString(PaymentMethodIds.formatId(setup.getMethod()));
    }
    if (OperationErrors.findError(change) instanceof ApiError error) {
      error.writeProperties(json.writeObjectPropertyStart("last_setup_error"));
      methodWriter.writePaymentMethod(
          json.writeName(Expansions.PAYMENT_METHOD), setup.getDeclinedMethod());
      json.writeEndObject();
    } else {
      json.writeNullProperty("last_setup_error");
    }
    ObjectFields.writeNullableString(json, "cancellation_reason", setup.getCancellationReason());
    ObjectFields.writeNullableString(json, "description", setup.getDescription());
    ObjectFields.writeMetadata(json, setup.getMetadataList());
    json.writeEndObject();
  }

  private void writeRedactionJob(JsonGenerator json, Operation change) {
    RedactionJob job = personalData.readRedactionJob(change);
    startObject(json, ObjectType.REDACTION_JOB, change);
    json.writeStringProperty("status", getRedactionStatus(change))
        .writeStringProperty("validation_behavior", job.getValidationBehavior())
        .writeObjectPropertyStart("objects");
    for (RedactionJob.Collection collection : job.getCollectionsList()) {
      json.writeArrayPropertyStart(collection.getName());
      collection.getIdsList().forEach(json::writeString);
      json.writeEndArray();
    }
    json.writeEndObject().writeEndObject();
  }

  /** Returns the status of the redaction job whose latest change is {@code change}. */
  public static String getRedactionStatus(Operation change) {
    return switch (change.getCustomerChange().getType()) {
      case REDACTION_STARTED -> "redacting";
      case REDACTION_SUCCEEDED -> "succeeded";
      case REDACTION_CANCELED -> "canceled";
      default -> "ready";
    };
  }

  public static String formatClientSecret(Operation change, SetupDetails setup) {
    return ObjectType.SETUP_INTENT.formatId(CustomerChanges.getObjectReference(change))
        + "_secret_"
        + setup.getClientSecretSuffix();
  }

  /** Returns the status of the SetupIntent whose latest change is {@code change}. */
  public static String getSetupStatus(Operation change, SetupDetails setup) {
    return switch (change.getCustomerChange().getType()) {
      case SETUP_SUCCEEDED -> "succeeded";
      case SETUP_CANCELED -> "canceled";
      default -> setup.hasMethod() ? "requires_confirmation" : "requires_payment_method";
    };
  }

  private void startObject(JsonGenerator json, ObjectType type, Operation change) {
    String id = type.formatId(CustomerChanges.getObjectReference(change));
    ObjectFields.startObject(json, type, id, CustomerChanges.getObjectCreatedAtMs(change));
    json.writeBooleanProperty("livemode", isLiveMode);
  }
}
