package dev.lantern.replication.witness;

import dev.lantern.common.health.OutlierDetector;
import dev.lantern.common.health.OutlierPolicy;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.IntentTotals;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardConfiguration;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds the stores that grant intents much later than the other leaders, as the gateways measure it
 * (E5). That covers what a store cannot see itself, such as starved workers or a lossy local link.
 *
 * <p>A store counts with its fastest shard. A slow follower, or a shard that is busy with a close,
 * delays only some of a leader's shards, and a new leader would not cure that.
 */
final class SlowLeaders {
  private static final long WINDOW_MILLIS = 250;

  /** The first grants of a term include the wait for the election. */
  private static final long NEW_TERM_MILLIS = 1_000;

  /** The stores of a new active site are cold, and differ in their backlogs. */
  private static final long NEW_EPOCH_MILLIS = 10_000;

  /** A window with fewer grants continues, for up to {@link #MAX_WINDOW_MILLIS}. */
  private static final int MIN_GRANT_COUNT = 3;

  private static final long MAX_WINDOW_MILLIS = 3_000;

  /** Three round trips between sites that are 30 ms apart, where a grant needs one. */
  private static final long LATE_MILLIS = 180;

  private static final long MIN_EJECTION_MILLIS = 30_000;

  /** A store without shards gives no evidence, so each return is a trial that merchants pay for. */
  private static final OutlierPolicy POLICY =
      new OutlierPolicy(
          /* ratio= */ 2,
          /* latencyMargin= */ Duration.ofMillis(120),
          /* confirmation= */ Duration.ofMillis(1_500),
          /* toleratedDutyCycle= */ 0.2,
          /* minEjection= */ Duration.ofMillis(MIN_EJECTION_MILLIS),
          /* maxEjection= */ Duration.ofMinutes(16),
          /* recovery= */ Duration.ZERO);

  private final ClusterHealth health;
  private final SlowNodes slowNodes;
  private final OutlierDetector<String> detector = new OutlierDetector<>(POLICY, 0);
  private final List<ShardLatency> latenciesByShard;
  private final Map<String, IntentTotals> countedTotalsByGateway = new HashMap<>();
  private final Map<String, Long> latencyMillisByStore = new TreeMap<>();
  private final Map<String, Long> lastSlowMillisByStore = new HashMap<>();
  private long epoch;
  private long nextComparisonMillis;

  SlowLeaders(Topology topology, ClusterHealth health, SlowNodes slowNodes) {
    this.health = health;
    this.slowNodes = slowNodes;
    this.latenciesByShard =
        Stream.generate(ShardLatency::new).limit(topology.getPaymentShardCount() + 1).toList();
  }

  /** Called once a tick. */
  void compareLeaders(ClusterView view) {
    long nowMillis = health.getNowMillis();
    health.getLiveGateways(Location.parseLabel(view.getActiveSite())).forEach(this::countGrants);
    latencyMillisByStore.clear();
    for (ShardConfiguration shard : view.getShardsList()) {
      OptionalLong latencyMillis =
          latenciesByShard.get(shard.getShard()).updateMean(shard, nowMillis);
      if (latencyMillis.isPresent() && !hasSlowMember(shard)) {
        latencyMillisByStore.merge(
            shard.getLeader().getNode(), latencyMillis.getAsLong(), Math::min);
      }
    }
    if (view.getEpoch() != epoch && epoch != 0) {
      nextComparisonMillis = nowMillis + NEW_EPOCH_MILLIS;
    }
    epoch = view.getEpoch();
    if (ClusterFormat.hasFormat4(view) && nowMillis >= nextComparisonMillis) {
      latencyMillisByStore.forEach((store, latencyMillis) ->
          detector.recordMeasurement(store, TimeUnit.MILLISECONDS.toNanos(latencyMillis)));
    }
    detector.evaluatePeers(TimeUnit.MILLISECONDS.toNanos(nowMillis));
    latencyMillisByStore.keySet().stream()
        .filter(this::isStillSlow)
        .forEach(store -> lastSlowMillisByStore.put(store, nowMillis));
  }

