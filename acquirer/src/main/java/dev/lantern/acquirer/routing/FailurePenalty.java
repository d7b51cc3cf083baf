package dev.lantern.acquirer.routing;

/**
 * Lowers one acquirer's weight until its excess failures fit a budget.
 *
 * <p>The penalty is a cumulative sum (CUSUM). Each failure adds 1, each call takes off the
 * tolerated ratio, and each recovery period takes off 1. Beyond a threshold, each unit halves the
 * weight. The weight therefore settles where the acquirer has one excess failure in a recovery
 * period, whatever its error ratio, and afterwards doubles in each period
 * (journal/acquirer-weights.md).
 */
final class FailurePenalty {
  /** So many failures in a short time are no evidence yet. */
  private static final double THRESHOLD = 3;

  /** The error ratio is that of about this many calls, or of this time if that is shorter. */
  private static final double WINDOW_CALL_COUNT = 500;

  private static final double WINDOW_SECONDS = 5;

  private double recentCallCount;
  private double recentFailureCount;
  private double penalty;

  /** Adds the results of the last {@code elapsedSeconds} to the error ratio. */
  void recordResults(long callCount, long failureCount, double elapsedSeconds) {
    double decay =
        StrictMath.exp(-Math.max(callCount / WINDOW_CALL_COUNT, elapsedSeconds / WINDOW_SECONDS));
    recentCallCount = recentCallCount * decay + callCount;
    recentFailureCount = recentFailureCount * decay + failureCount;
  }

  double getErrorRatio() {
    return recentCallCount < 0.1 ? 0 : recentFailureCount / recentCallCount;
  }

  /** Returns the error ratio plus two standard deviations, which is about 1 without results. */
  double getMaxErrorRatio() {
    return (recentFailureCount + 2 * Math.sqrt(recentFailureCount) + 1) / (recentCallCount + 1);
  }

  /**
   * Changes the penalty.
   *
   * @param excessCount the failures beyond those that are tolerated; negative for fewer
   * @param periodCallCount the acquirer's calls in a recovery period at its full weight. The weight
   *     stays high enough for one of them, so that a recovery shows
   */
  void addExcess(double excessCount, double periodCallCount) {
    double maxHalvingCount = StrictMath.log(Math.max(2, periodCallCount)) / StrictMath.log(2);
    penalty = Math.clamp(penalty + excessCount, 0, THRESHOLD + maxHalvingCount);
  }

  double getWeight() {
    return StrictMath.pow(2, Math.min(0, THRESHOLD - penalty));
  }
}
