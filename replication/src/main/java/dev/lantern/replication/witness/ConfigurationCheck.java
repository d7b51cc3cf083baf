package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.WitnessState;

/**
 * Stops a witness whose configuration cannot describe the committed state. It would otherwise stop
 * only once it leads, which a rolling restart reveals after all three have the wrong file.
 */
final class ConfigurationCheck {
  private ConfigurationCheck() {}

  static void requireMatch(WitnessState state, Topology topology) {
    int paymentShardCount = state.getView().getShardsCount() - 1;
    if (paymentShardCount != topology.getPaymentShardCount()) {
      throw new IllegalStateException(
          "The cluster was initialized with %d payment shards, but the configuration has %d"
              .formatted(paymentShardCount, topology.getPaymentShardCount()));
    }
    state.getStoresInServiceList().forEach(store -> requireNode(store, topology));
    for (ShardConfiguration shard : state.getView().getShardsList()) {
      shard.getReplicasList().forEach(store -> requireNode(store, topology));
      shard.getInSyncList().forEach(member -> requireNode(member.getNode(), topology));
    }
  }

  private static void requireNode(String node, Topology topology) {
    if (topology.findNode(node).isEmpty()) {
      throw new IllegalStateException(
          ("The cluster still uses node %s, which the configuration lacks. Put it back, and remove it"
                  + " only once it is retired and in no in-sync set")
              .formatted(node));
    }
  }
}
