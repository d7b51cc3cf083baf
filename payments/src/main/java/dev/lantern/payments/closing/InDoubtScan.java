package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Searches an acquirer's list for the operations in doubt whose inquiries fail or stay queued. A
 * listed approval is reported like a late response (P4), so the first decision still wins (P2). The
 * absence of a line decides nothing (P5).
 */
final class InDoubtScan {
  private static final Logger LOG = LoggerFactory.getLogger(InDoubtScan.class);
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A long pass asks the shards again after this many pages, and ends if inquiries are answered.
   */
  private static final int PAGES_PER_STATUS = 50;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final LongUnaryOperator startCursorFinder;

  /** These have no transaction id. */
  private final Set<AcquirerTransaction> expectedLines = new HashSet<>();

  /** {@code startCursorFinder} maps the oldest batch's id to a cursor before its recent lines. */
  InDoubtScan(AcquirerSession session, LongUnaryOperator startCursorFinder) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.startCursorFinder = startCursorFinder;
  }

  /** Runs until the session is closed. It needs {@link CutoffSchedule#hasList}. */
  void schedulePass() {
    expectedLines.clear();
    session.schedule(
        PERIOD_NANOS,
        () ->
            shards.readStatusesWithInDoubtLines(progress -> {
              updateExpectedLines(progress);
              readPage(startCursorFinder.applyAsLong(progress.getBatchId()), 1);
            }));
  }

  private void updateExpectedLines(BatchProgress progress) {
    expectedLines.clear();
    for (BatchStatus status : progress.statuses()) {
      expectedLines.addAll(status.getInDoubtLinesList());
    }
  }

  private void readPage(long cursor, int pageNumber) {
    if (expectedLines.isEmpty()) {
      schedulePass();
      return;
    }
    session.tryUntrackedCall(
        ReportReader.createListCall(cursor),
        page -> {
          if (page.getStatus() == Status.OK) {
            List<AcquirerTransaction> approvals =
                page.getTransactionsList().stream().filter(this::removeExpectedLine).toList();
            ConcurrentSteps.runAll(
                approvals, this::reportApproval, () -> finishPage(page, pageNumber));
          } else {
            schedulePass();
          }
        });
  }

  private void finishPage(AcquirerResult page, int pageNumber) {
    Runnable readNextPage = () -> readPage(page.getNextCursor(), pageNumber + 1);
    if (!page.getHasMore()) {
      schedulePass();
    } else if (pageNumber % PAGES_PER_STATUS == 0) {
      shards.readStatusesWithInDoubtLines(progress -> {
        updateExpectedLines(progress);
        readNextPage.run();
      });
    } else {
      session.schedule(DuplicateScan.PAGE_DELAY_NANOS, readNextPage);
    }
  }

  /**
   * Matches only the first of several copies. The others become strays: see {@link UndecidedLines}.
   */
  private boolean removeExpectedLine(AcquirerTransaction line) {
    return line.getTransactionId() != 0
        && expectedLines.remove(
            line.toBuilder()
                .clearTransactionId()
                .clearTransactionText()
                .clearIsSettled()
                .clearFee()
                .build());
  }

  private void reportApproval(AcquirerTransaction line, Runnable onReported) {
    LOG.info(
        "The list shows the approval of an operation in doubt: acquirer={} reference={}",
        session.getProfile().name(),
        line.getReference());
    RecordOutcome.Builder report = RecordOutcome.newBuilder().setReference(line.getReference());
    report
        .getResultBuilder()
        .setStatus(Status.APPROVED)
        .setTransactionId(line.getTransactionId())
        .setTransactionText(line.getTransactionText());
    session.callShard(
        shards.getShard(line),
        report.build(),
        OutcomeResponse.getDefaultInstance(),
        _ -> onReported.run());
  }
}
