package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Encodes HTTP/1.1 responses. Belongs to one thread. */
final class Http1Responses {
  private static final byte[] CONTINUE = encodeText("HTTP/1.1 100 Continue\r\n\r\n");
  private static final byte[] CONTENT_LENGTH = encodeText("content-length: ");
  private static final byte[] HEAD_END = encodeText("\r\n\r\n");
  private static final byte[] LAST_HEAD_END = encodeText("\r\nconnection: close\r\n\r\n");
  private static final byte[][] STATUS_LINES =
      IntStream.range(0, 600)
          .mapToObj(status -> encodeText("HTTP/1.1 " + HttpResponseStatus.valueOf(status) + "\r\n"))
          .toArray(byte[][]::new);

  /** The status line, the two headers that are added here, and the empty line. */
  private static final int MAX_FRAMING_BYTES = 112;

  private final ByteBuffer sharedBuffer = ByteBuffer.allocateDirect(16 * 1024);

  static ByteBuf encodeContinue() {
    return Unpooled.wrappedBuffer(CONTINUE);
  }

  /**
   * Returns bytes that are valid until the next call. Without {@code hasBody}, as for a HEAD
   * request, only the body's length is sent.
   */
  ByteBuffer encodeResponse(MerchantResponse response, boolean hasBody, boolean isLast) {
    byte[] headerLines = response.encodeHeaderLines();
    byte[] body = response.getBody();
    int bodyBytes = hasBody ? body.length : 0;
    int capacity = MAX_FRAMING_BYTES + headerLines.length + bodyBytes;
    ByteBuffer output =
        capacity <= sharedBuffer.capacity() ? sharedBuffer.clear() : ByteBuffer.allocate(capacity);
    output.put(STATUS_LINES[response.getStatus()]).put(headerLines).put(CONTENT_LENGTH);
    putNumber(output, body.length);
    return output.put(isLast ? LAST_HEAD_END : HEAD_END).put(body, 0, bodyBytes).flip();
  }

  private static void putNumber(ByteBuffer output, int number) {
    if (number >= 10) {
      putNumber(output, number / 10);
    }
    output.put((byte) ('0' + number % 10));
  }

  private static byte[] encodeText(String text) {
    return text.getBytes(US_ASCII);
  }
}
