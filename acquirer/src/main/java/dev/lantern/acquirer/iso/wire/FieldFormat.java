package dev.lantern.acquirer.iso.wire;

import java.nio.ByteBuffer;

/**
 * The layout of one data element. A field has no delimiter, so each one must be known to read those
 * that follow it.
 *
 * @param maxLength in characters, or in bytes for binary content
 * @param prefixDigitCount the decimal digits of the length prefix; 0 for a fixed length
 */
public record FieldFormat(
    int number,
    Content content,
    int maxLength,
    int prefixDigitCount,
    Encoding encoding,
    Encoding prefixEncoding) {

  /** What a field holds. A message has binary content as hexadecimal digits. */
  public enum Content {
    DIGITS,
    TEXT,
    BINARY
  }

  public FieldFormat {
    boolean isValidEncoding =
        encoding.isText()
            || content == (encoding == Encoding.BINARY ? Content.BINARY : Content.DIGITS);
    if (!isValidEncoding) {
      throw new IllegalArgumentException("bcd is only for the format n, and binary only for b");
    }
    int prefixLimit = prefixEncoding.getMaxNumber(prefixEncoding.getByteCount(prefixDigitCount));
    if (maxLength < 1 || (prefixDigitCount > 0 && maxLength > prefixLimit)) {
      throw new IllegalArgumentException(
          "length=" + maxLength + " is 0 or exceeds its prefix, which has one dot for each digit");
    }
  }

  /** Returns the most characters that a value can have. */
  public int getMaxValueLength() {
    return content == Content.BINARY ? 2 * maxLength : maxLength;
  }

  /** Pads text with spaces, and anything else with leading zeros, if the length is fixed. */
  public String padValue(String value) {
    int missingCount = getMaxValueLength() - value.length();
    if (prefixDigitCount > 0 || missingCount <= 0) {
      return value;
    }
    return content == Content.TEXT
        ? value + " ".repeat(missingCount)
        : "0".repeat(missingCount) + value;
  }

  /** The message never quotes {@code value}, which can be a card number. */
  void checkValue(String value) {
    int length = value.length();
    if (length > getMaxValueLength()
        || length < (prefixDigitCount == 0 ? getMaxValueLength() : 1)
        || (content == Content.BINARY && length % 2 != 0)) {
      throw new IllegalArgumentException("ISO field=" + number + " has invalid length=" + length);
    }
    char lowest = content == Content.TEXT ? ' ' : '0';
    char highest = content == Content.TEXT ? '~' : content == Content.DIGITS ? '9' : 'f';
    for (int index = 0; index < length; index++) {
      char character = value.charAt(index);
      if (character < lowest || character > highest) {
        throw new IllegalArgumentException(
            "ISO field=" + number + " has an invalid character at index=" + index);
      }
    }
  }

  /** Returns the size of a value of {@code length} characters, with its prefix. */
  int getByteCount(int length) {
    return prefixEncoding.getByteCount(prefixDigitCount) + encoding.getByteCount(length);
  }

  void writeValue(ByteBuffer buffer, String value) {
    if (prefixDigitCount > 0) {
      int length = content == Content.BINARY ? value.length() / 2 : value.length();
      prefixEncoding.writeNumber(buffer, prefixEncoding.getByteCount(prefixDigitCount), length);
    }
    encoding.writeString(buffer, value);
  }

  String readValue(ByteBuffer buffer) {
    int length =
        prefixDigitCount == 0
            ? maxLength
            : prefixEncoding.readNumber(buffer, prefixEncoding.getByteCount(prefixDigitCount));
    return encoding.readString(buffer, content == Content.BINARY ? 2 * length : length);
  }
}
