package dev.lantern.gateway.objects;

import dev.lantern.common.money.Currencies;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import tools.jackson.core.JsonGenerator;

/**
 * Writes the Balance and BalanceTransactions. They add up payments of every release, so they are
 * always in Stripe's units, whatever {@link PaymentUnits} says.
 */
public final class BalanceWriter {
  /** Every acquirer has a daily cutoff, so this is the latest regular time of settlement. */
  private static final long SETTLEMENT_DELAY_MILLIS = TimeUnit.DAYS.toMillis(1);

  private BalanceWriter() {}

  public static void writeBalance(JsonGenerator json, Balance balance, boolean isLiveMode) {
    json.writeStartObject()
        .writeStringProperty("object", "balance")
        .writeBooleanProperty("livemode", isLiveMode);
    writeAmounts(json, "available", balance, Balance.Amounts::getAvailable);
    writeAmounts(json, "pending", balance, Balance.Amounts::getPending);
    json.writeEndObject();
  }

  /** Writes the transaction of an approved sale, capture or refund. */
  public static void writeTransaction(JsonGenerator json, OperationView view) {
    Operation operation = view.getOperation();
    boolean isRefund = operation.getKind() == OperationKind.REFUND;
    long amount =
        Currencies.getCurrency(operation.getCurrency())
            .toApiUnits(isRefund ? -operation.getAmount() : operation.getAmount());
    long createdAtMs = Operations.getDecidedAtMs(operation);
    String type = isRefund ? "refund" : "charge";
    ObjectFields.startObject(
        json, ObjectType.BALANCE_TRANSACTION, operation.getReference(), createdAtMs);
    ObjectFields.writeTime(json, "available_on", createdAtMs + SETTLEMENT_DELAY_MILLIS);
    json.writeStringProperty("status", view.getIsSettled() ? "available" : "pending")
        .writeNumberProperty("amount", amount)
        .writeNumberProperty("fee", 0)
        .writeNumberProperty("net", amount)
        .writeStringProperty("currency", operation.getCurrency())
        .writeStringProperty("balance_type", "payments")
        .writeStringProperty("reporting_category", type)
        .writeStringProperty("type", type)
        .writeStringProperty("source", getSourceId(operation));
    json.writeArrayPropertyStart("fee_details").writeEndArray().writeEndObject();
  }

  private static String getSourceId(Operation operation) {
    return switch (operation.getKind()) {
      case REFUND -> ObjectType.REFUND.formatId(operation.getReference());
      case CAPTURE -> ObjectType.CHARGE.formatId(operation.getPaymentReference());
      default -> ObjectType.CHARGE.formatId(operation.getReference());
    };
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
