package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.Digest;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.UploadCheckpoint;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a closed batch from the shards to a terminal-capture acquirer, with a window of parts in
 * memory. It continues after the parts of {@link EarlyUpload}.
 */
final class BatchUpload {
  private static final Logger LOG = LoggerFactory.getLogger(BatchUpload.class);
  private static final long RESCAN_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final BatchProgress batch;
  private final long batchId;
  private final PartSender sender;
  private final int emptyPartCount;
  private final boolean keepsEarlyParts;
  private final SkippedBatches skippedBatches;
  private final CloseBatchCall.Builder closeCall = CloseBatchCall.newBuilder();
  private final RunningTotals totals = new RunningTotals();

  private BatchUpload(
      AcquirerSession session,
      BatchProgress batch,
      PartSender sender,
      int emptyPartCount,
      boolean keepsEarlyParts,
      SkippedBatches skippedBatches) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.batch = batch;
    this.batchId = batch.getBatchId();
    this.sender = sender;
    this.emptyPartCount = emptyPartCount;
    this.keepsEarlyParts = keepsEarlyParts;
    this.skippedBatches = skippedBatches;
  }

  /**
   * Uploads {@code batch}, which has no open operation, and reports the call that closes it. That
   * call is valid unless {@code sender} has failed.
   *
   * @param emptyPartCount the empty parts that follow each shard's own, to replace the parts that a
   *     lost history uploaded
   * @param keepsEarlyParts false to send the parts of {@link EarlyUpload} again
   */
  static void uploadBatch(
      AcquirerSession session,
      BatchProgress batch,
      PartSender sender,
      int emptyPartCount,
      boolean keepsEarlyParts,
      SkippedBatches skippedBatches,
      Consumer<CloseBatchCall> onUploaded) {
    new BatchUpload(session, batch, sender, emptyPartCount, keepsEarlyParts, skippedBatches)
        .start(onUploaded);
  }

  private void start(Consumer<CloseBatchCall> onUploaded) {
    shards.runScans(
        shards.getShards(),
        (shard, onDone) -> new ShardStream(shard, keepsEarlyParts).start(onDone),
        () -> onUploaded.accept(closeCall.addAllTotals(totals.toList()).build()));
  }

  private final class ShardStream {
    private final int shard;
    private final UploadCheckpoint start;
    private final ShardParts parts;

    private ShardStream(int shard, boolean keepsEarlyParts) {
      this.shard = shard;
      this.start =
          keepsEarlyParts
              ? batch.getStatus(shard).getState().getUpload()
              : UploadCheckpoint.getDefaultInstance();
      this.parts = new ShardParts(session, shard, sender, start);
    }

    private void start(Runnable onDone) {
      if (sender.hasFailed() || batch.getStatus(shard).getState().getDigest().getCount() == 0) {
        uploadLastParts(emptyPartCount, onDone);
        return;
      }
      shards.scanBatchFrom(
          shard,
          batchId,
          start.getNextSequence(),
          /* isEarly= */ false,
          (page, onHandled) -> parts.addPage(page, skippedBatches::hasSettled, onHandled),
          () -> parts.awaitParts(() -> finishStream(onDone)));
    }

    /**
     * The first leg of the three-way match: the submitted batch against the ledger. A difference
     * means a damaged replica, and suspends this close without stopping the gateway's payments.
     */
    private void finishStream(Runnable onDone) {
      Digest expected = batch.getStatus(shard).getState().getDigest();
      Runnable finishUpload =
          () -> uploadLastParts(emptyPartCount + (parts.hasUnsentLines() ? 1 : 0), onDone);
      Digest actual = parts.createCheckpoint().getDigest();
      if (actual.equals(expected)) {
        finishUpload.run();
        return;
      }
      if (start.getNextSequence() > 0) {
        // The replica that served the early parts may be the damaged one.
        new ShardStream(shard, /* keepsEarlyParts= */ false).start(onDone);
        return;
      }
      LOG.error(
          "A shard's records differ from its approvals, so the batch is not submitted: acquirer={}"
              + " batch={} shard={} count={} expectedCount={}",
          session.getProfile().name(),
          batchId,
          shard,
          actual.getCount(),
          expected.getCount());
      reportMismatch(isApproved -> {
        if (isApproved) {
          finishUpload.run();
        } else {
          session.schedule(
              RESCAN_DELAY_NANOS,
              () -> new ShardStream(shard, /* keepsEarlyParts= */ false).start(onDone));
        }
      });
    }

    /** Reports whether an operator has accepted the records as they are. */
    private void reportMismatch(Consumer<Boolean> onAnswer) {
      ExceptionKind kind = ExceptionKind.DIGEST_MISMATCH;
      shards.readStatuses(current -> {
        if (current.getBatchId() == batchId) {
          shards.recordBatchException(
              kind, current, () -> shards.readApproval(kind, batchId, onAnswer));
        } else {
          onAnswer.accept(false);
        }
      });
    }

    /** The first of these parts takes the remaining lines. */
    private void uploadLastParts(int count, Runnable onDone) {
      if (count > 0 && !sender.hasFailed()) {
        parts.startPart(() -> uploadLastParts(count - 1, onDone));
        return;
      }
      parts.awaitParts(() -> {
        closeCall.setPartCount(closeCall.getPartCount() + parts.createCheckpoint().getPartCount());
        totals.addTotals(parts.getTotals());
        onDone.run();
      });
    }
  }
}
