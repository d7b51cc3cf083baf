package dev.lantern.payments.payout;

import dev.lantern.payments.proto.CarriedBalances;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.PayoutState;
import dev.lantern.payments.proto.RunRecord;

/** What a payout run does in the cluster. Any call can fail halfway, and is safe to repeat. */
public interface PayoutCluster {
  PayoutState readState();

  /**
   * Finishes the run with the id of {@code proposal}. It starts the run with these terms if no
   * shard has it.
   */
  CarriedBalances executeRun(PayoutRun proposal);

  /** Returns a finished run. */
  RunRecord readRun(int runId);

  /** Records that the file of {@code runId} has appeared in the output directory. */
  void markPublished(int runId);

  /** Enters what the shards lack of {@code record}. */
  void replayRun(RunRecord record);

  /** Allows runs again after the recovery with {@code recoveryId}. */
  void confirmReview(long recoveryId);
}
