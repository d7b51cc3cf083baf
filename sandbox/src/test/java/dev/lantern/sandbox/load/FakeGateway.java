package dev.lantern.sandbox.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** An HTTP/1.1 and HTTP/2 server whose answers a test scripts. Runs on one thread. */
final class FakeGateway implements AutoCloseable {
  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final Map<String, Integer> requestCountsByKey = new HashMap<>();
  private final Map<String, String> amountsByKey = new HashMap<>();
  private final AtomicInteger connectionCount = new AtomicInteger();
  private final Consumer<Call> script;
  private final LoadTarget target;
  private final CompletableFuture<Void> secondFailedCheck = new CompletableFuture<>();
  private volatile boolean isReady = true;
  private int failedCheckCount;

  FakeGateway(Path directory, Consumer<Call> script) throws Exception {
    this.script = script;
    X509Bundle bundle =
        new CertificateBuilder()
            .subject("CN=localhost")
            .addSanDnsName("localhost")
            .setIsCertificateAuthority(true)
            .buildSelfSigned();
    TlsIdentity identity = TlsIdentity.inDirectory(directory, "server");
    Files.writeString(identity.certificateFile(), bundle.getCertificatePEM());
    Files.writeString(identity.privateKeyFile(), bundle.getPrivateKeyPEM());
    Channel server =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                createInitializer(TlsContexts.createServerContext(identity, "h2", "http/1.1")))
            .bind(InetAddress.getLoopbackAddress(), 0)
            .sync()
            .channel();
    URI url =
        URI.create("https://localhost:" + ((InetSocketAddress) server.localAddress()).getPort());
    Path merchants =
        Files.writeString(
            directory.resolve("merchants.jsonl"),
            """
            {"id": "acct_1", "api_key": "sk_1"}
            {"id": "acct_2", "api_key": "sk_2"}
            """);
    target =
        new LoadTarget(
            List.of(url), identity.certificateFile(), merchants, List.of(url), List.of());
  }

  LoadTarget getTarget() {
    return target;
  }

  int getConnectionCount() {
    return connectionCount.get();
  }

  @Override
  public void close() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  /** Makes {@code GET /ready} fail. Completes when a second check shows that one has ended. */
  CompletableFuture<Void> failHealthChecks() {
    isReady = false;
    return secondFailedCheck;
  }

  private void answerHealthCheck(Channel stream) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            isReady ? HttpResponseStatus.OK : HttpResponseStatus.SERVICE_UNAVAILABLE);
    response.headers().addInt("content-length", 0);
    stream.writeAndFlush(response);
    if (!isReady && ++failedCheckCount == 2) {
      secondFailedCheck.complete(null);
    }
  }

  private ChannelInitializer<Channel> createInitializer(SslContext tls) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        connectionCount.incrementAndGet();
        channel.pipeline().addLast(tls.newHandler(channel.alloc()), new ProtocolSelector());
      }
    };
  }

  private final class ProtocolSelector extends ApplicationProtocolNegotiationHandler {
    private ProtocolSelector() {
      super("http/1.1");
    }

    @Override
    protected void configurePipeline(ChannelHandlerContext context, String protocol) {
      Channel connection = context.channel();
      ChannelPipeline pipeline = connection.pipeline();
      if (protocol.equals("h2")) {
        pipeline.addLast(
            Http2FrameCodecBuilder.forServer().gracefulShutdownTimeoutMillis(0).build(),
            new Http2MultiplexHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel stream) {
                    stream.pipeline().addLast(new Http2StreamFrameToHttpObjectCodec(true));
                    addRequestHandlers(stream.pipeline(), connection);
                  }
                }));
      } else {
        addRequestHandlers(pipeline.addLast(new HttpServerCodec()), connection);
      }
      pipeline.addLast(new DiscardingHandler());
    }

    private void addRequestHandlers(ChannelPipeline pipeline, Channel connection) {
      pipeline.addLast(
          new HttpObjectAggregator(1 << 16),
          new SimpleChannelInboundHandler<FullHttpRequest>() {
            @Override
            protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
              if (request.uri().equals("/ready")) {
                answerHealthCheck(context.channel());
              } else {
                new Call(connection, context.channel(), request).handleRequest();
              }
            }
          });
    }
  }

  /** One request. A request that changes the amount of a known key is rejected unscripted. */
  final class Call {
    private final Channel connection;
    private final Channel stream;
    private final String body;
    private final String key;
    private final String authorization;
    private int requestNumber;

    private Call(Channel connection, Channel stream, FullHttpRequest request) {
      this.connection = connection;
      this.stream = stream;
      body = request.content().toString(UTF_8);
      key = Objects.requireNonNull(request.headers().get("idempotency-key"));
      authorization = Objects.requireNonNull(request.headers().get("authorization"));
    }

    Channel getConnection() {
      return connection;
    }

    String getAuthorization() {
      return authorization;
    }

    /** Returns 1 for the first request with this key, 2 for the second, and so on. */
    int getRequestNumber() {
      return requestNumber;
    }

    void approve(String idSuffix) {
      respond(200, formatPayment(idSuffix, "succeeded", "approved"));
    }

    void answerPending() {
      respond(202, formatPayment("", "processing", "pending"));
    }

    void refuse() {
      respond(503, "{\"error\": {\"type\": \"api_error\"}}");
    }

    void closeConnection() {
      connection.close();
    }

    /** Discards all further input, so that not even a PING is answered. */
    void silenceConnection() {
      connection.pipeline().addFirst(new DiscardingHandler());
    }

    private void handleRequest() {
      String amount = getParameter("amount");
      if (amountsByKey.computeIfAbsent(key, _ -> amount).equals(amount)) {
        requestNumber = requestCountsByKey.merge(key, 1, Integer::sum);
        script.accept(this);
      } else {
        respond(400, "{\"error\": {\"type\": \"idempotency_error\"}}");
      }
    }

    private String getParameter(String name) {
      return new QueryStringDecoder(body, false).parameters().get(name).getFirst();
    }

    private String formatPayment(String idSuffix, String status, String outcome) {
      return """
      {"id": "pi_%s%s", "amount": %s, "currency": "%s", "status": "%s", "outcome": "%s"}
      """
          .formatted(
              key, idSuffix, getParameter("amount"), getParameter("currency"), status, outcome);
    }

    private void respond(int status, String json) {
      FullHttpResponse response =
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1,
              HttpResponseStatus.valueOf(status),
              ByteBufUtil.writeUtf8(stream.alloc(), json));
      response
          .headers()
          .addInt("content-length", json.length())
          .add("lantern-site", "a")
          .add("lantern-epoch", "1")
          .add("retry-after", "0")
          .add("stripe-should-retry", "true")
          .add("server-timing", "acquirer;dur=0")
          .add("idempotent-replayed", Boolean.toString(requestNumber > 1));
      stream.writeAndFlush(response);
    }
  }

  /** Drops messages, and the connection resets with which the generator ends a run. */
  private static final class DiscardingHandler extends SimpleChannelInboundHandler<Object> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, Object message) {}

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
      context.close();
    }
  }
}
