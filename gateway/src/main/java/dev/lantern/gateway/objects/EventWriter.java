package dev.lantern.gateway.objects;

import dev.lantern.payments.operation.Event;
import dev.lantern.payments.operation.EventType;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import tools.jackson.core.JsonGenerator;

/** Writes Events. */
public final class EventWriter {
  private final boolean isLiveMode;
  private final PaymentWriter paymentWriter;
  private final ChargeWriter chargeWriter;

  public EventWriter(boolean isLiveMode) {
    this.isLiveMode = isLiveMode;
    this.paymentWriter = new PaymentWriter(isLiveMode);
    this.chargeWriter = new ChargeWriter(isLiveMode);
  }

  public void writeEvent(JsonGenerator json, Event event, String apiVersion) {
    OperationView view = event.view();
    Operation operation = view.getOperation();
    ObjectFields.startObject(
        json, ObjectType.EVENT, EventIds.formatId(event), Operations.getDecidedAtMs(operation));
    json.writeStringProperty("type", event.type().getLabel())
        .writeStringProperty("api_version", apiVersion)
        .writeBooleanProperty("livemode", isLiveMode)
        .writeNumberProperty("pending_webhooks", 0)
        .writeObjectPropertyStart("request")
        .writeNullProperty("id");
    ObjectFields.writeNullableString(
        json, "idempotency_key", KeyEncodings.decodeKey(operation.getIdempotencyKey()));
    json.writeEndObject().writeObjectPropertyStart("data").writeName("object");
    if (event.type() == EventType.CHARGE_REFUNDED) {
      chargeWriter.writeCharge(
          json,
          OperationView.newBuilder()
              .setOperation(view.getPayment())
              .setState(operation.getDecision().getPaymentState())
              .build());
    } else if (operation.getKind() == OperationKind.REFUND) {
      RefundWriter.writeRefund(json, view);
    } else {
      paymentWriter.writePaymentIntent(json, view, false);
    }
    json.writeEndObject().writeEndObject();
  }
}
