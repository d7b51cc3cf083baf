package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ShardConfiguration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/**
 * Decides when the standby site is better off than the active one (E3). The active site must stay
 * failed for the confirmation time, and the standby is credited only with what it could do
 * throughout the last few seconds. Sites that recover from a common fault a moment apart, and links
 * that flap, therefore cause no takeover. A standby that returns from an absence while the active
 * site is lost waits only for the confirmation time.
 */
final class TakeoverDetector {
  private static final long SAMPLE_PERIOD_MILLIS = 100;
  private static final long STANDBY_STABILITY_MILLIS = 3000;

  /** How long a witness that has just started waits for the active site to start as well. */
  private static final long STARTUP_GRACE_MILLIS = 20_000;

  /** The same, if other nodes have run throughout: the active site only has to reconnect. */
  private static final long RECONNECTION_GRACE_MILLIS = 3000;

  /** A stall of unknown cause may follow the epoch, so it justifies few takeovers. */
  private static final long STALL_TAKEOVER_INTERVAL_MILLIS = 60_000;

  private record Sample(SiteAssessment assessment, long timeMillis) {}

  private final ClusterHealth health;
  private final CandidateSelector selector;
  private final LeaderPolicy leaders;
  private final long confirmationMillis;
  private final Deque<Sample> standbySamples = new ArrayDeque<>();
  private long epoch;
  private long nextStallTakeoverMillis;
  private boolean hasActiveSiteStarted;
  private boolean wasAdopting;
  private Optional<String> reason = Optional.empty();
  private long reasonStartMillis;

  TakeoverDetector(
      ClusterHealth health,
      CandidateSelector selector,
      LeaderPolicy leaders,
      WitnessTimings timings) {
    this.health = health;
    this.selector = selector;
    this.leaders = leaders;
    this.confirmationMillis = timings.takeoverConfirmation().toMillis();
  }

  void observeSites(ClusterView view) {
    long nowMillis = health.getNowMillis();
    if (view.getEpoch() != epoch) {
      nextStallTakeoverMillis = epoch == 0 ? 0 : nowMillis + STALL_TAKEOVER_INTERVAL_MILLIS;
      epoch = view.getEpoch();
      standbySamples.clear();
      reason = Optional.empty();
    } else if (nowMillis - standbySamples.getLast().timeMillis() < SAMPLE_PERIOD_MILLIS) {
      return;
    }
    // An adoption makes the standby eligible by command, so there is no recovery to wait out.
    boolean isAdopting =
        view.getShardsList().stream().anyMatch(ShardConfiguration::getAdoptSurvivors);
    if (isAdopting && !wasAdopting) {
      standbySamples.clear();
    }
    wasAdopting = isAdopting;
    Location activeSite = Location.parseLabel(view.getActiveSite());
    SiteAssessment active = assessSite(view, activeSite);
    SiteAssessment latest = assessSite(view, activeSite.getOtherSite());
    if (!standbySamples.isEmpty() && standbySamples.getLast().assessment().equals(latest)) {
      standbySamples.removeLast();
    }
    standbySamples.add(new Sample(latest, nowMillis));
    while (nowMillis - standbySamples.getFirst().timeMillis() >= STANDBY_STABILITY_MILLIS) {
      standbySamples.removeFirst();
    }
    SiteAssessment standby = creditStandby(view, activeSite);
    hasActiveSiteStarted =
        hasActiveSiteStarted
            || nowMillis >= STARTUP_GRACE_MILLIS
            || (nowMillis >= RECONNECTION_GRACE_MILLIS
                && selector.hasContinuousMemberOutside(view, activeSite))
            || (active.hasGateways()
                && active.acquirerCount() > 0
                && active.isIngressReachable()
                && active.servableShards().cardinality() == view.getShardsCount());
    boolean isInstalled =
        view.getShardsList().stream()
            .allMatch(s -> s.getInstalledTerm() > 0 || s.getAdoptSurvivors());
    if (reason.isEmpty()) {
      reasonStartMillis = nowMillis;
    }
    reason =
        isInstalled && hasActiveSiteStarted ? active.findTakeoverReason(standby) : Optional.empty();
  }

  /** Restarts the confirmation time, for a new leader whose observations were incomplete. */
  void restartConfirmation() {
    reasonStartMillis = health.getNowMillis();
  }

  /** Returns whether there is a reason for a takeover, confirmed or not. */
  boolean hasReason() {
    return reason.isPresent();
  }

  Optional<String> findConfirmedReason() {
    long sampleMillis = standbySamples.getLast().timeMillis();
    return reason.filter(_ -> sampleMillis - reasonStartMillis >= confirmationMillis);
  }

  /** Returns what {@code site} could do now. */
  SiteAssessment assessSite(ClusterView view, Location site) {
    boolean isActive = site.getLabel().equals(view.getActiveSite());
    boolean isRetired = site.getLabel().equals(view.getRetiredSite());
    // A slow site is better than a lost or disconnected one, which cannot win the epoch back while
    // it stays so.
    boolean countsSlowStores =
        (!isActive && health.isSiteLost(site.getOtherSite()))
            || (isConnected(view, site) && !isConnected(view, site.getOtherSite()));
    BitSet servableShards = new BitSet();
    for (ShardConfiguration shard : view.getShardsList()) {
      boolean isServable =
          isActive
              ? canKeepShard(view, shard, site, countsSlowStores)
              : !isRetired && canTakeShard(view, shard, site, countsSlowStores);
      servableShards.set(shard.getShard(), isServable);
    }
    return new SiteAssessment(
        site,
        !health.getLiveGateways(site).isEmpty(),
        health.isIngressReachable(site),
        health.countReachableAcquirers(site, view.getIsolatedGatewaysList()),
        servableShards);
  }

  private SiteAssessment creditStandby(ClusterView view, Location activeSite) {
    // A common fault leaves the standby in the in-sync sets, so this is not the recovery from one.
    if (health.isSiteLost(activeSite) && selector.isSiteAbsent(view, activeSite.getOtherSite())) {
      return standbySamples.getLast().assessment();
    }
    return standbySamples.stream()
        .map(Sample::assessment)
        .reduce(SiteAssessment::intersectWith)
        .orElseThrow();
  }

  /** Returns whether merchants reach {@code site}, and it reaches an acquirer. */
  private boolean isConnected(ClusterView view, Location site) {
    return health.isIngressReachable(site)
        && health.countReachableAcquirers(site, view.getIsolatedGatewaysList()) > 0;
  }

  private boolean canTakeShard(
      ClusterView view, ShardConfiguration shard, Location site, boolean countsSlowStores) {
    List<String> candidates =
        countsSlowStores
            ? selector.findCandidates(view, shard, site, health::canLeadAtAnyPace)
            : selector.findCandidates(view, shard, site);
    return !candidates.isEmpty();
  }

  private boolean canKeepShard(
      ClusterView view, ShardConfiguration shard, Location site, boolean countsSlowStores) {
    ShardProgress progress = leaders.getProgress(shard.getShard());
    if (progress.getStatus() == ShardProgress.Status.SERVING) {
      return true;
    }
    // Without a log replica, a cut between the sites stalls either site alike.
    boolean isAbandoned =
        progress.isRepairExhausted()
            && selector.hasLiveLogReplica()
            && health.getNowMillis() >= nextStallTakeoverMillis;
    return !isAbandoned && canTakeShard(view, shard, site, countsSlowStores);
  }
}
