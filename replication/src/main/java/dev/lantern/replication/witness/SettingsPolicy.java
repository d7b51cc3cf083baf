package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterSettings;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.WitnessState;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives the cluster's settings from those of the running nodes. A value follows the majority
 * until stored data can depend on it, and is permanent from then on, so that a wrong file that is
 * rolled out stops the first node and never becomes the cluster's.
 */
final class SettingsPolicy {
  /** Without a majority of the configured nodes, the time that the others get to start. */
  private static final long START_GRACE_MILLIS = 5_000;

  /** One running node. It is starting for {@link #START_GRACE_MILLIS} after its first report. */
  record Voter(Topology.Node node, NodeSettings settings, boolean isStarting, boolean hasServed) {}

  /** Everything that the next settings depend on. */
  private record Inputs(
      ClusterSettings settings,
      String activeSite,
      List<ShardConfiguration> shards,
      List<Topology.Node> nodes,
      List<Voter> voters) {}

  private final Topology topology;
  private final ClusterHealth health;
  private @Nullable Inputs lastInputs;
  private ClusterSettings lastSettings = ClusterSettings.getDefaultInstance();

  SettingsPolicy(Topology topology, ClusterHealth health) {
    this.topology = topology;
    this.health = health;
  }

  /** Adopts a new {@code replicas_per_site} once every store in service runs with it. */
  void updateReplicaCount(WitnessState.Builder next) {
    List<Integer> counts =
        next.getStoresInServiceList().stream()
            .map(store -> health.getNode(store).findSettings())
            .map(settings -> settings.map(NodeSettings::getReplicasPerSite).orElse(0))
            .distinct()
            .toList();
    if (counts.size() == 1 && counts.getFirst() > 0) {
      next.setReplicasPerSite(counts.getFirst());
    }
  }

  /** Publishes a retention only while every store has it, because an expiry cannot be undone. */
  void updateRetention(WitnessState.Builder next) {
    String retiredSite = next.getView().getRetiredSite();
    List<Long> retentionsSeconds =
        topology.getNodes(Role.STORE).stream()
            .filter(store -> next.getStoresInServiceList().contains(store.name()))
            .filter(store -> !store.location().getLabel().equals(retiredSite))
            .map(store -> health.getNode(store.name()).findSettings())
            .map(settings -> settings.map(NodeSettings::getRetentionSeconds).orElse(0L))
            .distinct()
            .toList();
    next.getViewBuilder()
        .setRetentionSeconds(retentionsSeconds.size() == 1 ? retentionsSeconds.getFirst() : 0);
  }

  /** Changes nothing while the settings of a running node are unknown, as for release 0.1.0. */
  void updateSettings(ClusterView.Builder next) {
    List<Voter> voters = new ArrayList<>();
    for (Topology.Node node : topology.getNodes()) {
      NodeHealth nodeHealth = health.getNode(node.name());
      if (node.role() != Role.EDGE
          && nodeHealth.getProcessCondition(health.getNowMillis()) != NodeCondition.FAILED) {
        Optional<NodeSettings> settings = nodeHealth.findSettings();
        NodeReport report = nodeHealth.getReport();
        if (settings.isEmpty()) {
          return;
        }
        voters.add(
            new Voter(
                node,
                settings.get(),
                health.getNowMillis() - nodeHealth.getFailureMillis() < START_GRACE_MILLIS,
                report.getSettingsConflict().isEmpty()
                    && report.getGateway().getMerchantRequestCount() > 0));
      }
    }
    if (!voters.isEmpty()) {
      Inputs inputs =
          new Inputs(
              next.getSettings(),
              next.getActiveSite(),
              List.copyOf(next.getShardsList()),
              topology.getNodes(),
              voters);
      // The elections take time quadratic in the nodes, and their inputs rarely change.
      if (!inputs.equals(lastInputs)) {
        ClusterSettings elected = electSettings(inputs);
        lastSettings = elected.equals(inputs.settings()) ? inputs.settings() : elected;
      }
      lastInputs = inputs;
      next.setSettings(lastSettings);
    }
  }

  private ClusterSettings electSettings(Inputs inputs) {
    ClusterSettings.Builder settings = inputs.settings().toBuilder();
    restoreStoredValues(settings, inputs);
    updateGatewayValues(settings, inputs.voters(), inputs.activeSite());
    updateWorkerCounts(settings, inputs.voters(), inputs.activeSite());
    new AcquirerPolicy(topology, inputs.shards(), inputs.voters()).updateAcquirers(settings);
    return settings.build();
  }

