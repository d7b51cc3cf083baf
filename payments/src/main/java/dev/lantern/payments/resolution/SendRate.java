package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import java.util.concurrent.TimeUnit;

/** Finds the rate of an acquirer whose limit is unknown, from the calls that it answers. */
final class SendRate {
  private static final double MIN_CALLS_PER_SECOND = 2;
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The calls that were in flight at a decrease cause no further one. */
  private static final long DECREASE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** For this long after a decrease, the rate grows by 5% a second. Then it doubles in one. */
  private static final long SLOW_GROWTH_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final int maxCallsPerSecond;
  private double callsPerSecond;
  private boolean hasDecreased;
  private long decreasedAtNanos;

  /**
   * The calls that were not postponed, in the second with {@code secondIndex} and the one before.
   */
  private int answerCount;

  private int previousAnswerCount;
  private long secondIndex;

  SendRate(int maxCallsPerSecond) {
    this.maxCallsPerSecond = maxCallsPerSecond;
    this.callsPerSecond = maxCallsPerSecond;
  }

  int getCallsPerSecond() {
    return (int) callsPerSecond;
  }

  void recordResult(Status status, long nowNanos) {
    advanceSecond(Math.floorDiv(nowNanos, SECOND_NANOS));
    long ageNanos = hasDecreased ? nowNanos - decreasedAtNanos : Long.MAX_VALUE;

    if (!CallResults.isPostponed(status)) {
      answerCount++;
      double increase = ageNanos < SLOW_GROWTH_NANOS ? 0.05 : 0.7;
      callsPerSecond = Math.min(maxCallsPerSecond, callsPerSecond + increase);
    } else if (status == Status.RATE_LIMITED && ageNanos >= DECREASE_PERIOD_NANOS) {
      // A host that counts whole seconds refuses the rest of one, so its answers set a floor.
      double floor =
          Math.max(MIN_CALLS_PER_SECOND, 0.9 * Math.max(answerCount, previousAnswerCount));
      callsPerSecond = Math.min(callsPerSecond, Math.max(floor, callsPerSecond / 2));
      hasDecreased = true;
      decreasedAtNanos = nowNanos;
    }
  }

  private void advanceSecond(long index) {
    if (index != secondIndex) {
      previousAnswerCount = index == secondIndex + 1 ? answerCount : 0;
      answerCount = 0;
      secondIndex = index;
    }
  }
}
