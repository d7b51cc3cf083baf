package dev.lantern.common.http2;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A server on an embedded channel, with a client that writes and reads raw frames. */
final class ServerFixture extends Http2Server<Http2Stream> {
  static final Limits LIMITS = new Limits(3, 1_024, 1_024);

  final EmbeddedChannel channel = new EmbeddedChannel();
  final Map<Integer, Http2Stream> openStreams = new HashMap<>();
  final List<Integer> completeRequestIds = new ArrayList<>();
  final List<Throwable> errors = new ArrayList<>();

  private final Http2HeadersEncoder encoder =
      new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE, true);

  ServerFixture() {
    super(LIMITS, Http2HeadersEncoder.NEVER_SENSITIVE);
    installHandlers(channel.pipeline());
    channel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                errors.add(cause);
              }
            });
    channel.writeInbound(Http2CodecUtil.connectionPrefaceBuf());
    sendFrame(Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
    readFrames();
  }

  static Http2Headers createHeaders() {
    return new DefaultHttp2Headers(false).method("POST").scheme("https").path("/");
  }

  void sendFrame(int type, int flags, int streamId, ByteBuf payload) {
    if (channel.isOpen()) {
      ByteBuf frame = Unpooled.buffer().writeMedium(payload.readableBytes());
      channel.writeInbound(
          frame.writeByte(type).writeByte(flags).writeInt(streamId).writeBytes(payload));
    }
  }

  void sendHeaders(int streamId, Http2Headers headers, boolean isLast) {
    ByteBuf block = Unpooled.buffer();
    try {
      encoder.encodeHeaders(streamId, headers, block);
    } catch (Http2Exception e) {
      throw new IllegalArgumentException(e);
    }
    int flags = Http2Flags.END_HEADERS | (isLast ? Http2Flags.END_STREAM : 0);
    sendFrame(Http2FrameTypes.HEADERS, flags, streamId, block);
  }

  void sendData(int streamId, String text, boolean isLast) {
    int flags = isLast ? Http2Flags.END_STREAM : 0;
    sendFrame(Http2FrameTypes.DATA, flags, streamId, Unpooled.copiedBuffer(text, ISO_8859_1));
  }

  void sendInteger(int type, int streamId, int value) {
    sendFrame(type, 0, streamId, Unpooled.copyInt(value));
  }

  void sendInitialWindow(int byteCount) {
    ByteBuf setting = Unpooled.buffer().writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE);
    sendFrame(Http2FrameTypes.SETTINGS, 0, 0, setting.writeInt(byteCount));
  }

  void sendResponse(Http2Stream stream, int bodyLength) {
    writeResponse(stream, new DefaultHttp2Headers().status("200"), new byte[bodyLength]);
  }

  /** Describes what the server has written about streams, as "STREAM TYPE DETAIL". */
  List<String> readFrames() {
    if (channel.isOpen()) {
      channel.flush();
    }
    List<String> frames = new ArrayList<>();
    while (channel.readOutbound() instanceof ByteBuf bytes) {
      while (bytes.isReadable()) {
        int length = bytes.readUnsignedMedium();
        byte type = bytes.readByte();
        String end = (bytes.readByte() & Http2Flags.END_STREAM) == 0 ? "" : " end";
        int streamId = bytes.readInt();
        ByteBuf payload = bytes.readSlice(length);
        switch (type) {
          case Http2FrameTypes.HEADERS -> frames.add(streamId + " HEADERS" + end);
          case Http2FrameTypes.DATA -> frames.add(streamId + " DATA " + length + end);
          case Http2FrameTypes.RST_STREAM ->
              frames.add(streamId + " RESET " + Http2Error.valueOf(payload.readInt()));
          case Http2FrameTypes.GO_AWAY ->
              frames.add(payload.readInt() + " GOAWAY " + Http2Error.valueOf(payload.readInt()));
          default -> {}
        }
      }
      bytes.release();
    }
    return frames;
  }

  @Override
  protected Http2Stream createStream(int streamId, Http2Headers headers) {
    Http2Stream stream = new Http2Stream(streamId);
    openStreams.put(streamId, stream);
    return stream;
  }

  @Override
  protected void handleRequestPart(Http2Stream stream, ByteBuf data, boolean isLast) {
    if (isLast) {
      completeRequestIds.add(stream.id);
    }
  }

  @Override
  protected void handleStreamClose(Http2Stream stream) {
    if (!openStreams.remove(stream.id, stream)) {
      throw new AssertionError("stream=" + stream.id + " closed twice");
    }
  }
}
