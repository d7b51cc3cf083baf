package dev.lantern.simulation.machine;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.edge.EdgeDispatcher;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.replication.gateway.EdgeReporter;
import dev.lantern.replication.shard.ReplicaNode;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An edge without sockets: the real holding, replay and health reports. */
public final class EdgeMachine extends Machine {
  private static final int MAX_REQUEST_COUNT = 1_000;

  private final Topology topology;
  private @Nullable Edge edge;

  public EdgeMachine(SimulatedWorld world, Topology topology, Topology.Node node) {
    super(world, node);
    this.topology = topology;
  }

  /** Delivers {@code request}, and returns whether its connection has broken with the process. */
  public BooleanSupplier sendRequest(
      MerchantRequest request, Consumer<MerchantResponse> responder) {
    Edge receiver = edge;
    if (receiver == null) {
      return () -> true;
    }
    receiver.scheduler.execute(() -> receiver.dispatcher.handleRequest(request, responder));
    return () -> !isRunning() || !receiver.equals(edge);
  }

  @Override
  protected void startNode(List<ReplicaNode.Loop> loops) {
    Edge started = new Edge(loops.getLast());
    edge = started;
    EdgeReporter.startReporting(
        loops.getFirst().scheduler(),
        loops.getFirst().network(),
        topology,
        () -> started.dispatcher.getStatistics().reachableGateways());
  }

  private final class Edge implements EdgeDispatcher.Host {
    private final Scheduler scheduler;
    private final EdgeDispatcher dispatcher;

    private Edge(ReplicaNode.Loop loop) {
      scheduler = loop.scheduler();
      dispatcher = new EdgeDispatcher(scheduler, loop.network(), topology, MAX_REQUEST_COUNT, this);
    }

    @Override
    public boolean isStopping() {
      return false;
    }

    @Override
    public void closeConnections() {
      // Each simulated call has a connection of its own.
    }

    @Override
    public void recordResponse(MerchantResponse response) {
      // The merchants check each response.
    }
  }
}
