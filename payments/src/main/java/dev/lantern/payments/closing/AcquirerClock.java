package dev.lantern.payments.closing;

import dev.lantern.common.runtime.StepFilter;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The acquirer's time of day, extrapolated from its latest response with the monotonic clock. The
 * acquirer's clock defines its cutoff, so this gateway's wall clock can be wrong without effect.
 */
final class AcquirerClock {
  private static final long SYNCHRONIZATION_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long TOLERANCE_MS = 2_000;

  private final AcquirerSession session;
  private @Nullable StepFilter stepFilter;
  private long offsetMs;

  AcquirerClock(AcquirerSession session) {
    this.session = session;
  }

  /** Keeps the clock synchronized, and runs {@code onSynchronized} after the first reading. */
  void start(Runnable onSynchronized) {
    BatchInquiry.inquireBatch(
        session,
        1,
        inquiry -> {
          long acquirerTimeMs = inquiry.acquirerTimeMs();
          acceptReading(acquirerTimeMs == 0 ? session.getWallClockMillis() : acquirerTimeMs);
          session.schedule(SYNCHRONIZATION_PERIOD_NANOS, () -> start(() -> {}));
          onSynchronized.run();
        });
  }

  /** A brief step of the acquirer's clock must not start a close or move its deadlines. */
  private void acceptReading(long timeMs) {
    long monotonicMs = getMonotonicMs();
    long readOffsetMs = timeMs - monotonicMs;
    if (stepFilter == null) {
      stepFilter = new StepFilter(readOffsetMs, monotonicMs);
    }
    boolean isConfirmed = Math.abs(timeMs - session.getWallClockMillis()) <= TOLERANCE_MS;
    offsetMs = stepFilter.filterOffset(readOffsetMs, monotonicMs, isConfirmed);
  }

  long getNowMs() {
    return offsetMs + getMonotonicMs();
  }

  private long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(session.getNowNanos());
  }
}
