package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.SettingsRules;
import dev.lantern.replication.proto.AcquirerIdentity;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.proto.ClusterAcquirer;
import dev.lantern.replication.proto.ClusterAcquirer.State;
import dev.lantern.replication.proto.ClusterSettings;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One decision on which acquirers every gateway and store must have. An acquirer counts only once
 * all running ones have it, so it can be added node by node.
 */
final class AcquirerPolicy {
  private final List<NodeSettings> nodes;
  private final Set<String> ledgerAcquirers = new TreeSet<>();
  private final List<AcquirerUsage> usages = new ArrayList<>();
  private final boolean hasGateway;
  private final boolean isEveryStoreRunning;
  private boolean isEveryShardExamined = true;

  AcquirerPolicy(
      Topology topology, List<ShardConfiguration> shards, List<SettingsPolicy.Voter> voters) {
    this.isEveryStoreRunning =
        voters.stream()
            .map(SettingsPolicy.Voter::node)
            .toList()
            .containsAll(topology.getNodes(Role.STORE));
    this.nodes =
        voters.stream()
            .filter(voter -> voter.node().role() != Role.LOG_REPLICA)
            .map(SettingsPolicy.Voter::settings)
            .toList();
    this.hasGateway = voters.stream().anyMatch(voter -> voter.node().role() == Role.GATEWAY);
    for (ShardConfiguration shard : shards.subList(Topology.SYSTEM_SHARD + 1, shards.size())) {
      Optional<AcquirerUsage> usage =
          voters.stream()
              .filter(voter -> voter.node().name().equals(shard.getLeader().getNode()))
              .findFirst()
              .map(leader -> leader.settings().getUsageByShardMap().get(shard.getShard()));
      usage.ifPresent(found -> ledgerAcquirers.addAll(found.getAcquirersList()));
      usage.ifPresent(usages::add);
      isEveryShardExamined &= usage.isPresent();
    }
  }

  void updateAcquirers(ClusterSettings.Builder settings) {
    Map<String, ClusterAcquirer> entriesByName = new TreeMap<>();
    settings.getAcquirersList().forEach(it -> entriesByName.put(it.getIdentity().getName(), it));
    entriesByName.replaceAll((_, entry) -> updateEntry(entry));
    Set<String> newNames = new TreeSet<>(ledgerAcquirers);
    nodes.forEach(node -> node.getAcquirersList().forEach(it -> newNames.add(it.getName())));
    newNames.removeAll(entriesByName.keySet());
    for (String name : newNames) {
      // A store that is down may have it, as when a site fails while the acquirer is being added.
      if (isEveryStoreRunning && isUnconfigured(name)) {
        AcquirerIdentity nameOnly = AcquirerIdentity.newBuilder().setName(name).build();
        entriesByName.put(name, createEntry(nameOnly, State.IN_USE));
      }
    }
    ClusterSettings known =
        settings.clearAcquirers().addAllAcquirers(entriesByName.values()).build();
    // A name from a refused file would become required, and the repaired file be refused for ever.
    if (nodes.stream()
        .allMatch(node -> SettingsRules.findAcquirerConflict(node, known).isEmpty())) {
      for (String name : newNames) {
        findCommonIdentity(name)
            .ifPresent(identity -> entriesByName.put(name, createEntry(identity, State.IN_USE)));
      }
      settings.clearAcquirers().addAllAcquirers(entriesByName.values());
    }
    for (ClusterAcquirer.Builder entry : settings.getAcquirersBuilderList()) {
      entry.setIsUnconfigured(isUnconfigured(entry.getIdentity().getName()));
    }
  }

  private ClusterAcquirer updateEntry(ClusterAcquirer entry) {
    AcquirerIdentity identity = entry.getIdentity();
    Optional<AcquirerIdentity> common = findCommonIdentity(identity.getName());
    if (entry.getState() == State.RETIRED) {
      return common
          .map(it -> createEntry(it, isUsed(it) ? State.IN_USE : State.IDLE))
          .orElse(entry);
    }
    boolean isOnEveryNode = nodes.stream().allMatch(it -> SettingsRules.hasAcquirer(it, identity));
    State state = entry.getState();
    if (isUsed(identity)) {
      state = State.IN_USE;
    } else if (isEveryShardExamined) {
      state = isOnEveryNode || !isFenced(identity.getName()) ? State.IDLE : State.RETIRED;
    }
    return createEntry(isOnEveryNode ? common.orElse(identity) : identity, state).toBuilder()
        .setIsRetiring(state == State.IDLE && !isOnEveryNode)
        .build();
  }

  /**
   * A leader admits refunds after its usage report, until it sees that the acquirer is retiring.
   */
  private boolean isFenced(String name) {
    return usages.stream().allMatch(it -> it.getFencedAcquirersList().contains(name));
  }

  private boolean isUnconfigured(String name) {
    return nodes.stream().allMatch(node -> SettingsRules.findAcquirer(node, name).isEmpty());
  }

  private boolean isUsed(AcquirerIdentity identity) {
    return ledgerAcquirers.contains(identity.getName())
        || nodes.stream()
            .filter(node -> node.getRoutedAcquirersList().contains(identity.getName()))
            .anyMatch(node -> SettingsRules.hasAcquirer(node, identity));
  }

  /** The first few nodes of a cluster that is starting do not speak for it. */
  private Optional<AcquirerIdentity> findCommonIdentity(String name) {
    List<Optional<AcquirerIdentity>> identities =
        nodes.stream().map(node -> SettingsRules.findAcquirer(node, name)).distinct().toList();
    return hasGateway && isEveryShardExamined && identities.size() == 1
        ? identities.getFirst()
        : Optional.empty();
  }

  private static ClusterAcquirer createEntry(AcquirerIdentity identity, State state) {
    return ClusterAcquirer.newBuilder().setIdentity(identity).setState(state).build();
  }
}
