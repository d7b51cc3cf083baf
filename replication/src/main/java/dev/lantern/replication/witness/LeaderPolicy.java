package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Appoints shard leaders within the active site. A shard's preferred leader is the site's first
 * store in its {@code replicas}, which {@link ReplicaPlacement} spreads evenly.
 */
final class LeaderPolicy {
  /**
   * How long a new cluster waits for all of a shard's replicas in the active site to start, and
   * rebuilt witnesses for every log.
   */
  private static final long FIRST_APPOINTMENT_GRACE_MILLIS = 10_000;

  /** A move delays one shard's payments by an election, so moves are rare and never concurrent. */
  private static final long REBALANCE_INTERVAL_MILLIS = 3000;

  /** No leader moves for balance until this long after the last repair or takeover. */
  private static final long REBALANCE_DELAY_MILLIS = 15_000;

  /** About 2 s of a shard's entries at peak, which a candidate copies in a few round trips. */
  private static final long MAX_SUCCESSOR_LAG_ENTRIES = 500;

  /** A takeover is faster than a copy from the other site, and comes within this time if at all. */
  private static final long TAKEOVER_WAIT_MILLIS = 5_000;

  private final Topology topology;
  private final ClusterHealth health;
  private final CandidateSelector selector;
  private final SlowNodes slowNodes;
  private final SlowLeaders slowLeaders;
  private final SurvivingLogs survivors;
  private final Consumer<String> eventLog;
  private final List<ShardProgress> progressByShard;
  private long nextRebalanceMillis = REBALANCE_DELAY_MILLIS;

  LeaderPolicy(
      Topology topology,
      ClusterHealth health,
      CandidateSelector selector,
      SlowNodes slowNodes,
      SlowLeaders slowLeaders,
      Consumer<String> eventLog) {
    this.topology = topology;
    this.health = health;
    this.selector = selector;
    this.slowNodes = slowNodes;
    this.slowLeaders = slowLeaders;
    this.survivors = new SurvivingLogs(topology, health);
    this.eventLog = eventLog;
    this.progressByShard =
        Stream.generate(ShardProgress::new).limit(topology.getPaymentShardCount() + 1).toList();
  }

  ShardProgress getProgress(int shard) {
    return progressByShard.get(shard);
  }

  void observeShards(ClusterView view) {
    view.getShardsList().forEach(s -> getProgress(s.getShard()).observeShard(s, health));
  }

  /** Replaces the leaders that failed, where a better candidate exists. */
  void repairLeaders(ClusterView.Builder next) {
    ClusterView view = next.build();
    for (int index = 0; index < view.getShardsCount(); index++) {
      ShardProgress progress = getProgress(index);
      if (progress.needsNewTerm(health.getNowMillis())) {
        if (view.getShards(index).getAdoptSurvivors()) {
          next.getShardsBuilder(index)
              .setAdoptionTarget(survivors.findTarget(view.getShards(index)));
        }
        ShardConfiguration shard = next.getShards(index);
        selectReplacement(view, shard)
            .or(() -> selectSlowReplacement(view, shard))
            .ifPresent(store -> appointLeader(next, shard, store, progress.getCause()));
      }
    }
  }

  /**
   * Tells the active site's stores to copy a snapshot of each shard that only the standby could
   * lead, when no takeover comes. No leader exists that would tell them.
   */
  void requestSnapshots(ClusterView.Builder next) {
    ClusterView view = next.build();
    for (ShardConfiguration shard : view.getShardsList()) {
      boolean isStuck =
          getProgress(shard.getShard()).isLeaderlessFor(TAKEOVER_WAIT_MILLIS, health.getNowMillis())
              && ClusterFormat.hasFormat4(view)
              && !shard.getAdoptSurvivors();
      long index = isStuck ? selector.findRequiredSnapshotIndex(view, shard) : 0;
      if (index != shard.getRequiredSnapshotIndex()) {
        next.getShardsBuilder(shard.getShard()).setRequiredSnapshotIndex(index);
        eventLog.accept("shard=%d: requiredSnapshotIndex=%d".formatted(shard.getShard(), index));
      }
    }
  }

  /** Hands every shard of a stalling store to a prompt follower, without asking the store (E5). */
  void replaceStallingLeaders(ClusterView.Builder next) {
    for (ShardConfiguration shard : List.copyOf(next.getShardsList())) {
      String leader = shard.getLeader().getNode();
      if (shard.hasLeader() && slowNodes.isStalling(leader)) {
        // The stores of a site that stalls as a whole are found slow a moment apart.
        long maxStalledMillis = slowNodes.getStalledMillis(leader) / SlowNodes.PEER_RATIO;
        findSuccessors(next.build(), shard, /* mayRetry= */ _ -> true)
            .filter(store -> slowNodes.getStalledMillis(store) <= maxStalledMillis)
            .findFirst()
            .ifPresent(store ->
                appointLeader(next, shard, store, leader + " " + slowNodes.describeStalls(leader)));
      }
    }
  }

