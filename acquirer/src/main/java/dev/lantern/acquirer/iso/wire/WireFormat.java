package dev.lantern.acquirer.iso.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Encodes and decodes one host's messages. Malformed input throws {@link IllegalArgumentException}.
 *
 * <pre>
 * length | header | type (4 digits) | primary bitmap | secondary bitmap, if needed | fields
 * </pre>
 *
 * <p>A MAC is the last field, 64 or 128. It covers everything from the type up to itself.
 */
@SuppressWarnings("ByteBufferBackingArray") // Each buffer is a whole array of this package.
public final class WireFormat {
  private static final int TYPE_DIGIT_COUNT = 4;
  private static final HexFormat HEX = HexFormat.of().withUpperCase();

  /** Field 1, the highest bit of the primary bitmap, announces the secondary bitmap. */
  private static final long FIRST_BIT = Long.MIN_VALUE;

  private final Framing framing;
  private final Encoding typeEncoding;
  private final Encoding bitmapEncoding;
  private final @Nullable FieldFormat[] fields = new FieldFormat[IsoMessage.MAX_FIELD_NUMBER + 1];

  public WireFormat(
      Framing framing,
      Encoding typeEncoding,
      Encoding bitmapEncoding,
      Collection<FieldFormat> fieldFormats) {
    this.framing = framing;
    this.typeEncoding = typeEncoding;
    this.bitmapEncoding = bitmapEncoding;
    fieldFormats.forEach(field -> fields[field.number()] = field);
  }

  public Framing getFraming() {
    return framing;
  }

  public FieldFormat getField(int number) {
    FieldFormat field = number > 0 && number < fields.length ? fields[number] : null;
    if (field == null) {
      throw new IllegalArgumentException("ISO field=" + number + " has no format");
    }
    return field;
  }

  /** Returns the frame of {@code message}, with its length. */
  public ByteBuf encodeFrame(IsoMessage message) {
    return encodeFrame(message, null);
  }

  /** Like {@link #encodeFrame(IsoMessage)}, and appends a MAC unless {@code keys} is null. */
  public ByteBuf encodeFrame(IsoMessage message, @Nullable MacKeys keys) {
    long secondaryBitmap = message.getSecondaryBitmap();
    long primaryBitmap = message.getPrimaryBitmap() | (secondaryBitmap == 0 ? 0 : FIRST_BIT);
    long macBit = keys == null ? 0 : 1;
    FieldFormat macField = keys == null ? null : getMacField(message);
    ByteBuffer frame =
        framing.allocateFrame(
            typeEncoding.getByteCount(TYPE_DIGIT_COUNT)
                + bitmapEncoding.getByteCount(2 * Long.BYTES) * (secondaryBitmap == 0 ? 1 : 2)
                + countFieldBytes(message, message.getPrimaryBitmap(), 1)
                + countFieldBytes(message, secondaryBitmap, 1 + Long.SIZE)
                + (macField == null ? 0 : macField.getByteCount(macField.getMaxValueLength())));
    typeEncoding.writeNumber(frame, typeEncoding.getByteCount(TYPE_DIGIT_COUNT), message.getType());
    if (secondaryBitmap == 0) {
      writeBitmap(frame, primaryBitmap | macBit);
    } else {
      writeBitmap(frame, primaryBitmap);
      writeBitmap(frame, secondaryBitmap | macBit);
    }
    writeFields(frame, message, message.getPrimaryBitmap(), 1);
    writeFields(frame, message, secondaryBitmap, 1 + Long.SIZE);
    if (keys != null && macField != null) {
      byte[] content =
          Arrays.copyOfRange(frame.array(), framing.getPrefixByteCount(), frame.position());
      macField.writeValue(frame, keys.computeMac(content, macField.getMaxValueLength()));
    }
    return Unpooled.wrappedBuffer(frame.array());
  }

  /** Parses one message, as the frame decoder delivers it, and leaves {@code bytes} unread. */
  public IsoMessage decodeMessage(ByteBuf bytes) {
    ByteBuffer buffer = ByteBuffer.wrap(ByteBufUtil.getBytes(bytes));
    int type = typeEncoding.readNumber(buffer, typeEncoding.getByteCount(TYPE_DIGIT_COUNT));
    IsoMessage message = new IsoMessage(this, type);
    long primaryBitmap = readBitmap(buffer);
    long secondaryBitmap = (primaryBitmap & FIRST_BIT) == 0 ? 0 : readBitmap(buffer);
    readFields(buffer, message, primaryBitmap & ~FIRST_BIT, 1);
    readFields(buffer, message, secondaryBitmap, 1 + Long.SIZE);
    if (buffer.hasRemaining()) {
      throw new IllegalArgumentException(
          "ISO message has " + buffer.remaining() + " bytes after its last field");
    }
    return message;
  }

  /** Throws unless {@code message}, which was decoded from {@code bytes}, has a valid MAC. */
  public void verifyMac(IsoMessage message, ByteBuf bytes, MacKeys keys) {
    FieldFormat field = getMacField(message);
    String mac = message.getField(field.number());
    int contentLength = bytes.readableBytes() - field.encoding().getByteCount(mac.length());
    if (!keys.isValidMac(ByteBufUtil.getBytes(bytes, bytes.readerIndex(), contentLength), mac)) {
      throw new IllegalArgumentException("ISO type=" + message.getType() + " has a wrong MAC");
    }
  }

  private FieldFormat getMacField(IsoMessage message) {
    return getField(message.getSecondaryBitmap() == 0 ? Long.SIZE : IsoMessage.MAX_FIELD_NUMBER);
  }

  private void writeBitmap(ByteBuffer frame, long bitmap) {
    if (bitmapEncoding.isText()) {
      bitmapEncoding.writeString(frame, HEX.toHexDigits(bitmap));
    } else {
      frame.putLong(bitmap);
    }
  }

  private long readBitmap(ByteBuffer buffer) {
    return bitmapEncoding.isText()
        ? HexFormat.fromHexDigitsToLong(bitmapEncoding.readString(buffer, 2 * Long.BYTES))
        : Encoding.requireBytes(buffer, Long.BYTES).getLong();
  }

  private int countFieldBytes(IsoMessage message, long bitmap, int firstNumber) {
    int byteCount = 0;
    for (long bits = bitmap; bits != 0; bits ^= Long.highestOneBit(bits)) {
      int number = firstNumber + Long.numberOfLeadingZeros(bits);
      byteCount += getField(number).getByteCount(message.getUncheckedField(number).length());
    }
    return byteCount;
  }

  private void writeFields(ByteBuffer frame, IsoMessage message, long bitmap, int firstNumber) {
    for (long bits = bitmap; bits != 0; bits ^= Long.highestOneBit(bits)) {
      int number = firstNumber + Long.numberOfLeadingZeros(bits);
      getField(number).writeValue(frame, message.getUncheckedField(number));
    }
  }

  private void readFields(ByteBuffer buffer, IsoMessage message, long bitmap, int firstNumber) {
    for (long bits = bitmap; bits != 0; bits ^= Long.highestOneBit(bits)) {
      int number = firstNumber + Long.numberOfLeadingZeros(bits);
      message.putValue(number, getField(number).readValue(buffer));
    }
  }
}
