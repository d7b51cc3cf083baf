package dev.lantern.payments.resolution;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.AcquirerExclusion;
import dev.lantern.replication.proto.ClusterView;
import java.util.ArrayList;
import java.util.List;

/** Names the one gateway loop of the cluster that recovers and settles at an acquirer (P7). */
public final class AcquirerDuty {
  private AcquirerDuty() {}

  /**
   * Returns whether {@code view} assigns the acquirer to the loop at {@code address}. An exclusion
   * moves only the duties of the gateway that it names.
   *
   * @param acquirerIndex the index of {@code acquirer} in the configuration
   */
  public static boolean isAssigned(
      ClusterView view, Topology topology, Address address, String acquirer, int acquirerIndex) {
    List<String> candidates = new ArrayList<>(view.getLiveGatewaysList());
    for (AcquirerExclusion exclusion : view.getAcquirerExclusionsList()) {
      if (exclusion.getAcquirer().equals(acquirer)) {
        candidates.remove(exclusion.getGateway());
      }
    }
    if (candidates.isEmpty()) {
      return false;
    }
    int gatewayCount = view.getLiveGatewaysCount();
    String gateway = view.getLiveGateways(acquirerIndex % gatewayCount);
    if (!candidates.contains(gateway)) {
      gateway = candidates.get(acquirerIndex / gatewayCount % candidates.size());
    }
    int workerCount = topology.getNode(address.node()).workerCount();
    return address.equals(new Address(gateway, 1 + acquirerIndex / gatewayCount % workerCount));
  }
}
