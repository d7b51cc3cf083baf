package dev.lantern.common.config;

import static dev.lantern.common.config.ConfigurationChecks.require;
import static dev.lantern.common.config.ConfigurationChecks.requirePresent;
import static dev.lantern.common.config.ConfigurationChecks.requireRange;
import static dev.lantern.common.config.ConfigurationChecks.requireUnique;

import dev.lantern.common.OperationException;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The content of the one file that describes a cluster to all its nodes and operator commands.
 *
 * @param sandbox enables test cards and tokens; never true in production
 * @param paymentShardCount fixed when the cluster is initialized
 * @param sites the addresses at which merchants bypass the edges; empty if they do not
 */
public record ClusterConfiguration(
    boolean sandbox,
    Path secretsDirectory,
    int paymentShardCount,
    int replicasPerSite,
    Map<Location, SiteConfiguration> sites,
    List<NodeConfiguration> nodes,
    List<AcquirerProfile> acquirers,
    @Nullable ColdStorageSettings coldStorage,
    @Nullable ErasureSettings erasure) {
  public static final int DEFAULT_PAYMENT_SHARD_COUNT = 12;
  public static final int MAX_PAYMENT_SHARD_COUNT = 255;

  private static final int WITNESS_COUNT = 3;

  public ClusterConfiguration {
    requirePresent("secrets_directory", secretsDirectory);
    requireRange("payment_shard_count", paymentShardCount, 1, MAX_PAYMENT_SHARD_COUNT);
    requireRange("replicas_per_site", replicasPerSite, 1, 3);

    requirePresent("nodes", nodes);
    requirePresent("acquirers", acquirers);
    requireUnique("nodes: name", nodes.stream().map(NodeConfiguration::name).toList());
    requireUnique(
        "nodes: peer address", nodes.stream().map(node -> node.peer().advertised()).toList());
    requireUnique("acquirers: name", acquirers.stream().map(AcquirerProfile::name).toList());
    sites = sites == null || sites.isEmpty() ? Map.of() : new EnumMap<>(sites);
    boolean hasEdges = nodes.stream().anyMatch(node -> node.role() == Role.EDGE);
    for (Location site : List.of(Location.A, Location.B)) {
      require(
          sites.containsKey(site) || (hasEdges && sites.isEmpty()),
          "sites." + site.getLabel() + " is required, unless there are edges and no sites");
      requireNodes(nodes, Role.GATEWAY, site, 1);
      requireNodes(nodes, Role.STORE, site, replicasPerSite);
      requireWitnessMinority(nodes, site);
    }
    requireNodes(nodes, Role.LOG_REPLICA, Location.THIRD, 1);
    if (nodes.stream().anyMatch(node -> node.role() == Role.RELAY)) {
      for (AcquirerProfile acquirer : acquirers) {
        require(
            acquirer.connection().endpoints().containsKey(Location.THIRD),
            "acquirer "
                + acquirer.name()
                + " needs connection.endpoints.third, because nodes include a relay");
      }
    }
    long witnessCount = nodes.stream().filter(node -> node.role() == Role.WITNESS).count();
    require(
        witnessCount == WITNESS_COUNT,
        "nodes must include exactly " + WITNESS_COUNT + " witnesses, got " + witnessCount);
    nodes = List.copyOf(nodes);
    acquirers = List.copyOf(acquirers);
    if (coldStorage != null && !sandbox) {
      coldStorage.requireTls();
    }
    if (erasure != null && !sandbox) {
      erasure.requireLiveMinimums();
    }
  }

  public ColdStorageSettings getColdStorage() {
    return Objects.requireNonNullElse(coldStorage, ColdStorageSettings.DEFAULT);
  }

  public ErasureSettings getErasure() {
    return Objects.requireNonNullElse(erasure, ErasureSettings.DEFAULT);
  }

  public Optional<NodeConfiguration> findNode(String name) {
    return nodes.stream().filter(node -> node.name().equals(name)).findFirst();
  }

  /** Returns the node called {@code name}, which must exist. */
  public NodeConfiguration getNode(String name) {
    return findNode(name)
        .orElseThrow(() ->
            new OperationException(
                "Node '"
                    + name
                    + "' is not in the configuration; its nodes are "
                    + nodes.stream().map(NodeConfiguration::name).toList()));
  }

  public List<NodeConfiguration> getNodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public SiteConfiguration getSite(Location site) {
    return Objects.requireNonNull(sites.get(site));
  }

  public ClusterConfiguration withNodes(List<NodeConfiguration> newNodes) {
    return new ClusterConfiguration(
        sandbox,
        secretsDirectory,
        paymentShardCount,
        replicasPerSite,
        sites,
        newNodes,
        acquirers,
        coldStorage,
        erasure);
  }

  public ClusterConfiguration withColdStorage(ColdStorageSettings settings) {
    return new ClusterConfiguration(
        sandbox,
        secretsDirectory,
        paymentShardCount,
        replicasPerSite,
        sites,
        nodes,
        acquirers,
        settings,
        erasure);
  }

  public Topology toTopology() {
    return new Topology(
        nodes.stream().map(NodeConfiguration::toTopologyNode).toList(), paymentShardCount);
  }

  private static void requireWitnessMinority(List<NodeConfiguration> nodes, Location site) {
    List<String> witnesses =
        nodes.stream()
            .filter(node -> node.role() == Role.WITNESS && node.location() == site)
            .map(NodeConfiguration::name)
            .toList();
    require(
        witnesses.size() <= 1,
        ("nodes must include at most one witness with location %s, got %s: a site with a majority of"
                + " the witnesses would keep approving when it is cut off, and the other site could"
                + " not take over from it")
            .formatted(site.getLabel(), witnesses));
  }

  private static void requireNodes(
      List<NodeConfiguration> nodes, Role role, Location location, int minimumCount) {
    long count =
        nodes.stream().filter(node -> node.role() == role && node.location() == location).count();
    require(
        count >= minimumCount,
        "nodes must include at least %d with role %s and location %s, got %d"
            .formatted(minimumCount, role.getLabel(), location.getLabel(), count));
  }
}
