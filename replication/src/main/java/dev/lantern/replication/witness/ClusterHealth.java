package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EdgeReport;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.WitnessObservation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * One witness's failure detector (E3). Its clock advances by a bounded step per tick, so time in
 * which this process did not run counts as nobody's silence.
 */
final class ClusterHealth {
  static final long TICK_MILLIS = 50;
  private static final long MAX_STEP_MILLIS = 2 * TICK_MILLIS;
  private static final long OBSERVATION_LIFETIME_MILLIS = 600;
  private static final long MERCHANT_SILENCE_MILLIS = 700;
  private static final long OVERLOAD_SILENCE_MILLIS = 2000;
  private static final double DIVERTED_TRAFFIC_RATIO = 10;
  private static final long STEADY_MILLIS = 1500;

  private record Observation(WitnessObservation message, long timeMillis) {}

  private final Topology topology;
  private final Map<String, NodeHealth> healthByNode = new HashMap<>();
  private final Map<String, Observation> observationsByWitness = new HashMap<>();
  private final Map<Location, List<String>> liveGatewaysBySite = new EnumMap<>(Location.class);
  private final Set<String> unreachableStores = new HashSet<>();
  private long nowMillis;

  ClusterHealth(Topology topology) {
    this.topology = topology;
  }

  /** Returns the time for which this witness has been observing. */
  long getNowMillis() {
    return nowMillis;
  }

  void advanceClock(long elapsedMillis) {
    nowMillis += Math.min(elapsedMillis, MAX_STEP_MILLIS);
    unreachableStores.clear();
    refreshGateways(Location.A);
    refreshGateways(Location.B);
  }

  void recordReport(NodeReport report) {
    getNode(report.getNode()).recordReport(report, nowMillis);
  }

  void recordObservation(String witness, WitnessObservation observation) {
    observationsByWitness.put(witness, new Observation(observation, nowMillis));
  }

  NodeHealth getNode(String node) {
    NodeHealth known = healthByNode.get(node);
    return known != null ? known : healthByNode.computeIfAbsent(node, _ -> new NodeHealth());
  }

  /** Returns the condition of {@code node} as a follower or as a source of journal entries. */
  NodeCondition getProcessCondition(String node) {
    return getNode(node).getProcessCondition(nowMillis);
  }

  boolean isRunning(String node) {
    return getProcessCondition(node) != NodeCondition.FAILED;
  }

  /** Returns whether {@code store} has reported a replica of {@code shard} with all its history. */
  boolean isWholeCopy(String store, int shard) {
    ReplicaReport replica = getNode(store).getReplica(shard);
    return replica.hasLast()
        && !replica.hasRebuild()
        && !replica.getNeedsSnapshot()
        && !replica.getHasMissingSegments()
        && replica.getSegments().getUnreachableCount() == 0;
  }

  /** Returns the condition of {@code node} as a shard leader or as a lease holder. */
  NodeCondition getCondition(String node) {
    return findFault(node).isPresent() ? NodeCondition.FAILED : getProcessCondition(node);
  }

  /**
   * Returns whether {@code store} is FAILED as a leader, but could lead at the pace of its disk.
   */
  boolean hasOnlySlowDisk(String store) {
    return getNode(store).hasOnlySlowDisk(nowMillis) && !unreachableStores.contains(store);
  }

  /** Returns whether {@code site} has no gateway, or no store that could lead at any pace. */
  boolean isSiteLost(Location site) {
    return getLiveGateways(site).isEmpty()
        || topology.getNodes(Role.STORE, site).stream()
            .map(Topology.Node::name)
            .noneMatch(this::canLeadAtAnyPace);
  }

  boolean canLeadAtAnyPace(String store) {
    return getCondition(store) != NodeCondition.FAILED || hasOnlySlowDisk(store);
  }

  /** Describes why {@code node} is FAILED, if it is. */
  Optional<String> findFault(String node) {
    Optional<String> fault = getNode(node).findFault(nowMillis);
    return fault.isEmpty() && unreachableStores.contains(node)
        ? Optional.of("is unreachable from the gateways")
        : fault;
  }

