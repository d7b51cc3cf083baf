package dev.lantern.acquirer.http;

import static io.netty.handler.codec.http2.Http2CodecUtil.CONNECTION_STREAM_ID;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_QUEUED_CONTROL_FRAMES;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.collection.IntObjectHashMap;
import java.util.List;
import java.util.Objects;

/**
 * One end of an HTTP/2 connection that exchanges whole messages, on the channel's event loop. What
 * it writes leaves with the channel's next flush, or at the end of the current read.
 *
 * <p>Netty parses the frames and implements HPACK. Its connection layer is left out, because that
 * costs a dozen objects for each of the thousands of open streams (journal/stand-in-cost.md).
 */
public abstract class Http2Endpoint {
  private static final int MAX_BODY_BYTES = 2 << 20;
  private static final int MAX_STREAMS = 1_000_000;
  private static final int CONNECTION_WINDOW_BYTES = 64 << 20;

  /** Stream ids end at 2^31. The remainder lasts for hours, while a replacement takes seconds. */
  private static final int EXPIRING_STREAM_ID = 2_000_000_000;

  private final boolean isServer;
  private final Http2Output output;
  private final IntObjectHashMap<OpenStream> streams;
  private long peerStreamLimit = MAX_STREAMS;
  private int lastStreamId = -1;
  private boolean hasPeerSettings;
  private boolean hasReceivedGoAway;

  protected Http2Endpoint(boolean isServer) {
    this(isServer, Http2HeadersEncoder.NEVER_SENSITIVE);
  }

