package dev.lantern.common.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.CONNECTION_STREAM_ID;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;
import static io.netty.handler.codec.http2.Http2CodecUtil.FRAME_HEADER_LENGTH;
import static io.netty.handler.codec.http2.Http2CodecUtil.SETTING_ENTRY_LENGTH;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The outbound half of an HTTP/2 connection (RFC 9113): frames, HPACK state and flow control. All
 * frames between two flushes of the channel share one buffer.
 */
final class Http2Output<S extends Http2Stream> extends ChannelOutboundHandlerAdapter {
  private static final int MAX_RETAINED_BUFFER_BYTES = 128 << 10;
  private static final int MIN_BUFFER_BYTES = 256;

  private final ByteBuf frames = Unpooled.buffer(MIN_BUFFER_BYTES);
  private final DefaultHttp2HeadersEncoder headersEncoder;
  private final Consumer<S> messageListener;
  private final Predicate<S> resumeGuard;

  // Two sets, so that a WINDOW_UPDATE visits only the streams that it can resume.
  private final Set<S> streamsAwaitingConnectionWindow = new LinkedHashSet<>();
  private final Set<S> streamsAwaitingOwnWindow = new LinkedHashSet<>();

  private long connectionWindow = DEFAULT_WINDOW_SIZE;
  private int initialStreamWindow = DEFAULT_WINDOW_SIZE;

  /**
   * {@code messageListener} is called after the last frame of a message has been queued. The rest
   * of a body that flow control held back is dropped if {@code resumeGuard} returns false.
   */
  Http2Output(
      SensitivityDetector unindexedHeaders, Consumer<S> messageListener, Predicate<S> resumeGuard) {
    this.resumeGuard = resumeGuard;
    this.messageListener = messageListener;
    // SETTINGS_MAX_HEADER_LIST_SIZE is advisory, and checking it costs a pass over the headers.
    headersEncoder = new DefaultHttp2HeadersEncoder(unindexedHeaders, true);
  }

  boolean hasUnflushedFrames() {
    return frames.isReadable();
  }

  @Override
  public void flush(ChannelHandlerContext context) {
    int length = frames.readableBytes();
    if (length == 0) {
      context.flush();
      return;
    }
    ByteBuf message = context.alloc().directBuffer(length).writeBytes(frames);
    // A request to an acquirer holds a card number, which must not outlive its send.
    frames.setZero(0, length).clear();
    if (frames.capacity() > MAX_RETAINED_BUFFER_BYTES) {
      frames.capacity(MAX_RETAINED_BUFFER_BYTES);
    }
    context.writeAndFlush(message);
  }

  void writeClientPreface() {
    ByteBuf preface = Http2CodecUtil.connectionPrefaceBuf();
    frames.writeBytes(preface);
    preface.release();
  }

  void writeSettings(Http2Settings settings) {
    int length = settings.size() * SETTING_ENTRY_LENGTH;
    writeFrameHeader(length, Http2FrameTypes.SETTINGS, 0, CONNECTION_STREAM_ID);
    settings.forEach((key, value) -> frames.writeChar(key).writeInt(value.intValue()));
  }

  /** Applies and acknowledges the peer's {@code settings}. */
  void applySettings(Http2Settings settings) throws Http2Exception {
    writeFrameHeader(0, Http2FrameTypes.SETTINGS, Http2Flags.ACK, CONNECTION_STREAM_ID);
    if (settings.headerTableSize() instanceof Long size) {
      // A change of size is announced at the start of the next header block.
      headersEncoder.maxHeaderTableSize(Math.min(size, Http2CodecUtil.DEFAULT_HEADER_TABLE_SIZE));
    }
    initialStreamWindow =
        Objects.requireNonNullElse(settings.initialWindowSize(), initialStreamWindow);
    List.copyOf(streamsAwaitingOwnWindow).forEach(this::resumeStream);
  }

  /** Writes a whole message. Its headers must fit one frame of 16 KiB. */
  void writeMessage(S stream, Http2Headers headers, byte[] body) {
    writeHeaders(stream.id, headers, body.length == 0);
    if (body.length == 0) {
      messageListener.accept(stream);
    } else {
      writeData(stream, body);
    }
  }

