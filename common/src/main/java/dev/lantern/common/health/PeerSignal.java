package dev.lantern.common.health;

/**
 * The recent latency of one peer. Samples lose weight exponentially with their age, and recording
 * one allocates nothing.
 */
public final class PeerSignal {
  /** The latency of a peer that has neither recent samples nor unanswered work. */
  public static final long UNKNOWN_LATENCY = -1;

  /** One sample has this weight after three time constants. */
  private static final double MIN_SAMPLE_WEIGHT = 0.05;

  /** The sums decay in steps, so that most samples need no exponential function. */
  private static final int DECAY_STEPS_PER_TIME_CONSTANT = 8;

  private final long timeConstantNanos;
  private long lastDecayNanos;
  private double latencyWeight;
  private double latencySumNanos;

  /**
   * Creates a signal in which a sample's weight falls to 37% in {@code timeConstantNanos}. To
   * detect stalls, choose about the period of the evaluations.
   */
  public PeerSignal(long timeConstantNanos, long nowNanos) {
    if (timeConstantNanos <= 0) {
      throw new IllegalArgumentException(
          "timeConstantNanos=" + timeConstantNanos + " must be positive");
    }
    this.timeConstantNanos = timeConstantNanos;
    this.lastDecayNanos = nowNanos;
  }

  /** Records work that was answered after {@code latencyNanos}. */
  public void recordLatency(long latencyNanos, long nowNanos) {
    decaySums(nowNanos);
    latencyWeight++;
    latencySumNanos += (double) latencyNanos;
  }

  /**
   * Returns the mean of the recent latencies, or {@code pendingAgeNanos} if that is more, or {@link
   * #UNKNOWN_LATENCY}.
   *
   * @param pendingAgeNanos the age of the oldest unanswered work, or 0 if there is none. A stalled
   *     peer produces no samples, so only this shows a stall while it lasts.
   */
  public long getLatencyNanos(long pendingAgeNanos, long nowNanos) {
    decaySums(nowNanos);
    if (latencyWeight < MIN_SAMPLE_WEIGHT) {
      return pendingAgeNanos > 0 ? pendingAgeNanos : UNKNOWN_LATENCY;
    }
    return Math.max(pendingAgeNanos, Math.round(latencySumNanos / latencyWeight));
  }

  private void decaySums(long nowNanos) {
    long elapsedNanos = nowNanos - lastDecayNanos;
    if (elapsedNanos > timeConstantNanos / DECAY_STEPS_PER_TIME_CONSTANT) {
      // StrictMath gives a simulation the same result on every processor.
      double factor = StrictMath.exp(-(double) elapsedNanos / timeConstantNanos);
      latencyWeight *= factor;
      latencySumNanos *= factor;
      lastDecayNanos = nowNanos;
    }
  }
}
