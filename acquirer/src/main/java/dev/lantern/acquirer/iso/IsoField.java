package dev.lantern.acquirer.iso;

import org.jspecify.annotations.Nullable;

/**
 * The ISO 8583:1987 data elements that Lantern uses or that hosts commonly add to a response, in
 * the order of their numbers. All are ASCII. A field has no length of its own, so one that is
 * missing here makes the rest of a message unreadable.
 */
public enum IsoField {
  CARD_NUMBER(2, 2, 19, true),
  PROCESSING_CODE(3, 0, 6, true),
  AMOUNT(4, 0, 12, true),
  SETTLEMENT_AMOUNT(5, 0, 12, true),
  BILLING_AMOUNT(6, 0, 12, true),
  /** MMDDhhmmss in UTC. */
  TRANSMISSION_TIME(7, 0, 10, true),
  SETTLEMENT_RATE(9, 0, 8, true),
  BILLING_RATE(10, 0, 8, true),
  STAN(11, 0, 6, true),
  LOCAL_TIME(12, 0, 6, true),
  LOCAL_DATE(13, 0, 4, true),
  /** YYMM. */
  EXPIRY(14, 0, 4, true),
  SETTLEMENT_DATE(15, 0, 4, true),
  CONVERSION_DATE(16, 0, 4, true),
  CAPTURE_DATE(17, 0, 4, true),
  MERCHANT_CATEGORY(18, 0, 4, true),
  ACQUIRER_COUNTRY(19, 0, 3, true),
  ENTRY_MODE(22, 0, 3, true),
  CARD_SEQUENCE(23, 0, 3, true),
  NETWORK_ID(24, 0, 3, true),
  CONDITION_CODE(25, 0, 2, true),
  TRANSACTION_FEE(28, 0, 9, false),
  ACQUIRER_ID(32, 2, 11, true),
  FORWARDER_ID(33, 2, 11, true),
  RETRIEVAL_REFERENCE(37, 0, 12, false),
  APPROVAL_CODE(38, 0, 6, false),
  RESPONSE_CODE(39, 0, 2, false),
  TERMINAL_ID(41, 0, 8, false),
  MERCHANT_ID(42, 0, 15, false),
  MERCHANT_NAME(43, 0, 40, false),
  RESPONSE_DATA(44, 2, 25, false),
  CVC(48, 3, 4, true),
  CURRENCY(49, 0, 3, true),
  SETTLEMENT_CURRENCY(50, 0, 3, false),
  BILLING_CURRENCY(51, 0, 3, false),
  ADDITIONAL_AMOUNTS(54, 3, 120, false),
  /** Returned unchanged in the response. It holds the call id. */
  ECHO_DATA(59, 3, 18, true),
  PRIVATE_60(60, 3, 999, false),
  PRIVATE_61(61, 3, 999, false),
  TRANSACTION_ID(62, 3, 20, true),
  PRIVATE_63(63, 3, 999, false),
  NETWORK_CODE(70, 0, 3, true),
  /** The original's type (4), STAN (6) and transmission time (10), then 22 zeros. */
  ORIGINAL_DATA(90, 0, 42, true),
  REPLACEMENT_AMOUNTS(95, 0, 42, false),
  RECEIVER_ID(100, 2, 11, true),
  /** A private extension for inquiries, reports and batches: the JSON protocol's document. */
  DOCUMENT(127, 7, 2_000_000, false);

  private static final @Nullable IsoField[] FIELDS_BY_NUMBER = new IsoField[129];

  static {
    for (IsoField field : values()) {
      FIELDS_BY_NUMBER[field.number] = field;
    }
  }

  final int number;

  /** The digits of the length prefix; 0 for a field that always has {@link #maxLength}. */
  final int prefixLength;

  final int maxLength;
  private final boolean isNumeric;

  IsoField(int number, int prefixLength, int maxLength, boolean isNumeric) {
    this.number = number;
    this.prefixLength = prefixLength;
    this.maxLength = maxLength;
    this.isNumeric = isNumeric;
  }

  static IsoField ofNumber(int number) {
    IsoField field = FIELDS_BY_NUMBER[number];
    if (field == null) {
      throw new IllegalArgumentException("ISO field=" + number + " is not supported");
    }
    return field;
  }

  /** The message never quotes {@code value}, which can be a card number. */
  void checkValue(String value) {
    int length = value.length();
    if (length > maxLength || length < (prefixLength == 0 ? maxLength : 1)) {
      throw new IllegalArgumentException("ISO field=" + number + " has invalid length=" + length);
    }
    char lowest = isNumeric ? '0' : ' ';
    char highest = isNumeric ? '9' : '~';
    for (int index = 0; index < length; index++) {
      char character = value.charAt(index);
      if (character < lowest || character > highest) {
        throw new IllegalArgumentException(
            "ISO field=" + number + " has an invalid character at index=" + index);
      }
    }
  }
}
