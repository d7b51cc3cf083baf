package dev.lantern.payments.acquirer;

import java.nio.charset.StandardCharsets;

/**
 * The forms in which acquirers see an operation's reference.
 *
 * <p>The retrieval reference number, and likewise the pair (terminal id, STAN), is a one-to-one
 * function of the reference. Either site can therefore rebuild a reversal, and a STAN that wraps
 * around continues under another terminal id.
 */
public final class AcquirerReferences {
  /** The largest own reference: what eight base-36 characters and a STAN represent, 61 bits. */
  public static final long MAX_REFERENCE = (1L << 61) - 1;

  private static final String DIGITS = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ";
  private static final int RADIX = 36;
  private static final int MAX_DIGIT_COUNT = 13;
  private static final int STAN_COUNT = 999_999;
  private static final int TERMINAL_ID_LENGTH = 8;
  private static final long TERMINAL_COUNT = Math.powExact((long) RADIX, TERMINAL_ID_LENGTH);
  private static final int APPROVAL_CODE_LENGTH = 6;
  private static final long FULL_CODE_COUNT = Math.powExact((long) RADIX, APPROVAL_CODE_LENGTH);

  private AcquirerReferences() {}

  /**
   * Returns the 12-character form: ISO field 37, and the reference in JSON and in reports. It
   * accepts every result of {@link #parseReference}, since the void of a foreign transaction must
   * repeat the reference that the acquirer listed.
   */
  public static String formatReference(long reference) {
    return formatReference("", reference);
  }

  /** Returns the ASCII {@code prefix}, followed by the 12-character form. */
  public static String formatReference(String prefix, long reference) {
    return formatBase36(prefix, reference, 12);
  }

  /** Inverts {@link #formatReference}. */
  public static long parseReference(String text) {
    return Long.parseUnsignedLong(text, RADIX);
  }

  /** Returns ISO field 41. It wraps around only for a foreign reference. */
  public static String formatTerminalId(long reference) {
    return formatBase36(reference / STAN_COUNT % TERMINAL_COUNT, TERMINAL_ID_LENGTH);
  }

  /** Returns ISO field 11, from 1 to 999,999. */
  public static int getStan(long reference) {
    return (int) (reference % STAN_COUNT) + 1;
  }

  /** Returns the characters that the issuer assigned, padded with spaces to six. */
  public static String formatApprovalCode(int approvalCode) {
    long value = Integer.toUnsignedLong(approvalCode);
    if (value < FULL_CODE_COUNT) {
      return formatBase36(value, APPROVAL_CODE_LENGTH);
    }
    String code = formatBase36(value - FULL_CODE_COUNT, 1).substring(1);
    return code + " ".repeat(APPROVAL_CODE_LENGTH - code.length());
  }

  /**
   * Inverts {@link #formatApprovalCode}. A code of fewer than six characters is numbered after the
   * full ones, behind a digit 1 that preserves its leading zeros.
   */
  public static int parseApprovalCode(String text) {
    String code = text.strip();
    if (code.length() > APPROVAL_CODE_LENGTH) {
      throw new IllegalArgumentException("The approval code has length=" + code.length());
    }
    long markedValue = Long.parseLong("1" + code, RADIX);
    return (int)
        (code.length() == APPROVAL_CODE_LENGTH
            ? markedValue - FULL_CODE_COUNT
            : markedValue + FULL_CODE_COUNT);
  }

  private static String formatBase36(long value, int minLength) {
    return formatBase36("", value, minLength);
  }

  /** A payment formats about five of these, and the library's way allocates five strings each. */
  private static String formatBase36(String prefix, long value, int minLength) {
    byte[] text = new byte[prefix.length() + MAX_DIGIT_COUNT];
    int start = text.length;
    long rest = value;
    while (rest != 0 || start > text.length - minLength) {
      // An unsigned division, in a form that compiles to a multiplication.
      long quotient = (rest >>> 1) / (RADIX / 2);
      text[--start] = (byte) DIGITS.charAt((int) (rest - quotient * RADIX));
      rest = quotient;
    }
    for (int index = prefix.length() - 1; index >= 0; index--) {
      text[--start] = (byte) prefix.charAt(index);
    }
    return new String(text, start, text.length - start, StandardCharsets.ISO_8859_1);
  }
}
