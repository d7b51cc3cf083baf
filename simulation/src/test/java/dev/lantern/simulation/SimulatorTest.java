package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatorTest {
  private static final int SCHEDULE_COUNT = 3_000;

  @Test
  void keepsEveryInvariantUnderRandomFaults() {
    Simulator simulator = new Simulator(Schedule::runSchedule);

    simulator.runSchedules(0, SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 for a trace").isEmpty();
    assertThat(simulator.formatSummary())
        .contains("passed=" + SCHEDULE_COUNT)
        .doesNotContain("takeovers=0", "voided=0", "needed_operator=0");
  }

  @Test
  void reproducesARunFromItsSeed() {
    for (long seed = 0; seed < 10; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();

      Schedule.Result firstResult = Schedule.runSchedule(seed, firstTrace::add);
      Schedule.Result secondResult = Schedule.runSchedule(seed, secondTrace::add);

      assertThat(secondResult).isEqualTo(firstResult);
      assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    }
  }
}
