package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Which stores of a site that was absent copy the tail in a takeover. */
class TailAssignmentTest {
  private static final int SHARD_COUNT = 72;
  private static final List<String> STORES = List.of("b-store-1", "b-store-2", "b-store-3");

  private final Topology topology =
      new Topology(
          STORES.stream().map(name -> new Topology.Node(name, Role.STORE, Location.B, 2)).toList(),
          SHARD_COUNT);

  @Test
  void keepsThePreferredLeadersWhenEveryStoreIsACandidate() {
    assertThat(assignShards(STORES))
        .hasSize(SHARD_COUNT)
        .allSatisfy((shard, store) -> assertThat(store).isEqualTo(placeShard(shard).getFirst()));
  }

  @Test
  void givesEachLoopTheSameShareWhenAStoreIsMissing() {
    Stream<?> loops =
        assignShards(STORES.subList(0, 2)).entrySet().stream()
            .map(entry -> topology.getShardAddress(entry.getValue(), entry.getKey()));

    assertThat(countOccurrences(loops)).containsExactly(18L, 18L, 18L, 18L);
  }

  @Test
  void usesAStoreWhoseDiskIsSlowAfterItsStart() {
    WitnessCluster cluster = WitnessCluster.startCluster(2);
    cluster.killNodes("b-");
    cluster.runFor(2000);
    cluster.killNodes("a-");
    cluster.startNodes("b-");
    cluster.getStore("b-store-2").diskStallMillis = 400;

    cluster.waitUntil(() -> cluster.getView().getEpoch() == 2, 10_000);

    Stream<String> leaders =
        cluster.getView().getShardsList().stream().map(shard -> shard.getLeader().getNode());
    assertThat(countOccurrences(leaders)).containsExactlyInAnyOrder(4L, 4L, 5L);
  }

  private Map<Integer, String> assignShards(List<String> runningStores) {
    TailAssignment assignment = new TailAssignment(topology);
    for (int shard = 1; shard <= SHARD_COUNT; shard++) {
      assignment.addShard(
          shard, placeShard(shard).stream().filter(runningStores::contains).toList());
    }
    return assignment.assignStores();
  }

  private static List<String> placeShard(int shard) {
    return ReplicaPlacement.placeShard(shard, SHARD_COUNT, STORES, 2);
  }

  private static List<Long> countOccurrences(Stream<?> values) {
    return List.copyOf(
        values.collect(Collectors.groupingBy(Function.identity(), Collectors.counting())).values());
  }
}
