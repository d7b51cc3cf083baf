package dev.lantern.sandbox.acquirer;

import dev.lantern.acquirer.json.EnumLabels;
import dev.lantern.acquirer.json.JsonDisputes;
import dev.lantern.acquirer.json.JsonRows;
import dev.lantern.acquirer.json.JsonText;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.CardChecks;
import java.util.List;
import tools.jackson.core.JsonParser;

/** The acquirer's side of the JSON documents. */
final class JsonProtocol {
  private final AcquirerOperation.Builder operation = AcquirerOperation.newBuilder();
  private final AuthorizeCall.Builder authorization = AuthorizeCall.newBuilder();
  private String cardNumber = "";
  private boolean isSale;
  private long transactionId;
  private long remainingAmount;
  private long batchId;
  private long partId;
  private int partCount;
  private boolean ignoresTotals;
  private long cursor;
  private long endCursor;
  private int limit;
  private List<AcquirerTransaction> items = List.of();
  private List<BatchTotal> totals = List.of();

  private JsonProtocol() {}

  /** Throws {@link IllegalArgumentException} if {@code body} is not a valid call of that kind. */
  static Request decodeRequest(KindCase kind, byte[] body) {
    JsonProtocol properties = new JsonProtocol();
    JsonText.readDocument(body, properties::readProperty);
    return new Request(
        properties.buildCall(kind), Request.parseCardSuffix(properties.cardNumber), 0);
  }

  static byte[] encodeResult(Request request, AcquirerResult result) {
    return JsonText.writeDocument(json -> {
      json.writeStringProperty("status", EnumLabels.STATUSES.getLabel(result.getStatus()));
      if (request.isOperation()) {
        json.writeStringProperty(
            "reference", AcquirerReferences.formatReference(request.getOperation().getReference()));
      } else {
        json.writeNumberProperty("time_ms", System.currentTimeMillis());
      }
      if (result.getStatus() == Status.APPROVED) {
        json.writeNumberProperty("transaction_id", result.getTransactionId());
        json.writeStringProperty(
            "approval_code", AcquirerReferences.formatApprovalCode(result.getApprovalCode()));

      } else if (result.getStatus() == Status.DECLINED) {
        json.writeStringProperty(
            "decline_reason", EnumLabels.DECLINE_REASONS.getLabel(result.getDeclineReason()));
        json.writeStringProperty(
            "network_decline_code", result.getNetworkDecline().getResponseCode());
        if (!result.getNetworkDecline().getAdviceCode().isEmpty()) {
          json.writeStringProperty(
              "network_advice_code", result.getNetworkDecline().getAdviceCode());
        }
      }
      JsonText.writeText(json, "network_transaction_id", result.getNetworkTransactionId());
      if (result.hasCardChecks()) {
        CardChecks checks = result.getCardChecks();
        json.writeStringProperty("cvc_check", EnumLabels.CHECKS.getLabel(checks.getCvc()));
        json.writeStringProperty(
            "address_line_check", EnumLabels.CHECKS.getLabel(checks.getAddressLine()));
        json.writeStringProperty(
            "postal_code_check", EnumLabels.CHECKS.getLabel(checks.getPostalCode()));
      }
      if (result.getNextCursor() != 0) {
        json.writeNumberProperty("next_cursor", result.getNextCursor());
        json.writeBooleanProperty("has_more", result.getHasMore());
        JsonText.writeEndCursor(json, result.getEndCursor());
      }
      JsonRows.writeTransactions(json, result.getTransactionsList());
      JsonRows.writeTotals(json, result.getTotalsList());
      JsonDisputes.writeNotices(json, result.getDisputeNoticesList());
    });
  }

  private void readProperty(String name, JsonParser json) {
    switch (name) {
      case "reference" ->
          operation.setReference(AcquirerReferences.parseReference(json.getString()));
      case "created_at_ms" -> operation.setCreatedAtMs(json.getLongValue());
      case "amount" -> operation.setAmount(json.getLongValue());
      case "currency" -> operation.setCurrency(json.getString());
      case "capture" -> isSale = json.getBooleanValue();
      case "card_number" -> cardNumber = json.getString();
      case "cvc" -> authorization.setCvc(json.getString());
      case "address_line" -> authorization.setAddressLine(json.getString());
      case "postal_code" -> authorization.setPostalCode(json.getString());
      case "verification" -> authorization.setIsVerification(json.getBooleanValue());
      case "card_usage" ->
          authorization
              .getStoredCredentialBuilder()
              .setUsage(EnumLabels.CARD_USAGES.parseLabel(json.getString()));
      case "network_transaction_id" ->
          authorization.getStoredCredentialBuilder().setNetworkTransactionId(json.getString());
      case "cryptogram" -> authorization.getThreeDSecureBuilder().setCryptogram(json.getString());
      case "transaction_id" -> transactionId = json.getLongValue();
      case "remaining_amount" -> remainingAmount = json.getLongValue();
      case "batch_id" -> batchId = json.getLongValue();
      case "part_id" -> partId = json.getLongValue();
      case "part_count" -> partCount = json.getIntValue();
      case "ignore_totals" -> ignoresTotals = json.getBooleanValue();
      case "cursor" -> cursor = json.getLongValue();
      case "end_cursor" -> endCursor = json.getLongValue();
      case "limit" -> limit = json.getIntValue();
      case "transactions" -> items = JsonRows.readTransactions(json);
      case "totals" -> totals = JsonRows.readTotals(json);
      default -> {}
    }
  }

  private AcquirerCall buildCall(KindCase kind) {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    switch (kind) {
      case AUTHORIZE ->
          call.setAuthorize(
              authorization
                  .setOperation(operation)
                  .setAuthorizationOnly(!isSale)
                  .setCardNumber(cardNumber));
      case CAPTURE ->
          call.getCaptureBuilder()
              .setOperation(operation)
              .setAuthorizationTransactionId(transactionId);
      case REFUND ->
          call.getRefundBuilder().setOperation(operation).setChargeTransactionId(transactionId);
      case INQUIRE -> call.getInquireBuilder().setReference(operation.getReference());
      case REVERSE ->
          call.getReverseBuilder()
              .setRemainingAmount(remainingAmount)
              .setOperation(operation)
              .setTransactionId(transactionId);
      case LIST_TRANSACTIONS ->
          call.getListTransactionsBuilder()
              .setCursor(cursor)
              .setEndCursor(endCursor)
              .setLimit(limit);
      case UPLOAD_BATCH_PART ->
          call.getUploadBatchPartBuilder().setBatchId(batchId).setPartId(partId).addAllItems(items);
      case CLOSE_BATCH ->
          call.getCloseBatchBuilder()
              .setBatchId(batchId)
              .setPartCount(partCount)
              .setIgnoreTotals(ignoresTotals)
              .addAllTotals(totals);
      case INQUIRE_BATCH -> call.getInquireBatchBuilder().setBatchId(batchId);
      case LIST_SETTLED ->
          call.getListSettledBuilder()
              .setBatchId(batchId)
              .setCursor(cursor)
              .setEndCursor(endCursor)
              .setLimit(limit);
      case LIST_DISPUTES -> call.getListDisputesBuilder().setCursor(cursor).setLimit(limit);
      case KIND_NOT_SET -> throw new IllegalArgumentException("The request has no known kind");
    }
    return call.build();
  }
}
