package dev.lantern.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.Endpoint;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.config.ServiceAddress;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessStateFileTest {
  @Test
  void countsAFileThatOpensButCannotBeReadAsEmpty(@TempDir Path directory) throws IOException {
    ServiceAddress address = ServiceAddress.of(new Endpoint("localhost", 1));
    NodeConfiguration witness =
        new NodeConfiguration(
            "witness-1", Role.WITNESS, Location.THIRD, 0, directory, address, address, null);
    // A directory opens, and then fails every read.
    Files.createDirectory(WitnessStateFile.getPath(witness));

    assertThat(new WitnessStateFile(witness, Runnable::run).readContent()).isEmpty();
  }
}
