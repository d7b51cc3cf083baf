package dev.lantern.common.http2;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;

/**
 * The server's end of a connection, for the stand-ins and the warm-up. It validates requests, and
 * passes on their parts. It is not meant for untrusted clients: merchants are served by Netty's own
 * layer.
 */
public abstract class Http2Server<S extends Http2Stream> extends Http2Endpoint<S> {
  private static final Http2Headers HEADERS_TOO_LARGE =
      ReadOnlyHttp2Headers.serverHeaders(
          false, HttpResponseStatus.REQUEST_HEADER_FIELDS_TOO_LARGE.codeAsText());

  /** What a server announces. The subclass enforces {@code maxBodyBytes}. */
  public record Limits(int maxStreamCount, int maxHeaderBytes, int maxBodyBytes) {}

  private final int maxStreamCount;

  /** Creates a server that keeps {@code unindexedHeaders} out of the HPACK table. */
  protected Http2Server(Limits limits, SensitivityDetector unindexedHeaders) {
    super(
        true,
        new Http2Settings()
            .maxConcurrentStreams(limits.maxStreamCount())
            .maxHeaderListSize(limits.maxHeaderBytes())
            .initialWindowSize(4 * limits.maxBodyBytes()),
        unindexedHeaders);
    maxStreamCount = limits.maxStreamCount();
  }

  /** Returns the state for a new request. It must not respond yet. */
  protected abstract S createStream(int streamId, Http2Headers headers);

  /**
   * Called for each part of a request, first with no data for its headers, until the stream closes.
   */
  protected abstract void handleRequestPart(S stream, ByteBuf data, boolean isLast);

  /** Called when a stream has been reset, or its whole response has been turned into frames. */
  protected void handleStreamClose(S stream) {}

  /** Responds, unless the stream has been reset. The request need not be complete. */
  protected final void writeResponse(S stream, Http2Headers headers, byte[] body) {
    if (!stream.isClosed) {
      output.writeMessage(stream, headers, body);
    }
  }

  @Override
  final void receiveHeaders(int streamId, Http2Headers headers, boolean isLastFrame)
      throws Http2Exception {
    if (streamId > getLastStreamId()) {
      advanceStreamId(streamId);
      startRequest(streamId, headers, isLastFrame);
    } else if (findStream(streamId) instanceof S stream) {
      requireValidStream(isLastFrame, streamId, "Trailers that do not end the stream");
      receiveData(stream, Unpooled.EMPTY_BUFFER, true);
    }
  }

  @Override
  final void receiveData(S stream, ByteBuf data, boolean isLastFrame) throws Http2Exception {
    if (stream.isInboundComplete) {
      throw Http2Exception.streamError(
          stream.id, Http2Error.STREAM_CLOSED, "A frame after the end of the request");
    }
    if (stream.remainingContentLength != Http2Stream.NO_CONTENT_LENGTH) {
      stream.remainingContentLength -= data.readableBytes();
      requireValidStream(
          isLastFrame ? stream.remainingContentLength == 0 : stream.remainingContentLength >= 0,
          stream.id,
          "The body does not match Content-Length");
    }
    stream.isInboundComplete = isLastFrame;
    handleRequestPart(stream, data, isLastFrame);
  }

  @Override
  final void finishMessage(S stream) {
    if (!stream.isInboundComplete) {
      // Asks the client to stop sending the request, and to keep the response (RFC 9113, 8.1).
      output.writeReset(stream.id, Http2Error.NO_ERROR);
    }
    closeStream(stream);
    handleStreamClose(stream);
  }

  @Override
  final void failStream(S stream) {
    handleStreamClose(stream);
  }

  @Override
  final void handleStreamError(int streamId, Http2Exception error) {
    boolean isNewStream = streamId > getLastStreamId();
    advanceStreamId(streamId);
    if (isNewStream && error instanceof Http2Exception.HeaderListSizeException) {
      output.writeHeaders(streamId, HEADERS_TOO_LARGE, true);
      output.writeReset(streamId, Http2Error.NO_ERROR);
    } else {
      super.handleStreamError(streamId, error);
    }
  }

  @Override
  final int getLastProcessedId() {
    return Math.max(getLastStreamId(), 0);
  }

  private void startRequest(int streamId, Http2Headers headers, boolean isComplete)
      throws Http2Exception {
    if (getStreamCount() >= maxStreamCount) {
      throw Http2Exception.streamError(streamId, Http2Error.REFUSED_STREAM, "No capacity");
    }
    requireValidStream(
        headers.method() != null && headers.path() != null, streamId, "No :method or no :path");
    long contentLength = parseContentLength(streamId, headers);
    S stream = createStream(streamId, headers);
    stream.remainingContentLength = contentLength;
    openStream(stream);
    receiveData(stream, Unpooled.EMPTY_BUFFER, isComplete);
  }

  private static long parseContentLength(int streamId, Http2Headers headers) throws Http2Exception {
    if (!headers.contains(HttpHeaderNames.CONTENT_LENGTH)) {
      return Http2Stream.NO_CONTENT_LENGTH;
    }
    try {
      return HttpUtil.normalizeAndGetContentLength(
          headers.getAll(HttpHeaderNames.CONTENT_LENGTH), false, true);
    } catch (IllegalArgumentException e) {
      throw Http2Exception.streamError(
          streamId, Http2Error.PROTOCOL_ERROR, "Content-Length is invalid");
    }
  }
}
