package dev.lantern.replication.witness;

import dev.lantern.replication.proto.ResponseCounts;
import java.util.List;

/**
 * A gateway's responses and authorizations, with weights that fall exponentially with age. They are
 * shown to operators, and decide nothing: an overloaded site is not replaced (E3).
 */
final class RecentResponses {
  /** With fewer, one merchant that polls a pending refund would look like an outage. */
  private static final double MIN_RESPONSE_COUNT = 10;

  private static final double MIN_AUTHORIZATION_COUNT = 3;

  private final Window responses = new Window(1_000, Double.POSITIVE_INFINITY);

  /** Each payment counts once, so a longer window can cover low traffic. */
  private final Window authorizations = new Window(10_000, 20);

  /**
   * Returns the percentage of responses that were refused or pending or, if it is higher, that of
   * authorizations that failed or went in doubt. Too few of either count as 0.
   */
  static int computeUnservedPercent(List<RecentResponses> gateways, long nowMillis) {
    return Math.max(
        computePercent(
            gateways.stream().map(it -> it.responses).toList(), MIN_RESPONSE_COUNT, nowMillis),
        computePercent(
            gateways.stream().map(it -> it.authorizations).toList(),
            MIN_AUTHORIZATION_COUNT,
            nowMillis));
  }

  /** Takes two successive reports of one process. */
  void recordCounts(ResponseCounts previous, ResponseCounts next, long nowMillis) {
    responses.addCounts(
        next.getServedCount() - previous.getServedCount(),
        next.getUnservedCount() - previous.getUnservedCount(),
        nowMillis);
    authorizations.addCounts(
        next.getDecidedAuthorizationCount() - previous.getDecidedAuthorizationCount(),
        next.getUndecidedAuthorizationCount() - previous.getUndecidedAuthorizationCount(),
        nowMillis);
  }

  private static int computePercent(List<Window> windows, double minCount, long nowMillis) {
    double unserved = 0;
    double total = 0;
    for (Window window : windows) {
      double weight = window.getWeight(nowMillis);
      unserved += weight * window.unservedCount;
      total += weight * (window.servedCount + window.unservedCount);
    }
    return total < minCount ? 0 : (int) Math.round(100 * unserved / total);
  }

  /** Weights fall by a factor of e in {@code decayMillis}, and after {@code decayCount} events. */
  private static final class Window {
    private final double decayMillis;
    private final double decayCount;
    private double servedCount;
    private double unservedCount;
    private long updateMillis;

    Window(double decayMillis, double decayCount) {
      this.decayMillis = decayMillis;
      this.decayCount = decayCount;
    }

    void addCounts(long newServedCount, long newUnservedCount, long nowMillis) {
      double weight =
          getWeight(nowMillis) * StrictMath.exp(-(newServedCount + newUnservedCount) / decayCount);
      servedCount = weight * servedCount + (double) newServedCount;
      unservedCount = weight * unservedCount + (double) newUnservedCount;
      updateMillis = nowMillis;
    }

    double getWeight(long nowMillis) {
      return StrictMath.exp((updateMillis - nowMillis) / decayMillis);
    }
  }
}
