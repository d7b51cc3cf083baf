package dev.lantern.acquirer.iso.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledHeapByteBuf;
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
public final class WireFormat {
  private static final int TYPE_DIGIT_COUNT = 4;
  private static final int INITIAL_FRAME_BYTES = 192;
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
    ByteBuf frame =
        new UnpooledHeapByteBuf(
            UnpooledByteBufAllocator.DEFAULT, INITIAL_FRAME_BYTES, Integer.MAX_VALUE);
    framing.startFrame(frame);
    typeEncoding.writeNumber(frame, typeEncoding.getByteCount(TYPE_DIGIT_COUNT), message.getType());
    if (secondaryBitmap == 0) {
      writeBitmap(frame, primaryBitmap | macBit);
    } else {
      writeBitmap(frame, primaryBitmap);
      writeBitmap(frame, secondaryBitmap | macBit);
    }
    writeFields(frame, message, message.getPrimaryBitmap(), 1);
    writeFields(frame, message, secondaryBitmap, 1 + Long.SIZE);
    if (keys != null) {
      FieldFormat field = getMacField(message);
      int start = framing.getPrefixByteCount();
      byte[] content = ByteBufUtil.getBytes(frame, start, frame.writerIndex() - start);
      field.writeValue(frame, keys.computeMac(content, field.getMaxValueLength()));
    }
    framing.finishFrame(frame);
    return frame;
  }

  /** Parses one message, as the frame decoder delivers it. */
  public IsoMessage decodeMessage(ByteBuf buffer) {
    int type = typeEncoding.readNumber(buffer, typeEncoding.getByteCount(TYPE_DIGIT_COUNT));
    IsoMessage message = new IsoMessage(this, type);
    long primaryBitmap = readBitmap(buffer);
    long secondaryBitmap = (primaryBitmap & FIRST_BIT) == 0 ? 0 : readBitmap(buffer);
    readFields(buffer, message, primaryBitmap & ~FIRST_BIT, 1);
    readFields(buffer, message, secondaryBitmap, 1 + Long.SIZE);
    if (buffer.isReadable()) {
      throw new IllegalArgumentException(
          "ISO message has " + buffer.readableBytes() + " bytes after its last field");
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

  private void writeBitmap(ByteBuf frame, long bitmap) {
    if (bitmapEncoding.isText()) {
      bitmapEncoding.writeString(frame, HEX.toHexDigits(bitmap));
    } else {
      frame.writeLong(bitmap);
    }
  }

  private long readBitmap(ByteBuf buffer) {
    return bitmapEncoding.isText()
        ? HexFormat.fromHexDigitsToLong(bitmapEncoding.readString(buffer, 2 * Long.BYTES))
        : Encoding.requireBytes(buffer, Long.BYTES).readLong();
  }

  private void writeFields(ByteBuf frame, IsoMessage message, long bitmap, int firstNumber) {
    for (long bits = bitmap; bits != 0; bits ^= Long.highestOneBit(bits)) {
      int number = firstNumber + Long.numberOfLeadingZeros(bits);
      getField(number).writeValue(frame, message.getUncheckedField(number));
    }
  }

  private void readFields(ByteBuf buffer, IsoMessage message, long bitmap, int firstNumber) {
    for (long bits = bitmap; bits != 0; bits ^= Long.highestOneBit(bits)) {
      int number = firstNumber + Long.numberOfLeadingZeros(bits);
      message.putValue(number, getField(number).readValue(buffer));
    }
  }
}
