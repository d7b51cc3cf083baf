package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.EpochPhase;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.shard.ReplicationSettings;
import dev.lantern.replication.witness.ClusterStatus.Payments;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Explains to operators why payments are not served, and why the standby cannot take over. */
record ServiceDiagnosis(
    Topology topology, ClusterHealth health, ClusterController controller, ClusterView view) {

  private static final int MAX_UNSERVED_PERCENT = 50;

  Payments diagnosePayments() {
    Location activeSite = Location.parseLabel(view.getActiveSite());
    int unservedPercent =
        RecentResponses.computeUnservedPercent(
            health.getLiveGateways(activeSite).stream()
                .map(gateway -> health.getNode(gateway).getRecentResponses())
                .toList(),
            health.getNowMillis());
    List<String> causes = new ArrayList<>();
    if (view.getRecoveryHold()) {
      causes.add("the recovery hold is set until an operator runs 'lantern cluster release-hold'");
    }
    controller.findAdoptionObstacle(view).ifPresent(causes::add);
    if (view.getPhase() == EpochPhase.EPOCH_PHASE_REVOKING) {
      causes.add("the epoch is moving to site " + view.getIncomingSite());
      return new Payments(Payments.NOT_SERVED, causes, unservedPercent);
    }
    causes.addAll(listOutages(activeSite));
    List<Integer> leaderlessShards = findPaymentShards(shard -> !hasWorkingLeader(shard));
    List<Integer> fullShards = findPaymentShards(s -> hasWorkingLeader(s) && isTailFull(s));
    boolean isOutage =
        !causes.isEmpty()
            || leaderlessShards.size() + fullShards.size() == topology.getPaymentShardCount();
    if (health.areAllEdgesDown()) {
      causes.add("no edge is running");
      // Merchants that bypass the edges are still served.
      isOutage |= !health.receivesRequests(activeSite);
    }
    if (!leaderlessShards.isEmpty()) {
      causes.add("no leader works in " + formatShare(leaderlessShards));
    }
    if (!fullShards.isEmpty()) {
      causes.add("the journal for the absent site is at its quota in " + formatShare(fullShards));
    }
    if (!hasWorkingLeader(view.getShards(Topology.SYSTEM_SHARD))) {
      causes.add("no leader works in shard 0, which holds merchants and API keys");
    }
    if (isOutage) {
      return new Payments(Payments.NOT_SERVED, causes, unservedPercent);
    }
    causes.addAll(listCutAcquirerLinks(activeSite));
    // Overload, and acquirers that answer only heartbeats, show nowhere else.
    if (causes.isEmpty() && unservedPercent > MAX_UNSERVED_PERCENT) {
      causes.add("most requests are refused or pending, or fail");
    }
    return new Payments(
        causes.isEmpty() ? Payments.SERVED : Payments.PARTLY_SERVED, causes, unservedPercent);
  }

  /**
   * Returns the cause for which a switchover is refused. A switchover only compares the sites, so
   * without such a cause this also reports a fault that both have, or that only a takeover meets.
   */
  Optional<String> findTakeoverObstacle() {
    Location standby = EpochPolicy.getStandbySite(view);
    return controller
        .findSwitchoverObstacle(view)
        .or(() -> listOutages(standby).stream().findFirst())
        .or(() -> findShardObstacle(standby));
  }

  private Optional<String> findShardObstacle(Location standby) {
    int missingCount =
        view.getShardsCount() - controller.assessSite(view, standby).servableShards().cardinality();
    if (missingCount > 0) {
      return Optional.of(
          "site %s has no store that can lead %d of the shards"
              .formatted(standby.getLabel(), missingCount));
    }
    return controller.hasLiveLogReplica() || view.getRetiredSite().equals(view.getActiveSite())
        ? Optional.empty()
        : Optional.of(
            "no log replica runs, so without site %s there is no second location"
                .formatted(view.getActiveSite()));
  }

  /** Lists the faults that each stop every payment at {@code site}, apart from its stores. */
  private List<String> listOutages(Location site) {
    SiteAssessment assessment = controller.assessSite(view, site);
    String subject = "site " + site.getLabel();
    if (!assessment.hasGateways()) {
      return List.of(subject + " has no working gateway");
    }
    List<String> outages = new ArrayList<>();
    if (!health.isMerchantAddressReachable(site)) {
      outages.add("the merchant address of " + subject + " does not respond");
    }
    if (health.isCutOffFromEdges(site)) {
      outages.add("most edges reach no gateway of " + subject);
    }
    if (assessment.acquirerCount() == 0) {
      outages.add(subject + " reaches no acquirer");
    }
    return outages;
  }

  /** The standby forwards inquiries, voids and batches to these acquirers, but no operation. */
  private List<String> listCutAcquirerLinks(Location activeSite) {
    Location standby = activeSite.getOtherSite();
    List<String> acquirers = new ArrayList<>(listReachableAcquirers(standby));
    acquirers.removeAll(listReachableAcquirers(activeSite));
    return acquirers.stream()
        .map(acquirer ->
            ("the link from site %s to acquirer %s is down while site %s reaches it, so its"
                    + " captures and refunds wait for a repair or a switchover")
                .formatted(activeSite.getLabel(), acquirer, standby.getLabel()))
        .toList();
  }

  /** Returns the sorted names of the acquirers that any live gateway of {@code site} reaches. */
  List<String> listReachableAcquirers(Location site) {
    return health.getLiveGateways(site).stream()
        .map(gateway -> health.getNode(gateway).getReport().getGateway())
        .flatMap(report -> report.getReachableAcquirersList().stream())
        .distinct()
        .sorted()
        .toList();
  }

  private boolean hasWorkingLeader(ShardConfiguration shard) {
    return controller.getProgress(shard.getShard()).getStatus() == ShardProgress.Status.SERVING;
  }

  private boolean isTailFull(ShardConfiguration shard) {
    ReplicaReport leader = health.getNode(shard.getLeader().getNode()).getReplica(shard.getShard());
    return shard.hasBase()
        && leader.getJournalBytes()
            > ReplicationSettings.DEFAULT.tailQuotaBytes() / topology.getPaymentShardCount();
  }

  private List<Integer> findPaymentShards(Predicate<ShardConfiguration> filter) {
    return view.getShardsList().stream()
        .filter(shard -> shard.getShard() != Topology.SYSTEM_SHARD && filter.test(shard))
        .map(ShardConfiguration::getShard)
        .toList();
  }

  private String formatShare(List<Integer> shards) {
    return shards.size() + " of " + topology.getPaymentShardCount() + " payment shards";
  }
}
