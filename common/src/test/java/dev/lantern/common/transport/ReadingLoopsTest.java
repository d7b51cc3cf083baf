package dev.lantern.common.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class ReadingLoopsTest {
  private static final List<String> STORES = List.of("store-1", "store-2", "store-3");
  private static final Topology TOPOLOGY =
      new Topology(
          List.of(
              new Topology.Node("gateway", Role.GATEWAY, Location.A, 5),
              new Topology.Node("edge", Role.EDGE, Location.THIRD, 2),
              new Topology.Node("store-1", Role.STORE, Location.A, 2),
              new Topology.Node("store-2", Role.STORE, Location.A, 2),
              new Topology.Node("store-3", Role.STORE, Location.A, 2)),
          12);

  @Test
  void spreadsTheStoresOverEveryLoopOfAGateway() {
    assertThat(
            STORES.stream()
                .flatMap(store ->
                    Stream.of(1, 2).map(index -> selectReaderIndex(store, index, "gateway", 4))))
        .containsExactly(1, 2, 3, 4, 5, 1);
  }

  @Test
  void connectsReplicasLoopsWithTheSameIndex() {
    assertThat(STORES).allMatch(store -> selectReaderIndex(store, 2, "store-1", 1) == 2);
  }

  @Test
  void connectsAnEdgeWithEachLoop() {
    assertThat(selectReaderIndex("edge", 1, "gateway", 4)).isEqualTo(4);
    assertThat(selectReaderIndex("gateway", 1, "edge", 2)).isEqualTo(2);
  }

  private static int selectReaderIndex(
      String source, int sourceIndex, String target, int targetIndex) {
    return ReadingLoops.selectReader(
            TOPOLOGY, new Address(source, sourceIndex), new Address(target, targetIndex))
        .loopIndex();
  }
}
