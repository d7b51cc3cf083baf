package dev.lantern.common.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.TestConfigurations;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.transport.PeerDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ConfigurationWatcherTest {
  @TempDir private Path directory;

  @Test
  void adoptsOneNewWitness() throws IOException {
    assertThat(reloadWithWitnessesAt(List.of(Location.A)))
        .containsExactly("witness-1", "witness-2", "a-witness");
  }

  @Test
  void keepsThePreviousWitnessesIfTwoAreNew() throws IOException {
    assertThat(reloadWithWitnessesAt(List.of(Location.A, Location.B)))
        .containsExactly("witness-1", "witness-2", "witness-3");
  }

  /** Replaces the last witnesses by one at each of {@code sites}, and returns those in effect. */
  private List<String> reloadWithWitnessesAt(List<Location> sites) throws IOException {
    ClusterConfiguration configuration = TestConfigurations.createConfiguration(directory);
    List<NodeConfiguration> nodes =
        new ArrayList<>(
            configuration.nodes().subList(0, configuration.nodes().size() - sites.size()));
    for (Location site : sites) {
      nodes.add(
          TestConfigurations.createNode(
              directory, site.getLabel() + "-witness", Role.WITNESS, site));
    }
    Path file = directory.resolve("lantern.yaml");
    ConfigurationFile.write(file, configuration.withNodes(nodes));
    PeerDirectory peers = new PeerDirectory(configuration.toTopology());

    new ConfigurationWatcher(file, configuration, peers).refreshPeers();

    return peers.getTopology().getWitnessNames();
  }
}
