package dev.lantern.gateway.objects;

import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import tools.jackson.core.JsonGenerator;

/** Writes Events. */
public final class EventWriter {
  private final boolean isLiveMode;
  private final PaymentWriter paymentWriter;
  private final ChargeWriter chargeWriter;
  private final CustomerWriter customerWriter;

  public EventWriter(boolean isLiveMode, PersonalData personalData) {
    this.isLiveMode = isLiveMode;
    this.paymentWriter = new PaymentWriter(isLiveMode);
    this.chargeWriter = new ChargeWriter(isLiveMode);
    this.customerWriter = new CustomerWriter(isLiveMode, personalData);
  }

  public void writeEvent(JsonGenerator json, Event event, String apiVersion) {
    Operation operation = event.getOperation();
    ObjectFields.startObject(
        json, ObjectType.EVENT, EventIds.formatId(event), Operations.getDecidedAtMs(operation));
    json.writeStringProperty("type", event.type().getLabel())
        .writeStringProperty("api_version", apiVersion)
        .writeBooleanProperty("livemode", isLiveMode)
        .writeNumberProperty("pending_webhooks", 0)
        .writeObjectPropertyStart("request")
        .writeNullProperty("id");
    ObjectFields.writeNullableString(
        json,
        "idempotency_key",
        CustomerChanges.hasStepKey(operation)
            ? ""
            : KeyEncodings.decodeKey(operation.getIdempotencyKey()));
    json.writeEndObject().writeObjectPropertyStart("data").writeName("object");
    writeObject(json, event, Expansions.includesLists(apiVersion));
    json.writeEndObject().writeEndObject();
  }

  private void writeObject(JsonGenerator json, Event event, boolean includesLists) {
    OperationView view = event.view();
    switch (event.type()) {
      case PAYMENT_CREATED,
          PAYMENT_SUCCEEDED,
          PAYMENT_AUTHORIZED,
          PAYMENT_FAILED,
          PAYMENT_CANCELED ->
          paymentWriter.writePaymentIntent(
              json, view, Expansions.NONE.addField(Expansions.CHARGES, includesLists));
      case REFUND_CREATED, REFUND_FAILED, REFUND_UPDATED, CHARGE_REFUND_UPDATED ->
          RefundWriter.writeRefund(json, view, Expansions.NONE, null);
      case CUSTOMER_CREATED,
          CUSTOMER_UPDATED,
          CUSTOMER_DELETED,
          CARD_ATTACHED,
          CARD_UPDATED,
          CARD_DETACHED,
          SETUP_CREATED,
          SETUP_SUCCEEDED,
          SETUP_FAILED,
          SETUP_CANCELED ->
          customerWriter.writeObject(json, event.getOperation(), Expansions.NONE);
      case PAYOUT_CREATED, PAYOUT_PAID, PAYOUT_FAILED ->
          PayoutWriter.writePayout(json, event.getOperation(), isLiveMode);
      case DISPUTE_CREATED,
          DISPUTE_UPDATED,
          DISPUTE_CLOSED,
          DISPUTE_FUNDS_WITHDRAWN,
          DISPUTE_FUNDS_REINSTATED ->
          new DisputeWriter(isLiveMode).writeDispute(json, view, Expansions.NONE);
      case CHARGE_REFUNDED -> chargeWriter.writeRefundedCharge(json, view, includesLists);
      case CHARGE_SUCCEEDED, CHARGE_FAILED, CHARGE_CAPTURED, CHARGE_EXPIRED ->
          chargeWriter.writeCharge(
              json,
              view,
              Expansions.NONE,
              includesLists ? OperationPage.getDefaultInstance() : null);
    }
  }
}
