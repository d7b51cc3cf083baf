package dev.lantern.sandbox.cluster;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.config.ServiceAddress;
import dev.lantern.common.config.SiteConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.Secrets;
import dev.lantern.sandbox.acquirer.SimulatedAcquirers;
import dev.lantern.sandbox.network.Host;
import dev.lantern.sandbox.network.NetworkConfiguration;
import dev.lantern.sandbox.network.NetworkConfiguration.Balancer;
import dev.lantern.sandbox.network.NetworkConfiguration.Route;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Names, addresses and ports, as a pure function of the settings.
 *
 * <p>Every node has a loopback address of its own, 127.LOCATION.ROLE.NUMBER, from which it
 * connects. It advertises a port of the link proxy, so the proxy knows both ends of each
 * connection.
 */
final class ClusterLayout {

  static final List<Location> SITES = List.of(Location.A, Location.B);

  private static final String LOCALHOST = "127.0.0.1";
  private static final int WITNESS_COUNT = 3;

  // Offsets from the base port, on 127.0.0.1.
  private static final int GLOBAL_PORT = 0;
  private static final int FIRST_SITE_PORT = 1;
  private static final int NETWORK_CONTROL_PORT = 3;
  private static final int ACQUIRER_CONTROL_PORT = 4;
  private static final int FIRST_ACQUIRER_PORT = 10;
  private static final int FIRST_PROXIED_ACQUIRER_PORT = 20;
  private static final int FIRST_EDGE_PORT = 34;
  private static final int FIRST_PROXIED_EDGE_PORT =
      FIRST_EDGE_PORT + ClusterSettings.MAX_EDGE_COUNT;
  private static final int FIRST_PROXIED_GATEWAY_PORT = 50;

  // Offsets from the base port, on each node's own address.
  private static final int PEER_PORT = 30;
  private static final int PROXIED_PEER_PORT = 31;
  private static final int ADMIN_PORT = 32;
  private static final int MERCHANT_PORT = 33;

  private final ClusterDirectory directory;
  private final ClusterSettings settings;
  private final List<NodeConfiguration> nodes = new ArrayList<>();

  ClusterLayout(ClusterDirectory directory, ClusterSettings settings) {
    this.directory = directory;
    this.settings = settings;
    for (Location site : SITES) {
      addNodes(Role.GATEWAY, site, settings.gatewaysPerSite(), settings.gatewayWorkerCount());
      addNodes(Role.STORE, site, settings.storesPerSite(), settings.storeWorkerCount());
    }
    addNodes(Role.WITNESS, Location.THIRD, WITNESS_COUNT, 0);
    addNodes(
        Role.LOG_REPLICA,
        Location.THIRD,
        settings.logReplicaCount(),
        Math.ceilDiv(settings.storeWorkerCount(), 2));
    addNodes(
        Role.EDGE,
        Location.THIRD,
        settings.edgeCount(),
        Math.ceilDiv(settings.gatewayWorkerCount(), 2));
    addNodes(
        Role.RELAY,
        Location.THIRD,
        settings.relayCount(),
        Math.ceilDiv(settings.gatewayWorkerCount(), 2));
  }

  List<NodeConfiguration> getNodes() {
    return List.copyOf(nodes);
  }

  Path getCaCertificateFile() {
    return new Secrets(directory.getSecretsDirectory()).getCaCertificateFile();
  }

  Endpoint getGlobalEndpoint() {
    return getLocalEndpoint(GLOBAL_PORT);
  }

  Endpoint getSiteEndpoint(Location site) {
    return getLocalEndpoint(FIRST_SITE_PORT + SITES.indexOf(site));
  }

  List<Endpoint> getGatewayEndpoints(Location site) {
    return nodes.stream()
        .filter(node -> node.location() == site)
        .<Endpoint>mapMulti((node, output) -> {
          if (node.merchant() instanceof ServiceAddress merchant) {
            output.accept(merchant.advertised());
          }
        })
        .toList();
  }

  /** Returns the edges' own ports, which no stand-in relays. */
  List<Endpoint> getEdgeEndpoints() {
    return IntStream.range(0, settings.edgeCount())
        .mapToObj(index -> getLocalEndpoint(FIRST_EDGE_PORT + index))
        .toList();
  }

  Endpoint getNetworkControlEndpoint() {
    return getLocalEndpoint(NETWORK_CONTROL_PORT);
  }

  Endpoint getAcquirerControlEndpoint() {
    return getLocalEndpoint(ACQUIRER_CONTROL_PORT);
  }

  /** Returns where the simulator listens, and where gateways reach it through the link proxy. */
  ServiceAddress getAcquirerAddress(String acquirer) {
    int index = SimulatedAcquirers.NAMES.indexOf(acquirer);
    return new ServiceAddress(
        getLocalEndpoint(FIRST_ACQUIRER_PORT + index),
        getLocalEndpoint(FIRST_PROXIED_ACQUIRER_PORT + index));
  }

