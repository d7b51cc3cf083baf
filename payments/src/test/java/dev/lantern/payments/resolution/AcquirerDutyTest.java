package dev.lantern.payments.resolution;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Address;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class AcquirerDutyTest {
  private static final List<String> GATEWAYS = List.of("g1", "g2");
  private static final List<String> CONNECTED = List.of("x");
  private static final List<String> DISCONNECTED = List.of();

  private final Topology topology =
      new Topology(
          GATEWAYS.stream()
              .map(name -> new Topology.Node(name, Role.GATEWAY, Location.A, 2))
              .toList(),
          1);
  private final ClusterView.Builder view =
      ClusterView.newBuilder()
          .setFormatVersion(FormatVersions.FORMAT_3)
          .addAllLiveGateways(GATEWAYS);
  private final LoopExclusions exclusions = new LoopExclusions();

  AcquirerDutyTest() {
    view.getSettingsBuilder().addAcquirersBuilder().getIdentityBuilder().setName("x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"x", "not-yet-in-the-view"})
  void assignsOneLoop(String acquirer) {
    assertThat(findAssignedLoops(acquirer)).hasSize(1);
  }

  @Test
  void movesOnlyAwayFromALoopThatStaysDisconnectedBesideAConnectedOne() {
    assertThat(runPeriods(20, DISCONNECTED, DISCONNECTED)).isEqualTo(1);
    assertThat(runPeriods(2, DISCONNECTED, CONNECTED)).isEqualTo(1);
    assertThat(runPeriods(3, DISCONNECTED, CONNECTED)).isEqualTo(2);
    assertThat(runPeriods(20, CONNECTED, CONNECTED)).isEqualTo(2);
    assertThat(runPeriods(5, CONNECTED, DISCONNECTED)).isEqualTo(1);
  }

  /** Returns the index of the loop that then has the duty. */
  private int runPeriods(int periodCount, List<String> firstLoop, List<String> secondLoop) {
    for (int period = 0; period < periodCount; period++) {
      exclusions.updateExclusions(List.of(firstLoop, secondLoop));
    }
    List<Address> loops = findAssignedLoops("x");
    assertThat(loops).hasSize(1);
    return loops.getFirst().loopIndex();
  }

  private List<Address> findAssignedLoops(String acquirer) {
    Set<Integer> excludedLoops = exclusions.getExclusions().getOrDefault(acquirer, Set.of());
    return GATEWAYS.stream()
        .flatMap(gateway -> IntStream.of(1, 2).mapToObj(index -> new Address(gateway, index)))
        .filter(address ->
            AcquirerDuty.isAssigned(view.build(), topology, address, acquirer, excludedLoops))
        .toList();
  }
}
