package dev.lantern.cli.dev;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.Launcher;
import dev.lantern.sandbox.cluster.ManagedProcess;
import dev.lantern.sandbox.cluster.Polling;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.JsonNode;

/** {@code lantern dev}, through the command line and {@code cluster.json} alone. */
final class DevCommandIT {
  private static final Duration SIGNAL_TIMEOUT = Duration.ofSeconds(30);

  @RegisterExtension static final TestCluster CLUSTER = new TestCluster();

  @Test
  void keepsPaymentsAndKeysAcrossDownAndUp() throws Exception {
    HttpResponse<String> original = createPayment();
    assertThat(original.statusCode()).isEqualTo(200);

    CLUSTER.runCommand("dev", "fault", "pause", "b-store-1");
    CLUSTER.runCommand("dev", "fault", "throttle", "edge-1", "--stall-ms=50", "--period-ms=60");
    CLUSTER.runCommand("dev", "down");
    waitUntilThrottlersExit();
    assertThat(CLUSTER.getSandbox().findNodes("all")).noneMatch(ManagedProcess::isRunning);
    assertThat(runFailingCommand("dev", "up", "--shards=3")).contains("cannot change to 3");
    CLUSTER.runCommand("dev", "up", "--merchants=150");

    HttpResponse<String> replay = createPayment();
    assertThat(replay.body()).isEqualTo(original.body());
    assertThat(replay.headers().firstValue("Idempotent-Replayed")).hasValue("true");
    assertThat(Files.readAllLines(Path.of(readManifest().get("merchants_file").asString())))
        .hasSize(150);
  }

  @Test
  void recordsTheNewPidOfARestartedNode() throws IOException {
    long oldPid = findNode("b-gateway-2").get("pid").asLong();
    CLUSTER.runCommand("dev", "fault", "kill", "b-gateway-2");
    CLUSTER.runCommand("dev", "fault", "restart", "b");
    JsonNode node = findNode("b-gateway-2");
    assertThat(node.get("role").asString()).isEqualTo("gateway");
    assertThat(node.get("site").asString()).isEqualTo("b");
    assertThat(node.get("pid").asLong()).isNotEqualTo(oldPid);
    assertThat(Files.readString(Path.of("/proc", node.get("pid").asString(), "cmdline")))
        .contains("b-gateway-2");
  }

  @Test
  void stallsAThrottledNodeRepeatedlyUntilTheHeal() {
    ManagedProcess node = CLUSTER.getSandbox().findNodes("b-gateway-1").getFirst();
    CLUSTER.runCommand(
        "dev", "fault", "throttle", node.name(), "--stall-ms", "150", "--period-ms", "300");
    for (int period = 0; period < 3; period++) {
      Polling.waitUntil("the node stalls", SIGNAL_TIMEOUT, node::isPaused);
      Polling.waitUntil("the node runs", SIGNAL_TIMEOUT, () -> !node.isPaused());
    }
    CLUSTER.runCommand("dev", "fault", "heal");

    assertThat(Polling.pollUntil(Duration.ofSeconds(1), node::isPaused)).isFalse();
    waitUntilThrottlersExit();
  }

  @Test
  void answersWithARetryableErrorAtTheStandbysUrls() throws Exception {
    String activeSite =
        Json.MAPPER.readTree(CLUSTER.runCommand("status", "--json")).get("active_site").asString();
    JsonNode standby = readManifest().get("sites").get(activeSite.equals("a") ? "b" : "a");
    for (JsonNode url : List.of(standby.get("url"), standby.get("gateway_urls").get(1))) {
      assertThat(createPayment(url.asString()).statusCode()).isEqualTo(503);
    }
  }

  @Test
  void namesTheCauseOfAnInvalidFault() {
    Map.of(
            "explode a", "Expected one of the faults",
            "kill c", "Unknown target 'c'",
            "wipe a-store-1", "a-store-1 is running",
            "cut-database third", "Unknown site 'third'",
            "heal kill", "Expected one of the cuts",
            "throttle a --stall-ms 100 --period-ms 100", "--stall-ms",
            "acquirer a sleepy", "sleepy",
            "disk a hung", "--machine-faults")
        .forEach((fault, cause) ->
            assertThat(runFailingCommand(("dev fault " + fault).split(" ", -1))).contains(cause));
  }

  private static void waitUntilThrottlersExit() {
    String arguments = "dev throttler " + CLUSTER.getSandbox().getDirectory().root();
    Polling.waitUntil(
        "every throttler exits",
        SIGNAL_TIMEOUT,
        () ->
            ProcessHandle.allProcesses()
                .map(process -> process.info().arguments().orElse(new String[0]))
                .noneMatch(words -> String.join(" ", words).contains(arguments)));
  }

  private static String runFailingCommand(String... arguments) {
    Launcher.Result result = CLUSTER.getSandbox().runCommand(arguments);
    assertThat(result.exitCode()).as(result.errorOutput()).isEqualTo(1);
    return result.errorOutput();
  }

  private static JsonNode readManifest() {
    return Json.MAPPER.readTree(CLUSTER.getDirectory().resolve("cluster.json"));
  }

  private static JsonNode findNode(String name) {
    return readManifest()
        .get("nodes")
        .valueStream()
        .filter(node -> node.get("name").asString().equals(name))
        .findFirst()
        .orElseThrow();
  }

  private static HttpResponse<String> createPayment() throws IOException, InterruptedException {
    return createPayment(readManifest().get("url").asString());
  }

  private static HttpResponse<String> createPayment(String url)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/payment_intents"))
            .header("Authorization", "Bearer " + CLUSTER.getApiKey(0))
            .header("Idempotency-Key", "order-1")
            .header("Content-Type", "application/x-www-form-urlencoded")
            .POST(
                BodyPublishers.ofString(
                    "amount=1999&currency=usd&confirm=true&payment_method=pm_card_visa"))
            .build();
    return CLUSTER.createHttpClient().send(request, BodyHandlers.ofString());
  }
}
