package dev.lantern.store.cold;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.store.backup.TestClusters;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class TrialRestoreDefectTest {
  @Test
  @ExpectedToFail(
      value = "F110: an object's key has the site and the shard, but nothing of its cluster",
      withExceptions = MultipleFailuresError.class)
  void keepsTheObjectsThatASecondClusterWithTheSameConfigurationDeletes(@TempDir Path directory)
      throws IOException {
    ClusterConfiguration configuration = TestClusters.createCluster(directory);
    NodeConfiguration store = configuration.getNode(TestClusters.STORE);
    String name = "1.segment";
    try (ColdStores production =
            ColdStores.open(configuration, store, directory.resolve("production"));
        ColdStores trial = ColdStores.open(configuration, store, directory.resolve("trial"))) {
      CompletableFuture<Boolean> write = new CompletableFuture<>();
      production.openShard(1, Runnable::run).writeObject(name, new byte[1], write::complete);
      assertThat(write.join()).isTrue();
      assertThat(production.getObjects().listKeys(ColdStores.getKeyPrefix(1))).hasSize(1);

      CompletableFuture<Boolean> deletion = new CompletableFuture<>();
      trial.openShard(1, Runnable::run).deleteObject(name, deletion::complete);
      var unused = deletion.join();

      List<String> keys = production.getObjects().listKeys(ColdStores.getKeyPrefix(1));
      assertAll(() -> assertThat(keys).hasSize(1));
    }
  }
}
