package dev.lantern.sandbox.network;

import static dev.lantern.sandbox.network.NetworkFixture.isSilent;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import dev.lantern.sandbox.cluster.Polling;
import dev.lantern.sandbox.network.Backend.Health;
import dev.lantern.sandbox.network.NetworkConfiguration.Balancer;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

final class LoadBalancersTest {
  private static final Host GATEWAY_A1 =
      new Host("a-gateway-1", Host.Kind.MERCHANT_API, Location.A);
  private static final Host GATEWAY_A2 =
      new Host("a-gateway-2", Host.Kind.MERCHANT_API, Location.A);
  private static final Host GATEWAY_B = new Host("b-gateway-1", Host.Kind.MERCHANT_API, Location.B);

  private final Map<Host, Health> healthByHost = new ConcurrentHashMap<>();
  private final Map<Host, Integer> checkCountsByHost = new ConcurrentHashMap<>();
  private final NetworkFixture network;
  private final LinkProxy proxy;
  private final Endpoint globalEndpoint;
  private final Endpoint siteEndpoint;
  private volatile @Nullable Host checkDelayedHost;

  LoadBalancersTest() throws IOException {
    network = new NetworkFixture(GATEWAY_A1, GATEWAY_A2, GATEWAY_B);
    globalEndpoint = network.getBalancerEndpoint(0);
    siteEndpoint = network.getBalancerEndpoint(1);
    NetworkConfiguration configuration =
        network.createConfiguration(
            30, new Balancer(globalEndpoint, null), new Balancer(siteEndpoint, Location.B));
    proxy = network.register(new LinkProxy(configuration));
    network
        .register(new LoadBalancers(configuration, proxy, route -> checkHealth(route.host())))
        .start();
  }

  @AfterEach
  void closeNetwork() throws Exception {
    network.close();
  }

  @Test
  void spreadsConnectionsOverTheReadyGateways() throws IOException {
    setHealth(GATEWAY_A1, Health.READY);
    setHealth(GATEWAY_A2, Health.READY);
    for (int index = 0; index < 4; index++) {
      network.connectAsMerchant(globalEndpoint).getOutputStream().write(1);
    }
    for (Host gateway : List.of(GATEWAY_A1, GATEWAY_A1, GATEWAY_A2, GATEWAY_A2)) {
      assertThat(network.accept(gateway).getInputStream().read()).isEqualTo(1);
    }
  }

  @Test
  void holdsAConnectionUntilAGatewayIsReady() throws IOException {
    Socket client = network.connectAsMerchant(globalEndpoint);
    client.getOutputStream().write(1);
    assertThat(isSilent(client)).isTrue();
    setHealth(GATEWAY_B, Health.READY);
    assertThat(network.accept(GATEWAY_B).getInputStream().read()).isEqualTo(1);
  }

  @Test
  void spreadsHeldConnectionsOverGatewaysThatAreSeenReadyOneAfterTheOther() throws IOException {
    for (int index = 0; index < 3; index++) {
      network.connectAsMerchant(globalEndpoint).getOutputStream().write(1);
    }
    Socket lastClient = network.connectAsMerchant(globalEndpoint);
    lastClient.getOutputStream().write(1);
    assertThat(isSilent(lastClient)).isTrue();
    checkDelayedHost = GATEWAY_A2;
    healthByHost.putAll(Map.of(GATEWAY_A1, Health.READY, GATEWAY_A2, Health.READY));
    for (Host gateway : List.of(GATEWAY_A1, GATEWAY_A1, GATEWAY_A2, GATEWAY_A2)) {
      assertThat(network.accept(gateway).getInputStream().read()).isEqualTo(1);
    }
  }

  @Test
  void keepsConnectionsToADrainingGatewayAndClosesThemWhenItStopsAnswering() throws IOException {
    setHealth(GATEWAY_A1, Health.READY);
    Socket client = network.connectAsMerchant(globalEndpoint);
    network.accept(GATEWAY_A1);
    setHealth(GATEWAY_A1, Health.NOT_READY);
    setHealth(GATEWAY_A1, Health.REFUSING);
    assertThat(isSilent(client)).isTrue();
    setHealth(GATEWAY_A1, Health.SILENT);
    assertThat(client.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void keepsConnectionsToAGatewayThatMissesChecksForAsLongAsItResponds() throws IOException {
    setHealth(GATEWAY_A1, Health.READY);
    Socket client = network.connectAsMerchant(globalEndpoint);
    Socket server = network.accept(GATEWAY_A1);
    relayResponse(server, client);
    healthByHost.put(GATEWAY_A1, Health.SILENT);
    checkCountsByHost.put(GATEWAY_A1, 0);
    while (checkCountsByHost.getOrDefault(GATEWAY_A1, 0) < 4) {
      relayResponse(server, client);
    }
    assertThat(client.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void ignoresResponsesThatACutBlocks() throws IOException {
    setHealth(GATEWAY_A1, Health.READY);
    Socket client = network.connectAsMerchant(globalEndpoint);
    Socket server = network.accept(GATEWAY_A1);
    cutIngress("a");
    server.getOutputStream().write(1);
    setHealth(GATEWAY_A1, Health.SILENT);
    client.setSoTimeout(100);
    assertThat(client.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void reachesAStandbySiteByItsOwnUrlUntilItsIngressIsCut() throws IOException {
    setHealth(GATEWAY_A1, Health.READY);
    setHealth(GATEWAY_B, Health.NOT_READY);
    Socket client = network.connectAsMerchant(siteEndpoint);
    Socket server = network.accept(GATEWAY_B);
    cutIngress("b");
    setHealth(GATEWAY_B, Health.SILENT);
    client.getOutputStream().write(1);
    assertThat(isSilent(server)).isTrue();
    assertThat(isSilent(client)).isTrue();
  }

  private static void relayResponse(Socket server, Socket client) throws IOException {
    server.getOutputStream().write(1);
    assertThat(client.getInputStream().read()).isEqualTo(1);
  }

  private void cutIngress(String site) {
    proxy.setCuts(
        List.of(new Cut(Cut.Type.INGRESS, site, Cut.Direction.BOTH, Cut.Retention.RETRANSMIT)));
  }

  private Health checkHealth(Host gateway) {
    checkCountsByHost.merge(gateway, 1, Integer::sum);
    if (gateway.equals(checkDelayedHost)) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(40));
    }
    return healthByHost.getOrDefault(gateway, Health.NOT_READY);
  }

  /** Returns once a second check has started, by which time the first has taken effect. */
  private void setHealth(Host gateway, Health health) {
    healthByHost.put(gateway, health);
    checkCountsByHost.put(gateway, 0);
    Polling.waitUntil(
        "the edge has checked " + gateway.name(),
        Duration.ofMillis(NetworkFixture.TIMEOUT_MS),
        () -> checkCountsByHost.getOrDefault(gateway, 0) >= 2);
  }
}
