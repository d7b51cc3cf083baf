package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CustomerScheduleTest {
  private static final int SCHEDULE_COUNT = 100;

  @Test
  void savedCardsPayOnlyForTheirCustomersAndUntilTheirRemoval() {
    Simulator simulator = new Simulator(CustomerSchedule::runSchedule);
    simulator.runSchedules(0, SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 customers").isEmpty();
    assertThat(simulator.formatSummary())
        .contains("passed=" + SCHEDULE_COUNT)
        .doesNotContain("takeovers=0", "voided=0");
  }
}
