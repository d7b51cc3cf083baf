package dev.lantern.gateway;

import dev.lantern.acquirer.AcquirerMetrics;
import dev.lantern.acquirer.Acquirers;
import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.CardKeyRing;
import dev.lantern.common.security.Sha256;
import dev.lantern.common.warmup.ClassPreloader;
import dev.lantern.common.warmup.WarmUpRunner;
import dev.lantern.gateway.admin.ledger.LedgerRoutes;
import dev.lantern.gateway.admin.merchants.MerchantRoutes;
import dev.lantern.gateway.admin.payouts.PayoutRoutes;
import dev.lantern.gateway.admin.settlement.SettlementRoutes;
import dev.lantern.gateway.admission.HeaviestMerchants;
import dev.lantern.gateway.api.ApiSettings;
import dev.lantern.gateway.card.CardKeyWatcher;
import dev.lantern.gateway.parameters.RequestFingerprinter;
import dev.lantern.gateway.warmup.WarmUp;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.MerchantSynchronizer;
import dev.lantern.payments.resolution.LoopExclusions;
import dev.lantern.replication.cluster.LocalSettings;
import dev.lantern.replication.gateway.GatewayHost;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.GatewayWitnessClient;
import dev.lantern.replication.gateway.IntentLatencies;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.proto.AcquirerDegradation;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.ResponseCounts;
import io.prometheus.metrics.core.metrics.Counter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Assembles a gateway: the lease on the control loop, and a {@link GatewayWorker} on each other.
 */
