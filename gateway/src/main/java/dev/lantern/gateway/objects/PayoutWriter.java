package dev.lantern.gateway.objects;

import dev.lantern.common.money.Currencies;
import dev.lantern.common.security.Sha256;
import dev.lantern.payments.proto.BankAccount;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Payout;
import dev.lantern.payments.proto.Posting;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import tools.jackson.core.JsonGenerator;

/** Writes Payouts. */
public final class PayoutWriter {
  private static final int DESTINATION_HASH_BYTES = 8;

  /** Stripe's failure codes for the return reasons of ISO 20022 and of ACH. */
  private static final Map<String, String> FAILURE_CODES =
      Map.of(
          "AC01", "invalid_account_number",
          "AC03", "invalid_account_number",
          "AC04", "account_closed",
          "AC06", "account_frozen",
          "AG01", "bank_account_restricted",
          "AM03", "invalid_currency",
          "R02", "account_closed",
          "R03", "no_account",
          "R04", "invalid_account_number",
          "R16", "account_frozen");

  private PayoutWriter() {}

  /** Writes the payout as {@code operation} left it, which is the payout or its failure. */
  public static void writePayout(JsonGenerator json, Operation operation, boolean isLiveMode) {
    Posting posting = operation.getPosting();
    Payout payout = posting.getPayout();
    boolean hasFailed = posting.getType() == Posting.Type.PAYOUT_FAILURE;
    String transactionId = ObjectType.BALANCE_TRANSACTION.formatId(operation.getReference());
    ObjectFields.startObject(
        json,
        ObjectType.PAYOUT,
        posting.getSourceId(),
        hasFailed ? payout.getCreatedAtMs() : operation.getCreatedAtMs());
    ObjectFields.writeTime(json, "arrival_date", payout.getArrivalAtMs());
    json.writeNumberProperty(
            "amount",
            Currencies.getCurrency(operation.getCurrency()).toApiUnits(operation.getAmount()))
        .writeStringProperty("currency", operation.getCurrency())
        .writeStringProperty("status", hasFailed ? "failed" : "paid")
        .writeStringProperty(
            "balance_transaction",
            hasFailed
                ? ObjectType.BALANCE_TRANSACTION.formatId(payout.getOriginalReference())
                : transactionId)
        .writeBooleanProperty("automatic", true)
        .writeBooleanProperty("livemode", isLiveMode)
        .writeStringProperty("method", "standard")
        .writeStringProperty("reconciliation_status", "completed")
        .writeStringProperty("source_type", "card")
        .writeStringProperty("type", "bank_account")
        .writeNullProperty("original_payout")
        .writeNullProperty("reversed_by")
        .writeNullProperty("statement_descriptor");
    ObjectFields.writeNullableString(json, "destination", formatDestinationId(payout));
    ObjectFields.writeNullableString(
        json, "description", payout.hasDestination() ? "" : "Paid by other means");
    ObjectFields.writeNullableString(
        json, "failure_balance_transaction", hasFailed ? transactionId : "");
    String reason = posting.getReason();
    String code = FAILURE_CODES.getOrDefault(reason.toUpperCase(Locale.ROOT), "could_not_process");
    ObjectFields.writeNullableString(json, "failure_code", hasFailed ? code : "");
    ObjectFields.writeNullableString(
        json, "failure_message", hasFailed ? "The bank returned the payout: " + reason : "");
    ObjectFields.writeMetadata(json, List.of());
    json.writeEndObject();
  }

  /** The id is the same for all payouts to one account. */
  private static String formatDestinationId(Payout payout) {
    if (!payout.hasDestination()) {
      return "";
    }
    BankAccount account = payout.getDestination();
    String numbers = account.getIban() + account.getRoutingNumber() + account.getAccountNumber();
    byte[] hash = Sha256.createDigest().digest(numbers.getBytes(StandardCharsets.UTF_8));
    return "ba_" + HexFormat.of().formatHex(hash, 0, DESTINATION_HASH_BYTES);
  }
}
