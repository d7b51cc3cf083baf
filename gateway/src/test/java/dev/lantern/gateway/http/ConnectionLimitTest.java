package dev.lantern.gateway.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Fills the server's connection limit from several loopback addresses. */
@Timeout(90)
final class ConnectionLimitTest {
  private static final int MAX_CONNECTION_COUNT = 8;
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
  private static final String SUCCESS = "HTTP/1.1 200 OK";

  private final List<Socket> sockets = new ArrayList<>();
  @TempDir private Path directory;

  @AfterEach
  void closeSockets() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
  }

  @Test
  void evictsAnUnauthenticatedConnectionAndKeepsAuthenticatedOnes() throws IOException {
    try (EchoServer server = startServer(LONG_TIMEOUT)) {
      List<Socket> merchantSockets = new ArrayList<>();
      for (int count = 0; count < 5; count++) {
        merchantSockets.add(openSocket(server, "127.0.0.2"));
        assertThat(sendRequest(merchantSockets.getLast(), "/v1/balance")).isEqualTo(SUCCESS);
      }
      for (int count = 5; count < MAX_CONNECTION_COUNT; count++) {
        assertThat(sendRequest(openSocket(server, "127.0.0.3"), "/ready")).isEqualTo(SUCCESS);
      }

      merchantSockets.add(openSocket(server, "127.0.0.4"));

      await().until(() -> server.groups.getFirst().getConnectionCount() == MAX_CONNECTION_COUNT);
      for (Socket socket : merchantSockets) {
        assertThat(sendRequest(socket, "/v1/balance")).isEqualTo(SUCCESS);
      }
    }
  }

  @Test
  void keepsAnIdleConnectionUntilTheIdleTimeoutAtTheLimit() throws Exception {
    try (EchoServer server = startServer(Duration.ofSeconds(1))) {
      for (int count = 0; count < MAX_CONNECTION_COUNT; count++) {
        assertThat(sendRequest(openSocket(server, "127.0.0.2"), "/v1/balance")).isEqualTo(SUCCESS);
      }

      await()
          .during(Duration.ofSeconds(20))
          .atMost(Duration.ofSeconds(30))
          .failFast(() -> server.groups.getFirst().getConnectionCount() < MAX_CONNECTION_COUNT)
          .until(() -> server.groups.getFirst().getConnectionCount() == MAX_CONNECTION_COUNT);
    }
  }

  @Test
  void evictsOneIdleConnectionForEachNewOneAtTheLimit() throws IOException {
    try (EchoServer server = startServer(Duration.ofSeconds(1))) {
      List<Socket> keptSockets = fillWithIdleConnections(server).subList(2, MAX_CONNECTION_COUNT);
      for (Socket socket : keptSockets) {
        assertThat(sendRequest(socket, "/v1/balance")).isEqualTo(SUCCESS);
      }

      keptSockets.add(openSocket(server, "127.0.0.2"));

      await().until(() -> server.groups.getFirst().getConnectionCount() == MAX_CONNECTION_COUNT);
      for (Socket socket : keptSockets) {
        assertThat(sendRequest(socket, "/v1/balance")).isEqualTo(SUCCESS);
      }
    }
  }

  @Test
  void sendsGoAwayToAnEvictedConnectionHoweverLongItWasIdle() throws IOException {
    Duration timeout = Duration.ofSeconds(1);
    try (EchoServer server =
            new EchoServer(
                directory, 1, new HttpLimits(1, 1 << 20, timeout, timeout, LONG_TIMEOUT));
        RawHttp2Client client = new RawHttp2Client(server.openSocket("h2"))) {
      client.sendFrames();
      IdleConnections idleConnections = server.groups.getFirst().getIdleConnections();
      await().during(timeout.multipliedBy(2)).until(() -> idleConnections.getCount() == 1);

      openSocket(server, "127.0.0.2");

      assertThat(client.readFrame()).isEqualTo("0 GOAWAY NO_ERROR");
    }
  }

  @Test
  @ExpectedToFail("5.8: at the connection limit, a new connection evicts an idle one")
  void servesANewConnectionAndEveryIdleOneAtTheLimit() throws IOException {
    try (EchoServer server = startServer(Duration.ofSeconds(1))) {
      List<Socket> tlsSockets = fillWithIdleConnections(server);
      tlsSockets.add(openSocket(server, "127.0.0.2"));
      await()
          .until(
              () -> server.groups.getFirst().getIdleConnections().getPendingEvictionCount() == 0);

      for (Socket socket : tlsSockets) {
        assertThat(sendRequest(socket, "/v1/balance")).isEqualTo(SUCCESS);
      }
    }
  }

  private List<Socket> fillWithIdleConnections(EchoServer server) throws IOException {
    List<Socket> tlsSockets = new ArrayList<>();
    for (int count = 0; count < MAX_CONNECTION_COUNT; count++) {
      tlsSockets.add(openSocket(server, "127.0.0.2"));
      assertThat(sendRequest(tlsSockets.getLast(), "/v1/balance")).isEqualTo(SUCCESS);
    }
    IdleConnections idleConnections = server.groups.getFirst().getIdleConnections();
    await().until(() -> idleConnections.getCount() == MAX_CONNECTION_COUNT);
    return tlsSockets;
  }

  private EchoServer startServer(Duration receiveTimeout) throws IOException {
    return new EchoServer(
        directory,
        1,
        new HttpLimits(MAX_CONNECTION_COUNT, 1 << 20, receiveTimeout, LONG_TIMEOUT, LONG_TIMEOUT));
  }

  private Socket openSocket(EchoServer server, String sourceAddress) throws IOException {
    InetAddress source = InetAddress.ofLiteral(sourceAddress);
    sockets.add(new Socket(InetAddress.getLoopbackAddress(), server.getPort(), source, 0));
    return server.startTls(sockets.getLast(), "http/1.1");
  }

  /** Returns the status line of a response without a body. */
  private static @Nullable String sendRequest(Socket socket, String path) throws IOException {
    socket.getOutputStream().write(("GET " + path + " HTTP/1.1\r\n\r\n").getBytes(US_ASCII));
    return new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
        .lines().takeWhile(line -> !line.isEmpty()).toList().stream().findFirst().orElse(null);
  }
}
