package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.lantern.common.config.WitnessLayout;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.gateway.EdgeReporter;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.proto.AcquirerUsage;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.OperatorCommand;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/**
 * Three real witnesses with model gateways and stores, on simulated time. Safety is checked after
 * every event. A prefix such as {@code a-} or {@code a-store} selects nodes by name.
 */
final class WitnessCluster {
  final SimulatedWorld world;
  final Topology topology;
  final SafetyChecker checker = new SafetyChecker();
  final List<String> events = new ArrayList<>();
  final List<BiPredicate<String, String>> cuts = new ArrayList<>();

  /** The nodes whose reports arrive as release 0.3.0 sends them. */
  final Set<String> oldReleaseNodes = new HashSet<>();

  /** What each node runs with. A node without an entry reports no settings. */
  final Map<String, NodeSettings> settingsByNode = new HashMap<>();

  /** What every shard leader reports. */
  AcquirerUsage acquirerUsage = AcquirerUsage.getDefaultInstance();

  /** Keeps the leaders from fencing a retiring acquirer. */
  boolean hasUncommittedRefund;

  /** The witnesses and gateways that have a configuration file of their own. */
  final Map<String, Topology> topologiesByNode = new HashMap<>();

  double lossProbability;
  double delayProbability;
  long sentByteCount;
  private final Map<String, WitnessNode> witnesses = new TreeMap<>();
  private final Map<String, ModelGateway> gateways = new TreeMap<>();
  private final Map<String, ModelStore> stores = new HashMap<>();
  private final Map<String, MemoryWitnessDisk> witnessDisks = new HashMap<>();
  private final Map<String, ModelStore.Disk> storeDisks = new HashMap<>();
  private final Map<String, Long> checkedRevisionsByWitness = new HashMap<>();
  private final Set<String> stoppedNodes = new HashSet<>();

  /** What every store has recorded. */
  long clusterId;

  /** Creates an initialized cluster in which no process runs. */
  WitnessCluster(long seed, int storesPerSite, int paymentShardCount) {
    this(seed, createTopology(storesPerSite, paymentShardCount));
  }

  WitnessCluster(long seed, Topology topology) {
    world = new SimulatedWorld(seed);
    world.setLinkModel(this::getDelaysNanos);
    this.topology = topology;
    getWitnessDisk("witness-1").setContent(InitialState.createContent(topology, 2));
  }

  /** Returns a default cluster that has been serving for a few seconds. */
  static WitnessCluster startCluster(long seed) {
    return startCluster(seed, 0);
  }

  static WitnessCluster startCluster(long seed, int edgeCount) {
    List<Topology.Node> nodes = new ArrayList<>(createTopology(3, 12).getNodes());
    addNodes(nodes, Role.EDGE, Location.THIRD, edgeCount);
    return startCluster(seed, new Topology(nodes, 12));
  }

  static WitnessCluster startCluster(long seed, Topology topology) {
    WitnessCluster cluster = new WitnessCluster(seed, topology);
    cluster.startNodes("");
    cluster.waitUntilServing("a", 3000);
    cluster.runFor(4000);
    return cluster;
  }

  static Topology createTopology(int storesPerSite, int paymentShardCount) {
    return createTopology(storesPerSite, paymentShardCount, WitnessLayout.THIRD);
  }

