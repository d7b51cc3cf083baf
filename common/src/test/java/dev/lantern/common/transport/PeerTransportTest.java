package dev.lantern.common.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.lantern.common.TestConfigurations;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.config.ServiceAddress;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.CertificateAuthority;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.SecretsInitializer;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import io.netty.buffer.ByteBuf;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import java.io.IOException;
import java.io.InputStream;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Real nodes in one JVM. The receiver, a-store, is reached through a proxy. */
class PeerTransportTest {
  private static final Address RECEIVER = new Address("a-store", 2);
  private static final int TLS_HANDSHAKE_RECORD_TYPE = 22;

  private record Delivery(Address source, ByteString bytes, boolean isOnDestinationLoop) {}

  private final List<NodeRuntime> runtimes = new ArrayList<>();
  private final BlockingQueue<Delivery> deliveries = new LinkedBlockingQueue<>();
  @TempDir private Path directory;
  private ClusterConfiguration configuration;
  private Secrets secrets;
  private CuttableProxy proxy;

  @BeforeEach
  void createCluster() throws IOException {
    configuration = TestConfigurations.createConfiguration(directory);
    secrets = new Secrets(configuration.secretsDirectory());
    proxy = new CuttableProxy(configuration.getNode(RECEIVER.node()).peer().listen());
    advertisePeerAddress(RECEIVER.node(), proxy.getEndpoint());
    SecretsInitializer.createMissingSecrets(configuration);
  }

  @AfterEach
  void stopCluster() throws IOException {
    for (NodeRuntime runtime : runtimes) {
      runtime.close();
    }
    proxy.close();
  }

  @Test
  void deliversSmallAndLargeMessagesInOrderOnDestinationLoop() throws Exception {
    startNode(RECEIVER.node());
    NodeRuntime sender = startNode("b-store");
    sendUntilDelivered(sender);
    List<ByteString> expected = new ArrayList<>();
    for (int index = 0; index < 5_000; index++) {
      expected.add(ByteString.copyFromUtf8(index + "x".repeat(index % 1_000 == 0 ? 1 << 20 : 9)));
    }

    NodeLoop loop = sender.getWorkerLoops().getFirst();
    loop.runAndWait(
        () -> expected.forEach(bytes -> loop.getNetwork().send(RECEIVER, BytesValue.of(bytes))));

    for (ByteString bytes : expected) {
      assertThat(pollNonEmptyDelivery())
          .isEqualTo(new Delivery(new Address("b-store", 1), bytes, true));
    }
    assertThat(proxy.getClientHosts()).containsExactly(sender.getNode().peer().listen().host());
  }

  @Test
  void opensLinksBetweenGatewayAndStoreBeforeFirstMessage() throws IOException {
    startNode(RECEIVER.node());
    startNode("a-gateway");

    // One link from each of two gateway workers, one to the system shard, and the control link.
    await().until(() -> proxy.getConnectionCount() >= 4);
  }

  @Test
  void reconnectsAfterSilentCutAndBoundsBufferMeanwhile() throws Exception {
    startNode(RECEIVER.node());
    NodeRuntime sender = startNode("b-store");
    sendUntilDelivered(sender);

    proxy.toggleCut();
    await().until(() -> !isReachable(sender, RECEIVER.node()));
    NodeLoop loop = sender.getWorkerLoops().getFirst();
    BytesValue chunk = BytesValue.of(ByteString.copyFrom(new byte[1 << 20]));
    for (int index = 0; index < 64; index++) {
      loop.runAndWait(() -> loop.getNetwork().send(RECEIVER, chunk));
    }
    assertThat(getDroppedMessageCount(sender)).isGreaterThan(16);
    proxy.toggleCut();

    sendUntilDelivered(sender);
  }

  @Test
  void startsNoHandshakeUntilFrozenPeerAcknowledges() throws Exception {
    try (ServerSocket frozenPeer = new ServerSocket()) {
      frozenPeer.bind(configuration.getNode("a-gateway").peer().listen().toSocketAddress());
      startNode("b-store");

      // The second probe follows after a second, and is abandoned when the first is acknowledged.
      try (Socket spared = frozenPeer.accept();
          Socket abandoned = frozenPeer.accept()) {
        abandoned.getInputStream().skipNBytes(Preamble.BYTES);
        InputStream input = spared.getInputStream();
        input.skipNBytes(Preamble.BYTES);
        assertThat(input.available()).isZero();
        spared.getOutputStream().write(0);
        assertThat(input.read()).isEqualTo(TLS_HANDSHAKE_RECORD_TYPE);
        assertThat(abandoned.getInputStream().readAllBytes()).isEmpty();
      }
    }
  }

