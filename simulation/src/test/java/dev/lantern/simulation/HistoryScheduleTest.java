package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HistoryScheduleTest {
  private static final int SCHEDULE_COUNT = 40;

  @Test
  void deletesNoLastCopyWhileMembersLackSegments() {
    Simulator simulator = new Simulator(HistorySchedule::runSchedule);

    simulator.runSchedules(0, SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 history").isEmpty();
    assertThat(simulator.formatSummary()).contains("passed=" + SCHEDULE_COUNT);
  }
}
