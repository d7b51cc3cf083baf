package dev.lantern.gateway.objects;

import static dev.lantern.gateway.objects.ObjectFields.writeNullableString;

import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes Refunds. */
public final class RefundWriter {
  private RefundWriter() {}

  /** {@code chargeWriter} writes the expanded {@code charge}; without it, that is an id. */
  public static void writeRefund(
      JsonGenerator json,
      OperationView view,
      Expansions expansions,
      @Nullable Consumer<JsonGenerator> chargeWriter) {
    Operation refund = view.getOperation();
    ObjectDetails details = ObjectFields.parseDetails(refund.getDetails());
    long paymentReference = refund.getPaymentReference();
    ObjectFields.startObject(
        json, ObjectType.REFUND, refund.getReference(), refund.getCreatedAtMs());
    json.writeStringProperty("status", getStatus(refund.getOutcome()))
        .writeStringProperty("outcome", Operations.getOutcomeLabel(refund.getOutcome()))
        .writeNumberProperty("amount", PaymentUnits.getUnits(view).toApiUnits(refund.getAmount()))
        .writeStringProperty("currency", refund.getCurrency())
        .writeStringProperty("payment_intent", PaymentIntentIds.formatId(view.getPayment()))
        .writeName(Expansions.CHARGE);
    if (chargeWriter == null) {
      json.writeString(ObjectType.CHARGE.formatId(paymentReference));
    } else {
      chargeWriter.accept(json);
    }
    json.writeName(Expansions.BALANCE_TRANSACTION);
    if (refund.getOutcome() != Outcome.APPROVED) {
      json.writeNull();
    } else if (expansions.containsField(Expansions.BALANCE_TRANSACTION)) {
      BalanceWriter.writeTransaction(json, view);
    } else {
      json.writeString(ObjectType.BALANCE_TRANSACTION.formatId(refund.getReference()));
    }
    // The replay of a refund from before format 4 stays as it was.
    if (refund.getOutcome() == Outcome.APPROVED && refund.getDecision().getHasChargeEvents()) {
      writeDestination(json, refund);
    }
    writeNullableString(json, "reason", details.getReason());
    ObjectFields.writeMetadata(json, details.getMetadataList());
    json.writeEndObject();
  }

  /** After a restore, this reference is all that links a deferred refund to its acquirer's line. */
  private static void writeDestination(JsonGenerator json, Operation refund) {
    json.writeObjectPropertyStart("destination_details")
        .writeStringProperty("type", "card")
        .writeObjectPropertyStart("card")
        .writeStringProperty("type", "refund")
        .writeStringProperty(
            "reference", AcquirerReferences.formatReference(Attempts.getLastSentReference(refund)))
        .writeStringProperty("reference_status", "available")
        .writeStringProperty("reference_type", "retrieval_reference_number")
        .writeEndObject()
        .writeEndObject();
  }

  private static String getStatus(Outcome outcome) {
    return switch (outcome) {
      case PENDING -> "pending";
      case APPROVED -> "succeeded";
      case DECLINED, NOT_SENT, VOIDED, UNRECOGNIZED -> "failed";
    };
  }
}
