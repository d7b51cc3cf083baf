package dev.lantern.common.node;

import dev.lantern.common.FatalErrors;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Topology;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.common.security.Secrets;
import dev.lantern.common.security.TlsIdentity;
import dev.lantern.common.transport.PacedIoHandler;
import dev.lantern.common.transport.PacedIoHandler.Pacing;
import dev.lantern.common.transport.PeerDirectory;
import dev.lantern.common.transport.PeerTransport;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.prometheus.metrics.core.metrics.Gauge;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What every node process has: configuration, secrets, event loops, peer transport, admin port and
 * metrics. A role attaches itself between the constructor and {@link #start}.
 */
public final class NodeRuntime implements AutoCloseable {
  /**
   * For the worker loops of the stateless roles, where each iteration costs a dozen socket calls.
   * The control loop is never delayed. See journal/polling-periods.md.
   */
  private static final Pacing REQUEST_PACING = new Pacing(Duration.ofMillis(2), 0.05, 0.25);

  /**
   * A replica's input already arrives in batches, and a payment waits for its loop about ten times.
   * So it trades latency only when it is short of CPU time.
   */
  private static final Pacing REPLICA_PACING = new Pacing(Duration.ofMillis(1), 0.5, 0.9);

  private static final Logger LOG = LoggerFactory.getLogger(NodeRuntime.class);
  private static final long REFRESH_PERIOD_MILLIS = 1_000;
  private static final long LOOP_SHUTDOWN_TIMEOUT_MILLIS = 2_000;

  private final NodeConfiguration node;
  private final Secrets secrets;
  private final PeerDirectory peers;
  private final ConfigurationWatcher watcher;
  private final PrometheusRegistry metrics = new PrometheusRegistry();
  private final WallClock wallClock = NodeLoop.createWallClock();
  private final AdminServer adminServer;
  private final DataDirectoryLock directoryLock;
  private final PeerTransport transport;
  private final List<NodeLoop> loops;
  private final List<Runnable> shutdownHooks = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService refreshThread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("configuration", true));

  private boolean isTokenErrorLogged;

  /** Prepares the node called {@code nodeName}, and locks its data directory. */
  public NodeRuntime(Path configurationFile, String nodeName) throws IOException {
    ClusterConfiguration configuration = ConfigurationFile.read(configurationFile);
    node = configuration.getNode(nodeName);
    secrets = new Secrets(configuration.secretsDirectory());
    peers = new PeerDirectory(configuration.toTopology());
    peers.updateNodes(configuration.nodes());
    watcher = new ConfigurationWatcher(configurationFile, configuration, peers);
    adminServer = new AdminServer(secrets.getNodeIdentity(nodeName), secrets.readAdminTokenHash());
    directoryLock = new DataDirectoryLock(node.dataDirectory(), configuration.paymentShardCount());
    if (!node.role().isStateless()) {
      directoryLock.bindToCluster(secrets);
    }

    List<EventLoop> eventLoops =
        IntStream.rangeClosed(0, node.workerCount()).mapToObj(this::createLoop).toList();
    transport = new PeerTransport(node, peers, secrets, wallClock, eventLoops);
    transport.requirePeerFormat(directoryLock.getFormatVersion());
    transport.setFormatListener(
        version -> Thread.ofVirtual().start(() -> pinFormatVersion(version)));
    List<NodeLoop> nodeLoops = new ArrayList<>();
    for (int index = 0; index < eventLoops.size(); index++) {
      nodeLoops.add(new NodeLoop(eventLoops.get(index), transport.getNetwork(index), wallClock));
    }
    loops = List.copyOf(nodeLoops);

    JvmMetrics.builder().register(metrics);
    transport.registerMetrics(metrics);
    LoopMetrics.registerMetrics(metrics, node.role(), getWorkerLoops());
    registerCertificateMetrics();
    GaugeWithCallback.builder()
        .name("lantern_clock_error_seconds")
        .help("How far the system clock is ahead of the time on which two locations agree")
        .callback(gauge -> gauge.call(wallClock.getErrorMillis() / 1000.0))
        .register(metrics);
    adminServer.addStreamRoute(
        "GET",
        AdminServer.METRICS_PATH,
        PrometheusTextFormatWriter.CONTENT_TYPE,
        (_, body) -> PrometheusTextFormatWriter.create().write(body, metrics.scrape()));
  }

  /** Returns the configuration at start-up, with the node list as it is in the file now. */
  public ClusterConfiguration getConfiguration() {
    return watcher.getConfiguration();
  }

  public NodeConfiguration getNode() {
    return node;
  }

  public Topology getTopology() {
    return peers.getTopology();
  }

  public Secrets getSecrets() {
    return secrets;
  }

  public NodeLoop getControlLoop() {
    return loops.getFirst();
  }

  /** Returns loops 1 to {@code worker_count}, in order. */
  public List<NodeLoop> getWorkerLoops() {
    return loops.subList(1, loops.size());
  }

  public AdminServer getAdminServer() {
    return adminServer;
  }

  public PrometheusRegistry getMetrics() {
    return metrics;
  }

  /** Adds a hook that may block. Hooks run newest first, while loops and transport still work. */
  public void addShutdownHook(Runnable hook) {
    shutdownHooks.add(hook);
  }

  /** Opens the peer and admin ports. No message is delivered before this call. */
  public void start() {
    transport.start();
    adminServer.start(node.admin().listen());
    refreshThread.scheduleWithFixedDelay(
        () -> FatalErrors.runOrHalt(this::rereadFiles),
        REFRESH_PERIOD_MILLIS,
        REFRESH_PERIOD_MILLIS,
        TimeUnit.MILLISECONDS);
    LOG.info(
        "Started: role={} location={} peer={} admin={}",
        node.role().getLabel(),
        node.location().getLabel(),
        node.peer().listen(),
        node.admin().listen());
  }

  /** Runs the shutdown hooks, and then releases ports, threads and the data directory. */
  @Override
  public void close() throws IOException {
    shutdownHooks.reversed().forEach(Runnable::run);
    refreshThread.shutdownNow();
    adminServer.close();
    loops.stream()
        .map(loop -> loop.getEventLoop().parent())
        .map(group ->
            group.shutdownGracefully(0, LOOP_SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS))
        .toList()
        .forEach(shutdown -> shutdown.awaitUninterruptibly(LOOP_SHUTDOWN_TIMEOUT_MILLIS));
    directoryLock.close();
    LOG.info("Stopped");
  }

  private void rereadFiles() {
    watcher.refreshPeers();
    try {
      adminServer.setTokenHash(secrets.readAdminTokenHash());
      isTokenErrorLogged = false;
    } catch (RuntimeException e) {
      if (!isTokenErrorLogged) {
        LOG.error("Keeping the previous admin token: {}", e.getMessage());
      }
      isTokenErrorLogged = true;
    }
  }

  /** A failure leaves the transport's check, and the next start tries again. */
  private void pinFormatVersion(int version) {
    try {
      directoryLock.pinFormatVersion(version);
      LOG.info("Older releases can no longer run this node: formatVersion={}", version);
    } catch (IOException e) {
      LOG.error("Cannot record formatVersion={} in the data directory: {}", version, e.toString());
    }
  }

  /** Reports the certificates that this process loaded, which a newer file does not replace. */
  private void registerCertificateMetrics() {
    Gauge expiry =
        Gauge.builder()
            .name("lantern_certificate_expiry_timestamp_seconds")
            .help("The Unix time at which a certificate in use expires")
            .labelNames("certificate")
            .register(metrics);
    Map<String, TlsIdentity> identitiesByLabel = new TreeMap<>();
    identitiesByLabel.put("ca", secrets.getCaIdentity());
    identitiesByLabel.put("node", secrets.getNodeIdentity(node.name()));
    if (node.merchant() != null) {
      identitiesByLabel.put("merchant", secrets.getMerchantIdentity());
    }
    identitiesByLabel.forEach((label, identity) ->
        expiry.labelValues(label).set((double) identity.readExpiry().getEpochSecond()));
  }

  private EventLoop createLoop(int index) {
    String threadName = index == 0 ? "control" : "worker-" + index;
    Pacing pacing = node.role().isStateless() ? REQUEST_PACING : REPLICA_PACING;
    IoHandlerFactory ioHandlers =
        index == 0 ? EpollIoHandler.newFactory() : PacedIoHandler.newFactory(pacing);
    return new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(threadName, true), ioHandlers)
        .next();
  }
}