  @Test
  void abandonsAllButTheOldestProbeOfAPeerThatFroze() throws Exception {
    NodeRuntime peer = startNode("a-gateway");
    NodeRuntime dialer = startNode("b-store");
    await().until(() -> isReachable(dialer, "a-gateway"));
    runtimes.remove(peer);
    peer.close();

    try (ServerSocket frozenPeer = new ServerSocket()) {
      frozenPeer.bind(configuration.getNode("a-gateway").peer().listen().toSocketAddress());
      try (Socket spared = frozenPeer.accept();
          Socket abandoned = frozenPeer.accept()) {
        assertThat(abandoned.getInputStream().readAllBytes()).hasSize(Preamble.BYTES);
        InputStream input = spared.getInputStream();
        input.skipNBytes(Preamble.BYTES);
        assertThat(input.available()).isZero();
        spared.getOutputStream().write(0);
        assertThat(input.read()).isEqualTo(TLS_HANDSHAKE_RECORD_TYPE);
      }
    }
  }

  @Test
  void reconnectsToRestartedPeer() throws Exception {
    NodeRuntime receiver = startNode(RECEIVER.node());
    NodeRuntime sender = startNode("b-store");
    sendUntilDelivered(sender);

    runtimes.remove(receiver);
    receiver.close();
    startNode(RECEIVER.node());

    sendUntilDelivered(sender);
  }

  @Test
  void acceptsNodeOnlyOnceConfigurationFileListsIt() throws Exception {
    startNode(RECEIVER.node());
    NodeConfiguration added =
        TestConfigurations.createNode(directory, "b-store-2", Role.STORE, Location.B);
    configuration =
        configuration.withNodes(
            Stream.concat(configuration.nodes().stream(), Stream.of(added)).toList());
    SecretsInitializer.createMissingSecrets(configuration);
    NodeRuntime sender = startNode(added.name());
    assertNothingIsDelivered(sender);

    ConfigurationFile.write(directory.resolve(RECEIVER.node() + ".yaml"), configuration);

    sendUntilDelivered(sender);
  }

  @Test
  void rejectsPeerAndDataDirectoryWithAnotherShardCount() throws Exception {
    NodeRuntime receiver = startNode(RECEIVER.node());
    NodeRuntime initialized = startNode("a-gateway");
    runtimes.remove(initialized);
    initialized.close();
    configuration =
        new ClusterConfiguration(
            false,
            configuration.secretsDirectory(),
            5,
            1,
            configuration.sites(),
            configuration.nodes(),
            List.of(),
            null,
            null);

    assertNothingIsDelivered(startNode("b-store"));
    await()
        .untilAsserted(() ->
            assertThat(receiver.getControlLoop().getNetwork().findRejection("b-store"))
                .contains("has payment_shard_count=5 instead of 4"));
    assertThatThrownBy(() -> startNode("a-gateway"))
        .hasMessageContainingAll("payment_shard_count is 5", "was created with 4");
  }

  @Test
  void rejectsNodeCertificateFromAnotherAuthority() throws Exception {
    startNode(RECEIVER.node());
    ClusterConfiguration other = TestConfigurations.createConfiguration(directory.resolve("other"));
    SecretsInitializer.createMissingSecrets(other);
    copyIdentity(
        new Secrets(other.secretsDirectory()).getNodeIdentity("b-store"),
        secrets.getNodeIdentity("b-store"));

    assertNothingIsDelivered(startNode("b-store"));
  }

