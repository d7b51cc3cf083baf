package dev.lantern.payments.operation;

import dev.lantern.payments.proto.FeeTerms;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import java.util.List;

/** What an approved sale, capture or refund, or a posting, does to its merchant's balance. */
public final class BalanceChanges {
  /** {@link FeeTerms#getRate} counts in these parts of the amount. */
  public static final long RATE_DIVISOR = 1_000_000;

  /** Together they hold every balance transaction once. */
  public static final List<Listing> LISTINGS =
      List.of(
          Listing.PAYMENT_SUCCEEDED,
          Listing.REFUND_SUCCEEDED,
          Listing.POSTINGS,
          Listing.PAYOUT_EVENTS);

  private BalanceChanges() {}

  /** Returns the change before the fee, negative for a debit. */
  public static long getGrossAmount(Operation operation) {
    if (operation.hasPosting()) {
      return operation.getPosting().getAmount();
    }
    return Operations.isRefund(operation.getKind())
        ? -operation.getAmount()
        : operation.getAmount();
  }

  /** Returns the fee, rounded half up. It never exceeds the amount. */
  public static long computeFee(Operation operation) {
    if (!operation.hasFeeTerms()) {
      return 0;
    }
    FeeTerms terms = operation.getFeeTerms();
    long unit = Math.max(1, terms.getRoundingUnit());
    long unitCount = operation.getAmount() / unit;
    // The two parts keep the product within 64 bits.
    long variableCount =
        unitCount / RATE_DIVISOR * terms.getRate()
            + (unitCount % RATE_DIVISOR * terms.getRate() + RATE_DIVISOR / 2) / RATE_DIVISOR;
    return Math.min(operation.getAmount(), variableCount * unit + terms.getFixedAmount());
  }

  public static long computeNetAmount(Operation operation) {
    return getGrossAmount(operation) - computeFee(operation);
  }

  /** Returns whether {@code operation} is a payout or the failure of one. */
  public static boolean isPayoutEvent(Operation operation) {
    return operation.getPosting().hasPayout();
  }
}
