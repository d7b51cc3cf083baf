package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.RunningDigest;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.UploadCheckpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Groups one shard's pages of a batch into parts, and sends those. Parts and their ids are a pure
 * function of the journal (S2), so a part that a deposed site uploads replaces itself.
 */
final class ShardParts {
  /** Encoding a part holds the gateway's loop. Changing this changes the parts of an open close. */
  static final int MIN_PART_SIZE = 500;

  private final AcquirerSession session;
  private final int shard;
  private final PartSender sender;
  private final RunningDigest digest;
  private final RunningTotals totals = new RunningTotals();
  private final List<AcquirerTransaction> unsentLines = new ArrayList<>();
  private int partCount;
  private int unfinishedPartCount;
  private Runnable onAllPartsSent = () -> {};

  /** Continues after the parts of {@code start}. */
  ShardParts(AcquirerSession session, int shard, PartSender sender, UploadCheckpoint start) {
    this.session = session;
    this.shard = shard;
    this.sender = sender;
    this.digest = new RunningDigest(start.getDigest());
    this.partCount = start.getPartCount();
    totals.addTotals(start.getTotalsList());
  }

  static long getPartId(AcquirerSession session, int shard, long partIndex) {
    return partIndex * session.getShardCount() + shard;
  }

  /** Starts a part if one is full. {@code hasSettled} tests the transaction ids to leave out. */
  void addPage(BatchPage page, LongPredicate hasSettled, Runnable onHandled) {
    for (AcquirerTransaction line : page.getItemsList()) {
      digest.addTransaction(line);
      if (!page.getSettledTransactionIdsList().contains(line.getTransactionId())
          && !hasSettled.test(line.getTransactionId())) {
        unsentLines.add(line);
      }
    }
    if (unsentLines.size() >= MIN_PART_SIZE) {
      startPart(onHandled);
    } else {
      onHandled.run();
    }
  }

  boolean hasUnsentLines() {
    return !unsentLines.isEmpty();
  }

  /** Submits the unsent lines as the next part, even if there are none. */
  void startPart(Runnable onStarted) {
    List<AcquirerTransaction> lines = List.copyOf(unsentLines);
    unsentLines.clear();
    unfinishedPartCount++;
    sender.submitPart(
        getPartId(session, shard, partCount++),
        lines,
        onStarted,
        sentLines -> {
          sentLines.forEach(totals::addTransaction);
          if (--unfinishedPartCount == 0) {
            Runnable task = onAllPartsSent;
            onAllPartsSent = () -> {};
            task.run();
          }
        });
  }

  /** Runs {@code onSent} when every started part has been accepted or has failed. */
  void awaitParts(Runnable onSent) {
    if (unfinishedPartCount == 0) {
      onSent.run();
    } else {
      onAllPartsSent = onSent;
    }
  }

  /** Returns the totals of the sent parts. They are complete after {@link #awaitParts}. */
  List<BatchTotal> getTotals() {
    return totals.toList();
  }

  /** Returns the digest of every added page, and the count of the started parts, without totals. */
  UploadCheckpoint.Builder createCheckpoint() {
    return UploadCheckpoint.newBuilder().setPartCount(partCount).setDigest(digest.toDigest());
  }
}
