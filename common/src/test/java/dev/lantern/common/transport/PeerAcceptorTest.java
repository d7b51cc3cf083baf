package dev.lantern.common.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.lantern.common.TestConfigurations;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.security.SecretsInitializer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PeerAcceptorTest {
  @TempDir private Path directory;

  @Test
  void limitsTheUnauthenticatedConnectionsOfOneClient() throws Exception {
    ClusterConfiguration configuration = TestConfigurations.createConfiguration(directory);
    SecretsInitializer.createMissingSecrets(configuration);
    Path file = directory.resolve("lantern.yaml");
    ConfigurationFile.write(file, configuration);
    InetSocketAddress port = configuration.getNode("a-gateway").peer().listen().toSocketAddress();
    InetAddress client = InetAddress.getByName("127.0.0.99");
    List<Socket> sockets = new ArrayList<>();
    try (NodeRuntime node = new NodeRuntime(file, "a-gateway");
        NodeRuntime peer = new NodeRuntime(file, "b-store")) {
      node.start();
      while (sockets.size() <= UnauthenticatedConnections.MAX_COUNT_PER_CLIENT) {
        sockets.add(new Socket(port.getAddress(), port.getPort(), client, 0));
      }

      sockets.getLast().setSoTimeout(Dialer.HANDSHAKE_TIMEOUT_MILLIS / 2);
      assertThat(sockets.getLast().getInputStream().read()).isEqualTo(-1);
      peer.start();
      await().until(() -> PeerTransportTest.isReachable(peer, "a-gateway"));
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }
}
