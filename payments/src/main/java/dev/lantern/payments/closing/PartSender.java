package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.resolution.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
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
  static final int MIN_WINDOW_SIZE = 4;

  private static final Logger LOG = LoggerFactory.getLogger(PartSender.class);
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** More rejected lines suggest a fault of the whole batch. */
  private static final int MAX_OMITTED_COUNT = 100;

  private static final Backoff POSTPONED_BACKOFF =
      new Backoff(Duration.ofMillis(250), Duration.ofSeconds(8));

  /** Decides about a part that the acquirer keeps postponing, as with HTTP 401 or 429. */
  @FunctionalInterface
  interface PostponementHandler {
    /** Passes true to {@code onDecision} to send the part again, or false to end the upload. */
    void handlePostponement(Consumer<Boolean> onDecision);
  }

  private final AcquirerSession session;
  private final long batchId;
  private final Set<Status> omittingStatuses;
  private final PostponementHandler postponementHandler;
  private final CallWindow window;
  private final List<Long> omittedIds = new ArrayList<>();
  private boolean hasFailed;

  /** A line is omitted only if each of its attempts ends with one of {@code omittingStatuses}. */
  PartSender(
      AcquirerSession session,
      long batchId,
      int maxWindowSize,
      Set<Status> omittingStatuses,
      PostponementHandler postponementHandler) {
    this.window = new CallWindow(session::getNowNanos, MIN_WINDOW_SIZE, maxWindowSize);
    this.session = session;
    this.batchId = batchId;
    this.omittingStatuses = omittingStatuses;
    this.postponementHandler = postponementHandler;
  }

  /** Returns whether a part was not accepted, after which no further one is sent. */
  boolean hasFailed() {
    return hasFailed;
  }

  /** Returns the transaction ids of the lines that no part holds. */
  List<Long> getOmittedIds() {
    return List.copyOf(omittedIds);
  }

  /**
   * Sends a part when the window has room, and then runs {@code onStarted}. {@code onSent} receives
   * the lines that the acquirer finally holds under {@code partId}.
   */
  void submitPart(
      long partId,
      List<AcquirerTransaction> lines,
      Runnable onStarted,
      Consumer<List<AcquirerTransaction>> onSent) {
    window.submitCall(releaseSlot -> {
      sendPart(
          partId,
          lines,
          sentLines -> {
            releaseSlot.run();
            onSent.accept(sentLines);
          });
      onStarted.run();
    });
  }

  private void sendPart(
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
          if (isAccepted || lines.isEmpty() || hasFailed) {
            failUnlessAccepted.accept(isAccepted);
          } else {
            sendAcceptedLines(partId, lines, onSent);
          }
        });
  }

  /** Reports the status of the last attempt. */
  void sendEmptyPart(long partId, Consumer<Status> onResult) {
    sendAttempt(createCall(partId, List.of()), 1, 0, false, onResult);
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
    omittedIds.add(line.getTransactionId());
    hasFailed |= omittedIds.size() > MAX_OMITTED_COUNT;
  }

  private void tryLines(long partId, List<AcquirerTransaction> lines, Consumer<Boolean> onResult) {
    sendAttempt(
        createCall(partId, lines), 1, 0, false, status -> onResult.accept(isAccepted(status)));
  }

  private AcquirerCall.Builder createCall(long partId, List<AcquirerTransaction> lines) {
    var part = UploadBatchPartCall.newBuilder().setBatchId(batchId).setPartId(partId);
    return AcquirerCall.newBuilder().setUploadBatchPart(part.addAllItems(lines));
  }

  /** {@code hasOtherFailure} says that an earlier attempt failed without an omitting status. */
  private void sendAttempt(
      AcquirerCall.Builder call,
      int attemptNumber,
      int postponedCount,
      boolean hasOtherFailure,
      Consumer<Status> onResult) {
    if (hasFailed) {
      session.schedule(0, () -> onResult.accept(Status.NOT_SENT));
      return;
    }
    session.callAcquirer(
        call,
        EnumSet.complementOf(EnumSet.of(Status.NOT_SENT)),
        result -> {
          Status status = result.getStatus();
          boolean isOtherFailure = hasOtherFailure || !omittingStatuses.contains(status);
          if (isAccepted(status)) {
            onResult.accept(status);
            return;
          }
          window.recordFailure();
          if (CallResults.isPostponed(status)) {
            repeatPostponedCall(
                postponedCount,
                () ->
                    sendAttempt(
                        call, attemptNumber, postponedCount + 1, hasOtherFailure, onResult));
          } else if (attemptNumber == MAX_ATTEMPT_COUNT) {
            hasFailed |= isOtherFailure;
            onResult.accept(status);
          } else {
            session.schedule(
                RETRY_DELAY_NANOS * attemptNumber,
                () -> sendAttempt(call, attemptNumber + 1, 0, isOtherFailure, onResult));
          }
        });
  }

  /** A rate limit must not restart the upload, which could then never finish. */
  private void repeatPostponedCall(int postponedCount, Runnable repeatCall) {
    Consumer<Boolean> onDecision =
        mustRepeat -> {
          hasFailed |= !mustRepeat;
          session.schedule(
              mustRepeat ? POSTPONED_BACKOFF.getDelayNanos(postponedCount) : 0, repeatCall);
        };
    if (postponedCount + 1 < MAX_ATTEMPT_COUNT) {
      onDecision.accept(true);
    } else {
      postponementHandler.handlePostponement(onDecision);
    }
  }

  private static boolean isAccepted(Status status) {
    return status == Status.OK || status == Status.DUPLICATE;
  }
}
