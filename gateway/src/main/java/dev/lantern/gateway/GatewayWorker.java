package dev.lantern.gateway;

import dev.lantern.acquirer.Acquirers;
import dev.lantern.acquirer.ConnectorContext;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.admission.AdmissionController;
import dev.lantern.gateway.admission.HeaviestMerchants;
import dev.lantern.gateway.admission.RequestBudget;
import dev.lantern.gateway.api.WebhookEndpoints;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.dispatch.RequestDispatcher;
import dev.lantern.gateway.dispatch.RequestPipeline;
import dev.lantern.gateway.http.ConnectionGroup;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.gateway.webhook.HttpWebhookSender;
import dev.lantern.gateway.webhook.WebhookSigner;
import dev.lantern.payments.client.OperationSubmitter;
import dev.lantern.payments.client.PaymentClient;
import dev.lantern.payments.client.RelayClient;
import dev.lantern.payments.client.StoppableSubmitter;
import dev.lantern.payments.closing.GatewaySettlement;
import dev.lantern.payments.resolution.FailoverPort;
import dev.lantern.payments.resolution.GatewayPorts;
import dev.lantern.payments.webhook.WebhookService;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a gateway runs on one worker loop. A payment stays on that loop from the
 * merchant's socket to the acquirer's and back. Created and used on the loop, except where noted.
 */
public final class GatewayWorker {
  private static final long PUBLISH_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * A recent state of the loop, for other threads.
   *
   * @param inFlightCount admitted requests and uncommitted outcomes; a switchover waits for 0
   * @param queuedCount requests that wait for a credit
   * @param unansweredCount requests that are being served, held or forwarded
   * @param edgeCreditCount the credits of each edge loop
   */
  record Statistics(
      long requestCount,
      int inFlightCount,
      int heldCount,
      int queuedCount,
      int unansweredCount,
      int edgeCreditCount) {}

  private final NodeLoop loop;
  private final ShardClient shardClient;
  private final Acquirers acquirers;
  private final PaymentClient paymentClient;
  private final FailoverPort failoverPort;
  private final GatewayPorts ports;
  private final GatewaySettlement settlement;
  private final @Nullable WebhookService webhooks;
  private final WebhookEndpoints webhookEndpoints;
  private final RequestPipeline pipeline;
  private final ConnectionGroup connections;
  private final LoopActivity activity = new LoopActivity(System.nanoTime());
  private volatile Statistics statistics = new Statistics(0, 0, 0, 0, 0, 0);

  GatewayWorker(NodeRuntime runtime, NodeLoop loop, GatewayProcess process) {
    Topology topology = runtime.getTopology();
    Location site = runtime.getNode().location();
    Address address = loop.getNetwork().getLocalAddress();
    Lease lease = process.getLease();
    CardCipher cipher = new CardCipher(process.getApiSettings().cardKeys());
    this.loop = loop;
    shardClient = new ShardClient(loop, loop.getRpc(), topology);
    acquirers =
        new Acquirers(
            runtime.getConfiguration().acquirers(),
            new ConnectorContext(
                loop,
                loop.getEventLoop(),
                site,
                runtime.getNode().peer().listen().host(),
                cipher::decryptNumber,
                process.getApiSettings().merchants()::getAcceptor,
                process.getAcquirerHealth(),
                process.getAcquirerMetrics()),
            topology.getNodes(Role.GATEWAY, site).stream()
                .mapToInt(Topology.Node::workerCount)
                .sum());
    paymentClient =
        new PaymentClient(loop, shardClient, topology, lease, acquirers, acquirers.getRouter());
    paymentClient.setStageListener(new StageRecorder(process.getStageSeconds(), loop));
    paymentClient.setRelayClient(
        new RelayClient(
            loop,
            loop.getNetwork(),
            topology,
            runtime.getConfiguration().acquirers(),
            new GatewayRelayHost(acquirers, process.getApiSettings().merchants())));
    OperationSubmitter dutySubmitter =
        new StoppableSubmitter(loop, paymentClient, process.getPort()::isExiting);
    failoverPort =
        new FailoverPort(
            loop, loop.getRpc(), topology, acquirers, runtime.getConfiguration().acquirers());
    ports = new GatewayPorts(loop, topology, shardClient, lease, failoverPort, dutySubmitter);
    settlement = new GatewaySettlement(address, ports, runtime.getConfiguration().acquirers());
    pipeline =
        new RequestPipeline(
            new RequestPipeline.Context(
                loop, loop.getNetwork(), loop.getRpc(), topology, lease, shardClient),
            process.getApiSettings(),
            paymentClient,
            RequestBudget.computeMaxCount(runtime.getNode().workerCount()),
            new DispatchHost(process));
    WebhookSigner signer = new WebhookSigner(runtime.getSecrets().deriveKey("webhook secret"));
    webhookEndpoints = new WebhookEndpoints(loop, shardClient, process.getApiSettings(), signer);
    webhookEndpoints.addRoutes(pipeline.getApi().getRouter());
    webhooks =
        loop.equals(runtime.getWorkerLoops().getLast())
            ? new WebhookService(
                address.node(),
                loop,
                shardClient,
                lease,
                new HttpWebhookSender(runtime, loop, signer, process.getApiSettings().cardKeys()))
            : null;
    connections = process.getPort().addLoop(loop, pipeline.getDispatcher());
    loop.schedulePeriodically(PUBLISH_PERIOD_NANOS, this::publishStatistics);
  }

