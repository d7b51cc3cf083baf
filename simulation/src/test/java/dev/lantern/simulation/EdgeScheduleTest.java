package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class EdgeScheduleTest {
  private static final int SCHEDULE_COUNT = 150;

  @Test
  void keepsEveryInvariantBehindTheEdges() {
    Simulator simulator = new Simulator(EdgeSchedule::runSchedule);

    simulator.runSchedules(0, SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 edge").isEmpty();
    assertThat(simulator.formatSummary())
        .contains("passed=" + SCHEDULE_COUNT)
        .doesNotContain("takeovers=0", "voided=0");
  }

  @Test
  void reproducesARunFromItsSeed() {
    for (long seed = 0; seed < 4; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();

      Schedule.Result firstResult = EdgeSchedule.runSchedule(seed, firstTrace::add);

      assertThat(EdgeSchedule.runSchedule(seed, secondTrace::add)).isEqualTo(firstResult);
      assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    }
  }
}
