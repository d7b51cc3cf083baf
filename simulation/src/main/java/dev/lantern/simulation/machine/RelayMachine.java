package dev.lantern.simulation.machine;

import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.relay.AcquirerRelay;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.gateway.RelayWitnessClient;
import dev.lantern.replication.gateway.ShardClient;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.simulation.acquirer.AcquirerLinks;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A relay without sockets: the real lease, call history and offer of results. */
public final class RelayMachine extends Machine implements AcquirerRelay.Host {
  private final Topology topology;
  private final AcquirerLinks acquirerLinks;
  private final BiConsumer<RelayMachine, AcquirerCall> onSend;
  private @Nullable Lease lease;

  /** {@code onSend} sees every call that this relay writes to an acquirer. */
  public RelayMachine(
      SimulatedWorld world,
      Topology topology,
      Topology.Node node,
      AcquirerLinks acquirerLinks,
      BiConsumer<RelayMachine, AcquirerCall> onSend) {
    super(world, node);
    this.topology = topology;
    this.acquirerLinks = acquirerLinks;
    this.onSend = onSend;
  }

  /** Returns the epoch of the running process's unexpired lease, or {@link Lease#NO_EPOCH}. */
  public long getLeaseEpoch() {
    return lease == null || !isRunning() ? Lease.NO_EPOCH : lease.getValidEpoch();
  }

  @Override
  public List<String> listAvailableAcquirers() {
    return acquirerLinks.getReachableAcquirers(getNode());
  }

  @Override
  public void updateAcceptor(int merchant, CardAcceptor acceptor) {
    // The model acquirers do not identify merchants.
  }

  @Override
  public boolean isStopping() {
    return false;
  }

  @Override
  protected void startNode(List<ReplicaNode.Loop> loops) {
    ReplicaNode.Loop control = loops.getFirst();
    ReplicaNode.Loop worker = loops.getLast();
    ShardClient shardClient = new ShardClient(worker.scheduler(), worker.rpc(), topology);
    lease =
        new RelayWitnessClient(
                control.scheduler(),
                control.network(),
                topology,
                List.of(worker.scheduler()),
                createSettingsSource(),
                view -> worker.scheduler().execute(() -> shardClient.updateView(view)))
            .getLease();
    new AcquirerRelay(
        worker.scheduler(),
        worker.network(),
        shardClient,
        topology,
        lease,
        acquirerLinks.createPort(getNode(), worker.scheduler(), call -> onSend.accept(this, call)),
        this);
  }
}
