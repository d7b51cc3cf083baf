package dev.lantern.common.http2;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Collects the body of an inbound message. A body that arrives in one piece is copied once. */
public final class BodyBuffer {
  private static final byte[] EMPTY_BODY = {};

  private byte[] bytes = EMPTY_BODY;
  private int length;

  public int getLength() {
    return length;
  }

  public int getCapacity() {
    return bytes.length;
  }

  /** Copies the readable bytes of {@code data}, without consuming them. */
  public void appendData(ByteBuf data) {
    int offset = length;
    length += data.readableBytes();
    if (length > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(length, 2 * offset));
    }
    data.getBytes(data.readerIndex(), bytes, offset, length - offset);
  }

  /** Returns the body, and empties this buffer. */
  public byte[] takeBody() {
    byte[] body = bytes.length == length ? bytes : Arrays.copyOf(bytes, length);
    bytes = EMPTY_BODY;
    length = 0;
    return body;
  }
}
