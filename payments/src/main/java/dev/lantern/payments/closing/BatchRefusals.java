package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.batch.RefusedBatches;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Decides what one close does about an acquirer that does not accept the batch (S6). The close is
 * repeated, with an exception, until the next one is due. The batch's id is then skipped.
 */
final class BatchRefusals {
  private static final int MIN_FAILURE_COUNT = 5;
  private static final long MIN_FAILURE_TIME_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final AcquirerSession session;
  private final AcquirerClock clock;
  private final CutoffSchedule schedule;
  private final ExceptionKey key;
  private int failureCount;
  private long firstFailureNanos;
  private boolean isRefused;
  private List<BatchTotal> lastAcquirerTotals = List.of();

  BatchRefusals(AcquirerSession session, AcquirerClock clock, long batchId) {
    this.session = session;
    this.clock = clock;
    this.schedule = new CutoffSchedule(session.getProfile());
    this.key = RefusedBatches.createExceptionKey(session.getProfile().name(), batchId);
  }

  int getFailureCount() {
    return failureCount;
  }

  boolean isRefused() {
    return isRefused;
  }

  /**
   * Returns the results of an upload that blame its lines. The first failure may be transient, and
   * a batch with differences needs the current format. A server error or a timeout proves nothing
   * about a line, unless it has also caused the previous batch to be skipped.
   */
  Set<Status> getOmittingStatuses(BatchProgress progress) {
    if (failureCount == 0) {
      return Set.of();
    }
    return isRefused && progress.getState().getSkippedCount() > 0
        ? Set.of(Status.REJECTED, Status.UNKNOWN)
        : Set.of(Status.REJECTED);
  }

  /** Counts a failed upload or close, and raises the exception once they have lasted. */
  void recordFailure(BatchProgress progress, Runnable onRecorded) {
    if (failureCount++ == 0) {
      firstFailureNanos = session.getNowNanos();
    }
    if (isRefused
        || failureCount < MIN_FAILURE_COUNT
        || session.getNowNanos() - firstFailureNanos < MIN_FAILURE_TIME_NANOS) {
      onRecorded.run();
      return;
    }
    isRefused = true;
    new ShardRequests(session).recordBatchException(key.getKind(), progress, onRecorded);
  }

  /**
   * Reports whether to skip the batch id now. A refused batch gives way to the next close. A host
   * gets no operations while it drains, so its batch is also skipped once the host has settled it
   * at its own cutoff, or on an operator's command.
   *
   * @param mayHaveCloseInFlight whether a close may lack its response. At a host it would settle
   *     later operations unreconciled, so only an operator's command then skips the id.
   */
  void checkSkip(BatchProgress progress, boolean mayHaveCloseInFlight, Consumer<Boolean> onAnswer) {
    BatchState state = progress.getStatus(Transactions.HOME_SHARD).getState();
    long nowMs = clock.getNowMs();
    if (!isRefused || !RefusedBatches.canSkip(state, nowMs)) {
      onAnswer.accept(false);
    } else if (state.getRequestedBatchId() > state.getBatchId()) {
      onAnswer.accept(true);
    } else if (!schedule.isHostCapture()) {
      onAnswer.accept(schedule.isCloseDue(state.getDrainedAtMs(), nowMs));
    } else if (!mayHaveCloseInFlight && nowMs >= getHostSkipTimeMs(state)) {
      onAnswer.accept(true);
    } else {
      readApproval(onAnswer);
    }
  }

  /** A scheduled close that follows a missed cutoff drains no longer than any other. */
  private long getHostSkipTimeMs(BatchState state) {
    long marginEndMs = state.getDrainedAtMs() + session.getProfile().settlement().drainMarginMs();
    boolean isRequested = state.getRequestedBatchId() >= state.getBatchId();
    return schedule.getVoidDeadlineMs(
        isRequested ? state.getCutoffAtMs() : Math.min(state.getCutoffAtMs(), marginEndMs));
  }

  /**
   * Reports whether to close with a terminal-capture acquirer's own totals. It has left lines out
   * if they are twice the same and nowhere above the upload's. Higher ones need an operator. The
   * close still names the number of parts, so it settles nothing that this upload lacks.
   */
  void checkTotals(
      List<BatchTotal> acquirerTotals,
      List<BatchTotal> uploadedTotals,
      Consumer<Boolean> onAnswer) {
    boolean isRepeated = failureCount > 0 && acquirerTotals.equals(lastAcquirerTotals);
    lastAcquirerTotals = acquirerTotals;
    boolean isCovered = covers(uploadedTotals, acquirerTotals);
    if (isCovered || !isRefused) {
      onAnswer.accept(isCovered && isRepeated && !covers(acquirerTotals, uploadedTotals));
      return;
    }
    readApproval(onAnswer);
  }

  /** Reports whether an operator has marked the refusal's exception as approved. */
  void readApproval(Consumer<Boolean> onAnswer) {
    new ShardRequests(session).readApproval(key.getKind(), key.getSubject(), onAnswer);
  }

  private static boolean covers(List<BatchTotal> limits, List<BatchTotal> totals) {
    return totals.stream()
        .allMatch(total -> {
          BatchTotal limit =
              limits.stream()
                  .filter(other -> other.getCurrency().equals(total.getCurrency()))
                  .findFirst()
                  .orElse(BatchTotal.getDefaultInstance());
          return total.getChargeCount() <= limit.getChargeCount()
              && total.getChargeAmount() <= limit.getChargeAmount()
              && total.getRefundCount() <= limit.getRefundCount()
              && total.getRefundAmount() <= limit.getRefundAmount();
        });
  }
}
