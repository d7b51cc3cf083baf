package dev.lantern.gateway.admin.settlement;

import dev.lantern.common.money.Currencies;
import java.util.regex.Pattern;

/** Formats values so that a spreadsheet neither evaluates nor misreads them. */
public final class SpreadsheetCells {
  /**
   * A spreadsheet with another separator than the comma does not recognize the quotation marks, so
   * a cell can start after each of these characters.
   */
  private static final Pattern CELL_START =
      Pattern.compile("\\A(?=\\P{L})|(?<=[;\\t\\r\\n])(?!\\p{L})");

  private SpreadsheetCells() {}

  /** Returns {@code minorUnits} as a decimal with the currency's ISO 4217 exponent. */
  public static String formatAmount(long minorUnits, String currency) {
    return Currencies.formatMajorUnits(minorUnits, currency);
  }

  /**
   * Returns a merchant's text with an apostrophe wherever a cell could start without a letter.
   * Otherwise a spreadsheet would run {@code =1+1} as a formula, and round a long number.
   */
  public static String formatText(String text) {
    return CELL_START.matcher(text).replaceAll("'");
  }
}
