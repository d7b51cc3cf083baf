package dev.lantern.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLSocket;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the real HAProxy with haproxy-global.cfg in front of a site that responds with a delay. */
class GlobalLoadBalancerIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @TempDir private Path directory;
  private Path secretsDirectory = Path.of("");
  private volatile long siteDelayMillis;

  /** Whether site b is a standby that answers 503 at once, and not site a again. */
  private boolean hasStandby;

  @Test
  void keepsConnectionsToSlowSiteAndClosesThoseToFrozenSite() throws Exception {
    runWithConnection(
        Map.of(),
        socket -> {
          siteDelayMillis = 600;
          for (int index = 0; index < 6; index++) {
            assertThat(requestStatusLine(socket)).contains("200");
          }

          siteDelayMillis = Long.MAX_VALUE;
          assertThat(requestStatusLine(socket)).isEmpty();
        });
  }

  @Test
  void sendsNewConnectionsToASlowActiveSiteAndNotToTheStandby() throws Exception {
    hasStandby = true;
    runWithConnection(
        Map.of(),
        socket -> {
          siteDelayMillis = 600;
          for (int index = 0; index < 5; index++) {
            try (SSLSocket other = connect(socket.getPort(), "127.0.0.1")) {
              assertThat(requestStatusLine(other)).contains("200");
            }
          }
        });
  }

  @Test
  void limitsTheConnectionsOfOneAddress() throws Exception {
    runWithConnection(
        Map.of("MAX_CLIENT_CONNECTIONS", "1"),
        socket -> {
          assertThatIOException()
              .isThrownBy(() -> connect(socket.getPort(), "127.0.0.1").startHandshake());
          try (SSLSocket other = connect(socket.getPort(), "127.0.0.2")) {
            assertThat(requestStatusLine(other)).contains("200");
          }
        });
  }

  private void runWithConnection(Map<String, String> settings, ThrowingConsumer<Socket> test)
      throws Exception {
    assumeTrue(Installation.findHaproxy().isPresent() || System.getenv("CI") != null, "No haproxy");
    try (Installation installation = new Installation(directory)) {
      installation.runOperatorCommand("init").requireSuccess();
      secretsDirectory = installation.getSecretsDirectory();
      TlsIdentity identity = TlsIdentity.inDirectory(secretsDirectory, "merchant");
      HttpsServer site = startSite(identity, 200, () -> siteDelayMillis);
      HttpsServer standby = startSite(identity, 503, () -> 0);
      int port = Installation.findFreePort();
      String siteAddress = "127.0.0.1:" + site.getAddress().getPort();
      String otherAddress = "127.0.0.1:" + (hasStandby ? standby : site).getAddress().getPort();
      Map<String, String> environment = new HashMap<>(settings);
      environment.putAll(
          Map.of(
              "GLOBAL_ADDRESS",
              "127.0.0.1:" + port,
              "SITE_A",
              siteAddress,
              "SITE_B",
              otherAddress));
      installation.startHaproxy("haproxy-global", "haproxy-global.cfg", environment);
      try (Socket socket =
          await()
              .atMost(TIMEOUT)
              .ignoreExceptions()
              .until(() -> connect(port, "127.0.0.1"), Socket::isConnected)) {
        assertThat(requestStatusLine(socket)).contains("200");
        test.accept(socket);
      } finally {
        site.stop(0);
        standby.stop(0);
      }
    }
  }

  private HttpsServer startSite(TlsIdentity identity, int status, LongSupplier delayMillis)
      throws IOException {
    HttpsServer server =
        HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(TlsContexts.createJdkServerContext(identity)));
    // The server's executor also performs the TLS handshake.
    server.setExecutor(task ->
        CompletableFuture.delayedExecutor(
                delayMillis.getAsLong(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
            .execute(task));
    server.createContext("/", exchange -> exchange.sendResponseHeaders(status, -1));
    server.start();
    return server;
  }

  private SSLSocket connect(int port, String clientHost) throws IOException {
    Socket socket =
        TlsContexts.createJdkClientContext(secretsDirectory.resolve("ca.crt"))
            .getSocketFactory()
            .createSocket(
                InetAddress.getLoopbackAddress(), port, InetAddress.getByName(clientHost), 0);
    socket.setSoTimeout((int) TIMEOUT.toMillis());
    return (SSLSocket) socket;
  }

  /** Returns the status line of the response to one request, or "" if the connection is closed. */
  private static String requestStatusLine(Socket socket) throws IOException {
    socket
        .getOutputStream()
        .write("GET / HTTP/1.1\r\nHost: site\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
    var reader =
        new BufferedReader(
            new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII));
    return reader.lines().takeWhile(line -> !line.isEmpty()).toList().stream()
        .findFirst()
        .orElse("");
  }
}
