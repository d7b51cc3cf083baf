package dev.lantern.payments.resolution;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.SettingsRules;
import dev.lantern.replication.proto.AcquirerExclusion;
import dev.lantern.replication.proto.ClusterView;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Names the one gateway loop of the cluster that recovers and settles at an acquirer (P7). */
public final class AcquirerDuty {
  private AcquirerDuty() {}

  /**
   * Returns whether {@code view} assigns the acquirer to the loop at {@code address}. An exclusion
   * moves only the duties of the gateway that it names.
   *
   * @param excludedLoops the indexes of this gateway's loops that cannot reach {@code acquirer}
   */
  public static boolean isAssigned(
      ClusterView view,
      Topology topology,
      Address address,
      String acquirer,
      Set<Integer> excludedLoops) {
    List<String> candidates = new ArrayList<>(view.getLiveGatewaysList());
    for (AcquirerExclusion exclusion : view.getAcquirerExclusionsList()) {
      if (exclusion.getAcquirer().equals(acquirer)) {
        candidates.remove(exclusion.getGateway());
      }
    }
    if (candidates.isEmpty()) {
      return false;
    }
    int acquirerIndex = getSharedIndex(view, acquirer);
    int gatewayCount = view.getLiveGatewaysCount();
    String gateway = view.getLiveGateways(acquirerIndex % gatewayCount);
    if (!candidates.contains(gateway)) {
      gateway = candidates.get(acquirerIndex / gatewayCount % candidates.size());
    }
    int workerCount = topology.getNode(address.node()).workerCount();
    int firstWorkerIndex = acquirerIndex / gatewayCount % workerCount;
    int loopIndex =
        IntStream.range(firstWorkerIndex, firstWorkerIndex + workerCount)
            .map(index -> 1 + index % workerCount)
            .filter(index -> !excludedLoops.contains(index))
            .findFirst()
            .orElse(1 + firstWorkerIndex);
    return address.equals(new Address(gateway, loopIndex));
  }

  private static int getSharedIndex(ClusterView view, String acquirer) {
    int index = SettingsRules.findAcquirerIndex(view, acquirer);
    return index >= 0 ? index : acquirer.hashCode() & Integer.MAX_VALUE;
  }
}
