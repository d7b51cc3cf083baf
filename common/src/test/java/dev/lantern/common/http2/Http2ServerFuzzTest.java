package dev.lantern.common.http2;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.api.FuzzedDataProvider;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Exception;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Searches for frames that complete a request twice, leak a stream or cause another exception. */
@EnabledIfEnvironmentVariable(named = "JAZZER_FUZZ", matches = "1")
final class Http2ServerFuzzTest {
  private static final int MAX_STREAM_ID = 15;

  @FuzzTest(maxDuration = "3m")
  void completesEachRequestAtMostOnce(FuzzedDataProvider data) {
    ServerFixture server = new ServerFixture();

    while (data.remainingBytes() > 0 && server.channel.isOpen()) {
      int streamId = data.consumeInt(0, MAX_STREAM_ID);
      switch (data.consumeInt(0, 5)) {
        case 0 ->
            server.sendHeaders(streamId, ServerFixture.createHeaders(), data.consumeBoolean());
        case 1 -> server.sendData(streamId, "data", data.consumeBoolean());
        case 2 -> server.sendInitialWindow(data.consumeInt(0, 100));
        case 3 -> {
          // Only the first response to a request is permitted.
          if (server.openStreams.get(streamId) instanceof Http2Stream stream
              && stream.blockedBody == null) {
            server.sendResponse(stream, data.consumeInt(0, 100_000));
          }
        }
        default -> {
          byte[] payload = data.consumeBytes(data.consumeInt(0, 64));
          server.sendFrame(
              data.consumeInt(0, 10),
              data.consumeByte(),
              streamId,
              Unpooled.wrappedBuffer(payload));
        }
      }
      server.readFrames();
      assertThat(server.openStreams)
          .hasSize(server.getStreamCount())
          .hasSizeLessThanOrEqualTo(ServerFixture.LIMITS.maxStreamCount());
    }

    assertThat(server.completeRequestIds).doesNotHaveDuplicates();
    assertThat(server.errors).allMatch(Http2Exception.class::isInstance);
    server.channel.finishAndReleaseAll();
  }
}
