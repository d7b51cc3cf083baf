package dev.lantern.gateway.admin.payouts;

import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.common.money.Currencies;
import dev.lantern.common.money.CurrencyDefinition;
import dev.lantern.payments.operation.BalanceChanges;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the currencies, amounts and rates that an operator types. */
final class MoneyInput {
  private static final Pattern DECIMAL = Pattern.compile("[+-]?\\d{1,12}(\\.\\d{1,6})?");

  /** A rate counts millionths, which are a percentage with this many decimals. */
  private static final int PERCENT_SCALE = 4;

  private MoneyInput() {}

  static String parseCurrency(@Nullable String text) {
    String code = String.valueOf(text).strip().toLowerCase(Locale.ROOT);
    ConfigurationChecks.require(
        Currencies.isKnown(code), "currency '" + text + "' is not an ISO 4217 code, such as USD");
    return code;
  }

  /** Converts major units, such as {@code 19.99}, to minor units. */
  static long parseAmount(@Nullable String text, String currency) {
    CurrencyDefinition definition = Currencies.getCurrency(currency);
    int maxScale = Math.min(definition.isoExponent(), definition.apiExponent());
    return parseDecimal("amount in " + currency, text, maxScale)
        .movePointRight(definition.isoExponent())
        .longValueExact();
  }

  static int parseRate(@Nullable String percent) {
    long rate =
        parseDecimal("percent", percent, PERCENT_SCALE)
            .movePointRight(PERCENT_SCALE)
            .longValueExact();
    ConfigurationChecks.require(
        rate >= 0 && rate <= BalanceChanges.RATE_DIVISOR,
        "percent must be from 0 to 100, got " + percent);
    return (int) rate;
  }

  static String formatRate(int rate) {
    return BigDecimal.valueOf(rate, PERCENT_SCALE).stripTrailingZeros().toPlainString();
  }

  /** The written scale counts, so that {@code 1.000} cannot be taken for one or for a thousand. */
  private static BigDecimal parseDecimal(String name, @Nullable String text, int maxScale) {
    String digits = String.valueOf(text).strip();
    ConfigurationChecks.require(
        DECIMAL.matcher(digits).matches() && new BigDecimal(digits).scale() <= maxScale,
        "%s must be a number with at most %d decimals after a point, got '%s'"
            .formatted(name, maxScale, text));
    return new BigDecimal(digits);
  }
}
