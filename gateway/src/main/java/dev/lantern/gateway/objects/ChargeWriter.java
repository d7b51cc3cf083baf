package dev.lantern.gateway.objects;

import static dev.lantern.gateway.objects.ObjectFields.writeNullableString;

import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.gateway.validation.ContactFields;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.PaymentState;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes Charges. A payment that its acquirer approved or declined has exactly one. */
public final class ChargeWriter {
  private final boolean isLiveMode;

  public ChargeWriter(boolean isLiveMode) {
    this.isLiveMode = isLiveMode;
  }

  /**
   * Writes the Charge of the payment in {@code view}.
   *
   * @param refunds the first page of the field {@code refunds}, or null to omit that field
   */
  public void writeCharge(
      JsonGenerator json,
      OperationView view,
      Expansions expansions,
      @Nullable OperationPage refunds) {
    writeCharge(json, PaymentSnapshot.fromView(view), expansions, refunds);
  }

  /** Writes the Charge as the approved {@code refund} left it. */
  public void writeRefundedCharge(JsonGenerator json, OperationView refund, boolean listsRefunds) {
    PaymentSnapshot snapshot = PaymentSnapshot.fromView(refund);
    OperationPage refunds =
        OperationPage.newBuilder()
            .addViews(refund)
            .setHasMore(snapshot.state().getRefundedAmount() > refund.getOperation().getAmount())
            .build();
    writeCharge(json, snapshot, Expansions.NONE, listsRefunds ? refunds : null);
  }

  void writeCharge(
      JsonGenerator json,
      PaymentSnapshot snapshot,
      Expansions expansions,
      @Nullable OperationPage refunds) {
    Operation payment = snapshot.payment();
    ObjectDetails details = snapshot.details();
    ApiError error = OperationErrors.findError(payment);
    ObjectFields.startObject(
        json, ObjectType.CHARGE, payment.getReference(), payment.getCreatedAtMs());
    json.writeStringProperty("status", error == null ? "succeeded" : "failed")
        .writeBooleanProperty("paid", error == null)
        .writeBooleanProperty("disputed", snapshot.state().getDisputesCount() > 0)
        .writeBooleanProperty("livemode", isLiveMode)
        .writeStringProperty("payment_intent", PaymentIntentIds.formatId(payment));
    writeNullableString(
        json, "failure_code", error == null ? "" : Objects.requireNonNull(error.code()));
    writeNullableString(json, "failure_message", error == null ? "" : error.message());
    ChargeOutcomes.writeOutcome(json, error);
    writeAmounts(json, snapshot);
    writeTransaction(json, snapshot, expansions);
    writeMethod(json, payment, details);
    PaymentWriter.writeMerchantFields(json, details);
    writeNullableString(
        json, "calculated_statement_descriptor", details.getCalculatedStatementDescriptor());
    if (refunds != null) {
      Expansions itemExpansions =
          expansions.getNested(Expansions.REFUNDS).getNested(Expansions.ITEMS);
      ListWriter.writeList(
          json.writeName(Expansions.REFUNDS),
          "/v1/charges/" + ObjectType.CHARGE.formatId(payment.getReference()) + "/refunds",
          refunds.getViewsList(),
          refunds.getHasMore(),
          (itemJson, refund) -> RefundWriter.writeRefund(itemJson, refund, itemExpansions, null));
    }
    json.writeEndObject();
  }

  private static void writeAmounts(JsonGenerator json, PaymentSnapshot snapshot) {
    Operation payment = snapshot.payment();
    PaymentState state = snapshot.state();
    CurrencyDefinition units = PaymentUnits.getUnits(snapshot.view());
    boolean isCaptured = state.getCapturedAmount() > 0;
    json.writeNumberProperty("amount", units.toApiUnits(payment.getAmount()))
        .writeNumberProperty("amount_captured", units.toApiUnits(state.getCapturedAmount()))
        .writeNumberProperty("amount_refunded", units.toApiUnits(state.getRefundedAmount()))
        .writeStringProperty("currency", payment.getCurrency())
        .writeBooleanProperty("captured", isCaptured)
        .writeBooleanProperty(
            "refunded", isCaptured && state.getRefundedAmount() == state.getCapturedAmount());
  }

  private static void writeTransaction(
      JsonGenerator json, PaymentSnapshot snapshot, Expansions expansions) {
    PaymentState state = snapshot.state();
    json.writeName(Expansions.BALANCE_TRANSACTION);
    if (state.getCapturedAmount() == 0) {
      json.writeNull();
    } else if (expansions.containsField(Expansions.BALANCE_TRANSACTION)
        && snapshot.findPostedView() instanceof OperationView posted) {
      BalanceWriter.writeTransaction(json, posted);
    } else {
      long captureReference = state.getCaptureReference();
      json.writeString(
          ObjectType.BALANCE_TRANSACTION.formatId(
              captureReference == 0 ? snapshot.payment().getReference() : captureReference));
    }
  }

  private static void writeMethod(JsonGenerator json, Operation payment, ObjectDetails details) {
    PaymentMethodDetails method = details.getPaymentMethod();
    json.writeStringProperty("payment_method", PaymentMethodIds.formatId(payment, method));
    if (details.hasCardUsage()) {
      PaymentMethodWriter.writeCustomer(json, details.getCardUsage().getCustomerReference());
    }
    ObjectFields.writeContact(
        json, "billing_details", method.getBillingDetails(), ContactFields.BILLING);
    PaymentMethodWriter.writeChargeDetails(json, payment, details);
  }
}
