package dev.lantern.common.runtime;

import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes and shard count of a cluster. Readable from any thread. */
public final class Topology {
  /** The shard of merchants, API keys and webhook endpoints. Payment shards are numbered from 1. */
  public static final int SYSTEM_SHARD = 0;

  /** A node that runs a control loop and {@code workerCount} worker loops. */
  public record Node(String name, Role role, Location location, int workerCount) {}

  /** The listed nodes, indexed for the periodic tasks that read them. */
  private record Listing(
      List<Node> nodes,
      Map<Role, List<Node>> nodesByRole,
      Map<Location, Map<Role, List<Node>>> nodesByLocation) {
    static Listing create(List<Node> nodes) {
      Map<Location, Map<Role, List<Node>>> nodesByLocation = new EnumMap<>(Location.class);
      for (Location location : Location.values()) {
        nodesByLocation.put(
            location, groupByRole(nodes.stream().filter(node -> node.location() == location)));
      }
      return new Listing(nodes, groupByRole(nodes.stream()), nodesByLocation);
    }

    private static Map<Role, List<Node>> groupByRole(Stream<Node> nodes) {
      return nodes.collect(
          Collectors.groupingBy(
              Node::role, () -> new EnumMap<>(Role.class), Collectors.toUnmodifiableList()));
    }
  }

  private final int paymentShardCount;
  private volatile Map<String, Node> nodesByName = Map.of();
  private volatile Set<String> removedNames = Set.of();
  private volatile List<String> witnessNames;
  private volatile Listing listing = Listing.create(List.of());

  public Topology(List<Node> nodes, int paymentShardCount) {
    this.paymentShardCount = paymentShardCount;
    this.witnessNames = listWitnessNames(nodes);
    addNodes(nodes);
  }

  /** Adds the nodes that are not yet known, so that a cluster can grow without a restart. */
  public synchronized void addNodes(List<Node> nodes) {
    Map<String, Node> merged = new LinkedHashMap<>(nodesByName);
    nodes.forEach(node -> merged.putIfAbsent(node.name(), node));
    nodesByName = merged;
    listing = Listing.create(List.copyOf(merged.values()));
  }

  /**
   * Adopts the nodes of a configuration file. A node that {@code nodes} lacks can still be looked
   * up by name, and stays listed until {@link #unlistRemovedNodes}.
   */
  public synchronized void updateNodes(List<Node> nodes) {
    Set<String> names = nodes.stream().map(Node::name).collect(Collectors.toSet());
    if (!getNodes().stream().map(Node::name).toList().containsAll(names)) {
      addNodes(nodes);
    }
    removedNames =
        nodesByName.keySet().stream()
            .filter(name -> !names.contains(name))
            .collect(Collectors.toUnmodifiableSet());
    witnessNames = listWitnessNames(nodes);
  }

  /** Leaves out of every list the nodes that the configuration lacks, unless they are in use. */
  public synchronized void unlistRemovedNodes(Predicate<String> isInUse) {
    if (!removedNames.isEmpty()) {
      listing =
          Listing.create(
              nodesByName.values().stream()
                  .filter(node -> !removedNames.contains(node.name()) || isInUse.test(node.name()))
                  .toList());
    }
  }

  public int getPaymentShardCount() {
    return paymentShardCount;
  }

  public Optional<Node> findNode(String name) {
    return Optional.ofNullable(nodesByName.get(name));
  }

  /** Returns the node called {@code name}, which must exist. */
  public Node getNode(String name) {
    Node node = nodesByName.get(name);
    if (node == null) {
      throw new IllegalArgumentException("node=" + name + " is not in the cluster configuration");
    }
    return node;
  }

  public List<Node> getNodes() {
    return listing.nodes();
  }

  public List<Node> getNodes(Role role) {
    return listing.nodesByRole().getOrDefault(role, List.of());
  }

  public List<Node> getNodes(Role role, Location location) {
    return listing.nodesByLocation().getOrDefault(location, Map.of()).getOrDefault(role, List.of());
  }

  /** Returns the witnesses of the newest configuration. One that was replaced counts no more. */
  public List<String> getWitnessNames() {
    return witnessNames;
  }

  /** Returns the worker loop that owns {@code shard} on a store or log replica. */
  public Address getShardAddress(String node, int shard) {
    return new Address(node, 1 + shard % getNode(node).workerCount());
  }

  private static List<String> listWitnessNames(List<Node> nodes) {
    return nodes.stream().filter(node -> node.role() == Role.WITNESS).map(Node::name).toList();
  }
}
