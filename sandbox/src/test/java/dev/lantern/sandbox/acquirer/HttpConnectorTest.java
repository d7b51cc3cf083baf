package dev.lantern.sandbox.acquirer;

import static dev.lantern.sandbox.acquirer.AcquirerFixture.waitUntil;
import static dev.lantern.sandbox.acquirer.Calls.createOperation;
import static dev.lantern.sandbox.acquirer.Calls.createSale;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.AcquirerMetrics;
import dev.lantern.acquirer.Acquirers;
import dev.lantern.acquirer.ConnectorContext;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The connector against an HTTP/2 server with behaviors that the simulators lack. */
final class HttpConnectorTest {
  private static final int MAX_STREAM_COUNT = 10;
  private static final String HOST = "127.0.0.1";

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
  private final EventLoop loop = loops.next();
  private final AtomicInteger requestCount = new AtomicInteger();
  private final List<Long> lateReferences = new CopyOnWriteArrayList<>();
  private final Acquirers acquirers;
  private volatile boolean sendsGoAway;
  private volatile int crossedRequestCount;
  private volatile boolean isDraining;
  private volatile boolean ignoresFirstConnection;
  private @Nullable Channel firstConnection;
  private volatile String responseBody = "{\"status\":\"declined\"}";

  HttpConnectorTest(@TempDir Path directory) throws IOException {
    Secrets secrets = new Secrets(directory);
    SecretsInitializer.createClusterKeys(secrets);
    TlsIdentity identity = TlsIdentity.inDirectory(directory, "server");
    new CertificateAuthority(secrets)
        .issueServerCertificate("acquirers", List.of(SimulatedAcquirers.SERVER_NAME), identity);
    Endpoint endpoint =
        startServer(TlsContexts.createServerContext(identity, ApplicationProtocolNames.HTTP_2));
    List<AcquirerProfile> profiles =
        SimulatedAcquirers.createProfiles(
                new SimulatorOptions(1, 0, true, null),
                SimulatedAcquirers.NAMES.stream()
                    .collect(Collectors.toMap(name -> name, _ -> endpoint)),
                secrets.getCaCertificateFile())
            .stream()
            .filter(profile -> profile.name().equals("b"))
            .toList();
    ConnectorContext context =
        new ConnectorContext(
            new EventLoopScheduler(loop),
            loop,
            Location.A,
            HOST,
            ByteString::toStringUtf8,
            new AcquirerMetrics(new PrometheusRegistry()));
    acquirers =
        loop.submit(() -> new Acquirers(profiles, context, 1)).syncUninterruptibly().getNow();
    loop.execute(
        () -> acquirers.setLateResultHandler((_, reference, _) -> lateReferences.add(reference)));
    waitUntil("the link is up", () -> !acquirers.getReachableAcquirers().isEmpty());
  }

  @AfterEach
  void stopLoops() {
    loop.submit(acquirers::close).syncUninterruptibly();
    loops.shutdownGracefully(0, 1, SECONDS).syncUninterruptibly();
  }

  @Test
  void sendsEachCallOnceAboveTheStreamLimit() {
    int callCount = 4 * MAX_STREAM_COUNT;

    var results = Stream.generate(this::startSale).limit(callCount).toList();

    assertThat(results).extracting(CompletableFuture::join).containsOnly(Status.DECLINED);
    assertThat(requestCount).hasValue(callCount);
  }

  @Test
  void reservesNoMorePaymentsThanItHasStreams() throws Exception {
    Callable<Long> reserveBurst =
        () ->
            Stream.generate(() -> acquirers.getRouter().reserveAcquirer(_ -> false))
                .limit(8 * MAX_STREAM_COUNT)
                .filter("b"::equals)
                .count();

    assertThat(loop.submit(reserveBurst).get()).isEqualTo(MAX_STREAM_COUNT);
  }

  @Test
  void sendsACallThatFollowsGoAwayOnTheNextConnection() {
    sendsGoAway = true;

    for (int index = 0; index < 3; index++) {
      assertThat(startSale().join()).isEqualTo(Status.DECLINED);
    }
    assertThat(requestCount).hasValue(3);
  }

  @Test
  void writesACallThatCrossedGoAwayOnTheNextConnection() {
    crossedRequestCount = 1;

    assertThat(startSale().join()).isEqualTo(Status.DECLINED);
    assertThat(requestCount).hasValue(1);
  }

