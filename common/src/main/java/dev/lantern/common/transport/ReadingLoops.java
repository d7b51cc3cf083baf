package dev.lantern.common.transport;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;

/**
 * Selects the loop that reads a connection. A worker loop reaches all workers of a peer over one
 * connection, whose reader passes messages on. A connection for each pair of loops would leave too
 * few messages to share a socket write.
 */
final class ReadingLoops {
  private ReadingLoops() {}

  /** Returns the loop that reads what {@code source} sends to {@code destination}. */
  static Address selectReader(Topology topology, Address source, Address destination) {
    Topology.Node sender = topology.getNode(source.node());
    Topology.Node receiver = topology.findNode(destination.node()).orElse(null);
    // An edge measures and avoids each busy loop of a gateway (I4), so it has all pairs.
    if (source.loopIndex() == 0
        || destination.loopIndex() == 0
        || sender.role() == Role.EDGE
        || (receiver != null && receiver.role() == Role.EDGE)) {
      return destination;
    }
    // The link to an unknown peer never connects.
    if (receiver == null || receiver.workerCount() == 0) {
      return new Address(destination.node(), 1);
    }
    // Between replicas, loops with the same index have the same shards. A gateway has more loops
    // than a store, so each store of a site continues where the previous one ended.
    int offset = receiver.role() == Role.GATEWAY ? countPrecedingWorkers(topology, sender) : 0;
    return new Address(
        destination.node(), 1 + (offset + source.loopIndex() - 1) % receiver.workerCount());
  }

  private static int countPrecedingWorkers(Topology topology, Topology.Node sender) {
    return sender.role() != Role.STORE
        ? 0
        : topology.getNodes(Role.STORE, sender.location()).stream()
            .takeWhile(store -> !store.name().equals(sender.name()))
            .mapToInt(Topology.Node::workerCount)
            .sum();
  }
}
