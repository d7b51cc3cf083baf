package dev.lantern.payments.batch;

import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import java.util.concurrent.TimeUnit;

/** What shards and gateways agree on about a batch that an acquirer refuses (S6). */
public final class RefusedBatches {
  /** The consecutive ids that can be skipped before format 3. */
  public static final int FORMAT_2_SKIP_LIMIT = 3;

  /** After this many consecutive skipped ids, each further one needs a cutoff of its own. */
  private static final int IMMEDIATE_SKIP_LIMIT = 8;

  private static final long MAX_SEARCHED_DAY_COUNT = 3_660;

  private RefusedBatches() {}

  public static ExceptionKey createExceptionKey(String acquirer, long batchId) {
    return Transactions.createKey(acquirer, ExceptionKind.BATCH_REFUSED, batchId);
  }

  /** Limits the rate of skips, so that {@link #computeMaxSkippedCount} holds after a restore. */
  public static boolean canSkip(BatchState state, long nowMs) {
    return state.getSkippedCount() < IMMEDIATE_SKIP_LIMIT || nowMs >= state.getCutoffAtMs();
  }

  /** Returns how many consecutive ids a history that was lost after {@code progress} can skip. */
  public static int computeMaxSkippedCount(BatchProgress progress, long nowMs) {
    long drainedAtMs = progress.getState().getDrainedAtMs();
    long startMs = drainedAtMs == 0 ? progress.getFirstOperationTimeMs(nowMs) : drainedAtMs;
    long dayCount = TimeUnit.MILLISECONDS.toDays(nowMs - startMs);
    // A partial day and a change of daylight saving time can each add a cutoff.
    return IMMEDIATE_SKIP_LIMIT + 2 + (int) Math.clamp(dayCount, 0, MAX_SEARCHED_DAY_COUNT);
  }
}
