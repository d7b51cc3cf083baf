package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Decides when the active site is slow and the standby is not (E5). A site is slow if it would be
 * lost without its slow nodes: it has no other gateway, or no other leader for some shard.
 */
final class SlowSiteDetector {
  /** A site that has just become active compiles code and works off a backlog. */
  private static final long NEW_EPOCH_GRACE_MILLIS = 60_000;

  /** Stalls that follow the epoch to the other site are caused by the load, and would come back. */
  private static final long MOVE_INTERVAL_MILLIS = 600_000;

  /** A drain or a new epoch within this time of a reason is attributed to that reason. */
  private static final long MOVE_DURATION_MILLIS = 5_000;

  /** About 15 s of a shard's entries at peak. Copying more would cost more than the stalls do. */
  private static final long MAX_STANDBY_LAG_ENTRIES = 5_000;

  private final Topology topology;
  private final ClusterHealth health;
  private final CandidateSelector selector;
  private final SlowNodes slowNodes;
  private long epoch;
  private long nextMoveMillis;
  private long lastReasonMillis = -MOVE_DURATION_MILLIS;
  private Optional<String> reason = Optional.empty();

  SlowSiteDetector(
      Topology topology, ClusterHealth health, CandidateSelector selector, SlowNodes slowNodes) {
    this.topology = topology;
    this.health = health;
    this.selector = selector;
    this.slowNodes = slowNodes;
  }

  void observeSites(ClusterView view) {
    long nowMillis = health.getNowMillis();
    if (view.getEpoch() != epoch && epoch != 0) {
      nextMoveMillis =
          nowMillis + (hasRecentReason() ? MOVE_INTERVAL_MILLIS : NEW_EPOCH_GRACE_MILLIS);
    }
    epoch = view.getEpoch();
    reason = nowMillis < nextMoveMillis ? Optional.empty() : evaluateSites(view);
    if (reason.isPresent()) {
      lastReasonMillis = nowMillis;
    }
  }

  /** Returns why the epoch should leave the active site for its slowness, if it should. */
  Optional<String> findMoveReason() {
    return reason;
  }

  /** Stalls near a threshold give a reason in one tick and none in the next. */
  boolean hasRecentReason() {
    return health.getNowMillis() - lastReasonMillis < MOVE_DURATION_MILLIS;
  }

  /** Describes the slowness of {@code site}, whether it is active or not, if it is slow. */
  Optional<String> findSlowness(ClusterView view, Location site) {
    return findIrreplaceableNode(view, site, slowNodes::isSlow)
        .map(node -> node + " " + slowNodes.describeStalls(node));
  }

  private Optional<String> evaluateSites(ClusterView view) {
    Location site = Location.parseLabel(view.getActiveSite());
    return findIrreplaceableNode(view, site, slowNodes::isStalling)
        .filter(node -> isPrompt(view, site.getOtherSite(), node))
        .map(node ->
            "site %s is slow: %s %s"
                .formatted(site.getLabel(), node, slowNodes.describeStalls(node)));
  }

  /** Returns a node of {@code site} that {@code isSlow}, and whose work no other there can take. */
  private Optional<String> findIrreplaceableNode(
      ClusterView view, Location site, Predicate<String> isSlow) {
    List<String> gateways = listMeasuredNodes(Role.GATEWAY, site);
    if (!gateways.isEmpty() && gateways.stream().allMatch(isSlow)) {
      return Optional.of(gateways.getFirst());
    }
    List<String> stores = listMeasuredNodes(Role.STORE, site);
    if (stores.stream().noneMatch(isSlow)) {
      return Optional.empty();
    }
    return view.getShardsList().stream()
        .map(shard -> shard.getReplicasList().stream().filter(stores::contains).toList())
        .filter(replicas -> !replicas.isEmpty() && replicas.stream().allMatch(isSlow))
        .map(List::getFirst)
        .findFirst();
  }

  /** Returns whether {@code standby} can serve at once, on nodes that stall far less. */
  private boolean isPrompt(ClusterView view, Location standby, String slowNode) {
    Predicate<String> isPrompt =
        node ->
            health.isSteady(node)
                && !slowNodes.isSlow(node)
                && slowNodes.isFarPrompter(node, slowNode);
    List<String> gateways = health.getLiveGateways(standby);
    long promptCount = gateways.stream().filter(isPrompt).count();
    return promptCount > 0
        && 2 * promptCount >= gateways.size()
        && view.getShardsList().stream()
            .allMatch(shard ->
                selector.findCandidates(view, shard, standby, isPrompt).stream()
                    .anyMatch(store -> isUpToDate(store, shard)));
  }

  private boolean isUpToDate(String store, ShardConfiguration shard) {
    long commitIndex =
        health.getNode(shard.getLeader().getNode()).getReplica(shard.getShard()).getCommitIndex();
    long lastIndex = health.getNode(store).getReplica(shard.getShard()).getLast().getIndex();
    return commitIndex - lastIndex <= MAX_STANDBY_LAG_ENTRIES;
  }

  private List<String> listMeasuredNodes(Role role, Location site) {
    return topology.getNodes(role, site).stream()
        .filter(slowNodes::isMeasured)
        .map(Topology.Node::name)
        .toList();
  }
}
