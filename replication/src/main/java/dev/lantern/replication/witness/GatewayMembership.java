package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.GatewayReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lists the active site's gateways in the view. A gateway is isolated when it persistently reaches
 * fewer shard leaders than its best peer, or no acquirer while such a peer reaches one. A fault
 * that all share drains none of them (E3).
 */
final class GatewayMembership {
  /** Gateways notice a dead store up to a few probe periods apart. */
  private static final long ISOLATION_CONFIRMATION_MILLIS = 400;

  private final ClusterHealth health;
  private final AcquirerExclusions acquirerExclusions;
  private final Map<String, Long> isolationStartMillisByGateway = new HashMap<>();

  GatewayMembership(ClusterHealth health) {
    this.health = health;
    this.acquirerExclusions = new AcquirerExclusions(this::getReachableAcquirers);
  }

  void updateGateways(ClusterView.Builder next) {
    List<String> gateways = health.getLiveGateways(Location.parseLabel(next.getActiveSite()));
    next.clearLiveGateways().addAllLiveGateways(gateways).clearIsolatedGateways();
    if (next.getAcquirerExclusionsCount() == 0 && areEquallyConnected(gateways)) {
      isolationStartMillisByGateway.clear();
      acquirerExclusions.cancelPendingChanges();
    } else {
      compareGateways(next, gateways);
    }
  }

  private boolean areEquallyConnected(List<String> gateways) {
    for (int index = 1; index < gateways.size(); index++) {
      GatewayReport first = getReport(gateways.getFirst());
      GatewayReport other = getReport(gateways.get(index));
      if (!first.getUnreachableStoresList().equals(other.getUnreachableStoresList())
          || !first.getReachableAcquirersList().equals(other.getReachableAcquirersList())) {
        return false;
      }
    }
    return true;
  }

  private void compareGateways(ClusterView.Builder next, List<String> gateways) {
    Set<String> leaders =
        next.getShardsList().stream().map(s -> s.getLeader().getNode()).collect(Collectors.toSet());
    long bestCount = gateways.stream().mapToLong(g -> countUnreachable(g, leaders)).min().orElse(0);
    boolean canAnyServe =
        gateways.stream()
            .anyMatch(g ->
                countUnreachable(g, leaders) == bestCount && !getReachableAcquirers(g).isEmpty());
    List<String> laggingGateways =
        gateways.stream()
            .filter(gateway ->
                countUnreachable(gateway, leaders) > bestCount
                    || (canAnyServe && getReachableAcquirers(gateway).isEmpty()))
            .toList();
    isolationStartMillisByGateway.keySet().retainAll(laggingGateways);
    long nowMillis = health.getNowMillis();
    for (String gateway : laggingGateways) {
      long startMillis = isolationStartMillisByGateway.computeIfAbsent(gateway, _ -> nowMillis);
      if (nowMillis - startMillis >= ISOLATION_CONFIRMATION_MILLIS) {
        next.addIsolatedGateways(gateway);
      }
    }
    acquirerExclusions.updateExclusions(next, g -> countUnreachable(g, leaders), nowMillis);
  }

  private GatewayReport getReport(String gateway) {
    return health.getNode(gateway).getReport().getGateway();
  }

  private List<String> getReachableAcquirers(String gateway) {
    return getReport(gateway).getReachableAcquirersList();
  }

  private long countUnreachable(String gateway, Set<String> stores) {
    return getReport(gateway).getUnreachableStoresList().stream().filter(stores::contains).count();
  }
}