  /** Hands one shard of a store that grants intents late to a prompt follower (E5). */
  void relieveSlowLeaders(ClusterView.Builder next) {
    for (ShardConfiguration shard : next.getShardsList().reversed()) {
      String leader = shard.getLeader().getNode();
      if (shard.getShard() != Topology.SYSTEM_SHARD
          && slowLeaders.isStillSlow(leader)
          && findSuccessors(next.build(), shard, slowLeaders::mayHaveRecovered)
                  .findFirst()
                  .orElse(null)
              instanceof String store) {
        String cause =
            "%s takes %d ms for an intent"
                .formatted(leader, slowLeaders.findLatencyMillis(leader).orElse(0));
        appointLeader(next, shard, store, cause);
        return;
      }
    }
  }

  /**
   * Returns the prompt stores that could take over {@code shard} at once, members first. Those that
   * were late leaders follow if {@code mayRetry}, since that verdict can be minutes old.
   */
  private Stream<String> findSuccessors(
      ClusterView view, ShardConfiguration shard, Predicate<String> mayRetry) {
    return selector
        .findCandidates(view, shard, getActiveSite(view), this::runsWithoutStalls)
        .stream()
        .filter(store -> !store.equals(shard.getLeader().getNode()))
        .filter(store -> !slowLeaders.isSlow(store) || mayRetry.test(store))
        .sorted(Comparator.comparing(slowLeaders::isSlow))
        .filter(store -> selector.isContinuousMember(store, shard) || followsClosely(store, shard))
        .filter(_ -> !shard.getAdoptSurvivors());
  }

  /** A slow leader reads acknowledgements late, and so keeps prompt followers out of its set. */
  private boolean followsClosely(String store, ShardConfiguration shard) {
    ReplicaReport replica = health.getNode(store).getReplica(shard.getShard());
    ReplicaReport leader = health.getNode(shard.getLeader().getNode()).getReplica(shard.getShard());
    return !replica.hasRebuild()
        && replica.getLast().getTerm() == shard.getTerm()
        && leader.getCommitIndex() - replica.getLast().getIndex() <= MAX_SUCCESSOR_LAG_ENTRIES;
  }

  /** A store that leads every shard has no peer to be compared with, until it returns one. */
  private boolean mayLeadAgain(String store, ClusterView view, ShardConfiguration shard) {
    return selector.isContinuousMember(store, shard)
        || (slowLeaders.isLateWithoutPeers(shard.getLeader().getNode())
            && findSuccessors(view, shard, /* mayRetry= */ _ -> false).anyMatch(store::equals));
  }

  /** Raises every shard's term for the epoch of {@code next}, with a leader where one exists. */
  void startEpoch(ClusterView.Builder next) {
    ClusterView view = next.build();
    TailAssignment tails = new TailAssignment(topology);
    for (ShardConfiguration shard : view.getShardsList()) {
      List<String> candidates = selector.findCandidates(view, shard, getActiveSite(view));
      if (candidates.isEmpty()) {
        next.setShards(shard.getShard(), raiseTerm(shard, view.getEpoch()).clearLeader());
      } else if (mustCopyTail(view, shard)) {
        tails.addShard(shard.getShard(), candidates);
      } else {
        String store = findSteadyStore(candidates).orElse(candidates.getFirst());
        appointLeader(next, shard, store, "epoch " + view.getEpoch() + " starts");
      }
    }
    tails
        .assignStores()
        .forEach((shard, store) ->
            appointLeader(
                next, view.getShards(shard), store, "epoch " + view.getEpoch() + " starts"));
  }

  /** Returns whether the active site was absent from {@code shard}, and has a tail to copy (R4). */
  private boolean mustCopyTail(ClusterView view, ShardConfiguration shard) {
    return shard.hasBase()
        && shard.getInSyncList().stream()
            .noneMatch(m -> topology.getNode(m.getNode()).location() == getActiveSite(view));
  }

