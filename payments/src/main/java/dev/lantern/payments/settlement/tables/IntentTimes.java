package dev.lantern.payments.settlement.tables;

import dev.lantern.common.runtime.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * When this process last applied an intent of each unsettled batch. It is not replicated: a replica
 * that restarts or lags reports a shorter idle time, which only makes a close wait longer.
 */
public final class IntentTimes {
  /** At most two batches are unsettled, so the parity of the id tells them apart. */
  private record Key(String acquirer, boolean isOddBatch) {
    private Key(String acquirer, long batchId) {
      this(acquirer, batchId % 2 == 1);
    }
  }

  private final Scheduler scheduler;
  private final Map<Key, long[]> lastIntentNanos = new HashMap<>();

  IntentTimes(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public void recordIntent(String acquirer, long batchId) {
    lastIntentNanos.computeIfAbsent(new Key(acquirer, batchId), key -> new long[1])[0] =
        scheduler.getMonotonicNanos();
  }

  /** Returns at most the time since the last intent of the batch with {@code batchId}. */
  public long getIdleMs(String acquirer, long batchId) {
    long[] intentNanos = lastIntentNanos.get(new Key(acquirer, batchId));
    return intentNanos == null
        ? Long.MAX_VALUE
        : TimeUnit.NANOSECONDS.toMillis(scheduler.getMonotonicNanos() - intentNanos[0]);
  }
}
