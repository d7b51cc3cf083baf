package dev.lantern.common.http2;

import static dev.lantern.common.http2.ServerFixture.createHeaders;
import static io.netty.handler.codec.http2.Http2CodecUtil.DEFAULT_MAX_QUEUED_CONTROL_FRAMES;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2FrameTypes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class Http2ServerTest {
  private final ServerFixture server = new ServerFixture();

  @Test
  void completesARequestAtItsTrailers() {
    server.sendHeaders(1, createHeaders().add("content-length", "4"), false);
    server.sendData(1, "ab", false);
    server.sendData(1, "cd", false);
    server.sendHeaders(1, new DefaultHttp2Headers().add("checksum", "0"), true);
    sendResponse(1, 2);

    assertThat(server.completeRequestIds).containsExactly(1);
    assertThat(server.readFrames()).containsExactly("1 HEADERS", "1 DATA 2 end");
    assertThat(server.openStreams).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({
    "content-length, 3",
    "content-length, 5",
    "content-length, -4",
    "content-length, four",
    "connection, close",
    "transfer-encoding, chunked",
    "Upper-Case, 1",
    ":path, /second"
  })
  void resetsAMalformedRequestAndServesTheNext(String name, String value) {
    server.sendHeaders(1, createHeaders().add(name, value), false);
    server.sendData(1, "abcd", true);
    server.sendHeaders(3, createHeaders(), true);

    assertThat(server.readFrames()).containsExactly("1 RESET PROTOCOL_ERROR");
    assertThat(server.completeRequestIds).containsExactly(3);
    assertThat(server.openStreams).containsOnlyKeys(3);
  }

  @Test
  void neverCompletesARequestTwice() {
    server.sendHeaders(1, createHeaders(), true);
    server.sendHeaders(1, createHeaders(), true);
    server.sendHeaders(1, createHeaders(), true);
    server.sendData(1, "", true);

    assertThat(server.completeRequestIds).containsExactly(1);
    assertThat(server.readFrames()).containsExactly("1 RESET STREAM_CLOSED");
  }

  @Test
  void refusesStreamsBeyondTheLimitUntilOneCloses() {
    for (int streamId = 1; streamId <= 7; streamId += 2) {
      server.sendHeaders(streamId, createHeaders(), true);
    }
    sendResponse(1, 0);
    server.sendHeaders(9, createHeaders(), true);

    assertThat(server.readFrames()).containsExactly("7 RESET REFUSED_STREAM", "1 HEADERS end");
    assertThat(server.completeRequestIds).containsExactly(1, 3, 5, 9);
  }

  @Test
  void stopsTheRequestAfterAnEarlyResponse() {
    server.sendHeaders(1, createHeaders(), false);
    sendResponse(1, 1);
    server.sendData(1, "in transit", true);

    assertThat(server.readFrames())
        .containsExactly("1 HEADERS", "1 DATA 1 end", "1 RESET NO_ERROR");
    assertThat(server.completeRequestIds).isEmpty();
  }

  @Test
  void writesNothingOnAStreamThatTheClientHasReset() {
    server.sendHeaders(1, createHeaders(), true);
    Http2Stream stream = server.openStreams.get(1);
    server.sendInteger(Http2FrameTypes.RST_STREAM, 1, 0);
    server.sendResponse(stream, 1);

    assertThat(server.readFrames()).isEmpty();
    assertThat(server.openStreams).isEmpty();
  }

  @Test
  void obeysTheWindowsOfTheStreamAndOfTheConnection() {
    server.sendInitialWindow(10);
    server.sendHeaders(1, createHeaders(), true);
    sendResponse(1, 65_540);
    assertThat(server.readFrames()).containsExactly("1 HEADERS", "1 DATA 10");

    server.sendInteger(Http2FrameTypes.WINDOW_UPDATE, 1, 5);
    assertThat(server.readFrames()).containsExactly("1 DATA 5");

    server.sendInitialWindow(100_000);
    assertThat(server.readFrames())
        .containsExactly("1 DATA 16384", "1 DATA 16384", "1 DATA 16384", "1 DATA 16368");

    server.sendInteger(Http2FrameTypes.WINDOW_UPDATE, 0, 100);
    assertThat(server.readFrames()).containsExactly("1 DATA 5 end");
    assertThat(server.openStreams).isEmpty();
  }

  @Test
  void closesTheConnectionAtHeadersOnAnEvenStream() {
    server.sendHeaders(2, createHeaders(), true);

    assertConnectionError("0 GOAWAY PROTOCOL_ERROR");
  }

  @Test
  void closesTheConnectionAtDataOnAnIdleStream() {
    server.sendData(1, "early", true);

    assertConnectionError("0 GOAWAY PROTOCOL_ERROR");
  }

  /** A WINDOW_UPDATE of 0 makes the server send the reset. */
  @ParameterizedTest
  @CsvSource({"" + Http2FrameTypes.RST_STREAM, "" + Http2FrameTypes.WINDOW_UPDATE})
  void closesTheConnectionAfterTooManyResets(int frameType) {
    int lastStreamId = 2 * FloodLimits.MAX_RESETS_PER_PERIOD + 1;
    for (int streamId = 1; streamId <= lastStreamId; streamId += 2) {
      server.readFrames();
      server.sendHeaders(streamId, createHeaders(), true);
      server.sendInteger(frameType, streamId, 0);
    }

    assertConnectionError(lastStreamId + " GOAWAY ENHANCE_YOUR_CALM");
  }

  @Test
  void closesTheConnectionAfterTooManySettings() {
    for (int count = 0; count < FloodLimits.MAX_SETTINGS_PER_PERIOD; count++) {
      server.sendInitialWindow(count);
    }

    assertConnectionError("0 GOAWAY ENHANCE_YOUR_CALM");
  }

  @Test
  void closesTheConnectionOfAClientThatExtendsItsWindowByteByByteWithoutReading() {
    server.sendInitialWindow(0);
    server.sendHeaders(1, createHeaders(), true);
    sendResponse(1, 60_000);
    server.channel.unsafe().outboundBuffer().setUserDefinedWritability(1, false);
    for (int count = 0; count <= DEFAULT_MAX_QUEUED_CONTROL_FRAMES; count++) {
      server.sendInteger(Http2FrameTypes.WINDOW_UPDATE, 1, 1);
    }

    assertThat(server.readFrames()).endsWith("1 GOAWAY ENHANCE_YOUR_CALM");
  }

  private void sendResponse(int streamId, int bodyLength) {
    server.sendResponse(server.openStreams.get(streamId), bodyLength);
  }

  private void assertConnectionError(String expectedFrame) {
    assertThat(server.readFrames()).containsExactly(expectedFrame);
    assertThat(server.channel.isOpen()).isFalse();
  }
}
