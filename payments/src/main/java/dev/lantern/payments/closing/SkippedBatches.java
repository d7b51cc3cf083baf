package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.SettledBatch;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.collections.LongHashSet;

/**
 * Keeps a delayed close of a skipped batch id from settling the lines that have moved to a later
 * batch (S2). Before that batch is uploaded, each skipped id is either fenced or found closed. The
 * lines of a closed id are left out of the upload, and its report is matched with the later one.
 */
final class SkippedBatches {
  private final AcquirerSession session;
  private final LongHashSet settledTransactionIds = new LongHashSet();
  private final Set<Long> unverifiedTransactionIds = new TreeSet<>();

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
    new ShardRequests(session)
        .listSettledBatches(
            Transactions.HOME_SHARD,
            state.getBatchId() - 1,
            state.getSkippedCount(),
            batches ->
                onIds.accept(
                    batches.stream()
                        .takeWhile(batch -> batch.getReportedTotalsCount() == 0)
                        .map(SettledBatch::getBatchId)
                        .toList()));
  }

  /** Returns whether a skipped id that {@link #fenceIds} found closed has settled the line. */
  boolean hasSettled(long transactionId) {
    return settledTransactionIds.contains(transactionId);
  }

  /** Returns the lines that count as settled without a report, although a close left them out. */
  Set<Long> getUnverifiedIds() {
    return unverifiedTransactionIds;
  }

  /**
   * Fences the skipped ids directly before the oldest batch of {@code progress}, and reports
   * whether no delayed close can settle any of them.
   */
  void fenceIds(BatchProgress progress, Consumer<Boolean> onResult) {
    BatchState home = progress.getStatus(Transactions.HOME_SHARD).getState();
    Set<Long> safeIds = new HashSet<>(home.getFencedIdsList());
    // An id that never had a close call may stay unfenced, unless a lost history sent one.
    if (!progress.hasGap()) {
      safeIds.addAll(home.getUnsentSkippedIdsList());
    }
    List<Long> uncheckedIds =
        listSkippedIds(progress.getState())
            .filter(batchId -> !checkedIds.contains(batchId))
            .toList();
    ConcurrentSteps.runAll(
        uncheckedIds,
        (batchId, onDone) -> fenceId(progress, batchId, onDone),
        () ->
            onResult.accept(
                uncheckedIds.stream()
                    .allMatch(id -> checkedIds.contains(id) || safeIds.contains(id))));
  }

  static Stream<Long> listSkippedIds(BatchState state) {
    return LongStream.range(state.getBatchId() - state.getSkippedCount(), state.getBatchId())
        .boxed();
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
            case CLOSED -> readSettledLines(progress, batchId, onDone);
            case REFUSED ->
                BatchInquiry.tryInquiry(
                    session,
                    batchId,
                    inquiry -> {
                      if (inquiry.isClosed()) {
                        readSettledLines(progress, batchId, onDone);
                      } else {
                        onDone.run();
                      }
                    });
          }
        });
  }

  private void readSettledLines(BatchProgress progress, long batchId, Runnable onDone) {
    checkedIds.add(batchId);
    Runnable onApproved = () -> readSubmittedLines(batchId, onDone);
    ReportReader report =
        ReportReader.ofSettledBatch(session, batchId, List.of())
            .withWatchdog(
                new StallWatchdog(
                    session, ExceptionKind.REPORT_MISSING, progress.getBatchId(), onApproved));
    readCompleteReport(
        report, new ReportVerifier(session, progress.getBatchId(), report), onDone, onApproved);
  }

  private void readCompleteReport(
      ReportReader report, ReportVerifier verifier, Runnable onComplete, Runnable onApproved) {
    long[] lineCount = {0};
    Runnable repeatRead = () -> readCompleteReport(report, verifier, onComplete, onApproved);
    report.readPages(
        (page, onHandled) -> {
          lineCount[0] += page.size();
          addSettledLines(page, onHandled);
        },
        () ->
            verifier.verifyRead(
                lineCount[0],
                isConfirmed -> {
                  if (isConfirmed) {
                    onComplete.run();
                  } else {
                    verifier.rejectRead(repeatRead, onApproved);
                  }
                },
                repeatRead));
  }

  /**
   * Without its report, every line of the id counts as settled. That includes those which its
   * latest close left out, since an earlier close may have been the one that arrived.
   */
  private void readSubmittedLines(long batchId, Runnable onDone) {
    new ShardRequests(session)
        .listSettledBatches(
            Transactions.HOME_SHARD,
            batchId,
            1,
            batches -> {
              batches.stream()
                  .flatMap(batch -> batch.getOmittedTransactionIdsList().stream())
                  .filter(transactionId -> !hasSettled(transactionId))
                  .forEach(unverifiedTransactionIds::add);
              scanSubmittedLines(batchId, onDone);
            });
  }

  private void scanSubmittedLines(long batchId, Runnable onDone) {
    ShardRequests shards = new ShardRequests(session);
    shards.runScans(
        shards.getShards(),
        (shard, onShardDone) ->
            shards.scanSubmittedLines(
                shard,
                batchId,
                (page, onHandled) -> addSettledLines(page.getItemsList(), onHandled),
                onShardDone),
        onDone);
  }

  private void addSettledLines(List<AcquirerTransaction> lines, Runnable onAdded) {
    lines.forEach(line -> settledTransactionIds.add(line.getTransactionId()));
    onAdded.run();
  }
}
