package dev.lantern.gateway.validation;

import dev.lantern.common.money.Currencies;
import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.gateway.parameters.Parameters;
import dev.lantern.gateway.proto.CardBrand;
import dev.lantern.gateway.request.ApiException;
import java.util.Locale;

/** Validates currencies, and amounts in the API's units. */
public final class Amounts {
  private static final String AMOUNT = "amount";
  private static final long MAX_AMEX_AMOUNT = 999_999_999;

  private Amounts() {}

  /** Returns the amount of a capture or refund, or 0, which stands for all that remains. */
  public static long parsePartialAmount(Parameters parameters, String key) {
    Long amount = parameters.findInteger(key, 1, CurrencyDefinition.MAX_AMOUNT);
    if (amount == null && parameters.getKeys().contains(key)) {
      // More likely an unset variable in the merchant's code than a request for the whole amount.
      throw parameters
          .createError(key, "it cannot be empty; omit it to use the whole remaining amount")
          .withCode("parameter_invalid_empty");
    }
    return amount == null ? 0 : amount;
  }

  /** Converts the {@code amount} of a capture or refund to ISO 4217 minor units. */
  public static long convertPartialAmount(String key, long amount, CurrencyDefinition currency) {
    requireMultiple(key, amount, currency.getApiUnitsPerMinorUnit(), currency);
    return currency.toMinorUnits(amount);
  }

  /** Refuses an {@code amount} above the card network's own limit. */
  public static void checkBrandLimit(long amount, CardBrand brand) {
    if (brand == CardBrand.AMEX) {
      requireAtMost(amount, MAX_AMEX_AMOUNT, "with American Express");
    }
  }

  static CurrencyDefinition parseCurrency(Parameters parameters) {
    String code = parameters.requireText("currency").toLowerCase(Locale.ROOT);
    CurrencyDefinition currency = Currencies.findAcceptedCurrency(code);
    if (currency == null) {
      throw parameters.createError(
          "currency",
          Currencies.isAmbiguous(code)
              ? code + " is not supported, because its amounts could have two or three decimals"
              : "it must be a current ISO 4217 code, such as usd");
    }
    return currency;
  }

  static void checkPaymentAmount(long amount, CurrencyDefinition currency) {
    if (amount < currency.minApiAmount()) {
      throw ApiException.ofInvalidParameter(
              AMOUNT, "it must be at least " + currency.minApiAmount() + " in " + currency.code())
          .withCode("amount_too_small");
    }
    requireAtMost(amount, currency.getMaxApiAmount(), "in " + currency.code());
    requireMultiple(AMOUNT, amount, currency.getApiIncrement(), currency);
  }

  private static void requireAtMost(long amount, long maxAmount, String condition) {
    if (amount > maxAmount) {
      throw ApiException.ofInvalidParameter(
              AMOUNT, "it must be at most " + maxAmount + " " + condition)
          .withCode("amount_too_large");
    }
  }

  private static void requireMultiple(
      String key, long amount, long increment, CurrencyDefinition currency) {
    if (amount % increment != 0) {
      throw ApiException.ofInvalidParameter(
          key,
          "it must be a multiple of %d in %s, whose amounts have %d decimals"
              .formatted(increment, currency.code(), currency.apiExponent()));
    }
  }
}
