package dev.lantern.common.money;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * One currency's units and limits. The ledger, the acquirers and settlement count ISO 4217 minor
 * units. The merchant API counts Stripe's units, which differ for ISK, MGA and UGX.
 *
 * @param code the lower-case ISO 4217 code
 * @param minApiAmount the smallest payment
 */
public record CurrencyDefinition(String code, int isoExponent, int apiExponent, long minApiAmount) {
  /** Twelve digits: Stripe's limit for cards, and the size of an ISO 8583 amount. */
  public static final long MAX_AMOUNT = 999_999_999_999L;

  /** Returns whether an amount is a different number in the API and in the ledger. */
  public boolean isConverted() {
    return apiExponent != isoExponent;
  }

  /** Returns the largest payment, which has at most twelve digits in both units. */
  public long getMaxApiAmount() {
    long amount = Math.min(MAX_AMOUNT, toApiUnits(MAX_AMOUNT));
    return amount - amount % getApiIncrement();
  }

  /** Returns the number of which a payment's API amount must be a multiple. */
  public long getApiIncrement() {
    return apiExponent == 3 ? 10 : getApiUnitsPerMinorUnit();
  }

  /** Returns the smallest API amount that is a whole number of ISO 4217 minor units. */
  public long getApiUnitsPerMinorUnit() {
    return Math.max(1, toApiUnits(1));
  }

  /** Converts {@code apiAmount}, a multiple of {@link #getApiUnitsPerMinorUnit}. */
  public long toMinorUnits(long apiAmount) {
    return isConverted()
        ? BigDecimal.valueOf(apiAmount, apiExponent - isoExponent).longValueExact()
        : apiAmount;
  }

  /** Converts {@code minorUnits}, rounding a fraction of an API unit toward zero. */
  public long toApiUnits(long minorUnits) {
    return isConverted()
        ? BigDecimal.valueOf(minorUnits, isoExponent - apiExponent)
            .setScale(0, RoundingMode.DOWN)
            .longValueExact()
        : minorUnits;
  }
}
