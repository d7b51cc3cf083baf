package dev.lantern.gateway.admin.ledger;

import com.google.protobuf.ByteString;
import dev.lantern.common.Json;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.gateway.objects.ObjectFields;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.gateway.proto.CardUsage;
import dev.lantern.gateway.proto.FutureUsage;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.KeyEncodings;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.PaymentStatus;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.ExportPage.FollowUps;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.PaymentState;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.StreamWriteFeature;

/**
 * The client side of a ledger export. Stores and gateways pass records on undecoded, so the cost of
 * producing JSON falls on the operator's process and not on live payments.
 */
public final class LedgerExport {
  private static final int BUFFER_BYTES = 256 * 1024;

  private LedgerExport() {}

  /**
   * Writes one JSON line for each payment that existed when the export began, and returns their
   * number. Leaves {@code output} open.
   *
   * @param gateways a client for the gateways' admin ports
   * @param fromMs the earliest creation time, or 0
   * @param toMs the exclusive end of the creation times, or 0 for none
   * @param onProgress receives the number of payments so far
   */
  public static long writePayments(
      AdminClient gateways, long fromMs, long toMs, OutputStream output, LongConsumer onProgress)
      throws IOException {
    long paymentCount = 0;
    try (InputStream pages =
            new BufferedInputStream(
                gateways.openStream(
                    "GET",
                    LedgerAdminApi.EXPORT_PATH + "?from_ms=" + fromMs + "&to_ms=" + toMs,
                    null),
                BUFFER_BYTES);
        JsonGenerator json =
            Json.MAPPER
                .writer()
                .without(StreamWriteFeature.AUTO_CLOSE_TARGET)
                .withRootValueSeparator("")
                .createGenerator(output)) {
      for (ExportPage page = ExportPage.parseDelimitedFrom(pages);
          page != null;
          page = ExportPage.parseDelimitedFrom(pages)) {
        paymentCount += writePage(json, page);
        onProgress.accept(paymentCount);
      }
    }
    return paymentCount;
  }

  /** Returns the acquirer's id of an approval, or null for any other operation. */
  static @Nullable String formatTransactionId(Operation operation) {
    long transactionId = operation.getDecision().getTransactionId();
    return operation.getOutcome() == Outcome.APPROVED && transactionId != 0
        ? TransactionIds.formatId(transactionId, operation.getDecision().getTransactionText())
        : null;
  }

  /** Returns the attempts of a capture or refund that were rejected or voided before its last. */
  static List<Long> listFailedReferences(Operation operation) {
    List<Long> references =
        operation.hasDeferral()
            ? operation.getDeferral().getFailedReferencesList()
            : operation.getDecision().getFailedReferencesList();
    long lastReference = Attempts.getLastSentReference(operation);
    return references.stream().filter(reference -> reference != lastReference).toList();
  }

  private static int writePage(JsonGenerator json, ExportPage page) {
    Map<Long, FollowUps> followUpsByPayment = new HashMap<>();
    page.getFollowUpsList()
        .forEach(followUps -> followUpsByPayment.put(followUps.getPaymentReference(), followUps));
    int paymentCount = 0;
    for (ByteString record : page.getOperationsList()) {
      Operation operation = MessageTypes.parseMessage(Operation.getDefaultInstance(), record);
      if (Operations.isPayment(operation.getKind())) {
        writePayment(
            json,
            operation,
            followUpsByPayment.getOrDefault(
                operation.getReference(), FollowUps.getDefaultInstance()));
        paymentCount++;
      }
    }
    return paymentCount;
  }

