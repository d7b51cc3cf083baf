package dev.lantern.payments.settlement;

import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;

/** What shards and gateways agree on about a batch that an acquirer refuses (S6). */
public final class RefusedBatches {
  /** After a restore, this many ids beyond an unclosed batch are searched for a closed one. */
  public static final int MAX_SKIPPED_COUNT = 3;

  private RefusedBatches() {}

  public static ExceptionKey createExceptionKey(String acquirer, long batchId) {
    return Transactions.createKey(acquirer, ExceptionKind.BATCH_REFUSED, batchId);
  }

  public static boolean canSkip(BatchState state) {
    return state.getSkippedCount() < MAX_SKIPPED_COUNT;
  }
}
