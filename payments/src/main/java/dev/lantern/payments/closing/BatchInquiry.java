package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.InquireBatchCall;
import dev.lantern.payments.acquirer.proto.ListSettledCall;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/**
 * What an acquirer says about one batch id.
 *
 * @param isAnswered false if the inquiry failed, so that the batch may be closed or not
 * @param totals the acquirer's totals, if its status call says that it has closed the batch
 */
record BatchInquiry(boolean isAnswered, boolean isClosed, List<BatchTotal> totals) {
  private static final Set<Status> ANSWER_STATUSES = Set.of(Status.OK, Status.NOT_FOUND);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int REPORT_CALL_PERIOD = 3;
  private static final int MAX_CONCURRENT_INQUIRIES = 16;

  /** Repeats the inquiry about the oldest batch until the acquirer or an operator answers it. */
  static void inquireBatch(AcquirerSession session, long batchId, Consumer<BatchInquiry> onAnswer) {
    awaitAnswer(session, batchId, batchId, onAnswer);
  }

  private static void awaitAnswer(
      AcquirerSession session, long oldestBatchId, long batchId, Consumer<BatchInquiry> onAnswer) {
    StallWatchdog watchdog =
        new StallWatchdog(
            session,
            ExceptionKind.STATUS_MISSING,
            oldestBatchId,
            () -> onAnswer.accept(new BatchInquiry(true, false, List.of())));
    watchdog.beginWait();
    repeatInquiry(session, batchId, watchdog, 0, onAnswer);
  }

  /** A final report proves a close. Its absence proves nothing, because it may be late. */
  private static void repeatInquiry(
      AcquirerSession session,
      long batchId,
      StallWatchdog watchdog,
      int failureCount,
      Consumer<BatchInquiry> onAnswer) {
    if (watchdog.isAbandoned()) {
      return;
    }
    boolean readsReport = failureCount % REPORT_CALL_PERIOD == REPORT_CALL_PERIOD - 1;
    session.tryAcquirerCall(
        readsReport
            ? AcquirerCall.newBuilder()
                .setListSettled(ListSettledCall.newBuilder().setBatchId(batchId).setLimit(1))
            : createCall(batchId),
        result -> {
          BatchInquiry inquiry = toInquiry(result);
          if (readsReport ? inquiry.isClosed() : inquiry.isAnswered()) {
            watchdog.endWait(() -> onAnswer.accept(inquiry));
          } else {
            session.schedule(
                RETRY_DELAY_NANOS,
                () -> repeatInquiry(session, batchId, watchdog, failureCount + 1, onAnswer));
          }
        });
  }

  /** Inquires once, and reports within the acquirer's call timeout. */
  static void tryInquiry(AcquirerSession session, long batchId, Consumer<BatchInquiry> onResult) {
    boolean[] isReported = {false};
    Consumer<AcquirerResult> reportOnce =
        result -> {
          if (!isReported[0]) {
            isReported[0] = true;
            onResult.accept(toInquiry(result));
          }
        };
    session.tryAcquirerCall(createCall(batchId), reportOnce);
    // A connector's timeout is much longer for a batch call.
    session.schedule(
        TimeUnit.MILLISECONDS.toNanos(session.getProfile().getCallTimeoutMs()),
        () -> reportOnce.accept(AcquirerResult.getDefaultInstance()));
  }

  /**
   * Waits for an answer only while a lost history may have closed {@code batchId} unnoticed.
   * Otherwise a close that was made already is harmless to repeat, and ends with DUPLICATE.
   */
  static void inspectBatch(
      AcquirerSession session,
      BatchProgress progress,
      long batchId,
      Consumer<BatchInquiry> onResult) {
    if (progress.hasUnsearchedGap()) {
      awaitAnswer(session, progress.getBatchId(), batchId, onResult);
    } else {
      tryInquiry(session, batchId, onResult);
    }
  }

  /**
   * Reports whether the acquirer has closed any of the {@code count} ids after the oldest batch.
   */
  static void findClosedSuccessor(
      AcquirerSession session, BatchProgress progress, int count, Consumer<Boolean> onAnswer) {
    boolean[] isFound = {false};
    ConcurrentSteps.runLimited(
        LongStream.rangeClosed(1, count).boxed().toList(),
        MAX_CONCURRENT_INQUIRIES,
        (offset, onDone) ->
            inspectBatch(
                session,
                progress,
                progress.getBatchId() + offset,
                inquiry -> {
                  isFound[0] |= inquiry.isClosed();
                  onDone.run();
                }),
        () -> onAnswer.accept(isFound[0]));
  }

  private static AcquirerCall.Builder createCall(long batchId) {
    return AcquirerCall.newBuilder()
        .setInquireBatch(InquireBatchCall.newBuilder().setBatchId(batchId));
  }

  private static BatchInquiry toInquiry(AcquirerResult result) {
    return new BatchInquiry(
        ANSWER_STATUSES.contains(result.getStatus()),
        result.getStatus() == Status.OK,
        result.getTotalsList());
  }
}
