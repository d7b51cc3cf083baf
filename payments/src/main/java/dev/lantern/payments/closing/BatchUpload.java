package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.BatchProgress;
import dev.lantern.payments.settlement.RunningDigest;
import dev.lantern.payments.settlement.RunningTotals;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.Digest;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams a closed batch from the shards to a terminal-capture acquirer, with a few parts in
 * memory. Parts and their ids are a pure function of the journal (S2), so a part that a deposed
 * site uploads replaces itself.
 */
final class BatchUpload {
  private static final Logger LOG = LoggerFactory.getLogger(BatchUpload.class);
  private static final long RESCAN_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Encoding a part holds the gateway's loop. Changing this changes the parts of an open close. */
  static final int MIN_PART_SIZE = 500;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final BatchProgress batch;
  private final long batchId;
  private final PartSender sender;
  private final int emptyPartCount;
  private final SkippedBatches skippedBatches;
  private final CloseBatchCall.Builder closeCall = CloseBatchCall.newBuilder();
  private final RunningTotals totals = new RunningTotals();

  private BatchUpload(
      AcquirerSession session,
      BatchProgress batch,
      PartSender sender,
      int emptyPartCount,
      SkippedBatches skippedBatches) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.batch = batch;
    this.batchId = batch.getBatchId();
    this.sender = sender;
    this.emptyPartCount = emptyPartCount;
    this.skippedBatches = skippedBatches;
  }

  /**
   * Uploads {@code batch}, which has no open operation, and reports the call that closes it. That
   * call is valid unless {@code sender} has failed.
   *
   * @param emptyPartCount the empty parts that follow each shard's own, to replace the parts that a
   *     lost history uploaded
   */
  static void uploadBatch(
      AcquirerSession session,
      BatchProgress batch,
      PartSender sender,
      int emptyPartCount,
      SkippedBatches skippedBatches,
      Consumer<CloseBatchCall> onUploaded) {
    new BatchUpload(session, batch, sender, emptyPartCount, skippedBatches).start(onUploaded);
  }

  static long getPartId(AcquirerSession session, int shard, long partIndex) {
    return partIndex * session.getShardCount() + shard;
  }

  private void start(Consumer<CloseBatchCall> onUploaded) {
    shards.runScans(
        shards.getShards(),
        (shard, onDone) -> new ShardStream(shard).start(onDone),
        () -> onUploaded.accept(closeCall.addAllTotals(totals.toList()).build()));
  }

  private final class ShardStream {
    private final int shard;
    private final RunningDigest digest = new RunningDigest();
    private final List<AcquirerTransaction> items = new ArrayList<>();
    private final RunningTotals streamTotals = new RunningTotals();
    private int partIndex;

    private ShardStream(int shard) {
      this.shard = shard;
    }

    private void start(Runnable onDone) {
      if (sender.hasFailed() || batch.getStatus(shard).getState().getDigest().getCount() == 0) {
        uploadLastParts(emptyPartCount, onDone);
        return;
      }
      shards.scanBatch(shard, batchId, this::handlePage, () -> finishStream(onDone));
    }

    private void handlePage(BatchPage page, Runnable onHandled) {
      for (AcquirerTransaction item : page.getItemsList()) {
        digest.addTransaction(item);
        if (!page.getSettledTransactionIdsList().contains(item.getTransactionId())
            && !skippedBatches.hasSettled(item.getTransactionId())) {
          items.add(item);
        }
      }
      if (items.size() >= MIN_PART_SIZE) {
        uploadPart(onHandled);
      } else {
        onHandled.run();
      }
    }

    /**
     * The first leg of the three-way match: the submitted batch against the ledger. A difference
     * means a damaged replica, and suspends this close without stopping the gateway's payments.
     */
    private void finishStream(Runnable onDone) {
      Digest expected = batch.getStatus(shard).getState().getDigest();
      Runnable finishUpload =
          () -> uploadLastParts(emptyPartCount + (items.isEmpty() ? 0 : 1), onDone);
      if (digest.toDigest().equals(expected)) {
        finishUpload.run();
        return;
      }
      LOG.error(
          "A shard's records differ from its approvals, so the batch is not submitted: acquirer={}"
              + " batch={} shard={} count={} expectedCount={}",
          session.getProfile().name(),
          batchId,
          shard,
          digest.toDigest().getCount(),
          expected.getCount());
      reportMismatch(isApproved -> {
        if (isApproved) {
          finishUpload.run();
        } else {
          session.schedule(RESCAN_DELAY_NANOS, () -> new ShardStream(shard).start(onDone));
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

    /** The first of these parts takes the remaining items. */
    private void uploadLastParts(int count, Runnable onDone) {
      if (count > 0 && !sender.hasFailed()) {
        uploadPart(() -> uploadLastParts(count - 1, onDone));
        return;
      }
      closeCall.setPartCount(closeCall.getPartCount() + partIndex);
      totals.addTotals(streamTotals.toList());
      onDone.run();
    }

    private void uploadPart(Runnable onUploaded) {
      List<AcquirerTransaction> lines = List.copyOf(items);
      items.clear();
      sender.sendPart(
          getPartId(session, shard, partIndex++),
          lines,
          sentLines -> {
            sentLines.forEach(streamTotals::addTransaction);
            onUploaded.run();
          });
    }
  }
}
