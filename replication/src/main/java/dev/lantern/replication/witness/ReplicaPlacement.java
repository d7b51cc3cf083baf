package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.WitnessState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Spreads one site's replicas and preferred leaders over its stores in service. It moves one
 * replica at a time, and removes the old one only once the others are in sync, so a move never
 * lowers redundancy. Each step follows from the state and from which stores run, so a new witness
 * leader continues it.
 */
final class ReplicaPlacement {
  private final Topology topology;
  private final WitnessState.Builder state;
  private final Location site;
  private final Consumer<String> eventLog;
  private final List<String> stores;
  private final List<String> runningStores;
  private final int replicaCount;
  // The site's part of each shard's replicas, the preferred leader first.
  private final List<List<String>> replicasByShard;

  ReplicaPlacement(
      Topology topology,
      WitnessState.Builder state,
      Location site,
      Predicate<String> isRunning,
      Consumer<String> eventLog) {
    this.topology = topology;
    this.state = state;
    this.site = site;
    this.eventLog = eventLog;
    this.stores = selectSiteNodes(state.getStoresInServiceList());
    this.runningStores = stores.stream().filter(isRunning).toList();
    this.replicaCount = Math.min(state.getReplicasPerSite(), stores.size());
    this.replicasByShard =
        state.getView().getShardsList().stream()
            .map(shard -> selectSiteNodes(shard.getReplicasList()))
            .toList();
  }

  /**
   * Returns the first placement of {@code shard}. A store leads consecutive shards, which run on
   * different worker loops, and their followers are on different stores, which share its load when
   * it fails.
   */
  static List<String> placeShard(
      int shard, int paymentShardCount, List<String> stores, int replicaCount) {
    int storeCount = stores.size();
    int paymentIndex = Math.floorMod(shard - 1, paymentShardCount);
    int leaderIndex = paymentIndex * storeCount / paymentShardCount;
    List<String> replicas = new ArrayList<>(List.of(stores.get(leaderIndex)));
    int shardsPerStore = Math.ceilDiv(paymentShardCount, storeCount);
    for (int follower = 0; follower < Math.min(replicaCount, storeCount) - 1; follower++) {
      int offset = 1 + (paymentIndex % shardsPerStore + follower) % (storeCount - 1);
      replicas.add(stores.get((leaderIndex + offset) % storeCount));
    }
    return replicas;
  }

  /**
   * Makes at most one change to one shard's {@code replicas}.
   *
   * @param isWholeCopy whether a store has every segment of a shard, which a member may not (R2)
   */
  void advancePlacement(BiPredicate<String, Integer> isWholeCopy) {
    Optional<Integer> movingShard = findMovingShard();
    Optional<Integer> misplacedShard = findMisplacedShard();
    if (movingShard.isPresent()) {
      finishMove(movingShard.get(), isWholeCopy);
    } else if (misplacedShard.isPresent()) {
      startMove(misplacedShard.get());
    } else if (findIncompleteShard().isPresent()) {
      findIncompleteShard().filter(_ -> areRunningReplicasInSync()).ifPresent(this::startMove);
    } else {
      findShard(replicas -> findBetterLeader(replicas).isPresent())
          .ifPresent(this::reorderReplicas);
    }
  }

  /** Returns whether a move is due, or a store that should not be a member still is one. */
  boolean isMoving() {
    return findMovingShard().isPresent()
        || findMisplacedShard().isPresent()
        || findIncompleteShard().isPresent()
        || state.getView().getShardsList().stream()
            .flatMap(shard -> shard.getInSyncList().stream().map(Member::getNode))
            .anyMatch(node -> topology.getNode(node).location() == site && !stores.contains(node));
  }

  /** Returns the store that the current move needs, if that store is down. */
  Optional<String> findFailedTarget() {
    return findMovingShard().map(this::getMoveTarget).filter(stores::contains).filter(this::isDown);
  }

  private String getMoveTarget(int shard) {
    return replicasByShard.get(shard).getLast();
  }

  private Optional<Integer> findMovingShard() {
    return findShard(replicas -> replicas.size() > replicaCount);
  }

  /** Finds a shard that needs another replica since {@code replicas_per_site} was raised. */
  private Optional<Integer> findIncompleteShard() {
    return findShard(
        replicas -> replicas.size() < replicaCount && !replicas.containsAll(runningStores));
  }

