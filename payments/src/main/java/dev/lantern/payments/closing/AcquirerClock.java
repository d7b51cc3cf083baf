package dev.lantern.payments.closing;

import dev.lantern.common.runtime.StepFilter;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The acquirer's time of day, extrapolated from its latest response with the monotonic clock. The
 * acquirer's clock defines its cutoff, so this gateway's wall clock can be wrong without effect.
 * Only until the first response does the wall clock stand in for it.
 */
final class AcquirerClock {
  private static final long SYNCHRONIZATION_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long FIRST_READING_TIMEOUT_NANOS = 3 * AcquirerProbe.CALL_PERIOD_NANOS;
  private static final long TOLERANCE_MS = 2_000;

  private final AcquirerSession session;
  private @Nullable StepFilter stepFilter;
  private long offsetMs;
  private boolean isReady;

  AcquirerClock(AcquirerSession session) {
    this.session = session;
  }

  /**
   * Keeps the clock synchronized. Runs {@code onReady} after the first reading, or after a timeout,
   * since a drain must not wait for the acquirer.
   */
  void start(Runnable onReady) {
    Runnable reportReady =
        () -> {
          if (!isReady) {
            isReady = true;
            onReady.run();
          }
        };
    readTime(reportReady);
    session.schedule(FIRST_READING_TIMEOUT_NANOS, reportReady);
  }

  private void readTime(Runnable onRead) {
    AcquirerProbe.awaitAnswer(
        session,
        result -> {
          long acquirerTimeMs = result.getAcquirerTimeMs();
          acceptReading(acquirerTimeMs == 0 ? session.getWallClockMillis() : acquirerTimeMs);
          session.schedule(SYNCHRONIZATION_PERIOD_NANOS, () -> readTime(() -> {}));
          onRead.run();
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
    return stepFilter == null ? session.getWallClockMillis() : offsetMs + getMonotonicMs();
  }

  private long getMonotonicMs() {
    return TimeUnit.NANOSECONDS.toMillis(session.getNowNanos());
  }
}
