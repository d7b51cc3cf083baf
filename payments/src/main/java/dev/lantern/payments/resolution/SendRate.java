package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the rate near the unknown limit of an acquirer. A refusal can concern only one merchant or
 * call, so the rate never falls below a multiple of the calls that the acquirer answers.
 */
final class SendRate {
  private static final double MIN_CALLS_PER_SECOND = 20;
  private static final double MIN_CALLS_PER_ANSWER = 2;

  /** The rate doubles in a second in which every call is answered. */
  private static final double INCREASE_PER_ANSWER = 0.7;

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The calls that were in flight at a decrease cause no further one. */
  private static final long DECREASE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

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
      callsPerSecond = Math.min(maxCallsPerSecond, callsPerSecond + INCREASE_PER_ANSWER);
    } else if (status == Status.RATE_LIMITED && ageNanos >= DECREASE_PERIOD_NANOS) {
      // A host that counts whole seconds refuses the rest of one, so its answers set a floor.
      double floor =
          MIN_CALLS_PER_SECOND + MIN_CALLS_PER_ANSWER * Math.max(answerCount, previousAnswerCount);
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
