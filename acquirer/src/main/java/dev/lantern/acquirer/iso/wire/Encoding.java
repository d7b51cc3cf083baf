package dev.lantern.acquirer.iso.wire;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.nio.charset.Charset;
import java.util.HexFormat;

/** How characters and numbers become bytes. Malformed input throws IllegalArgumentException. */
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
  public int getMaxNumber(int byteCount) {
    double limit = Math.pow(this == BINARY ? 256 : isText() ? 10 : 100, byteCount);
    return (int) Math.min(limit - 1, Integer.MAX_VALUE);
  }

  void writeString(ByteBuf buffer, String value) {
    String padding = value.length() % 2 == 0 ? "" : this == BCD_LEFT ? "F" : "0";
    switch (this) {
      case ASCII -> buffer.writeCharSequence(value, ISO_8859_1);
      case EBCDIC -> buffer.writeBytes(value.getBytes(CODE_PAGE));
      case BCD_LEFT -> buffer.writeBytes(HEX.parseHex(value + padding));
      case BCD, BINARY -> buffer.writeBytes(HEX.parseHex(padding + value));
    }
  }

  String readString(ByteBuf buffer, int length) {
    int byteCount = getByteCount(length);
    requireBytes(buffer, byteCount);
    if (isText()) {
      return buffer.readString(length, this == ASCII ? ISO_8859_1 : CODE_PAGE);
    }
    String digits = HEX.formatHex(ByteBufUtil.getBytes(buffer, buffer.readerIndex(), byteCount));
    buffer.skipBytes(byteCount);
    return this == BCD_LEFT ? digits.substring(0, length) : digits.substring(length % 2);
  }

  /** Overwrites {@code byteCount} bytes at {@code index} with {@code value}, which must fit. */
  void setNumber(ByteBuf buffer, int index, int byteCount, int value) {
    int rest = value;
    for (int offset = byteCount - 1; offset >= 0; offset--) {
      int digit = rest % getRadix();
      rest /= getRadix();
      buffer.setByte(
          index + offset,
          isText() ? getZero() + digit : this == BINARY ? digit : digit / 10 * 16 + digit % 10);
    }
  }

  void writeNumber(ByteBuf buffer, int byteCount, int value) {
    int index = buffer.ensureWritable(byteCount).writerIndex();
    setNumber(buffer.writerIndex(index + byteCount), index, byteCount, value);
  }

  long getNumber(ByteBuf buffer, int index, int byteCount) {
    long value = 0;
    for (int offset = 0; offset < byteCount; offset++) {
      int digit = decodeDigit(buffer.getUnsignedByte(index + offset));
      if (digit < 0 || digit >= getRadix()) {
        throw new IllegalArgumentException(
            "ISO message has no digit at offset=" + (index + offset));
      }
      value = value * getRadix() + digit;
    }
    return value;
  }

  int readNumber(ByteBuf buffer, int byteCount) {
    int index = requireBytes(buffer, byteCount).readerIndex();
    return (int) Math.min(getNumber(buffer.skipBytes(byteCount), index, byteCount), 1 << 29);
  }

  static ByteBuf requireBytes(ByteBuf buffer, int byteCount) {
    if (!buffer.isReadable(byteCount)) {
      throw new IllegalArgumentException(
          "ISO message ends within length=" + byteCount + " at offset=" + buffer.readerIndex());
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