  private static void writePayment(JsonGenerator json, Operation payment, FollowUps followUps) {
    PaymentState state =
        followUps.hasState() ? followUps.getState() : Operations.createView(payment).getState();
    json.writeStartObject();
    writeOperation(json, "pi_", applyCapturedTransactionId(payment, followUps));
    if (payment.hasRevision()) {
      json.writeNumberProperty("revision", payment.getRevision().getNumber());
    }
    json.writeStringProperty("merchant_id", MerchantIds.formatId(payment.getMerchant()))
        .writeStringProperty("currency", payment.getCurrency())
        .writeStringProperty("acquirer", payment.getAcquirer())
        .writeStringProperty(
            "capture_method", payment.getKind() == OperationKind.SALE ? "automatic" : "manual")
        .writeStringProperty("status", PaymentStatus.getStatus(payment, state).getLabel())
        .writeNumberProperty("amount_captured", state.getCapturedAmount());
    if (payment.hasFeeTerms()) {
      Operation captured = payment.toBuilder().setAmount(state.getCapturedAmount()).build();
      json.writeNumberProperty("fee", BalanceChanges.computeFee(captured));
    }
    writeCardUsage(json, payment);
    json.writeArrayPropertyStart("refunds");
    for (Operation followUp : followUps.getOperationsList()) {
      if (followUp.getKind() == OperationKind.REFUND) {
        writeOperation(json.writeStartObject(), "re_", followUp);
        writeFailedReferences(json, listFailedReferences(followUp));
        json.writeEndObject();
      }
    }
    json.writeEndArray().writeEndObject().writeRaw('\n');
  }

  /** Writes nothing for a payment that has no customer and no stored credential. */
  private static void writeCardUsage(JsonGenerator json, Operation payment) {
    ObjectDetails details = ObjectFields.parseDetails(payment.getDetails());
    CardUsage usage = details.getCardUsage();
    if (usage.getCustomerReference() != 0) {
      json.writeStringProperty(
          "customer", ObjectType.CUSTOMER.formatId(usage.getCustomerReference()));
    }
    if (details.getPaymentMethod().getCustomerReference() != 0) {
      json.writeStringProperty(
          "card_usage", usage.getIsOffSession() ? "merchant_initiated" : "customer_initiated");
    } else if (usage.getFutureUsage() != FutureUsage.NO_FUTURE_USAGE) {
      json.writeStringProperty("card_usage", "first");
    }
  }

  /** An adopted capture can be of a duplicate, which then settles in place of the approval. */
  static Operation applyCapturedTransactionId(Operation payment, FollowUps followUps) {
    for (Operation followUp : followUps.getOperationsList()) {
      long transactionId = followUp.getOriginalTransactionId();
      if (followUp.getKind() == OperationKind.CAPTURE
          && transactionId != payment.getDecision().getTransactionId()) {
        return payment.toBuilder()
            .setDecision(
                payment.getDecision().toBuilder()
                    .setTransactionId(transactionId)
                    .setTransactionText(followUp.getOriginalTransactionText()))
            .build();
      }
    }
    return payment;
  }

  /** Omits an empty list, so that a refund with one attempt has the line of earlier releases. */
  private static void writeFailedReferences(JsonGenerator json, List<Long> references) {
    if (!references.isEmpty()) {
      json.writeArrayPropertyStart("failed_references");
      for (long reference : references) {
        json.writeString(AcquirerReferences.formatReference(reference));
      }
      json.writeEndArray();
    }
  }

  private static void writeOperation(JsonGenerator json, String idPrefix, Operation operation) {
    json.writeStringProperty(
            "id", References.formatId(idPrefix, Revisions.getRootReference(operation)))
        .writeStringProperty(
            "idempotency_key", KeyEncodings.decodeKey(operation.getIdempotencyKey()))
        .writeNumberProperty("amount", operation.getAmount())
        .writeStringProperty("outcome", Operations.getOutcomeLabel(operation.getOutcome()))
        .writeStringProperty(
            "reference",
            AcquirerReferences.formatReference(Attempts.getLastSentReference(operation)))
        .writeStringProperty("transaction_id", formatTransactionId(operation))
        .writeNumberProperty("intent_epoch", operation.getIntentEpoch())
        .writeNumberProperty("created_at_ms", operation.getCreatedAtMs());
    if (operation.getOutcome() == Outcome.PENDING) {
      json.writeNullProperty("epoch").writeNullProperty("decided_at_ms");
    } else {
      json.writeNumberProperty("epoch", operation.getDecision().getEpoch())
          .writeNumberProperty("decided_at_ms", Operations.getDecidedAtMs(operation));
    }
  }
}
