package dev.lantern.gateway.edge;

import dev.lantern.common.health.OutlierDetector;
import dev.lantern.common.health.OutlierPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the gateway loop for each request of one edge loop (I4).
 *
 * <p>A session is <em>preferred</em> while its delay is near the lowest. A gateway that is an
 * outlier, by that delay or by its intent latency, has a penalty added. Among the preferred
 * sessions the least loaded wins, with a bias toward this edge loop's <em>home</em> sessions: few
 * busy connections carry more requests in each write than many quiet ones.
 */
final class SessionSelector {
  private static final OutlierPolicy DELAY_POLICY =
      new OutlierPolicy(
          /* ratio= */ 1.3,
          /* latencyMargin= */ Duration.ofMillis(20),
          /* confirmation= */ Duration.ofMillis(300),
          /* toleratedDutyCycle= */ 0.03,
          /* minEjection= */ Duration.ofSeconds(3),
          /* maxEjection= */ Duration.ofSeconds(30),
          /* recovery= */ Duration.ofSeconds(3));

  /**
   * A stalled shard shows at every gateway, but not in the same tick, so this needs more evidence.
   * No probe measures intents, and an ejected gateway is tried again with a slowly rising weight.
   */
  private static final OutlierPolicy INTENT_POLICY =
      new OutlierPolicy(
          /* ratio= */ 1.5,
          /* latencyMargin= */ Duration.ofMillis(30),
          /* confirmation= */ Duration.ofMillis(600),
          /* toleratedDutyCycle= */ 0.2,
          /* minEjection= */ Duration.ofSeconds(5),
          /* maxEjection= */ Duration.ofSeconds(60),
          /* recovery= */ Duration.ofSeconds(15));

  private static final long PREFERRED_EXCESS_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** An outlier still gets requests if the other gateways fall this far behind it. */
  private static final long OUTLIER_PENALTY_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  // The loops' shares of the acquirers' caps are equal, so their loads must stay close.
  private static final double FOREIGN_LOAD_FACTOR = 1.15;
  private static final int FOREIGN_EXTRA_LOAD = 16;

  private static final double MIN_WEIGHT = 0.01;

  private final OutlierDetector<String> delayOutliers;
  private final OutlierDetector<String> intentOutliers;
  private final List<Candidate> candidates = new ArrayList<>();
  private final Map<GatewaySession, Candidate> candidatesBySession = new HashMap<>();
  private int loopIndex;
  private int loopCount = 1;
  private int nextIndex;

  SessionSelector(long nowNanos) {
    this.delayOutliers = new OutlierDetector<>(DELAY_POLICY, nowNanos);
    this.intentOutliers = new OutlierDetector<>(INTENT_POLICY, nowNanos);
  }

  /** Sets this loop's index among the loops of all edges, from 0 to {@code count - 1}. */
  void setLoopIndex(int index, int count) {
    loopIndex = index;
    loopCount = count;
  }

  void addSession(GatewaySession session) {
    Candidate candidate = new Candidate(session);
    candidates.add(candidate);
    candidatesBySession.put(session, candidate);
  }

  /** Returns the best serving session that has a credit, if any has. */
  @Nullable GatewaySession selectSession(boolean mayOverdraw) {
    Candidate selected = null;
    // Equally loaded sessions take turns.
    nextIndex = nextIndex >= candidates.size() ? 0 : nextIndex + 1;
    for (int offset = 0; offset < candidates.size(); offset++) {
      Candidate candidate = candidates.get((nextIndex + offset) % candidates.size());
      if (candidate.session.hasCredit(mayOverdraw)
          && (selected == null || candidate.isBetterThan(selected))) {
        selected = candidate;
      }
    }
    return selected == null ? null : selected.session;
  }

  boolean isPreferred(GatewaySession session) {
    return candidatesBySession.get(session) instanceof Candidate candidate && candidate.isPreferred;
  }

  /** Returns the share of its usual requests that {@code gateway} gets, 0 for an outlier. */
  double getWeight(GatewayPeer gateway) {
    return Math.min(
        delayOutliers.getWeight(gateway.getName()), intentOutliers.getWeight(gateway.getName()));
  }

  /** Compares the gateways that serve. Call it in every tick. */
  void evaluateGateways(List<GatewayPeer> gateways, long nowNanos) {
    for (GatewayPeer gateway : gateways) {
      if (gateway.claimsToServe()) {
        delayOutliers.recordMeasurement(gateway.getName(), gateway.getDelayNanos(nowNanos));
        intentOutliers.recordMeasurement(gateway.getName(), gateway.getIntentLatencyNanos());
      }
    }
    delayOutliers.evaluatePeers(nowNanos);
    intentOutliers.evaluatePeers(nowNanos);
    rankSessions(nowNanos);
  }

  /** Updates the preferences and the homes. Call it when a session starts to serve. */
  void rankSessions(long nowNanos) {
    List<Candidate> serving =
        candidates.stream().filter(candidate -> candidate.session.isServing()).toList();
    long lowestScoreNanos = Long.MAX_VALUE;
    for (int index = 0; index < serving.size(); index++) {
      Candidate candidate = serving.get(index);
      double weight = getWeight(candidate.session.getGateway());
      candidate.scoreNanos =
          candidate.session.getDelayNanos(nowNanos) + (weight == 0 ? OUTLIER_PENALTY_NANOS : 0);
      candidate.weight = weight == 0 ? 1 : Math.max(MIN_WEIGHT, weight);
      // The loops of all edges divide the serving loops among themselves, in equal ranges.
      candidate.isHome =
          index * loopCount < (loopIndex + 1) * serving.size()
              && loopIndex * serving.size() < (index + 1) * loopCount;
      lowestScoreNanos = Math.min(lowestScoreNanos, candidate.scoreNanos);
    }
    for (Candidate candidate : candidates) {
      candidate.isPreferred =
          candidate.session.isServing()
              && candidate.scoreNanos - lowestScoreNanos <= PREFERRED_EXCESS_NANOS;
    }
  }

  private static final class Candidate {
    private final GatewaySession session;
    private long scoreNanos;
    private double weight = 1;
    private boolean isHome;
    private boolean isPreferred;

    private Candidate(GatewaySession session) {
      this.session = session;
    }

    private boolean isBetterThan(Candidate other) {
      return isPreferred == other.isPreferred ? getCost() < other.getCost() : isPreferred;
    }

    private double getCost() {
      int load = session.getLoad() + 1;
      return (isHome ? load : FOREIGN_LOAD_FACTOR * load + FOREIGN_EXTRA_LOAD) / weight;
    }
  }
}
