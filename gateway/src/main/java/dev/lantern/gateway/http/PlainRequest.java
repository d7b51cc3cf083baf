package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.util.AsciiString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One complete HTTP/1.1 request in the plainest syntax, as SDKs send it, parsed in one pass. Any
 * other input is left to Netty's decoder, which alone reports errors, so the two cannot disagree
 * about where a request ends. It holds secrets: never log it.
 */
final class PlainRequest {
  static final int MAX_BYTES = 4 * 1024;

  private static final int MAX_HEADER_COUNT = 24;
  private static final int MAX_LENGTH_DIGITS = 4;
  private static final int LOWER_CASE_BIT = 0x20;
  private static final long ONE_IN_EACH_BYTE = 0x0101_0101_0101_0101L;
  private static final long HIGH_BIT_OF_EACH_BYTE = 0x8080_8080_8080_8080L;
  private static final VarHandle LITTLE_ENDIAN_LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final String[] METHODS = {"POST", "GET", "DELETE"};
  private static final String KEEP_ALIVE = "keep-alive";

  private enum Header {
    AUTHORIZATION(HttpHeaderNames.AUTHORIZATION),
    IDEMPOTENCY_KEY(MerchantResponse.IDEMPOTENCY_KEY),
    CONTENT_TYPE(HttpHeaderNames.CONTENT_TYPE),
    STRIPE_VERSION(MerchantRequest.STRIPE_VERSION),
    PREFER(MerchantRequest.PREFER),
    CONTENT_LENGTH(HttpHeaderNames.CONTENT_LENGTH),
    CONNECTION(HttpHeaderNames.CONNECTION),
    // Each of these changes the framing or needs a response of its own.
    TRANSFER_ENCODING(HttpHeaderNames.TRANSFER_ENCODING),
    EXPECT(HttpHeaderNames.EXPECT),
    SEC_WEBSOCKET_KEY1(HttpHeaderNames.SEC_WEBSOCKET_KEY1),
    STRIPE_ACCOUNT(MerchantRequest.STRIPE_ACCOUNT),
    STRIPE_CONTEXT(MerchantRequest.STRIPE_CONTEXT);

    @SuppressWarnings("ImmutableEnumChecker") // It is only read.
    private final byte[] lowerCaseName;

    Header(AsciiString name) {
      lowerCaseName = name.toByteArray();
    }
  }

  private static final Header[][] HEADERS_BY_NAME_LENGTH = groupHeadersByNameLength();

  private byte[] bytes;
  private final int end;
  private int position;
  private int seenHeaderBits;
  private int contentLength;
  private String method = "";
  private String target = "";
  private @Nullable String authorization;
  private @Nullable String idempotencyKey;
  private @Nullable String contentType;
  private @Nullable String stripeVersion;
  private @Nullable String preference;

  private PlainRequest(byte[] bytes, int length) {
    this.bytes = bytes;
    this.end = length;
  }

  /** Consumes {@code input} if it is exactly one plain request, and otherwise returns null. */
  static @Nullable PlainRequest tryParse(ByteBuf input) {
    int length = input.readableBytes();
    PlainRequest request =
        length > MAX_BYTES ? null : tryParse(ByteBufUtil.getBytes(input), length);
    if (request != null) {
      input.skipBytes(length);
    }
    return request;
  }

  /** Returns null unless the first {@code length} bytes are one plain request, which it copies. */
  static @Nullable PlainRequest tryParse(byte[] bytes, int length) {
    PlainRequest request = new PlainRequest(bytes, length);
    if (length > MAX_BYTES
        || !request.parseRequestLine()
        || !request.parseHeaders()
        || request.contentLength != length - request.position) {
      return null;
    }
    request.bytes = Arrays.copyOfRange(bytes, request.position, length);
    return request;
  }

  MerchantRequest.Head createHead() {
    return new MerchantRequest.Head(
        method,
        target,
        authorization,
        idempotencyKey,
        contentType,
        stripeVersion,
        preference,
        null);
  }

  byte[] getBody() {
    return bytes;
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
    target = decodeText(targetStart, position);
    return skipText(" HTTP/1.1") && skipLineEnd();
  }

