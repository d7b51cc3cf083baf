package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StaleScheduleTest {
  private static final int SCHEDULE_COUNT = 60;

  @Test
  void servesCorrectlyWhileSegmentsAreMissing() {
    Simulator simulator = new Simulator(StaleSchedule::runSchedule);

    simulator.runSchedules(0, SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 stale").isEmpty();
    assertThat(simulator.formatSummary())
        .contains("passed=" + SCHEDULE_COUNT)
        .doesNotContain("takeovers=0");
  }
}