  /** Returns whether {@code store} was a slow leader so recently that it should get no shard. */
  boolean isSlow(String store) {
    return detector.isOutlier(store);
  }

  /**
   * Returns whether {@code store} should give up another shard. If it was only overloaded, that
   * ends before its peers are.
   */
  boolean isStillSlow(String store) {
    return detector.isOutlier(store) && detector.isDegraded(store);
  }

  /** Returns whether {@code store} deserves a trial in preference to a leader that is slow now. */
  boolean mayHaveRecovered(String store) {
    return !isSlow(store)
        || health.getNowMillis() - lastSlowMillisByStore.getOrDefault(store, 0L)
            >= MIN_EJECTION_MILLIS;
  }

  /** Returns whether {@code store} is the only measured leader, and grants intents late. */
  boolean isLateWithoutPeers(String store) {
    return latencyMillisByStore.size() == 1 && findLatencyMillis(store).orElse(0) >= LATE_MILLIS;
  }

  /** Returns the recent mean intent latency of the fastest shard that {@code store} leads. */
  OptionalLong findLatencyMillis(String store) {
    Long latencyMillis = latencyMillisByStore.get(store);
    return latencyMillis == null ? OptionalLong.empty() : OptionalLong.of(latencyMillis);
  }

  private boolean hasSlowMember(ShardConfiguration shard) {
    return shard.getInSyncList().stream().map(Member::getNode).anyMatch(slowNodes::isSlow);
  }

  private void countGrants(String gateway) {
    IntentTotals totals = health.getNode(gateway).getReport().getGateway().getIntents();
    IntentTotals counted = countedTotalsByGateway.put(gateway, totals);
    if (counted == null || !isComplete(counted) || !isComplete(totals)) {
      return;
    }
    for (int shard = 0; shard < latenciesByShard.size(); shard++) {
      long count = totals.getCounts(shard) - counted.getCounts(shard);
      long latencyMillis = totals.getLatencyMillis(shard) - counted.getLatencyMillis(shard);
      // The totals of a restarted gateway start again at 0.
      if (count >= 0 && latencyMillis >= 0) {
        latenciesByShard.get(shard).addGrants(count, latencyMillis);
      }
    }
  }

  private boolean isComplete(IntentTotals totals) {
    return totals.getCountsCount() == latenciesByShard.size()
        && totals.getLatencyMillisCount() == latenciesByShard.size();
  }

  /** One shard's mean intent latency, in consecutive windows within a term. */
  private static final class ShardLatency {
    private long term;
    private long termStartMillis;
    private long windowStartMillis;
    private long grantCount;
    private long totalMillis;
    private OptionalLong meanMillis = OptionalLong.empty();

    void addGrants(long count, long latencyMillis) {
      grantCount += count;
      totalMillis += latencyMillis;
    }

    /** Returns the mean of the last complete window, if it is recent. */
    OptionalLong updateMean(ShardConfiguration shard, long nowMillis) {
      if (shard.getTerm() != term || shard.getInstalledTerm() != term) {
        term = shard.getTerm();
        termStartMillis = nowMillis;
      }
      long windowMillis = nowMillis - windowStartMillis;
      if (nowMillis - termStartMillis < NEW_TERM_MILLIS || windowMillis >= MAX_WINDOW_MILLIS) {
        startWindow(OptionalLong.empty(), nowMillis);
      } else if (windowMillis >= WINDOW_MILLIS && grantCount >= MIN_GRANT_COUNT) {
        startWindow(OptionalLong.of(totalMillis / grantCount), nowMillis);
      }
      return meanMillis;
    }

    private void startWindow(OptionalLong lastMeanMillis, long nowMillis) {
      meanMillis = lastMeanMillis;
      windowStartMillis = nowMillis;
      grantCount = 0;
      totalMillis = 0;
    }
  }
}
