package dev.lantern.gateway.objects;

import dev.lantern.common.money.Currencies;
import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.OperationView;
import java.util.function.ToLongFunction;
import tools.jackson.core.JsonGenerator;

/**
 * Writes the Balance and BalanceTransactions. They add up payments of every release, so they are
 * always in Stripe's units, whatever {@link PaymentUnits} says.
 */
public final class BalanceWriter {
  private BalanceWriter() {}

  public static void writeBalance(JsonGenerator json, Balance balance, boolean isLiveMode) {
    json.writeStartObject()
        .writeStringProperty("object", "balance")
        .writeBooleanProperty("livemode", isLiveMode);
    writeAmounts(json, "available", balance, Balance.Amounts::getAvailable);
    writeAmounts(json, "pending", balance, Balance.Amounts::getPending);
    json.writeEndObject();
  }

  /** Writes the transaction of an approved sale, capture or refund, or of a posting. */
  public static void writeTransaction(JsonGenerator json, OperationView view) {
    BalanceTransaction transaction = BalanceTransaction.fromView(view);
    CurrencyDefinition currency = Currencies.getCurrency(transaction.currency());
    ObjectFields.startObject(
        json, ObjectType.BALANCE_TRANSACTION, transaction.id(), transaction.createdAtMs());
    ObjectFields.writeTime(json, "available_on", transaction.availableAtMs());
    ObjectFields.writeNullableString(json, "description", transaction.description());
    ObjectFields.writeNullableString(json, "source", transaction.sourceId());
    json.writeStringProperty("status", transaction.status())
        .writeNumberProperty("amount", currency.toApiUnits(transaction.amount()))
        .writeNumberProperty("fee", currency.toApiUnits(transaction.fee()))
        .writeNumberProperty("net", currency.toApiUnits(transaction.amount() - transaction.fee()))
        .writeStringProperty("currency", transaction.currency())
        .writeStringProperty("balance_type", "payments")
        .writeStringProperty("reporting_category", transaction.category())
        .writeStringProperty("type", transaction.type())
        .writeArrayPropertyStart("fee_details");
    if (transaction.fee() != 0) {
      json.writeStartObject()
          .writeNumberProperty("amount", currency.toApiUnits(transaction.fee()))
          .writeNullProperty("application")
          .writeStringProperty("currency", transaction.currency())
          .writeStringProperty("description", "Processing fee")
          .writeStringProperty("type", "stripe_fee")
          .writeEndObject();
    }
    json.writeEndArray().writeEndObject();
  }

  private static void writeAmounts(
      JsonGenerator json, String name, Balance balance, ToLongFunction<Balance.Amounts> amount) {
    json.writeArrayPropertyStart(name);
    for (Balance.Amounts amounts : balance.getAmountsList()) {
      json.writeStartObject()
          .writeNumberProperty(
              "amount",
              Currencies.getCurrency(amounts.getCurrency()).toApiUnits(amount.applyAsLong(amounts)))
          .writeStringProperty("currency", amounts.getCurrency())
          .writeEndObject();
    }
    json.writeEndArray();
  }
}
