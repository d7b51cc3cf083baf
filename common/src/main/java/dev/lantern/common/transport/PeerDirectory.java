package dev.lantern.common.transport;

import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.runtime.Topology;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The peers' resolved addresses, so that no event loop waits for DNS. Thread-safe. */
public final class PeerDirectory {
  private final Topology topology;
  private final Map<String, InetSocketAddress> addressesByNode = new ConcurrentHashMap<>();

  public PeerDirectory(Topology topology) {
    this.topology = topology;
  }

  public Topology getTopology() {
    return topology;
  }

  /** Resolves {@code nodes}, which blocks. A node keeps its last address while DNS fails. */
  public void updateNodes(List<NodeConfiguration> nodes) {
    topology.updateNodes(nodes.stream().map(NodeConfiguration::toTopologyNode).toList());
    addressesByNode
        .keySet()
        .retainAll(nodes.stream().map(NodeConfiguration::name).collect(Collectors.toSet()));
    for (NodeConfiguration node : nodes) {
      InetSocketAddress address = node.peer().advertised().toSocketAddress();
      if (address.isUnresolved()) {
        addressesByNode.putIfAbsent(node.name(), address);
      } else {
        addressesByNode.put(node.name(), address);
      }
    }
  }

  /** Returns whether {@code node} is in the configuration file now. */
  boolean containsNode(String node) {
    return addressesByNode.containsKey(node);
  }

  Optional<InetSocketAddress> findAddress(String node) {
    return Optional.ofNullable(addressesByNode.get(node)).filter(found -> !found.isUnresolved());
  }
}
