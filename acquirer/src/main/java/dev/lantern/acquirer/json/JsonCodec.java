package dev.lantern.acquirer.json;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.link.AcquirerLink;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.MerchantIdentity;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardChecks.Check;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import dev.lantern.payments.acquirer.proto.StoredCredential;
import dev.lantern.payments.acquirer.proto.ThreeDSecure;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Translates calls to JSON request bodies, and response bodies to results. */
public final class JsonCodec {
  /** A decoded body; {@code reference} is as in {@link AcquirerLink.Listener#handleResponse}. */
  public record Response(long reference, AcquirerResult.Builder result) {}

  private JsonCodec() {}

  /** Returns the request body for {@code call}. */
  public static byte[] encodeCall(AcquirerCall call, CallContext context) {
    ByteString encryptedCard = call.getReverse().getEncryptedCard();
    String cardNumber = encryptedCard.isEmpty() ? "" : context.cardDecryptor().apply(encryptedCard);
    MerchantIdentity merchant = context.getMerchant(call);
    return JsonText.writeDocument(json -> {
      writeCall(json, call, context);
      JsonText.writeText(json, "card_number", cardNumber);
      JsonText.writeText(json, "merchant_id", merchant.account().getMerchantId());
      JsonText.writeText(json, "terminal_id", merchant.account().getTerminalId());
      if (call.hasAuthorize()) {
        writeAcceptor(json, call.getAuthorize(), merchant);
      }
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
      case "transaction_id" ->
          JsonText.readTransactionId(json, result::setTransactionId, result::setTransactionText);
      case "network_transaction_id" ->
          result.setNetworkTransactionId(
              CallResults.filterNetworkTransactionId(readLeniently(json)));
      case "cvc_check" -> result.getCardChecksBuilder().setCvc(readCheck(json));
      case "address_line_check" -> result.getCardChecksBuilder().setAddressLine(readCheck(json));
      case "postal_code_check" -> result.getCardChecksBuilder().setPostalCode(readCheck(json));
      case "approval_code" ->
          result.setApprovalCode(AcquirerReferences.parseApprovalCode(json.getString()));
      case "decline_reason" ->
          result.setDeclineReason(
              EnumLabels.DECLINE_REASONS.parseLabelOrDefault(
                  json.getString(), DeclineReason.DECLINE_REASON_GENERIC));
      case "network_decline_code" ->
          result
              .getNetworkDeclineBuilder()
              .setResponseCode(CallResults.filterResponseCode(readLeniently(json)));
      case "network_advice_code" ->
          result
              .getNetworkDeclineBuilder()
              .setAdviceCode(CallResults.filterAdviceCode(readLeniently(json)));
      case "transactions" -> result.addAllTransactions(JsonRows.readTransactions(json));
      case "disputes" -> result.addAllDisputeNotices(JsonDisputes.readNotices(json));
      case "time_ms" -> result.setAcquirerTimeMs(json.getLongValue());
      case "next_cursor" -> result.setNextCursor(json.getLongValue());
      case "end_cursor" -> result.setEndCursor(json.getLongValue());
      case "has_more" -> result.setHasMore(json.getBooleanValue());
      case "totals" -> result.addAllTotals(JsonRows.readTotals(json));
      default -> {}
    }
  }

  /** Accepts any value, because a malformed detail must not put its decision in doubt. */
  private static String readLeniently(JsonParser json) {
    String text = json.getValueAsString("");
    json.skipChildren();
    return text;
  }

  private static Check readCheck(JsonParser json) {
    return EnumLabels.CHECKS.parseLabelOrDefault(readLeniently(json), Check.NOT_REPORTED);
  }

  private static void writeCall(JsonGenerator json, AcquirerCall call, CallContext context) {
    switch (call.getKindCase()) {
      case AUTHORIZE -> writeAuthorization(json, call.getAuthorize());
      case CAPTURE -> {
        writeOperation(json, call.getCapture().getOperation());
        JsonText.writeTransactionId(
            json,
            call.getCapture().getAuthorizationTransactionId(),
            call.getCapture().getAuthorizationTransactionText());
      }
      case REFUND -> {
        writeOperation(json, call.getRefund().getOperation());
        JsonText.writeTransactionId(
            json,
            call.getRefund().getChargeTransactionId(),
            call.getRefund().getChargeTransactionText());
      }
      case INQUIRE -> writeReference(json, call.getInquire().getReference());
      case REVERSE -> writeReversal(json, call.getReverse());
      case LIST_TRANSACTIONS -> {
        json.writeNumberProperty("cursor", call.getListTransactions().getCursor());
        json.writeNumberProperty("limit", call.getListTransactions().getLimit());
        JsonText.writeEndCursor(json, call.getListTransactions().getEndCursor());
      }
      case UPLOAD_BATCH_PART -> {
        json.writeNumberProperty("batch_id", call.getUploadBatchPart().getBatchId());
        json.writeNumberProperty("part_id", call.getUploadBatchPart().getPartId());
        JsonRows.writeTransactions(
            json,
            call.getUploadBatchPart().getItemsList(),
            line ->
                context
                    .getMerchant(line.getMerchant(), line.getAccountRevision())
                    .account()
                    .getMerchantId());
      }
      case CLOSE_BATCH -> writeBatchClose(json, call.getCloseBatch());
      case INQUIRE_BATCH ->
          json.writeNumberProperty("batch_id", call.getInquireBatch().getBatchId());
      case LIST_SETTLED -> {
        json.writeNumberProperty("batch_id", call.getListSettled().getBatchId());
        json.writeNumberProperty("cursor", call.getListSettled().getCursor());
        json.writeNumberProperty("limit", call.getListSettled().getLimit());
        JsonText.writeEndCursor(json, call.getListSettled().getEndCursor());
      }
      case LIST_DISPUTES -> {
        json.writeNumberProperty("cursor", call.getListDisputes().getCursor());
        json.writeNumberProperty("limit", call.getListDisputes().getLimit());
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
    JsonText.writeText(json, "cvc", call.getCvc());
    JsonText.writeText(json, "address_line", call.getAddressLine());
    JsonText.writeText(json, "postal_code", call.getPostalCode());
    if (call.getIsVerification()) {
      json.writeBooleanProperty("verification", true);
    }
    if (call.hasStoredCredential()) {
      StoredCredential credential = call.getStoredCredential();
      json.writeStringProperty(
          "card_usage", EnumLabels.CARD_USAGES.getLabel(credential.getUsage()));
      JsonText.writeText(json, "network_transaction_id", credential.getNetworkTransactionId());
    }
    ThreeDSecure authentication = call.getThreeDSecure();
    JsonText.writeText(json, "three_d_secure_version", authentication.getVersion());
    JsonText.writeText(json, "three_d_secure_transaction_id", authentication.getTransactionId());
    JsonText.writeText(json, "eci", authentication.getElectronicCommerceIndicator());
    JsonText.writeText(json, "cryptogram", authentication.getCryptogram());
  }

  private static void writeAcceptor(
      JsonGenerator json, AuthorizeCall call, MerchantIdentity merchant) {
    JsonText.writeText(json, "statement_descriptor", merchant.selectDescriptor(call));
    JsonText.writeText(json, "merchant_category", merchant.acceptor().getCategory());
    JsonText.writeText(json, "merchant_city", merchant.acceptor().getCity());
    JsonText.writeText(json, "merchant_country", merchant.acceptor().getCountry());
    JsonText.writeText(json, "merchant_postal_code", merchant.acceptor().getPostalCode());
    String entryMode = merchant.getEntryMode(call);
    if (!entryMode.equals(MerchantIdentity.DEFAULT_ENTRY_MODE)) {
      json.writeStringProperty("entry_mode", entryMode);
    }
  }

  private static void writeReversal(JsonGenerator json, ReverseCall call) {
    writeReference(json, call.getOperation().getReference());
    if (call.getTransactionId() != 0) {
      JsonText.writeTransactionId(json, call.getTransactionId(), call.getTransactionText());
    }
    if (call.getRemainingAmount() > 0) {
      json.writeNumberProperty("remaining_amount", call.getRemainingAmount());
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
