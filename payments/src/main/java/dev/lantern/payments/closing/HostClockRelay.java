package dev.lantern.payments.closing;

import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import java.util.concurrent.TimeUnit;

/**
 * Tells the shard leaders a host's time while the cluster's is ahead of it, so that requests carry
 * a time on which the host's age limit works (S3). The leaders get nothing while the clocks agree.
 */
final class HostClockRelay {
  /** Covers the delay of a reading, and a host whose clock counts whole seconds. */
  private static final long TOLERANCE_MS = 3_000;

  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A reading that took longer is too inaccurate to pass on. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final AcquirerSession session;
  private long journalTimeMs;
  private boolean wasAhead;

  HostClockRelay(AcquirerSession session) {
    this.session = session;
  }

  /** The journal's time stays ahead after the clocks have been corrected. */
  void observeStatus(BatchStatus status) {
    journalTimeMs = status.getJournalTimeMs();
  }

  /** Runs until the session is closed. */
  void start() {
    if (session.getProfile().maxRequestAgeMs() > 0) {
      readTime();
    }
  }

  /** Does not use the {@link AcquirerClock}, which hides a step of the host's clock for minutes. */
  private void readTime() {
    long startNanos = session.getNowNanos();
    AcquirerProbe.awaitAnswer(
        session,
        result -> {
          long hostTimeMs = result.getAcquirerTimeMs();
          long elapsedNanos = session.getNowNanos() - startNanos;
          if (hostTimeMs != 0 && elapsedNanos < TIMEOUT_NANOS) {
            // The first reading after a correction replaces the leaders' estimates.
            if (wasAhead || isAhead(hostTimeMs)) {
              sendTime(hostTimeMs);
            }
            wasAhead = isAhead(hostTimeMs);
          }
          session.schedule(Math.max(0, PERIOD_NANOS - elapsedNanos), this::readTime);
        });
  }

  private boolean isAhead(long hostTimeMs) {
    return Math.max(journalTimeMs, session.getWallClockMillis()) - hostTimeMs > TOLERANCE_MS;
  }

  private void sendTime(long hostTimeMs) {
    GetBatchStatus request =
        GetBatchStatus.newBuilder()
            .setAcquirer(session.getProfile().name())
            .setHostTimeMs(hostTimeMs)
            .build();
    for (int shard = 1; shard <= session.getShardCount(); shard++) {
      session.callShardOnce(
          shard, request, BatchStatus.getDefaultInstance(), TIMEOUT_NANOS, _ -> {}, () -> {});
    }
  }
}
