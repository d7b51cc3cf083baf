package dev.lantern.acquirer.iso.dialect;

import java.util.Currency;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Converts between the lowercase letters and the three digits of ISO 4217. */
public final class CurrencyNumbers {
  private static final Map<String, String> NUMBERS_BY_CODE =
      Currency.getAvailableCurrencies().stream()
          .collect(
              Collectors.toMap(
                  currency -> currency.getCurrencyCode().toLowerCase(Locale.ROOT),
                  Currency::getNumericCodeAsString));

  /** Where a withdrawn currency shares its number with its successor, the one in use wins. */
  private static final Map<String, String> CODES_BY_NUMBER =
      NUMBERS_BY_CODE.entrySet().stream()
          .collect(
              Collectors.toMap(
                  Map.Entry::getValue, Map.Entry::getKey, CurrencyNumbers::selectCode));

  private CurrencyNumbers() {}

  public static String getNumber(String code) {
    return getMapping(NUMBERS_BY_CODE, code);
  }

  public static String getCode(String number) {
    return getMapping(CODES_BY_NUMBER, number);
  }

  private static String getMapping(Map<String, String> mappings, String currency) {
    String result = mappings.get(currency);
    if (result == null) {
      throw new IllegalArgumentException("Unknown currency=" + currency);
    }
    return result;
  }

  private static String selectCode(String first, String second) {
    if (isInUse(first) != isInUse(second)) {
      return isInUse(first) ? first : second;
    }
    return first.compareTo(second) > 0 ? first : second;
  }

  /** A national currency starts with the code of its country. */
  private static boolean isInUse(String code) {
    String country = code.substring(0, 2).toUpperCase(Locale.ROOT);
    return Locale.getISOCountries(Locale.IsoCountryCode.PART1_ALPHA2).contains(country)
        && Currency.getInstance(Locale.of("", country)) instanceof Currency currency
        && currency.getCurrencyCode().equalsIgnoreCase(code);
  }
}
