package dev.lantern.payments.settlement;

import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.acquirer.proto.InquireBatchCall;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a batch from DRAINING to SUBMITTED (S2, S3, S4, P8).
 *
 * <ol>
 *   <li>Drain every shard.
 *   <li>Wait until no operation is open. Void those that endanger the cutoff.
 *   <li>Ask whether the acquirer has closed the batch. If not, upload it (terminal capture).
 *   <li>Wait for the voids and the visibility bounds, and reconcile, until no stray is listed.
 *   <li>Close with totals. A mismatch repeats from step 2.
 * </ol>
 */
final class BatchSubmission {
  private static final Logger LOG = LoggerFactory.getLogger(BatchSubmission.class);
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long REPEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final AcquirerClock clock;
  private final CutoffSchedule schedule;
  private final BatchState state;
  private final Runnable onEnd;
  private final CloseBatchCall.Builder closeCall;

  /** {@code onEnd} runs when the home shard's batch is past DRAINING. */
  BatchSubmission(AcquirerSession session, AcquirerClock clock, BatchState state, Runnable onEnd) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.clock = clock;
    this.schedule = new CutoffSchedule(session.getProfile());
    this.state = state;
    this.onEnd = onEnd;
    this.closeCall = CloseBatchCall.newBuilder().setBatchId(state.getBatchId());
  }

  void start() {
    BatchCommand.Drain.Builder drain =
        BatchCommand.Drain.newBuilder()
            .setDrainedAtMs(state.getDrainedAtMs())
            .setCutoffAtMs(state.getCutoffAtMs());
    shards.commitEverywhere(createStep().setDrain(drain), () -> readProgress(this::awaitOutcomes));
  }

  private void awaitOutcomes(BatchProgress progress) {
    if (progress.getSum(BatchStatus::getOpenCount) == 0) {
      inquireBatch(progress);
    } else if (mustVoidOpenOperations(progress)) {
      shards.commitEverywhere(
          createStep().setVoidOpenOperations(true), () -> pollProgress(this::awaitOutcomes));
    } else {
      pollProgress(this::awaitOutcomes);
    }
  }

  /** Inquiries save sales, so they continue for as long as voiding the rest still fits in. */
  private boolean mustVoidOpenOperations(BatchProgress progress) {
    long operationCount =
        progress.getSum(status -> status.getOpenCount() + status.getBatchVoidCount());
    return progress.getIdleMs() > session.getProfile().getCallTimeoutMs()
        && clock.getNowMs() + schedule.estimateCloseTimeMs(operationCount) >= state.getCutoffAtMs();
  }

  private void inquireBatch(BatchProgress progress) {
    session.callAcquirer(
        AcquirerCall.newBuilder()
            .setInquireBatch(InquireBatchCall.newBuilder().setBatchId(state.getBatchId())),
        Set.of(Status.OK, Status.NOT_FOUND),
        result -> {
          if (result.getStatus() == Status.OK) {
            markSubmitted();
          } else {
            uploadBatch(progress);
          }
        });
  }

  private void uploadBatch(BatchProgress progress) {
    closeCall.clearTotals().addAllTotals(progress.getTotals());
    if (schedule.isHostCapture()) {
      awaitVoids(progress);
      return;
    }
    BatchUpload.uploadBatch(
        session,
        progress,
        partCount -> {
          closeCall.setPartCount(partCount);
          readProgress(this::awaitVoids);
        });
  }

  private void awaitVoids(BatchProgress progress) {
    boolean hasVoids = progress.getSum(BatchStatus::getBatchVoidCount) > 0;
    if (!hasVoids && progress.getIdleMs() >= schedule.getRequiredIdleMs()) {
      reconcileBatch(progress);
    } else if (!isOverdue()) {
      pollProgress(this::awaitVoids);
    } else if (hasVoids) {
      raiseException(ExceptionKind.VOIDS_OVERDUE, () -> reconcileBatch(progress));
    } else {
      reconcileBatch(progress);
    }
  }

  private void reconcileBatch(BatchProgress progress) {
    if (session.getProfile().settlement().reportKind() == ReportKind.NONE) {
      closeBatch();
      return;
    }
    Reconciliation.voidStrays(
        session,
        progress,
        result -> {
          if (result.strayCount() > 0 && !isOverdue()) {
            pollProgress(this::awaitVoids);
            return;
          }
          // Totals from the list just checked make the host refuse if anything has arrived since.
          if (schedule.isHostCapture()) {
            closeCall.clearTotals().addAllTotals(result.totals());
          }
          closeBatch();
        });
  }

  private void closeBatch() {
    session.callAcquirer(
        AcquirerCall.newBuilder().setCloseBatch(closeCall),
        Set.of(Status.OK, Status.DUPLICATE, Status.TOTALS_MISMATCH),
        result -> {
          if (result.getStatus() == Status.TOTALS_MISMATCH) {
            handleMismatch(result.getTotalsList());
          } else {
            markSubmitted();
          }
        });
  }

  private void handleMismatch(List<BatchTotal> acquirerTotals) {
    LOG.warn(
        "The acquirer's totals differ: acquirer={} batch={} count={} expectedCount={}",
        state.getAcquirer(),
        state.getBatchId(),
        countTransactions(acquirerTotals),
        countTransactions(closeCall.getTotalsList()));
    if (schedule.isHostCapture() && isOverdue() && !closeCall.getIgnoreTotals()) {
      // The host has settled the batch by itself. The final match finds every difference.
      closeCall.setIgnoreTotals(true);
      raiseException(ExceptionKind.TOTALS_MISMATCH, this::closeBatch);
    } else {
      session.schedule(REPEAT_DELAY_NANOS, () -> readProgress(this::awaitOutcomes));
    }
  }

  private void markSubmitted() {
    // At its own cutoff a host would also settle what is routed to it from now on (S3).
    if (schedule.isHostCapture() && schedule.isInDrainMargin(clock.getNowMs())) {
      session.schedule(POLL_PERIOD_NANOS, this::markSubmitted);
    } else {
      shards.commitEverywhere(createStep().setMarkSubmitted(true), onEnd);
    }
  }

  private boolean isOverdue() {
    return clock.getNowMs() >= schedule.getVoidDeadlineMs(state.getCutoffAtMs());
  }

  private void raiseException(ExceptionKind kind, Runnable onCommitted) {
    LOG.error(
        "The cutoff forces a close: acquirer={} batch={} exception={}",
        state.getAcquirer(),
        state.getBatchId(),
        kind);
    shards.recordException(
        SettlementException.newBuilder()
            .setKey(ExceptionKey.newBuilder().setKind(kind).setSubject(state.getBatchId()))
            .setBatchId(state.getBatchId()),
        onCommitted);
  }

  private void pollProgress(Consumer<BatchProgress> nextStep) {
    session.schedule(POLL_PERIOD_NANOS, () -> readProgress(nextStep));
  }

  /** Runs {@code nextStep} unless an earlier coordinator has taken a shard past DRAINING. */
  private void readProgress(Consumer<BatchProgress> nextStep) {
    shards.readStatuses(progress -> {
      if (progress.isEveryShardAt(state.getBatchId(), state.getStage())) {
        nextStep.accept(progress);
      } else {
        markSubmitted();
      }
    });
  }

  private BatchCommand.Builder createStep() {
    return BatchCommand.newBuilder().setBatchId(state.getBatchId());
  }

  private static long countTransactions(List<BatchTotal> totals) {
    return totals.stream()
        .mapToLong(total -> total.getChargeCount() + total.getRefundCount())
        .sum();
  }
}