  ClusterConfiguration createClusterConfiguration(List<AcquirerProfile> acquirers) {
    String lifetime = Math.ceilDiv(settings.erasureSeconds(), 4) + "s";
    return new ClusterConfiguration(
        /* sandbox= */ true,
        directory.getSecretsDirectory(),
        settings.shardCount(),
        settings.replicasPerSite(),
        Map.of(
            Location.A, new SiteConfiguration(getSiteEndpoint(Location.A)),
            Location.B, new SiteConfiguration(getSiteEndpoint(Location.B))),
        nodes,
        acquirers,
        /* coldStorage= */ null,
        settings.erasureSeconds() == 0
            ? null
            : new ErasureSettings(lifetime, lifetime, settings.erasureSeconds() + "s", null));
  }

  /** Returns the nodes as those of {@code site} see them with direct links. */
  List<NodeConfiguration> getNodesWithDirectLinks(Location site) {
    return nodes.stream()
        .map(node ->
            node.location() != site
                ? node
                : new NodeConfiguration(
                    node.name(),
                    node.role(),
                    site,
                    node.workerCount(),
                    node.dataDirectory(),
                    ServiceAddress.of(node.peer().listen()),
                    node.admin(),
                    node.merchant()))
        .toList();
  }

  NetworkConfiguration createNetworkConfiguration() {
    Map<String, Host> hostsByAddress = new LinkedHashMap<>();
    List<Route> routes = new ArrayList<>();
    for (NodeConfiguration node : nodes) {
      Host host = new Host(node.name(), Host.Kind.valueOf(node.role().name()), node.location());
      hostsByAddress.put(node.peer().listen().host(), host);
      routes.add(createRoute(node.peer(), host));
      if (node.merchant() instanceof ServiceAddress merchant) {
        Host.Kind kind = node.role() == Role.EDGE ? Host.Kind.EDGE_API : Host.Kind.MERCHANT_API;
        routes.add(createRoute(merchant, new Host(node.name(), kind, node.location())));
      }
    }
    for (String acquirer : SimulatedAcquirers.NAMES) {
      Host host = new Host("acquirer-" + acquirer, Host.Kind.ACQUIRER, null);
      routes.add(createRoute(getAcquirerAddress(acquirer), host));
    }
    List<Balancer> balancers = new ArrayList<>(List.of(new Balancer(getGlobalEndpoint(), null)));
    SITES.forEach(site -> balancers.add(new Balancer(getSiteEndpoint(site), site)));
    return new NetworkConfiguration(
        settings.siteLatencyMs(),
        settings.standInThreadCount(),
        getNetworkControlEndpoint(),
        hostsByAddress,
        routes,
        balancers,
        getCaCertificateFile().toString());
  }

  static String formatUrl(Endpoint localEndpoint) {
    return "https://localhost:" + localEndpoint.port();
  }

  private void addNodes(Role role, Location location, int count, int workerCount) {
    String prefix = location == Location.THIRD ? "" : location.getLabel() + "-";
    for (int number = 1; number <= count; number++) {
      String name = prefix + role.getLabel() + "-" + number;
      String host =
          "127.%d.%d.%d"
              .formatted(
                  List.of(Location.values()).indexOf(location) + 1,
                  List.of(Role.values()).indexOf(role) + 1,
                  number);
      ServiceAddress merchant = null;
      if (role == Role.GATEWAY) {
        int gatewayIndex = SITES.indexOf(location) * count + number - 1;
        merchant =
            new ServiceAddress(
                getEndpoint(host, MERCHANT_PORT),
                getLocalEndpoint(FIRST_PROXIED_GATEWAY_PORT + gatewayIndex));
      } else if (role == Role.EDGE) {
        merchant =
            new ServiceAddress(
                getEdgeEndpoints().get(number - 1),
                getLocalEndpoint(FIRST_PROXIED_EDGE_PORT + number - 1));
      }
      nodes.add(
          new NodeConfiguration(
              name,
              role,
              // A witness keeps its name, address and data in either layout.
              role == Role.WITNESS
                  ? settings.witnessLayout().getLocations().get(number - 1)
                  : location,
              workerCount,
              directory.getDataDirectory(name),
              new ServiceAddress(
                  getEndpoint(host, PEER_PORT), getEndpoint(host, PROXIED_PEER_PORT)),
              ServiceAddress.of(getEndpoint(host, ADMIN_PORT)),
              merchant));
    }
  }

  private static Route createRoute(ServiceAddress address, Host host) {
    return new Route(address.advertised(), address.listen(), host);
  }

  private Endpoint getLocalEndpoint(int portOffset) {
    return getEndpoint(LOCALHOST, portOffset);
  }

  private Endpoint getEndpoint(String host, int portOffset) {
    return new Endpoint(host, settings.basePort() + portOffset);
  }
}