  /**
   * Returns shards to their preferred leaders, while every shard serves: all at once in an idle
   * site, and one at a time under traffic.
   */
  void rebalanceLeaders(ClusterView.Builder next) {
    long nowMillis = health.getNowMillis();
    ClusterView view = next.build();
    boolean isIdle = !health.receivesRequests(getActiveSite(view));
    if ((!isIdle && nowMillis < nextRebalanceMillis)
        || !progressByShard.stream().allMatch(progress -> progress.hasServedFor(0, nowMillis))) {
      return;
    }
    for (ShardConfiguration shard : view.getShardsList()) {
      Optional<String> store =
          getActiveReplicas(view, shard)
              .filter(replica -> mayLeadAgain(replica, view, shard))
              .findFirst()
              .filter(replica -> !replica.equals(shard.getLeader().getNode()))
              .filter(this::isPrompt);
      if (store.isPresent()) {
        appointLeader(next, shard, store.get(), "it is the preferred leader");
        nextRebalanceMillis = nowMillis + REBALANCE_INTERVAL_MILLIS;
        if (!isIdle) {
          return;
        }
      }
    }
  }

  private Optional<String> selectReplacement(ClusterView view, ShardConfiguration shard) {
    List<String> candidates = selector.findCandidates(view, shard, getActiveSite(view));
    boolean isStalled = getProgress(shard.getShard()).getStatus() == ShardProgress.Status.STALLED;
    // Stores that start together are equally cold, so waiting for a steady one would gain nothing.
    boolean areAllHealthy = getActiveReplicas(view, shard).allMatch(this::isHealthy);
    if (!shard.hasLeader()
        && shard.getInstalledTerm() == 0
        && health.getNowMillis() < FIRST_APPOINTMENT_GRACE_MILLIS) {
      boolean areLogsCompared = !shard.getAdoptSurvivors() || survivors.doAllNodesReport();
      return candidates.stream().findFirst().filter(_ -> areAllHealthy && areLogsCompared);
    }
    // Starting after a stalled leader gives every candidate a turn.
    int startIndex = isStalled ? candidates.indexOf(shard.getLeader().getNode()) + 1 : 0;
    return findSteadyStore(candidates.subList(startIndex, candidates.size()))
        .or(() -> findSteadyStore(candidates))
        .or(() ->
            candidates.stream()
                .filter(this::isHealthy)
                .findFirst()
                .filter(_ -> areAllHealthy && !isStalled));
  }

  /** A leader with a slow disk is better than none, but is no reason to replace one that runs. */
  private Optional<String> selectSlowReplacement(ClusterView view, ShardConfiguration shard) {
    String leader = shard.getLeader().getNode();
    Location site = getActiveSite(view);
    boolean isLeaderRunning =
        shard.hasLeader()
            && health
                .getNode(leader)
                .findJournalReport(health.getNowMillis())
                .filter(report -> report.getMember().equals(shard.getLeader()))
                .isPresent();
    if (isLeaderRunning
        || shard.getInstalledTerm() == 0
        || !selector.findCandidates(view, shard, site).isEmpty()) {
      return Optional.empty();
    }
    return selector.findCandidates(view, shard, site, health::hasOnlySlowDisk).stream().findFirst();
  }

  private boolean isHealthy(String store) {
    return health.getCondition(store) == NodeCondition.HEALTHY;
  }

  private Optional<String> findSteadyStore(List<String> stores) {
    return stores.stream()
        .filter(this::isPrompt)
        .findFirst()
        .or(() -> stores.stream().filter(health::isSteady).findFirst());
  }

  private boolean isPrompt(String store) {
    return runsWithoutStalls(store) && !slowLeaders.isSlow(store);
  }

  private boolean runsWithoutStalls(String store) {
    return health.isSteady(store) && !slowNodes.isSlow(store);
  }

  private Stream<String> getActiveReplicas(ClusterView view, ShardConfiguration shard) {
    Location site = getActiveSite(view);
    return shard.getReplicasList().stream().filter(n -> topology.getNode(n).location() == site);
  }

  private void appointLeader(
      ClusterView.Builder next, ShardConfiguration shard, String store, String cause) {
    next.setShards(
        shard.getShard(), raiseTerm(shard, next.getEpoch()).setLeader(selector.getProcess(store)));
    nextRebalanceMillis = health.getNowMillis() + REBALANCE_DELAY_MILLIS;
    eventLog.accept(
        "shard=%d term=%d: appointing %s, because %s"
            .formatted(shard.getShard(), shard.getTerm() + 1, store, cause));
  }

  static ShardConfiguration.Builder raiseTerm(ShardConfiguration shard, long epoch) {
    return shard.toBuilder()
        .setTerm(shard.getTerm() + 1)
        .setVersion(shard.getVersion() + 1)
        .setEpoch(epoch)
        .clearRequiredSnapshotIndex();
  }

  private static Location getActiveSite(ClusterView view) {
    return Location.parseLabel(view.getActiveSite());
  }
}
