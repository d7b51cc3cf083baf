package dev.lantern.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.api.BrowserThrottle.Result;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BrowserThrottleTest {
  private long nowNanos;
  private final BrowserThrottle throttle = new BrowserThrottle(() -> nowNanos);

  @Test
  void aCardTesterGetsAFewHundredAttemptsAnHourAndHarmsNoOtherMerchant() {
    int admittedCount =
        runAttempts(/* perSecond= */ 100, /* seconds= */ 3_600, /* approvalInterval= */ 20);

    assertThat(admittedCount).isBetween(400, 700);
    assertThat(throttle.tryAdmit(2, /* isAttempt= */ true)).isNotNull();
    assertThat(throttle.tryAdmit(1, /* isAttempt= */ false)).isNotNull();
  }

  @Test
  void aSaleWithOneDeclineInTwoIsNeverRefused() {
    assertThat(runAttempts(/* perSecond= */ 150, /* seconds= */ 60, /* approvalInterval= */ 2))
        .isEqualTo(9_000);
  }

  @Test
  void aBurstOfOtherRequestsIsLimitedUntilTheNextSecond() {
    assertThat(IntStream.range(0, 5_000).filter(_ -> throttle.tryAdmit(1, false) != null).count())
        .isEqualTo(1_000);
    nowNanos += TimeUnit.SECONDS.toNanos(1);
    assertThat(throttle.tryAdmit(1, false)).isNotNull();
  }

  /** Returns how many attempts are admitted, if each gets its result one second later. */
  private int runAttempts(int perSecond, int seconds, int approvalInterval) {
    int admittedCount = 0;
    for (int second = 0; second < seconds; second++) {
      List<Consumer<Result>> attempts =
          IntStream.range(0, perSecond)
              .mapToObj(_ -> throttle.tryAdmit(1, true))
              .filter(Objects::nonNull)
              .toList();
      nowNanos += TimeUnit.SECONDS.toNanos(1);
      for (Consumer<Result> attempt : attempts) {
        attempt.accept(++admittedCount % approvalInterval == 0 ? Result.APPROVED : Result.DECLINED);
      }
    }
    return admittedCount;
  }
}
