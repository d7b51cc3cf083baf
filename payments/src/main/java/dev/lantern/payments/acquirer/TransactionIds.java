package dev.lantern.payments.acquirer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.common.security.Sha256;
import java.nio.ByteBuffer;

/**
 * Maps an acquirer's opaque transaction id to the 64-bit number by which the ledger compares it. An
 * id that is not the plain decimal form of its number is also kept as a transaction text.
 */
public final class TransactionIds {
  private static final int MAX_TEXT_LENGTH = 64;

  private static final String MAX_NUMBER = Long.toUnsignedString(-1);

  /** Keeps hashes above every id of 19 digits. */
  private static final long HASH_PREFIX = 0xfL << 60;

  private TransactionIds() {}

  /** Returns the value of a decimal {@code id} of 64 bits, and otherwise its hash. 0 is no id. */
  public static long toNumber(String id) {
    int length = id.length();
    boolean isNumber =
        length < MAX_NUMBER.length()
            || (length == MAX_NUMBER.length() && id.compareTo(MAX_NUMBER) <= 0);
    boolean isValid = length <= MAX_TEXT_LENGTH;
    for (int index = 0; index < length; index++) {
      char character = id.charAt(index);
      isNumber &= character >= '0' && character <= '9';
      isValid &= character >= ' ' && character <= '~';
    }
    if (!isValid) {
      throw new IllegalArgumentException(
          "A transaction id must have at most " + MAX_TEXT_LENGTH + " printable ASCII characters");
    }
    if (isNumber) {
      return length == 0 ? 0 : Long.parseUnsignedLong(id);
    }
    byte[] digest = Sha256.createDigest().digest(id.getBytes(US_ASCII));
    return HASH_PREFIX | ByteBuffer.wrap(digest).getLong();
  }

  /** Returns {@code id}, or an empty string if its {@code number} reproduces it. */
  public static String toText(String id, long number) {
    boolean isPlainDecimal =
        isHash(number) ? Long.toUnsignedString(number).equals(id) : !id.startsWith("0");
    return isPlainDecimal ? "" : id;
  }

  /** Returns the id as the acquirer gave it. */
  public static String formatId(long number, String text) {
    return text.isEmpty() ? Long.toUnsignedString(number) : text;
  }

  private static boolean isHash(long number) {
    return (number & HASH_PREFIX) == HASH_PREFIX;
  }
}
