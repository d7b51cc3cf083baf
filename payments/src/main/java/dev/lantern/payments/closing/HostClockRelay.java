package dev.lantern.payments.closing;

import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import java.util.concurrent.TimeUnit;

/**
 * Tells the shard leaders a host's time while the cluster's is ahead of it, so that requests carry
 * a time on which the host's age limit works (S3). It sends nothing while the clocks agree.
 */
final class HostClockRelay {
  /** Covers the delay of a reading, and a host whose clock counts whole seconds. */
  private static final long TOLERANCE_MS = 3_000;

  /** A reading that took longer is too inaccurate to pass on. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final AcquirerSession session;
  private final AcquirerClock clock;
  private long journalTimeMs;
  private boolean isReading;
  private boolean wasAhead;

  HostClockRelay(AcquirerSession session, AcquirerClock clock) {
    this.session = session;
    this.clock = clock;
  }

  /** The journal's time stays ahead after the clocks have been corrected. */
  void observeStatus(BatchStatus status) {
    journalTimeMs = status.getJournalTimeMs();
  }

  /** Each call takes a new reading, because the host's clock may be the one that is corrected. */
  void relayTimeIfAhead() {
    if (isReading
        || session.getProfile().maxRequestAgeMs() == 0
        || !(wasAhead || isAhead(clock.getNowMs()))) {
      return;
    }
    isReading = true;
    long startNanos = session.getNowNanos();
    AcquirerProbe.awaitAnswer(
        session,
        result -> {
          isReading = false;
          long hostTimeMs = result.getAcquirerTimeMs();
          if (hostTimeMs != 0 && session.getNowNanos() - startNanos < TIMEOUT_NANOS) {
            // The first reading after a correction replaces the leaders' estimates.
            if (wasAhead || isAhead(hostTimeMs)) {
              sendTime(hostTimeMs);
            }
            wasAhead = isAhead(hostTimeMs);
          }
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
