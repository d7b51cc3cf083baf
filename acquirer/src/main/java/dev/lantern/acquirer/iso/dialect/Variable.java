package dev.lantern.acquirer.iso.dialect;

import java.util.List;

/** The values that a dialect can put into a field. {@link CallValues} supplies them. */
public enum Variable {
  CARD_NUMBER(Kind.DIGITS),
  CARD_BRAND(Kind.IDENTIFIER),
  EXPIRY_YEAR(Kind.DIGITS),
  EXPIRY_MONTH(Kind.DIGITS),
  CVC(Kind.IDENTIFIER),
  AMOUNT(Kind.DIGITS),
  REMAINING_AMOUNT(Kind.DIGITS),
  CURRENCY(Kind.DIGITS),
  CURRENCY_CODE(Kind.IDENTIFIER),
  REFERENCE(Kind.IDENTIFIER),
  STAN(Kind.DIGITS),
  DERIVED_TERMINAL_ID(Kind.IDENTIFIER),
  CALL_ID(Kind.DIGITS),
  CALL_STAN(Kind.DIGITS),
  TIME(Kind.TIME),
  LOCAL_TIME(Kind.TIME),
  ORIGINAL_TIME(Kind.TIME),
  ORIGINAL_LOCAL_TIME(Kind.TIME),
  KIND(Kind.IDENTIFIER, "sale", "authorization", "capture", "refund"),
  TRANSACTION_ID(Kind.IDENTIFIER),
  MERCHANT_ID(Kind.IDENTIFIER),
  TERMINAL_ID(Kind.IDENTIFIER),
  MERCHANT_CATEGORY(Kind.DIGITS),
  DESCRIPTOR(Kind.FREE_TEXT),
  MERCHANT_CITY(Kind.FREE_TEXT),
  MERCHANT_COUNTRY(Kind.IDENTIFIER),
  MERCHANT_POSTAL_CODE(Kind.FREE_TEXT),
  ENTRY_MODE(Kind.IDENTIFIER, "ecommerce", "mail_order", "stored"),
  CARD_USAGE(Kind.IDENTIFIER, "single", "first", "customer_initiated", "merchant_initiated"),
  NETWORK_TRANSACTION_ID(Kind.IDENTIFIER),
  ADDRESS_LINE(Kind.FREE_TEXT),
  POSTAL_CODE(Kind.FREE_TEXT),
  THREE_D_SECURE_VERSION(Kind.IDENTIFIER),
  THREE_D_SECURE_TRANSACTION_ID(Kind.IDENTIFIER),
  ECI(Kind.DIGITS),
  CRYPTOGRAM(Kind.IDENTIFIER),
  CRYPTOGRAM_HEX(Kind.IDENTIFIER),
  BATCH_ID(Kind.DIGITS),
  PART_ID(Kind.DIGITS),
  PART_COUNT(Kind.DIGITS),
  CURSOR(Kind.DIGITS),
  LIMIT(Kind.DIGITS),
  IGNORE_TOTALS(Kind.DIGITS),
  CHARGE_COUNT(Kind.DIGITS),
  CHARGE_AMOUNT(Kind.DIGITS),
  REFUND_COUNT(Kind.DIGITS),
  REFUND_AMOUNT(Kind.DIGITS),
  SETTLED(Kind.DIGITS),
  FEE(Kind.DIGITS),
  TRANSACTIONS(Kind.IDENTIFIER),
  TOTALS(Kind.IDENTIFIER),
  DOCUMENT(Kind.IDENTIFIER);

  /** Decides how a value is fitted to a width. */
  enum Kind {
    /** Gets leading zeros. */
    DIGITS,
    /** Gets trailing spaces. One that is too long fails its call. */
    IDENTIFIER,
    /** Gets trailing spaces, or is truncated. */
    FREE_TEXT,
    TIME
  }

  final Kind kind;

  /** The values that a table must translate; empty unless the variable is an enumeration. */
  @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
  final List<String> choices;

  Variable(Kind kind, String... choices) {
    this.kind = kind;
    this.choices = List.of(choices);
  }
}
