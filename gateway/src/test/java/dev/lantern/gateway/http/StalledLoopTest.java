package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.TestCertificates;
import io.netty.handler.ssl.DelegatingSslContext;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A stall of the server's loop, or a short one of the client's, must not fail a request. */
@Timeout(90)
final class StalledLoopTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final HttpLimits LIMITS = new HttpLimits(10, 1 << 20, TIMEOUT, TIMEOUT, TIMEOUT);
  private static final String REQUEST = "GET /echo HTTP/1.1\r\n\r\n";
  private static final String RESPONSE = "HTTP/1.1 200 OK";

  private interface ClientWrite {
    void run() throws IOException;
  }

  @TempDir private Path directory;

  @Test
  void servesAnUnreadRequestAtTheIdleTimeout() throws Exception {
    assertUnreadRequestIsServed(StalledLoopTest::sweepAfterTimeout);
  }

  @Test
  void servesAnUnreadRequestWhenItClosesIdleConnections() throws Exception {
    assertUnreadRequestIsServed(ConnectionGroup::closeRetiredConnections);
  }

  @Test
  void servesAnUnreadBodyAtTheReceiveTimeout() throws Exception {
    try (EchoServer server = new EchoServer(directory, 1, LIMITS);
        Socket socket = server.openSocket("http/1.1")) {
      writeText(socket, "POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n");
      assertThat(readHead(socket)).startsWith("HTTP/1.1 100");

      writeDuringStall(server, () -> writeText(socket, "ok"), StalledLoopTest::sweepAfterTimeout);

      assertThat(readHead(socket)).startsWith(RESPONSE);
    }
  }

  @Test
  void servesAnUnreadHttp2RequestAtTheIdleTimeout() throws Exception {
    try (EchoServer server = new EchoServer(directory, 1, LIMITS);
        RawHttp2Client client = new RawHttp2Client(server.openSocket("h2"))) {
      client.addHeaders(1, RawHttp2Client.createHeaders("/echo"), true);
      client.sendFrames();
      assertThat(client.readFrame()).isEqualTo("1 HEADERS");
      client.addHeaders(3, RawHttp2Client.createHeaders("/echo"), true);

      writeDuringStall(
          server,
          client::sendFrames,
          group -> {
            sweepConnections(group);
            sweepAfterTimeout(group);
          });

      assertThat(client.readFrame()).isEqualTo("3 HEADERS");
    }
  }

  @Test
  void completesAHandshakeAfterAStallOfItsThread() throws IOException {
    TestCertificates certificates = TestCertificates.createCertificates(directory, "localhost");
    SslContext stallingContext =
        new DelegatingSslContext(certificates.createServerContext()) {
          @Override
          protected void initEngine(SSLEngine engine) {
            sleepPastTimeout(LIMITS.getHandshakeTimeout());
          }
        };
    MerchantTls tls = new MerchantTls(stallingContext, stallingContext);
    try (EchoServer server = new EchoServer(certificates, tls, 1, LIMITS);
        Socket socket = server.openSocket("http/1.1")) {
      writeText(socket, REQUEST);

      assertThat(readHead(socket)).startsWith(RESPONSE);
    }
  }

  @Test
  void allowsAHandshakeMoreTimeThanOneRequest() throws IOException {
    try (EchoServer server = new EchoServer(directory, 1, LIMITS);
        Socket plainSocket = new Socket(InetAddress.getLoopbackAddress(), server.getPort())) {
      sleepPastTimeout(TIMEOUT.plusSeconds(1));
      Socket socket = server.startTls(plainSocket, "http/1.1");
      writeText(socket, REQUEST);

      assertThat(readHead(socket)).startsWith(RESPONSE);
    }
  }

  private void assertUnreadRequestIsServed(Consumer<ConnectionGroup> task) throws Exception {
    try (EchoServer server = new EchoServer(directory, 1, LIMITS);
        Socket socket = server.openSocket("http/1.1")) {
      writeText(socket, REQUEST);
      assertThat(readHead(socket)).startsWith(RESPONSE);

      writeDuringStall(server, () -> writeText(socket, REQUEST), task);

      assertThat(readHead(socket)).startsWith(RESPONSE);
    }
  }

  /** Writes from the server's loop, so that {@code task} runs before that loop's next poll. */
  private static void writeDuringStall(
      EchoServer server, ClientWrite write, Consumer<ConnectionGroup> task) throws Exception {
    server
        .eventLoops
        .getFirst()
        .submit(() -> {
          write.run();
          // The kernel may defer the delivery over loopback.
          Thread.sleep(500);
          task.accept(server.groups.getFirst());
          return true;
        })
        .get();
  }

  private static void sweepAfterTimeout(ConnectionGroup group) {
    sleepPastTimeout(TIMEOUT);
    sweepConnections(group);
  }

  private static void sweepConnections(ConnectionGroup group) {
    for (int count = 0; count < ConnectionGroup.SWEEP_SLICE_COUNT; count++) {
      group.sweepNextSlice();
    }
  }

  private static void sleepPastTimeout(Duration timeout) {
    new CompletableFuture<>()
        .completeOnTimeout(true, timeout.toMillis() + 100, MILLISECONDS)
        .join();
  }

  private static void writeText(Socket socket, String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }

  /** Returns the status line and the headers, or what arrives before the connection closes. */
  private static String readHead(Socket socket) throws IOException {
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      int nextByte = socket.getInputStream().read();
      if (nextByte < 0) {
        break;
      }
      head.append((char) nextByte);
    }
    return head.toString();
  }
}
