package dev.lantern.payments.closing;

import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.resolution.Backoff;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Decides whether a read of a final report was complete (S4). A line that a read lacks would lose
 * its fee, go unrefunded if it is a stray, or be submitted again.
 *
 * <p>A complete read has at least the line count of the acquirer's batch status. While the status
 * call fails, the read must instead have the line count of the read before it.
 */
final class ReportVerifier {
  private static final Backoff BACKOFF = new Backoff(Duration.ofSeconds(1), Duration.ofSeconds(8));

  /** The delays before this many incomplete reads add up to about a minute. */
  private static final int FAILURE_COUNT_TO_REPORT = 11;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final long oldestBatchId;
  private final List<Long> reportBatchIds;
  private final Map<Long, Long> closedLineCountsByBatchId = new TreeMap<>();
  private long previousLineCount = -1;
  private int failureCount;
  private boolean isReported;

  /** {@code oldestBatchId} is the subject of the exception about {@code report}. */
  ReportVerifier(AcquirerSession session, long oldestBatchId, ReportReader report) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.oldestBatchId = oldestBatchId;
    this.reportBatchIds = report.getBatchIds();
  }

  /**
   * Tells {@code onAccepted} whether the batch status confirms the read, or runs {@code repeatRead}
   * after a delay. The absence of a line from an unconfirmed read proves nothing.
   */
  void verifyRead(long lineCount, Consumer<Boolean> onAccepted, Runnable repeatRead) {
    boolean isRepeatedCount = lineCount == previousLineCount;
    previousLineCount = lineCount;
    boolean[] isAnswered = {true};
    ConcurrentSteps.runAll(
        reportBatchIds.stream().filter(id -> !closedLineCountsByBatchId.containsKey(id)).toList(),
        (batchId, onDone) ->
            BatchInquiry.tryInquiry(
                session,
                batchId,
                inquiry -> {
                  // The first id is known to be closed, so a status that denies it is out of date.
                  isAnswered[0] &=
                      batchId.equals(reportBatchIds.getFirst())
                          ? inquiry.isClosed()
                          : inquiry.isAnswered();
                  if (inquiry.isClosed()) {
                    closedLineCountsByBatchId.put(
                        batchId, RunningTotals.countTransactions(inquiry.totals()));
                  }
                  onDone.run();
                }),
        () -> {
          long minLineCount = closedLineCountsByBatchId.values().stream().reduce(0L, Long::sum);
          if (lineCount >= minLineCount && (isAnswered[0] || isRepeatedCount)) {
            onAccepted.accept(isAnswered[0]);
          } else {
            rejectRead(repeatRead, () -> onAccepted.accept(false));
          }
        });
  }

  /**
   * Runs {@code repeatRead} after a delay, or {@code onApproved} if an operator has marked the
   * REPORT_MISSING exception as approved.
   */
  void rejectRead(Runnable repeatRead, Runnable onApproved) {
    shards.readApproval(
        ExceptionKind.REPORT_MISSING,
        oldestBatchId,
        isApproved -> {
          if (isApproved) {
            onApproved.run();
          } else {
            long delayNanos = BACKOFF.getDelayNanos(failureCount++);
            raiseExceptionIfDue(() -> session.schedule(delayNanos, repeatRead));
          }
        });
  }

  private void raiseExceptionIfDue(Runnable onDone) {
    if (isReported || failureCount < FAILURE_COUNT_TO_REPORT) {
      onDone.run();
      return;
    }
    shards.readStatuses(progress -> {
      if (progress.getBatchId() == oldestBatchId) {
        isReported = true;
        shards.recordBatchException(ExceptionKind.REPORT_MISSING, progress, onDone);
      } else {
        onDone.run();
      }
    });
  }
}