  /** Creates an endpoint that keeps {@code unindexedHeaders} out of the HPACK table. */
  protected Http2Endpoint(boolean isServer, SensitivityDetector unindexedHeaders) {
    this.isServer = isServer;
    IntObjectHashMap<OpenStream> openStreams = new IntObjectHashMap<>();
    streams = openStreams;
    output =
        new Http2Output(
            unindexedHeaders, isServer ? stream -> openStreams.remove(stream.id) : _ -> {});
    // A stream's window exceeds any permitted body, so only the connection's needs updates.
    Http2Settings settings =
        Http2Settings.defaultSettings()
            .maxConcurrentStreams(MAX_STREAMS)
            .initialWindowSize(2 * MAX_BODY_BYTES);
    if (!isServer) {
      output.writeClientPreface();
      settings.pushEnabled(false);
    }
    output.writeSettings(settings);
    output.writeConnectionWindowUpdate(CONNECTION_WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
  }

  /** Appends the HTTP/2 codec to {@code pipeline}. */
  public final void installHandlers(ChannelPipeline pipeline) {
    pipeline.addLast(
        output, new Http2Input(isServer, new FrameListener(), this::handleError, output));
  }

  /** Returns whether a client must soon replace this connection, or already has to. */
  public final boolean isExpiring() {
    return hasReceivedGoAway || lastStreamId > EXPIRING_STREAM_ID;
  }

  /** Called once, when the peer's settings have arrived. */
  protected void handleHandshake() {}

  /** Called with each complete request or response. */
  protected abstract void handleMessage(int streamId, Http2Headers headers, byte[] body);

  /** Called when the peer ends a stream without a response. A closed channel reports nothing. */
  protected void handleStreamFailure(int streamId) {}

  protected void handlePingAcknowledgement() {}

  protected final boolean canWriteRequest() {
    return streams.size() < peerStreamLimit
        && !hasReceivedGoAway
        && lastStreamId < Integer.MAX_VALUE;
  }

  /** Opens a stream and returns its id. Requires {@link #canWriteRequest}. */
  protected final int writeRequest(Http2Headers headers, byte[] body) {
    OpenStream stream = openStream(lastStreamId + 2);
    output.writeMessage(stream, headers, body);
    return stream.id;
  }

  /** Responds, unless the client has reset the stream. */
  protected final void writeResponse(int streamId, Http2Headers headers, byte[] body) {
    OpenStream stream = streams.get(streamId);
    if (stream != null) {
      output.writeMessage(stream, headers, body);
    }
  }

  protected final void writePing() {
    output.writePing(false, 0);
  }

  /** Resets the stream if it is still open. */
  protected final void cancelStream(int streamId) {
    if (closeStream(streamId)) {
      output.writeReset(streamId, Http2Error.CANCEL);
    }
  }

  private OpenStream openStream(int streamId) {
    OpenStream stream = new OpenStream(streamId);
    streams.put(streamId, stream);
    lastStreamId = streamId;
    return stream;
  }

  /** Returns whether the stream was open. */
  private boolean closeStream(int streamId) {
    OpenStream stream = streams.remove(streamId);
    if (stream != null) {
      output.discardBlockedBody(stream);
    }
    return stream != null;
  }

  private void failStream(int streamId) {
    if (closeStream(streamId)) {
      handleStreamFailure(streamId);
    }
  }

  private void completeMessage(OpenStream stream, Http2Headers headers) {
    if (!isServer) {
      if (stream.blockedBody == null) {
        closeStream(stream.id);
      } else {
        // The server has responded without waiting for the rest of the request.
        cancelStream(stream.id);
      }
    }
    handleMessage(stream.id, headers, stream.takeInboundBody());
  }

  private void handleError(Http2Exception error) {
    if (Http2Exception.isStreamError(error)) {
      int streamId = Http2Exception.streamId(error);
      output.writeReset(streamId, error.error());
      failStream(streamId);
    } else {
      output.writeGoAway(isServer ? Math.max(0, lastStreamId) : 0, error.error());
    }
  }

  /** Ignores frames for closed streams: they can have been in transit at a reset. */
  private final class FrameListener extends Http2FrameAdapter {
    private int unacknowledgedByteCount;
    private int queuedAcknowledgementCount;

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      limitAcknowledgements(context);
      output.applySettings(settings);
      peerStreamLimit =
          Objects.requireNonNullElse(settings.maxConcurrentStreams(), peerStreamLimit);
      if (!hasPeerSettings) {
        hasPeerSettings = true;
        handleHandshake();
      }
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int streamDependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isLastFrame)
        throws Http2Exception {
      onHeadersRead(context, streamId, headers, padding, isLastFrame);
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int padding,
        boolean isLastFrame)
        throws Http2Exception {
      boolean isNewStream = isServer && streamId > lastStreamId;
      OpenStream stream = isNewStream ? openStream(streamId) : streams.get(streamId);
      if (stream == null) {
        return;
      }
      requireValidStream(streams.size() <= MAX_STREAMS, streamId, "Too many open streams");
      // An interim response precedes the message's headers, and trailers follow them.
      if (stream.inboundHeaders == null && (isNewStream || isFinalResponse(headers))) {
        stream.inboundHeaders = headers;
      }
      if (isLastFrame) {
        completeMessage(stream, requireHeaders(stream));
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLastFrame)
        throws Http2Exception {
      int length = data.readableBytes();
      unacknowledgedByteCount += length + padding;
      if (unacknowledgedByteCount >= CONNECTION_WINDOW_BYTES / 2) {
        output.writeConnectionWindowUpdate(unacknowledgedByteCount);
        unacknowledgedByteCount = 0;
      }
      OpenStream stream = streams.get(streamId);
      if (stream != null) {
        Http2Headers headers = requireHeaders(stream);
        requireValidStream(
            stream.getInboundLength() + length <= MAX_BODY_BYTES, streamId, "Body above 2 MiB");
        stream.appendInboundData(data);
        if (isLastFrame) {
          completeMessage(stream, headers);
        }
      }
      return length + padding;
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment) {
      if (streamId == CONNECTION_STREAM_ID) {
        output.extendConnectionWindow(increment);
      } else if (streams.get(streamId) instanceof OpenStream stream) {
        output.extendStreamWindow(stream, increment);
      }
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode) {
      failStream(streamId);
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long data) throws Http2Exception {
      limitAcknowledgements(context);
      output.writePing(true, data);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long data) {
      handlePingAcknowledgement();
    }

    @Override
    public void onGoAwayRead(
        ChannelHandlerContext context, int lastProcessedId, long errorCode, ByteBuf debugData) {
      hasReceivedGoAway = true;
      if (!isServer) {
        List.copyOf(streams.keySet()).stream()
            .filter(streamId -> streamId > lastProcessedId)
            .forEach(Http2Endpoint.this::failStream);
      }
    }

    /** Bounds the memory that a peer takes by sending PING or SETTINGS without reading. */
    private void limitAcknowledgements(ChannelHandlerContext context) throws Http2Exception {
      queuedAcknowledgementCount =
          context.channel().isWritable() ? 0 : queuedAcknowledgementCount + 1;
      if (queuedAcknowledgementCount > DEFAULT_MAX_QUEUED_CONTROL_FRAMES) {
        throw Http2Exception.connectionError(
            Http2Error.ENHANCE_YOUR_CALM, "The peer does not read its acknowledgements");
      }
    }

    private static boolean isFinalResponse(Http2Headers headers) {
      CharSequence status = headers.status();
      return status != null && HttpStatusClass.valueOf(status) != HttpStatusClass.INFORMATIONAL;
    }

    private static Http2Headers requireHeaders(OpenStream stream) throws Http2Exception {
      requireValidStream(stream.inboundHeaders != null, stream.id, "Message without headers");
      return Objects.requireNonNull(stream.inboundHeaders);
    }

    private static void requireValidStream(boolean condition, int streamId, String message)
        throws Http2Exception {
      if (!condition) {
        throw Http2Exception.streamError(streamId, Http2Error.PROTOCOL_ERROR, message);
      }
    }
  }
}
