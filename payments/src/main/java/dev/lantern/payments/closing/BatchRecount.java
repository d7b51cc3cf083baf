package dev.lantern.payments.closing;

import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.ShardTotals;
import java.util.List;

/**
 * Stores each shard's totals of the batches that settled with differences before format 3. That
 * format stored no correction for a line that was adopted into such a batch, or moved out of it.
 * Only reports use the result.
 */
final class BatchRecount {
  private static final int BATCHES_PER_REQUEST = 100;

  private final ShardRequests shards;
  private boolean isStarted;

  BatchRecount(AcquirerSession session) {
    this.shards = new ShardRequests(session);
  }

  /** Starts at the home shard's first {@code status}. */
  void observeStatus(BatchStatus status) {
    if (!isStarted) {
      isStarted = true;
      recountBatches(status.getState().getBatchId() - 1);
    }
  }

  private void recountBatches(long maxBatchId) {
    if (maxBatchId < 1) {
      return;
    }
    shards.listSettledBatches(
        Transactions.HOME_SHARD,
        maxBatchId,
        BATCHES_PER_REQUEST,
        batches ->
            ConcurrentSteps.runLimited(
                batches.stream().filter(BatchRecount::needsRecount).toList(),
                1,
                (batch, onDone) -> recountBatch(batch.getBatchId(), onDone),
                () -> recountBatches(maxBatchId - BATCHES_PER_REQUEST)));
  }

  private static boolean needsRecount(SettledBatch batch) {
    return batch.getDifferenceCount() > 0 && !batch.hasShardTotals();
  }

  /** The home shard is the last, so its record shows whether the batch is done. */
  private void recountBatch(long batchId, Runnable onDone) {
    ConcurrentSteps.runLimited(
        shards.getShards().reversed(),
        1,
        (shard, onShardDone) -> recountShard(shard, batchId, onShardDone),
        onDone);
  }

  private void recountShard(int shard, long batchId, Runnable onDone) {
    shards.listSettledBatches(
        shard,
        batchId,
        1,
        records -> {
          if (records.stream()
              .anyMatch(batch -> batch.getBatchId() == batchId && needsRecount(batch))) {
            scanShard(shard, records.getFirst(), onDone);
          } else {
            onDone.run();
          }
        });
  }

  /** A scan is repeated if a correction was stored meanwhile, since it may lack that line. */
  private void scanShard(int shard, SettledBatch batch, Runnable onDone) {
    RunningTotals totals = new RunningTotals();
    totals.subtractTotals(batch.getLedgerCorrectionsList());
    shards.scanBatch(
        shard,
        batch.getBatchId(),
        (page, onHandled) -> {
          page.getItemsList().forEach(totals::addTransaction);
          onHandled.run();
        },
        () ->
            shards.listSettledBatches(
                shard,
                batch.getBatchId(),
                1,
                records -> {
                  if (records.equals(List.of(batch))) {
                    storeTotals(shard, batch.getBatchId(), totals, onDone);
                  } else {
                    recountShard(shard, batch.getBatchId(), onDone);
                  }
                }));
  }

  private void storeTotals(int shard, long batchId, RunningTotals totals, Runnable onStored) {
    shards.commitStep(
        shard,
        BatchCommand.newBuilder()
            .setBatchId(batchId)
            .setRecordShardTotals(ShardTotals.newBuilder().addAllTotals(totals.toList())),
        onStored);
  }
}
