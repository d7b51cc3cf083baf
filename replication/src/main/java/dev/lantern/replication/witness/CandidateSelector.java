package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.shard.LogPositions;
import dev.lantern.replication.shard.SealQuorum;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Predicts from the nodes' reports which stores could win a new term (R4 to R6). A wrong prediction
 * costs only time: the candidate proves its right by sealing members.
 */
final class CandidateSelector {
  /** How a store would obtain the adopted log, cheapest first. Elections copy no snapshots. */
  private enum Standing {
    CONTINUOUS_MEMBER,
    RESTARTED_MEMBER,
    CAN_COPY_ENTRIES,
    INELIGIBLE
  }

  private final Topology topology;
  private final ClusterHealth health;
  private final SurvivingLogs survivors;

  CandidateSelector(Topology topology, ClusterHealth health) {
    this.topology = topology;
    this.health = health;
    this.survivors = new SurvivingLogs(topology, health);
  }

  /** Returns the stores of {@code site} that could lead {@code shard}, best first. */
  List<String> findCandidates(ClusterView view, ShardConfiguration shard, Location site) {
    return findCandidates(
        view, shard, site, store -> health.getCondition(store) != NodeCondition.FAILED);
  }

  /** Returns the candidates among the stores that satisfy {@code canLead}, whatever their fault. */
  List<String> findCandidates(
      ClusterView view, ShardConfiguration shard, Location site, Predicate<String> canLead) {
    List<String> hosts = findLiveHosts(shard);
    Map<Member, Long> lastTermsByProcess = new LinkedHashMap<>();
    for (String host : hosts) {
      lastTermsByProcess.put(getProcess(host), getReplica(host, shard).getLast().getTerm());
    }
    if (SealQuorum.evaluate(shard, lastTermsByProcess, topology) == SealQuorum.INSUFFICIENT
        || !hasSecondLocation(view, hosts, site)) {
      return List.of();
    }
    Comparator<String> order = Comparator.comparing(node -> getStanding(node, shard));
    if (shard.getAdoptSurvivors()) {
      // A longer log can give an absent site more of the entries that it lacks.
      order =
          Comparator.comparing(
                  (String node) -> getReplica(node, shard).getLast(), LogPositions.ORDER.reversed())
              .thenComparingLong(node -> getReplica(node, shard).getStartIndex());
    }
    boolean hasOtherSite = isOtherSiteLiveOrRetired(view, hosts, site);
    hosts.removeIf(node ->
        topology.getNode(node).location() != site
            || (!hasOtherSite && survivors.needsOtherSite(node, shard))
            || !canLead.test(node)
            || getReplica(node, shard).getNeedsSnapshot()
            || getStanding(node, shard) == Standing.INELIGIBLE);
    hosts.sort(order);
    return hosts;
  }

  /**
   * Returns the index from which a store of the active site could copy the standby's entries of
   * {@code shard}. It is 0 unless the standby has a candidate and the active site has none.
   */
  long findRequiredSnapshotIndex(ClusterView view, ShardConfiguration shard) {
    Location site = Location.parseLabel(view.getActiveSite());
    if (!findCandidates(view, shard, site, health::isRunning).isEmpty()) {
      return 0;
    }
    return findCandidates(view, shard, site.getOtherSite(), health::isRunning).stream()
        .filter(store -> getStanding(store, shard) != Standing.CAN_COPY_ENTRIES)
        .mapToLong(store -> Math.max(1, getReplica(store, shard).getStartIndex()))
        .min()
        .orElse(0);
  }

  /** Explains why no site can lead every shard of {@code view}, if some adopt the survivors. */
  Optional<String> findAdoptionObstacle(ClusterView view) {
    if (view.getShardsList().stream().noneMatch(ShardConfiguration::getAdoptSurvivors)) {
      return Optional.empty();
    }
    List<String> obstacles = new ArrayList<>();
    for (Location site : List.of(Location.A, Location.B)) {
      Optional<String> obstacle = findSiteObstacle(view, site);
      if (obstacle.isEmpty()) {
        return obstacle;
      }
      obstacles.add("Site " + site.getLabel() + ": " + obstacle.get());
    }
    return Optional.of("no site can adopt the surviving logs. " + String.join(". ", obstacles));
  }

  /** Returns the incarnation that {@code node} last reported. */
  Member getProcess(String node) {
    return health.getNode(node).getReport().getStore().getMember();
  }

  boolean isContinuousMember(String node, ShardConfiguration shard) {
    return shard.getInSyncList().contains(getProcess(node));
  }

  /** Returns whether a member outside {@code site} has not restarted since it joined its set. */
  boolean hasContinuousMemberOutside(ClusterView view, Location site) {
    return view.getShardsList().stream()
        .flatMap(shard -> shard.getInSyncList().stream())
        .anyMatch(member ->
            topology.getNode(member.getNode()).location() != site
                && member.equals(getProcess(member.getNode())));
  }

  /** Returns whether the log replicas stand in for {@code site} in every shard (R4). */
  boolean isSiteAbsent(ClusterView view, Location site) {
    return view.getShardsList().stream()
        .allMatch(shard ->
            shard.hasBase()
                && shard.getInSyncList().stream()
                    .noneMatch(member -> topology.getNode(member.getNode()).location() == site));
  }