  /** Callable from any thread. */
  public NodeLoop getLoop() {
    return loop;
  }

  /** Returns the client, which only tasks on {@link #getLoop} may use. */
  public ShardClient getShardClient() {
    return shardClient;
  }

  GatewayPorts getPorts() {
    return ports;
  }

  Acquirers getAcquirers() {
    return acquirers;
  }

  ConnectionGroup getConnections() {
    return connections;
  }

  /** Callable from any thread. */
  Statistics getStatistics() {
    return statistics;
  }

  /** Callable from any thread. */
  boolean isLagging() {
    return activity.isLagging(System.nanoTime());
  }

  /** Callable from any thread. */
  HeaviestMerchants getHeaviestMerchants() {
    return pipeline.getAdmission().getHeaviestMerchants();
  }

  void updateLoopExclusions(Map<String, Set<Integer>> excludedLoopsByAcquirer) {
    settlement.updateLoopExclusions(excludedLoopsByAcquirer);
  }

  void updateView(ClusterView view) {
    shardClient.updateView(view);
    webhookEndpoints.updateView(view);
    acquirers.getRouter().updateRules(view.getRoutingRulesList());
    failoverPort.updateView(view);
    settlement.updateView(view);
    if (webhooks != null) {
      webhooks.updateView(view);
    }
    pipeline.updateView(view);
  }

  /** Publishes at once, so that a drain is never judged by a count from before it began (E4). */
  void updateMode(GatewayMode mode) {
    pipeline.updateMode(mode);
    publishStatistics();
  }

  private void publishStatistics() {
    activity.recordTick(System.nanoTime());
    RequestDispatcher dispatcher = pipeline.getDispatcher();
    AdmissionController admission = pipeline.getAdmission();
    statistics =
        new Statistics(
            dispatcher.getRequestCount(),
            Math.max(admission.getOpenRequestCount(), paymentClient.getUnfinishedCount()),
            dispatcher.getHeldCount(),
            admission.getWaitingRequestCount(),
            dispatcher.getUnansweredCount(),
            pipeline.getEdgeCreditCount());
  }

  private final class DispatchHost implements RequestDispatcher.Host {
    private final GatewayProcess process;

    private DispatchHost(GatewayProcess process) {
      this.process = process;
    }

    @Override
    public boolean isReady() {
      return process.isReady();
    }

    @Override
    public boolean reachesWitnesses() {
      return process.reachesWitnesses();
    }

    @Override
    public boolean isStopping() {
      return process.isStopping();
    }

    @Override
    public void closeConnections() {
      connections.closeConnections();
    }

    @Override
    public void retireConnections() {
      connections.retireConnections();
    }

    @Override
    public void recordResponse(MerchantResponse response, long durationNanos) {
      process.getMetrics().recordResponse(response, durationNanos);
    }
  }
}
