package dev.lantern.gateway;

import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.security.SharedTicketKeys;
import dev.lantern.common.security.TlsContexts;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.gateway.http.ConnectionGroup;
import dev.lantern.gateway.http.HttpLimits;
import dev.lantern.gateway.http.MerchantListener;
import dev.lantern.gateway.http.MerchantTls;
import dev.lantern.gateway.request.MerchantHandler;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The merchant port of a gateway or an edge: its TLS settings, its listener and its drain. */
public final class MerchantPort {
  /** The longest wait for merchants' pools to use up their idle connections: the idle timeout. */
  public static final Duration RETIREMENT_TIMEOUT = Duration.ofMinutes(5);

  private static final Logger LOGGER = LoggerFactory.getLogger(MerchantPort.class);

  /** The time that a load balancer gets to notice that {@code GET /ready} fails. */
  private static final Duration LOAD_BALANCER_DELAY = Duration.ofSeconds(2);

  /** After this long without a request, closing the idle connections is unlikely to cross one. */
  private static final Duration QUIET_PERIOD = Duration.ofSeconds(2);

  private static final long KEY_ROTATION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration DRAIN_POLL_PERIOD = Duration.ofMillis(50);

  private final NodeRuntime runtime;
  private final MerchantTls tls;
  private final Map<NodeLoop, ConnectionGroup> groupsByLoop = new ConcurrentHashMap<>();
  private final HttpLimits limits;
  private volatile IntSupplier handshakeDeficits = () -> 0;
  private volatile boolean isStopping;
  private volatile boolean isExiting;

  MerchantPort(NodeRuntime runtime) {
    this.runtime = runtime;
    this.limits = HttpLimits.createDefaults(runtime.getNode().workerCount());
    TlsIdentity identity = runtime.getSecrets().getMerchantIdentity();
    String[] protocols = {ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1};
    NodeLoop loop = runtime.getControlLoop();
    SharedTicketKeys keys = new SharedTicketKeys(identity, System.currentTimeMillis(), protocols);
    loop.schedulePeriodically(
        KEY_ROTATION_PERIOD_NANOS, () -> keys.rotateKeys(System.currentTimeMillis()));
    this.tls =
        new MerchantTls(TlsContexts.createServerContext(identity, protocols), keys.getContext());
  }

  MerchantTls getTls() {
    return tls;
  }

  boolean isStopping() {
    return isStopping;
  }

  /** Returns the connections of {@code loop}, which {@code handler} serves. */
  ConnectionGroup addLoop(NodeLoop loop, MerchantHandler handler) {
    ConnectionGroup group = new ConnectionGroup(loop.getEventLoop(), limits, handler);
    groupsByLoop.put(loop, group);
    return group;
  }

  /**
   * Listens until the process stops, and then waits until {@code isIdle} and no connection is left.
   */
  void startListening(BooleanSupplier isReady, BooleanSupplier isIdle) {
    MerchantListener listener =
        new MerchantListener(
            Objects.requireNonNull(runtime.getNode().merchant()).listen().toSocketAddress(),
            tls,
            runtime.getWorkerLoops().stream()
                .map(loop -> Objects.requireNonNull(groupsByLoop.get(loop)))
                .toList());
    handshakeDeficits = listener::getHandshakeDeficit;
    registerMetrics(listener);
    runtime.addShutdownHook(() -> drainRequests(listener, isReady.getAsBoolean(), isIdle));
  }

  /** Returns whether a shutdown has reached its last wait, for the requests in flight. */
  boolean isExiting() {
    return isExiting;
  }

  /** See {@link MerchantListener#getHandshakeDeficit}. */
  int getHandshakeDeficit() {
    return handshakeDeficits.getAsInt();
  }

  int getConnectionCount() {
    return groupsByLoop.values().stream().mapToInt(ConnectionGroup::getConnectionCount).sum();
  }

  private void registerMetrics(MerchantListener listener) {
    String prefix = "lantern_" + runtime.getNode().role().getLabel();
    GaugeWithCallback.builder()
        .name(prefix + "_max_connections")
        .help("The limit on merchant connections, from the heap and the open-file limit")
        .callback(gauge -> gauge.call(limits.maxConnectionCount()))
        .register(runtime.getMetrics());
    listener.registerMetrics(runtime.getMetrics(), prefix);
  }

  private void drainRequests(MerchantListener listener, boolean wasReady, BooleanSupplier isIdle) {
    isStopping = true;
    if (wasReady) {
      waitUntil(() -> false, LOAD_BALANCER_DELAY);
    }
    listener.stopAccepting();
    // Otherwise merchants have nowhere else to connect, and waiting would prolong the outage.
    if (hasAlternativeNode()) {
      retireConnections();
    }
    isExiting = true;
    // Repeated, for connections whose handshake was not complete.
    groupsByLoop.forEach((loop, group) ->
        loop.schedulePeriodically(DRAIN_POLL_PERIOD.toNanos(), group::closeRetiredConnections));
    if (!waitUntil(() -> getConnectionCount() == 0 && isIdle.getAsBoolean(), DRAIN_TIMEOUT)) {
      LOGGER.warn("Stopping with open requests after timeout={}", DRAIN_TIMEOUT);
    }
  }

  private boolean hasAlternativeNode() {
    NodeConfiguration node = runtime.getNode();
    return runtime.getTopology().getNodes(node.role(), node.location()).size() > 1;
  }

  /** Waits until the pools have stopped using their connections, each of which serves once more. */
  private void retireConnections() {
    long deadlineNanos = System.nanoTime() + RETIREMENT_TIMEOUT.toNanos();
    long requestCount = -1;
    while (requestCount != countRetiredRequests() && System.nanoTime() - deadlineNanos < 0) {
      requestCount = countRetiredRequests();
      groupsByLoop.forEach((loop, group) -> loop.execute(group::retireConnections));
      waitUntil(() -> getConnectionCount() == 0, QUIET_PERIOD);
    }
  }

  private long countRetiredRequests() {
    return groupsByLoop.values().stream().mapToLong(ConnectionGroup::getRetiredRequestCount).sum();
  }

  private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      LockSupport.parkNanos(DRAIN_POLL_PERIOD.toNanos());
      if (condition.getAsBoolean()) {
        return true;
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    return false;
  }
}
