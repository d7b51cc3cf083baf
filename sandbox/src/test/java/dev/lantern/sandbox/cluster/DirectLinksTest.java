package dev.lantern.sandbox.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.sandbox.network.NetworkConfiguration.Route;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class DirectLinksTest {
  private final SandboxCluster cluster;

  DirectLinksTest(@TempDir Path directory) throws IOException {
    cluster =
        SandboxCluster.prepare(
            directory, ClusterSettingsOptions.parseArguments("--direct-links=true"));
  }

  @Test
  void keepsTheProxyOnEveryLinkThatLeavesTheSite() {
    ClusterLayout layout = new ClusterLayout(cluster.getDirectory(), cluster.getSettings());
    List<Endpoint> proxyEndpoints =
        layout.createNetworkConfiguration().routes().stream().map(Route::listen).toList();

    for (Location site : ClusterLayout.SITES) {
      assertThat(layout.getNodesWithDirectLinks(site))
          .hasSameSizeAs(layout.getNodes())
          .allMatch(node ->
              proxyEndpoints.contains(node.peer().advertised()) == (node.location() != site));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"cut-database a", "cut-acquirers b", "cut-node a-store-1"})
  void refusesCutsThatWouldBeIncomplete(String fault) {
    assertThatThrownBy(() -> cluster.injectFault(List.of(fault.split(" ", -1))))
        .hasMessageContaining("--direct-links false");
  }
}
