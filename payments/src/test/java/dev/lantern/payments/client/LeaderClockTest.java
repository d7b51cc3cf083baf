package dev.lantern.payments.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.GrantTiming;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class LeaderClockTest {
  /** The leader's clock is ahead of the local one by this much. */
  private static final long OFFSET_NANOS = 1_000_000;

  private final LeaderClock clock = new LeaderClock();

  @BeforeEach
  void recordFastGrant() {
    assertThat(clock.computeAppliedNanos(createTiming(1, 60, 0), 0, 61)).isZero();
  }

  @Test
  void datesAQueuedRequestByAnEarlierFastOneLessTheDrift() {
    assertThat(clock.computeAppliedNanos(createTiming(1, 10_060, 500), 1_000, 10_061))
        .isEqualTo(10_000 - 200 - 500 - 10);
  }

  @Test
  void usesNoBoundOfAnotherTerm() {
    assertThat(clock.computeAppliedNanos(createTiming(2, 10_060, 0), 1_000, 10_061))
        .isEqualTo(1_000);
  }

  @Test
  void discardsABoundThatFollowsTheResponse() {
    assertThat(clock.computeAppliedNanos(createTiming(1, 10_060, 0), 1_000, 1_061))
        .isEqualTo(1_000);
  }

  private static GrantTiming createTiming(long term, long localNanos, long intentAgeNanos) {
    return GrantTiming.newBuilder()
        .setTerm(term)
        .setMonotonicNanos(localNanos + OFFSET_NANOS)
        .setIntentAgeNanos(intentAgeNanos)
        .build();
  }
}
