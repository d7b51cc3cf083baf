package dev.lantern.gateway.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;

/** Writes HTTP/2 frames that no library would, and describes the server's. */
final class RawHttp2Client implements AutoCloseable {
  boolean reportsData;

  private final Socket socket;
  private final DataInputStream input;
  private final ByteBuf output = Unpooled.buffer();
  private final Http2HeadersEncoder encoder =
      new DefaultHttp2HeadersEncoder(Http2HeadersEncoder.ALWAYS_SENSITIVE, true);

  /** Sends the preface, and never acknowledges the server's settings. */
  RawHttp2Client(Socket socket) throws IOException {
    this.socket = socket;
    this.input = new DataInputStream(socket.getInputStream());
    output.writeBytes(Http2CodecUtil.connectionPrefaceBuf());
    addFrame(Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
  }

  static Http2Headers createHeaders(String path) {
    return new DefaultHttp2Headers(false).method("POST").scheme("https").path(path);
  }

  void addFrame(int type, int flags, int streamId, ByteBuf payload) {
    output.writeMedium(payload.readableBytes()).writeByte(type).writeByte(flags).writeInt(streamId);
    output.writeBytes(payload);
  }

  void addHeaders(int streamId, Http2Headers headers, boolean isLast) throws Http2Exception {
    ByteBuf block = Unpooled.buffer();
    encoder.encodeHeaders(streamId, headers, block);
    int type = Http2FrameTypes.HEADERS;
    int flags = isLast ? Http2Flags.END_STREAM : 0;
    while (block.readableBytes() > Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE) {
      addFrame(type, flags, streamId, block.readSlice(Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE));
      type = Http2FrameTypes.CONTINUATION;
      flags = 0;
    }
    addFrame(type, flags | Http2Flags.END_HEADERS, streamId, block);
  }

  void sendFrames() throws IOException {
    output.readBytes(socket.getOutputStream(), output.readableBytes());
  }

  /** Returns the next frame about a stream or the connection's end, as "STREAM TYPE DETAIL". */
  String readFrame() throws IOException {
    while (true) {
      ByteBuf header = Unpooled.wrappedBuffer(input.readNBytes(Http2CodecUtil.FRAME_HEADER_LENGTH));
      if (!header.isReadable()) {
        return "closed";
      }
      ByteBuf payload = Unpooled.wrappedBuffer(input.readNBytes(header.getUnsignedMedium(0)));
      int streamId = header.getInt(5);
      switch (header.getByte(3)) {
        case Http2FrameTypes.HEADERS -> {
          return streamId + " HEADERS";
        }
        case Http2FrameTypes.DATA -> {
          if (reportsData) {
            boolean isLast = (header.getByte(4) & Http2Flags.END_STREAM) != 0;
            return streamId + " DATA " + payload.readableBytes() + (isLast ? " END" : "");
          }
        }
        case Http2FrameTypes.RST_STREAM -> {
          return streamId + " RESET " + Http2Error.valueOf(payload.readInt());
        }
        case Http2FrameTypes.GO_AWAY -> {
          return payload.readInt() + " GOAWAY " + Http2Error.valueOf(payload.readInt());
        }
        default -> {}
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
