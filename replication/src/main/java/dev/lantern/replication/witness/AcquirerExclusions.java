package dev.lantern.replication.witness;

import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.AcquirerExclusion;
import dev.lantern.replication.proto.ClusterView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Excludes a live gateway from an acquirer's recovery and settlement while a peer is better
 * connected for them (E3). A fault that all gateways share excludes none.
 */
final class AcquirerExclusions {
  /** Gateways notice a fault, and reconnect after it, up to a few hundred milliseconds apart. */
  private static final long EXCLUSION_DELAY_MILLIS = 1_000;

  /** Each move restarts a close, so a flapping link must not move the duty back and forth. */
  private static final long READMISSION_DELAY_MILLIS = 30_000;

  private final Function<String, List<String>> getReachableAcquirers;

  /** Since when each pair's connectivity has contradicted the view. */
  private Map<AcquirerExclusion, Long> changeStartMillis = new HashMap<>();

  AcquirerExclusions(Function<String, List<String>> getReachableAcquirers) {
    this.getReachableAcquirers = getReachableAcquirers;
  }

  /** Restarts every delay, because the gateways' connectivity agrees with the view. */
  void cancelPendingChanges() {
    changeStartMillis.clear();
  }

  /** Sets the exclusions of {@code next}, whose live gateways are already set. */
  void updateExclusions(
      ClusterView.Builder next, ToLongFunction<String> countUnreachableLeaders, long nowMillis) {
    List<String> gateways = List.copyOf(next.getLiveGatewaysList());
    Set<AcquirerExclusion> current = Set.copyOf(next.getAcquirerExclusionsList());
    Set<String> acquirers = new TreeSet<>();
    gateways.forEach(gateway -> acquirers.addAll(getReachableAcquirers.apply(gateway)));
    next.getSettings().getAcquirersList().forEach(it -> acquirers.add(it.getIdentity().getName()));
    current.forEach(exclusion -> acquirers.add(exclusion.getAcquirer()));
    Map<AcquirerExclusion, Long> previousStartMillis = changeStartMillis;
    changeStartMillis = new HashMap<>();
    next.clearAcquirerExclusions();
    for (String acquirer : acquirers) {
      List<String> bestGateways = findBestGateways(acquirer, next, countUnreachableLeaders);
      List<AcquirerExclusion> exclusions = new ArrayList<>();
      for (String gateway : gateways) {
        AcquirerExclusion pair =
            AcquirerExclusion.newBuilder().setAcquirer(acquirer).setGateway(gateway).build();
        boolean isExcluded = current.contains(pair);
        if (isExcluded == bestGateways.contains(gateway)) {
          long startMillis = previousStartMillis.getOrDefault(pair, nowMillis);
          changeStartMillis.put(pair, startMillis);
          isExcluded ^=
              nowMillis - startMillis
                  >= (isExcluded ? READMISSION_DELAY_MILLIS : EXCLUSION_DELAY_MILLIS);
        }
        if (isExcluded) {
          exclusions.add(pair);
        }
      }
      if (exclusions.size() == gateways.size()) {
        exclusions.removeIf(exclusion -> bestGateways.contains(exclusion.getGateway()));
      }
      next.addAllAcquirerExclusions(exclusions);
    }
  }

  /**
   * From format 4 a peer forwards the calls of a gateway that lacks the acquirer, and nothing
   * replaces a link to a store. Before it, a gateway without the acquirer can serve no shard.
   */
  private List<String> findBestGateways(
      String acquirer, ClusterView.Builder view, ToLongFunction<String> countUnreachableLeaders) {
    Comparator<String> byStores = Comparator.comparingLong(countUnreachableLeaders);
    Comparator<String> byAcquirer =
        Comparator.comparing(gateway -> !getReachableAcquirers.apply(gateway).contains(acquirer));
    Comparator<String> order =
        ClusterFormat.hasFormat4(view)
            ? byStores.thenComparing(byAcquirer)
            : byAcquirer.thenComparing(byStores);
    List<String> gateways = view.getLiveGatewaysList();
    return gateways.stream()
        .filter(gateway -> order.compare(gateway, Collections.min(gateways, order)) == 0)
        .toList();
  }
}
