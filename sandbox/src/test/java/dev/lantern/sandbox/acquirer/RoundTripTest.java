package dev.lantern.sandbox.acquirer;

import static dev.lantern.sandbox.acquirer.AcquirerFixture.waitUntil;
import static dev.lantern.sandbox.acquirer.Calls.createOperation;
import static dev.lantern.sandbox.acquirer.Calls.createSale;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.ssl.ApplicationProtocolNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The connector's estimate of the round trip to a distant acquirer. */
final class RoundTripTest {
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(200);

  @ParameterizedTest
  @CsvSource({"b, false", "e, false", "e, true"})
  void measuresTheWholeRoundTrip(String name, boolean isUnderLoad, @TempDir Path directory)
      throws IOException {
    ScriptedAcquirer server =
        name.equals("b")
            ? new ScriptedAcquirer(
                directory, name, RoundTripTest::installHttpServer, ApplicationProtocolNames.HTTP_2)
            : new ScriptedAcquirer(directory, name, RoundTripTest::installIsoServer);
    try {
      if (isUnderLoad) {
        server.loop.scheduleAtFixedRate(
            () -> server.startCall(createSale(createOperation())), 0, 10, MILLISECONDS);
      }

      // The slow rise alone takes over 20 samples to get there.
      waitUntil(
          "there is an estimate", () -> getRoundTripNanos(server, name) > ROUND_TRIP_NANOS / 3);

      assertThat(getRoundTripNanos(server, name)).isGreaterThanOrEqualTo(ROUND_TRIP_NANOS);
    } finally {
      server.close();
    }
  }

  private static long getRoundTripNanos(ScriptedAcquirer server, String name) {
    return server
        .loop
        .submit(() -> server.acquirers.getRoundTripNanos(name))
        .syncUninterruptibly()
        .getNow();
  }

  private static void installHttpServer(ChannelPipeline pipeline) {
    pipeline.addLast(new DelayHandler(), Http2FrameCodecBuilder.forServer().build());
  }

  private static void installIsoServer(ChannelPipeline pipeline) {
    pipeline.addLast(
        new DelayHandler(),
        IsoFields.FORMAT.getFraming().createFrameDecoder(),
        new IsoResponder(_ -> List.of("00")));
  }

  private static final class DelayHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      context
          .executor()
          .schedule(
              () -> context.fireChannelRead(bytes).fireChannelReadComplete(),
              ROUND_TRIP_NANOS,
              NANOSECONDS);
    }
  }
}
