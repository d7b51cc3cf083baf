package dev.lantern.common.http2;

import static io.netty.handler.codec.http2.Http2CodecUtil.CONNECTION_STREAM_ID;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_WINDOW_SIZE;

import dev.lantern.common.collections.SequenceMap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of an HTTP/2 connection (RFC 9113) do: keep streams and answer control frames. It
 * belongs to the channel's event loop. What it writes leaves with the channel's next flush, or at
 * the end of the current read.
 *
 * <p>Netty parses the frames, validates the headers and implements HPACK. Its connection layer is
 * left out, because that costs a dozen objects for each of the thousands of open streams
 * (journal/stand-in-cost.md).
 */
public abstract class Http2Endpoint<S extends Http2Stream> {
  private static final int CONNECTION_WINDOW_BYTES = 64 << 20;

  final Http2Output<S> output;

  private final Http2Input input;
  private final FloodLimits floodLimits = new FloodLimits();

  /** By half the stream id, since only odd ids are used. */
  private final SequenceMap<S> streams = new SequenceMap<>();

  private int lastStreamId = -1;

  /**
   * Creates an endpoint that announces {@code settings}, and keeps {@code unindexedHeaders} out of
   * the HPACK table. The initial window of a stream must exceed any permitted body, because only
   * the connection's window is ever extended.
   */
  Http2Endpoint(boolean isServer, Http2Settings settings, SensitivityDetector unindexedHeaders) {
    output = new Http2Output<>(unindexedHeaders, this::finishMessage, this::tryResumeStream);
    input =
        new Http2Input(
            isServer,
            Objects.requireNonNull(settings.maxHeaderListSize()),
            new FrameListener(),
            this::handleError,
            output);
    if (!isServer) {
      output.writeClientPreface();
    }
    output.writeSettings(settings);
    output.writeConnectionWindowUpdate(CONNECTION_WINDOW_BYTES - DEFAULT_WINDOW_SIZE);
  }

  /** Appends the HTTP/2 codec to {@code pipeline}. */
  public final void installHandlers(ChannelPipeline pipeline) {
    pipeline.addLast(output, input);
  }

  protected void handlePingAcknowledgement(long payload) {}

  /** Called for each header block that is not on an even stream. */
  abstract void receiveHeaders(int streamId, Http2Headers headers, boolean isLastFrame)
      throws Http2Exception;

  abstract void receiveData(S stream, ByteBuf data, boolean isLastFrame) throws Http2Exception;

  void receiveSettings(Http2Settings settings) {}

  void receiveGoAway(int lastProcessedId, boolean isGraceful) {}

  /** Returns true if the held-back body of {@code stream} may be sent, and otherwise closes it. */
  boolean tryResumeStream(S stream) {
    return true;
  }

  /** Called after the last frame of an outbound message. */
  void finishMessage(S stream) {}

  /** Called when a reset from either end, or a stream error, has closed {@code stream}. */
  abstract void failStream(S stream);

  /** Returns the highest stream id that this end may have acted on as a server. */
  abstract int getLastProcessedId();

  /** Resets the stream of {@code error}, which may never have been opened. */
  void handleStreamError(int streamId, Http2Exception error) {
    output.writeReset(streamId, error.error());
    abortStream(streamId);
  }

  protected final int getStreamCount() {
    return streams.size();
  }

  /** Returns a copy, oldest first. */
  protected final List<S> listStreams() {
    return List.copyOf(streams.values());
  }

  protected final void writePing(long payload) {
    output.writePing(false, payload);
  }

  final int getLastStreamId() {
    return lastStreamId;
  }

  /** Uses up the ids through {@code streamId}. */
  final void advanceStreamId(int streamId) {
    lastStreamId = Math.max(lastStreamId, streamId);
  }

  final void openStream(S stream) {
    advanceStreamId(stream.id);
    streams.add(stream.id / 2, stream);
  }

  final @Nullable S findStream(int streamId) {
    return streamId % 2 == 1 ? streams.get(streamId / 2) : null;
  }

