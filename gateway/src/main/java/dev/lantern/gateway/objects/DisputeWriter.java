package dev.lantern.gateway.objects;

import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.operation.Disputes;
import dev.lantern.payments.proto.Dispute;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import java.util.List;
import java.util.Locale;
import tools.jackson.core.JsonGenerator;

/** Writes Disputes. */
public final class DisputeWriter {
  private final boolean isLiveMode;

  public DisputeWriter(boolean isLiveMode) {
    this.isLiveMode = isLiveMode;
  }

  /** Writes the dispute of the record in {@code view}, as the view's payment state has it. */
  public void writeDispute(JsonGenerator json, OperationView view, Expansions expansions) {
    Operation record = view.getOperation();
    Dispute dispute =
        view.getState().getDisputesList().stream()
            .filter(candidate -> candidate.getReference() == record.getDispute().getReference())
            .findFirst()
            .orElseThrow();
    DisputeNotice notice = dispute.getNotice();
    ObjectFields.startObject(
        json, ObjectType.DISPUTE, dispute.getReference(), dispute.getCreatedAtMs());
    json.writeNumberProperty("amount", PaymentUnits.getUnits(view).toApiUnits(record.getAmount()))
        .writeStringProperty("currency", record.getCurrency())
        .writeStringProperty("status", formatLabel(notice.getStatus(), "DISPUTE_STATUS_"))
        .writeStringProperty("reason", formatLabel(notice.getReason(), "DISPUTE_REASON_"))
        .writeBooleanProperty(
            "is_charge_refundable", Disputes.getRefundableAmount(view.getState()) > 0)
        .writeBooleanProperty("livemode", isLiveMode);
    // Release 0.4.0 could expire the payment of a new dispute.
    ObjectFields.writeNullableString(
        json,
        "payment_intent",
        view.hasPayment() ? PaymentIntentIds.formatId(view.getPayment()) : "");
    json.writeName(Expansions.CHARGE);
    if (view.hasPayment() && expansions.containsField(Expansions.CHARGE)) {
      new ChargeWriter(isLiveMode).writeCharge(json, view, Expansions.NONE, null);
    } else {
      json.writeString(ObjectType.CHARGE.formatId(record.getPaymentReference()));
    }
    ObjectFields.writeNullableString(json, "network_reason_code", notice.getNetworkReasonCode());
    ObjectFields.writeMetadata(json, List.of());
    writeEvidence(json, notice);
    json.writeArrayPropertyStart("balance_transactions");
    writeTransaction(json, record, dispute.getReference(), dispute.getCreatedAtMs(), dispute);
    if (Disputes.isWon(dispute)) {
      writeTransaction(
          json, record, dispute.getReinstatementReference(), dispute.getReinstatedAtMs(), dispute);
    }
    json.writeEndArray().writeEndObject();
  }

  /** Evidence goes to the acquirer directly, so only the dispute's status shows a submission. */
  private static void writeEvidence(JsonGenerator json, DisputeNotice notice) {
    json.writeArrayPropertyStart("enhanced_eligibility_types").writeEndArray();
    json.writeObjectPropertyStart("evidence").writeEndObject();
    json.writeObjectPropertyStart("evidence_details");
    if (notice.getDueAtMs() == 0) {
      json.writeNullProperty("due_by");
    } else {
      ObjectFields.writeTime(json, "due_by", notice.getDueAtMs());
    }
    json.writeBooleanProperty("has_evidence", false)
        .writeBooleanProperty("past_due", false)
        .writeNumberProperty("submission_count", 0)
        .writeEndObject();
  }

  /** Rebuilds the record with {@code reference} from another {@code record} of its dispute. */
  private static void writeTransaction(
      JsonGenerator json, Operation record, long reference, long timeMs, Dispute dispute) {
    BalanceWriter.writeTransaction(
        json,
        OperationView.newBuilder()
            .setOperation(
                Disputes.buildRecord(
                    record.toBuilder()
                        .setReference(reference)
                        .setCreatedAtMs(timeMs)
                        .setDispute(dispute)))
            .build());
  }

  private static String formatLabel(Enum<?> constant, String prefix) {
    return constant.name().substring(prefix.length()).toLowerCase(Locale.ROOT);
  }
}
