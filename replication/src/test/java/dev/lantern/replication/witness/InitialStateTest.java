package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.WitnessState;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InitialStateTest {
  @ParameterizedTest
  @CsvSource({"1, 12, 1", "2, 1, 2", "3, 3, 2", "3, 12, 1", "3, 12, 2", "5, 12, 3", "32, 128, 2"})
  void placesReplicasEvenlyWithNoMoveDue(int storeCount, int paymentShardCount, int replicaCount) {
    Topology topology = WitnessCluster.createTopology(storeCount, paymentShardCount);
    WitnessState state = InitialState.createState(topology, replicaCount);

    List<List<String>> placements =
        state.getView().getShardsList().stream()
            .map(shard -> shard.getReplicasList().stream().filter(n -> n.startsWith("a-")).toList())
            .toList();
    assertThat(placements)
        .allSatisfy(stores -> assertThat(stores).hasSize(replicaCount).doesNotHaveDuplicates());
    assertEven(placements.stream().flatMap(List::stream), storeCount);
    assertEven(placements.stream().map(List::getFirst), Math.min(storeCount, placements.size()));
    assertThat(
            new ReplicaPlacement(topology, state.toBuilder(), Location.A, _ -> true, _ -> {})
                .isMoving())
        .isFalse();
  }

  private static void assertEven(Stream<String> stores, int expectedStoreCount) {
    LongSummaryStatistics counts =
        stores
            .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
            .values()
            .stream()
            .collect(Collectors.summarizingLong(Long::longValue));
    assertThat(counts.getCount()).isEqualTo(expectedStoreCount);
    assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
  }
}