  /** Returns whether {@code stream} was open. */
  final boolean closeStream(S stream) {
    if (stream.isClosed) {
      return false;
    }
    stream.isClosed = true;
    streams.remove(stream.id / 2);
    output.discardBlockedBody(stream);
    return true;
  }

  final void abortStream(int streamId) {
    if (findStream(streamId) instanceof S stream && closeStream(stream)) {
      failStream(stream);
    }
  }

  static void requireValidStream(boolean condition, int streamId, String message)
      throws Http2Exception {
    if (!condition) {
      throw Http2Exception.streamError(streamId, Http2Error.PROTOCOL_ERROR, message);
    }
  }

  /** Returns the error that ends the connection, or null if only a stream has failed. */
  private @Nullable Http2Exception handleError(Http2Exception error) {
    try {
      if (!Http2Exception.isStreamError(error)) {
        throw error;
      }
      floodLimits.countReset();
      handleStreamError(Http2Exception.streamId(error), error);
      return null;
    } catch (Http2Exception connectionError) {
      output.writeGoAway(getLastProcessedId(), connectionError.error());
      return connectionError;
    }
  }

  /** Ignores frames for closed streams: they can have been in transit at a reset. */
  private final class FrameListener extends Http2FrameAdapter {
    private int unacknowledgedByteCount;

    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      floodLimits.countSettings();
      floodLimits.countAcknowledgement(context.channel());
      output.applySettings(settings);
      receiveSettings(settings);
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
      requireValidConnection(streamId % 2 == 1, "HEADERS on an even stream");
      receiveHeaders(streamId, headers, isLastFrame);
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLastFrame)
        throws Http2Exception {
      requireValidConnection(streamId <= lastStreamId, "DATA on an idle stream");
      int length = data.readableBytes() + padding;
      unacknowledgedByteCount += length;
      if (unacknowledgedByteCount >= CONNECTION_WINDOW_BYTES / 2) {
        output.writeConnectionWindowUpdate(unacknowledgedByteCount);
        unacknowledgedByteCount = 0;
      }
      if (findStream(streamId) instanceof S stream) {
        receiveData(stream, data, isLastFrame);
      }
      return length;
    }

    @Override
    public void onWindowUpdateRead(ChannelHandlerContext context, int streamId, int increment)
        throws Http2Exception {
      floodLimits.countWindowUpdate(context.channel(), increment);
      if (streamId == CONNECTION_STREAM_ID) {
        output.extendConnectionWindow(increment);
      } else if (findStream(streamId) instanceof S stream) {
        output.extendStreamWindow(stream, increment);
      }
    }

    @Override
    public void onRstStreamRead(ChannelHandlerContext context, int streamId, long errorCode)
        throws Http2Exception {
      if (findStream(streamId) != null) {
        floodLimits.countReset();
        abortStream(streamId);
      }
    }

    @Override
    public void onPingRead(ChannelHandlerContext context, long data) throws Http2Exception {
      floodLimits.countAcknowledgement(context.channel());
      output.writePing(true, data);
    }

    @Override
    public void onPingAckRead(ChannelHandlerContext context, long data) {
      handlePingAcknowledgement(data);
    }

    @Override
    public void onPushPromiseRead(
        ChannelHandlerContext context,
        int streamId,
        int promisedStreamId,
        Http2Headers headers,
        int padding)
        throws Http2Exception {
      throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, "Push is disabled");
    }

    @Override
    public void onGoAwayRead(
        ChannelHandlerContext context, int lastProcessedId, long errorCode, ByteBuf debugData) {
      receiveGoAway(lastProcessedId, errorCode == Http2Error.NO_ERROR.code());
    }

    private static void requireValidConnection(boolean condition, String message)
        throws Http2Exception {
      if (!condition) {
        throw Http2Exception.connectionError(Http2Error.PROTOCOL_ERROR, message);
      }
    }
  }
}