  void writeHeaders(int streamId, Http2Headers headers, boolean isLastFrame) {
    int frameIndex = frames.writerIndex();
    int flags = Http2Flags.END_HEADERS | (isLastFrame ? Http2Flags.END_STREAM : 0);
    writeFrameHeader(0, Http2FrameTypes.HEADERS, flags, streamId);
    try {
      headersEncoder.encodeHeaders(streamId, headers, frames);
    } catch (Http2Exception e) {
      throw new IllegalStateException("Cannot encode the headers of stream=" + streamId, e);
    }
    frames.setMedium(frameIndex, frames.writerIndex() - frameIndex - FRAME_HEADER_LENGTH);
  }

  void extendConnectionWindow(int increment) {
    connectionWindow += increment;
    while (connectionWindow > 0 && !streamsAwaitingConnectionWindow.isEmpty()) {
      resumeStream(streamsAwaitingConnectionWindow.iterator().next());
    }
  }

  void extendStreamWindow(S stream, int increment) {
    stream.sendWindowOffset += increment;
    resumeStream(stream);
  }

  /** Drops what flow control holds back on {@code stream}. */
  void discardBlockedBody(S stream) {
    if (stream.blockedBody != null) {
      stream.blockedBody = null;
      streamsAwaitingConnectionWindow.remove(stream);
      streamsAwaitingOwnWindow.remove(stream);
    }
  }

  void writeConnectionWindowUpdate(int increment) {
    writeFrameHeader(Integer.BYTES, Http2FrameTypes.WINDOW_UPDATE, 0, CONNECTION_STREAM_ID);
    frames.writeInt(increment);
  }

  void writeReset(int streamId, Http2Error error) {
    writeFrameHeader(Integer.BYTES, Http2FrameTypes.RST_STREAM, 0, streamId);
    frames.writeInt((int) error.code());
  }

  void writePing(boolean isAcknowledgement, long data) {
    int flags = isAcknowledgement ? Http2Flags.ACK : 0;
    writeFrameHeader(Long.BYTES, Http2FrameTypes.PING, flags, CONNECTION_STREAM_ID);
    frames.writeLong(data);
  }

  void writeGoAway(int lastStreamId, Http2Error error) {
    writeFrameHeader(2 * Integer.BYTES, Http2FrameTypes.GO_AWAY, 0, CONNECTION_STREAM_ID);
    frames.writeInt(lastStreamId).writeInt((int) error.code());
  }

  private void resumeStream(S stream) {
    if (stream.blockedBody instanceof byte[] body) {
      discardBlockedBody(stream);
      if (resumeGuard.test(stream)) {
        writeData(stream, body);
      }
    }
  }

  /** Writes as much of {@code body} as the windows allow, and holds back the rest. */
  private void writeData(S stream, byte[] body) {
    while (true) {
      int remainingCount = body.length - stream.sentByteCount;
      long window = Math.min(connectionWindow, initialStreamWindow + stream.sendWindowOffset);
      int length = Math.clamp(window, 0, Math.min(remainingCount, DEFAULT_MAX_FRAME_SIZE));
      boolean isLast = length == remainingCount;
      if (length == 0) {
        stream.blockedBody = body;
        (connectionWindow > 0 ? streamsAwaitingOwnWindow : streamsAwaitingConnectionWindow)
            .add(stream);
        return;
      }
      writeFrameHeader(length, Http2FrameTypes.DATA, isLast ? Http2Flags.END_STREAM : 0, stream.id);
      frames.writeBytes(body, stream.sentByteCount, length);
      stream.sentByteCount += length;
      stream.sendWindowOffset -= length;
      connectionWindow -= length;
      if (isLast) {
        messageListener.accept(stream);
        return;
      }
    }
  }

  private void writeFrameHeader(int payloadLength, byte type, int flags, int streamId) {
    frames.writeMedium(payloadLength).writeByte(type).writeByte(flags).writeInt(streamId);
  }
}
