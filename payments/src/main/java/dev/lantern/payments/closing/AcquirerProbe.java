package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.InquireBatchCall;
import dev.lantern.payments.acquirer.proto.ListSettledCall;
import dev.lantern.payments.acquirer.proto.ListTransactionsCall;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Waits until an acquirer serves calls. It rotates through the read-only calls that return the
 * acquirer's time, so that the failure of one kind of call does not count as an outage.
 */
final class AcquirerProbe {
  static final long CALL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AcquirerSession session;
  private final Consumer<AcquirerResult> onAnswer;
  private final List<AcquirerCall.Builder> calls = new ArrayList<>();
  private boolean isAnswered;

  private AcquirerProbe(AcquirerSession session, Consumer<AcquirerResult> onAnswer) {
    this.session = session;
    this.onAnswer = onAnswer;
    calls.add(
        AcquirerCall.newBuilder().setInquireBatch(InquireBatchCall.newBuilder().setBatchId(1)));
    if (new CutoffSchedule(session.getProfile()).hasList()) {
      calls.add(
          AcquirerCall.newBuilder()
              .setListTransactions(ListTransactionsCall.newBuilder().setLimit(1)));
    }
    calls.add(
        AcquirerCall.newBuilder()
            .setListSettled(ListSettledCall.newBuilder().setBatchId(1).setLimit(1)));
  }

  /** Passes the first result with status OK or NOT_FOUND to {@code onAnswer}. */
  static void awaitAnswer(AcquirerSession session, Consumer<AcquirerResult> onAnswer) {
    new AcquirerProbe(session, onAnswer).sendCall(0);
  }

  private void sendCall(int index) {
    if (isAnswered) {
      return;
    }
    session.tryAcquirerCall(
        calls.get(index),
        result -> {
          Status status = result.getStatus();
          if (!isAnswered && (status == Status.OK || status == Status.NOT_FOUND)) {
            isAnswered = true;
            onAnswer.accept(result);
          }
        });
    session.schedule(CALL_PERIOD_NANOS, () -> sendCall((index + 1) % calls.size()));
  }
}
