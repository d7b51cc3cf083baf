package dev.lantern.replication.witness;

import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.WitnessState;
import java.util.stream.Stream;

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
    listNodesInUse(state).forEach(node -> requireNode(node, topology));
  }

  /** Returns the stores and log replicas that {@code state} depends on, with repetitions. */
  static Stream<String> listNodesInUse(WitnessState state) {
    Stream<String> shardHosts =
        state.getView().getShardsList().stream()
            .flatMap(shard ->
                Stream.concat(
                    shard.getReplicasList().stream(),
                    shard.getInSyncList().stream().map(Member::getNode)));
    return Stream.concat(state.getStoresInServiceList().stream(), shardHosts);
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
