package dev.lantern.gateway.objects;

import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Posting;
import java.util.concurrent.TimeUnit;

/**
 * One change of a merchant's balance, in ISO 4217 minor units. The API and the statements both show
 * these values.
 */
public record BalanceTransaction(
    String id,
    String type,
    String category,
    String sourceId,
    String description,
    long createdAtMs,
    long availableAtMs,
    String status,
    String currency,
    long amount,
    long fee) {
  /** Every acquirer has a daily cutoff, so this is the latest regular time of settlement. */
  private static final long SETTLEMENT_DELAY_MS = TimeUnit.DAYS.toMillis(1);

  /** Describes an approved sale, capture or refund, or an operation with a posting. */
  public static BalanceTransaction fromView(OperationView view) {
    Operation operation = view.getOperation();
    long createdAtMs = Operations.getDecidedAtMs(operation);
    long availableAtMs = createdAtMs;
    String type = operation.getKind() == OperationKind.REFUND ? "refund" : "charge";
    String category = type;
    if (operation.hasPosting()) {
      type = getTypeLabel(operation.getPosting().getType());
      category = getCategory(operation.getPosting().getType());
    } else if (view.getSettledAtMs() == 0) {
      availableAtMs += SETTLEMENT_DELAY_MS;
    } else {
      availableAtMs = Math.max(createdAtMs, view.getSettledAtMs());
    }
    return new BalanceTransaction(
        ObjectType.BALANCE_TRANSACTION.formatId(operation.getReference()),
        type,
        category,
        getSourceId(operation),
        operation.getPosting().getReason(),
        createdAtMs,
        availableAtMs,
        operation.hasPosting() || view.getIsSettled() ? "available" : "pending",
        operation.getCurrency(),
        BalanceChanges.getGrossAmount(operation),
        BalanceChanges.computeFee(operation));
  }

  /** Returns Stripe's {@code type} of a transaction with such a posting. */
  public static String getTypeLabel(Posting.Type type) {
    return switch (type) {
      case PAYOUT -> "payout";
      case PAYOUT_FAILURE -> "payout_failure";
      case ADJUSTMENT, DISPUTE, DISPUTE_REVERSAL, UNRECOGNIZED -> "adjustment";
    };
  }

  private static String getCategory(Posting.Type type) {
    return switch (type) {
      case PAYOUT -> "payout";
      case PAYOUT_FAILURE -> "payout_reversal";
      case DISPUTE -> "dispute";
      case DISPUTE_REVERSAL -> "dispute_reversal";
      case ADJUSTMENT, UNRECOGNIZED -> "other_adjustment";
    };
  }

  private static String getSourceId(Operation operation) {
    if (operation.hasPosting()) {
      return operation.getPosting().getSourceId();
    }
    return switch (operation.getKind()) {
      case REFUND -> ObjectType.REFUND.formatId(operation.getReference());
      case CAPTURE -> ObjectType.CHARGE.formatId(operation.getPaymentReference());
      default -> ObjectType.CHARGE.formatId(operation.getReference());
    };
  }
}
