package dev.lantern.simulation.machine;

import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.AcquirerRouter;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.client.PaymentClient;
import dev.lantern.payments.client.RelayClient;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.closing.GatewaySettlement;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.resolution.FailoverPort;
import dev.lantern.payments.resolution.GatewayPorts;
import dev.lantern.replication.gateway.GatewayHost;
import dev.lantern.replication.gateway.GatewayMode;
import dev.lantern.replication.gateway.GatewayWitnessClient;
import dev.lantern.replication.gateway.IntentLatencies;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.simulation.acquirer.AcquirerLinks;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A gateway without HTTP: the real lease, attempt, recovery and settlement code. */
public final class GatewayMachine extends Machine {
  private final Topology topology;
  private final AcquirerLinks acquirerLinks;
  private final BiConsumer<GatewayMachine, AcquirerCall> onSend;
  private Function<Operation, Consumer<SubmissionResult>> apiObserver = _ -> _ -> {};
  private @Nullable Gateway gateway;

  /** {@code onSend} sees every call that this gateway writes to an acquirer. */
  public GatewayMachine(
      SimulatedWorld world,
      Topology topology,
      Topology.Node node,
      AcquirerLinks acquirerLinks,
      BiConsumer<GatewayMachine, AcquirerCall> onSend) {
    super(world, node);
    this.topology = topology;
    this.acquirerLinks = acquirerLinks;
    this.onSend = onSend;
  }

  /** Returns the epoch of the running process's unexpired lease, or {@link Lease#NO_EPOCH}. */
  public long getLeaseEpoch() {
    return gateway == null || !isRunning()
        ? Lease.NO_EPOCH
        : gateway.witness.getLease().getValidEpoch();
  }

  /** Delivers a merchant's request. A gateway that is dead or not serving never answers. */
  public void submitOperation(
      Operation request, AuthorizeCall card, Consumer<SubmissionResult> onAnswer) {
    runOnWorker(running -> {
      running.requestCount++;
      if (running.witness.getMode() == GatewayMode.SERVING) {
        running.payments.submitOperation(request, card, onAnswer);
      }
    });
  }

  /** Shows {@code observer} each operation that arrives through an edge, and then its result. */
  public void setApiObserver(Function<Operation, Consumer<SubmissionResult>> observer) {
    apiObserver = observer;
  }

  /** Runs {@code task} in the gateway's process, as an admin route would. */
  public void useShardClient(Consumer<ShardClient> task) {
    runOnWorker(running -> task.accept(running.shardClient));
  }

  @Override
  protected void startNode(List<ReplicaNode.Loop> loops) {
    gateway = new Gateway(loops.getFirst(), loops.getLast());
  }

  private void runOnWorker(Consumer<Gateway> task) {
    Gateway running = gateway;
    if (running != null) {
      running.worker.scheduler().execute(() -> task.accept(running));
    }
  }

  private final class Gateway implements GatewayHost, AcquirerRouter {
    private final ReplicaNode.Loop worker;
    private final GatewayWitnessClient witness;
    private final ShardClient shardClient;
    private final PaymentClient payments;
    private final FailoverPort failoverPort;
    private final GatewaySettlement settlement;
    private final Supplier<NodeSettings> settings = createSettingsSource();
    private final @Nullable SimulatedApi api;
    private long requestCount;

    private Gateway(ReplicaNode.Loop control, ReplicaNode.Loop worker) {
      this.worker = worker;
      this.witness =
          new GatewayWitnessClient(
              control.scheduler(), control.network(), topology, List.of(worker.scheduler()), this);
      this.shardClient = new ShardClient(worker.scheduler(), worker.rpc(), topology);
      AcquirerPort port =
          acquirerLinks.createPort(
              getNode(), worker.scheduler(), call -> onSend.accept(GatewayMachine.this, call));
      Lease lease = witness.getLease();
      this.payments =
          new PaymentClient(worker.scheduler(), shardClient, topology, lease, port, this);
      if (!topology.getNodes(Role.RELAY).isEmpty()) {
        payments.setRelayClient(
            new RelayClient(
                worker.scheduler(),
                worker.network(),
                topology,
                acquirerLinks.getProfiles(),
                _ -> CardAcceptor.getDefaultInstance()));
      }
      this.failoverPort =
          new FailoverPort(
              worker.scheduler(), worker.rpc(), topology, port, acquirerLinks.getProfiles());
      this.settlement =
          new GatewaySettlement(
              worker.network().getLocalAddress(),
              new GatewayPorts(
                  worker.scheduler(), topology, shardClient, lease, failoverPort, payments),
              acquirerLinks.getProfiles());
      this.api =
          topology.getNodes(Role.EDGE).isEmpty()
              ? null
              : new SimulatedApi(
                  worker,
                  topology,
                  witness,
                  shardClient,
                  payments,
                  request -> apiObserver.apply(request));
    }

    @Override
    public void updateView(ClusterView view) {
      worker
          .scheduler()
          .execute(() -> {
            shardClient.updateView(view);
            failoverPort.updateView(view);
            settlement.updateView(view);
            if (api != null) {
              api.updateView(view);
            }
          });
    }

    @Override
    public NodeSettings getSettings() {
      return settings.get();
    }

    @Override
    public void updateMode(GatewayMode mode) {
      if (api != null) {
        worker.scheduler().execute(() -> api.updateMode(mode));
      }
    }

    @Override
    public List<String> getReachableAcquirers() {
      return acquirerLinks.getReachableAcquirers(getNode());
    }

    @Override
    public long getMerchantRequestCount() {
      return requestCount + (api == null ? 0 : api.getRequestCount());
    }

    @Override
    public List<IntentLatencies> getIntentLatencies() {
      return List.of(shardClient.getIntentLatencies());
    }

    @Override
    public int getInFlightCount() {
      return Math.max(payments.getUnfinishedCount(), api == null ? 0 : api.getOpenRequestCount());
    }

    /** Ignores reachability, as a real router does until it notices a cut. */
    @Override
    public @Nullable String reserveAcquirer(Predicate<String> isDraining) {
      List<String> names =
          acquirerLinks.getProfiles().stream()
              .filter(p -> p.weight() > 0 && !acquirerLinks.isClosed(getNode(), p.name()))
              .map(p -> p.name())
              .filter(isDraining.negate())
              .toList();
      return names.isEmpty()
          ? null
          : names.get(worker.scheduler().getRandom().nextInt(names.size()));
    }

    @Override
    public void releaseAcquirer(String acquirer) {}
  }
}
