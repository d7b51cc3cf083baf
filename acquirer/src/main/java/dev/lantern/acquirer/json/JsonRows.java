package dev.lantern.acquirer.json;

import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;

/** The arrays that occur in both requests and responses. An empty array is omitted. */
public final class JsonRows {
  private JsonRows() {}

  /** Writes the property {@code transactions}. */
  public static void writeTransactions(JsonGenerator json, List<AcquirerTransaction> rows) {
    writeTransactions(json, rows, _ -> "");
  }

  /** Like {@link #writeTransactions(JsonGenerator, List)}, with each merchant's id, if any. */
  static void writeTransactions(
      JsonGenerator json,
      List<AcquirerTransaction> rows,
      Function<AcquirerTransaction, String> merchantIds) {
    if (rows.isEmpty()) {
      return;
    }
    json.writeArrayPropertyStart("transactions");
    for (AcquirerTransaction row : rows) {
      json.writeStartObject();
      json.writeStringProperty("kind", EnumLabels.TRANSACTION_KINDS.getLabel(row.getKind()));
      json.writeStringProperty("reference", AcquirerReferences.formatReference(row.getReference()));
      JsonText.writeTransactionId(json, row.getTransactionId(), row.getTransactionText());
      JsonText.writeText(json, "merchant_id", merchantIds.apply(row));
      json.writeNumberProperty("amount", row.getAmount());
      json.writeStringProperty("currency", row.getCurrency());
      if (row.getIsSettled()) {
        json.writeBooleanProperty("settled", true);
        json.writeNumberProperty("fee", row.getFee());
      }
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Reads the value of the property {@code transactions}. */
  public static List<AcquirerTransaction> readTransactions(JsonParser json) {
    List<AcquirerTransaction> rows = new ArrayList<>();
    JsonText.readArray(json, () -> rows.add(readTransaction(json)));
    return rows;
  }

  /** Writes the property {@code totals}. */
  public static void writeTotals(JsonGenerator json, List<BatchTotal> rows) {
    if (rows.isEmpty()) {
      return;
    }
    json.writeArrayPropertyStart("totals");
    for (BatchTotal row : rows) {
      json.writeStartObject();
      json.writeStringProperty("currency", row.getCurrency());
      json.writeNumberProperty("charge_count", row.getChargeCount());
      json.writeNumberProperty("charge_amount", row.getChargeAmount());
      json.writeNumberProperty("refund_count", row.getRefundCount());
      json.writeNumberProperty("refund_amount", row.getRefundAmount());
      json.writeEndObject();
    }
    json.writeEndArray();
  }

  /** Reads the value of the property {@code totals}. */
  public static List<BatchTotal> readTotals(JsonParser json) {
    List<BatchTotal> rows = new ArrayList<>();
    JsonText.readArray(json, () -> rows.add(readTotal(json)));
    return rows;
  }

  private static AcquirerTransaction readTransaction(JsonParser parser) {
    AcquirerTransaction.Builder row = AcquirerTransaction.newBuilder();
    JsonText.readObject(parser, (name, json) -> readTransactionProperty(name, json, row));
    return row.build();
  }

  static void readTransactionProperty(
      String name, JsonParser json, AcquirerTransaction.Builder row) {
    switch (name) {
      case "kind" -> row.setKind(EnumLabels.TRANSACTION_KINDS.parseLabel(json.getString()));
      case "reference" -> row.setReference(AcquirerReferences.parseReference(json.getString()));
      case "transaction_id" ->
          JsonText.readTransactionId(json, row::setTransactionId, row::setTransactionText);
      case "amount" -> row.setAmount(json.getLongValue());
      case "currency" -> row.setCurrency(json.getString());
      case "settled" -> row.setIsSettled(json.getBooleanValue());
      case "fee" -> row.setFee(json.getLongValue());
      default -> {}
    }
  }

  private static BatchTotal readTotal(JsonParser parser) {
    BatchTotal.Builder row = BatchTotal.newBuilder();
    JsonText.readObject(
        parser,
        (name, json) -> {
          switch (name) {
            case "currency" -> row.setCurrency(json.getString());
            case "charge_count" -> row.setChargeCount(json.getLongValue());
            case "charge_amount" -> row.setChargeAmount(json.getLongValue());
            case "refund_count" -> row.setRefundCount(json.getLongValue());
            case "refund_amount" -> row.setRefundAmount(json.getLongValue());
            default -> {}
          }
        });
    return row.build();
  }
}
