package dev.lantern.cli.settlement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.security.SecretsInitializer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CloseClientTest {
  @Test
  void reportsOutageBeforeFirstRetry(@TempDir Path directory) throws IOException {
    ClusterConfiguration configuration =
        ConfigurationFile.read(
            Files.copy(Path.of("src/dist/conf/lantern.yaml"), directory.resolve("lantern.yaml")));
    SecretsInitializer.createMissingSecrets(configuration);
    List<String> progressLines = new ArrayList<>();

    try (AdminClient clientWithoutNodes = new AdminClient(configuration)) {
      CloseClient client =
          new CloseClient(
              clientWithoutNodes,
              Duration.ofMinutes(1),
              line -> {
                progressLines.add(line);
                Thread.currentThread().interrupt();
              });
      assertThatThrownBy(() -> client.closeBatches(List.of()))
          .isInstanceOf(InterruptedException.class);
    }

    assertThat(progressLines)
        .singleElement()
        .asString()
        .startsWith("Retrying for up to 45 s. No node could serve POST /v1/settlement/close");
  }
}
