package dev.lantern.gateway.http;

import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.util.AsciiString;
import java.nio.ByteBuffer;
import java.util.List;

/** Encodes each HTTP/1.1 response into one buffer, without an object for each header. */
final class Http1Responses {
  private static final AsciiString CONTINUE = AsciiString.cached("HTTP/1.1 100 Continue\r\n\r\n");
  private static final AsciiString VERSION = AsciiString.cached("HTTP/1.1 ");
  private static final AsciiString CONTENT_LENGTH = AsciiString.cached("content-length: ");
  private static final AsciiString CONNECTION_CLOSE = AsciiString.cached("connection: close\r\n");

  /** The status line, the two headers that are added here, and the empty line. */
  private static final int MAX_FRAMING_BYTES = 112;

  private static final int SEPARATOR_BYTES = 2;

  private Http1Responses() {}

  static ByteBuf encodeContinue() {
    return Unpooled.wrappedBuffer(CONTINUE.array());
  }

  /** Without {@code hasBody}, as for a HEAD request, only the body's length is sent. */
  static ByteBuf encodeResponse(
      ByteBufAllocator allocator, MerchantResponse response, boolean hasBody, boolean isLast) {
    ByteBuffer head = encodeHead(response, isLast);
    int bodyBytes = hasBody ? response.getBody().length : 0;
    return allocator
        .directBuffer(head.position() + bodyBytes)
        .writeBytes(head.flip())
        .writeBytes(response.getBody(), 0, bodyBytes);
  }

  private static ByteBuffer encodeHead(MerchantResponse response, boolean isLast) {
    List<AsciiString> headers = response.getHeaderNamesAndValues();
    int capacity = MAX_FRAMING_BYTES;
    for (AsciiString text : headers) {
      requireSingleLine(text);
      capacity += text.length() + SEPARATOR_BYTES;
    }
    ByteBuffer head = ByteBuffer.allocate(capacity);
    HttpResponseStatus status = HttpResponseStatus.valueOf(response.getStatus());
    putText(putText(head, VERSION), status.codeAsText()).put((byte) ' ');
    endLine(putText(head, AsciiString.of(status.reasonPhrase())));
    for (int index = 0; index < headers.size(); index += 2) {
      putText(head, headers.get(index)).put((byte) ':').put((byte) ' ');
      endLine(putText(head, headers.get(index + 1)));
    }
    putText(head, CONTENT_LENGTH);
    endLine(putText(head, AsciiString.of(Integer.toString(response.getBody().length))));
    if (isLast) {
      putText(head, CONNECTION_CLOSE);
    }
    return endLine(head);
  }

  /** A line break would let a header's text add headers or a second response. */
  private static void requireSingleLine(AsciiString text) {
    byte[] bytes = text.array();
    for (int index = text.arrayOffset(); index < text.arrayOffset() + text.length(); index++) {
      if (bytes[index] == '\r' || bytes[index] == '\n') {
        throw new IllegalArgumentException(
            "A response header has a line break at index=" + (index - text.arrayOffset()));
      }
    }
  }

  private static ByteBuffer putText(ByteBuffer head, AsciiString text) {
    return head.put(text.array(), text.arrayOffset(), text.length());
  }

  private static ByteBuffer endLine(ByteBuffer head) {
    return head.put((byte) '\r').put((byte) '\n');
  }
}