  /** The values with which the data was written overrule what rebuilt witnesses have elected. */
  private static void restoreStoredValues(ClusterSettings.Builder settings, Inputs inputs) {
    String leader = inputs.shards().get(Topology.SYSTEM_SHARD).getLeader().getNode();
    inputs.voters().stream()
        .filter(voter -> voter.node().name().equals(leader) && !settings.getReplacesStoredValues())
        .flatMap(voter -> voter.settings().getStoredGatewayValuesMap().entrySet().stream())
        .forEach(stored -> {
          settings.putGatewayValues(stored.getKey(), stored.getValue());
          if (!settings.getPermanentNamesList().contains(stored.getKey())) {
            settings.addPermanentNames(stored.getKey());
          }
        });
  }

  private void updateGatewayValues(
      ClusterSettings.Builder settings, List<Voter> voters, String activeSite) {
    Electorate gateways = createElectorate(voters, role -> role == Role.GATEWAY, activeSite);
    TreeSet<String> names = new TreeSet<>();
    gateways
        .voters()
        .forEach(voter -> names.addAll(voter.settings().getGatewayValuesMap().keySet()));
    settings.getPermanentNamesList().forEach(names::remove);
    for (String name : names) {
      gateways
          .electValue(local -> Optional.ofNullable(local.getGatewayValuesMap().get(name)))
          .ifPresent(value -> settings.putGatewayValues(name, value));
      String value = settings.getGatewayValuesOrDefault(name, "");
      List<Voter> users =
          gateways.voters().stream()
              .filter(voter -> voter.settings().getActiveNamesList().contains(name))
              .filter(voter -> value.equals(voter.settings().getGatewayValuesMap().get(name)))
              .toList();
      if (gateways.isConfiguredMajority(users) || users.stream().anyMatch(Voter::hasServed)) {
        settings.addPermanentNames(name);
      }
    }
  }

  private void updateWorkerCounts(
      ClusterSettings.Builder settings, List<Voter> voters, String activeSite) {
    Electorate nodes =
        createElectorate(voters, role -> role != Role.WITNESS && role != Role.EDGE, activeSite);
    Map<String, Integer> counts = new TreeMap<>();
    for (Topology.Node node : topology.getNodes()) {
      String name = node.name();
      nodes
          .electValue(local -> Optional.ofNullable(local.getWorkerCountsMap().get(name)))
          .or(() -> Optional.ofNullable(settings.getWorkerCountsMap().get(name)))
          .ifPresent(count -> counts.put(name, count));
    }
    settings.clearWorkerCounts().putAllWorkerCounts(counts);
  }

  private Electorate createElectorate(
      List<Voter> voters, Predicate<Role> roles, String activeSite) {
    List<Voter> members = voters.stream().filter(voter -> roles.test(voter.node().role())).toList();
    return new Electorate(
        members,
        topology.getNodes().stream().filter(node -> roles.test(node.role())).count(),
        members.stream().noneMatch(Voter::isStarting),
        activeSite);
  }

  private record Electorate(
      List<Voter> voters, long configuredCount, boolean hasGraceEnded, String activeSite) {
    /**
     * Returns the value of more than half of the voters, or of half if they outnumber the rest in
     * the active site.
     */
    <T> Optional<T> electValue(Function<NodeSettings, Optional<T>> reader) {
      Map<Optional<T>, List<Voter>> votersByValue =
          voters.stream().collect(Collectors.groupingBy(voter -> reader.apply(voter.settings())));
      return votersByValue.entrySet().stream()
          .filter(entry -> isElected(entry.getValue()))
          .flatMap(entry -> entry.getKey().stream())
          .findAny();
    }

    boolean isConfiguredMajority(List<Voter> group) {
      return 2L * group.size() > configuredCount;
    }

    private boolean isElected(List<Voter> group) {
      boolean winsTie = 2 * countActive(group) > countActive(voters);
      boolean isMajority = 2 * group.size() + (winsTie ? 1 : 0) > voters.size();
      return isConfiguredMajority(group) || (hasGraceEnded && isMajority);
    }

    private long countActive(List<Voter> group) {
      return group.stream()
          .filter(it -> it.node().location().getLabel().equals(activeSite))
          .count();
    }
  }
}
