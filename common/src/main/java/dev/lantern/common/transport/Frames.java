package dev.lantern.common.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import dev.lantern.common.security.Erasure;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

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
    return output
        .writeInt(payload.length)
        .writeShort(loopIndex)
        .writeInt(typeId)
        .writeBytes(payload);
  }

  /** Encodes messages straight into a link's buffer. Belongs to one thread. */
  static final class Encoder {
    /** Protocol Buffers encodes much faster into an array than into a direct buffer. */
    private final byte[] frame = new byte[64 * 1024];

    private final ByteBuffer header = ByteBuffer.wrap(frame);

    void writeFrame(ByteBuf output, int loopIndex, int typeId, Message message) {
      int length = message.getSerializedSize();
      if (length > frame.length - HEADER_BYTES) {
        Frames.writeFrame(output, loopIndex, typeId, message.toByteArray());
        return;
      }
      try {
        message.writeTo(CodedOutputStream.newInstance(frame, HEADER_BYTES, length));
      } catch (IOException e) {
        throw new UncheckedIOException("The message exceeds its own length=" + length, e);
      }
      header.clear().putInt(length).putShort((short) loopIndex).putInt(typeId);
      output.writeBytes(frame, 0, HEADER_BYTES + length);
      // An edge's message holds a card number.
      Erasure.eraseBytes(frame, HEADER_BYTES, length);
    }
  }

  static ByteBuf encodeHello(Preamble preamble) {
    return writeFrame(
        Unpooled.buffer(), 0, HELLO_TYPE_ID, ByteBufUtil.getBytes(preamble.encodePreamble()));
  }

  static ByteBuf encodePing() {
    return writeFrame(Unpooled.buffer(HEADER_BYTES), 0, PING_TYPE_ID, new byte[0]);
  }

  /**
   * Splits a byte stream into frames, and copies only one that spans two reads. After an error it
   * discards all further input.
   */
  abstract static class Decoder extends ChannelInboundHandlerAdapter {
    private static final int LOOP_INDEX_OFFSET = Integer.BYTES;
    private static final int TYPE_ID_OFFSET = LOOP_INDEX_OFFSET + Short.BYTES;

    /** An incomplete header, or an incomplete frame with its header. */
    private @Nullable ByteBuffer partialInput;

    private boolean hasFailed;

    /** {@code bytes} is valid only during the call. */
    abstract void handleFrame(int loopIndex, int typeId, byte[] bytes, int offset, int length)
        throws IOException;

    @Override
    public final void channelRead(ChannelHandlerContext context, Object message) {
      byte[] bytes = ByteBufUtil.getBytes((ByteBuf) message);
      ReferenceCountUtil.release(message);
      decodeFrames(bytes, bytes.length);
    }

    /** Decodes the next {@code length} bytes of the stream. */
    final void decodeFrames(byte[] bytes, int length) {
      if (hasFailed) {
        return;
      }
      hasFailed = true;
      ByteBuffer input = ByteBuffer.wrap(bytes, 0, length);
      while (input.hasRemaining()) {
        if (partialInput != null) {
          extendPartialInput(partialInput, input);
        } else if (input.remaining() >= HEADER_BYTES && input.remaining() >= getFrameBytes(input)) {
          readFrame(input);
        } else {
          partialInput = ByteBuffer.allocate(HEADER_BYTES);
        }
      }
      hasFailed = false;
    }

    private void extendPartialInput(ByteBuffer partial, ByteBuffer input) {
      int count = Math.min(partial.remaining(), input.remaining());
      partial.put(input.slice(input.position(), count));
      input.position(input.position() + count);
      if (partial.hasRemaining()) {
        return;
      }
      int frameBytes = getFrameBytes(partial.flip());
      if (frameBytes > partial.capacity()) {
        // Doubling keeps the memory in proportion to what has arrived.
        int capacity = Math.max(DirectSslHandler.MAX_DIRECT_BYTES, 2 * partial.capacity());
        partialInput = ByteBuffer.allocate(Math.min(frameBytes, capacity)).put(partial);
      } else {
        partialInput = null;
        readFrame(partial);
      }
    }

    private void readFrame(ByteBuffer input) {
      int start = input.position();
      int length = input.getInt(start);
      input.position(start + HEADER_BYTES + length);
      try {
        handleFrame(
            input.getChar(start + LOOP_INDEX_OFFSET),
            input.getInt(start + TYPE_ID_OFFSET),
            input.array(),
            input.arrayOffset() + start + HEADER_BYTES,
            length);
      } catch (IOException e) {
        throw new DecoderException(e);
      }
    }

    private static int getFrameBytes(ByteBuffer input) {
      long length = Integer.toUnsignedLong(input.getInt(input.position()));
      if (length > MAX_PAYLOAD_BYTES) {
        throw new CorruptedFrameException(
            "Frame length=" + length + " exceeds " + MAX_PAYLOAD_BYTES + " bytes");
      }
      return HEADER_BYTES + (int) length;
    }
  }
}
