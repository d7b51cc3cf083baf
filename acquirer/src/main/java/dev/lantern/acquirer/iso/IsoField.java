package dev.lantern.acquirer.iso;

import org.jspecify.annotations.Nullable;

/**
 * The ISO 8583:1987 data elements, in the order of their numbers, without the bitmaps 1 and 65. A
 * field has no length of its own, so each one must be known to read those that follow it. The
 * fields that Lantern reads and writes are ASCII.
 */
public enum IsoField {
  CARD_NUMBER(2, 2, 19, true),
  PROCESSING_CODE(3, 0, 6, true),
  AMOUNT(4, 0, 12, true),
  SETTLEMENT_AMOUNT(5, 0, 12, true),
  BILLING_AMOUNT(6, 0, 12, true),
  /** MMDDhhmmss in UTC. */
  TRANSMISSION_TIME(7, 0, 10, true),
  BILLING_FEE(8, 0, 8, true),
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
  CARD_COUNTRY(20, 0, 3, true),
  FORWARDER_COUNTRY(21, 0, 3, true),
  ENTRY_MODE(22, 0, 3, true),
  CARD_SEQUENCE(23, 0, 3, true),
  NETWORK_ID(24, 0, 3, true),
  CONDITION_CODE(25, 0, 2, true),
  PIN_CAPTURE_CODE(26, 0, 2, true),
  APPROVAL_CODE_LENGTH(27, 0, 1, true),
  TRANSACTION_FEE(28, 0, 9, false),
  SETTLEMENT_FEE(29, 0, 9, false),
  TRANSACTION_PROCESSING_FEE(30, 0, 9, false),
  SETTLEMENT_PROCESSING_FEE(31, 0, 9, false),
  ACQUIRER_ID(32, 2, 11, true),
  FORWARDER_ID(33, 2, 11, true),
  EXTENDED_CARD_NUMBER(34, 2, 28, false),
  TRACK_2(35, 2, 37, false),
  TRACK_3(36, 3, 104, false),
  RETRIEVAL_REFERENCE(37, 0, 12, false),
  APPROVAL_CODE(38, 0, 6, false),
  RESPONSE_CODE(39, 0, 2, false),
  SERVICE_CODE(40, 0, 3, false),
  TERMINAL_ID(41, 0, 8, false),
  MERCHANT_ID(42, 0, 15, false),
  MERCHANT_NAME(43, 0, 40, false),
  RESPONSE_DATA(44, 2, 25, false),
  TRACK_1(45, 2, 76, false),
  RESERVED_46(46, 3, 999, false),
  NATIONAL_47(47, 3, 999, false),
  CVC(48, 3, 4, true),
  CURRENCY(49, 0, 3, true),
  SETTLEMENT_CURRENCY(50, 0, 3, false),
  BILLING_CURRENCY(51, 0, 3, false),
  PIN_BLOCK(52, 0, 8, false),
  SECURITY_CONTROL(53, 0, 16, true),
  ADDITIONAL_AMOUNTS(54, 3, 120, false),
  CHIP_DATA(55, 3, 999, false),
  RESERVED_56(56, 3, 999, false),
  NATIONAL_57(57, 3, 999, false),
  NATIONAL_58(58, 3, 999, false),
  /** Returned unchanged in the response. It holds the call id. */
  ECHO_DATA(59, 3, 18, true),
  PRIVATE_60(60, 3, 999, false),
  PRIVATE_61(61, 3, 999, false),
  TRANSACTION_ID(62, 3, 20, true),
  /** In a decline, it can hold the merchant advice code. */
  NETWORK_DATA(63, 3, 999, false),
  PRIMARY_MAC(64, 0, 8, false),
  SETTLEMENT_CODE(66, 0, 1, true),
  EXTENDED_PAYMENT_CODE(67, 0, 2, true),
  RECEIVER_COUNTRY(68, 0, 3, true),
  SETTLEMENT_COUNTRY(69, 0, 3, true),
  NETWORK_CODE(70, 0, 3, true),
  MESSAGE_NUMBER(71, 0, 4, true),
  LAST_MESSAGE_NUMBER(72, 0, 4, true),
  ACTION_DATE(73, 0, 6, true),
  CREDIT_COUNT(74, 0, 10, true),
  CREDIT_REVERSAL_COUNT(75, 0, 10, true),
  DEBIT_COUNT(76, 0, 10, true),
  DEBIT_REVERSAL_COUNT(77, 0, 10, true),
  TRANSFER_COUNT(78, 0, 10, true),
  TRANSFER_REVERSAL_COUNT(79, 0, 10, true),
  INQUIRY_COUNT(80, 0, 10, true),
  AUTHORIZATION_COUNT(81, 0, 10, true),
  CREDIT_PROCESSING_FEE(82, 0, 12, true),
  CREDIT_TRANSACTION_FEE(83, 0, 12, true),
  DEBIT_PROCESSING_FEE(84, 0, 12, true),
  DEBIT_TRANSACTION_FEE(85, 0, 12, true),
  CREDIT_AMOUNT(86, 0, 16, true),
  CREDIT_REVERSAL_AMOUNT(87, 0, 16, true),
  DEBIT_AMOUNT(88, 0, 16, true),
  DEBIT_REVERSAL_AMOUNT(89, 0, 16, true),
  /** The original's type (4), STAN (6) and transmission time (10), then 22 zeros. */
  ORIGINAL_DATA(90, 0, 42, true),
  FILE_UPDATE_CODE(91, 0, 1, false),
  FILE_SECURITY_CODE(92, 0, 2, false),
  RESPONSE_INDICATOR(93, 0, 5, false),
  SERVICE_INDICATOR(94, 0, 7, false),
  REPLACEMENT_AMOUNTS(95, 0, 42, false),
  MESSAGE_SECURITY_CODE(96, 0, 8, false),
  NET_SETTLEMENT_AMOUNT(97, 0, 17, false),
  PAYEE(98, 0, 25, false),
  SETTLEMENT_INSTITUTION_ID(99, 2, 11, true),
  RECEIVER_ID(100, 2, 11, true),
  FILE_NAME(101, 2, 17, false),
  FIRST_ACCOUNT_ID(102, 2, 28, false),
  SECOND_ACCOUNT_ID(103, 2, 28, false),
  DESCRIPTION(104, 3, 100, false),
  RESERVED_105(105, 3, 999, false),
  RESERVED_106(106, 3, 999, false),
  RESERVED_107(107, 3, 999, false),
  RESERVED_108(108, 3, 999, false),
  RESERVED_109(109, 3, 999, false),
  RESERVED_110(110, 3, 999, false),
  RESERVED_111(111, 3, 999, false),
  NATIONAL_112(112, 3, 999, false),
  NATIONAL_113(113, 3, 999, false),
  NATIONAL_114(114, 3, 999, false),
  NATIONAL_115(115, 3, 999, false),
  NATIONAL_116(116, 3, 999, false),
  NATIONAL_117(117, 3, 999, false),
  NATIONAL_118(118, 3, 999, false),
  NATIONAL_119(119, 3, 999, false),
  PRIVATE_120(120, 3, 999, false),
  PRIVATE_121(121, 3, 999, false),
  PRIVATE_122(122, 3, 999, false),
  PRIVATE_123(123, 3, 999, false),
  PRIVATE_124(124, 3, 999, false),
  PRIVATE_125(125, 3, 999, false),
  PRIVATE_126(126, 3, 999, false),
  /** A private extension for inquiries, reports and batches: the JSON protocol's document. */
  DOCUMENT(127, 7, 2_000_000, false),
  SECONDARY_MAC(128, 0, 8, false);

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
