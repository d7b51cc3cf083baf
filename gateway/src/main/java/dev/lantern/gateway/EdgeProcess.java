package dev.lantern.gateway;

import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.warmup.ClassPreloader;
import dev.lantern.gateway.admission.RequestBudget;
import dev.lantern.gateway.edge.EdgeDispatcher;
import dev.lantern.gateway.edge.GatewayHealth;
import dev.lantern.gateway.http.ConnectionGroup;
import dev.lantern.gateway.http.ThreadPriorities;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.replication.gateway.EdgeReporter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles an edge: an {@link EdgeDispatcher} on each worker loop, and its health reports. */
public final class EdgeProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(EdgeProcess.class);

  private static final long PUBLISH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final MerchantPort port;
  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  private final ResponseCounter responses;

  /** Attaches an edge to {@code runtime} and opens the merchant port. */
  public static void start(NodeRuntime runtime) {
    // A takeover would otherwise load its classes while requests wait.
    ClassPreloader.initializeJars(EdgeProcess.class, NodeLoop.class);
    new EdgeProcess(runtime).startServices(runtime);
    ThreadPriorities.lowerOptimizingCompiler();
  }

  private EdgeProcess(NodeRuntime runtime) {
    port = new MerchantPort(runtime);
    responses =
        new ResponseCounter(
            runtime.getMetrics(), Role.EDGE, "Responses to merchants, by HTTP status");
  }

  private void startServices(NodeRuntime runtime) {
    for (NodeLoop loop : runtime.getWorkerLoops()) {
      workers.add(loop.callAndWait(() -> new Worker(runtime, loop)));
    }
    NodeLoop controlLoop = runtime.getControlLoop();
    controlLoop.runAndWait(() ->
        EdgeReporter.startReporting(
            controlLoop,
            controlLoop.getNetwork(),
            runtime.getTopology(),
            this::listReachableGateways));
    registerMetrics(runtime.getMetrics(), runtime.getTopology());
    port.startListening(() -> true, () -> sumStatistics(EdgeDispatcher.Statistics::openCount) == 0);
  }

  /** A gateway counts while any loop reaches it: one busy loop is not a broken link. */
  private List<String> listReachableGateways() {
    return workers.stream()
        .flatMap(worker -> worker.statistics.reachableGateways().stream())
        .distinct()
        .sorted()
        .toList();
  }

  private static List<String> listSlowGateways(EdgeDispatcher.Statistics statistics) {
    return statistics.servingGateways().stream()
        .filter(gateway -> gateway.weight() == 0)
        .map(GatewayHealth::name)
        .toList();
  }

  private long sumStatistics(ToLongFunction<EdgeDispatcher.Statistics> value) {
    return workers.stream().map(worker -> worker.statistics).mapToLong(value).sum();
  }

  private void registerMetrics(PrometheusRegistry registry, Topology topology) {
    registerGauge(registry, "connections", "Open merchant connections", port::getConnectionCount);
    registerGauge(
        registry,
        "open_requests",
        "Requests without a response",
        () -> sumStatistics(EdgeDispatcher.Statistics::openCount));
    registerGauge(
        registry,
        "held_requests",
        "Requests that wait for a serving gateway",
        () -> sumStatistics(EdgeDispatcher.Statistics::heldCount));
    registerGauge(
        registry,
        "waiting_requests",
        "Requests that wait for the decision on an operation in doubt",
        () -> sumStatistics(EdgeDispatcher.Statistics::waitingCount));
    registerGauge(
        registry,
        "slow_loops",
        "Loops that lag far more than other edges, and send their merchants there",
        () -> sumStatistics(statistics -> statistics.isSlow() ? 1 : 0));
    registerGatewayGauge(
        registry,
        "gateway_delay_seconds",
        "Time until a serving gateway reads and acknowledges a message",
        gateway -> gateway.delayNanos() / 1e9);
    registerGatewayGauge(
        registry,
        "gateway_weight",
        "Share of its usual requests that a serving gateway gets; 0 for a slow one",
        GatewayHealth::weight);
    GaugeWithCallback.builder()
        .name("lantern_edge_reachable_gateways")
        .help("Gateways of a site that respond")
        .labelNames("site")
        .callback(gauge -> {
          for (Location site : List.of(Location.A, Location.B)) {
            long count =
                topology.getNodes(Role.GATEWAY, site).stream()
                    .map(Topology.Node::name)
                    .filter(listReachableGateways()::contains)
                    .count();
            gauge.call((double) count, site.getLabel());
          }
        })
        .register(registry);
    CounterWithCallback.builder()
        .name("lantern_edge_replays_total")
        .help("Requests that were sent to a gateway again")
        .callback(
            counter -> counter.call((double) sumStatistics(EdgeDispatcher.Statistics::replayCount)))
        .register(registry);
  }

  /** Registers, for each gateway, the mean over the loops that have measured it lately. */
  private void registerGatewayGauge(
      PrometheusRegistry registry,
      String name,
      String help,
      ToDoubleFunction<GatewayHealth> value) {
    GaugeWithCallback.builder()
        .name("lantern_edge_" + name)
        .help(help)
        .labelNames("gateway")
        .callback(gauge ->
            workers.stream()
                .flatMap(worker -> worker.statistics.servingGateways().stream())
                .filter(gateway -> value.applyAsDouble(gateway) >= 0)
                .collect(
                    Collectors.groupingBy(GatewayHealth::name, Collectors.averagingDouble(value)))
                .forEach((gateway, mean) -> gauge.call(mean, gateway)))
        .register(registry);
  }

  private static void registerGauge(
      PrometheusRegistry registry, String name, String help, LongSupplier value) {
    GaugeWithCallback.builder()
        .name("lantern_edge_" + name)
        .help(help)
        .callback(gauge -> gauge.call((double) value.getAsLong()))
        .register(registry);
  }

  private final class Worker implements EdgeDispatcher.Host {
    private final ConnectionGroup connections;
    private volatile EdgeDispatcher.Statistics statistics;

    private Worker(NodeRuntime runtime, NodeLoop loop) {
      int maxRequestCount = RequestBudget.computeMaxCount(runtime.getNode().workerCount());
      EdgeDispatcher dispatcher =
          new EdgeDispatcher(loop, loop.getNetwork(), runtime.getTopology(), maxRequestCount, this);
      connections = port.addLoop(loop, dispatcher);
      statistics = dispatcher.getStatistics();
      loop.schedulePeriodically(
          PUBLISH_PERIOD_NANOS, () -> publishStatistics(dispatcher.getStatistics()));
    }

    private void publishStatistics(EdgeDispatcher.Statistics latest) {
      if (latest.isSlow() != statistics.isSlow()) {
        LOGGER.warn(
            "The loop {} merchants to other edges: meanLagMillis={}",
            latest.isSlow() ? "sends its" : "no longer sends",
            TimeUnit.NANOSECONDS.toMillis(latest.lagNanos()));
      }
      if (!listSlowGateways(latest).equals(listSlowGateways(statistics))) {
        LOGGER.warn("The loop avoids slowGateways={}", listSlowGateways(latest));
      }
      statistics = latest;
    }

    @Override
    public boolean isStopping() {
      return port.isStopping();
    }

    @Override
    public void closeConnections() {
      connections.closeConnections();
    }

    @Override
    public void evictConnections() {
      connections.evictConnections();
    }

    @Override
    public int getHandshakeDeficit() {
      return Math.ceilDiv(port.getHandshakeDeficit(), Math.max(1, workers.size()));
    }

    @Override
    public void recordResponse(MerchantResponse response) {
      responses.countResponse(response);
    }
  }
}