  private boolean parseHeaders() {
    for (int headerCount = 0; !skipLineEnd(); headerCount++) {
      int nameStart = position;
      int nameEnd = nameStart;
      while (nameEnd < end && isNameByte(bytes[nameEnd])) {
        nameEnd++;
      }
      if (nameEnd == nameStart
          || nameEnd == end
          || bytes[nameEnd] != ':'
          || headerCount == MAX_HEADER_COUNT) {
        return false;
      }
      position = nameEnd + 1;
      skipPrintableBytes(' ');
      Header header = findHeader(nameStart, nameEnd - nameStart);
      if ((header != null && !readValue(header, nameEnd + 1, position)) || !skipLineEnd()) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Header findHeader(int nameStart, int nameLength) {
    if (nameLength >= HEADERS_BY_NAME_LENGTH.length) {
      return null;
    }
    for (Header header : HEADERS_BY_NAME_LENGTH[nameLength]) {
      int count = 0;
      // The bit changes no digit or hyphen.
      while (count < nameLength
          && (bytes[nameStart + count] | LOWER_CASE_BIT) == header.lowerCaseName[count]) {
        count++;
      }
      if (count == nameLength) {
        return header;
      }
    }
    return null;
  }

  /** Returns false if the header is repeated, or is not plain. */
  private boolean readValue(Header header, int paddedStart, int paddedEnd) {
    int start = paddedStart;
    int valueEnd = paddedEnd;
    while (start < valueEnd && bytes[start] == ' ') {
      start++;
    }
    while (start < valueEnd && bytes[valueEnd - 1] == ' ') {
      valueEnd--;
    }
    boolean isPlain = (seenHeaderBits & 1 << header.ordinal()) == 0;
    seenHeaderBits |= 1 << header.ordinal();
    String value = decodeText(start, valueEnd);
    switch (header) {
      case AUTHORIZATION -> authorization = value;
      case IDEMPOTENCY_KEY -> idempotencyKey = value;
      case CONTENT_TYPE -> contentType = value;
      case STRIPE_VERSION -> stripeVersion = value;
      case PREFER -> preference = value;
      case CONTENT_LENGTH -> contentLength = parseContentLength(start, valueEnd);
      case CONNECTION -> isPlain &= value.equals(KEEP_ALIVE) || value.equalsIgnoreCase(KEEP_ALIVE);
      case TRANSFER_ENCODING, EXPECT, SEC_WEBSOCKET_KEY1, STRIPE_ACCOUNT, STRIPE_CONTEXT ->
          isPlain = false;
    }
    return isPlain;
  }

  /** Returns -1 unless the value is a short decimal number. */
  private int parseContentLength(int start, int valueEnd) {
    int length = start == valueEnd || valueEnd - start > MAX_LENGTH_DIGITS ? -1 : 0;
    for (int index = start; length >= 0 && index < valueEnd; index++) {
      length = bytes[index] >= '0' && bytes[index] <= '9' ? 10 * length + bytes[index] - '0' : -1;
    }
    return length;
  }

  private String decodeText(int start, int textEnd) {
    return new String(bytes, start, textEnd - start, ISO_8859_1);
  }

  private boolean skipLineEnd() {
    boolean isLineEnd =
        position + 1 < end && bytes[position] == '\r' && bytes[position + 1] == '\n';
    position += isLineEnd ? 2 : 0;
    return isLineEnd;
  }

  private boolean skipText(String text) {
    if (position + text.length() > end) {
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

  /** Skips the bytes from {@code lowest} to the tilde, eight at a time. */
  private void skipPrintableBytes(char lowest) {
    int index = position;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      long word = (long) LITTLE_ENDIAN_LONG.get(bytes, index);
      // A carry or a borrow changes only bytes after the first one that is outside the range.
      long outsideBits =
          ((word - lowest * ONE_IN_EACH_BYTE) | (word + ONE_IN_EACH_BYTE) | word)
              & HIGH_BIT_OF_EACH_BYTE;
      if (outsideBits != 0) {
        position = index + Long.numberOfTrailingZeros(outsideBits) / Byte.SIZE;
        return;
      }
    }
    while (index < end && bytes[index] >= lowest && bytes[index] <= '~') {
      index++;
    }
    position = index;
  }

  private static boolean isNameByte(byte value) {
    int letter = value | LOWER_CASE_BIT;
    return (letter >= 'a' && letter <= 'z') || value == '-' || (value >= '0' && value <= '9');
  }

  private static Header[][] groupHeadersByNameLength() {
    List<Header> headers = List.of(Header.values());
    int maxLength =
        headers.stream().mapToInt(header -> header.lowerCaseName.length).max().orElseThrow();
    return IntStream.rangeClosed(0, maxLength)
        .mapToObj(length ->
            headers.stream()
                .filter(header -> header.lowerCaseName.length == length)
                .toArray(Header[]::new))
        .toArray(Header[][]::new);
  }
}
