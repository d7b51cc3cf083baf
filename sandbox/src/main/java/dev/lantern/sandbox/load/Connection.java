package dev.lantern.sandbox.load;

import dev.lantern.common.collections.SequenceMap;
import dev.lantern.common.http2.Http2Client;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.ReadOnlyHttp2Headers;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/2 connection over TLS, used on one event loop. It never resends: every request ends in
 * exactly one call of the listener, so the history shows all that the server may have received.
 */
final class Connection extends Http2Client {
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("idempotency-key");
  private static final long REQUEST_TIMEOUT_US = 80 * RunClock.MICROS_PER_SECOND;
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

  Connection(
      URI url, Bootstrap bootstrap, SslContext tls, RunClock clock, Request.Listener listener) {
    // Indexing values that rarely repeat would only churn the HPACK table.
    super((name, _) ->
        IDEMPOTENCY_KEY.contentEquals(name) || HttpHeaderNames.AUTHORIZATION.contentEquals(name));
    this.authority = new AsciiString(url.getAuthority());
    this.clock = clock;
    this.listener = listener;
    lastReadAtUs = clock.getNowUs();
    int port = url.getPort() < 0 ? HttpScheme.HTTPS.port() : url.getPort();
    ChannelFuture connected =
        bootstrap
            .clone()
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel newChannel) {
                    SslHandler tlsHandler = tls.newHandler(newChannel.alloc(), url.getHost(), port);
                    tlsHandler
                        .handshakeFuture()
                        .addListener(result -> closeOnError(result.cause()));
                    installHandlers(newChannel.pipeline().addLast(tlsHandler));
                    newChannel.pipeline().addLast(new ChannelErrorHandler());
                  }
                })
            .connect(url.getHost(), port);
    channel = connected.channel();
    connected.addListener(result -> closeOnError(result.cause()));
    channel.closeFuture().addListener(_ -> close("Connection closed"));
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
        close("Connect timeout");
      }
    } else if (isPingOutstanding && nowUs - lastPingAtUs > timeoutUs) {
      close("Connection silent");
    } else if (isExpiring() && isIdle()) {
      close("Connection exhausted");
    } else if (!isPingOutstanding && nowUs - lastReadAtUs > PING_INTERVAL_US) {
      lastPingAtUs = nowUs;
      writePing();
      needsFlush = true;
    }
  }

  void cancelOverdueRequests(long nowUs) {
    // Visiting every open request would stall the loop for milliseconds, which counts as latency.
    List<Request> overdueRequests =
        requestsByStreamId.values().stream()
            .takeWhile(request -> nowUs - request.sentAtUs > REQUEST_TIMEOUT_US)
            .toList();
    for (Request request : overdueRequests) {
      failRequest(request.streamId, "Request timeout");
      cancelStream(request.streamId);
      needsFlush = true;
    }
  }

  /** Closes the socket and fails the requests in flight with {@code reason}. */
  void close(String reason) {
    if (closeReason != null) {
      return;
    }
    closeReason = reason;
    List.copyOf(requestsByStreamId.values())
        .forEach(request -> failRequest(request.streamId, reason));
    // Closing ahead of the TLS handler skips close_notify, which a silent peer would never read.
    ChannelHandlerContext first = channel.pipeline().firstContext();
    if (first != null) {
      first.close();
    }
  }

  private void closeOnError(@Nullable Throwable error) {
    if (error != null) {
      close(error.getClass().getSimpleName() + ": " + error.getMessage());
    }
  }

  @Override
  protected void handleHandshake() {
    lastReadAtUs = clock.getNowUs();
    isEstablished = true;
  }

  @Override
  protected void handlePingAcknowledgement() {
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
    failRequest(streamId, "Stream closed without a response");
  }

  private void failRequest(int streamId, String reason) {
    Request request = requestsByStreamId.remove(streamId);
    if (request != null) {
      listener.handleFailure(request, reason);
    }
  }

  private final class ChannelErrorHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext unused, Throwable error) {
      closeOnError(error);
    }
  }
}