  private Optional<Integer> findMisplacedShard() {
    return findShard(replicas -> !stores.containsAll(replicas)).or(this::findUnbalancedShard);
  }

  /** A move to a store that is down would never end, and would block every other. */
  private Optional<Integer> findUnbalancedShard() {
    if (runningStores.isEmpty()) {
      return Optional.empty();
    }
    Comparator<String> byLoad = Comparator.comparingLong(this::countReplicas);
    String fullest = Collections.max(runningStores, byLoad);
    String emptiest = Collections.min(runningStores, byLoad);
    boolean isUneven = countReplicas(fullest) - countReplicas(emptiest) > 1;
    return findShard(
        replicas -> isUneven && replicas.contains(fullest) && !replicas.contains(emptiest));
  }

  private boolean areRunningReplicasInSync() {
    return IntStream.range(0, replicasByShard.size())
        .allMatch(shard ->
            replicasByShard.get(shard).stream()
                .filter(runningStores::contains)
                .allMatch(listMembers(shard)::contains));
  }

  private List<String> listMembers(int shard) {
    return state.getView().getShards(shard).getInSyncList().stream().map(Member::getNode).toList();
  }

  private void startMove(int shard) {
    List<String> replicas = new ArrayList<>(replicasByShard.get(shard));
    replicas.add(
        stores.stream()
            .filter(store -> !replicas.contains(store))
            .min(Comparator.comparing(this::isDown).thenComparingLong(this::countReplicas))
            .orElseThrow());
    setReplicas(shard, replicas);
  }

  private void finishMove(int shard, BiPredicate<String, Integer> isWholeCopy) {
    List<String> members = listMembers(shard);
    List<String> replicas = new ArrayList<>(replicasByShard.get(shard));
    replicas.remove(
        replicas.stream()
            .filter(store -> !stores.contains(store))
            .min(Comparator.comparing(members::contains))
            .orElseGet(() ->
                replicas.subList(0, replicas.size() - 1).stream()
                    .max(
                        Comparator.comparing(
                                (String store) -> isDown(store) && !members.contains(store))
                            .thenComparingLong(this::countReplicas))
                    .orElseThrow()));
    // Without a remaining member, the removed store could be the site's only copy of the base.
    // A lost replica adds no redundancy, so of the stores that are down only the new one counts.
    boolean isReplaced =
        replicas.stream().anyMatch(members::contains)
            && replicas.stream()
                .filter(stores::contains)
                .filter(store -> !isDown(store) || store.equals(getMoveTarget(shard)))
                .allMatch(store -> members.contains(store) && isWholeCopy.test(store, shard));
    if (isReplaced || members.isEmpty()) {
      setReplicas(shard, replicas);
    }
  }

  private void reorderReplicas(int shard) {
    List<String> replicas = new ArrayList<>(replicasByShard.get(shard));
    String leader = findBetterLeader(replicas).orElseThrow();
    replicas.remove(leader);
    replicas.addFirst(leader);
    setReplicas(shard, replicas);
  }

  private Optional<String> findBetterLeader(List<String> replicas) {
    long leaderCount = countLeaders(replicas.getFirst());
    return replicas.stream().skip(1).filter(s -> countLeaders(s) < leaderCount - 1).findFirst();
  }

  private boolean isDown(String store) {
    return !runningStores.contains(store);
  }

  private long countReplicas(String store) {
    return replicasByShard.stream().filter(replicas -> replicas.contains(store)).count();
  }

  private long countLeaders(String store) {
    return replicasByShard.stream().filter(replicas -> replicas.getFirst().equals(store)).count();
  }

  private Optional<Integer> findShard(Predicate<List<String>> condition) {
    return IntStream.range(0, replicasByShard.size())
        .filter(shard -> condition.test(replicasByShard.get(shard)))
        .boxed()
        .findFirst();
  }

  private void setReplicas(int shard, List<String> siteReplicas) {
    ShardConfiguration.Builder configuration = state.getViewBuilder().getShardsBuilder(shard);
    List<String> replicas = new ArrayList<>(configuration.getReplicasList());
    replicas.removeAll(replicasByShard.get(shard));
    replicas.addAll(siteReplicas);
    configuration.clearReplicas().addAllReplicas(replicas);
    eventLog.accept("shard=%d: placing replicas on %s".formatted(shard, siteReplicas));
  }

  private List<String> selectSiteNodes(List<String> nodes) {
    return nodes.stream().filter(node -> topology.getNode(node).location() == site).toList();
  }
}
