package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.WitnessState;
import org.junit.jupiter.api.Test;

class ReplicaPlacementTest {
  private final Topology topology = WitnessCluster.createTopology(2, 1);
  private final WitnessState.Builder state = InitialState.createState(topology, 1).toBuilder();

  @Test
  void keepsTheOldReplicaUntilTheNewMemberHasEverySegment() {
    ShardConfiguration.Builder shard = state.getViewBuilder().getShardsBuilder(0);
    String oldStore = shard.getReplicasList().contains("a-store-1") ? "a-store-1" : "a-store-2";
    String newStore = oldStore.equals("a-store-1") ? "a-store-2" : "a-store-1";
    shard.addReplicas(newStore).addInSyncBuilder().setNode(newStore);

    advancePlacement(false);
    assertThat(state.getView().getShards(0).getReplicasList()).contains(oldStore, newStore);

    advancePlacement(true);
    assertThat(state.getView().getShards(0).getReplicasList())
        .contains(newStore)
        .doesNotContain(oldStore);
  }

  private void advancePlacement(boolean isWholeCopy) {
    new ReplicaPlacement(topology, state, Location.A, _ -> true, _ -> {})
        .advancePlacement((_, _) -> isWholeCopy);
  }
}
