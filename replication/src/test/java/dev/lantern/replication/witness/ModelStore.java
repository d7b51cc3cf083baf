package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.cluster.StoreWitnessClient;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.proto.ClusterRecord;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ReplicaRole;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.StoreReport;
import dev.lantern.testkit.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * A store or log replica that has no journal. As a leader it looks up directly which nodes it
 * reaches, and proposes the in-sync set that a real leader would.
 */
final class ModelStore {
  private static final long TICK_MILLIS = 120;
  private static final long JOURNAL_START_INDEX = 100;

  /** What survives a restart: the term of each shard's last entry. */
  record Disk(long id, Map<Integer, Long> lastTermsByShard) {}

  final SimulatedProcess process;
  final Member member;
  int diskStallMillis;

  /** Only reported: the writes of such a disk complete. */
  int persistentStallMillis;

  boolean failsElections;

  /** While set, a leader installs its term, but does not serve. */
  boolean isReplaying;

  /** While set, no election ends, and only this shard's candidate receives entries. */
  OptionalInt copiedShard = OptionalInt.empty();

  private final WitnessCluster cluster;
  private final Disk disk;
  private final StoreWitnessClient client;
  private final Map<Integer, Long> stallMillisByShard = new HashMap<>();
  private long reportCount;
  private ClusterView view = ClusterView.getDefaultInstance();

  ModelStore(WitnessCluster cluster, String node, SimulatedProcess process, Disk disk) {
    this.cluster = cluster;
    this.process = process;
    this.disk = disk;
    this.member =
        Member.newBuilder()
            .setNode(node)
            .setIncarnation(process.getRandom().nextLong())
            .setDiskId(disk.id())
            .build();
    this.client =
        new StoreWitnessClient(
            process, process.getNetwork(0), cluster.topology, this::createReport, this::updateView);
    client.setSettingsSource(this::getSettings);
    process.schedulePeriodically(
        TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS),
        () -> view.getShardsList().stream().filter(this::isAppointed).forEach(this::leadShard));
  }

  private void updateView(ClusterView next) {
    cluster.checker.recordView(next);
    view = next;
    cluster.clusterId = Math.max(cluster.clusterId, next.getClusterId());
    stallMillisByShard.keySet().removeIf(shard -> !isAppointed(next.getShards(shard)));
  }

  private NodeSettings getSettings() {
    NodeSettings settings = cluster.settingsByNode.get(member.getNode());
    if (settings == null) {
      return NodeSettings.getDefaultInstance();
    }
    NodeSettings.Builder builder = settings.toBuilder();
    AcquirerUsage.Builder usage = cluster.acquirerUsage.toBuilder();
    view.getSettings().getAcquirersList().stream()
        .filter(entry -> entry.getIsRetiring() && !cluster.hasUncommittedRefund)
        .forEach(entry -> usage.addFencedAcquirers(entry.getIdentity().getName()));
    view.getShardsList().stream()
        .filter(this::isAppointed)
        .forEach(shard -> builder.putUsageByShard(shard.getShard(), usage.build()));
    return builder.build();
  }

  private boolean isAppointed(ShardConfiguration shard) {
    return shard.getLeader().equals(member);
  }

  private void leadShard(ShardConfiguration shard) {
    stallMillisByShard.merge(shard.getShard(), TICK_MILLIS, Long::sum);
    Location otherSite = getLocation(member.getNode()).getOtherSite();
    List<ModelStore> members = new ArrayList<>(findReachable(shard.getReplicasList()));
    if (!members.contains(this)) {
      members.add(this);
    }
    MembershipChange.Builder change =
        MembershipChange.newBuilder()
            .setShard(shard.getShard())
            .setExpectedTerm(shard.getTerm())
            .setExpectedVersion(shard.getVersion());
    boolean isOtherSiteAbsent =
        members.stream().noneMatch(store -> getLocation(store.member.getNode()) == otherSite);
    if (!view.getRetiredSite().equals(otherSite.getLabel())
        && (isOtherSiteAbsent || ClusterFormat.hasFormat4(view))) {
      List<ModelStore> logReplicas =
          findReachable(
              cluster.topology.getNodes(Role.LOG_REPLICA).stream()
                  .map(Topology.Node::name)
                  .toList());
      if (!logReplicas.isEmpty()) {
        members.addAll(logReplicas);
        change.setBase(LogPosition.newBuilder().setIndex(JOURNAL_START_INDEX).setTerm(1));
      } else if (isOtherSiteAbsent) {
        return;
      }
    }
    boolean isCopying = copiedShard.isPresent() && shard.getInstalledTerm() < shard.getTerm();
    if (failsElections || isCopying || diskStallMillis > 0) {
      return;
    }
    members.forEach(store -> store.disk.lastTermsByShard().put(shard.getShard(), shard.getTerm()));
    members.forEach(store -> change.addInSync(store.member));
    if (shard.getInstalledTerm() == shard.getTerm()
        && Set.copyOf(change.getInSyncList()).equals(Set.copyOf(shard.getInSyncList()))) {
      stallMillisByShard.remove(shard.getShard());
    } else {
      client.submitChange(change.build());
    }
  }

  private List<ModelStore> findReachable(List<String> nodes) {
    return nodes.stream()
        .filter(node -> cluster.isRunning(node) && cluster.areConnected(member.getNode(), node))
        .map(cluster::getStore)
        .filter(store -> store.diskStallMillis == 0)
        .toList();
  }

  private StoreReport createReport() {
    StoreReport.Builder report =
        StoreReport.newBuilder()
            .setMember(member)
            .setDiskStallMillis(Math.max(diskStallMillis, persistentStallMillis))
            .setPersistentStallMillis(persistentStallMillis)
            .setCluster(ClusterRecord.newBuilder().setClusterId(cluster.clusterId));
    for (ShardConfiguration shard : view.getShardsList()) {
      long lastTerm = disk.lastTermsByShard().getOrDefault(shard.getShard(), 0L);
      long index = lastTerm == 0 ? 0 : JOURNAL_START_INDEX;
      long copiedCount = copiedShard.equals(OptionalInt.of(shard.getShard())) ? ++reportCount : 0;
      if (lastTerm > 0 || isAppointed(shard)) {
        report.addReplicas(
            ReplicaReport.newBuilder()
                .setShard(shard.getShard())
                .setTerm(shard.getTerm())
                .setRole(getRole(shard))
                .setStartIndex(index)
                .setCommitIndex(index)
                .setLast(LogPosition.newBuilder().setIndex(index + copiedCount).setTerm(lastTerm))
                .setHoldsBase(shard.hasBase() && lastTerm > 0)
                .setStallMillis(stallMillisByShard.getOrDefault(shard.getShard(), 0L).intValue()));
      }
    }
    return report.build();
  }

  private ReplicaRole getRole(ShardConfiguration shard) {
    if (!isAppointed(shard)) {
      return ReplicaRole.REPLICA_ROLE_FOLLOWER;
    }
    if (failsElections) {
      return ReplicaRole.REPLICA_ROLE_FAILED_CANDIDATE;
    }
    return shard.getInstalledTerm() == shard.getTerm() && !isReplaying
        ? ReplicaRole.REPLICA_ROLE_LEADER
        : ReplicaRole.REPLICA_ROLE_CANDIDATE;
  }

  private Location getLocation(String node) {
    return cluster.topology.getNode(node).location();
  }
}
