package dev.lantern.common.http2;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2HeadersEncoder.SensitivityDetector;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The client's end of a connection. It exchanges whole messages, and never resends one. */
public abstract class Http2Client extends Http2Endpoint<Http2Client.ClientStream> {
  private static final int MAX_BODY_BYTES = 2 << 20;
  private static final int DEFAULT_STREAM_LIMIT = 1_000_000;

  /** Stream ids end at 2^31. The remainder lasts for hours, while a replacement takes seconds. */
  private static final int EXPIRING_STREAM_ID = 2_000_000_000;

  /** A stream whose response is incomplete. */
  static final class ClientStream extends Http2Stream {
    private @Nullable Response response;
    private boolean hasInboundHeaders;

    private ClientStream(int id) {
      super(id);
    }
  }

  private record Response(Http2Headers headers, BodyBuffer body) {}

  private long peerStreamLimit = DEFAULT_STREAM_LIMIT;
  private boolean hasPeerSettings;
  private boolean hasReceivedGoAway;

  protected Http2Client() {
    this(Http2HeadersEncoder.NEVER_SENSITIVE);
  }

  /** Creates a client that keeps {@code unindexedHeaders} out of the HPACK table. */
  protected Http2Client(SensitivityDetector unindexedHeaders) {
    super(
        false,
        Http2Settings.defaultSettings().pushEnabled(false).initialWindowSize(2 * MAX_BODY_BYTES),
        unindexedHeaders);
  }

  /** Returns whether the client must soon replace this connection, or already has to. */
  public boolean isExpiring() {
    return hasReceivedGoAway || getLastStreamId() > EXPIRING_STREAM_ID;
  }

  /** Called once, when the server's settings have arrived. */
  protected void handleHandshake() {}

  /** Called with each complete response. */
  protected abstract void handleResponse(int streamId, Http2Headers headers, byte[] body);

  /** Called when a stream ends without a response. A closed channel reports nothing. */
  protected void handleStreamFailure(int streamId) {}

  /**
   * Called when a stream ends whose request the server cannot have processed: its body is
   * incomplete, or it is above the last stream of a graceful GOAWAY (RFC 9113, section 8.7).
   */
  protected void handleUnprocessedRequest(int streamId) {
    handleStreamFailure(streamId);
  }

  /** Returns whether the part of a request that flow control held back may still be sent. */
  protected boolean mayCompleteRequest(int streamId) {
    return true;
  }

  /** Called at the first GOAWAY, with the number of requests that the server may have processed. */
  protected void handleGoAway(int processedRequestCount) {}

  protected final long getPeerStreamLimit() {
    return peerStreamLimit;
  }

  protected final boolean canWriteRequest() {
    return getStreamCount() < peerStreamLimit
        && !hasReceivedGoAway
        && getLastStreamId() < Integer.MAX_VALUE;
  }

  /** Opens a stream and returns its id. Requires {@link #canWriteRequest}. */
  protected final int writeRequest(Http2Headers headers, byte[] body) {
    ClientStream stream = new ClientStream(getLastStreamId() + 2);
    openStream(stream);
    output.writeMessage(stream, headers, body);
    return stream.id;
  }

  /** Resets the stream if it is still open. */
  protected final void cancelStream(int streamId) {
    if (findStream(streamId) instanceof ClientStream stream && closeStream(stream)) {
      output.writeReset(streamId, Http2Error.CANCEL);
    }
  }

  @Override
  final void receiveSettings(Http2Settings settings) {
    peerStreamLimit = Objects.requireNonNullElse(settings.maxConcurrentStreams(), peerStreamLimit);
    if (!hasPeerSettings) {
      hasPeerSettings = true;
      handleHandshake();
    }
  }

  @Override
  final void receiveHeaders(int streamId, Http2Headers headers, boolean isLastFrame)
      throws Http2Exception {
    ClientStream stream = findStream(streamId);
    if (stream == null) {
      return;
    }
    stream.hasInboundHeaders = true;
    // An interim response precedes the message's headers, and trailers follow them.
    if (stream.response == null && isFinalResponse(headers)) {
      stream.response = new Response(headers, new BodyBuffer());
    }
    if (isLastFrame) {
      completeResponse(stream);
    }
  }

  @Override
  final void receiveData(ClientStream stream, ByteBuf data, boolean isLastFrame)
      throws Http2Exception {
    BodyBuffer body = requireResponse(stream).body();
    requireValidStream(
        body.getLength() + data.readableBytes() <= MAX_BODY_BYTES, stream.id, "Body above 2 MiB");
    body.appendData(data);
    if (isLastFrame) {
      completeResponse(stream);
    }
  }

  @Override
  final void receiveGoAway(int lastProcessedId, boolean isGraceful) {
    if (!hasReceivedGoAway) {
      handleGoAway(Math.ceilDiv(lastProcessedId, 2));
    }
    hasReceivedGoAway = true;
    for (ClientStream stream : listStreams()) {
      if (stream.id <= lastProcessedId) {
        continue;
      }
      // A server that fails, or that has begun to respond, can name too low a stream.
      if (!isGraceful || stream.hasInboundHeaders) {
        abortStream(stream.id);
      } else if (closeStream(stream)) {
        handleUnprocessedRequest(stream.id);
      }
    }
  }

  @Override
  final boolean tryResumeStream(ClientStream stream) {
    if (mayCompleteRequest(stream.id)) {
      return true;
    }
    cancelStream(stream.id);
    if (stream.hasInboundHeaders) {
      handleStreamFailure(stream.id);
    } else {
      handleUnprocessedRequest(stream.id);
    }
    return false;
  }

  @Override
  final void failStream(ClientStream stream) {
    handleStreamFailure(stream.id);
  }

  @Override
  final int getLastProcessedId() {
    return 0;
  }

  private void completeResponse(ClientStream stream) throws Http2Exception {
    Response response = requireResponse(stream);
    if (stream.blockedBody == null) {
      closeStream(stream);
    } else {
      // The server has responded without waiting for the rest of the request.
      cancelStream(stream.id);
    }
    handleResponse(stream.id, response.headers(), response.body().takeBody());
  }

  private static boolean isFinalResponse(Http2Headers headers) {
    CharSequence status = headers.status();
    return status != null && HttpStatusClass.valueOf(status) != HttpStatusClass.INFORMATIONAL;
  }

  private static Response requireResponse(ClientStream stream) throws Http2Exception {
    requireValidStream(stream.response != null, stream.id, "Response without headers");
    return Objects.requireNonNull(stream.response);
  }
}