  @Test
  void endsACallThatCrossesGoAwayOnEveryConnection() {
    crossedRequestCount = Integer.MAX_VALUE;

    assertThat(startSale().join()).isEqualTo(Status.NOT_PROCESSED);
  }

  @Test
  void routesNoPaymentToAServerWhileItEndsEachNewConnection() {
    assertThat(startSale().join()).isEqualTo(Status.DECLINED);
    sendsGoAway = true;
    isDraining = true;
    assertThat(startSale().join()).isEqualTo(Status.DECLINED);

    waitUntil("the acquirer gets no payment", () -> !isRoutable());

    isDraining = false;
    waitUntil("the acquirer gets payments", this::isRoutable);
  }

  @Test
  void replacesAConnectionThatAnswersOnlyPings() {
    ignoresFirstConnection = true;

    assertThat(Stream.generate(() -> startSale().join()).limit(8).anyMatch(Status.DECLINED::equals))
        .isTrue();
  }

  @Test
  void decidesNoCallWithTheResponseAboutAnotherReference() {
    responseBody =
        "{\"status\":\"approved\",\"transaction_id\":1,\"reference\":\"%s\"}"
            .formatted(AcquirerReferences.formatReference(42));

    assertThat(startSale().join()).isEqualTo(Status.UNKNOWN);
    assertThat(lateReferences).containsExactly(42L);
  }

  private boolean isRoutable() {
    Callable<Boolean> reserveAndRelease =
        () -> {
          String acquirer = acquirers.getRouter().reserveAcquirer(_ -> false);
          if (acquirer != null) {
            acquirers.getRouter().releaseAcquirer(acquirer);
          }
          return acquirer != null;
        };
    return loop.submit(reserveAndRelease).syncUninterruptibly().getNow();
  }

  private CompletableFuture<Status> startSale() {
    AcquirerCall call = createSale(createOperation()).setAcquirer("b").build();
    CompletableFuture<Status> status = new CompletableFuture<>();
    loop.execute(
        () -> acquirers.send(call, () -> true, result -> status.complete(result.getStatus())));
    return status.orTimeout(30, SECONDS);
  }

  private Endpoint startServer(SslContext tlsContext) {
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(EpollServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            tlsContext.newHandler(channel.alloc()),
                            Http2FrameCodecBuilder.forServer()
                                .initialSettings(
                                    new Http2Settings().maxConcurrentStreams(MAX_STREAM_COUNT))
                                .build(),
                            new RequestHandler());
                  }
                })
            .bind(HOST, 0)
            .syncUninterruptibly()
            .channel();
    return new Endpoint(HOST, ((InetSocketAddress) listener.localAddress()).getPort());
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<Http2DataFrame> {
    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) throws Exception {
      if (isDraining && frame instanceof Http2SettingsFrame) {
        context.writeAndFlush(new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR));
      }
      super.channelRead(context, frame);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, Http2DataFrame frame) {
      firstConnection = Objects.requireNonNullElse(firstConnection, context.channel());
      if (ignoresFirstConnection && context.channel().equals(firstConnection)) {
        return;
      }
      if (crossedRequestCount > 0) {
        crossedRequestCount = crossedRequestCount - 1;
        Http2FrameCodec codec = context.pipeline().get(Http2FrameCodec.class);
        ChannelHandlerContext codecContext = context.pipeline().context(codec);
        codec.goAway(
            codecContext,
            0,
            Http2Error.NO_ERROR.code(),
            Unpooled.EMPTY_BUFFER,
            codecContext.newPromise());
        context.flush();
        return;
      }
      requestCount.incrementAndGet();
      if (sendsGoAway) {
        context.writeAndFlush(new DefaultHttp2GoAwayFrame(Http2Error.NO_ERROR));
      }
      Http2FrameStream stream = frame.stream();
      loop.schedule(
          () -> {
            context.write(
                new DefaultHttp2HeadersFrame(new DefaultHttp2Headers().status("200"))
                    .stream(stream));
            context.writeAndFlush(
                new DefaultHttp2DataFrame(Unpooled.copiedBuffer(responseBody, UTF_8), true)
                    .stream(stream));
          },
          sendsGoAway ? 0 : 100,
          MILLISECONDS);
    }
  }
}
