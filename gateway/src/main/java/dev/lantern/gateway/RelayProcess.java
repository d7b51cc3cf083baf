package dev.lantern.gateway;

import dev.lantern.acquirer.AcquirerMetrics;
import dev.lantern.acquirer.Acquirers;
import dev.lantern.acquirer.ConnectorContext;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.warmup.ClassPreloader;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.relay.AcquirerRelay;
import dev.lantern.replication.cluster.LocalSettings;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.RelayWitnessClient;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Int2ObjectHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles a relay: the lease on the control loop, and an {@link AcquirerRelay} on each other. */
public final class RelayProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayProcess.class);

  private static final long PUBLISH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Gateways have stopped choosing a stopping relay by then, and their intents have grants. */
  private static final Duration MIN_DRAIN_TIME = Duration.ofSeconds(1);

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final NodeRuntime runtime;
  private final List<AcquirerProfile> profiles;
  private final AcquirerHealth acquirerHealth;
  private final AcquirerMetrics acquirerMetrics;
  private final List<Worker> workers = new CopyOnWriteArrayList<>();
  private volatile boolean isStopping;

  /** Attaches a relay to {@code runtime}. */
  public static void start(NodeRuntime runtime) {
    ClassPreloader.initializeJars(
        Acquirers.class, AcquirerRelay.class, Lease.class, NodeLoop.class);
    new RelayProcess(runtime).startServices();
  }

  private RelayProcess(NodeRuntime runtime) {
    this.runtime = runtime;
    profiles = runtime.getConfiguration().acquirers();
    acquirerHealth = new AcquirerHealth(profiles, System.nanoTime());
    acquirerMetrics = new AcquirerMetrics(runtime.getMetrics());
  }

  private void startServices() {
    NodeLoop controlLoop = runtime.getControlLoop();
    RelayWitnessClient witnessClient =
        controlLoop.callAndWait(() ->
            new RelayWitnessClient(
                controlLoop,
                controlLoop.getNetwork(),
                runtime.getTopology(),
                runtime.getWorkerLoops(),
                () -> LocalSettings.describeNode(runtime.getTopology(), profiles).build(),
                this::updateView));
    for (NodeLoop loop : runtime.getWorkerLoops()) {
      workers.add(loop.callAndWait(() -> new Worker(loop, witnessClient.getLease())));
    }
    GaugeWithCallback.builder()
        .name("lantern_relay_unfinished_payments")
        .help("Payments at an acquirer, and results that no shard leader has accepted")
        .callback(gauge -> gauge.call(getUnfinishedCount()))
        .register(runtime.getMetrics());
    runtime.addShutdownHook(this::drainCalls);
  }

  private void updateView(ClusterView view) {
    workers.forEach(worker -> worker.loop.execute(() -> worker.shardClient.updateView(view)));
  }

  private int getUnfinishedCount() {
    return workers.stream().mapToInt(worker -> worker.unfinishedCount).sum();
  }

  private void drainCalls() {
    isStopping = true;
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    try {
      Thread.sleep(MIN_DRAIN_TIME);
      while (getUnfinishedCount() > 0 && System.nanoTime() - deadlineNanos < 0) {
        Thread.sleep(Duration.ofNanos(PUBLISH_PERIOD_NANOS));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    LOGGER.info("The drain has ended: unfinishedCount={}", getUnfinishedCount());
  }

  private final class Worker implements AcquirerRelay.Host {
    private final NodeLoop loop;
    private final ShardClient shardClient;
    private final Acquirers acquirers;
    private final Int2ObjectHashMap<CardAcceptor> acceptorsByMerchant = new Int2ObjectHashMap<>();
    private volatile int unfinishedCount;

    private Worker(NodeLoop loop, Lease lease) {
      this.loop = loop;
      shardClient = new ShardClient(loop, loop.getRpc(), runtime.getTopology());
      ConnectorContext context =
          new ConnectorContext(
              loop,
              loop.getEventLoop(),
              runtime.getNode().location(),
              runtime.getNode().peer().listen().host(),
              _ -> {
                throw new GeneralSecurityException("A relay has no card keys");
              },
              merchant ->
                  acceptorsByMerchant.getOrDefault(merchant, CardAcceptor.getDefaultInstance()),
              acquirerHealth,
              acquirerMetrics);
      // The gateways route, so the router's share of the caps is unused.
      acquirers = new Acquirers(profiles, context, /* siteLoopCount= */ 1);
      AcquirerRelay relay =
          new AcquirerRelay(
              loop, loop.getNetwork(), shardClient, runtime.getTopology(), lease, acquirers, this);
      loop.schedulePeriodically(
          PUBLISH_PERIOD_NANOS, () -> unfinishedCount = relay.getUnfinishedCount());
    }

    @Override
    public List<String> listAvailableAcquirers() {
      return profiles.stream()
          .map(AcquirerProfile::name)
          .filter(acquirer -> acquirers.hasSpareStreams(acquirer, 0))
          .toList();
    }

    @Override
    public void updateAcceptor(int merchant, CardAcceptor acceptor) {
      // Replacing an equal value would make every call's copy outlive a young collection.
      if (!acceptor.equals(acceptorsByMerchant.get(merchant))) {
        acceptorsByMerchant.put(merchant, acceptor);
      }
    }

    @Override
    public boolean isStopping() {
      return isStopping;
    }
  }
}
