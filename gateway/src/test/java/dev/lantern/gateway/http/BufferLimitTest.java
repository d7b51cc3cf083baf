package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Many clients each make the server hold a little, in every way that they can. */
@Timeout(90)
final class BufferLimitTest {
  private static final long LIMIT_BYTES = 1 << 20;
  private static final int CLIENT_COUNT = 150;
  private static final String REQUEST = "POST /echo HTTP/1.1\r\nContent-Length: 2\r\n\r\nok";

  /** Each makes the server hold at least 12 KB. */
  enum Holder {
    PARTIAL_BODY,
    PARTIAL_HEADER,
    MANY_HEADERS,
    PIPELINED_REQUESTS,
    PARTIAL_TLS_RECORD,
    PARTIAL_HANDSHAKE,
    PARTIAL_HTTP2_BODY,
    PARTIAL_HTTP2_HEADERS
  }

  private final EchoServer server;
  private final List<Socket> sockets = new ArrayList<>();

  BufferLimitTest(@TempDir Path directory) throws IOException {
    Duration timeout = Duration.ofMinutes(5);
    server =
        new EchoServer(directory, 1, new HttpLimits(1_000, LIMIT_BYTES, timeout, timeout, timeout));
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    server.close();
  }

  @ParameterizedTest
  @EnumSource
  void closesTheHoldersAndKeepsAnOrdinaryClient(Holder holder) throws Exception {
    try (Socket ordinaryClient = server.openSocket("http/1.1")) {
      for (int count = 0; count < CLIENT_COUNT; count++) {
        startHolder(holder);
      }

      await()
          .until(() -> server.groups.getFirst().getConnectionCount() <= 1 + LIMIT_BYTES / 12_000);
      assertThat(server.groups.getFirst().getConnectionCount())
          .as("holders within the limit stay")
          .isGreaterThan(8);
      assertThat(countBufferedBytes()).isLessThanOrEqualTo(LIMIT_BYTES);
      writeText(ordinaryClient, REQUEST);
      assertThat(ordinaryClient.getInputStream().readNBytes(12))
          .asString()
          .isEqualTo("HTTP/1.1 200");
    }
    for (Socket socket : sockets) {
      socket.close();
    }
    // A paused connection notices the close once its response is written.
    server.deferredResponses.forEach(Runnable::run);
    await().until(() -> countBufferedBytes() == 0);
  }

  @Test
  void closesIdleHttp2ConnectionsBeforeOneWithRequestsInProgress() throws Exception {
    int requestCount = 20;
    try (RawHttp2Client merchant = new RawHttp2Client(server.openSocket("h2"))) {
      for (int index = 0; index < requestCount; index++) {
        merchant.addHeaders(2 * index + 1, RawHttp2Client.createHeaders("/defer"), true);
      }
      merchant.sendFrames();
      await().until(() -> server.deferredResponses.size() == requestCount);
      for (int count = 0; count < 40; count++) {
        sockets.add(server.openSocket("h2"));
      }
      await().until(() -> server.groups.getFirst().getConnectionCount() < 20);
      server.deferredResponses.remove().run();

      assertThat(merchant.readFrame()).isEqualTo("1 HEADERS");
    }
  }

  @Test
  void servesEveryRequestOfALongPipeline() throws IOException {
    int requestCount = 3_000;
    try (Socket socket = server.openSocket("http/1.1")) {
      writeText(
          socket,
          REQUEST.replace("echo", "defer")
              + REQUEST.repeat(requestCount)
              + "GET /echo HTTP/1.0\r\n\r\n");
      await().until(() -> !server.deferredResponses.isEmpty());
      server.deferredResponses.remove().run();

      String responses = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
      assertThat(responses.split("200 OK")).hasSize(requestCount + 3);
    }
  }

  @Test
  void marksOnlyTheRequestsThatWaitedBehindAnother() throws IOException {
    try (Socket socket = server.openSocket("http/1.1")) {
      writeText(socket, REQUEST.replace("echo", "defer") + REQUEST.repeat(2));
      await().until(() -> !server.deferredResponses.isEmpty());
      server.deferredResponses.remove().run();
      await().until(() -> server.pipelinedFlags.size() == 3);

      writeText(socket, REQUEST);

      await().until(() -> server.pipelinedFlags.size() == 4);
      assertThat(server.pipelinedFlags).containsExactly(false, true, true, false);
    }
  }

  private void startHolder(Holder holder) throws IOException, Http2Exception {
    Socket plainSocket = new Socket(InetAddress.getLoopbackAddress(), server.getPort());
    sockets.add(plainSocket);
    String filler = "x".repeat(12_000);
    switch (holder) {
      case PARTIAL_BODY ->
          writeRequest(plainSocket, "POST / HTTP/1.1\r\nContent-Length: 20000\r\n\r\n" + filler);
      case PARTIAL_HEADER -> writeRequest(plainSocket, "POST / HTTP/1.1\r\nX: " + filler);
      case MANY_HEADERS -> writeRequest(plainSocket, "POST / HTTP/1.1\r\n" + "a:\r\n".repeat(200));
      case PIPELINED_REQUESTS ->
          writeRequest(
              plainSocket, "GET /defer HTTP/1.1\r\n\r\n" + "GET / HTTP/1.1\r\n\r\n".repeat(700));
      case PARTIAL_TLS_RECORD -> {
        writeRequest(plainSocket, "P");
        writeText(plainSocket, "\27\3\3\100\0" + filler);
      }
      // A whole record with the first 12,004 bytes of a ClientHello of 16,128.
      case PARTIAL_HANDSHAKE -> writeText(plainSocket, "\26\3\1\56\344" + "\1\0\77\0" + filler);
      case PARTIAL_HTTP2_BODY, PARTIAL_HTTP2_HEADERS -> {
        RawHttp2Client client = new RawHttp2Client(server.startTls(plainSocket, "h2"));
        ByteBuf payload = Unpooled.copiedBuffer(filler, ISO_8859_1);
        if (holder == Holder.PARTIAL_HTTP2_BODY) {
          client.addHeaders(1, RawHttp2Client.createHeaders("/echo"), false);
          client.addFrame(Http2FrameTypes.DATA, 0, 1, payload);
        } else {
          client.addFrame(Http2FrameTypes.HEADERS, 0, 1, payload);
        }
        client.sendFrames();
      }
    }
  }

  private void writeRequest(Socket plainSocket, String text) throws IOException {
    writeText(server.startTls(plainSocket, "http/1.1"), text);
  }

  private long countBufferedBytes() throws Exception {
    return server.eventLoops.getFirst().submit(server.groups.getFirst()::getBufferedBytes).get();
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(ISO_8859_1));
  }
}
