package dev.lantern.common.node;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.TestConfigurations;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ForeignDataDirectoryTest {
  private static final String STORE = "a-store";

  @TempDir private Path directory;
  private ClusterConfiguration configuration;

  @BeforeEach
  void createCluster() throws IOException {
    configuration = TestConfigurations.createConfiguration(directory);
    ConfigurationFile.write(directory.resolve("lantern.yaml"), configuration);
    createNewSecrets();
  }

  @ParameterizedTest
  @ValueSource(strings = {STORE, "log-replica", "witness-1"})
  void refusesTheDirectoryOfAnotherCluster(String node) throws IOException {
    openNode(node);
    openNode(node);

    createNewSecrets();

    assertThatThrownBy(() -> openNode(node))
        .hasMessageContainingAll("belongs to another cluster", "Do not erase it");
  }

  @Test
  void bindsADirectoryOfAnEarlierReleaseAtItsFirstStart() throws IOException {
    Path dataDirectory = Files.createDirectories(configuration.getNode(STORE).dataDirectory());
    Files.createFile(dataDirectory.resolve("payment-shard-count-4"));
    openNode(STORE);

    createNewSecrets();

    assertThatThrownBy(() -> openNode(STORE)).hasMessageContaining("belongs to another cluster");
  }

  @Test
  void followsAReplacementOfTheAuthority() throws IOException {
    Path certificateFile = new Secrets(configuration.secretsDirectory()).getCaCertificateFile();
    String oldCertificate = Files.readString(certificateFile);
    openNode(STORE);
    createNewSecrets();
    String newCertificate = Files.readString(certificateFile);
    Files.writeString(certificateFile, oldCertificate, StandardOpenOption.APPEND);
    openNode(STORE);

    Files.writeString(certificateFile, newCertificate);

    assertThatCode(() -> openNode(STORE)).doesNotThrowAnyException();
  }

  private void createNewSecrets() throws IOException {
    DurableFiles.deleteRecursively(configuration.secretsDirectory());
    SecretsInitializer.createMissingSecrets(configuration);
  }

  private void openNode(String node) throws IOException {
    new NodeRuntime(directory.resolve("lantern.yaml"), node).close();
  }
}
