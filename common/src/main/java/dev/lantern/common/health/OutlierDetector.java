package dev.lantern.common.health;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the peers that are slower than the others, and gives each peer a weight.
 *
 * <p>A peer is <em>degraded</em> in an evaluation if it is worse than the lower median of the other
 * peers, which for a pair is the other one. Equal slowness therefore marks nobody. Degraded time
 * adds up and is forgotten slowly, so short periodic stalls count like one long stall.
 *
 * <pre>
 * normal     -> ejected     the degraded time reaches the confirmation
 * ejected    -> ejected     it does so again, which restarts the ejection
 * ejected    -> recovering  the ejection ends
 * recovering -> normal      the weight has risen to 1
 * recovering -> ejected     as from normal; a repeat doubles the ejection
 * </pre>
 *
 * <p>In the comparison, an ejected peer counts with at least a quarter of the latency that ejected
 * it. Between its stalls it would otherwise make a peer with far shorter ones look slow.
 *
 * <p>An overload that follows an ejection makes the remaining peers slower than the idle one, and
 * ejects them too. While every measured peer is ejected, none counts as an outlier.
 *
 * @param <K> the name of a peer
 */
public final class OutlierDetector<K> {
  private final OutlierPolicy policy;
  private final Map<K, Peer> peersByKey = new LinkedHashMap<>();
  private final List<Peer> measuredPeers = new ArrayList<>();
  private long lastEvaluationNanos;
  private boolean isEveryPeerEjected;

  public OutlierDetector(OutlierPolicy policy, long nowNanos) {
    this.policy = policy;
    this.lastEvaluationNanos = nowNanos;
  }

  /**
   * Sets the latency of {@code key} for the next evaluation only. A peer without a measurement is
   * neither judged nor compared with, and its ejection ends on time. The same holds for {@link
   * PeerSignal#UNKNOWN_LATENCY}.
   */
  public void recordMeasurement(K key, long latencyNanos) {
    Peer peer = peersByKey.get(key);
    if (peer == null) {
      peer = new Peer();
      peersByKey.put(key, peer);
    }
    peer.latencyNanos = latencyNanos;
    peer.isMeasured = latencyNanos != PeerSignal.UNKNOWN_LATENCY;
  }

  /**
   * Compares the measurements, and updates every weight. Call it at least twice in the policy's
   * confirmation. One call adds at most half of that, so a pause of the caller ejects nobody.
   */
  public void evaluatePeers(long nowNanos) {
    long elapsedNanos = nowNanos - lastEvaluationNanos;
    lastEvaluationNanos = nowNanos;
    measuredPeers.clear();
    peersByKey.values().stream().filter(peer -> peer.isMeasured).forEach(measuredPeers::add);
    for (Peer peer : peersByKey.values()) {
      peer.updateState(peer.isMeasured && isWorseThanPeers(peer), elapsedNanos, nowNanos);
      peer.isMeasured = false;
    }
    isEveryPeerEjected =
        !measuredPeers.isEmpty() && measuredPeers.stream().allMatch(peer -> peer.isEjected);
  }

  /** Returns whether {@code key} is ejected, and another peer is there to take its work. */
  public boolean isOutlier(K key) {
    return !isEveryPeerEjected && peersByKey.get(key) instanceof Peer peer && peer.isEjected;
  }

  /** Returns whether {@code key} was worse than its peers in the latest evaluation. */
  public boolean isDegraded(K key) {
    return peersByKey.get(key) instanceof Peer peer && peer.isDegraded;
  }

  /**
   * Returns the share of its usual work that {@code key} should get: 0 for an outlier, and 1 for a
   * normal or unknown peer. A caller without probes must still send an outlier some work, or its
   * ejection ends whether it has recovered or not.
   */
  public double getWeight(K key) {
    return !isEveryPeerEjected && peersByKey.get(key) instanceof Peer peer ? peer.weight : 1;
  }

  /** Returns the outliers, in the order of their first measurements. */
  public List<K> listOutliers() {
    return peersByKey.keySet().stream().filter(this::isOutlier).toList();
  }

  /** Forgets {@code key} and its history. */
  public void removePeer(K key) {
    peersByKey.remove(key);
  }

  /** Exceeding the lower median is the same as exceeding at least half of the other peers. */
  private boolean isWorseThanPeers(Peer peer) {
    int otherCount = 0;
    int exceededCount = 0;
    for (Peer other : measuredPeers) {
      if (other != peer) {
        otherCount++;
        long referenceNanos = other.getReferenceLatencyNanos();
        if (peer.latencyNanos > referenceNanos * policy.ratio()
            && peer.latencyNanos > referenceNanos + policy.latencyMargin().toNanos()) {
          exceededCount++;
        }
      }
    }
    return exceededCount > 0 && 2 * exceededCount >= otherCount;
  }

  private final class Peer {
    private boolean isMeasured;
    private long latencyNanos;
    private boolean isDegraded;
    private long degradedNanos;
    private boolean isEjected;

    /** The duration of the latest ejection, or 0 if the peer has never had one. */
    private long ejectionNanos;

    private long ejectionEndNanos;

    /** The highest latency of the degraded time so far, and of that which last ejected the peer. */
    private long peakLatencyNanos;

    private long ejectingLatencyNanos;
    private double weight = 1;

    private long getReferenceLatencyNanos() {
      return isEjected ? Math.max(latencyNanos, ejectingLatencyNanos / 4) : latencyNanos;
    }

    private void updateState(boolean isDegradedNow, long elapsedNanos, long nowNanos) {
      isDegraded = isDegradedNow;
      peakLatencyNanos =
          Math.max(degradedNanos == 0 ? 0 : peakLatencyNanos, isDegraded ? latencyNanos : 0);
      long confirmationNanos = policy.confirmation().toNanos();
      degradedNanos =
          isDegraded
              ? degradedNanos + Math.min(elapsedNanos, Math.ceilDiv(confirmationNanos, 2))
              : Math.max(0, degradedNanos - (long) (elapsedNanos * policy.toleratedDutyCycle()));
      if (degradedNanos >= confirmationNanos) {
        degradedNanos = 0;
        startEjection(nowNanos);
      }
      if (ejectionNanos > 0) {
        long returnedNanos = nowNanos - ejectionEndNanos;
        isEjected = returnedNanos <= 0;
        weight =
            Math.clamp((double) returnedNanos / Math.max(1, policy.recovery().toNanos()), 0, 1);
      }
    }

    private void startEjection(long nowNanos) {
      if (!isEjected) {
        long maxEjectionNanos = policy.maxEjection().toNanos();
        boolean isRepeat = ejectionNanos > 0 && nowNanos - ejectionEndNanos < maxEjectionNanos;
        ejectionNanos =
            isRepeat
                ? Math.min(2 * ejectionNanos, maxEjectionNanos)
                : Math.max(1, policy.minEjection().toNanos());
      }
      ejectingLatencyNanos = peakLatencyNanos;
      ejectionEndNanos = nowNanos + ejectionNanos;
    }
  }
}
