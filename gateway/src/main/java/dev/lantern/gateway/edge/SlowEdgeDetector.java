package dev.lantern.gateway.edge;

import dev.lantern.common.health.OutlierDetector;
import dev.lantern.common.health.OutlierPolicy;
import dev.lantern.common.health.PeerSignal;
import dev.lantern.common.runtime.Scheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Decides when an edge loop sends its merchants to other edges (I7). The signal is the loop's lag:
 * how long a request that arrives at a random time waits to be read.
 *
 * <p>Each moved connection costs a handshake. The loop therefore leaves only after repeated stalls,
 * and only if the other edges lag far less. It returns when they no longer do better.
 */
final class SlowEdgeDetector {
  /** The edge loop around the detector. */
  interface Host {
    /** Returns the mean lag of the edges that could take this one's merchants, if there are any. */
    Optional<Long> findOtherEdgeLagNanos();

    /** Returns whether a takeover or its surge of handshakes is recent. Both make any edge lag. */
    boolean isRecovering();

    void evictConnections();
  }

  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(25);
  private static final long MEAN_TIME_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The other edges compare with this mean too, so that a quiet moment of a noisy host is no gain.
   */
  private static final long USUAL_TIME_CONSTANT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final OutlierPolicy POLICY =
      new OutlierPolicy(
          /* ratio= */ 1,
          /* latencyMargin= */ Duration.ofMillis(60),
          /* confirmation= */ Duration.ofMillis(300),
          /* toleratedDutyCycle= */ 0.02,
          /* minEjection= */ Duration.ofSeconds(10),
          /* maxEjection= */ Duration.ofMinutes(2),
          /* recovery= */ Duration.ZERO);

  /** Only lags below this count, so that one stall stays below the confirmation. */
  private static final long MAX_COUNTED_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(335);

  /** The least factor between this loop's mean lag and the other edges'. */
  private static final int MIN_LAG_RATIO = 4;

  /** Edges that lag by more have no capacity for the handshakes of this loop's merchants. */
  private static final long MAX_OTHER_LAG_NANOS = TimeUnit.MILLISECONDS.toNanos(30);

  /** After a stall, the other edges' lag is out of date until a probe has been answered. */
  private static final int MIN_SLOW_SAMPLE_COUNT = 4;

  /** A load balancer may still send connections after the first eviction. */
  private static final long EVICTION_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private enum Subject {
    THIS_LOOP,
    LOOP_WITHOUT_LAG
  }

  private final Scheduler scheduler;
  private final Host host;
  private final PeerSignal meanLag;
  private final PeerSignal usualLag;
  private final OutlierDetector<Subject> stalls;
  private long lastSampleNanos;
  private long nextEvictionNanos;

  /** The highest mean lag since the loop left. */
  private long peakLagNanos;

  private int slowSampleCount;
  private boolean isSlow;

  SlowEdgeDetector(Scheduler scheduler, Host host) {
    this.scheduler = scheduler;
    this.host = host;
    this.lastSampleNanos = scheduler.getMonotonicNanos();
    this.nextEvictionNanos = lastSampleNanos;
    this.meanLag = new PeerSignal(MEAN_TIME_CONSTANT_NANOS, lastSampleNanos);
    this.usualLag = new PeerSignal(USUAL_TIME_CONSTANT_NANOS, lastSampleNanos);
    this.stalls = new OutlierDetector<>(POLICY, lastSampleNanos);
    scheduler.schedulePeriodically(SAMPLE_PERIOD_NANOS, this::takeSample);
  }

  /** Returns whether {@code GET /ready} should fail. */
  boolean isSlow() {
    return isSlow;
  }

  /** Returns the lag that merchants must expect if another edge sends them here. */
  long getExpectedLagNanos() {
    return Math.max(getMeanLagNanos(), usualLag.getLatencyNanos(0, scheduler.getMonotonicNanos()));
  }

  long getMeanLagNanos() {
    return Math.max(0, meanLag.getLatencyNanos(0, scheduler.getMonotonicNanos()));
  }

  /** Records the lag of every sample that was due, as a request of that time would have seen it. */
  private void takeSample() {
    long nowNanos = scheduler.getMonotonicNanos();
    long firstDueNanos =
        nowNanos
            - Math.clamp(
                nowNanos - lastSampleNanos - SAMPLE_PERIOD_NANOS, 0, MEAN_TIME_CONSTANT_NANOS);
    lastSampleNanos = nowNanos;
    for (long dueNanos = firstDueNanos; nowNanos - dueNanos >= 0; dueNanos += SAMPLE_PERIOD_NANOS) {
      long lagNanos = nowNanos - dueNanos;
      boolean isCounted = lagNanos < MAX_COUNTED_LAG_NANOS;
      meanLag.recordLatency(lagNanos, nowNanos);
      usualLag.recordLatency(lagNanos, nowNanos);
      stalls.recordMeasurement(Subject.THIS_LOOP, isCounted ? lagNanos : 0);
      stalls.recordMeasurement(Subject.LOOP_WITHOUT_LAG, 0);
      stalls.evaluatePeers(dueNanos);
    }
    updateVerdict(nowNanos);
  }

  private void updateVerdict(long nowNanos) {
    if (!stalls.isOutlier(Subject.THIS_LOOP)
        || host.isRecovering()
        || !(host.findOtherEdgeLagNanos().orElse(null) instanceof Long otherLagNanos)) {
      isSlow = false;
      slowSampleCount = 0;
    } else if (isSlow) {
      peakLagNanos = Math.max(peakLagNanos, getMeanLagNanos());
      isSlow = otherLagNanos < peakLagNanos;
    } else {
      peakLagNanos = getMeanLagNanos();
      boolean isSlower =
          peakLagNanos > MIN_LAG_RATIO * otherLagNanos && otherLagNanos <= MAX_OTHER_LAG_NANOS;
      slowSampleCount = isSlower ? slowSampleCount + 1 : 0;
      isSlow = slowSampleCount >= MIN_SLOW_SAMPLE_COUNT;
    }
    if (isSlow && nowNanos - nextEvictionNanos >= 0) {
      nextEvictionNanos = nowNanos + EVICTION_PERIOD_NANOS;
      host.evictConnections();
    }
  }
}