  boolean hasLiveLogReplica() {
    for (Topology.Node node : topology.getNodes(Role.LOG_REPLICA)) {
      if (health.getProcessCondition(node.name()) != NodeCondition.FAILED) {
        return true;
      }
    }
    return false;
  }

  private Optional<String> findSiteObstacle(ClusterView view, Location site) {
    if (view.getRetiredSite().equals(site.getLabel())
        && !view.getActiveSite().equals(site.getLabel())) {
      return Optional.of("it is retired");
    }
    return view.getShardsList().stream()
        .filter(shard -> findCandidates(view, shard, site).isEmpty())
        .findFirst()
        .map(shard -> describeMissingCandidate(view, shard, site));
  }

  private String describeMissingCandidate(
      ClusterView view, ShardConfiguration shard, Location site) {
    List<String> hosts = findLiveHosts(shard);
    List<String> stores =
        hosts.stream()
            .filter(node -> topology.getNode(node).location() == site)
            .filter(node -> getReplica(node, shard).getLast().getIndex() > 0)
            .toList();
    if (!stores.isEmpty() && !hasSecondLocation(view, hosts, site)) {
      return "shard " + shard.getShard() + " has no second location";
    }
    if (!isOtherSiteLiveOrRetired(view, hosts, site)
        && stores.stream().anyMatch(store -> survivors.needsOtherSite(store, shard))) {
      return ("the journal of shard %d was rebuilt, so the log replicas cannot hold its latest"
              + " entries. Start a store of site %2$s or, if that site is destroyed, run 'lantern"
              + " cluster retire-site %2$s'")
          .formatted(shard.getShard(), site.getOtherSite().getLabel());
    }
    boolean isTargetUnreachable =
        shard.getAdoptSurvivors()
            && !stores.isEmpty()
            && stores.stream().noneMatch(store -> survivors.canReachTarget(store, shard));
    return isTargetUnreachable
        ? survivors.describeTarget(shard)
        : "no working store has the data to lead shard " + shard.getShard();
  }

  private List<String> findLiveHosts(ShardConfiguration shard) {
    List<String> hosts = new ArrayList<>();
    for (String replica : shard.getReplicasList()) {
      addLiveHost(hosts, replica);
    }
    for (Member member : shard.getInSyncList()) {
      addLiveHost(hosts, member.getNode());
    }
    if (shard.hasBase() || shard.getAdoptSurvivors()) {
      // A store that was being replaced can have been its site's last member.
      for (Topology.Node store : topology.getNodes(Role.STORE)) {
        ReplicaReport replica = getReplica(store.name(), shard);
        if (shard.getAdoptSurvivors() ? replica.getLast().getIndex() > 0 : replica.getHoldsBase()) {
          addLiveHost(hosts, store.name());
        }
      }
    }
    return hosts;
  }

  private void addLiveHost(List<String> hosts, String node) {
    if (!hosts.contains(node) && health.getProcessCondition(node) != NodeCondition.FAILED) {
      hosts.add(node);
    }
  }

  private boolean hasSecondLocation(ClusterView view, List<String> hosts, Location site) {
    return hasLiveLogReplica() || isOtherSiteLiveOrRetired(view, hosts, site);
  }

  private boolean isOtherSiteLiveOrRetired(ClusterView view, List<String> hosts, Location site) {
    return view.getRetiredSite().equals(site.getOtherSite().getLabel())
        || hosts.stream()
            .anyMatch(node -> topology.getNode(node).location() == site.getOtherSite());
  }

  private Standing getStanding(String node, ShardConfiguration shard) {
    if (shard.getAdoptSurvivors() && shard.getInSyncCount() > 0) {
      return survivors.canReachTarget(node, shard)
          ? Standing.CAN_COPY_ENTRIES
          : Standing.INELIGIBLE;
    }
    if (shard.getInSyncCount() == 0 || isContinuousMember(node, shard)) {
      return Standing.CONTINUOUS_MEMBER;
    }
    ReplicaReport replica = getReplica(node, shard);
    if (shard.getInSyncList().stream()
        .anyMatch(m -> m.getNode().equals(node) && hasDisk(m, shard))) {
      return Standing.RESTARTED_MEMBER;
    }
    boolean canCopyEntries =
        (shard.hasBase() && replica.getHoldsBase())
            || shard.getInSyncList().stream().anyMatch(m -> overlapsJournal(replica, m, shard));
    return canCopyEntries ? Standing.CAN_COPY_ENTRIES : Standing.INELIGIBLE;
  }

  /** Returns whether the member's node still has the disk with which it joined the set. */
  private boolean hasDisk(Member member, ShardConfiguration shard) {
    return getProcess(member.getNode()).getDiskId() == member.getDiskId()
        && getReplica(member.getNode(), shard).getLast().getTerm() >= shard.getInstalledTerm();
  }

  private boolean overlapsJournal(ReplicaReport replica, Member member, ShardConfiguration shard) {
    return health.getProcessCondition(member.getNode()) != NodeCondition.FAILED
        && hasDisk(member, shard)
        && getReplica(member.getNode(), shard).getStartIndex() <= replica.getCommitIndex();
  }

  private ReplicaReport getReplica(String node, ShardConfiguration shard) {
    return health.getNode(node).getReplica(shard.getShard());
  }
}
