package dev.lantern.sandbox.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.HttpConversionUtil;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** An established HTTP/1.1 connection with at most one request, used on one event loop. */
final class Http1Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final int INITIAL_REQUEST_BYTES = 1_280;

  /** With these, a request has the headers and the size of one from Stripe's Java SDK. */
  private static final byte[] CONSTANT_HEADERS =
      """
      Accept: application/json\r
      Accept-Charset: UTF-8\r
      Connection: keep-alive\r
      Content-Type: application/x-www-form-urlencoded;charset=UTF-8\r
      Stripe-Version: 2025-09-30.clover\r
      User-Agent: Stripe/v1 JavaBindings/30.0.0 lantern-load\r
      X-Stripe-Client-Telemetry: {"last_request_metrics":{"request_id":"req_0000000000000000",\
      "request_duration_ms":512}}\r
      X-Stripe-Client-User-Agent: {"java.vm.vendor":"Eclipse Adoptium","os.arch":"amd64",\
      "os.name":"Linux","java.version":"21.0.8","java.vendor":"Eclipse Adoptium",\
      "java.vm.version":"21.0.8+9-LTS","bindings.version":"30.0.0","publisher":"Stripe",\
      "lang":"Java","os.version":"6.12.0-100-generic"}\r
      \r
      """
          .getBytes(ISO_8859_1);

  /** The pool of a connection. */
  interface Owner {
    /** The connection is idle again, unless it is no longer {@link Http1Connection#isOpen}. */
    void handleResponse(
        Http1Connection connection, Request request, Http2Headers headers, byte[] body);

    /** Called once; {@code request} is the one that was waiting for its response. */
    void handleClose(Http1Connection connection, @Nullable Request request, String reason);
  }

  private final Channel channel;
  private final String authority;
  private final Owner owner;
  private @Nullable Request openRequest;
  private boolean isOpen = true;

  private Http1Connection(Channel channel, URI url, Owner owner) {
    this.channel = channel;
    this.authority = url.getAuthority();
    this.owner = owner;
  }

  /** Takes over a channel from {@link Handshakes}, and replaces its last handler. */
  static Http1Connection install(Channel channel, URI url, Owner owner) {
    Http1Connection connection = new Http1Connection(channel, url, owner);
    channel.pipeline().removeLast();
    channel
        .pipeline()
        .addLast(
            new HttpResponseDecoder(), new HttpObjectAggregator(MAX_RESPONSE_BYTES), connection);
    return connection;
  }

  boolean isOpen() {
    return isOpen;
  }

  void send(Request request) {
    openRequest = request;
    MerchantOperation operation = request.operation;
    String body = request.formatBody();
    ByteBuf buffer = channel.alloc().ioBuffer(INITIAL_REQUEST_BYTES);
    buffer.writeBytes(
        ("POST "
                + operation.specification.path()
                + " HTTP/1.1\r\nHost: "
                + authority
                + "\r\nAuthorization: "
                + operation.merchant.authorization()
                + "\r\nIdempotency-Key: "
                + operation.idempotencyKey
                + "\r\nContent-Length: "
                + body.length()
                + "\r\n")
            .getBytes(ISO_8859_1));
    buffer.writeBytes(CONSTANT_HEADERS).writeBytes(body.getBytes(ISO_8859_1));
    channel.writeAndFlush(buffer, channel.voidPromise());
  }

  void close(String reason) {
    if (isOpen) {
      isOpen = false;
      Connector.closeSocket(channel);
      Request request = openRequest;
      openRequest = null;
      owner.handleClose(this, request, reason);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    Request request = openRequest;
    if (request == null || response.decoderResult().isFailure()) {
      close("Malformed or unrequested response");
      return;
    }
    Http2Headers headers = HttpConversionUtil.toHttp2Headers(response, false);
    openRequest = null;
    if (!HttpUtil.isKeepAlive(response)) {
      close("Connection: close");
    }
    owner.handleResponse(this, request, headers, ByteBufUtil.getBytes(response.content()));
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    close("Connection closed");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    close(Connector.describeError(error));
  }
}
