package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.replication.proto.ClusterView;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class AcquirerExclusionsTest {
  private static final List<String> ALL_ACQUIRERS = List.of("x", "y");

  private final Map<String, List<String>> acquirersByGateway = new HashMap<>();
  private final Map<String, Long> unreachableLeaderCounts = new HashMap<>();
  private final ClusterView.Builder view =
      ClusterView.newBuilder().addLiveGateways("g1").addLiveGateways("g2");
  private final AcquirerExclusions exclusions =
      new AcquirerExclusions(gateway -> acquirersByGateway.getOrDefault(gateway, ALL_ACQUIRERS));
  private long nowMillis;

  @Test
  void excludesAGatewayOnlyFromTheAcquirerThatItLost() {
    acquirersByGateway.put("g1", List.of("y"));

    assertThat(runFor(900)).isEmpty();
    assertThat(runFor(200)).containsExactly("x g1");
  }

  @Test
  void excludesAGatewayThatMissesALeaderUnlessOnlyItReachesTheAcquirer() {
    unreachableLeaderCounts.put("g1", 1L);
    acquirersByGateway.put("g2", List.of("x"));

    assertThat(runFor(1_100)).containsExactly("x g1", "y g2");
  }

  @Test
  void prefersTheGatewayThatReachesEveryLeaderOnceCallsCanBeForwarded() {
    view.setFormatVersion(FormatVersions.FORMAT_4);
    unreachableLeaderCounts.put("g1", 1L);
    acquirersByGateway.put("g2", List.of("x"));

    assertThat(runFor(1_100)).containsExactly("x g1", "y g1");
  }

  @Test
  void excludesAGatewayThatMissesALeaderFromAnAcquirerThatOnlyTheStandbyMayReach() {
    view.getSettingsBuilder().addAcquirersBuilder().getIdentityBuilder().setName("z");
    unreachableLeaderCounts.put("g1", 1L);

    assertThat(runFor(1_100)).contains("z g1");
  }

  @Test
  void excludesNoGatewayForAFaultThatAllShare() {
    acquirersByGateway.putAll(Map.of("g1", List.of("y"), "g2", List.of("y")));
    unreachableLeaderCounts.putAll(Map.of("g1", 1L, "g2", 1L));

    assertThat(runFor(5_000)).isEmpty();
  }

  @Test
  void readmitsAFlappingGatewayOnlyAfterThirtySteadySeconds() {
    for (int cycle = 0; cycle < 4; cycle++) {
      acquirersByGateway.put("g1", List.of("y"));
      runFor(2_000);
      acquirersByGateway.clear();
      assertThat(runFor(29_000)).containsExactly("x g1");
    }

    assertThat(runFor(1_100)).isEmpty();
  }

  @Test
  void readmitsAGatewayEarlyWhenItsPeerFails() {
    acquirersByGateway.put("g1", List.of("y"));
    runFor(2_000);
    acquirersByGateway.clear();
    acquirersByGateway.put("g2", List.of("y"));
    assertThat(runFor(1_100)).containsExactly("x g2");

    view.clearLiveGateways().addLiveGateways("g2");

    assertThat(runFor(50)).isEmpty();
  }

  private List<String> runFor(long durationMillis) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis += 50) {
      exclusions.updateExclusions(
          view, gateway -> unreachableLeaderCounts.getOrDefault(gateway, 0L), nowMillis);
    }
    return view.getAcquirerExclusionsList().stream()
        .map(exclusion -> exclusion.getAcquirer() + " " + exclusion.getGateway())
        .toList();
  }
}
