package dev.lantern.replication.witness;

import dev.lantern.replication.proto.ResponseCounts;
import java.util.List;

/**
 * A gateway's responses, with weights that fall exponentially with age. They are shown to
 * operators, and decide nothing: an overloaded site is not replaced (E3).
 */
final class RecentResponses {
  private static final double DECAY_MILLIS = 1000;

  /** With fewer, one merchant that polls a pending refund would look like an outage. */
  private static final double MIN_RESPONSE_COUNT = 10;

  private double servedCount;
  private double unservedCount;
  private long updateMillis;

  /** Returns the percentage of refused or pending responses, or 0 if there are too few. */
  static int computeUnservedPercent(List<RecentResponses> gateways, long nowMillis) {
    double unserved = 0;
    double total = 0;
    for (RecentResponses gateway : gateways) {
      double weight = gateway.getWeight(nowMillis);
      unserved += weight * gateway.unservedCount;
      total += weight * (gateway.servedCount + gateway.unservedCount);
    }
    return total < MIN_RESPONSE_COUNT ? 0 : (int) Math.round(100 * unserved / total);
  }

  /** Takes two successive reports of one process. */
  void recordCounts(ResponseCounts previous, ResponseCounts next, long nowMillis) {
    double weight = getWeight(nowMillis);
    servedCount =
        weight * servedCount + (double) (next.getServedCount() - previous.getServedCount());
    unservedCount =
        weight * unservedCount + (double) (next.getUnservedCount() - previous.getUnservedCount());
    updateMillis = nowMillis;
  }

  private double getWeight(long nowMillis) {
    return StrictMath.exp((updateMillis - nowMillis) / DECAY_MILLIS);
  }
}
