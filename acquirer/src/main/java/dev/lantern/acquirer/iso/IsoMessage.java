package dev.lantern.acquirer.iso;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An ISO 8583 message. Malformed input throws {@link IllegalArgumentException}.
 *
 * <pre>
 * length (4, binary) | type (4 digits) | primary bitmap (8) | secondary bitmap (0 or 8) | fields
 * </pre>
 */
@SuppressWarnings("EnumOrdinal") // Iterating an EnumMap was most of the cost of encoding.
public final class IsoMessage {
  private static final IsoField[] FIELDS = IsoField.values();
  private static final int TYPE_DIGITS = 4;
  private static final int MAX_FRAME_BYTES = IsoField.DOCUMENT.maxLength + 1024;

  /** Field 1, the highest bit of the primary bitmap, announces the secondary bitmap. */
  private static final long FIRST_BIT = Long.MIN_VALUE;

  private final int type;
  private final @Nullable String[] valuesByOrdinal = new String[FIELDS.length];

  /** Creates a message without fields; {@code type} is 200 for the indicator 0200. */
  public IsoMessage(int type) {
    this.type = type;
  }

  /** Returns a decoder that splits a byte stream into the frames that {@link #decode} takes. */
  public static LengthFieldBasedFrameDecoder createFrameDecoder() {
    return new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES);
  }

  /** Parses one frame without its length. */
  public static IsoMessage decode(ByteBuf frame) {
    IsoMessage message = new IsoMessage(readDigits(frame, TYPE_DIGITS));
    long primaryBitmap = requireBytes(frame, Long.BYTES).readLong();
    long secondaryBitmap =
        (primaryBitmap & FIRST_BIT) == 0 ? 0 : requireBytes(frame, Long.BYTES).readLong();
    message.readFields(frame, primaryBitmap & ~FIRST_BIT, 1);
    message.readFields(frame, secondaryBitmap, 1 + Long.SIZE);
    if (frame.isReadable()) {
      throw new IllegalArgumentException(
          "ISO message has " + frame.readableBytes() + " bytes after its last field");
    }
    return message;
  }

  /** Returns the frame, with its length. */
  public byte[] encode() {
    long primaryBitmap = 0;
    long secondaryBitmap = 0;
    int length = TYPE_DIGITS + Long.BYTES;
    for (int ordinal = 0; ordinal < FIELDS.length; ordinal++) {
      if (!(valuesByOrdinal[ordinal] instanceof String value)) {
        continue;
      }
      IsoField field = FIELDS[ordinal];
      long bit = FIRST_BIT >>> ((field.number - 1) % Long.SIZE);
      if (field.number <= Long.SIZE) {
        primaryBitmap |= bit;
      } else {
        primaryBitmap |= FIRST_BIT;
        secondaryBitmap |= bit;
      }
      length += field.prefixLength + value.length();
    }
    length += secondaryBitmap == 0 ? 0 : Long.BYTES;
    byte[] frame = new byte[Integer.BYTES + length];
    int offset = writeDigits(frame, Integer.BYTES, type, TYPE_DIGITS);
    ByteBuffer header =
        ByteBuffer.wrap(frame).putInt(length).position(offset).putLong(primaryBitmap);
    if (secondaryBitmap != 0) {
      header.putLong(secondaryBitmap);
    }
    writeFields(frame, header.position());
    return frame;
  }

  public int getType() {
    return type;
  }

  public IsoMessage setField(IsoField field, String value) {
    field.checkValue(value);
    valuesByOrdinal[field.ordinal()] = value;
    return this;
  }

  /** Sets a numeric field, with leading zeros if its length is fixed. */
  public IsoMessage setNumber(IsoField field, long value) {
    if (field == IsoField.TRANSACTION_ID) {
      return setField(field, Long.toUnsignedString(value));
    }
    return setField(field, formatDigits(value, field.prefixLength == 0 ? field.maxLength : 1));
  }

  /** Checks the value only now, so that a field that nobody reads may hold any bytes. */
  public @Nullable String findField(IsoField field) {
    String value = valuesByOrdinal[field.ordinal()];
    if (value != null) {
      field.checkValue(value);
    }
    return value;
  }

  /** Returns the value of {@code field}, which may hold any bytes, or an empty string. */
  String getUncheckedField(IsoField field) {
    return Objects.requireNonNullElse(valuesByOrdinal[field.ordinal()], "");
  }

  public String getField(IsoField field) {
    String value = findField(field);
    if (value == null) {
      throw new IllegalArgumentException("ISO type=" + type + " lacks field=" + field.number);
    }
    return value;
  }

  public long getNumber(IsoField field) {
    return Long.parseUnsignedLong(getField(field));
  }

  /** Pads {@code value} with leading zeros to at least {@code length} digits. */
  public static String formatDigits(long value, int length) {
    String digits = Long.toString(value);
    return digits.length() >= length ? digits : "0".repeat(length - digits.length()) + digits;
  }

  private void writeFields(byte[] frame, int startOffset) {
    int offset = startOffset;
    for (int ordinal = 0; ordinal < FIELDS.length; ordinal++) {
      if (valuesByOrdinal[ordinal] instanceof String value) {
        offset = writeDigits(frame, offset, value.length(), FIELDS[ordinal].prefixLength);
        for (int index = 0; index < value.length(); index++) {
          frame[offset++] = (byte) value.charAt(index);
        }
      }
    }
  }

  /** Writes the last {@code digitCount} digits of {@code value}, and returns the next offset. */
  private static int writeDigits(byte[] frame, int offset, int value, int digitCount) {
    int rest = value;
    for (int index = offset + digitCount - 1; index >= offset; index--) {
      frame[index] = (byte) ('0' + rest % 10);
      rest /= 10;
    }
    return offset + digitCount;
  }

  private void readFields(ByteBuf frame, long bitmap, int firstNumber) {
    long remainingBits = bitmap;
    while (remainingBits != 0) {
      int offset = Long.numberOfLeadingZeros(remainingBits);
      remainingBits &= ~(FIRST_BIT >>> offset);
      IsoField field = IsoField.ofNumber(firstNumber + offset);
      int length =
          field.prefixLength == 0 ? field.maxLength : readDigits(frame, field.prefixLength);
      valuesByOrdinal[field.ordinal()] = requireBytes(frame, length).readString(length, ISO_8859_1);
    }
  }

  private static int readDigits(ByteBuf frame, int digitCount) {
    requireBytes(frame, digitCount);
    int value = 0;
    for (int index = 0; index < digitCount; index++) {
      int digit = frame.readByte() - '0';
      if (digit < 0 || digit > 9) {
        throw new IllegalArgumentException(
            "ISO message has no digit at offset=" + (frame.readerIndex() - 1));
      }
      value = 10 * value + digit;
    }
    return value;
  }

  private static ByteBuf requireBytes(ByteBuf frame, int length) {
    if (!frame.isReadable(length)) {
      throw new IllegalArgumentException(
          "ISO message ends within length=" + length + " at offset=" + frame.readerIndex());
    }
    return frame;
  }
}
