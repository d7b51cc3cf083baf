package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every kind of schedule, with one witness at each location. */
class SpreadScheduleTest {
  @ParameterizedTest
  @CsvSource({"replication, 400", "settlement, 30", "edge, 80", "slow, 30", "stale, 20"})
  void keepsEveryInvariant(String kind, int scheduleCount) {
    Simulator simulator = new Simulator(Simulator.findRunner(kind));

    simulator.runSchedules(SimulatedCluster.FIRST_SPREAD_SEED, scheduleCount);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 " + kind).isEmpty();
    assertThat(simulator.formatSummary())
        .contains("passed=" + scheduleCount)
        .doesNotContain("takeovers=0");
  }
}
