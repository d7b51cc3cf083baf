package dev.lantern.cli.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.lantern.common.Json;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.sandbox.cluster.Launcher;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** Follows docs/deployment.md: production mode, the example files, and the real HAProxy. */
class DeploymentIT {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(120);
  private static final Duration TAKEOVER_TIMEOUT = Duration.ofSeconds(30);
  private static final String PAYMENT_FORM =
      "amount=1999&currency=usd&confirm=true&payment_method_data[type]=card"
          + "&payment_method_data[card][number]=4242424242424242"
          + "&payment_method_data[card][exp_month]=12&payment_method_data[card][exp_year]=2045";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private Installation installation;
  private ClusterConfiguration configuration;
  private String globalAddress;
  private String apiKey;

  @BeforeEach
  void installAndInitialize() throws IOException {
    installation = new Installation(directory);
    configuration = installation.readConfiguration();
    installation.runOperatorCommand("init").requireSuccess();
  }

  @AfterEach
  void stopProcesses() {
    installation.close();
  }

  @Test
  void everyRoleKeepsItsWholeHeapResident() {
    for (String role : List.of("edge", "gateway", "store", "log-replica", "witness")) {
      assertThat(installation.readJvmFlags(role, "-Xmx" + (192 << 20)))
          .as(role)
          .containsPattern("InitialHeapSize += " + (192 << 20))
          .containsPattern("MaxHeapFreeRatio += 100")
          .containsPattern("AlwaysPreTouch += true");
    }
  }

  @Test
  void edgesHideATakeoverAndHaproxyFollowsItAndRotatedCardKeyIsUsed() throws Exception {
    assumeTrue(Installation.findHaproxy().isPresent() || System.getenv("CI") != null, "No haproxy");
    startCluster();
    String merchant =
        installation.runOperatorCommand("merchant", "create", "--name=Shop").requireSuccess();
    apiKey = Json.MAPPER.readTree(merchant).get("api_key").asString();

    HttpResponse<String> original = submitUntilApproved(globalAddress, "before");
    assertThat(original.headers().firstValue("Lantern-Site")).contains("a");
    assertThat(submitUntilApproved(getEdgeAddress("edge-1"), "before").body())
        .isEqualTo(original.body());
    rotateCardKey();

    long killedAtNanos = System.nanoTime();
    for (NodeConfiguration node : configuration.nodes()) {
      if (node.location() == Location.A) {
        installation.getProcess(node.name()).destroyForcibly();
      }
    }
    installation.getProcess("haproxy-a").destroyForcibly();

    HttpResponse<String> held = submitPayment(getEdgeAddress("edge-2"), "during", TAKEOVER_TIMEOUT);
    assertThat(held.statusCode()).as(held.body()).isEqualTo(200);
    assertThat(held.headers().firstValue("Lantern-Site")).contains("b");
    assertThat(submitUntilApproved(globalAddress, "after").headers().firstValue("Lantern-Site"))
        .contains("b");
    assertThat(Duration.ofNanos(System.nanoTime() - killedAtNanos))
        .as("time until HAProxy serves from site b")
        .isLessThanOrEqualTo(TAKEOVER_TIMEOUT);
    assertThat(installation.runOperatorCommand("card-key", "activate", "1").errorOutput())
        .contains("a-gateway-1: unreachable", "a-gateway-2: unreachable");
    HttpResponse<String> replay = submitUntilApproved(globalAddress, "before");
    assertThat(replay.body()).isEqualTo(original.body());
    assertThat(replay.headers().firstValue("Idempotent-Replayed")).contains("true");

    stopNodes("edge-1", "edge-2");
    await()
        .atMost(TAKEOVER_TIMEOUT)
        .until(() ->
            installation.runOperatorCommand("status").output().contains("no edge is running"));
    stopNodes("b-gateway-1", "b-store-1", "log-replica-1", "witness-1");
  }

