package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.InquireBatchCall;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What an acquirer says about one batch id.
 *
 * @param totals the acquirer's totals, if it has closed the batch
 */
record BatchInquiry(boolean isClosed, List<BatchTotal> totals, long acquirerTimeMs) {
  /** Repeats the inquiry until the acquirer answers it. */
  static void inquireBatch(AcquirerSession session, long batchId, Consumer<BatchInquiry> onAnswer) {
    session.callAcquirer(
        AcquirerCall.newBuilder()
            .setInquireBatch(InquireBatchCall.newBuilder().setBatchId(batchId)),
        Set.of(Status.OK, Status.NOT_FOUND),
        result ->
            onAnswer.accept(
                new BatchInquiry(
                    result.getStatus() == Status.OK,
                    result.getTotalsList(),
                    result.getAcquirerTimeMs())));
  }

  /** Reports whether the acquirer has closed any of the {@code count} ids after {@code batchId}. */
  static void findClosedSuccessor(
      AcquirerSession session, long batchId, int count, Consumer<Boolean> onAnswer) {
    if (count == 0) {
      onAnswer.accept(false);
      return;
    }
    inquireBatch(
        session,
        batchId + 1,
        inquiry -> {
          if (inquiry.isClosed()) {
            onAnswer.accept(true);
          } else {
            findClosedSuccessor(session, batchId + 1, count - 1, onAnswer);
          }
        });
  }

  /** Runs {@code onAnswer} when the acquirer serves calls. */
  static void awaitAcquirer(AcquirerSession session, Runnable onAnswer) {
    inquireBatch(session, 1, inquiry -> onAnswer.run());
  }
}
