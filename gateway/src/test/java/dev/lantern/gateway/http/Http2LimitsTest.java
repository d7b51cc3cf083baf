package dev.lantern.gateway.http;

import static dev.lantern.gateway.http.RawHttp2Client.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sends frames that cost a client less than the server, and expects a prompt end to each. */
@Timeout(60)
final class Http2LimitsTest {
  private final EchoServer server;
  private final RawHttp2Client client;

  Http2LimitsTest(@TempDir Path directory) throws IOException {
    Duration timeout = Duration.ofMinutes(1);
    server = new EchoServer(directory, 1, new HttpLimits(10, 128 << 20, timeout, timeout, timeout));
    client = new RawHttp2Client(server.openSocket("h2"));
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void doesNotUseAHeaderNameAsAFormat() throws Exception {
    long allocatedBefore = countAllocatedBytes();
    client.addHeaders(1, createHeaders("/echo").add(":%2000000000%", "x"), true);
    client.addHeaders(3, createHeaders("/echo"), true);
    client.sendFrames();

    assertThat(List.of(client.readFrame(), client.readFrame()))
        .containsExactly("1 RESET PROTOCOL_ERROR", "3 HEADERS");
    assertThat(countAllocatedBytes() - allocatedBefore).isLessThan(100 << 20);
  }

  @ParameterizedTest
  @CsvSource({
    "content-length, 3",
    "content-length, 5",
    "content-length, four",
    "connection, close",
    "Upper-Case, 1",
    ":path, /second"
  })
  void resetsAMalformedRequestWithoutServingIt(String name, String value) throws Exception {
    client.addHeaders(1, createHeaders("/defer").add(name, value), false);
    client.addFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, 1, Unpooled.copyInt(0));
    client.sendFrames();

    assertThat(client.readFrame()).isEqualTo("1 RESET PROTOCOL_ERROR");
    assertThat(server.deferredResponses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {17_000, 21_000, 200_000})
  void refusesOnlyTheRequestWithOversizedHeaders(int valueBytes) throws Exception {
    client.addHeaders(1, createHeaders("/defer").add("baggage", "~".repeat(valueBytes)), true);
    client.addHeaders(3, createHeaders("/echo"), true);
    client.sendFrames();

    assertThat(List.of(client.readFrame(), client.readFrame()))
        .containsExactly("1 HEADERS", "3 HEADERS");
    assertThat(server.deferredResponses).isEmpty();
  }

  @Test
  void closesTheConnectionAfterEmptyDataFrames() throws Exception {
    client.addHeaders(1, createHeaders("/echo"), false);
    for (int count = 0; count < 100; count++) {
      client.addFrame(Http2FrameTypes.DATA, 0, 1, Unpooled.EMPTY_BUFFER);
    }
    client.sendFrames();

    assertThat(client.readFrame()).endsWith("GOAWAY ENHANCE_YOUR_CALM");
  }

  @Test
  void answersHeadersOnAClosedStreamWithAnError() throws Exception {
    client.addHeaders(1, createHeaders("/echo"), true);
    client.sendFrames();
    assertThat(client.readFrame()).isEqualTo("1 HEADERS");

    client.addHeaders(1, createHeaders("/defer"), true);
    client.sendFrames();

    assertThat(client.readFrame()).containsAnyOf("STREAM_CLOSED", "PROTOCOL_ERROR");
    assertThat(server.deferredResponses).isEmpty();
  }

  @Test
  void closesTheConnectionAfterTooManySettings() throws Exception {
    for (int count = 0; count < Http2MerchantConnection.MAX_SETTINGS_PER_PERIOD; count++) {
      client.addFrame(Http2FrameTypes.SETTINGS, 0, 0, Unpooled.EMPTY_BUFFER);
    }
    client.sendFrames();

    assertThat(client.readFrame()).endsWith("GOAWAY ENHANCE_YOUR_CALM");
  }

  @Test
  void closesTheConnectionAfterTooManyResets() throws Exception {
    for (int count = 0; count <= Http2ConnectionBuilder.MAX_RESETS_PER_PERIOD; count++) {
      client.addHeaders(2 * count + 1, createHeaders("/echo"), false);
      client.addFrame(Http2FrameTypes.RST_STREAM, 0, 2 * count + 1, Unpooled.copyInt(8));
    }
    client.sendFrames();

    assertThat(client.readFrame()).endsWith("GOAWAY ENHANCE_YOUR_CALM");
  }

  @Test
  void closesTheConnectionAfterTooManyProvokedResets() throws Exception {
    for (int count = 0; count <= Http2ConnectionBuilder.MAX_RESETS_PER_PERIOD; count++) {
      client.addHeaders(2 * count + 1, createHeaders("/echo"), false);
      client.addFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 2 * count + 1, Unpooled.copyInt(0));
      if (count % 1_024 == 0) {
        client.sendFrames();
        for (int index = count == 0 ? 1 : 1_024; index > 0; index--) {
          assertThat(client.readFrame()).endsWith("RESET PROTOCOL_ERROR");
        }
      }
    }

    assertThat(client.readFrame()).endsWith("GOAWAY ENHANCE_YOUR_CALM");
  }

