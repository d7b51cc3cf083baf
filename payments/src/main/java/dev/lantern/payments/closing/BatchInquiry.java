package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.InquireBatchCall;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.BatchProgress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * What an acquirer says about one batch id.
 *
 * @param isAnswered false if the inquiry failed, so that the batch may be closed or not
 * @param totals the acquirer's totals, if it has closed the batch
 */
record BatchInquiry(boolean isAnswered, boolean isClosed, List<BatchTotal> totals) {
  private static final Set<Status> ANSWER_STATUSES = Set.of(Status.OK, Status.NOT_FOUND);

  /** Repeats the inquiry until the acquirer answers it. */
  static void inquireBatch(AcquirerSession session, long batchId, Consumer<BatchInquiry> onAnswer) {
    session.callAcquirer(
        createCall(batchId), ANSWER_STATUSES, result -> onAnswer.accept(toInquiry(result)));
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
      inquireBatch(session, batchId, onResult);
    } else {
      tryInquiry(session, batchId, onResult);
    }
  }

  /** Reports whether the acquirer has closed any of the {@code count} ids after {@code batchId}. */
  static void findClosedSuccessor(
      AcquirerSession session,
      BatchProgress progress,
      long batchId,
      int count,
      Consumer<Boolean> onAnswer) {
    if (count == 0) {
      onAnswer.accept(false);
      return;
    }
    inspectBatch(
        session,
        progress,
        batchId + 1,
        inquiry -> {
          if (inquiry.isClosed() || !inquiry.isAnswered()) {
            onAnswer.accept(inquiry.isClosed());
          } else {
            findClosedSuccessor(session, progress, batchId + 1, count - 1, onAnswer);
          }
        });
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
