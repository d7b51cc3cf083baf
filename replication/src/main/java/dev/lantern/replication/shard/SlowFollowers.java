package dev.lantern.replication.shard;

import dev.lantern.common.health.OutlierDetector;
import dev.lantern.common.health.OutlierPolicy;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Member;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * Keeps the followers that delay payments out of the in-sync set, long before the failure timeout.
 * A follower is slow if its fsyncs are overdue while its peers' are not, or if the witnesses list
 * it. See journal/two-path-commit.md.
 */
final class SlowFollowers {
  /** Three ticks at which an entry is 75 ms overdue. One such tick a second is tolerated. */
  private static final OutlierPolicy POLICY =
      new OutlierPolicy(
          /* ratio= */ 2,
          /* latencyMargin= */ Duration.ofMillis(75),
          /* confirmation= */ Duration.ofMillis(130),
          /* toleratedDutyCycle= */ 0.05,
          /* minEjection= */ Duration.ofSeconds(1),
          /* maxEjection= */ Duration.ofSeconds(16),
          /* recovery= */ Duration.ZERO);

  private static final long TICK_NANOS =
      Duration.ofMillis(ReplicationSettings.TICK_MILLIS).toNanos();

  /**
   * Each stall restarts an ejection, so one every 16 s would keep a follower out for good. After 30
   * s it starts without a history. The witnesses' list still keeps out a follower that stalls
   * often.
   */
  private static final int MAX_EJECTION_TICKS = 600;

  private final ShardContext context;
  private final Map<String, Integer> ejectionTicksByNode = new HashMap<>();
  private final OutlierDetector<String> detector = new OutlierDetector<>(POLICY, 0);
  private List<String> listedNodes;

  /** Counts ticks, so that a pause of the leader itself is blamed on no follower. */
  private long tickCount;

  SlowFollowers(ShardContext context, ClusterView view) {
    this.context = context;
    this.listedNodes = view.getSlowStoresList();
  }

  void updateView(ClusterView view) {
    listedNodes = view.getSlowStoresList();
  }

  /** Called on each tick. */
  void evaluateStreams(Collection<FollowerStream> streams) {
    long nowNanos = context.loop().scheduler().getMonotonicNanos();
    for (FollowerStream stream : streams) {
      if (stream.getMember() != null && !stream.isSilent()) {
        detector.recordMeasurement(stream.getNode(), stream.getDelayNanos(nowNanos));
      }
    }
    detector.evaluatePeers(++tickCount * TICK_NANOS);
    for (FollowerStream stream : streams) {
      limitEjection(stream.getNode());
    }
  }

  /** Returns whether the witnesses have found {@code node} to be slow. */
  boolean isListed(String node) {
    return listedNodes.contains(node);
  }

  /**
   * Removes from {@code followers} the slow ones at the leader's site. Those at other locations
   * stay while there is no prompt second location, and also while they delay nothing.
   */
  void removeSlowMembers(List<Member> followers, InSyncSet inSyncSet) {
    followers.removeIf(member -> isLocal(member) && isSlow(member));
    // A slow standby is better than a tail that reaches its quota.
    if (!context.canRetainForCatchUp()
        || followers.stream().noneMatch(this::isSlow)
        || followers.stream().allMatch(member -> isLocal(member) || isSlow(member))) {
      return;
    }
    // Outcomes would otherwise take the longer path, through the standby.
    followers.removeIf(
        member -> context.isLogReplica(member.getNode()) && isListed(member.getNode()));
    List<Member> members = inSyncSet.selectMembers(followers);
    if (members == null) {
      return;
    }
    CommitQuorum quorum = inSyncSet.createQuorum(members);
    ToLongFunction<Member> promptness =
        member -> !member.equals(context.getSelf()) && isSlow(member) ? 0 : 1;
    if (quorum.getCommittedValue(promptness) == 0
        || quorum.getMaximumAt(inSyncSet.getOtherSite(), promptness) == 0) {
      followers.removeIf(this::isSlow);
    }
  }

  private void limitEjection(String node) {
    if (!detector.isOutlier(node)) {
      ejectionTicksByNode.remove(node);
    } else if (ejectionTicksByNode.merge(node, 1, Integer::sum) >= MAX_EJECTION_TICKS) {
      detector.removePeer(node);
    }
  }

  private boolean isSlow(Member member) {
    return detector.isOutlier(member.getNode()) || isListed(member.getNode());
  }

  private boolean isLocal(Member member) {
    return context.getLocation(member.getNode())
        == context.getLocation(context.getSelf().getNode());
  }
}
