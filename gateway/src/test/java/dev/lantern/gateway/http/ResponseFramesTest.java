package dev.lantern.gateway.http;

import static dev.lantern.gateway.http.RawHttp2Client.createHeaders;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Flags;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Responses to a client whose windows are smaller than their bodies. */
@Timeout(60)
final class ResponseFramesTest {
  private static final int BODY_BYTES = 40_000;
  private static final int REQUEST_FRAME_BYTES = 10_000;

  private final EchoServer server;
  private final RawHttp2Client client;

  ResponseFramesTest(@TempDir Path directory) throws Exception {
    Duration timeout = Duration.ofMinutes(1);
    server = new EchoServer(directory, 1, new HttpLimits(10, 128 << 20, timeout, timeout, timeout));
    client = new RawHttp2Client(server.openSocket("h2"));
    client.reportsData = true;
    client.addFrame(
        Http2FrameTypes.SETTINGS,
        0,
        0,
        Unpooled.buffer().writeChar(Http2CodecUtil.SETTINGS_INITIAL_WINDOW_SIZE).writeInt(10));
    client.addHeaders(1, createHeaders("/echo"), false);
    for (int count = REQUEST_FRAME_BYTES; count <= BODY_BYTES; count += REQUEST_FRAME_BYTES) {
      client.addFrame(
          Http2FrameTypes.DATA,
          count == BODY_BYTES ? Http2Flags.END_STREAM : 0,
          1,
          Unpooled.wrappedBuffer(new byte[REQUEST_FRAME_BYTES]));
    }
    client.sendFrames();
    assertThat(List.of(client.readFrame(), client.readFrame()))
        .containsExactly("1 HEADERS", "1 DATA 10");
  }

  @AfterEach
  void stopServer() throws IOException {
    client.close();
    server.close();
  }

  @Test
  void sendsTheRestInLegalFramesWhenTheWindowGrows() throws Exception {
    client.addFrame(Http2FrameTypes.WINDOW_UPDATE, 0, 1, Unpooled.copyInt(BODY_BYTES));
    client.sendFrames();

    assertThat(List.of(client.readFrame(), client.readFrame(), client.readFrame()))
        .containsExactly("1 DATA 16384", "1 DATA 16384", "1 DATA 7222 END");
  }

  @Test
  void releasesABlockedBodyWhenTheClientResetsItsStream() throws Exception {
    long blockedBytes = getBufferedBytes();
    client.addFrame(Http2FrameTypes.RST_STREAM, 0, 1, Unpooled.copyInt(8));
    client.addHeaders(3, createHeaders("/echo"), true);
    client.sendFrames();

    assertThat(client.readFrame()).isEqualTo("3 HEADERS");
    await().until(() -> getBufferedBytes() <= blockedBytes - BODY_BYTES);
  }

  private long getBufferedBytes() throws Exception {
    return server.eventLoops.getFirst().submit(server.groups.getFirst()::getBufferedBytes).get();
  }
}
