package dev.lantern.store;

import static dev.lantern.store.backup.TestClusters.STORE;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.store.backup.TestClusters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignShardFilesTest {
  /** The first marker gives the empty journal its id, which the second contradicts. */
  @Test
  void readsTheClusterIdOfTheShardFilesWhenAStoreStarts(@TempDir Path directory)
      throws IOException {
    ClusterConfiguration configuration = TestClusters.createCluster(directory);
    Path configurationFile = directory.resolve("lantern.yaml");
    ConfigurationFile.write(configurationFile, configuration);
    Path shardsDirectory =
        Files.createDirectories(
            configuration.getNode(STORE).dataDirectory().resolve(StoreProcess.SHARDS_DIRECTORY));
    Files.createFile(shardsDirectory.resolve("cluster-id-1"));
    Files.createFile(shardsDirectory.resolve("cluster-id-2"));

    try (NodeRuntime runtime = new NodeRuntime(configurationFile, STORE)) {
      assertThatThrownBy(
              () -> ReplicaProcess.startReplicas(runtime, (_, _) -> fail("No shard may open")))
          .hasMessageContaining("belongs to another cluster");
    }
  }
}
