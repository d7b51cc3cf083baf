package dev.lantern.acquirer.iso.wire;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * What precedes each message on a connection: its length, and then a header such as a TPDU.
 *
 * @param header sent as it is. That of a received message has the same size, and is skipped
 */
public record Framing(
    int lengthByteCount, Encoding lengthEncoding, boolean lengthIncludesItself, ByteString header) {
  private static final int MAX_FRAME_BYTES = 2_001_024;

  /** Returns a decoder that splits a byte stream into messages, without length and header. */
  public LengthFieldBasedFrameDecoder createFrameDecoder() {
    int adjustment = lengthIncludesItself ? -lengthByteCount : 0;
    return new LengthFieldBasedFrameDecoder(
        MAX_FRAME_BYTES, 0, lengthByteCount, adjustment, getPrefixByteCount()) {
      @Override
      protected long getUnadjustedFrameLength(
          ByteBuf buffer, int offset, int byteCount, ByteOrder order) {
        return lengthEncoding.readNumber(
            ByteBuffer.wrap(ByteBufUtil.getBytes(buffer, offset, byteCount)), byteCount);
      }
    };
  }

  public int getPrefixByteCount() {
    return lengthByteCount + header.size();
  }

  /**
   * Returns a frame that has its length and header, and room for a message of {@code byteCount}.
   */
  ByteBuffer allocateFrame(int byteCount) {
    int length = (lengthIncludesItself ? lengthByteCount : 0) + header.size() + byteCount;
    if (length > lengthEncoding.getMaxNumber(lengthByteCount)) {
      throw new IllegalArgumentException(
          "ISO message of length=" + length + " exceeds length_bytes=" + lengthByteCount);
    }
    ByteBuffer frame = ByteBuffer.allocate(getPrefixByteCount() + byteCount);
    lengthEncoding.writeNumber(frame, lengthByteCount, length);
    header.copyTo(frame);
    return frame;
  }
}