  /** Spread witnesses are {@code witness-1}, {@code a-witness-1} and {@code b-witness-1}. */
  static Topology createTopology(int storesPerSite, int paymentShardCount, WitnessLayout layout) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (Location site : List.of(Location.A, Location.B)) {
      addNodes(nodes, Role.GATEWAY, site, 2);
      addNodes(nodes, Role.STORE, site, storesPerSite);
    }
    for (Location location : Location.values()) {
      addNodes(
          nodes, Role.WITNESS, location, Collections.frequency(layout.getLocations(), location));
    }
    addNodes(nodes, Role.LOG_REPLICA, Location.THIRD, 2);
    return new Topology(nodes, paymentShardCount);
  }

  Topology getTopology(String node) {
    return topologiesByNode.getOrDefault(node, topology);
  }

  List<String> findNodes(String prefix) {
    return topology.getNodes().stream()
        .map(Topology.Node::name)
        .filter(n -> n.startsWith(prefix))
        .toList();
  }

  void startNodes(String prefix) {
    findNodes(prefix).forEach(this::startNode);
  }

  void killNodes(String prefix) {
    stoppedNodes.addAll(findNodes(prefix));
    findNodes(prefix).forEach(node -> getProcess(node).kill());
  }

  void wipeStores(String prefix) {
    storeDisks.keySet().removeAll(findNodes(prefix));
  }

  void pauseNodes(String prefix) {
    stoppedNodes.addAll(findNodes(prefix));
    findNodes(prefix).forEach(node -> getProcess(node).pause());
  }

  void resumeNodes(String prefix) {
    for (String node : findNodes(prefix)) {
      if (getProcess(node).isAlive()) {
        stoppedNodes.remove(node);
        getProcess(node).resume();
      }
    }
  }

  /** Stalls the nodes for {@code stallMillis} of each period, while {@code continues}. */
  void throttleNodes(
      String prefix, long stallMillis, long periodMillis, BooleanSupplier continues) {
    if (continues.getAsBoolean()) {
      pauseNodes(prefix);
      world.schedule(TimeUnit.MILLISECONDS.toNanos(stallMillis), () -> resumeNodes(prefix));
      world.schedule(
          TimeUnit.MILLISECONDS.toNanos(periodMillis),
          () -> throttleNodes(prefix, stallMillis, periodMillis, continues));
    }
  }

  void cutOneWay(String sourcePrefix, String destinationPrefix) {
    cuts.add((source, destination) ->
        source.startsWith(sourcePrefix) && destination.startsWith(destinationPrefix));
  }

  void cutBothWays(String firstPrefix, String secondPrefix) {
    cutOneWay(firstPrefix, secondPrefix);
    cutOneWay(secondPrefix, firstPrefix);
  }

  boolean isRunning(String node) {
    return world.findProcess(node).isPresent() && !stoppedNodes.contains(node);
  }

  boolean areConnected(String first, String second) {
    return first.equals(second) || !(isCut(first, second) || isCut(second, first));
  }

  WitnessNode getWitness(String node) {
    return Objects.requireNonNull(witnesses.get(node));
  }

  MemoryWitnessDisk getWitnessDisk(String node) {
    return witnessDisks.computeIfAbsent(node, _ -> new MemoryWitnessDisk());
  }

  ModelStore getStore(String node) {
    return Objects.requireNonNull(stores.get(node));
  }

  ModelGateway getGateway(String node) {
    return Objects.requireNonNull(gateways.get(node));
  }

  List<ModelGateway> getGateways(String site) {
    return findNodes(site + "-gateway").stream().map(this::getGateway).toList();
  }

  Optional<String> findLeader() {
    return witnesses.keySet().stream()
        .filter(n -> isRunning(n) && getWitness(n).isLeader())
        .findFirst();
  }

  String getLeader() {
    return findLeader().orElseThrow();
  }

  ClusterView getView() {
    return checker.getNewestView();
  }

  ClusterStatus getStatus() {
    return getWitness(getLeader()).findStatus().orElseThrow();
  }

  /** Returns why {@code name} counts as failed, or an empty string. */
  String findFault(String name) {
    return getStatus().nodes().stream()
        .filter(node -> node.name().equals(name))
        .map(node -> Objects.requireNonNullElse(node.fault(), ""))
        .findFirst()
        .orElseThrow();
  }

  long sumTerms() {
    return getView().getShardsList().stream().mapToLong(shard -> shard.getTerm()).sum();
  }

  boolean holdsLease(String site) {
    return getGateways(site).stream()
        .anyMatch(
            g -> g.process.isAlive() && g.client.getLease().getValidEpoch() != Lease.NO_EPOCH);
  }

  /** Returns whether a gateway of {@code site} has a lease and every shard has a leader there. */
  boolean isServing(String site) {
    return holdsLease(site)
        && getView().getShardsList().stream()
            .allMatch(shard ->
                shard.getInstalledTerm() == shard.getTerm()
                    && shard.getLeader().getNode().startsWith(site)
                    && isRunning(shard.getLeader().getNode())
                    && getStore(shard.getLeader().getNode()).member.equals(shard.getLeader()));
  }

  CommandResult executeCommand(OperatorAction action, String target) {
    List<CommandResult> results = new ArrayList<>();
    getWitness(getLeader())
        .submitCommand(
            OperatorCommand.newBuilder()
                .setAction(action)
                .setTarget(target)
                .setOperator("test")
                .build(),
            results::add);
    waitUntil(() -> !results.isEmpty(), 2000);
    return results.getFirst();
  }

  void waitUntilServing(String site, long timeoutMillis) {
    waitUntil(() -> isServing(site), timeoutMillis);
  }

  void waitUntil(BooleanSupplier condition, long timeoutMillis) {
    assertThat(runUntil(condition, timeoutMillis))
        .as(() -> "condition within " + timeoutMillis + " ms, after\n" + String.join("\n", events))
        .isTrue();
  }

  void runFor(long durationMillis) {
    runUntil(() -> false, durationMillis);
  }

  /** Returns whether {@code condition} held after any event within the timeout. */
  boolean runUntil(BooleanSupplier condition, long timeoutMillis) {
    return world.runUntil(
        () -> {
          checkSafety();
          return condition.getAsBoolean();
        },
        TimeUnit.MILLISECONDS.toNanos(timeoutMillis));
  }

  private void checkSafety() {
    witnesses.forEach((name, witness) -> {
      long revision = witness.getView().getRevision();
      if (!Objects.equals(checkedRevisionsByWitness.put(name, revision), revision)
          && revision > 0) {
        checker.recordView(witness.getView());
      }
    });
    gateways.forEach((name, gateway) -> {
      if (gateway.process.isAlive()) {
        checker.checkLease(name, gateway.client.getLease());
      }
    });
  }

  private void startNode(String node) {
    startNode(node, getTopology(node));
  }

  /** Starts {@code node} with {@code witnessTopology} as its configuration, if it is a witness. */
  void startNode(String node, Topology witnessTopology) {
    stoppedNodes.remove(node);
    SimulatedProcess process = world.startProcess(node);
    switch (topology.getNode(node).role()) {
      case WITNESS ->
          witnesses.put(
              node,
              new WitnessNode(
                  process,
                  new MixedReleaseNetwork(process.getNetwork(0), oldReleaseNodes),
                  witnessTopology,
                  getWitnessDisk(node).openFor(process),
                  WitnessTimings.DEFAULT,
                  event ->
                      events.add(world.getNowNanos() / 1_000_000 + " " + node + ": " + event)));
      case GATEWAY -> gateways.put(node, new ModelGateway(this, process));
      case EDGE ->
          EdgeReporter.startReporting(
              process,
              process.getNetwork(0),
              topology,
              () ->
                  gateways.keySet().stream()
                      .filter(gateway -> isRunning(gateway) && areConnected(node, gateway))
                      .toList());
      case STORE, LOG_REPLICA -> {
        ModelStore.Disk disk =
            storeDisks.computeIfAbsent(
                node, _ -> new ModelStore.Disk(world.getRandom().nextLong(), new HashMap<>()));
        stores.put(node, new ModelStore(this, node, process, disk));
      }
    }
  }

  private SimulatedProcess getProcess(String node) {
    return world.findProcess(node).orElseThrow();
  }

  private boolean isCut(String source, String destination) {
    return cuts.stream().anyMatch(cut -> cut.test(source, destination));
  }

  private long[] getDelaysNanos(Address source, Address destination, Message message) {
    sentByteCount += message.getSerializedSize();
    if (isCut(source.node(), destination.node())
        || world.getRandom().nextDouble() < lossProbability) {
      return new long[0];
    }
    boolean isLocal =
        topology.getNode(source.node()).location()
            == topology.getNode(destination.node()).location();
    long delayNanos = (isLocal ? 0 : 15_000_000) + world.getRandom().nextLong(100_000, 400_000);
    if (world.getRandom().nextDouble() >= delayProbability) {
      return new long[] {delayNanos};
    }
    long lateNanos = world.getRandom().nextLong(TimeUnit.SECONDS.toNanos(3));
    return world.getRandom().nextBoolean()
        ? new long[] {lateNanos}
        : new long[] {delayNanos, lateNanos};
  }

  private static void addNodes(List<Topology.Node> nodes, Role role, Location location, int count) {
    String prefix = location == Location.THIRD ? "" : location.getLabel() + "-";
    for (int number = 1; number <= count; number++) {
      nodes.add(new Topology.Node(prefix + role.getLabel() + "-" + number, role, location, 1));
    }
  }
}