  /** Returns the gateways of {@code site} that can renew a lease, sorted by name. */
  List<String> getLiveGateways(Location site) {
    return liveGatewaysBySite.getOrDefault(site, List.of());
  }

  /**
   * Returns the number of acquirers that the best connected gateway of {@code site} reaches. The
   * {@code isolatedGateways} take no payments, so they do not count.
   */
  int countReachableAcquirers(Location site, List<String> isolatedGateways) {
    int count = 0;
    for (String gateway : getLiveGateways(site)) {
      if (!isolatedGateways.contains(gateway)) {
        count =
            Math.max(count, getNode(gateway).getReport().getGateway().getReachableAcquirersCount());
      }
    }
    return count;
  }

  boolean isIngressReachable(Location site) {
    return !isCutOffFromEdges(site) && isMerchantAddressReachable(site);
  }

  /** Returns whether the cluster has edges and none of them runs. No takeover helps then. */
  boolean areAllEdgesDown() {
    return !topology.getNodes(Role.EDGE).isEmpty() && listEdgeReports().isEmpty();
  }

  /**
   * Returns false if the witnesses' probes of {@code site} fail and merchant requests stay away.
   * Arriving requests tell an overloaded site from one that is cut off, unless nearly all go to the
   * other site: a few clients may bypass a failed load balancer.
   */
  boolean isMerchantAddressReachable(Location site) {
    return !doProbesFail(site)
        || ((receivesRequests(site) || isOverloaded(site)) && !isTrafficDiverted(site));
  }

  /**
   * Two probes must fail. A site's own witness does not take the merchants' path, and is left out
   * (W3). If only one other witness remains, that one's probe decides.
   */
  private boolean doProbesFail(Location site) {
    boolean hasOwnWitness = false;
    int probeCount = 0;
    int failedProbeCount = 0;
    for (String witness : topology.getWitnessNames()) {
      Observation observation = observationsByWitness.get(witness);
      if (topology.getNode(witness).location() == site) {
        hasOwnWitness = true;
      } else if (observation != null && isFresh(observation)) {
        probeCount++;
        if (observation.message().getUnreachableSitesList().contains(site.getLabel())) {
          failedProbeCount++;
        }
      }
    }
    return failedProbeCount >= (hasOwnWitness && probeCount == 1 ? 1 : 2);
  }

  /**
   * Returns whether more than half of the running edges reach no gateway of {@code site} (I6), and
   * no overload explains that.
   */
  boolean isCutOffFromEdges(Location site) {
    if (topology.getNodes(Role.EDGE).isEmpty()) {
      return false;
    }
    List<String> gateways =
        topology.getNodes(Role.GATEWAY, site).stream().map(Topology.Node::name).toList();
    List<EdgeReport> reports = listEdgeReports();
    long cutOffCount =
        reports.stream()
            .filter(report -> Collections.disjoint(report.getReachableGatewaysList(), gateways))
            .count();
    return 2 * cutOffCount > reports.size() && !isOverloaded(site);
  }

  /** A gateway whose loops hang, or that is cut off as well, stops receiving requests. */
  private boolean isOverloaded(Location site) {
    return getLiveGateways(site).stream()
        .map(this::getNode)
        .anyMatch(gateway ->
            gateway.getReport().getGateway().getIsSaturated()
                && gateway.getProcessCondition(nowMillis) == NodeCondition.HEALTHY
                && nowMillis - gateway.getMerchantRequestMillis() < OVERLOAD_SILENCE_MILLIS);
  }

  private List<EdgeReport> listEdgeReports() {
    return topology.getNodes(Role.EDGE).stream()
        .filter(edge -> getProcessCondition(edge.name()) != NodeCondition.FAILED)
        .map(edge -> getNode(edge.name()).getReport().getEdge())
        .toList();
  }

