package dev.lantern.gateway.admission;

/**
 * Recognizes delay that refusing requests does not reduce, such as that of a rerouted link or of
 * one slow store. Steering against it would refuse nearly every request.
 *
 * <p>A bottleneck with a standing queue completes requests at its full capacity. So if completions
 * fall far below their rate at the start of the overload, keep falling, and the delay stays, it is
 * not a queue. If they level off, the capacity has dropped.
 */
final class FixedDelayDetector {
  private static final double MAX_COMPLETION_SHARE = 0.5;
  private static final double MAX_CONTINUED_COMPLETION_SHARE = 0.8;

  /** Below this the controller lowers admissions too slowly to tell the two cases apart. */
  private static final double SLOW_CORRECTION_DELAY_MILLIS = 200;

  /** Samples are capped at 1 s, so subtracting more would hide every later queue. */
  private static final double MAX_FIXED_DELAY_MILLIS = 700;

  private static final int REQUIRED_TICK_COUNT = 10;

  /** The estimate follows a falling delay within about 50 ticks. */
  private static final double DECAY_SMOOTHING = 0.02;

  private double fixedDelayMillis;
  private double initialCompletionRate;
  private double firstTickCompletionRate;
  private double delaySumMillis;
  private int tickCount;

  /** Returns the part of a tick's {@code delayMillis} that may be a queue. */
  double subtractFixedDelay(double delayMillis, boolean hasCompletions) {
    if (hasCompletions) {
      fixedDelayMillis -= DECAY_SMOOTHING * Math.max(0, fixedDelayMillis - delayMillis);
    }
    return Math.max(0, delayMillis - fixedDelayMillis);
  }

  void startOverload(double completionRate) {
    initialCompletionRate = completionRate;
    discardTicks();
  }

  /**
   * Records a tick of an overload in which the delay exceeded the lowest target.
   *
   * @return whether the delay has proved to be fixed, and is subtracted from now on
   */
  boolean recordDelayedTick(double delayMillis, double completionRate) {
    if (completionRate >= MAX_COMPLETION_SHARE * initialCompletionRate) {
      discardTicks();
      return false;
    }
    if (tickCount == 0) {
      firstTickCompletionRate = completionRate;
    }
    delaySumMillis += delayMillis;
    if (++tickCount < REQUIRED_TICK_COUNT) {
      return false;
    }
    double meanDelayMillis = delaySumMillis / tickCount;
    discardTicks();
    boolean hasLeveledOff =
        meanDelayMillis > SLOW_CORRECTION_DELAY_MILLIS
            && completionRate > MAX_CONTINUED_COMPLETION_SHARE * firstTickCompletionRate;
    if (hasLeveledOff) {
      initialCompletionRate = completionRate;
      return false;
    }
    if (fixedDelayMillis + meanDelayMillis > MAX_FIXED_DELAY_MILLIS) {
      return false;
    }
    fixedDelayMillis += meanDelayMillis;
    return true;
  }

  private void discardTicks() {
    delaySumMillis = 0;
    tickCount = 0;
  }
}
