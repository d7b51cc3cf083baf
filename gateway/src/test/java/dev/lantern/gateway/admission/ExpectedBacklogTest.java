package dev.lantern.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An excess is not refused while a finite backlog is expected. */
final class ExpectedBacklogTest {
  /** Below the queues' timeout, which applies to an expected backlog too. */
  private static final double OVERLOAD_SECONDS = 4.8;

  private final SimulatedTraffic traffic = new SimulatedTraffic(4);

  @ParameterizedTest
  @CsvSource({"5, false", "10, true"})
  void refusesNothingForTenSecondsAfterATakeover(int elapsedSeconds, boolean isRefused) {
    traffic.loops.forEach(AdmissionController::expectTakeoverBacklog);

    assertThat(countRefusals(elapsedSeconds) > 0).isEqualTo(isRefused);
  }

  @ParameterizedTest
  @CsvSource({"15, false", "20, true"})
  void refusesNothingForTwentySecondsAfterAColdStart(int elapsedSeconds, boolean isRefused) {
    traffic.loops.forEach(AdmissionController::expectBacklog);

    assertThat(countRefusals(elapsedSeconds) > 0).isEqualTo(isRefused);
  }

  private long countRefusals(int secondsBeforeOverload) {
    traffic.offerTraffic(0.5, 0, secondsBeforeOverload);
    return traffic.offerTraffic(1.3, 0, OVERLOAD_SECONDS).refusedCount;
  }
}
