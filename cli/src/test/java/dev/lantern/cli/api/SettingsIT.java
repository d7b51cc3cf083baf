package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.AUTHORIZATION;
import static dev.lantern.cli.api.MerchantClient.PAYMENTS;
import static dev.lantern.cli.api.MerchantClient.SALE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.Json;
import dev.lantern.sandbox.cluster.ClusterHealth;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** A node whose keys or settings contradict the cluster's or the ledger does not serve. */
@Execution(ExecutionMode.CONCURRENT)
final class SettingsIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final String GATEWAY = "a-gateway-1";

  @RegisterExtension
  private final TestCluster cluster =
      new TestCluster("--merchants=1", "--log-replicas=1", "--stores-per-site=2");

  @Test
  void refusesAGatewayWithAnotherHmacKey() throws IOException, InterruptedException {
    MerchantClient merchant = new MerchantClient(cluster, new OpenApiDocument(), 0);
    String paymentId = merchant.post(PAYMENTS, SALE, "key").getId();
    Path keyFile = cluster.getDirectory().resolve("secrets/hmac.key");
    String originalKey = Files.readString(keyFile);

    Files.writeString(keyFile, "0".repeat(64));
    restartNodes(GATEWAY);

    waitForFault(GATEWAY, "has another hmac.key");
    String gatewayUrl = cluster.getManifest().sites().get("a").gatewayUrls().getFirst();
    HttpRequest retry =
        merchant
            .createPost(PAYMENTS, SALE)
            .header("Idempotency-Key", "key")
            .uri(URI.create(gatewayUrl + PAYMENTS))
            .build();
    assertThat(
            cluster
                .createHttpClient()
                .send(retry, HttpResponse.BodyHandlers.ofString())
                .statusCode())
        .isEqualTo(503);
    assertThat(merchant.post(PAYMENTS, SALE, "key").getId()).isEqualTo(paymentId);
    Files.writeString(keyFile, originalKey);
    restartNodes(GATEWAY);
    waitUntilHealthy();
  }

  @Test
  void retiresAnAcquirerOnlyWhenTheLedgerNoLongerNeedsIt() throws IOException {
    MerchantClient merchant = new MerchantClient(cluster, new OpenApiDocument(), 0);
    String paymentId = merchant.post(PAYMENTS, AUTHORIZATION).getId();
    String name =
        Json.MAPPER.readTree(cluster.runCommand("ledger", "export")).get("acquirer").asString();
    editAcquirer(name, acquirer -> acquirer.put("name", "renamed"));
    restartNodes("b-store-1");
    waitForFault("b-store-1", "has renamed acquirer " + name);

    editAcquirer("renamed", acquirer -> acquirer.put("name", name).put("weight", 0));
    restartNodes("all");
    waitUntilHealthy();
    editAcquirer(name, ObjectNode::removeAll);
    restartNodes("b-gateway-1");
    waitForFault("b-gateway-1", "lacks acquirer " + name);
    merchant.post(PAYMENTS + "/" + paymentId + "/capture", "").requireSuccess();
    await().during(Duration.ofSeconds(1)).until(() -> !findFault("b-gateway-1").isEmpty());
    cluster.runCommand("settlement", "close");
    waitUntilHealthy();

    assertThat(merchant.post("/v1/refunds", "payment_intent=" + paymentId).describeError())
        .isEqualTo("400 charge_not_refundable");
    restartNodes("all");
    waitUntilHealthy();
    merchant.post(PAYMENTS, SALE).requireSuccess();
  }

  /** An entry that {@code edit} leaves empty is removed. */
  private void editAcquirer(String name, Consumer<ObjectNode> edit) {
    Path file = cluster.getSandbox().getDirectory().getConfigurationFile();
    YAMLMapper mapper = new YAMLMapper();
    JsonNode configuration = mapper.readTree(file);
    ArrayNode acquirers = (ArrayNode) configuration.get("acquirers");
    acquirers
        .valueStream()
        .filter(acquirer -> acquirer.get("name").asString().equals(name))
        .forEach(acquirer -> edit.accept((ObjectNode) acquirer));
    acquirers.removeIf(JsonNode::isEmpty);
    mapper.writeValue(file, configuration);
  }

  private void restartNodes(String target) throws IOException {
    cluster.injectFault("kill " + target);
    cluster.injectFault("restart " + target);
  }

  private void waitForFault(String node, String expectedText) {
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(findFault(node)).contains(expectedText));
    assertThat(cluster.runCommand("status")).contains(expectedText);
    assertThat(cluster.getSandbox().getDirectory().getLogFile(node))
        .content()
        .contains(expectedText);
  }

  private String findFault(String name) {
    return cluster
        .getSandbox()
        .waitForHealth("a witness answers", TIMEOUT, _ -> true)
        .nodes()
        .stream()
        .filter(node -> node.name().equals(name) && node.fault() != null)
        .map(ClusterHealth.Node::fault)
        .findFirst()
        .orElse("");
  }

  private void waitUntilHealthy() {
    cluster.getSandbox().waitForHealth("the cluster is healthy", TIMEOUT, ClusterHealth::isHealthy);
  }
}
