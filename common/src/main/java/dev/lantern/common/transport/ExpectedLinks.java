package dev.lantern.common.transport;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import java.util.List;

/**
 * The links that a takeover or a repair needs at once, and that are therefore opened in advance.
 * The receiver opens the opposite direction. Any other link opens on first use.
 */
final class ExpectedLinks {
  private ExpectedLinks() {}

  /** Returns the loops of {@code peer} to which {@code source} keeps a connection. */
  static List<Address> listDestinations(Topology topology, Address source, Topology.Node peer) {
    Topology.Node local = topology.getNode(source.node());
    boolean areReplicas = hostsShards(local) && hostsShards(peer);
    boolean areNeighbors =
        local.location() == peer.location()
            && hostsShards(local) != hostsShards(peer)
            && local.role() != Role.RELAY
            && peer.role() != Role.RELAY;
    if (source.loopIndex() == 0) {
      boolean readsMerchants = areNeighbors && local.role() == Role.GATEWAY;
      return readsMerchants
          ? List.of(topology.getShardAddress(peer.name(), Topology.SYSTEM_SHARD))
          : List.of();
    }
    boolean offersResults = local.role() == Role.RELAY && peer.role() == Role.STORE;
    boolean isExpected = peer.workerCount() > 0 && (areReplicas || areNeighbors || offersResults);
    return isExpected ? List.of(new Address(peer.name(), 1)) : List.of();
  }

  /** Returns whether nodes with these roles ever exchange a message. */
  static boolean arePeers(Role first, Role second) {
    Role other = first == Role.EDGE ? second : first;
    return (first != Role.EDGE && second != Role.EDGE)
        || other == Role.GATEWAY
        || other == Role.WITNESS;
  }

  private static boolean hostsShards(Topology.Node node) {
    return node.role() == Role.STORE || node.role() == Role.LOG_REPLICA;
  }
}
