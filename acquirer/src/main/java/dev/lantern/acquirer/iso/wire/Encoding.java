package dev.lantern.acquirer.iso.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.HexFormat;

/** How characters and numbers become bytes. Malformed input throws IllegalArgumentException. */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is a whole array of this package.
public enum Encoding {
  ASCII,
  /** Code page 037. */
  EBCDIC,
  /** Two digits a byte, after a zero if their number is odd. */
  BCD,
  /** Two digits a byte, followed by a hexadecimal F if their number is odd. */
  BCD_LEFT,
  /** A number in big-endian order, or the bytes that a hexadecimal string denotes. */
  BINARY;

  /** Above every valid length, and small enough to be doubled. */
  private static final int MAX_READ_NUMBER = 1 << 29;

  private static final Charset CODE_PAGE = Charset.forName("IBM037");
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  public boolean isText() {
    return this == ASCII || this == EBCDIC;
  }

  /** Returns the size of {@code length} characters, which are hexadecimal digits unless text. */
  int getByteCount(int length) {
    return isText() ? length : (length + 1) / 2;
  }

  /** Returns the largest number that fits in {@code byteCount} bytes, up to 2^31 - 1. */
  int getMaxNumber(int byteCount) {
    return (int) Math.min(Math.powExact((long) getRadix(), byteCount) - 1, Integer.MAX_VALUE);
  }

  @SuppressWarnings("deprecation") // It copies Latin-1 characters without an array of its own.
  void writeString(ByteBuffer buffer, String value) {
    if (this == ASCII) {
      value.getBytes(0, value.length(), buffer.array(), buffer.position());
      buffer.position(buffer.position() + value.length());
    } else if (this == EBCDIC) {
      buffer.put(value.getBytes(CODE_PAGE));
    } else if (value.length() % 2 == 0) {
      buffer.put(HEX.parseHex(value));
    } else {
      buffer.put(HEX.parseHex(this == BCD_LEFT ? value + "F" : "0" + value));
    }
  }

  String readString(ByteBuffer buffer, int length) {
    int byteCount = getByteCount(length);
    int start = requireBytes(buffer, byteCount).position();
    buffer.position(start + byteCount);
    if (isText()) {
      return new String(buffer.array(), start, length, this == ASCII ? ISO_8859_1 : CODE_PAGE);
    }
    String digits = HEX.formatHex(buffer.array(), start, start + byteCount);
    return this == BCD_LEFT ? digits.substring(0, length) : digits.substring(length % 2);
  }

  /** Writes {@code value}, which must fit in {@code byteCount} bytes. */
  void writeNumber(ByteBuffer buffer, int byteCount, int value) {
    int start = buffer.position();
    int rest = value;
    for (int index = start + byteCount - 1; index >= start; index--) {
      // The divisors are constants, so that they compile to multiplications.
      if (isText()) {
        buffer.put(index, (byte) (getZero() + rest % 10));
        rest /= 10;
      } else if (this == BINARY) {
        buffer.put(index, (byte) rest);
        rest >>>= Byte.SIZE;
      } else {
        buffer.put(index, (byte) (rest / 10 % 10 * 16 + rest % 10));
        rest /= 100;
      }
    }
    buffer.position(start + byteCount);
  }

  /** Reads a number, and returns {@link #MAX_READ_NUMBER} for any larger one. */
  int readNumber(ByteBuffer buffer, int byteCount) {
    requireBytes(buffer, byteCount);
    long value = 0;
    for (int index = 0; index < byteCount; index++) {
      int digit = decodeDigit(Byte.toUnsignedInt(buffer.get()));
      if (digit < 0 || digit >= getRadix()) {
        throw new IllegalArgumentException(
            "ISO message has no digit at offset=" + (buffer.position() - 1));
      }
      value = value * getRadix() + digit;
    }
    return (int) Math.min(value, MAX_READ_NUMBER);
  }

  static ByteBuffer requireBytes(ByteBuffer buffer, int byteCount) {
    if (buffer.remaining() < byteCount) {
      throw new IllegalArgumentException(
          "ISO message ends within length=" + byteCount + " at offset=" + buffer.position());
    }
    return buffer;
  }

  private int decodeDigit(int unsignedByte) {
    return switch (this) {
      case ASCII, EBCDIC -> unsignedByte - getZero();
      case BCD, BCD_LEFT -> unsignedByte % 16 > 9 ? -1 : unsignedByte / 16 * 10 + unsignedByte % 16;
      case BINARY -> unsignedByte;
    };
  }

  private int getRadix() {
    return isText() ? 10 : this == BINARY ? 256 : 100;
  }

  private int getZero() {
    return this == EBCDIC ? 0xf0 : '0';
  }
}
