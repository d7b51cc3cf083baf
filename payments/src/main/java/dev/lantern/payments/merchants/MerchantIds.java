package dev.lantern.payments.merchants;

import java.util.OptionalInt;

/** Converts between merchant numbers and public ids, so that no reader needs a lookup table. */
public final class MerchantIds {
  static final int MAX_NUMBER = 999_999_999;

  private static final String PREFIX = "acct_";
  private static final int DIGIT_COUNT = 9;

  private MerchantIds() {}

  /** Returns the public id of {@code number}, such as {@code acct_000000042}. */
  public static String formatId(int number) {
    String digits = Integer.toString(number);
    return PREFIX + "0".repeat(Math.max(0, DIGIT_COUNT - digits.length())) + digits;
  }

  /** Returns the number that {@code id} spells, or nothing if it is not a merchant id. */
  public static OptionalInt parseId(String id) {
    boolean isValid =
        id.startsWith(PREFIX)
            && id.length() == PREFIX.length() + DIGIT_COUNT
            && id.chars().skip(PREFIX.length()).allMatch(digit -> digit >= '0' && digit <= '9');
    return isValid
        ? OptionalInt.of(Integer.parseInt(id, PREFIX.length(), id.length(), 10))
        : OptionalInt.empty();
  }
}
