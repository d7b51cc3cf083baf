package dev.lantern.sandbox.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Result;
import java.time.Duration;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long FAULT_AT_MS = 5_000;

  @Test
  void reportsNoGapWhenOnePercentIsLate() {
    assertThat(createTimeline(timeMs -> timeMs % 100 == 0 ? 501 : 500).getTakeoverGap(FAULT_AT_MS))
        .hasValue(Duration.ZERO);
  }

  @Test
  void endsTheGapWithTheLastLatePayments() {
    Timeline timeline = createTimeline(timeMs -> timeMs >= 5_000 && timeMs < 7_550 ? 501 : 120);

    assertThat(timeline.getTakeoverGap(FAULT_AT_MS)).hasValue(Duration.ofMillis(2_600));
  }

  @Test
  void extendsTheGapToLaterRelapse() {
    Timeline timeline = createTimeline(timeMs -> timeMs >= 12_000 && timeMs < 12_020 ? 900 : 120);

    assertThat(timeline.getTakeoverGap(FAULT_AT_MS)).hasValue(Duration.ofMillis(7_100));
  }

  @Test
  void reportsNoRecoveryWhenTheLastSecondIsLate() {
    assertThat(createTimeline(timeMs -> timeMs >= 5_000 ? 900 : 120).getTakeoverGap(FAULT_AT_MS))
        .isEmpty();
  }

  @Test
  void leavesPaymentsInDoubtOutOfTheLongestWait() {
    Timeline timeline =
        createTimeline(timeMs -> timeMs == 5_500 ? 1_900 : timeMs == 9_000 ? 3_000 : 120);
    timeline.addExchange(
        Exchange.newBuilder()
            .setSubmittedAtUs(5_050_000)
            .setReceivedAtUs(40_000_000)
            .setResult(Result.APPROVED)
            .build());

    assertThat(timeline.getLongestWait(FAULT_AT_MS, Duration.ofSeconds(2))).hasMillis(1_900);
  }

  @Test
  void subtractsTheAcquirerTime() {
    assertThat(createTimeline(_ -> 120).sumBySubmission(0, 20).getAddedLatencyMs(99))
        .isEqualTo(120);
  }

  /** One payment a millisecond for 20 s. */
  private static Timeline createTimeline(LongUnaryOperator addedLatencyMsAtTime) {
    Timeline timeline = new Timeline(0);
    for (long timeMs = 0; timeMs < 20_000; timeMs++) {
      timeline.addExchange(
          Exchange.newBuilder()
              .setSubmittedAtUs(timeMs * 1000)
              .setAcquirerTimeUs(800_000)
              .setReceivedAtUs((timeMs + 800 + addedLatencyMsAtTime.applyAsLong(timeMs)) * 1000)
              .setResult(Result.APPROVED)
              .setCompletedOperation(true)
              .build());
    }
    return timeline;
  }
}
