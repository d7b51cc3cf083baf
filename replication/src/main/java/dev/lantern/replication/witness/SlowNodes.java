package dev.lantern.replication.witness;

import dev.lantern.common.health.OutlierDetector;
import dev.lantern.common.health.OutlierPolicy;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Finds the nodes that stall recurrently, and for much longer than their peers at all locations
 * (E5). Nothing is judged without traffic: no merchant waits then, and processes may be starting.
 */
final class SlowNodes {
  /** A slow node is stalled for this many times as long as its peers. */
  static final int PEER_RATIO = 4;

  private static final long TRAFFIC_SILENCE_MILLIS = 5_000;

  /** The longest stall that is to be found, and a margin. A node that is silent longer is down. */
  private static final long MAX_SILENCE_MILLIS = 2_500;

  /** Nodes that start together send their first reports within this time. */
  private static final long COVERAGE_MARGIN_MILLIS = 1_000;

  /** A slow node keeps reporting its stalls while it has no work, so short ejections suffice. */
  private static final OutlierPolicy POLICY =
      new OutlierPolicy(
          PEER_RATIO,
          Duration.ofMillis(StallHistory.MIN_RECURRENT_MILLIS),
          /* confirmation= */ Duration.ofMillis(2 * ClusterHealth.TICK_MILLIS),
          /* toleratedDutyCycle= */ 1,
          /* minEjection= */ Duration.ofSeconds(5),
          /* maxEjection= */ Duration.ofSeconds(20),
          /* recovery= */ Duration.ZERO);

  private final Topology topology;
  private final ClusterHealth health;

  /** Gateways and edges have no disk, so they are no measure for the stores. */
  private final OutlierDetector<String> amongStores = new OutlierDetector<>(POLICY, 0);

  private final OutlierDetector<String> amongAllNodes = new OutlierDetector<>(POLICY, 0);

  SlowNodes(Topology topology, ClusterHealth health) {
    this.topology = topology;
    this.health = health;
  }

  /** Called once a tick. Releases before format 4 report no stalls, and would look prompt. */
  void compareNodes(ClusterView view) {
    long nowMillis = health.getNowMillis();
    if (ClusterFormat.hasFormat4(view) && hasTraffic(Location.parseLabel(view.getActiveSite()))) {
      topology.getNodes().stream().filter(this::isMeasured).forEach(this::measureNode);
    }
    amongStores.evaluatePeers(TimeUnit.MILLISECONDS.toNanos(nowMillis));
    amongAllNodes.evaluatePeers(TimeUnit.MILLISECONDS.toNanos(nowMillis));
  }

  /** Returns whether {@code node} is slow, or was so recently that it should get no work. */
  boolean isSlow(String node) {
    return getDetector(node).isOutlier(node);
  }

  /** Returns whether {@code node} is slow, and still stalls. Only that justifies a move. */
  boolean isStalling(String node) {
    return isSlow(node)
        && getDetector(node).isDegraded(node)
        && getHistory(node).hasStalledWithin(MAX_SILENCE_MILLIS, health.getNowMillis());
  }

  /** Returns whether {@code node} has reported so recently that it may only be stalled. */
  boolean isMeasured(Topology.Node node) {
    return !health.getNode(node.name()).getReport().getNode().isEmpty()
        && getHistory(node.name()).getSilenceMillis(health.getNowMillis()) < MAX_SILENCE_MILLIS;
  }

  long getStalledMillis(String node) {
    return getHistory(node).getStalledMillis(health.getNowMillis());
  }

  /**
   * Returns whether {@code node} stalls far less than {@code slowNode}. A process that has started
   * since is not: it has missed stalls that all nodes may have shared.
   */
  boolean isFarPrompter(String node, String slowNode) {
    long nowMillis = health.getNowMillis();
    return PEER_RATIO * getStalledMillis(node) <= getStalledMillis(slowNode)
        && getHistory(node).getCoveredMillis(nowMillis) + COVERAGE_MARGIN_MILLIS
            >= getHistory(slowNode).getCoveredMillis(nowMillis);
  }

  /** Returns the slow stores and log replicas, sorted by name. */
  List<String> listSlowStores() {
    return amongStores.listOutliers().stream().sorted().toList();
  }

  /** Describes the stalls of {@code node}, after its name. */
  String describeStalls(String node) {
    String cause =
        switch (getHistory(node).getMainCause()) {
          case STALL_CAUSE_SCHEDULING, UNRECOGNIZED -> "did not run";
          case STALL_CAUSE_DISK -> "waited for its disk";
          case STALL_CAUSE_NETWORK -> "waited for its network";
        };
    return "%s for %d ms of the last %d s"
        .formatted(cause, getStalledMillis(node), StallHistory.COMPARISON_MILLIS / 1000);
  }

  private boolean hasTraffic(Location site) {
    return topology.getNodes(Role.GATEWAY, site).stream()
        .map(gateway -> health.getNode(gateway.name()).getMerchantRequestMillis())
        .anyMatch(requestMillis -> health.getNowMillis() - requestMillis < TRAFFIC_SILENCE_MILLIS);
  }

  /** Stalls that do not recur stay within the margin: they excuse a peer, and accuse nobody. */
  private void measureNode(Topology.Node node) {
    long stalledMillis = getStalledMillis(node.name());
    long stalledNanos =
        TimeUnit.MILLISECONDS.toNanos(
            getHistory(node.name()).hasRecurringStalls(health.getNowMillis())
                ? stalledMillis
                : Math.min(stalledMillis, StallHistory.MIN_RECURRENT_MILLIS));
    amongAllNodes.recordMeasurement(node.name(), stalledNanos);
    if (health.getNode(node.name()).getReport().hasStore()) {
      amongStores.recordMeasurement(node.name(), stalledNanos);
    }
  }

  private OutlierDetector<String> getDetector(String node) {
    return health.getNode(node).getReport().hasStore() ? amongStores : amongAllNodes;
  }

  private StallHistory getHistory(String node) {
    return health.getNode(node).getStallHistory();
  }
}