public final class GatewayProcess {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayProcess.class);

  /** About twice the invocations after which HotSpot applies its optimizing compiler. */
  private static final int WARM_REQUEST_COUNT = 30_000;

  private final List<GatewayWorker> workers = new CopyOnWriteArrayList<>();
  private final LoopExclusions loopExclusions = new LoopExclusions();
  private final CardKeyWatcher cardKeys;
  private final ApiSettings apiSettings;
  private final MerchantPort port;
  private final GatewayMetrics metrics;
  private final Counter stageSeconds;
  private final AcquirerHealth acquirerHealth;
  private final AcquirerMetrics acquirerMetrics;
  private final ResponseCounter responseCounter;
  private final GatewayWitnessClient witnessClient;

  /** Attaches a gateway to {@code runtime} and opens the merchant port. */
  public static void start(NodeRuntime runtime) {
    ClassPreloader.initializeJars(
        GatewayProcess.class,
        Acquirers.class,
        MerchantDirectory.class,
        Lease.class,
        NodeLoop.class);
    GatewayProcess process = new GatewayProcess(runtime);
    for (NodeLoop loop : runtime.getWorkerLoops()) {
      process.workers.add(loop.callAndWait(() -> new GatewayWorker(runtime, loop, process)));
    }
    process.startServices(runtime);
  }

  private GatewayProcess(NodeRuntime runtime) {
    acquirerHealth = new AcquirerHealth(runtime.getConfiguration().acquirers(), System.nanoTime());
    acquirerMetrics = new AcquirerMetrics(runtime.getMetrics());
    responseCounter =
        new ResponseCounter(
            runtime.getMetrics(),
            Role.GATEWAY,
            "Responses that this gateway produced, by HTTP status");
    ClusterConfiguration configuration = runtime.getConfiguration();
    cardKeys = CardKeyWatcher.start(runtime.getSecrets());
    apiSettings =
        new ApiSettings(
            new MerchantDirectory(),
            cardKeys,
            runtime.getSecrets().deriveKey(RequestFingerprinter.KEY_PURPOSE),
            configuration.paymentShardCount(),
            !configuration.sandbox());
    port = new MerchantPort(runtime);
    NodeLoop controlLoop = runtime.getControlLoop();
    witnessClient =
        controlLoop.callAndWait(() ->
            new GatewayWitnessClient(
                controlLoop,
                controlLoop.getNetwork(),
                runtime.getTopology(),
                runtime.getWorkerLoops(),
                new WitnessHost(runtime)));
    stageSeconds = StageRecorder.registerCounter(runtime.getMetrics());
    metrics = new GatewayMetrics(runtime.getMetrics(), workers, witnessClient, responseCounter);
  }

  Lease getLease() {
    return witnessClient.getLease();
  }

  Counter getStageSeconds() {
    return stageSeconds;
  }

  ApiSettings getApiSettings() {
    return apiSettings;
  }

  MerchantPort getPort() {
    return port;
  }

  AcquirerHealth getAcquirerHealth() {
    return acquirerHealth;
  }

  AcquirerMetrics getAcquirerMetrics() {
    return acquirerMetrics;
  }

  GatewayMetrics getMetrics() {
    return metrics;
  }

  boolean isReady() {
    return witnessClient.isReady() && !isStopping();
  }

  boolean reachesWitnesses() {
    return witnessClient.reachesWitnesses();
  }

  boolean isStopping() {
    return port.isStopping();
  }

  private void startServices(NodeRuntime runtime) {
    GatewayWorker firstWorker = workers.getFirst();
    NodeLoop firstLoop = firstWorker.getLoop();
    firstLoop.runAndWait(() ->
        new MerchantSynchronizer(firstLoop, firstWorker.getShardClient(), apiSettings.merchants())
            .start());
    new MerchantRoutes(
            firstLoop,
            firstWorker.getShardClient(),
            apiSettings.merchants(),
            runtime.getConfiguration().acquirers())
        .addRoutes(runtime.getAdminServer());
    // A gateway without a lease may be cut off from the current leaders, and would time out.
    runtime
        .getAdminServer()
        .setPreferenceCondition(() -> getLease().getValidEpoch() != Lease.NO_EPOCH);
    new LedgerRoutes(firstLoop, firstWorker.getShardClient(), runtime.getTopology())
        .addRoutes(runtime.getAdminServer());
    new PayoutRoutes(
            firstLoop,
            firstWorker.getShardClient(),
            runtime.getConfiguration(),
            apiSettings.merchants())
        .addRoutes(runtime.getAdminServer());
    SettlementRoutes.addRoutesAndMetrics(runtime, firstWorker.getPorts(), apiSettings.merchants());
    runtime
        .getAdminServer()
        .addRoute("GET", CardKeyRing.ADMIN_PATH, _ -> apiSettings.cardKeys().get().createSummary());
    runtime
        .getAdminServer()
        .addRoute("GET", HeaviestMerchants.ADMIN_PATH, _ -> metrics.listHeaviestMerchants());
    NodeLoop controlLoop = runtime.getControlLoop();
    controlLoop.runAndWait(() ->
        controlLoop.schedulePeriodically(LoopExclusions.PERIOD_NANOS, this::updateLoopExclusions));
    port.startListening(this::isReady, () -> workers.stream().allMatch(GatewayProcess::isDrained));
    Path certificateFile = runtime.getSecrets().getMerchantIdentity().certificateFile();
    WarmUpRunner.startThread(
        () -> new WarmUp(port.getTls(), certificateFile),
        this::isStandby,
        () -> getRequestCount() >= WARM_REQUEST_COUNT);
  }

  private void updateLoopExclusions() {
    if (loopExclusions.updateExclusions(
        workers.stream().map(worker -> worker.getAcquirers().getReachableAcquirers()).toList())) {
      var exclusions = loopExclusions.getExclusions();
      LOGGER.info("Loops are excluded from acquirers' duties: exclusions={}", exclusions);
      workers.forEach(
          worker -> worker.getLoop().execute(() -> worker.updateLoopExclusions(exclusions)));
    }
  }

  private long getRequestCount() {
    return workers.stream().mapToLong(worker -> worker.getStatistics().requestCount()).sum();
  }

  /** The mode is also STANDBY before the first view, which loaded merchants rule out. */
  private boolean isStandby() {
    return apiSettings.merchants().isLoaded()
        && witnessClient.getMode() == GatewayMode.STANDBY
        && !isStopping();
  }

  /** Returns whether stopping would leave no payment of {@code worker} in doubt. */
  private static boolean isDrained(GatewayWorker worker) {
    GatewayWorker.Statistics statistics = worker.getStatistics();
    return statistics.unansweredCount() == 0 && statistics.inFlightCount() == 0;
  }

  private final class WitnessHost implements GatewayHost {
    private final NodeRuntime runtime;
    private final String hmacKeyCheckValue;

    WitnessHost(NodeRuntime runtime) {
      this.runtime = runtime;
      this.hmacKeyCheckValue = Sha256.computeCheckValue(apiSettings.fingerprintKey());
    }

    @Override
    public NodeSettings getSettings() {
      ClusterConfiguration configuration = runtime.getConfiguration();
      return LocalSettings.describeGateway(
          LocalSettings.describeNode(runtime.getTopology(), configuration.acquirers()),
          configuration.sandbox(),
          hmacKeyCheckValue,
          apiSettings.cardKeys().get().createSummary());
    }

    @Override
    public void updateView(ClusterView view) {
      cardKeys.updateClusterKeys(LocalSettings.readClusterKeys(view));
      workers.forEach(worker -> worker.getLoop().execute(() -> worker.updateView(view)));
    }

    @Override
    public void updateMode(GatewayMode mode) {
      LOGGER.info("Mode changed: mode={} leaseEpoch={}", mode, getLease().getValidEpoch());
      workers.forEach(worker -> worker.getLoop().execute(() -> worker.updateMode(mode)));
    }

    /** An acquirer counts while any loop reaches it: one busy loop is not a broken link. */
    @Override
    public List<String> getReachableAcquirers() {
      return workers.stream()
          .flatMap(worker -> worker.getAcquirers().getReachableAcquirers().stream())
          .distinct()
          .toList();
    }

    @Override
    public List<AcquirerDegradation> getDegradedAcquirers() {
      return acquirerHealth.listDegradations();
    }

    @Override
    public long getMerchantRequestCount() {
      return getRequestCount();
    }

    @Override
    public ResponseCounts getResponseCounts() {
      return responseCounter.getCounts().toBuilder()
          .setDecidedAuthorizationCount(acquirerMetrics.getDecidedCount())
          .setUndecidedAuthorizationCount(acquirerMetrics.getUndecidedCount())
          .build();
    }

    @Override
    public List<IntentLatencies> getIntentLatencies() {
      return workers.stream().map(worker -> worker.getShardClient().getIntentLatencies()).toList();
    }

    @Override
    public boolean isSaturated() {
      return workers.stream().allMatch(GatewayWorker::isLagging);
    }

    @Override
    public int getInFlightCount() {
      return workers.stream().mapToInt(worker -> worker.getStatistics().inFlightCount()).sum();
    }
  }
}
