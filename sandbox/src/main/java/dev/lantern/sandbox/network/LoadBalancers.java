package dev.lantern.sandbox.network;

import dev.lantern.sandbox.network.Backend.Health;
import dev.lantern.sandbox.network.Backend.Origin;
import dev.lantern.sandbox.network.NetworkConfiguration.Balancer;
import io.netty.channel.Channel;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The global load balancer and the two site load balancers. They work at the TCP level and give
 * each new connection to the healthiest backend with the fewest connections. The global one serves
 * the edges, or all gateways if there is no edge.
 */
final class LoadBalancers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LoadBalancers.class);

  private static final Duration CHECK_PERIOD = Duration.ofMillis(100);

  /**
   * How long the global load balancer holds a new connection for a ready gateway before it accepts
   * any.
   */
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration HOLD_POLL_PERIOD = Duration.ofMillis(20);

  /** Above a check period: the gateway that is seen ready first would get every held connection. */
  private static final Duration RELEASE_DELAY = Duration.ofMillis(250);

  /** How long a gateway that answers "not ready" may finish requests while another is ready. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(5);

  /** Below the timeout of a check, so a gateway that freezes still fails its very next check. */
  private static final Duration RESPONSE_WINDOW = Duration.ofMillis(600);

  private record HeldConnection(Channel client, long deadlineNanos) {}

  private final NetworkConfiguration configuration;
  private final LinkProxy proxy;
  private final Function<NetworkConfiguration.Route, Health> healthCheck;
  private final List<Backend> gateways;
  private final List<Backend> edges;
  private final List<Backend> globalBackends;
  private final Queue<HeldConnection> heldConnections = new ConcurrentLinkedQueue<>();

  /** Each wake-up of a virtual thread would also wake its scheduler. */
  private final ExecutorService checkThreads =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().name("balancer").factory());

  /** Creates load balancers whose {@code healthCheck} blocks for a bounded time. */
  LoadBalancers(
      NetworkConfiguration configuration,
      LinkProxy proxy,
      Function<NetworkConfiguration.Route, Health> healthCheck) {
    this.configuration = configuration;
    this.proxy = proxy;
    this.healthCheck = healthCheck;
    this.gateways = createBackends(Host.Kind.MERCHANT_API);
    this.edges = createBackends(Host.Kind.EDGE_API);
    this.globalBackends = edges.isEmpty() ? gateways : edges;
  }

  void start() {
    for (Balancer balancer : configuration.balancers()) {
      List<Backend> siteBackends =
          gateways.stream()
              .filter(backend -> backend.getRoute().host().location() == balancer.site())
              .toList();
      proxy.listenForMerchants(
          balancer.listen(),
          balancer.site() == null
              ? this::acceptConnection
              : client -> forwardConnection(client, siteBackends, Origin.SITE));
    }
    Stream.concat(gateways.stream(), edges.stream())
        .forEach(backend -> checkThreads.execute(() -> monitorBackend(backend)));
    checkThreads.execute(this::releaseConnections);
  }

  @Override
  public void close() {
    checkThreads.shutdownNow();
  }

  private List<Backend> createBackends(Host.Kind kind) {
    return configuration.routes().stream()
        .filter(route -> route.host().kind() == kind)
        .map(Backend::new)
        .toList();
  }

  private void acceptConnection(Channel client) {
    if (hasReadyBackend() && heldConnections.isEmpty()) {
      forwardConnection(client, globalBackends, Origin.GLOBAL);
    } else {
      heldConnections.add(new HeldConnection(client, System.nanoTime() + HOLD_TIMEOUT.toNanos()));
    }
  }

  /**
   * Forwards in the order of arrival, so that the pools that reconnect together after a fault are
   * spread evenly over the gateways and their loops, whatever short connections came later.
   */
  private void releaseConnections() {
    long lastUnreadyNanos = System.nanoTime();
    try {
      while (true) {
        long nowNanos = System.nanoTime();
        if (!hasReadyBackend()) {
          lastUnreadyNanos = nowNanos;
        }
        boolean isReady = nowNanos - lastUnreadyNanos > RELEASE_DELAY.toNanos();
        while (heldConnections.peek() instanceof HeldConnection(Channel client, long deadlineNanos)
            && (isReady || nowNanos - deadlineNanos >= 0)) {
          heldConnections.remove();
          client
              .eventLoop()
              .submit(() -> forwardConnection(client, globalBackends, Origin.GLOBAL))
              .await();
        }
        Thread.sleep(HOLD_POLL_PERIOD);
      }
    } catch (InterruptedException e) {
      LOG.debug("Stopped releasing held connections");
    }
  }

  /** Synchronized so that a burst of connections sees each other's counts, and spreads evenly. */
  private synchronized void forwardConnection(
      Channel client, List<Backend> candidates, Origin origin) {
    Backend backend =
        candidates.stream()
            .min(
                Comparator.comparing(Backend::getHealth)
                    .reversed()
                    .thenComparingInt(Backend::getConnectionCount))
            .orElseThrow();
    backend.addConnection(proxy.startRelay(client, backend.getRoute()), origin);
  }

  private boolean hasReadyBackend() {
    return globalBackends.stream().anyMatch(backend -> backend.getHealth() == Health.READY);
  }

  /**
   * A check that times out while merchants get responses shows overload, and changes nothing.
   * Closing the connections would make every request in flight arrive again.
   */
  private Health checkHealth(Backend backend) {
    Health health = healthCheck.apply(backend.getRoute());
    boolean isOverloaded =
        health == Health.SILENT
            && backend.hasRespondedSince(System.nanoTime() - RESPONSE_WINDOW.toNanos());
    return isOverloaded ? backend.getHealth() : health;
  }

  private void monitorBackend(Backend backend) {
    long drainStartNanos = System.nanoTime();
    try {
      while (true) {
        Health health = checkHealth(backend);
        if (health != backend.getHealth()) {
          LOG.info("backend={} is {}", backend.getRoute().host().name(), health);
          backend.setHealth(health);
        }
        // An edge closes its own connections, once it has answered on them.
        if (health == Health.READY || !hasReadyBackend() || !edges.isEmpty()) {
          drainStartNanos = System.nanoTime();
        }
        if (health == Health.SILENT) {
          backend.closeConnections(Origin.SITE);
        }
        if (health == Health.SILENT
            || System.nanoTime() - drainStartNanos > DRAIN_TIMEOUT.toNanos()) {
          backend.closeConnections(Origin.GLOBAL);
        }
        Thread.sleep(CHECK_PERIOD);
      }
    } catch (InterruptedException e) {
      LOG.debug("Stopped checking backend={}", backend.getRoute().host().name());
    }
  }
}
