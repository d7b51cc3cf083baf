package dev.lantern.payments.closing;

import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.BatchProgress;
import dev.lantern.payments.settlement.Transactions;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.ListSettledBatches;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettledBatches;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;

/**
 * Keeps a delayed close of a skipped batch id from settling the lines that have moved to a later
 * batch (S2). Before that batch is uploaded, each skipped id is either fenced or found closed. The
 * lines of a closed id are left out of the upload, and its report is matched with the later one.
 */
final class SkippedBatches {
  private final AcquirerSession session;
  private final LongHashSet settledTransactionIds = new LongHashSet();

  /** The skipped ids that are fenced, or whose lines are in settledTransactionIds. */
  private final Set<Long> checkedIds = new HashSet<>();

  SkippedBatches(AcquirerSession session) {
    this.session = session;
  }

  /** Reports the skipped ids directly before {@code state}'s batch that had no report to match. */
  static void findUnmatchedIds(
      AcquirerSession session, BatchState state, Consumer<List<Long>> onIds) {
    if (state.getSkippedCount() == 0) {
      onIds.accept(List.of());
      return;
    }
    session.callShard(
        Transactions.HOME_SHARD,
        ListSettledBatches.newBuilder()
            .setAcquirer(state.getAcquirer())
            .setMaxBatchId(state.getBatchId() - 1)
            .setLimit(state.getSkippedCount())
            .build(),
        SettledBatches.getDefaultInstance(),
        response ->
            onIds.accept(
                response.getBatchesList().stream()
                    .takeWhile(batch -> batch.getReportedTotalsCount() == 0)
                    .map(SettledBatch::getBatchId)
                    .toList()));
  }

  /** Returns whether a skipped id that {@link #fenceIds} found closed has settled the line. */
  boolean hasSettled(long transactionId) {
    return settledTransactionIds.contains(transactionId);
  }

  /**
   * Fences the skipped ids directly before the oldest batch of {@code progress}, and reports
   * whether none of them can settle any more.
   */
  void fenceIds(BatchProgress progress, Consumer<Boolean> onResult) {
    BatchState state = progress.getState();
    List<Long> uncheckedIds =
        LongStream.range(state.getBatchId() - state.getSkippedCount(), state.getBatchId())
            .boxed()
            .filter(batchId -> !checkedIds.contains(batchId))
            .toList();
    ConcurrentSteps.runAll(
        uncheckedIds,
        (batchId, onDone) -> fenceId(progress, batchId, onDone),
        () -> onResult.accept(checkedIds.containsAll(uncheckedIds)));
  }

  private void fenceId(BatchProgress progress, long batchId, Runnable onDone) {
    BatchWithdrawal.withdrawBatch(
        session,
        progress,
        batchId,
        result -> {
          switch (result) {
            case FENCED -> {
              checkedIds.add(batchId);
              onDone.run();
            }
            case CLOSED -> readSettledLines(batchId, onDone);
            case REFUSED ->
                BatchInquiry.tryInquiry(
                    session,
                    batchId,
                    inquiry -> {
                      if (inquiry.isClosed()) {
                        readSettledLines(batchId, onDone);
                      } else {
                        onDone.run();
                      }
                    });
          }
        });
  }

  private void readSettledLines(long batchId, Runnable onDone) {
    checkedIds.add(batchId);
    ReportReader.ofSettledBatch(session, batchId, List.of())
        .readPages(
            (page, onHandled) -> {
              page.forEach(line -> settledTransactionIds.add(line.getTransactionId()));
              onHandled.run();
            },
            onDone);
  }
}
