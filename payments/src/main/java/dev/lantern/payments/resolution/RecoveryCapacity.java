package dev.lantern.payments.resolution;

import dev.lantern.common.config.AcquirerProfile;
import java.util.concurrent.TimeUnit;

/** What an acquirer's rate limits can resolve in time, for the whole site (P7). */
public final class RecoveryCapacity {
  /** Ten minutes, less 30 s for the takeover and 30 s for retries. */
  private static final double RESOLUTION_SECONDS = 540;

  /** The part of the resolver's timeout that is left for takeovers and repeated inquiries. */
  private static final double INQUIRY_MARGIN_SECONDS = 60;

  private RecoveryCapacity() {}

  /** Returns the rate of operations that each need one inquiry and one reversal. */
  public static double computeResolutionsPerSecond(AcquirerProfile profile) {
    AcquirerProfile.Recovery limits = profile.recovery();
    return 1 / (1.0 / limits.inquiriesPerSecond() + 1.0 / limits.reversalsPerSecond());
  }

  /** Returns the share of these figures that a sender reaches at {@code roundTripNanos}. */
  public static double computeDistanceFactor(long roundTripNanos) {
    return (double) RateLimitedSender.computeIntervalNanos(1, 0)
        / RateLimitedSender.computeIntervalNanos(1, roundTripNanos);
  }

  /**
   * Returns the number of operations that may be in flight or in doubt. Each of them gets an
   * inquiry before the resolver would void it for its age, and a reversal within ten minutes.
   */
  public static double computeMaxOpenCount(AcquirerProfile profile) {
    AcquirerProfile.Recovery limits = profile.recovery();
    double visibilitySeconds = (profile.maxLatencyMs() + limits.visibilityLagMs()) / 1e3;
    double reversalSeconds =
        RESOLUTION_SECONDS - Math.max(visibilitySeconds, limits.minReversalAgeMs() / 1e3);
    double inquirySeconds =
        TimeUnit.NANOSECONDS.toSeconds(Resolver.DECISION_TIMEOUT_NANOS)
            - INQUIRY_MARGIN_SECONDS
            - visibilitySeconds;
    return Math.min(
        computeResolutionsPerSecond(profile) * reversalSeconds,
        limits.inquiriesPerSecond() * RateLimitedSender.UTILIZATION * inquirySeconds);
  }
}
