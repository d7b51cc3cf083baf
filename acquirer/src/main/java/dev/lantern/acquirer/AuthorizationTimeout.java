package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.operation.Operations;

/**
 * Extends the timeout of one acquirer's authorizations while it answers later than its maximum
 * latency. Each timeout would otherwise put a payment in doubt just before its response.
 *
 * <p>A shard allows an intent the send deadline plus the profile's timeout. An authorization
 * normally leaves at once, so the extension is at most that deadline. A payment that the shard has
 * put in doubt meanwhile is reported like any late response (P4).
 */
final class AuthorizationTimeout {
  /** The extension ends when no response has been slow for one to two periods. */
  private static final long PERIOD_NANOS = SECONDS.toNanos(10);

  /** A stray slow response must not delay the inquiries about lost ones. */
  private static final int MIN_SLOW_COUNT = 3;

  private final long maxLatencyNanos;
  private final long minTimeoutNanos;
  private long periodStartNanos;
  private Period current = new Period();
  private Period previous = new Period();

  private static final class Period {
    private int slowCount;
    private long maxExcessNanos;
  }

  AuthorizationTimeout(AcquirerProfile profile, long nowNanos) {
    maxLatencyNanos = MILLISECONDS.toNanos(profile.maxLatencyMs());
    minTimeoutNanos = MILLISECONDS.toNanos(profile.getCallTimeoutMs());
    periodStartNanos = nowNanos;
  }

  void recordResponse(long durationNanos, long nowNanos) {
    if (durationNanos > maxLatencyNanos) {
      advancePeriod(nowNanos);
      current.slowCount++;
      current.maxExcessNanos = Math.max(current.maxExcessNanos, durationNanos - maxLatencyNanos);
    }
  }

  long getTimeoutNanos(long nowNanos) {
    advancePeriod(nowNanos);
    if (current.slowCount + previous.slowCount < MIN_SLOW_COUNT) {
      return minTimeoutNanos;
    }
    long excessNanos = Math.max(current.maxExcessNanos, previous.maxExcessNanos);
    return minTimeoutNanos + Math.min(excessNanos, Operations.SEND_DEADLINE_NANOS);
  }

  private void advancePeriod(long nowNanos) {
    long periodCount = (nowNanos - periodStartNanos) / PERIOD_NANOS;
    if (periodCount > 0) {
      previous = periodCount == 1 ? current : new Period();
      current = new Period();
      periodStartNanos += periodCount * PERIOD_NANOS;
    }
  }
}
