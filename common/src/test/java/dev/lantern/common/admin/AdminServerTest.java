package dev.lantern.common.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.lantern.common.TestConfigurations;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.common.security.TlsContexts;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AdminServerTest {
  private record Echo(String pathId, String queryValue, int bodyCount) {}

  @TempDir private Path directory;
  private ClusterConfiguration configuration;
  private NodeRuntime runtime;
  private AdminClient client;
  private String token;

  @BeforeEach
  void startThirdWitness() throws IOException {
    configuration = TestConfigurations.createConfiguration(directory);
    SecretsInitializer.createMissingSecrets(configuration);
    ConfigurationFile.write(directory.resolve("lantern.yaml"), configuration);
    client = new AdminClient(configuration, Role.WITNESS);
    token = new Secrets(configuration.secretsDirectory()).readAdminToken();
    // A node holds only the token's hash.
    Files.delete(configuration.secretsDirectory().resolve("admin.token"));
    runtime = new NodeRuntime(directory.resolve("lantern.yaml"), "witness-3");
    runtime.start();
  }

  @AfterEach
  void stopWitness() throws IOException {
    client.close();
    runtime.close();
  }

  @Test
  void reachesLiveNodeBehindFrozenAndDeadNodes() throws IOException {
    runtime
        .getAdminServer()
        .addRoute(
            "POST",
            "/v1/echo/{id}",
            request ->
                new Echo(
                    request.getPathParameter("id"),
                    request.getQueryParameter("q"),
                    request.readJson(Echo.class).bodyCount()));
    try (ServerSocket frozenNode = new ServerSocket()) {
      frozenNode.bind(configuration.getNode("witness-1").admin().listen().toSocketAddress());

      assertThat(client.post("/v1/echo/x%20y?q=a%26b", Map.of("body_count", 3), Echo.class))
          .isEqualTo(new Echo("x y", "a&b", 3));
    }
  }

  @Test
  void usesNodeThatIsNotPreferredOnlyAsFallback() throws IOException {
    try (NodeRuntime fallback = new NodeRuntime(directory.resolve("lantern.yaml"), "witness-1")) {
      fallback.getAdminServer().setPreferenceCondition(() -> false);
      fallback.start();
      AtomicBoolean isPreferredNodeServing = new AtomicBoolean();
      fallback.getAdminServer().addRoute("GET", "/v1/name", _ -> "fallback");
      runtime
          .getAdminServer()
          .addRoute(
              "GET",
              "/v1/name",
              _ -> {
                if (!isPreferredNodeServing.get()) {
                  throw new AdminException(503, "Not serving");
                }
                return "preferred";
              });

      assertThat(client.get("/v1/name", String.class)).isEqualTo("fallback");
      isPreferredNodeServing.set(true);
      assertThat(Stream.generate(() -> client.get("/v1/name", String.class)).limit(20))
          .containsOnly("preferred");
    }
  }

  @Test
  void leavesANodeThatStopsAnsweringPingsDuringALongRequest() {
    Semaphore thaw = new Semaphore(0);
    AtomicBoolean isFrozen = new AtomicBoolean();
    Runnable blockIfFrozen =
        () -> {
          if (isFrozen.get()) {
            thaw.acquireUninterruptibly();
          }
        };
    runtime
        .getAdminServer()
        .setPreferenceCondition(() -> {
          blockIfFrozen.run();
          return true;
        });
    runtime
        .getAdminServer()
        .addRoute(
            "GET",
            "/v1/long",
            _ -> {
              isFrozen.set(true);
              blockIfFrozen.run();
              return "";
            });

    try {
      assertThatThrownBy(
              () -> client.withRequestTimeout(Duration.ofMinutes(2)).get("/v1/long", String.class))
          .hasMessageContaining("witness-3: stopped responding");
    } finally {
      thaw.release(100);
    }
  }

  @Test
  void readsABodyOfTheLargestImport() {
    runtime.getAdminServer().addRoute("POST", "/v1/echo", request -> request.readJson(Echo.class));
    // A CSV file of 100 MiB, and the member names and key hashes of 500,000 merchants.
    byte[] body = new byte[165 << 20];
    Arrays.fill(body, (byte) ' ');
    body[0] = '{';
    body[body.length - 1] = '}';

    assertThat(client.post("/v1/echo", body, Echo.class).bodyCount()).isZero();
  }

  @Test
  void listsTheRespondingNodesWithoutAToken() {
    try (AdminClient relay = AdminClient.createRelay(configuration)) {
      assertThat(relay.withNodes(configuration.getNodes(Role.WITNESS)).listRunningNodes())
          .containsExactly("witness-3");
    }
  }

  @Test
  void listsANodeThatAcceptsConnectionsAndDoesNotRespond() throws IOException {
    NodeConfiguration witness = configuration.getNode("witness-1");
    try (AdminClient relay = AdminClient.createRelay(configuration);
        ServerSocket frozen = new ServerSocket()) {
      frozen.bind(witness.admin().listen().toSocketAddress());

      assertThat(relay.withNodes(List.of(witness)).listRunningNodes()).containsExactly("witness-1");
    }
  }

  @Test
  void reportsEachNodeWhenNoneCanServe() {
    runtime
        .getAdminServer()
        .addRoute(
            "GET",
            "/v1/slow",
            _ -> LoopCalls.awaitResult(runtime.getControlLoop(), Duration.ofMillis(5), _ -> {}));

    assertThatThrownBy(() -> client.get("/v1/slow", Echo.class))
        .hasMessageContaining("witness-1: cannot connect")
        .hasMessageContaining("witness-3: No result within 5 ms");
  }

  @Test
  void passesRefusalFromLoopToClient() {
    runtime
        .getAdminServer()
        .addRoute(
            "GET",
            "/v1/refused",
            _ ->
                LoopCalls.awaitResult(
                    runtime.getControlLoop(),
                    Duration.ofSeconds(10),
                    _ -> {
                      throw new AdminException(409, "Conflict");
                    }));

    assertThatThrownBy(() -> client.get("/v1/refused", Echo.class))
        .isInstanceOfSatisfying(
            AdminException.class, error -> assertThat(error.getStatus()).isEqualTo(409))
        .hasMessage("Conflict");
  }

  @Test
  void failsReadOfStreamThatEndsEarly() {
    runtime
        .getAdminServer()
        .addStreamRoute(
            "GET",
            "/v1/partial",
            "text/plain",
            (_, body) -> {
              body.write(new byte[200_000]);
              throw new AdminException(503, "Leadership lost");
            });

    assertThatThrownBy(() -> client.openStream("GET", "/v1/partial", null).readAllBytes())
        .satisfiesAnyOf(
            error -> assertThat(error).isInstanceOf(IOException.class),
            error -> assertThat(error).hasMessageContaining("No node could serve"));
  }

  @Test
  void failsReadOfStreamThatStalls() {
    Semaphore testEnd = new Semaphore(0);
    runtime
        .getAdminServer()
        .addStreamRoute(
            "GET",
            "/v1/stalled",
            "text/plain",
            (_, body) -> {
              body.write(1);
              body.flush();
              testEnd.acquireUninterruptibly();
            });
    client.get("/v1/ping", Map.class);
    InputStream body =
        client.withRequestTimeout(Duration.ofSeconds(3)).openStream("GET", "/v1/stalled", null);

    assertThatThrownBy(body::readAllBytes).hasMessage("The node sent nothing for 3000 ms");
    testEnd.release();
  }

  @Test
  void relaysWithTheTokenOfItsClient() {
    try (AdminClient relay =
        AdminClient.createRelay(configuration).withNodes(List.of(runtime.getNode()))) {
      runtime
          .getAdminServer()
          .addRoute(
              "GET", "/v1/relay", request -> relay.onBehalfOf(request).get("/v1/ping", Map.class));

      assertThat(client.get("/v1/relay", Object.class)).isEqualTo(Map.of());
      assertThatThrownBy(() -> relay.get("/v1/ping", Map.class))
          .hasMessageContaining("missing or wrong");
    }
  }

  @Test
  void closesAConnectionAboveTheLimit() throws IOException {
    Endpoint address = runtime.getNode().admin().advertised();
    List<Socket> sockets = new ArrayList<>();
    try {
      while (sockets.size() <= AdminServer.MAX_CONNECTION_COUNT) {
        sockets.add(new Socket(address.host(), address.port()));
      }
      sockets.getLast().setSoTimeout(20_000);

      assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void releasesSlotsOfAbandonedRequests() throws Exception {
    Endpoint address = runtime.getNode().admin().advertised();
    var tls = TlsContexts.createJdkClientContext(runtime.getSecrets().getCaCertificateFile());
    byte[] partialRequest = "POST /v1/ping HTTP/1.1\r\nContent-Length: 2\r\n\r\n{".getBytes(UTF_8);

    for (int index = 0; index <= AdminServer.MAX_CONNECTION_COUNT; index++) {
      try (Socket socket = new Socket(address.host(), address.port())) {
        socket.setTcpNoDelay(true);
        tls.getSocketFactory()
            .createSocket(socket, address.host(), address.port(), false)
            .getOutputStream()
            .write(partialRequest);
        socket.shutdownOutput();
        socket.getInputStream().readAllBytes();
      }
    }

    assertThat(getPingStatus("GET", "Bearer " + token)).isEqualTo(200);
  }

  @Test
  void stopsWhileAClientDoesNotReadItsResponse() throws IOException {
    AtomicLong writeCount = new AtomicLong();
    AdminServer server = runtime.getAdminServer();
    server.addStreamRoute(
        "GET",
        "/v1/endless",
        "text/plain",
        (_, body) -> {
          while (true) {
            body.write(new byte[64 * 1024]);
            writeCount.incrementAndGet();
          }
        });

    try (InputStream _ = client.openStream("GET", "/v1/endless", null)) {
      await().pollInterval(Duration.ofMillis(500)).until(() -> writeCount.getAndSet(0) == 0);

      assertThat(CompletableFuture.runAsync(server::close)).succeedsWithin(Duration.ofSeconds(20));
    }
  }

  @Test
  void adoptsARotatedTokenWithoutARestart() throws Exception {
    String newToken = "n".repeat(32);

    Files.writeString(configuration.secretsDirectory().resolve("admin.token"), newToken);

    await().until(() -> getPingStatus("GET", "Bearer " + newToken) == 200);
    assertThat(getPingStatus("GET", "Bearer " + token)).isEqualTo(401);
  }

  @Test
  void servesMetrics() throws IOException {
    try (InputStream body = client.openStream("GET", "/metrics", null)) {
      assertThat(new String(body.readAllBytes(), UTF_8))
          .contains(
              "jvm_memory_used_bytes",
              "lantern_peer_sent_bytes_total",
              "lantern_certificate_expiry");
    }
  }

  @Test
  void requiresTokenAndLimitsBasicAuthenticationToReads() throws Exception {
    runtime.getAdminServer().addRoute("POST", "/v1/ping", _ -> Map.of());
    String tokenHash = HexFormat.of().formatHex(runtime.getSecrets().readAdminTokenHash());
    String basic =
        "Basic " + Base64.getEncoder().encodeToString(("admin:" + token).getBytes(UTF_8));

    assertThat(getPingStatus("GET", "")).isEqualTo(401);
    assertThat(getPingStatus("GET", "Bearer " + token + "0")).isEqualTo(401);
    assertThat(getPingStatus("GET", "Bearer " + tokenHash)).isEqualTo(401);
    assertThat(getPingStatus("GET", "Basic !")).isEqualTo(400);
    assertThat(getPingStatus("GET", basic)).isEqualTo(200);
    assertThat(getPingStatus("POST", basic)).isEqualTo(401);
    assertThat(getPingStatus("POST", "Bearer " + token)).isEqualTo(200);
  }

  @Test
  void limitsMetricsTokenToMetrics() throws Exception {
    runtime.getAdminServer().addRoute("POST", "/v1/ping", _ -> Map.of());
    String authorization =
        "Bearer "
            + Files.readString(configuration.secretsDirectory().resolve("metrics.token")).strip();

    assertThat(getStatus("GET", "/metrics", authorization)).isEqualTo(200);
    assertThat(getStatus("GET", "/metrics", authorization + "0")).isEqualTo(401);
    assertThat(getPingStatus("GET", authorization)).isEqualTo(401);
    assertThat(getPingStatus("POST", authorization)).isEqualTo(401);
  }

  @Test
  void failsOnlyTheRequestWhenTheJvmThrowsInternalError() throws Exception {
    runtime
        .getAdminServer()
        .addRoute(
            "GET",
            "/v1/pools",
            _ -> {
              throw new InternalError("Memory Pool not found");
            });

    assertThat(getStatus("GET", "/v1/pools", "Bearer " + token)).isEqualTo(500);
  }

  private int getPingStatus(String method, String authorization) throws Exception {
    return getStatus(method, "/v1/ping", authorization);
  }

  private int getStatus(String method, String path, String authorization) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("https://" + runtime.getNode().admin().advertised() + path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header("Authorization", authorization)
            .build();
    var tls = TlsContexts.createJdkClientContext(runtime.getSecrets().getCaCertificateFile());
    try (HttpClient httpClient = HttpClient.newBuilder().sslContext(tls).build()) {
      return httpClient.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }
}
