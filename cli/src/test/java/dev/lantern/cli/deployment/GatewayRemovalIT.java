package dev.lantern.cli.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.cli.fixture.TestCluster;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.sandbox.scenario.Scenario;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Removes a gateway of the active site under load, as docs/deployment.md describes. */
class GatewayRemovalIT {
  private static final String GATEWAY = "a-gateway-2";
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @RegisterExtension final TestCluster cluster = new TestCluster("--stores-per-site=1");

  @Test
  void aRemovedGatewayStopsCountingAsFailed() throws Exception {
    Scenario scenario = cluster.startScenario(TestCluster.createLoadProfile().withProbeRate(0));
    Path file = cluster.getDirectory().resolve(ConfigurationFile.SANDBOX_FILE_NAME);
    ClusterConfiguration original = ConfigurationFile.read(file);
    ClusterConfiguration reduced =
        original.withNodes(
            original.nodes().stream().filter(node -> !node.name().equals(GATEWAY)).toList());
    cluster.injectFault("stop " + GATEWAY);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThat(scrapeGatewaySeries(reduced))
                .anyMatch(line -> line.matches("lantern_node_healthy.* 0\\.0"))
                .anyMatch(line -> line.matches("lantern_peer_reachable.* 0\\.0")));

    ConfigurationFile.write(file, reduced);

    assertThat(cluster.runCommand("status", "--wait-healthy", "60")).doesNotContain(GATEWAY);
    await().atMost(TIMEOUT).untilAsserted(() -> assertThat(scrapeGatewaySeries(reduced)).isEmpty());
    scenario.finish().requirePassed();
  }

  /** Returns the series of all nodes that name the gateway. */
  private static List<String> scrapeGatewaySeries(ClusterConfiguration configuration)
      throws IOException {
    List<String> series = new ArrayList<>();
    try (AdminClient client = new AdminClient(configuration)) {
      for (NodeConfiguration node : configuration.nodes()) {
        try (InputStream body =
            client.withNodes(List.of(node)).openStream("GET", "/metrics", null)) {
          new String(body.readAllBytes(), UTF_8)
              .lines()
              .filter(line -> line.contains(GATEWAY))
              .forEach(series::add);
        }
      }
    }
    return series;
  }
}
