package dev.lantern.acquirer.http;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An HTTP/2 stream whose response is incomplete. It retains neither message once that is whole. */
final class OpenStream {
  private static final byte[] EMPTY_BODY = {};

  final int id;

  /**
   * The peer's window for this stream, less the initial size, which a SETTINGS frame can change.
   */
  long sendWindowOffset;

  /** The outbound body while flow control holds back the part from {@link #sentByteCount} on. */
  byte @Nullable [] blockedBody;

  int sentByteCount;

  /** Set between the inbound message's first frame and its last. */
  @Nullable Http2Headers inboundHeaders;

  private byte[] inboundBody = EMPTY_BODY;
  private int inboundLength;

  OpenStream(int id) {
    this.id = id;
  }

  int getInboundLength() {
    return inboundLength;
  }

  void appendInboundData(ByteBuf data) {
    int offset = inboundLength;
    inboundLength += data.readableBytes();
    if (inboundLength > inboundBody.length) {
      inboundBody = Arrays.copyOf(inboundBody, Math.max(inboundLength, 2 * offset));
    }
    data.readBytes(inboundBody, offset, inboundLength - offset);
  }

  /** Returns the inbound body, and forgets the inbound message. */
  byte[] takeInboundBody() {
    byte[] body = inboundBody;
    inboundBody = EMPTY_BODY;
    inboundHeaders = null;
    return body.length == inboundLength ? body : Arrays.copyOf(body, inboundLength);
  }
}
