package dev.lantern.payments.settlement;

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

  /** Runs {@code onAnswer} when the acquirer serves calls. */
  static void awaitAcquirer(AcquirerSession session, Runnable onAnswer) {
    inquireBatch(session, 1, inquiry -> onAnswer.run());
  }
}