  @Test
  void rejectsSourceLoopIndexThatNoNodeCanHave() throws Exception {
    startNode(RECEIVER.node());
    Endpoint endpoint = configuration.getNode(RECEIVER.node()).peer().listen();
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout(10_000);
      ByteBuf preamble = new Preamble(configuration.paymentShardCount(), 257, 0).encodePreamble();
      preamble.readBytes(socket.getOutputStream(), Preamble.BYTES);

      assertThat(socket.getInputStream().read()).isEqualTo(-1);
    }
  }

  @Test
  void rejectsPeerWithoutCertificate() throws Exception {
    startNode(RECEIVER.node());
    Endpoint endpoint = configuration.getNode(RECEIVER.node()).peer().listen();
    var factory =
        TlsContexts.createJdkClientContext(secrets.getCaCertificateFile()).getSocketFactory();
    try (Socket socket = new Socket(endpoint.host(), endpoint.port())) {
      socket.setSoTimeout(10_000);
      ByteBuf preamble = new Preamble(configuration.paymentShardCount(), 0, 0).encodePreamble();
      preamble.readBytes(socket.getOutputStream(), Preamble.BYTES);
      assertThat(socket.getInputStream().read()).isEqualTo(FormatVersions.CURRENT);
      Socket tlsSocket = factory.createSocket(socket, endpoint.host(), endpoint.port(), true);
      // The node aborts the connection, so the reset can overtake its alert.
      assertThatThrownBy(tlsSocket.getInputStream()::read)
          .hasMessageFindingMatch("certificate_required|Connection reset|Broken pipe");
    }
  }

  @Test
  void rejectsServerCertificateWithNodeName() throws Exception {
    startNode(RECEIVER.node());
    new CertificateAuthority(secrets)
        .issueServerCertificate(
            "b-store", List.of("localhost"), secrets.getNodeIdentity("b-store"));

    assertNothingIsDelivered(startNode("b-store"));
  }

  @Test
  void sendsNothingToNodeWithAnotherName() throws Exception {
    copyIdentity(secrets.getNodeIdentity("a-gateway"), secrets.getNodeIdentity(RECEIVER.node()));
    startNode(RECEIVER.node());

    assertNothingIsDelivered(startNode("b-store"));
  }

  @Test
  void sendsNothingToPeerBelowRequiredFormat() throws Exception {
    startNode(RECEIVER.node());
    NodeRuntime sender = startNode("b-store");
    sender.getControlLoop().getNetwork().requirePeerFormat(FormatVersions.CURRENT);
    sendUntilDelivered(sender);

    sender.getControlLoop().getNetwork().requirePeerFormat(FormatVersions.CURRENT + 1);
    NodeLoop loop = sender.getWorkerLoops().getFirst();
    BytesValue message = BytesValue.of(ByteString.copyFromUtf8("newer"));
    loop.runAndWait(() -> loop.getNetwork().send(RECEIVER, message));

    await()
        .during(Duration.ofMillis(500))
        .until(() -> deliveries.stream().allMatch(delivery -> delivery.bytes().isEmpty()));
    await()
        .untilAsserted(() ->
            assertThatThrownBy(() ->
                    DataDirectoryLock.requireShardCount(
                        sender.getNode().dataDirectory(), configuration.paymentShardCount()))
                .hasMessageContaining("install a newer release"));
  }

  private NodeRuntime startNode(String name) throws IOException {
    Path file = directory.resolve(name + ".yaml");
    ConfigurationFile.write(file, configuration);
    NodeRuntime runtime = new NodeRuntime(file, name);
    runtimes.add(runtime);
    NodeLoop loop = runtime.getWorkerLoops().getLast();
    loop.getNetwork()
        .register(
            BytesValue.getDefaultInstance(),
            (source, message) ->
                deliveries.add(
                    new Delivery(source, message.getValue(), loop.getEventLoop().inEventLoop())));
    runtime.start();
    return runtime;
  }

  private void advertisePeerAddress(String name, Endpoint advertised) {
    NodeConfiguration node = configuration.getNode(name);
    List<NodeConfiguration> nodes = new ArrayList<>(configuration.nodes());
    nodes.set(
        nodes.indexOf(node),
        new NodeConfiguration(
            name,
            node.role(),
            node.location(),
            node.workerCount(),
            node.dataDirectory(),
            new ServiceAddress(node.peer().listen(), advertised),
            node.admin(),
            node.merchant()));
    configuration = configuration.withNodes(nodes);
  }

  private void sendUntilDelivered(NodeRuntime sender) {
    deliveries.clear();
    await().pollInterval(Duration.ofMillis(10)).until(() -> sendAndCheckDelivery(sender));
  }

  private void assertNothingIsDelivered(NodeRuntime sender) {
    int initialCount = proxy.getConnectionCount();
    await()
        .until(() -> {
          assertThat(sendAndCheckDelivery(sender)).isFalse();
          return proxy.getConnectionCount() > initialCount + 2;
        });
  }

  private boolean sendAndCheckDelivery(NodeRuntime sender) {
    NodeLoop loop = sender.getWorkerLoops().getFirst();
    loop.runAndWait(() -> loop.getNetwork().send(RECEIVER, BytesValue.getDefaultInstance()));
    return !deliveries.isEmpty();
  }

  private Delivery pollNonEmptyDelivery() throws InterruptedException {
    Delivery delivery = deliveries.poll(10, SECONDS);
    return delivery != null && delivery.bytes().isEmpty() ? pollNonEmptyDelivery() : delivery;
  }

  static boolean isReachable(NodeRuntime runtime, String peer) {
    var gauge =
        (GaugeSnapshot) runtime.getMetrics().scrape("lantern_peer_reachable"::equals).get(0);
    return gauge.getDataPoints().stream()
        .anyMatch(point -> peer.equals(point.getLabels().get("peer")) && point.getValue() == 1);
  }

  private static double getDroppedMessageCount(NodeRuntime runtime) {
    var snapshots = runtime.getMetrics().scrape(name -> name.startsWith("lantern_peer_dropped"));
    return ((CounterSnapshot) snapshots.get(0)).getDataPoints().getFirst().getValue();
  }

  private static void copyIdentity(TlsIdentity source, TlsIdentity target) throws IOException {
    Files.copy(
        source.certificateFile(), target.certificateFile(), StandardCopyOption.REPLACE_EXISTING);
    Files.copy(
        source.privateKeyFile(), target.privateKeyFile(), StandardCopyOption.REPLACE_EXISTING);
  }
}
