package dev.lantern.common.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;

/**
 * The framing inside TLS: payload length, destination loop, message type id, payload. Integers are
 * big-endian.
 */
final class Frames {
  static final int HEADER_BYTES = 2 * Integer.BYTES + Short.BYTES;
  static final int MAX_PAYLOAD_BYTES = 32 << 20;

  /** The type of the first frame, whose payload is the {@link Preamble}. */
  static final int HELLO_TYPE_ID = 1;

  /** The type of an empty frame that the receiver answers with one byte. */
  static final int PING_TYPE_ID = 2;

  private Frames() {}

  static ByteBuf writeFrame(ByteBuf output, int loopIndex, int typeId, byte[] payload) {
    return writeHeader(output, payload.length, loopIndex, typeId).writeBytes(payload);
  }

  /** Encodes messages straight into a link's buffer. Belongs to one thread. */
  static final class Encoder {
    /** Protocol Buffers encodes much faster into an array than into a direct buffer. */
    private final byte[] payload = new byte[64 * 1024];

    void writeFrame(ByteBuf output, int loopIndex, int typeId, Message message) {
      int length = message.getSerializedSize();
      if (length > payload.length) {
        Frames.writeFrame(output, loopIndex, typeId, message.toByteArray());
        return;
      }
      try {
        message.writeTo(CodedOutputStream.newInstance(payload, 0, length));
      } catch (IOException e) {
        throw new UncheckedIOException("The message exceeds its own length=" + length, e);
      }
      writeHeader(output, length, loopIndex, typeId).writeBytes(payload, 0, length);
      // An edge's message holds a card number.
      Arrays.fill(payload, 0, length, (byte) 0);
    }
  }

  private static ByteBuf writeHeader(ByteBuf output, int length, int loopIndex, int typeId) {
    return output.writeInt(length).writeShort(loopIndex).writeInt(typeId);
  }

  static ByteBuf encodeHello(Preamble preamble) {
    return writeFrame(
        Unpooled.buffer(), 0, HELLO_TYPE_ID, ByteBufUtil.getBytes(preamble.encodePreamble()));
  }

  static ByteBuf encodePing() {
    return writeFrame(Unpooled.buffer(HEADER_BYTES), 0, PING_TYPE_ID, new byte[0]);
  }

  /** Splits a byte stream into frames. After an error it discards all further input. */
  abstract static class Decoder extends ByteToMessageDecoder {
    private boolean hasFailed;

    abstract void handleFrame(
        ChannelHandlerContext context, int loopIndex, int typeId, byte[] payload) throws Exception;

    @Override
    protected final void decode(ChannelHandlerContext context, ByteBuf input, List<Object> unused)
        throws Exception {
      if (hasFailed) {
        input.skipBytes(input.readableBytes());
        return;
      }
      hasFailed = true;
      while (hasCompleteFrame(input)) {
        byte[] payload = new byte[input.readInt()];
        int loopIndex = input.readUnsignedShort();
        int typeId = input.readInt();
        input.readBytes(payload);
        handleFrame(context, loopIndex, typeId, payload);
      }
      hasFailed = false;
    }

    private static boolean hasCompleteFrame(ByteBuf input) {
      if (input.readableBytes() < HEADER_BYTES) {
        return false;
      }
      long length = input.getUnsignedInt(input.readerIndex());
      if (length > MAX_PAYLOAD_BYTES) {
        throw new CorruptedFrameException(
            "Frame length=" + length + " exceeds " + MAX_PAYLOAD_BYTES + " bytes");
      }
      return input.readableBytes() >= HEADER_BYTES + length;
    }
  }
}
