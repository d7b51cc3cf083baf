package dev.lantern.acquirer.iso.wire;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An ISO 8583 message. An invalid value throws {@link IllegalArgumentException}. */
public final class IsoMessage {
  public static final int MAX_FIELD_NUMBER = 128;

  private final WireFormat format;
  private final int type;
  private final @Nullable String[] valuesByNumber = new String[MAX_FIELD_NUMBER + 1];

  /** Bit 63 stands for field 1 or 65, and bit 0 for field 64 or 128. */
  private long primaryBitmap;

  private long secondaryBitmap;

  /** Creates a message without fields; {@code type} is 200 for the indicator 0200. */
  public IsoMessage(WireFormat format, int type) {
    this.format = format;
    this.type = type;
  }

  /** Returns the type of the response to {@code requestType}: 0430 for both 0420 and 0421. */
  public static int getResponseType(int requestType) {
    return requestType / 10 * 10 + 10;
  }

  public int getType() {
    return type;
  }

  /** Sets a field, padded if its length is fixed. */
  public IsoMessage setField(int number, String value) {
    FieldFormat field = format.getField(number);
    String paddedValue = field.padValue(value);
    field.checkValue(paddedValue);
    putValue(number, paddedValue);
    return this;
  }

  /** Sets a field to {@code value}, which has 64 bits without a sign. */
  public IsoMessage setNumber(int number, long value) {
    return setField(number, Long.toUnsignedString(value));
  }

  /** Takes over a field of {@code source} as it was received, if it is present. */
  public IsoMessage copyField(int number, IsoMessage source) {
    if (source.valuesByNumber[number] instanceof String value) {
      putValue(number, value);
    }
    return this;
  }

  /** Checks the value only now, so that a field that nobody reads may hold any bytes. */
  public @Nullable String findField(int number) {
    String value = valuesByNumber[number];
    if (value != null) {
      format.getField(number).checkValue(value);
    }
    return value;
  }

  /** Returns the value of a field, which may hold any bytes, or an empty string. */
  public String getUncheckedField(int number) {
    return Objects.requireNonNullElse(valuesByNumber[number], "");
  }

  public String getField(int number) {
    String value = findField(number);
    if (value == null) {
      throw new IllegalArgumentException("ISO type=" + type + " lacks field=" + number);
    }
    return value;
  }

  public long getNumber(int number) {
    return Long.parseUnsignedLong(getField(number));
  }

  void putValue(int number, String value) {
    valuesByNumber[number] = value;
    long bit = Long.MIN_VALUE >>> ((number - 1) % Long.SIZE);
    if (number <= Long.SIZE) {
      primaryBitmap |= bit;
    } else {
      secondaryBitmap |= bit;
    }
  }

  long getPrimaryBitmap() {
    return primaryBitmap;
  }

  long getSecondaryBitmap() {
    return secondaryBitmap;
  }
}
