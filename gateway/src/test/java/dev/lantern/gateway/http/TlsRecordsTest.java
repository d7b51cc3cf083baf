package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.DataInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The direct path and the pipeline share one TLS engine, and must keep its streams in order. */
@Timeout(60)
final class TlsRecordsTest {
  @TempDir private Path directory;

  /** Delivers each write in two TCP segments, with a pause, or with its last byte changed. */
  private static final class FaultySocket extends Socket {
    private final SplittableRandom random = new SplittableRandom(1);
    private volatile boolean splitsWrites;
    private volatile boolean corruptsWrites;

    private FaultySocket(EchoServer server) throws IOException {
      setReceiveBufferSize(4_096);
      connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), server.getPort()));
    }

    @Override
    public OutputStream getOutputStream() throws IOException {
      return new FilterOutputStream(super.getOutputStream()) {
        @Override
        public void write(byte[] bytes, int offset, int length) throws IOException {
          bytes[offset + length - 1] ^= (byte) (corruptsWrites ? 1 : 0);
          int firstLength = splitsWrites ? random.nextInt(1, length) : length;
          out.write(bytes, offset, firstLength);
          LockSupport.parkNanos(splitsWrites ? Duration.ofMillis(20).toNanos() : 0);
          out.write(bytes, offset + firstLength, length - firstLength);
        }
      };
    }
  }

  @Test
  void servesRequestsWhoseRecordsSpanTwoReads() throws IOException {
    try (EchoServer server = createServer();
        FaultySocket plainSocket = new FaultySocket(server)) {
      SSLSocket socket = server.startTls(plainSocket, "http/1.1");
      for (int index = 0; index < 60; index++) {
        plainSocket.splitsWrites = index % 3 != 0;
        assertEcho(socket, createBody(index, index % 5 == 0 ? 20_000 : 100));
      }
    }
  }

  @Test
  void servesRequestsAfterKeyUpdates() throws IOException {
    try (EchoServer server = createServer();
        SSLSocket socket = server.openSocket("http/1.1")) {
      for (int index = 0; index < 10; index++) {
        assertEcho(socket, createBody(index, 100));
        // On an established connection of TLS 1.3 this sends a KeyUpdate that requests one.
        socket.startHandshake();
      }
    }
  }

  @Test
  void keepsResponsesInOrderWhenTheSocketIsFull() throws Exception {
    int requestCount = 400;
    try (EchoServer server = createServer();
        FaultySocket plainSocket = new FaultySocket(server)) {
      SSLSocket socket = server.startTls(plainSocket, "http/1.1");
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> {
            for (int index = 0; index < requestCount; index++) {
              writeRequest(socket, createBody(index, 250 * index));
            }
          });
      LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());

      for (int index = 0; index < requestCount; index++) {
        assertThat(readBody(socket)).isEqualTo(createBody(index, 250 * index));
      }
      writer.get();
    }
  }

  @Test
  void closesTheConnectionAtACorruptRecordWithoutServingIt() throws IOException {
    try (EchoServer server = createServer();
        FaultySocket plainSocket = new FaultySocket(server)) {
      SSLSocket socket = server.startTls(plainSocket, "http/1.1");
      assertEcho(socket, "first");
      plainSocket.corruptsWrites = true;

      writeRequest(socket, "second");

      assertThatIOException()
          .isThrownBy(() -> readBody(socket))
          .withMessageNotContaining("timed out");
      assertThat(server.pipelinedFlags).hasSize(1);
    }
  }

  @Test
  void resumesASessionWhoseClientHelloSpansTwoReads() throws IOException {
    try (EchoServer server = createServer();
        SSLSocket first = server.openSocket("http/1.1");
        FaultySocket plainSocket = new FaultySocket(server)) {
      assertEcho(first, "receives the ticket");
      LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
      plainSocket.splitsWrites = true;

      SSLSocket second = server.startTls(plainSocket, "http/1.1");

      assertEcho(second, "resumed");
      assertThat(second.getSession().getCreationTime())
          .isEqualTo(first.getSession().getCreationTime());
    }
  }

  private EchoServer createServer() throws IOException {
    return new EchoServer(directory, 1, HttpLimits.createDefaults(1));
  }

  private static String createBody(int index, int length) {
    return index + Character.toString('a' + index % 26).repeat(length);
  }

  private static void assertEcho(Socket socket, String body) throws IOException {
    writeRequest(socket, body);
    assertThat(readBody(socket)).isEqualTo(body);
  }

  private static void writeRequest(Socket socket, String body) {
    String request = "POST /echo HTTP/1.1\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
    try {
      socket.getOutputStream().write(request.getBytes(US_ASCII));
    } catch (IOException e) {
      throw new AssertionError("Cannot write a request of length=" + request.length(), e);
    }
  }

  private static String readBody(Socket socket) throws IOException {
    DataInputStream input = new DataInputStream(socket.getInputStream());
    StringBuilder head = new StringBuilder();
    while (head.indexOf("\r\n\r\n") < 0) {
      head.append((char) input.readUnsignedByte());
    }
    assertThat(head).startsWith("HTTP/1.1 200 OK");
    int length = Integer.parseInt(head.substring(head.lastIndexOf(" ")).strip());
    return new String(input.readNBytes(length), US_ASCII);
  }
}