  private boolean isTrafficDiverted(Location site) {
    return countRecentRequests(site.getOtherSite())
        > DIVERTED_TRAFFIC_RATIO * countRecentRequests(site);
  }

  private double countRecentRequests(Location site) {
    return getLiveGateways(site).stream()
        .mapToDouble(gateway -> getNode(gateway).getRecentRequestCount(nowMillis))
        .sum();
  }

  /** Returns whether a merchant request has recently arrived at {@code site}. */
  boolean receivesRequests(Location site) {
    return getLiveGateways(site).stream()
        .map(gateway -> nowMillis - getNode(gateway).getMerchantRequestMillis())
        .anyMatch(silenceMillis -> silenceMillis < MERCHANT_SILENCE_MILLIS);
  }

  /** Returns whether {@code node} is HEALTHY and has not failed lately, as a cold process does. */
  boolean isSteady(String node) {
    return getCondition(node) == NodeCondition.HEALTHY
        && nowMillis - getNode(node).getFailureMillis() >= STEADY_MILLIS;
  }

  boolean hasSteadyLogReplica() {
    return topology.getNodes(Role.LOG_REPLICA).stream().anyMatch(node -> isSteady(node.name()));
  }

  /**
   * Describes a node that has seen a later state than {@code view}, if one has. If {@code view} is
   * the group's newest, more than one witness has lost its disk.
   */
  Optional<String> findLaterState(ClusterView view) {
    for (Topology.Node node : topology.getNodes()) {
      if (getNode(node.name()).hasSeenLaterState(view)) {
        return Optional.of(
            node.name() + " has seen a later state than revision " + view.getRevision());
      }
    }
    return Optional.empty();
  }

  /** Returns whether {@code witness} has recovered and is in contact with this one. */
  boolean isWitnessVoting(String witness) {
    Observation observation = observationsByWitness.get(witness);
    return observation != null && isFresh(observation);
  }

  /** Describes why {@code witness} cannot take part in a decision, if it cannot. */
  Optional<String> findWitnessFault(String witness) {
    Observation observation = observationsByWitness.get(witness);
    if (observation == null || !isFresh(observation)) {
      return Optional.of("is down, cut off or recovering");
    }
    return observation.message().getIsDiskFailing()
        ? Optional.of("cannot write to its disk")
        : Optional.empty();
  }

  /** Returns the newest format that {@code node} supports, unless the node is down. */
  OptionalInt findFormatVersion(String node) {
    Observation observation = observationsByWitness.get(node);
    if (observation != null && isFresh(observation)) {
      return OptionalInt.of(observation.message().getFormatVersion());
    }
    return getProcessCondition(node) == NodeCondition.FAILED
        ? OptionalInt.empty()
        : OptionalInt.of(getNode(node).getReport().getFormatVersion());
  }

  /** Returns whether two witnesses have confirmed that their shares of {@code epoch} ended (E2). */
  boolean haveLeasesEnded(long epoch) {
    return topology.getWitnessNames().stream()
            .map(observationsByWitness::get)
            .filter(observation ->
                observation != null && observation.message().getEndedEpoch() == epoch)
            .count()
        >= 2;
  }

  private boolean isFresh(Observation observation) {
    return nowMillis - observation.timeMillis() < OBSERVATION_LIFETIME_MILLIS;
  }

  private void refreshGateways(Location site) {
    List<String> gateways = new ArrayList<>();
    for (Topology.Node gateway : topology.getNodes(Role.GATEWAY, site)) {
      if (getCondition(gateway.name()) != NodeCondition.FAILED) {
        gateways.add(gateway.name());
      }
    }
    Collections.sort(gateways);
    liveGatewaysBySite.put(site, gateways);
    Map<String, Integer> gatewayCountsByStore = new HashMap<>();
    for (String gateway : gateways) {
      for (String store : getNode(gateway).getReport().getGateway().getUnreachableStoresList()) {
        if (2 * gatewayCountsByStore.merge(store, 1, Integer::sum) > gateways.size()) {
          unreachableStores.add(store);
        }
      }
    }
  }
}
