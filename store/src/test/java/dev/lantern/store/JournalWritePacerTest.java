package dev.lantern.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class JournalWritePacerTest {
  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long BUSY_RATE = 2 * JournalWritePacer.BUSY_BYTES_PER_SECOND;
  private static final long LOW_RATE = JournalWritePacer.BUSY_BYTES_PER_SECOND / 2;
  private static final long FAST_SYNC_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  private long nowNanos = -SECOND_NANOS;
  private final JournalWritePacer pacer =
      new JournalWritePacer(() -> nowNanos, delayNanos -> nowNanos += delayNanos);

  @Test
  void limitsTheSyncRateOnlyWhileTheJournalIsBusy() {
    assertThat(measureSyncRate(LOW_RATE, FAST_SYNC_NANOS)).isEqualTo(4_000);
    assertThat(measureSyncRate(BUSY_RATE, FAST_SYNC_NANOS)).isEqualTo(500);
    assertThat(measureSyncRate(LOW_RATE, FAST_SYNC_NANOS)).isEqualTo(4_000);
  }

  @Test
  void addsNothingToASlowSync() {
    assertThat(measureSyncRate(BUSY_RATE, TimeUnit.MILLISECONDS.toNanos(4))).isEqualTo(250);
  }

  /** Returns the number of syncs in the second that follows one second of the same traffic. */
  private int measureSyncRate(long bytesPerSecond, long syncNanos) {
    countSyncs(bytesPerSecond, syncNanos);
    return countSyncs(bytesPerSecond, syncNanos);
  }

  private int countSyncs(long bytesPerSecond, long syncNanos) {
    int syncCount = 0;
    long periodNanos = syncNanos;
    for (long endNanos = nowNanos + SECOND_NANOS; nowNanos < endNanos; syncCount++) {
      long startNanos = nowNanos;
      pacer.waitBeforeWrite((int) (bytesPerSecond * periodNanos / SECOND_NANOS));
      nowNanos += syncNanos;
      periodNanos = nowNanos - startNanos;
    }
    return syncCount;
  }
}
