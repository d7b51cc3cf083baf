package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import dev.lantern.payments.resolution.AcquirerSession;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends the parts of one upload. A part that the acquirer keeps rejecting is bisected, and sent
 * without the lines that it rejects alone. The match of the final report raises their exceptions.
 */
final class PartSender {
  private static final Logger LOG = LoggerFactory.getLogger(PartSender.class);
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** More rejected lines suggest a fault of the whole batch. */
  private static final int MAX_OMITTED_COUNT = 100;

  private final AcquirerSession session;
  private final long batchId;
  private final boolean omitsRejectedLines;
  private int omittedCount;
  private boolean hasFailed;

  PartSender(AcquirerSession session, long batchId, boolean omitsRejectedLines) {
    this.session = session;
    this.batchId = batchId;
    this.omitsRejectedLines = omitsRejectedLines;
  }

  /** Returns whether a part was not accepted, after which no further one is sent. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Reports the lines that the acquirer then holds under {@code partId}. */
  void sendPart(
      long partId, List<AcquirerTransaction> lines, Consumer<List<AcquirerTransaction>> onSent) {
    Consumer<Boolean> failUnlessAccepted =
        isAccepted -> {
          hasFailed |= !isAccepted;
          onSent.accept(lines);
        };
    tryLines(
        partId,
        lines,
        isAccepted -> {
          if (isAccepted || lines.isEmpty() || !omitsRejectedLines) {
            failUnlessAccepted.accept(isAccepted);
          } else {
            sendAcceptedLines(partId, lines, onSent);
          }
        });
  }

  private void sendAcceptedLines(
      long partId, List<AcquirerTransaction> lines, Consumer<List<AcquirerTransaction>> onSent) {
    List<AcquirerTransaction> accepted = new ArrayList<>();
    collectAcceptedLines(
        partId,
        lines,
        accepted,
        () ->
            tryLines(
                partId,
                accepted,
                isAccepted -> {
                  hasFailed |= !isAccepted;
                  onSent.accept(accepted);
                }));
  }

  /** An empty part before each trial shows that the acquirer objects to the lines themselves. */
  private void collectAcceptedLines(
      long partId,
      List<AcquirerTransaction> lines,
      List<AcquirerTransaction> accepted,
      Runnable onDone) {
    tryLines(
        partId,
        List.of(),
        acceptsEmptyPart -> {
          hasFailed |= !acceptsEmptyPart;
          tryLines(
              partId,
              lines,
              isAccepted -> {
                if (isAccepted || hasFailed) {
                  accepted.addAll(lines);
                  onDone.run();
                } else if (lines.size() == 1) {
                  omitLine(lines.getFirst());
                  onDone.run();
                } else {
                  int middle = lines.size() / 2;
                  ConcurrentSteps.runLimited(
                      List.of(lines.subList(0, middle), lines.subList(middle, lines.size())),
                      1,
                      (half, onHalfDone) ->
                          collectAcceptedLines(partId, half, accepted, onHalfDone),
                      onDone);
                }
              });
        });
  }

  private void omitLine(AcquirerTransaction line) {
    LOG.error(
        "The acquirer rejects a line, so the batch omits it: acquirer={} batch={} transactionId={}",
        session.getProfile().name(),
        batchId,
        Long.toUnsignedString(line.getTransactionId()));
    hasFailed |= ++omittedCount > MAX_OMITTED_COUNT;
  }

  private void tryLines(long partId, List<AcquirerTransaction> lines, Consumer<Boolean> onResult) {
    var part = UploadBatchPartCall.newBuilder().setBatchId(batchId).setPartId(partId);
    sendAttempt(AcquirerCall.newBuilder().setUploadBatchPart(part.addAllItems(lines)), 1, onResult);
  }

  private void sendAttempt(
      AcquirerCall.Builder call, int attemptNumber, Consumer<Boolean> onResult) {
    if (hasFailed) {
      session.schedule(0, () -> onResult.accept(false));
      return;
    }
    session.callAcquirer(
        call,
        Set.of(Status.OK, Status.DUPLICATE, Status.REJECTED, Status.UNKNOWN),
        result -> {
          boolean isAccepted =
              result.getStatus() == Status.OK || result.getStatus() == Status.DUPLICATE;
          if (isAccepted || attemptNumber == MAX_ATTEMPT_COUNT) {
            onResult.accept(isAccepted);
          } else {
            session.schedule(
                RETRY_DELAY_NANOS * attemptNumber,
                () -> sendAttempt(call, attemptNumber + 1, onResult));
          }
        });
  }
}
