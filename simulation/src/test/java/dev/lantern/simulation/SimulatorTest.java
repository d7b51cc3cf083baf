package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatorTest {
  private static final int SCHEDULE_COUNT = 3_000;
  private static final int SETTLEMENT_SCHEDULE_COUNT = 300;

  @Test
  void keepsEveryInvariantUnderRandomFaults() {
    Simulator simulator = new Simulator(Schedule::runSchedule);

    simulator.runSchedules(0, SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed())
        .as("run bin/simulate SEED 1 replication for a trace")
        .isEmpty();
    assertThat(simulator.formatSummary())
        .contains("passed=" + SCHEDULE_COUNT)
        .doesNotContain("takeovers=0", "voided=0", "needed_operator=0");
  }

  @Test
  void settlesEveryApprovalOverSeveralDays() {
    Simulator simulator = new Simulator(Simulator.findRunner("settlement"));
    simulator.runSchedules(0, SETTLEMENT_SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed())
        .as("run bin/simulate SEED 1 settlement for a trace")
        .isEmpty();
    assertThat(simulator.formatSummary())
        .contains("passed=" + SETTLEMENT_SCHEDULE_COUNT)
        .doesNotContain("takeovers=0", "voided=0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"replication", "settlement"})
  void reproducesARunFromItsSeed(String kind) {
    Simulator.ScheduleRunner runner = Simulator.findRunner(kind);
    for (long seed = 0; seed < 10; seed++) {
      List<String> firstTrace = new ArrayList<>();
      List<String> secondTrace = new ArrayList<>();

      Schedule.Result firstResult = runner.runSchedule(seed, firstTrace::add);
      Schedule.Result secondResult = runner.runSchedule(seed, secondTrace::add);

      assertThat(secondResult).isEqualTo(firstResult);
      assertThat(secondTrace).isNotEmpty().isEqualTo(firstTrace);
    }
  }
}
