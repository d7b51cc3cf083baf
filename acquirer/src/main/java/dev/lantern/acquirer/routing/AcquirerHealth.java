package dev.lantern.acquirer.routing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.health.OutlierDetector;
import dev.lantern.common.health.OutlierPolicy;
import dev.lantern.common.health.PeerSignal;
import dev.lantern.replication.proto.AcquirerDegradation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/**
 * Compares the acquirers' errors and latencies, and lowers the weights of the worse ones. No weight
 * reaches 0, and equal degradation lowers none for long.
 *
 * <p>All loops of a gateway share one instance, because one loop sees too few results of a small
 * acquirer. Every method is callable from any thread, and none waits.
 */
public final class AcquirerHealth {
  /**
   * An acquirer's recent results at this gateway.
   *
   * @param weight the factor of its configured weight: above 0, and 1 while it is healthy
   * @param latencyNanos the mean response time, late responses included; 0 without responses
   * @param errorRatio the share of its authorizations that got no decision
   */
  public record State(double weight, long latencyNanos, double errorRatio) {}

  static final long EVALUATION_PERIOD_NANOS = MILLISECONDS.toNanos(100);

  /** An acquirer may fail this share of its calls, plus a multiple of the best one's share. */
  private static final double TOLERATED_ERROR_RATIO = 0.01;

  private static final double TOLERATED_ERROR_MULTIPLE = 1.25;

  /** The budget of a failing acquirer is one failure in so many of the gateway's payments. */
  private static final double RECOVERY_PERIOD_PAYMENT_COUNT = 1_000;

  /** A timeout shows only after seconds, so a shorter period would return the load unseen. */
  private static final double MIN_RECOVERY_PERIOD_SECONDS = 1.5;

  private static final double MAX_RECOVERY_PERIOD_SECONDS = 4;

  /** A slow acquirer still decides payments, so it keeps more of them than a failing one. */
  private static final double MIN_SLOW_WEIGHT = 1.0 / 64;

  /** Those of the alerts LanternAcquirerDegraded and LanternAcquirerFailing. */
  private static final double REPORTED_WEIGHT = 0.5;

  private static final double REPORTED_ERROR_RATIO = 0.1;

  private static final int COUNT_BITS = 24;

  /** Compares the time by which each mean latency exceeds the acquirer's own maximum. */
  private static final OutlierPolicy LATENCY_POLICY =
      new OutlierPolicy(
          /* ratio= */ 2,
          /* latencyMargin= */ Duration.ofMillis(250),
          /* confirmation= */ Duration.ofSeconds(1),
          /* toleratedDutyCycle= */ 0.1,
          /* minEjection= */ Duration.ofSeconds(3),
          /* maxEjection= */ Duration.ofSeconds(12),
          /* recovery= */ Duration.ofSeconds(10));

  private final Map<String, Tracker> trackersByName = new LinkedHashMap<>();

  /** Guards the fields below, and the trackers' fields that are not thread-safe. */
  private final Lock evaluationLock = new ReentrantLock();

  private final OutlierDetector<String> slowAcquirers;
  private long evaluatedAtNanos;
  private double paymentsPerSecond;

  public AcquirerHealth(List<AcquirerProfile> profiles, long nowNanos) {
    profiles.forEach(profile -> trackersByName.put(profile.name(), new Tracker(profile, nowNanos)));
    slowAcquirers = new OutlierDetector<>(LATENCY_POLICY, nowNanos);
    evaluatedAtNanos = nowNanos;
  }

  /** Returns the state of {@code acquirer}, which must be in the configuration. */
  public State getState(String acquirer) {
    return getTracker(acquirer).getState();
  }

  /** Returns the acquirers that are slow or failing, or have lost half of their weight. */
  public List<AcquirerDegradation> listDegradations() {
    List<AcquirerDegradation> degradations = new ArrayList<>();
    trackersByName.forEach((name, tracker) -> {
      State state = tracker.getState();
      long latencyMs = NANOSECONDS.toMillis(state.latencyNanos());
      boolean isSlow = latencyMs > tracker.profile.maxLatencyMs();
      boolean isReduced = state.weight() < REPORTED_WEIGHT;
      boolean isFailing =
          state.errorRatio() > (isReduced ? TOLERATED_ERROR_RATIO : REPORTED_ERROR_RATIO);
      if (isSlow || isFailing || isReduced) {
        degradations.add(
            AcquirerDegradation.newBuilder()
                .setAcquirer(name)
                .setLatencyMs(isSlow ? (int) latencyMs : 0)
                .setErrorPercent(isFailing ? (int) Math.round(100 * state.errorRatio()) : 0)
                .setWeightPercent((int) Math.ceil(100 * state.weight()))
                .build());
      }
    });
    return degradations;
  }

