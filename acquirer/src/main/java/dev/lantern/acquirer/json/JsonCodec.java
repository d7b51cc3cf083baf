package dev.lantern.acquirer.json;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import java.util.function.Function;
import java.util.regex.Pattern;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Translates calls to JSON request bodies, and response bodies to results. */
public final class JsonCodec {
  /** A decoded body; {@code reference} is as in {@link AcquirerLink.Listener#handleResponse}. */
  public record Response(long reference, AcquirerResult.Builder result) {}

  private static final Pattern RESPONSE_CODE_PATTERN = Pattern.compile("[0-9A-Z]{1,4}");
  private static final Pattern ADVICE_CODE_PATTERN = Pattern.compile("[0-9]{2}");

  private JsonCodec() {}

  /** Returns the request body for {@code call}. */
  public static byte[] encodeCall(AcquirerCall call) {
    return JsonText.writeDocument(json -> writeCall(json, call));
  }

  /** Like {@link #encodeCall(AcquirerCall)}, and a reversal that needs the card gets its number. */
  public static byte[] encodeCall(AcquirerCall call, Function<ByteString, String> cardDecryptor) {
    ByteString encryptedCard = call.getReverse().getEncryptedCard();
    if (encryptedCard.isEmpty()) {
      return encodeCall(call);
    }
    String cardNumber = cardDecryptor.apply(encryptedCard);
    return JsonText.writeDocument(json -> {
      writeCall(json, call);
      json.writeStringProperty("card_number", cardNumber);
    });
  }

  /** Parses a response body. Unknown and null properties are ignored. */
  public static Response decodeResponse(byte[] body) {
    AcquirerResult.Builder result = AcquirerResult.newBuilder();
    long[] reference = {AcquirerLink.NO_REFERENCE};
    JsonText.readDocument(
        body,
        (name, json) -> {
          if (json.currentToken() == JsonToken.VALUE_NULL) {
            return;
          }
          if (name.equals("reference")) {
            reference[0] = AcquirerReferences.parseReference(json.getString());
          } else {
            readResultProperty(name, json, result);
          }
        });
    // Only this side can know that nothing was sent, and an approval is useless without its id.
    if (result.getStatus() == Status.NOT_SENT
        || (result.getStatus() == Status.APPROVED && result.getTransactionId() == 0)) {
      throw new IllegalArgumentException("Invalid response with status=" + result.getStatus());
    }
    return new Response(reference[0], result);
  }

  private static void readResultProperty(
      String name, JsonParser json, AcquirerResult.Builder result) {
    switch (name) {
      case "status" -> result.setStatus(EnumLabels.STATUSES.parseLabel(json.getString()));
      case "transaction_id" -> result.setTransactionId(JsonText.readTransactionId(json));
      case "approval_code" ->
          result.setApprovalCode(AcquirerReferences.parseApprovalCode(json.getString()));
      case "decline_reason" ->
          result.setDeclineReason(
              EnumLabels.DECLINE_REASONS.parseLabelOrDefault(
                  json.getString(), DeclineReason.DECLINE_REASON_GENERIC));
      case "network_decline_code" ->
          result.getNetworkDeclineBuilder().setResponseCode(readCode(json, RESPONSE_CODE_PATTERN));
      case "network_advice_code" ->
          result.getNetworkDeclineBuilder().setAdviceCode(readCode(json, ADVICE_CODE_PATTERN));
      case "transactions" -> result.addAllTransactions(JsonRows.readTransactions(json));
      case "time_ms" -> result.setAcquirerTimeMs(json.getLongValue());
      case "next_cursor" -> result.setNextCursor(json.getLongValue());
      case "has_more" -> result.setHasMore(json.getBooleanValue());
      case "totals" -> result.addAllTotals(JsonRows.readTotals(json));
      default -> {}
    }
  }

  /** Returns an empty string for a malformed code, which must not put its decline in doubt. */
  private static String readCode(JsonParser json, Pattern pattern) {
    String code = json.getValueAsString("");
    json.skipChildren();
    return pattern.matcher(code).matches() ? code : "";
  }

  private static void writeCall(JsonGenerator json, AcquirerCall call) {
    switch (call.getKindCase()) {
      case AUTHORIZE -> writeAuthorization(json, call.getAuthorize());
      case CAPTURE -> {
        writeOperation(json, call.getCapture().getOperation());
        JsonText.writeTransactionId(json, call.getCapture().getAuthorizationTransactionId());
      }
      case REFUND -> {
        writeOperation(json, call.getRefund().getOperation());
        JsonText.writeTransactionId(json, call.getRefund().getChargeTransactionId());
      }
      case INQUIRE -> writeReference(json, call.getInquire().getReference());
      case REVERSE -> {
        writeReference(json, call.getReverse().getOperation().getReference());
        if (call.getReverse().getTransactionId() != 0) {
          JsonText.writeTransactionId(json, call.getReverse().getTransactionId());
        }
      }
      case LIST_TRANSACTIONS -> {
        json.writeNumberProperty("cursor", call.getListTransactions().getCursor());
        json.writeNumberProperty("limit", call.getListTransactions().getLimit());
      }
      case UPLOAD_BATCH_PART -> {
        json.writeNumberProperty("batch_id", call.getUploadBatchPart().getBatchId());
        json.writeNumberProperty("part_id", call.getUploadBatchPart().getPartId());
        JsonRows.writeTransactions(json, call.getUploadBatchPart().getItemsList());
      }
      case CLOSE_BATCH -> writeBatchClose(json, call.getCloseBatch());
      case INQUIRE_BATCH ->
          json.writeNumberProperty("batch_id", call.getInquireBatch().getBatchId());
      case LIST_SETTLED -> {
        json.writeNumberProperty("batch_id", call.getListSettled().getBatchId());
        json.writeNumberProperty("cursor", call.getListSettled().getCursor());
        json.writeNumberProperty("limit", call.getListSettled().getLimit());
      }
      case KIND_NOT_SET -> throw new IllegalArgumentException("The call has no kind");
    }
  }

  private static void writeAuthorization(JsonGenerator json, AuthorizeCall call) {
    writeOperation(json, call.getOperation());
    json.writeBooleanProperty("capture", !call.getAuthorizationOnly());
    json.writeStringProperty("card_number", call.getCardNumber());
    json.writeNumberProperty("expiry_month", call.getExpiryMonth());
    json.writeNumberProperty("expiry_year", call.getExpiryYear());
    if (!call.getCvc().isEmpty()) {
      json.writeStringProperty("cvc", call.getCvc());
    }
    if (!call.getStatementDescriptor().isEmpty()) {
      json.writeStringProperty("statement_descriptor", call.getStatementDescriptor());
    }
  }

  private static void writeBatchClose(JsonGenerator json, CloseBatchCall call) {
    json.writeNumberProperty("batch_id", call.getBatchId());
    json.writeNumberProperty("part_count", call.getPartCount());
    json.writeBooleanProperty("ignore_totals", call.getIgnoreTotals());
    JsonRows.writeTotals(json, call.getTotalsList());
  }

  private static void writeOperation(JsonGenerator json, AcquirerOperation operation) {
    writeReference(json, operation.getReference());
    json.writeNumberProperty("created_at_ms", operation.getCreatedAtMs());
    json.writeNumberProperty("amount", operation.getAmount());
    json.writeStringProperty("currency", operation.getCurrency());
  }

  private static void writeReference(JsonGenerator json, long reference) {
    json.writeStringProperty("reference", AcquirerReferences.formatReference(reference));
  }
}
