package dev.lantern.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.netty.util.ByteProcessor;
import java.util.List;
import java.util.function.Supplier;

/**
 * Decodes a request only when its connection can serve it, and estimates what it retains. Pipelined
 * requests wait as bytes, which take a twentieth of the memory of their objects.
 */
final class Http1RequestDecoder extends HttpRequestDecoder {
  private static final int HEADER_OBJECT_BYTES = 128;

  /** The request line, the headers and the trailers. Chunk sizes are not retained. */
  private static final int MAX_TEXT_BYTES = 3 * HttpLimits.MAX_HEADER_BYTES;

  /** What to do with the connection's input. */
  enum InputMode {
    DECODE,
    PAUSE,
    DISCARD
  }

  private final Supplier<InputMode> mode;
  private boolean hasPartialRequest;
  private boolean hasPipelinedInput;
  private boolean wasLastRequestPipelined;
  private int headerCount;
  private int textBytes;

  /** Netty's buffer for one line never shrinks. */
  private int maxTextBytes;

  Http1RequestDecoder(Supplier<InputMode> mode) {
    super(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(HttpLimits.MAX_HEADER_BYTES)
            .setMaxHeaderSize(HttpLimits.MAX_HEADER_BYTES));
    this.mode = mode;
  }

  /** Returns whether a request has begun to arrive, and is not complete. */
  boolean hasPartialRequest() {
    return hasPartialRequest;
  }

  /** Returns whether the last complete request waited for the response to an earlier one. */
  boolean wasLastRequestPipelined() {
    return wasLastRequestPipelined;
  }

  long getRetainedBytes() {
    return internalBuffer().capacity()
        + 2L * maxTextBytes
        + textBytes
        + (long) headerCount * HEADER_OBJECT_BYTES;
  }

  /** Decodes the input that arrived during a pause, and reads from the socket again. */
  void resumeDecoding(Channel channel) {
    if (!channel.config().isAutoRead()) {
      channel
          .eventLoop()
          .execute(() -> {
            ChannelHandlerContext previous = channel.pipeline().context(SslHandler.class);
            if (channel.isActive() && previous != null) {
              channel.config().setAutoRead(true);
              previous.fireChannelRead(Unpooled.EMPTY_BUFFER);
            }
          });
    }
  }

  /** During a pause the superclass would request one read after another. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (context.channel().config().isAutoRead()) {
      super.channelReadComplete(context);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    switch (mode.get()) {
      case DECODE -> {
        if (!hasPartialRequest && PlainRequest.tryParse(input) instanceof PlainRequest request) {
          messages.add(request);
          finishRequest(input);
        } else {
          decodePart(context, input, messages);
        }
      }
      case PAUSE -> {
        hasPipelinedInput = hasRequestBytes(input);
        context.channel().config().setAutoRead(false);
      }
      case DISCARD -> input.skipBytes(input.readableBytes());
    }
  }

  @Override
  protected AsciiString splitHeaderName(byte[] line, int start, int length) {
    headerCount++;
    return super.splitHeaderName(line, start, length);
  }

  private void decodePart(ChannelHandlerContext context, ByteBuf input, List<Object> messages)
      throws Exception {
    hasPartialRequest = hasPartialRequest || hasRequestBytes(input);
    int startIndex = input.readerIndex();
    super.decode(context, input, messages);
    Object lastMessage = messages.isEmpty() ? null : messages.getLast();
    int bodyBytes = lastMessage instanceof HttpContent part ? part.content().readableBytes() : 0;
    textBytes = Math.min(MAX_TEXT_BYTES, textBytes + input.readerIndex() - startIndex - bodyBytes);
    maxTextBytes = Math.max(maxTextBytes, textBytes);
    if (lastMessage instanceof LastHttpContent) {
      finishRequest(input);
    }
  }

  private void finishRequest(ByteBuf input) {
    hasPartialRequest = false;
    headerCount = 0;
    textBytes = 0;
    wasLastRequestPipelined = hasPipelinedInput;
    hasPipelinedInput = hasPipelinedInput && hasRequestBytes(input);
  }

  /** Some clients send an empty line after a body (RFC 9112, 2.2). */
  private static boolean hasRequestBytes(ByteBuf input) {
    return input.forEachByte(ByteProcessor.FIND_NON_CRLF) >= 0;
  }
}
