package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.shard.SealQuorum;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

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

  private static final Comparator<LogPosition> LOG_ORDER =
      Comparator.comparingLong(LogPosition::getTerm).thenComparingLong(LogPosition::getIndex);

  private final Topology topology;
  private final ClusterHealth health;

  CandidateSelector(Topology topology, ClusterHealth health) {
    this.topology = topology;
    this.health = health;
  }

  /** Returns the stores of {@code site} that could lead {@code shard}, best first. */
  List<String> findCandidates(ClusterView view, ShardConfiguration shard, Location site) {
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
      order =
          Comparator.comparing(
              (String node) -> getReplica(node, shard).getLast(), LOG_ORDER.reversed());
    }
    hosts.removeIf(node ->
        topology.getNode(node).location() != site
            || health.getCondition(node) == NodeCondition.FAILED
            || getReplica(node, shard).getNeedsSnapshot()
            || getStanding(node, shard) == Standing.INELIGIBLE);
    hosts.sort(order);
    return hosts;
  }

  /** Returns the incarnation that {@code node} last reported. */
  Member getProcess(String node) {
    return health.getNode(node).getReport().getStore().getMember();
  }

  boolean isContinuousMember(String node, ShardConfiguration shard) {
    return shard.getInSyncList().contains(getProcess(node));
  }

  boolean hasLiveLogReplica() {
    for (Topology.Node node : topology.getNodes(Role.LOG_REPLICA)) {
      if (health.getProcessCondition(node.name()) != NodeCondition.FAILED) {
        return true;
      }
    }
    return false;
  }

  private List<String> findLiveHosts(ShardConfiguration shard) {
    List<String> hosts = new ArrayList<>();
    for (String replica : shard.getReplicasList()) {
      addLiveHost(hosts, replica);
    }
    for (Member member : shard.getInSyncList()) {
      addLiveHost(hosts, member.getNode());
    }
    if (shard.hasBase()) {
      // A store that was being replaced can have been the absent site's last member.
      topology.getNodes(Role.STORE).stream()
          .filter(store -> getReplica(store.name(), shard).getHoldsBase())
          .forEach(store -> addLiveHost(hosts, store.name()));
    }
    return hosts;
  }

  private void addLiveHost(List<String> hosts, String node) {
    if (!hosts.contains(node) && health.getProcessCondition(node) != NodeCondition.FAILED) {
      hosts.add(node);
    }
  }

  private boolean hasSecondLocation(ClusterView view, List<String> hosts, Location site) {
    return view.getRetiredSite().equals(site.getOtherSite().getLabel())
        || hasLiveLogReplica()
        || hosts.stream().anyMatch(node -> topology.getNode(node).location() != site);
  }

  private Standing getStanding(String node, ShardConfiguration shard) {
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
            || (shard.getAdoptSurvivors() && replica.getLast().getIndex() > 0)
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
