package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One complete HTTP/1.1 request in the plainest syntax, as SDKs send it, parsed without an object
 * for each header. Any other input is left to Netty's decoder, which alone reports errors, so the
 * two cannot disagree about where a request ends. It holds secrets: never log it.
 */
final class PlainRequest {
  static final int MAX_BYTES = 4 * 1024;

  private static final int MAX_HEADER_COUNT = 24;
  private static final int MAX_LENGTH_DIGITS = 4;
  private static final int LINE_END_BYTES = 2;
  private static final List<String> METHODS = List.of("POST", "GET", "DELETE");

  /** Each changes the framing or needs a response of its own. */
  private static final List<AsciiString> UNSUPPORTED_HEADERS =
      List.of(
          HttpHeaderNames.TRANSFER_ENCODING,
          HttpHeaderNames.EXPECT,
          HttpHeaderNames.SEC_WEBSOCKET_KEY1,
          MerchantRequest.STRIPE_ACCOUNT);

  private static final List<AsciiString> SINGLE_HEADERS =
      List.of(
          HttpHeaderNames.CONTENT_LENGTH,
          HttpHeaderNames.CONNECTION,
          MerchantResponse.IDEMPOTENCY_KEY);

  private final byte[] bytes;

  /** Header {@code i} is the line from {@code lineStarts[i]} up to {@code lineStarts[i + 1]}. */
  private final short[] lineStarts = new short[MAX_HEADER_COUNT + 1];

  private final short[] nameLengths = new short[MAX_HEADER_COUNT];
  private int headerCount;
  private int position;
  private String method = "";
  private String target = "";

  private PlainRequest(byte[] bytes) {
    this.bytes = bytes;
  }

  /** Consumes {@code input} if it is exactly one plain request, and otherwise returns null. */
  static @Nullable PlainRequest tryParse(ByteBuf input) {
    if (input.readableBytes() > MAX_BYTES) {
      return null;
    }
    PlainRequest request = new PlainRequest(ByteBufUtil.getBytes(input));
    if (!request.parseRequestLine() || !request.parseHeaders() || !request.hasPlainFraming()) {
      return null;
    }
    input.skipBytes(request.bytes.length);
    return request;
  }

  MerchantRequest.Head createHead() {
    return MerchantRequest.Head.readHead(
        method, target, findValue(MerchantResponse.IDEMPOTENCY_KEY), this::findValue);
  }

  ByteBuf getBody() {
    return Unpooled.wrappedBuffer(bytes).readerIndex(position);
  }

  private boolean parseRequestLine() {
    for (String candidate : METHODS) {
      if (method.isEmpty() && skipText(candidate)) {
        method = candidate;
      }
    }
    if (method.isEmpty() || !skipText(" /")) {
      return false;
    }
    int targetStart = position - 1;
    skipPrintableBytes('!');
    target = new String(bytes, targetStart, position - targetStart, ISO_8859_1);
    return skipText(" HTTP/1.1\r\n");
  }

  private boolean parseHeaders() {
    lineStarts[0] = (short) position;
    while (!skipText("\r\n")) {
      int lineStart = position;
      while (position < bytes.length && isNameByte(bytes[position])) {
        position++;
      }
      int nameLength = position - lineStart;
      if (nameLength == 0 || headerCount == MAX_HEADER_COUNT || !skipText(":")) {
        return false;
      }
      skipPrintableBytes(' ');
      if (!skipText("\r\n")) {
        return false;
      }
      nameLengths[headerCount++] = (short) nameLength;
      lineStarts[headerCount] = (short) position;
    }
    return true;
  }

  private boolean hasPlainFraming() {
    for (AsciiString name : UNSUPPORTED_HEADERS) {
      if (findHeader(name, 0) >= 0) {
        return false;
      }
    }
    for (AsciiString name : SINGLE_HEADERS) {
      int index = findHeader(name, 0);
      if (index >= 0 && findHeader(name, index + 1) >= 0) {
        return false;
      }
    }
    String connection = findValue(HttpHeaderNames.CONNECTION);
    return (connection == null || connection.equalsIgnoreCase("keep-alive"))
        && parseContentLength() == bytes.length - position;
  }

  /** Returns 0 without the header, and -1 unless its value is a short decimal number. */
  private int parseContentLength() {
    String text = findValue(HttpHeaderNames.CONTENT_LENGTH);
    if (text == null) {
      return 0;
    }
    boolean isNumber = !text.isEmpty() && text.length() <= MAX_LENGTH_DIGITS;
    for (int index = 0; isNumber && index < text.length(); index++) {
      isNumber = text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }
    return isNumber ? Integer.parseInt(text) : -1;
  }

  /** Returns the first value of the header {@code name}, which is in lower case. */
  private @Nullable String findValue(AsciiString name) {
    int index = findHeader(name, 0);
    if (index < 0) {
      return null;
    }
    int start = lineStarts[index] + nameLengths[index] + 1;
    int end = lineStarts[index + 1] - LINE_END_BYTES;
    while (start < end && bytes[start] == ' ') {
      start++;
    }
    while (start < end && bytes[end - 1] == ' ') {
      end--;
    }
    return new String(bytes, start, end - start, ISO_8859_1);
  }

  private int findHeader(AsciiString name, int firstIndex) {
    for (int index = firstIndex; index < headerCount; index++) {
      if (nameLengths[index] == name.length() && hasNameAt(lineStarts[index], name)) {
        return index;
      }
    }
    return -1;
  }

  private boolean hasNameAt(int start, AsciiString name) {
    for (int offset = 0; offset < name.length(); offset++) {
      if (AsciiString.toLowerCase((char) bytes[start + offset]) != name.charAt(offset)) {
        return false;
      }
    }
    return true;
  }

  private boolean skipText(String text) {
    if (position + text.length() > bytes.length) {
      return false;
    }
    for (int offset = 0; offset < text.length(); offset++) {
      if (bytes[position + offset] != text.charAt(offset)) {
        return false;
      }
    }
    position += text.length();
    return true;
  }

  private void skipPrintableBytes(char lowest) {
    int index = position;
    while (index < bytes.length && bytes[index] >= lowest && bytes[index] <= '~') {
      index++;
    }
    position = index;
  }

  private static boolean isNameByte(byte value) {
    return (value >= 'a' && value <= 'z')
        || (value >= 'A' && value <= 'Z')
        || (value >= '0' && value <= '9')
        || value == '-';
  }
}