  Tracker getTracker(String acquirer) {
    return Objects.requireNonNull(trackersByName.get(acquirer), acquirer);
  }

  /** Updates the states, unless another loop does so now or did within half a period. */
  void evaluateResults(long nowNanos) {
    if (!evaluationLock.tryLock()) {
      return;
    }
    try {
      long elapsedNanos = nowNanos - evaluatedAtNanos;
      if (elapsedNanos >= EVALUATION_PERIOD_NANOS / 2) {
        evaluatedAtNanos = nowNanos;
        updateStates(elapsedNanos / 1e9, nowNanos);
      }
    } finally {
      evaluationLock.unlock();
    }
  }

  private void updateStates(double elapsedSeconds, long nowNanos) {
    long callCount = 0;
    double bestErrorRatio = 1;
    for (Tracker tracker : trackersByName.values()) {
      callCount += tracker.collectResults(elapsedSeconds);
      tracker.collectLatency(nowNanos);
      bestErrorRatio = Math.min(bestErrorRatio, tracker.penalty.getMaxErrorRatio());
    }
    slowAcquirers.evaluatePeers(nowNanos);
    paymentsPerSecond +=
        (callCount / elapsedSeconds - paymentsPerSecond) * Math.min(1, elapsedSeconds);
    double periodSeconds =
        Math.clamp(
            RECOVERY_PERIOD_PAYMENT_COUNT / Math.max(1, paymentsPerSecond),
            MIN_RECOVERY_PERIOD_SECONDS,
            MAX_RECOVERY_PERIOD_SECONDS);
    double toleratedRatio = TOLERATED_ERROR_RATIO + TOLERATED_ERROR_MULTIPLE * bestErrorRatio;
    for (Tracker tracker : trackersByName.values()) {
      tracker.penalty.addExcess(
          tracker.failureCount
              - toleratedRatio * tracker.callCount
              - elapsedSeconds / periodSeconds,
          paymentsPerSecond * periodSeconds * tracker.weightShare);
      tracker.publishState();
    }
  }

  /** The results of one acquirer. */
  final class Tracker {
    private final AcquirerProfile profile;
    private final LongAdder newDecisions = new LongAdder();
    private final LongAdder newFailures = new LongAdder();

    /** A count in the low bits, so that it is read together with the sum of milliseconds above. */
    private final LongAdder newLatencies = new LongAdder();

    private final FailurePenalty penalty = new FailurePenalty();
    private final PeerSignal latency;
    private long callCount;
    private long failureCount;
    private long latencyNanos;
    private volatile double weightShare;
    private volatile State state = new State(1, 0, 0);

    private Tracker(AcquirerProfile profile, long nowNanos) {
      this.profile = profile;
      this.latency = new PeerSignal(SECONDS.toNanos(1), nowNanos);
    }

    State getState() {
      return state;
    }

    /** Sets the acquirer's share of all weights. */
    void setWeightShare(double share) {
      weightShare = share;
    }

    void recordResult(boolean isDecided) {
      (isDecided ? newDecisions : newFailures).increment();
    }

    void recordLatency(int durationMicros) {
      newLatencies.add((MICROSECONDS.toMillis(durationMicros) << COUNT_BITS) + 1);
    }

    private long collectResults(double elapsedSeconds) {
      failureCount = newFailures.sumThenReset();
      callCount = failureCount + newDecisions.sumThenReset();
      penalty.recordResults(callCount, failureCount, elapsedSeconds);
      return callCount;
    }

    private void collectLatency(long nowNanos) {
      long packed = newLatencies.sumThenReset();
      long count = packed & ((1L << COUNT_BITS) - 1);
      if (count > 0) {
        latency.recordLatency(MILLISECONDS.toNanos((packed >>> COUNT_BITS) / count), nowNanos);
      }
      latencyNanos = latency.getLatencyNanos(/* pendingAgeNanos= */ 0, nowNanos);
      if (latencyNanos != PeerSignal.UNKNOWN_LATENCY) {
        long excessNanos = latencyNanos - MILLISECONDS.toNanos(profile.maxLatencyMs());
        slowAcquirers.recordMeasurement(profile.name(), Math.max(0, excessNanos));
      }
    }

    private void publishState() {
      double latencyWeight = Math.max(MIN_SLOW_WEIGHT, slowAcquirers.getWeight(profile.name()));
      state =
          new State(
              Math.min(penalty.getWeight(), latencyWeight),
              Math.max(0, latencyNanos),
              penalty.getErrorRatio());
    }
  }
}