  @ParameterizedTest
  @CsvSource({
    "edge, edge-1, merchant.key",
    "gateway, a-gateway-1, merchant.key",
    "gateway, a-gateway-1, card-keys/active",
    "gateway, a-gateway-1, hmac.key",
    "store, a-store-1, nodes/a-store-1.crt",
    "store, a-store-1, ca.crt",
    "witness, witness-1, admin.sha256"
  })
  void refusesToStartWithoutSecret(String role, String node, String file) throws IOException {
    Files.delete(installation.getSecretsDirectory().resolve("admin.token"));
    Files.delete(installation.getSecretsDirectory().resolve(file));

    Launcher.Result result = installation.runOperatorCommand(role, "--node", node);

    assertThat(result.exitCode()).isOne();
    assertThat(result.errorOutput()).contains(file + " does not exist").doesNotContain("\tat ");
  }

  private void stopNodes(String... names) throws InterruptedException {
    for (String name : names) {
      installation.getProcess(name).destroy();
      assertThat(installation.getProcess(name).waitFor()).as("exit status of " + name).isZero();
    }
  }

  private String getEdgeAddress(String name) {
    return configuration.getNode(name).merchant().advertised().toString();
  }

  private void rotateCardKey() {
    assertThat(installation.runOperatorCommand("card-key", "add").requireSuccess())
        .isEqualTo("2\n");
    await()
        .atMost(TAKEOVER_TIMEOUT)
        .until(() -> installation.runOperatorCommand("card-key", "activate", "2").exitCode() == 0);
    await()
        .atMost(TAKEOVER_TIMEOUT)
        .until(() -> installation.runOperatorCommand("card-key", "check").exitCode() == 0);
    assertThat(installation.runOperatorCommand("card-key", "check").output())
        .contains("b-gateway-1: encrypts with key 2, has keys [1, 2]");
  }

  private void startCluster() throws IOException {
    installation.startAcquirers();
    for (NodeConfiguration node : configuration.nodes()) {
      installation.startNode(node);
    }
    startLoadBalancers();
    await()
        .atMost(START_TIMEOUT)
        .until(() -> {
          Launcher.Result result = installation.runOperatorCommand("status", "--json");
          JsonNode status = Json.MAPPER.readTree(result.output());
          return status.path("serving").asBoolean(false)
              && status.path("fully_replicated").asBoolean(false);
        });
  }

  private void startLoadBalancers() throws IOException {
    globalAddress = "127.0.0.1:" + Installation.findFreePort();
    Map<String, String> globalEnvironment = new HashMap<>(Map.of("GLOBAL_ADDRESS", globalAddress));
    for (Location site : List.of(Location.A, Location.B)) {
      String siteAddress = installation.getSiteAddress(site);
      List<String> gateways =
          configuration.getNodes(Role.GATEWAY).stream()
              .filter(node -> node.location() == site)
              .map(node -> node.merchant().advertised().toString())
              .toList();
      installation.startHaproxy(
          "haproxy-" + site.getLabel(),
          "haproxy-site.cfg",
          Map.of(
              "SITE_ADDRESS",
              siteAddress,
              "GATEWAY_1",
              gateways.get(0),
              "GATEWAY_2",
              gateways.get(1)));
      globalEnvironment.put("SITE_" + site.name(), siteAddress);
    }
    installation.startHaproxy("haproxy-global", "haproxy-global.cfg", globalEnvironment);
  }

  private HttpResponse<String> submitUntilApproved(String address, String idempotencyKey) {
    return await()
        .atMost(TAKEOVER_TIMEOUT)
        .ignoreExceptionsInstanceOf(IOException.class)
        .until(
            () -> submitPayment(address, idempotencyKey, Duration.ofSeconds(10)),
            response -> response.statusCode() == 200);
  }

  private HttpResponse<String> submitPayment(
      String address, String idempotencyKey, Duration timeout)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + address + "/v1/payment_intents"))
            .header("Authorization", "Bearer " + apiKey)
            .header("Idempotency-Key", idempotencyKey)
            .header("Content-Type", "application/x-www-form-urlencoded")
            .timeout(timeout)
            .POST(HttpRequest.BodyPublishers.ofString(PAYMENT_FORM))
            .build();
    var tls =
        TlsContexts.createJdkClientContext(installation.getSecretsDirectory().resolve("ca.crt"));
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString());
    }
  }
}