  @Test
  void keepsTheConnectionHoweverManyStreamsItRefusesForLackOfBuffers() throws Exception {
    // Responses that flow control holds back fill the connection's 32 MiB.
    client.addFrame(Http2FrameTypes.SETTINGS, 0, 0, createInitialWindowSetting(0));
    int streamId = 1;
    String frame;
    do {
      client.addHeaders(streamId, createHeaders("/echo"), false);
      ByteBuf body = Unpooled.wrappedBuffer(new byte[Http2CodecUtil.DEFAULT_MAX_FRAME_SIZE]);
      client.addFrame(Http2FrameTypes.DATA, Http2Flags.END_STREAM, streamId, body);
      client.sendFrames();
      frame = client.readFrame();
      streamId += 2;
    } while (frame.endsWith("HEADERS"));
    assertThat(frame).isEqualTo(streamId - 2 + " RESET REFUSED_STREAM");
    // That stream gets a second reset if the server reads its body after it has sent the first.
    String lateBodyReset = streamId - 2 + " RESET STREAM_CLOSED";

    for (int count = 0;
        count <= Http2ConnectionBuilder.MAX_RESETS_PER_PERIOD / 1_024 + 1;
        count++) {
      for (int index = 0; index < 1_024; index++, streamId += 2) {
        client.addHeaders(streamId, createHeaders("/echo"), true);
      }
      client.sendFrames();
      for (int index = 0; index < 1_024; index++) {
        frame = client.readFrame();
        assertThat(frame.equals(lateBodyReset) ? client.readFrame() : frame)
            .isEqualTo(streamId - 2 * (1_024 - index) + " RESET REFUSED_STREAM");
      }
    }
  }

  @Test
  void resetsARefusedRequestOnceFlowControlHasReleasedItsResponse() throws Exception {
    client.addFrame(Http2FrameTypes.SETTINGS, 0, 0, createInitialWindowSetting(0));
    client.addHeaders(1, createHeaders("/echo").add("stripe-account", "acct_1"), false);
    client.sendFrames();
    assertThat(client.readFrame()).isEqualTo("1 HEADERS");
    client.addHeaders(3, createHeaders("/echo"), true);
    client.sendFrames();
    assertThat(client.readFrame()).isEqualTo("3 HEADERS");

    client.addFrame(Http2FrameTypes.SETTINGS, 0, 0, createInitialWindowSetting(65_535));
    client.sendFrames();

    assertThat(client.readFrame()).isEqualTo("1 RESET NO_ERROR");
  }

  @Test
  void limitsTheStreamsOfAClientThatNeverAcknowledgesTheLimit() throws Exception {
    int lastStreamId = 2 * HttpLimits.MAX_STREAMS_PER_CONNECTION + 1;
    for (int streamId = 1; streamId <= lastStreamId; streamId += 2) {
      client.addHeaders(streamId, createHeaders("/defer"), true);
    }
    client.sendFrames();

    assertThat(client.readFrame()).isEqualTo(lastStreamId + " RESET REFUSED_STREAM");
    assertThat(server.deferredResponses).hasSize(HttpLimits.MAX_STREAMS_PER_CONNECTION);
  }

  @Test
  void servesAStreamInTransitAtTheFirstGoAway() throws Exception {
    client.addHeaders(1, createHeaders("/echo"), true);
    client.sendFrames();
    assertThat(client.readFrame()).isEqualTo("1 HEADERS");
    server.eventLoops.getFirst().execute(server.groups.getFirst()::closeConnections);
    assertThat(client.readFrame()).isEqualTo(Integer.MAX_VALUE + " GOAWAY NO_ERROR");

    client.addHeaders(3, createHeaders("/echo"), true);
    client.sendFrames();

    assertThat(List.of(client.readFrame(), client.readFrame(), client.readFrame()))
        .containsExactly("3 HEADERS", "3 GOAWAY NO_ERROR", "closed");
  }

  @Test
  void finishesAnOpenStreamAndServesNoNewOneAfterTheLastGoAway() throws Exception {
    client.addHeaders(1, createHeaders("/defer"), true);
    client.sendFrames();
    await().until(() -> !server.deferredResponses.isEmpty());
    server.eventLoops.getFirst().execute(server.groups.getFirst()::closeConnections);
    assertThat(List.of(client.readFrame(), client.readFrame()))
        .containsExactly(Integer.MAX_VALUE + " GOAWAY NO_ERROR", "1 GOAWAY NO_ERROR");

    client.addHeaders(3, createHeaders("/defer"), true);
    client.sendFrames();
    await().during(Duration.ofMillis(300)).until(() -> server.deferredResponses.size() == 1);
    server.deferredResponses.remove().run();

    // RFC 9113 permits a refusal of the new stream, and also silence.
    assertThat(List.of(client.readFrame(), client.readFrame())).contains("1 HEADERS");
    assertThat(server.deferredResponses).isEmpty();
  }

  private static ByteBuf createInitialWindowSetting(int byteCount) {
    return Unpooled.buffer()
        .writeShort(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE)
        .writeInt(byteCount);
  }

  private long countAllocatedBytes() throws Exception {
    com.sun.management.ThreadMXBean threads =
        (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
    return server.eventLoops.getFirst().submit(threads::getCurrentThreadAllocatedBytes).get();
  }
}
