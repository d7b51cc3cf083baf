package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import java.util.function.LongToDoubleFunction;
import java.util.random.RandomGenerator;

/** An open-loop schedule of send times: it never depends on responses. */
final class ArrivalProcess {
  private static final long BURST_PERIOD_US = 5_000_000;
  private static final long BURST_DURATION_US = 200_000;
  private static final double INITIAL_RAMP_SHARE = 0.02;

  private final long startUs;
  private final LongToDoubleFunction nextIntervalUs;
  private double nextDueUs;
  private long endUs;

  private ArrivalProcess(long startUs, long endUs, LongToDoubleFunction nextIntervalUs) {
    this.startUs = startUs;
    this.nextIntervalUs = nextIntervalUs;
    this.nextDueUs = startUs + nextIntervalUs.applyAsDouble(startUs);
    this.endUs = endUs;
  }

  /** Returns evenly spaced arrivals. A rate of 0 gives none. */
  static ArrivalProcess createUniform(double rate, long startUs, long endUs) {
    return new ArrivalProcess(startUs, endUs, _ -> MICROS_PER_SECOND / rate);
  }

  /** Returns evenly spaced arrivals in the first {@code durationUs} of each {@code periodUs}. */
  static ArrivalProcess createIntermittent(
      double rate, long startUs, long durationUs, long periodUs, long endUs) {
    double intervalUs = MICROS_PER_SECOND / rate;
    return new ArrivalProcess(
        startUs,
        durationUs == 0 ? startUs : endUs,
        nowUs -> {
          double activeUs = (nowUs - startUs) % periodUs + intervalUs;
          return rate == 0 || activeUs < durationUs
              ? intervalUs
              : intervalUs + Math.floor(activeUs / durationUs) * (periodUs - durationUs);
        });
  }

  /**
   * Returns Poisson arrivals with periodic bursts, whose mean is {@code meanRate} once a linear
   * ramp of {@code rampUs} has passed.
   */
  static ArrivalProcess createBursty(
      double meanRate,
      double burstFactor,
      long startUs,
      long rampUs,
      long endUs,
      RandomGenerator random) {
    double burstTimeShare = (double) BURST_DURATION_US / BURST_PERIOD_US;
    double baseRate = meanRate / (1 + burstTimeShare * (burstFactor - 1));
    return new ArrivalProcess(
        startUs,
        endUs,
        nowUs -> {
          long elapsedUs = nowUs - startUs;
          boolean isBurst = elapsedUs % BURST_PERIOD_US >= BURST_PERIOD_US - BURST_DURATION_US;
          double rampShare =
              elapsedUs < rampUs ? Math.max(INITIAL_RAMP_SHARE, (double) elapsedUs / rampUs) : 1;
          double rate = baseRate * rampShare * (isBurst ? burstFactor : 1);
          return random.nextExponential() * MICROS_PER_SECOND / rate;
        });
  }

  /**
   * Returns this process from its start, with no arrival from {@code fromUs} to {@code untilUs}.
   */
  ArrivalProcess withPause(long fromUs, long untilUs) {
    return new ArrivalProcess(
        startUs,
        endUs,
        nowUs -> {
          double intervalUs = nextIntervalUs.applyAsDouble(nowUs);
          double dueUs = nowUs + intervalUs;
          return dueUs >= fromUs && dueUs < untilUs
              ? untilUs - nowUs + nextIntervalUs.applyAsDouble(untilUs)
              : intervalUs;
        });
  }

  boolean isDue(long nowUs) {
    return nextDueUs <= nowUs && nextDueUs < endUs;
  }

  /** Returns the due time of the next arrival and advances past it. */
  long takeDueTimeUs() {
    long dueUs = (long) nextDueUs;
    nextDueUs += nextIntervalUs.applyAsDouble(dueUs);
    return dueUs;
  }

  boolean isFinished(long nowUs) {
    return nowUs >= endUs && !isDue(nowUs);
  }

  void stopAt(long stopUs) {
    endUs = Math.min(endUs, stopUs);
  }
}
