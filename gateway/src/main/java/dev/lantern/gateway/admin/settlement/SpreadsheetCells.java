package dev.lantern.gateway.admin.settlement;

import dev.lantern.common.money.Currencies;

/** Formats values so that a spreadsheet neither evaluates nor misreads them. */
public final class SpreadsheetCells {
  private SpreadsheetCells() {}

  /** Returns {@code minorUnits} as a decimal with the currency's ISO 4217 exponent. */
  public static String formatAmount(long minorUnits, String currency) {
    return Currencies.formatMajorUnits(minorUnits, currency);
  }

  /**
   * Returns a merchant's text with a leading apostrophe unless it starts with a letter. Otherwise a
   * spreadsheet would run {@code =1+1} as a formula, and round a long number.
   */
  public static String formatText(String text) {
    return text.isEmpty() || Character.isLetter(text.codePointAt(0)) ? text : "'" + text;
  }
}
