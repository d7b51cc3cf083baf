package dev.lantern.sandbox.load;

import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.http2.Http2Client;
import dev.lantern.sandbox.history.proto.Failure;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/2 connection over TLS, used on one event loop. It never resends: every request ends in
 * exactly one call of the listener, so the history shows all that the server may have received.
 */
final class Connection extends Http2Client {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  private static final long PING_INTERVAL_US = 500_000;

  /** These two spread a backlog over the pool, and so over the gateways' event loops. */
  private static final int MAX_OPEN_REQUEST_COUNT = 4_096;

  private static final int MAX_REQUESTS_PER_FLUSH = 64;

  private final AsciiString authority;
  private final RunClock clock;
  private final Request.Listener listener;
  private final SequenceMap<Request> requestsByStreamId = new SequenceMap<>();
  private final Channel channel;

  private boolean isEstablished;
  private @Nullable String closeReason;
  private long lastReadAtUs;
  private long lastPingAtUs;
  private boolean needsFlush;
  private int unflushedRequestCount;

  Connection(Connector connector, EventLoop loop, RunClock clock, Request.Listener listener) {
    // Indexing values that rarely repeat would only churn the HPACK table.
    super((name, _) ->
        IDEMPOTENCY_KEY.contentEquals(name) || HttpHeaderNames.AUTHORIZATION.contentEquals(name));
    Connector.Destination destination = connector.selectDestination();
    this.authority = new AsciiString(destination.url.getAuthority());
    this.clock = clock;
    this.listener = listener;
    lastReadAtUs = clock.getNowUs();
    ChannelFuture connected = connector.connect(destination, loop, this::initializeChannel);
    channel = connected.channel();
    connected.addListener(result -> closeOnError(result.cause()));
    channel.closeFuture().addListener(_ -> close(Failure.RESET, "Connection closed"));
  }

  private void initializeChannel(Channel newChannel) {
    newChannel
        .pipeline()
        .get(SslHandler.class)
        .handshakeFuture()
        .addListener(result -> closeOnError(result.cause()));
    installHandlers(newChannel.pipeline());
    newChannel.pipeline().addLast(new ChannelErrorHandler());
  }

  /** Returns why the connection closed, or null while it is open or connecting. */
  @Nullable String getCloseReason() {
    return closeReason;
  }

  boolean isConnecting() {
    return !isEstablished && closeReason == null;
  }

  boolean wasEstablished() {
    return isEstablished;
  }

  boolean canSend() {
    return unflushedRequestCount < MAX_REQUESTS_PER_FLUSH && hasFreeStream();
  }

  boolean hasFreeStream() {
    return isEstablished
        && requestsByStreamId.size() < MAX_OPEN_REQUEST_COUNT
        && closeReason == null
        && !isExpiring()
        && channel.isWritable()
        && canWriteRequest();
  }

  boolean isIdle() {
    return requestsByStreamId.size() == 0;
  }

  /** Buffers {@code request} until {@link #flush}. Requires {@link #canSend}. */
  void send(Request request) {
    MerchantOperation operation = request.operation;
    byte[] body = request.formatBody().getBytes(StandardCharsets.ISO_8859_1);
    Http2Headers headers =
        ReadOnlyHttp2Headers.clientHeaders(
            false,
            HttpMethod.POST.asciiName(),
            operation.specification.path(),
            HttpScheme.HTTPS.name(),
            authority,
            HttpHeaderNames.CONTENT_TYPE,
            HttpHeaderValues.APPLICATION_X_WWW_FORM_URLENCODED,
            HttpHeaderNames.AUTHORIZATION,
            operation.merchant.authorization(),
            IDEMPOTENCY_KEY,
            new AsciiString(operation.idempotencyKey.getBytes(StandardCharsets.ISO_8859_1), false));
    request.streamId = writeRequest(headers, body);
    requestsByStreamId.add(request.streamId, request);
    unflushedRequestCount++;
    needsFlush = true;
  }

  void flush() {
    if (needsFlush) {
      needsFlush = false;
      unflushedRequestCount = 0;
      channel.flush();
    }
  }

  /**
   * Pings a quiet server, and closes the connection if nothing arrives for {@code timeoutUs} after
   * that. Timing from the PING keeps a pause of this process from looking like the server's.
   */
  void checkLiveness(long nowUs, long timeoutUs) {
    boolean isPingOutstanding = lastPingAtUs > lastReadAtUs;
    if (!isEstablished) {
      if (nowUs - lastReadAtUs > timeoutUs) {
        close(Failure.TIMEOUT, "Connect timeout");
      }
    } else if (isPingOutstanding && nowUs - lastPingAtUs > timeoutUs) {
      close(Failure.TIMEOUT, "Connection silent");
    } else if (isExpiring() && isIdle()) {
      close(Failure.NO_FAILURE, "Connection exhausted");
    } else if (!isPingOutstanding && nowUs - lastReadAtUs > PING_INTERVAL_US) {
      lastPingAtUs = nowUs;
      writePing(0);
      needsFlush = true;
    }
  }

  void cancelOverdueRequests(long nowUs) {
    // Visiting every open request would stall the loop for milliseconds, which counts as latency.
    List<Request> overdueRequests =
        requestsByStreamId.values().stream()
            .takeWhile(request -> nowUs - request.sentAtUs > Request.TIMEOUT_US)
            .toList();
    for (Request request : overdueRequests) {
      failRequest(request.streamId, Failure.TIMEOUT, "Request timeout");
      cancelStream(request.streamId);
      needsFlush = true;
    }
  }

  /** Closes the socket and fails the requests in flight with {@code reason}. */
  void close(Failure failure, String reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    List.copyOf(requestsByStreamId.values())
        .forEach(request -> failRequest(request.streamId, failure, reason));
    Connector.closeSocket(channel);
  }

  private void closeOnError(@Nullable Throwable error) {
    if (error != null) {
      close(Failure.RESET, Connector.describeError(error));
    }
  }

  @Override
  protected void handleHandshake() {
    lastReadAtUs = clock.getNowUs();
    isEstablished = true;
  }

  @Override
  protected void handlePingAcknowledgement(long payload) {
    lastReadAtUs = clock.getNowUs();
  }

  @Override
  protected void handleResponse(int streamId, Http2Headers headers, byte[] body) {
    lastReadAtUs = clock.getNowUs();
    Request request = requestsByStreamId.remove(streamId);
    if (request != null) {
      listener.handleResponse(request, headers, body);
    }
  }

  @Override
  protected void handleStreamFailure(int streamId) {
    failRequest(streamId, Failure.RESET, "Stream closed without a response");
  }

  private void failRequest(int streamId, Failure failure, String reason) {
    Request request = requestsByStreamId.remove(streamId);
    if (request != null) {
      listener.handleFailure(request, failure, reason);
    }
  }

  private final class ChannelErrorHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext unused, Throwable error) {
      closeOnError(error);
    }
  }
}
