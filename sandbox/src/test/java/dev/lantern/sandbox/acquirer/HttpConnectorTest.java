package dev.lantern.sandbox.acquirer;

import static dev.lantern.sandbox.acquirer.AcquirerFixture.waitUntil;
import static dev.lantern.sandbox.acquirer.Calls.createOperation;
import static dev.lantern.sandbox.acquirer.Calls.createSale;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.acquirer.Acquirers;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2DataFrame;
import io.netty.handler.codec.http2.DefaultHttp2GoAwayFrame;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersFrame;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2DataFrame;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2FrameStream;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2SettingsFrame;
import io.netty.handler.ssl.ApplicationProtocolNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The connector against an HTTP/2 server with behaviors that the simulators lack. */
final class HttpConnectorTest {
  private static final int MAX_STREAM_COUNT = 10;

  private final AtomicInteger requestCount = new AtomicInteger();
  private final List<Long> lateReferences = new CopyOnWriteArrayList<>();
  private final ScriptedAcquirer server;
  private final EventLoop loop;
  private final Acquirers acquirers;
  private volatile boolean sendsGoAway;
  private volatile int crossedRequestCount;
  private volatile int responseDelayMs = 100;
  private volatile boolean isDraining;
  private volatile boolean refusesConnections;
  private volatile boolean refusesNextStream;
  private volatile boolean ignoresFirstConnection;
  private @Nullable Channel firstConnection;
  private volatile String responseBody = "{\"status\":\"declined\"}";

  HttpConnectorTest(@TempDir Path directory) throws IOException {
    server =
        new ScriptedAcquirer(
            directory,
            "b",
            pipeline ->
                pipeline.addLast(
                    Http2FrameCodecBuilder.forServer()
                        .initialSettings(new Http2Settings().maxConcurrentStreams(MAX_STREAM_COUNT))
                        .build(),
                    new RequestHandler()),
            ApplicationProtocolNames.HTTP_2);
    loop = server.loop;
    acquirers = server.acquirers;
    loop.execute(
        () -> acquirers.setLateResultHandler((_, reference, _) -> lateReferences.add(reference)));
  }

  @AfterEach
  void stopLoops() {
    server.close();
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
  void countsOverduePaymentsAgainstItsStreams() throws Exception {
    assertThat(loop.submit(() -> acquirers.hasSpareStreams("b", MAX_STREAM_COUNT - 1)).get())
        .isTrue();
    assertThat(loop.submit(() -> acquirers.hasSpareStreams("b", MAX_STREAM_COUNT)).get()).isFalse();
  }

  @Test
  void keepsASaleQueuedUntilTheSendDeadline() {
    refusesConnections = true;
    responseDelayMs = 2_300;
    var results = Stream.generate(this::startSale).limit(MAX_STREAM_COUNT + 1).toList();
    waitUntil("every stream has a call", () -> requestCount.get() >= MAX_STREAM_COUNT);
    responseDelayMs = 0;

    assertThat(results.getLast().join()).isEqualTo(Status.DECLINED);
  }

  @Test
  @ExpectedToFail("F11: a call whose stream is refused is in doubt, and its payment is voided")
  void writesACallAgainAfterItsStreamWasRefused() {
    refusesNextStream = true;

    assertThat(startSale().join()).isEqualTo(Status.DECLINED);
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
  void freesTheStreamsOfTimedOutCallsAtAConnectionLimit() {
    refusesConnections = true;
    ignoresFirstConnection = true;
    var results = Stream.generate(this::startSale).limit(MAX_STREAM_COUNT).toList();
    assertThat(results).extracting(CompletableFuture::join).containsOnly(Status.UNKNOWN);

    ignoresFirstConnection = false;

    waitUntil("a call is answered", () -> startSale().join() == Status.DECLINED);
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
    return server.startCall(createSale(createOperation()));
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<Http2DataFrame> {
    @Override
    public void channelActive(ChannelHandlerContext context) {
      if (refusesConnections) {
        context.pipeline().firstContext().close();
      }
    }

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
      if (refusesNextStream) {
        refusesNextStream = false;
        context.writeAndFlush(
            new DefaultHttp2ResetFrame(Http2Error.REFUSED_STREAM).stream(frame.stream()));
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
          sendsGoAway ? 0 : responseDelayMs,
          MILLISECONDS);
    }
  }
}
