package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * Makes a terminal-capture acquirer refuse every close of a batch id, however late it arrives.
 *
 * <p>A close names the number of parts that were accepted before it was sent, and a part cannot be
 * removed. One further part, the fence, therefore makes every close a mismatch, even if delayed
 * uploads restore the lines. The other parts are emptied, in case the acquirer closes the id by
 * hand.
 */
final class BatchWithdrawal {
  /** {@link ShardParts#getPartId} never returns this. */
  private static final long FENCE_PART_ID = 0;

  enum Result {
    FENCED,
    CLOSED,
    REFUSED
  }

  private BatchWithdrawal() {}

  /** Withdraws {@code batchId}, whose lines are all in the oldest batch of {@code progress}. */
  static void withdrawBatch(
      AcquirerSession session, BatchProgress progress, long batchId, Consumer<Result> onResult) {
    PartSender sender =
        new PartSender(
            session,
            batchId,
            PartSender.MIN_WINDOW_SIZE,
            Set.of(),
            onDecision -> onDecision.accept(false));
    sender.sendEmptyPart(
        FENCE_PART_ID,
        status -> {
          if (status == Status.OK) {
            Runnable reportFenced = () -> onResult.accept(Result.FENCED);
            emptyParts(
                session, progress, sender, () -> recordFence(session, batchId, reportFenced));
          } else {
            onResult.accept(status == Status.DUPLICATE ? Result.CLOSED : Result.REFUSED);
          }
        });
  }

  /** A fence is permanent, so the refusal of its repetition need not delay the next batch. */
  private static void recordFence(AcquirerSession session, long batchId, Runnable onDone) {
    new ShardRequests(session)
        .commitAtHome(BatchCommand.newBuilder().setBatchId(batchId).setRecordFence(true), onDone);
  }

  private static void emptyParts(
      AcquirerSession session, BatchProgress progress, PartSender sender, Runnable onDone) {
    ShardRequests shards = new ShardRequests(session);
    shards.runScans(
        shards.getShards(),
        (shard, onShardDone) -> {
          long lineCount = progress.getStatus(shard).getState().getDigest().getCount();
          ConcurrentSteps.runLimited(
              LongStream.range(0, Math.ceilDiv(lineCount, ShardParts.MIN_PART_SIZE))
                  .boxed()
                  .toList(),
              1,
              (partIndex, onSent) ->
                  sender.sendEmptyPart(
                      ShardParts.getPartId(session, shard, partIndex), _ -> onSent.run()),
              onShardDone);
        },
        onDone);
  }
}
