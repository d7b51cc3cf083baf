package dev.lantern.common.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

final class WarmUpRunnerTest {
  private static final long ROUND_MILLIS = 100;

  private long nowMillis;

  @Test
  void endsAfterTheFirstWindowWithAnIdleCompiler() {
    runRounds(9_000, () -> true);

    assertThat(nowMillis).isEqualTo(12_000);
  }

  @Test
  void endsAtTheTimeoutIfTheCompilerStaysBusy() {
    runRounds(Long.MAX_VALUE, () -> true);

    assertThat(nowMillis).isEqualTo(45_000);
  }

  @Test
  void endsAsSoonAsTheNodeIsNoLongerAStandby() {
    runRounds(Long.MAX_VALUE, () -> nowMillis < 500);

    assertThat(nowMillis).isEqualTo(500);
  }

  private void runRounds(long compilationEndMillis, BooleanSupplier isStandby) {
    WarmUpRunner.runRounds(
        () -> nowMillis += ROUND_MILLIS,
        isStandby,
        () -> nowMillis,
        () -> Math.min(nowMillis, compilationEndMillis));
  }
}
