package dev.lantern.common.money;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The table of currencies. It gives stored amounts their value, so it is a storage format: a row's
 * exponents never change, and it does not follow the JDK's currency data, which a test compares it
 * with. See journal/currency-units.md.
 */
public final class Currencies {
  private static final String ZERO_DECIMAL_CODES =
      "bif clp djf gnf jpy kmf krw pyg rwf vnd vuv xaf xof xpf";
  private static final String TWO_DECIMAL_CODES =
      """
      aed afn all amd ang aoa ars aud awg azn bam bbd bdt bgn bmd bnd bob brl bsd btn bwp byn bzd
      cad cdf chf cny cop crc cup cve czk dkk dop dzd egp ern etb eur fjd fkp gbp gel ghs gip gmd
      gtq gyd hkd hnl htg huf idr ils inr irr jmd kes kgs khr kpw kyd kzt lak lbp lkr lrd lsl mad
      mdl mkd mmk mnt mop mru mur mvr mwk mxn myr mzn nad ngn nio nok npr nzd pab pen pgk php pkr
      pln qar ron rsd rub sar sbd scr sdg sek sgd shp sle sos srd ssp stn svc syp szl thb tjs tmt
      top try ttd twd tzs uah usd uyu uzs ved ves wst xcd xcg yer zar zmw zwg
      """;
  private static final String THREE_DECIMAL_CODES = "bhd iqd jod kwd lyd omr tnd";

  /** Stripe does not list these. Its default of two decimals and ISO's three are both in use. */
  private static final Set<String> AMBIGUOUS_CODES = Set.of("iqd", "lyd");

  /** Replaced by XCG and EUR. They remain in the table for their stored payments. */
  private static final Set<String> WITHDRAWN_CODES = Set.of("ang", "bgn");

  private static final long DEFAULT_MIN_AMOUNT = 50;

  /** Stripe's minimums, where they differ from the default. */
  private static final Map<String, Integer> MIN_AMOUNTS =
      Map.ofEntries(
          Map.entry("aed", 200),
          Map.entry("czk", 1_500),
          Map.entry("dkk", 250),
          Map.entry("gbp", 30),
          Map.entry("hkd", 400),
          Map.entry("huf", 17_500),
          Map.entry("mxn", 1_000),
          Map.entry("myr", 200),
          Map.entry("nok", 300),
          Map.entry("pln", 200),
          Map.entry("ron", 200),
          Map.entry("sek", 300),
          Map.entry("thb", 1_000));

  private static final Map<String, CurrencyDefinition> DEFINITIONS = createDefinitions();

  private Currencies() {}

  /** Returns the currency of a new payment, or null if {@code code} is not accepted. */
  public static @Nullable CurrencyDefinition findAcceptedCurrency(String code) {
    return isAmbiguous(code) || WITHDRAWN_CODES.contains(code) ? null : DEFINITIONS.get(code);
  }

  public static boolean isKnown(String code) {
    return DEFINITIONS.containsKey(code);
  }

  /** Returns whether Stripe integrations disagree on the value of an amount in {@code code}. */
  public static boolean isAmbiguous(String code) {
    return AMBIGUOUS_CODES.contains(code);
  }

  /**
   * Returns the currency of a stored or reported amount. An acquirer's report can name any {@code
   * code}; one that is not in the table gets exponent 0, so that its amount is shown as reported.
   */
  public static CurrencyDefinition getCurrency(String code) {
    CurrencyDefinition definition = DEFINITIONS.get(code);
    return definition == null ? new CurrencyDefinition(code, 0, 0, DEFAULT_MIN_AMOUNT) : definition;
  }

  public static int getIsoExponent(String code) {
    return getCurrency(code).isoExponent();
  }

  /** Returns ISO 4217 minor units as a decimal: {@code 19.99} in USD, {@code 1999} in JPY. */
  public static String formatMajorUnits(long minorUnits, String code) {
    return BigDecimal.valueOf(minorUnits, getIsoExponent(code)).toPlainString();
  }

  private static Map<String, CurrencyDefinition> createDefinitions() {
    Map<String, CurrencyDefinition> definitions = new HashMap<>();
    addDefinitions(definitions, ZERO_DECIMAL_CODES, 0, 0);
    addDefinitions(definitions, TWO_DECIMAL_CODES, 2, 2);
    addDefinitions(definitions, THREE_DECIMAL_CODES, 3, 3);
    addDefinitions(definitions, "isk ugx", 0, 2);
    addDefinitions(definitions, "mga", 2, 0);
    return Map.copyOf(definitions);
  }

  private static void addDefinitions(
      Map<String, CurrencyDefinition> definitions, String codes, int isoExponent, int apiExponent) {
    for (String code : codes.strip().split("\\s+", -1)) {
      long minAmount = MIN_AMOUNTS.containsKey(code) ? MIN_AMOUNTS.get(code) : DEFAULT_MIN_AMOUNT;
      definitions.put(code, new CurrencyDefinition(code, isoExponent, apiExponent, minAmount));
    }
  }
}
