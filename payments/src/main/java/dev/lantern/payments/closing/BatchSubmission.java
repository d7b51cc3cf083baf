package dev.lantern.payments.closing;

import com.google.protobuf.TextFormat;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.batch.RunningTotals;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.resolution.Backoff;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.BatchTotals;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a batch to SUBMITTED (S2, S3, S4, P8). After draining every shard, it repeats the first of
 * these steps that is due, so that nothing which is stuck delays a void.
 *
 * <ol>
 *   <li>Void the open operations that endanger the cutoff, and move stuck captures to the next
 *       batch.
 *   <li>Upload the batch, when no operation is open (terminal capture).
 *   <li>Close a large batch at once, if {@link ListPasses#followsClose}.
 *   <li>Reconcile, when the acquirer lists every request that can still arrive.
 *   <li>Wait for open operations and voids, for the time that {@link CloseDeadlines} allows. After
 *       that, a host that may hold a stray is closed only on an operator's command.
 *   <li>Close with totals. A mismatch repeats the upload and the reconciliation, and {@link
 *       BatchRefusals} ends the repetitions.
 * </ol>
 */
final class BatchSubmission {
  private static final Logger LOG = LoggerFactory.getLogger(BatchSubmission.class);
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long REPEAT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long REFUSED_REPEAT_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final Backoff CLOSE_BACKOFF =
      new Backoff(Duration.ofMillis(250), Duration.ofSeconds(8));

  private enum CloseState {
    OPEN,
    /** This submission's close was accepted. */
    CLOSED,
    /** The acquirer had closed the batch, for an earlier call, coordinator or history. */
    FOUND_CLOSED
  }

  /** The state of the exception {@code voids_overdue}. It only advances. */
  private enum OverdueState {
    UNREPORTED,
    REPORTED,
    /** An operator has closed the exception, which closes the batch with its strays. */
    OVERRIDDEN
  }

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final AcquirerClock clock;
  private final CutoffSchedule schedule;
  private final CloseDeadlines deadlines;
  private final BatchRefusals refusals;
  private final UploadAttempts uploads;
  private final UnconfirmedCloses unconfirmedCloses;
  private final ListPasses passes;
  private final BatchState state;
  private final Runnable onEnd;
  private final CloseBatchCall.Builder closeCall;
  private CloseState closeState = CloseState.OPEN;
  private OverdueState overdueState = OverdueState.UNREPORTED;
  private boolean isResumed;
  private boolean hasUnknownClose;

  /** {@code onEnd} runs when the batch is submitted, or when the caller must inspect it again. */
  BatchSubmission(
      AcquirerSession session,
      AcquirerClock clock,
      StraySweep sweep,
      BatchState state,
      Runnable onEnd) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.clock = clock;
    this.schedule = new CutoffSchedule(session.getProfile());
    this.deadlines = new CloseDeadlines(session, clock, state.getCutoffAtMs());
    this.refusals = new BatchRefusals(session, clock, state.getBatchId());
    this.uploads = new UploadAttempts(session, refusals);
    this.unconfirmedCloses = new UnconfirmedCloses(session);
    this.passes = new ListPasses(session, deadlines, sweep, this::recordListedTotals);
    this.state = state;
    this.onEnd = onEnd;
    this.closeCall = CloseBatchCall.newBuilder().setBatchId(state.getBatchId());
  }

  /** Continues a close that an earlier submission may have sent. */
  void resume(boolean isKnownClosed) {
    isResumed = true;
    start(isKnownClosed);
  }

  /** {@code isKnownClosed} says that the ledger lost a close of this batch. */
  void start(boolean isKnownClosed) {
    closeState = isKnownClosed ? CloseState.FOUND_CLOSED : CloseState.OPEN;
    BatchCommand.Drain.Builder drain =
        BatchCommand.Drain.newBuilder()
            .setDrainedAtMs(state.getDrainedAtMs())
            .setCutoffAtMs(state.getCutoffAtMs());
    shards.commitEverywhere(
        createStep().setDrain(drain),
        () -> {
          deadlines.recordDrain();
          BatchInquiry.tryInquiry(
              session,
              state.getBatchId(),
              inquiry -> {
                if (inquiry.isAnswered()) {
                  deadlines.recordAnswer();
                }
                if (isKnownClosed || inquiry.isClosed()) {
                  acceptEarlierClose(inquiry.totals());
                } else {
                  readProgress(this::runNextStep);
                }
              });
        });
  }

  private void runNextStep(BatchProgress progress) {
    deadlines.observeProgress(progress);
    passes.startEarlyPassIfDue(progress);
    long openCount = progress.getBatchSum(BatchStatus::getOpenCount);
    boolean isUploaded = closeState != CloseState.OPEN || !uploads.isPending();
    if (deadlines.mustVoidOpenOperations() || deadlines.mustMoveCaptures()) {
      voidOpenOperations(() -> pollProgress(this::runNextStep));
    } else if (openCount == 0 && !isUploaded) {
      uploadBatch(progress);
    } else if (isUploaded && closeState == CloseState.OPEN && passes.followsClose(progress)) {
      closeBeforeList(progress);
    } else if (isUploaded && passes.isPassDue(progress)) {
      passes.runPass(progress, this::continueAfterPass);
    } else if (openCount > 0
        || deadlines.mustAwaitVoids()
        || !(passes.isClean() || deadlines.isOverdue())) {
      deadlines.measureWait();
      pollProgress(this::runNextStep);
    } else if (mayChargeStrays()) {
      awaitOperator(progress);
    } else if (deadlines.getChargeVoidCount() > 0) {
      reportOverdueVoids(progress, () -> finishReconciliation(progress));
    } else {
      finishReconciliation(progress);
    }
  }

  private void closeBeforeList(BatchProgress progress) {
    if (!schedule.isHostCapture() || deadlines.areTotalsFinal()) {
      closeBatch(progress);
    } else {
      deadlines.measureWait();
      pollProgress(this::runNextStep);
    }
  }

  private void finishReconciliation(BatchProgress progress) {
    if (closeState == CloseState.OPEN) {
      closeBatch(progress);
    } else {
      markSubmitted();
    }
  }

  /**
   * A close makes a host settle every stray that it could still void. After its own cutoff it has
   * settled them, so a list that it refuses no longer delays the close.
   */
  private boolean mayChargeStrays() {
    return schedule.isHostCapture()
        && !passes.isClean()
        && overdueState != OverdueState.OVERRIDDEN
        && !(passes.isPassRunning() && deadlines.isPastVoidDeadline());
  }

  /** Keeps voiding until a pass is clean, or an operator closes the exception. */
  private void awaitOperator(BatchProgress progress) {
    reportOverdueVoids(
        progress,
        () ->
            shards.readBatchException(
                ExceptionKind.VOIDS_OVERDUE,
                state.getBatchId(),
                exception -> {
                  if (exception.getIsClosed()) {
                    overdueState = OverdueState.OVERRIDDEN;
                  }
                  session.schedule(REPEAT_DELAY_NANOS, () -> readProgress(this::runNextStep));
                }));
  }

  private void reportOverdueVoids(BatchProgress progress, Runnable onReported) {
    if (overdueState != OverdueState.UNREPORTED) {
      onReported.run();
    } else {
      overdueState = OverdueState.REPORTED;
      shards.recordBatchException(ExceptionKind.VOIDS_OVERDUE, progress, onReported);
    }
  }

  private void voidOpenOperations(Runnable onCommitted) {
    shards.commitEverywhere(
        createStep().setVoidOpenOperations(true).setPostponesCaptures(deadlines.mustMoveCaptures()),
        onCommitted);
  }

  private void uploadBatch(BatchProgress progress) {
    uploads.uploadBatch(
        progress,
        isResumed,
        uploaded -> {
          closeCall.clearTotals().mergeFrom(uploaded).setPartCount(uploaded.getPartCount());
          readProgress(this::runNextStep);
        },
        () -> repeatSubmission(progress));
  }

  /** Totals from the list just checked make a host refuse if anything has arrived since. */
  private void recordListedTotals(List<BatchTotal> totals) {
    if (schedule.isHostCapture()) {
      closeCall.clearTotals().addAllTotals(totals);
    }
  }

  private void continueAfterPass() {
    if (passes.isClean()) {
      readProgress(this::runNextStep);
    } else {
      deadlines.measureWait();
      pollProgress(this::runNextStep);
    }
  }

  private void closeBatch(BatchProgress progress) {
    if (!schedule.isHostCapture()
        && progress.getStatus(Transactions.HOME_SHARD).getState().getIsCloseUnsent()) {
      // The read ends this submission if the id was skipped before the announcement.
      shards.commitAtHome(
          createStep().setAnnounceClose(true), () -> readProgress(this::closeBatch));
      return;
    }
    BatchTotals totals = uploads.describeUpload(closeCall.getTotalsList());
    if (isUnrecordedPartialClose(progress, totals)) {
      shards.commitAtHome(
          createStep().setRecordPartialClose(totals), () -> readProgress(this::closeBatch));
      return;
    }
    if (schedule.isHostCapture() && !passes.hasReadList()) {
      closeCall.clearTotals().addAllTotals(progress.getTotals());
    }
    session.callAcquirer(
        AcquirerCall.newBuilder().setCloseBatch(closeCall),
        EnumSet.complementOf(EnumSet.of(Status.NOT_SENT)),
        result -> {
          if (result.getStatus() == Status.TOTALS_MISMATCH) {
            handleMismatch(result.getTotalsList(), progress);
          } else if (result.getStatus() == Status.DUPLICATE) {
            acceptEarlierClose(result.getTotalsList());
          } else if (result.getStatus() == Status.OK) {
            closeState = CloseState.CLOSED;
            finishClose(progress);
          } else {
            hasUnknownClose |= result.getStatus() == Status.UNKNOWN;
            retryStep(
                progress,
                CLOSE_BACKOFF.getDelayNanos(refusals.getFailureCount()),
                this::closeBatch);
          }
        });
  }

  /** {@link FinalMatch} needs the lines that the latest close leaves out, on any gateway. */
  private static boolean isUnrecordedPartialClose(BatchProgress progress, BatchTotals totals) {
    BatchState home = progress.getStatus(Transactions.HOME_SHARD).getState();
    return (totals.getOmittedTransactionIdsCount() > 0
            || totals.getUnverifiedTransactionIdsCount() > 0
            || home.hasPartialClose())
        && home.getStage() == BatchStage.DRAINING
        && !(home.hasPartialClose() && home.getPartialClose().equals(totals));
  }

  private void handleMismatch(List<BatchTotal> acquirerTotals, BatchProgress progress) {
    LOG.warn(
        "The acquirer's totals differ: acquirer={} batch={} totals={} expectedTotals={}",
        state.getAcquirer(),
        state.getBatchId(),
        formatTotals(acquirerTotals),
        formatTotals(closeCall.getTotalsList()));
    // Voids that completed after the last pass explain one mismatch.
    boolean isRepeated = deadlines.recordMismatch();
    // The final match finds every difference.
    Runnable forceClose =
        () ->
            shards.recordBatchException(
                ExceptionKind.TOTALS_MISMATCH, progress, () -> readProgress(this::closeBatch));
    if (schedule.isHostCapture() && closeCall.getIgnoreTotals()) {
      repeatSubmission(progress);
    } else if (schedule.isHostCapture() && isRepeated) {
      // The host settles the batch by itself.
      closeCall.setIgnoreTotals(true);
      forceClose.run();
    } else if (schedule.isHostCapture()) {
      resetSubmission();
      session.schedule(REPEAT_DELAY_NANOS, () -> readProgress(this::runNextStep));
    } else {
      refusals.checkTotals(
          acquirerTotals,
          closeCall.getTotalsList(),
          isAcceptable -> {
            if (isAcceptable) {
              closeCall.clearTotals().addAllTotals(acquirerTotals);
              forceClose.run();
            } else {
              uploads.addEmptyParts(acquirerTotals, closeCall.getTotalsList(), progress);
              repeatSubmission(progress);
            }
          });
    }
  }

  private void resetSubmission() {
    passes.resetState();
    uploads.discardUpload();
    deadlines.measureWait();
  }

  private void repeatSubmission(BatchProgress progress) {
    resetSubmission();
    retryStep(
        progress,
        refusals.isRefused() ? REFUSED_REPEAT_DELAY_NANOS : REPEAT_DELAY_NANOS,
        this::runNextStep);
  }

  private void retryStep(BatchProgress progress, long delayNanos, Consumer<BatchProgress> step) {
    refusals.recordFailure(
        progress, () -> awaitRetry(progress, session.getNowNanos() + delayNanos, step));
  }

  /** A refused batch gives way to the next close. */
  private void awaitRetry(BatchProgress progress, long retryNanos, Consumer<BatchProgress> step) {
    long delayNanos = retryNanos - session.getNowNanos();
    if (delayNanos <= 0) {
      step.accept(progress);
      return;
    }
    refusals.checkSkip(
        progress,
        mayHaveCloseInFlight(),
        mustSkip -> {
          if (mustSkip) {
            skipBatch(progress);
          } else {
            session.schedule(
                Math.min(delayNanos, REPEAT_DELAY_NANOS),
                () -> readProgress(current -> awaitRetry(current, retryNanos, step)));
          }
        });
  }

  private boolean mayHaveCloseInFlight() {
    return isResumed || hasUnknownClose;
  }

  private void skipBatch(BatchProgress progress) {
    Runnable markSkipped = () -> readProgress(_ -> shards.markSkipped(state.getBatchId(), onEnd));
    if (schedule.isHostCapture() && mayHaveCloseInFlight()) {
      unconfirmedCloses.addId(progress, state.getBatchId(), markSkipped);
    } else if (schedule.isHostCapture()) {
      markSkipped.run();
    } else {
      // If the acquirer refuses this, the upload of the next batch repeats it.
      BatchWithdrawal.withdrawBatch(session, progress, state.getBatchId(), _ -> markSkipped.run());
    }
  }

  /**
   * The acquirer closed this batch id before, for an earlier coordinator or for a lost history. A
   * merchant may hold the approval of an open operation, so only the resolver decides those.
   */
  private void acceptEarlierClose(List<BatchTotal> acquirerTotals) {
    closeState = CloseState.FOUND_CLOSED;
    readProgress(progress -> {
      deadlines.observeProgress(progress);
      Runnable repeatCheck =
          () -> session.schedule(POLL_PERIOD_NANOS, () -> acceptEarlierClose(acquirerTotals));
      if (deadlines.mustMoveCaptures() && !progress.isHeld()) {
        voidOpenOperations(repeatCheck);
      } else if (progress.getBatchSum(BatchStatus::getOpenCount) > 0) {
        deadlines.measureWait();
        repeatCheck.run();
      } else if (progress.findSettledShard().isPresent() || coversBatch(acquirerTotals, progress)) {
        finishClose(progress);
      } else {
        shards.markRecovered(state.getBatchId(), this::markSubmitted);
      }
    });
  }

  /**
   * A terminal-capture batch has exactly the uploaded lines, and a host's can also have strays.
   * Either can lack lines if this ledger's own close lost its response.
   */
  private boolean coversBatch(List<BatchTotal> acquirerTotals, BatchProgress progress) {
    List<BatchTotal> ledgerTotals = progress.getTotals();
    if (!schedule.isHostCapture()) {
      BatchState home = progress.getStatus(Transactions.HOME_SHARD).getState();
      Set<BatchTotal> closedTotals = Set.copyOf(acquirerTotals);
      return closedTotals.equals(Set.copyOf(ledgerTotals))
          || (home.hasPartialClose()
              && closedTotals.equals(Set.copyOf(home.getPartialClose().getTotalsList())))
          || (mayHaveCloseInFlight() && !progress.hasGap() && !progress.isHeld());
    }
    return hasUnknownClose
        || (isResumed && !progress.hasGap())
        || RunningTotals.countTransactions(acquirerTotals)
            >= RunningTotals.countTransactions(ledgerTotals);
  }

  /** After a close by a lost history, a host may hold transactions that no pass has checked. */
  private void finishClose(BatchProgress progress) {
    boolean mayBeLostClose =
        closeState == CloseState.FOUND_CLOSED
            && (progress.isRecovered() || progress.isHeld() || progress.hasUnsearchedGap());
    Runnable nextStep =
        passes.followsClose(progress) && !mayBeLostClose
            ? () -> readProgress(this::runNextStep)
            : this::markSubmitted;
    if (schedule.isHostCapture() && !mayBeLostClose) {
      unconfirmedCloses.closeIds(progress, isResumed, nextStep);
    } else {
      nextStep.run();
    }
  }

  private void markSubmitted() {
    // At its own cutoff a host would also settle what is routed to it from now on (S3).
    if (schedule.isHostCapture()
        && schedule.isInDrainMargin(state.getCutoffAtMs(), clock.getNowMs())) {
      session.schedule(POLL_PERIOD_NANOS, this::markSubmitted);
    } else {
      shards.commitEverywhere(createStep().setMarkSubmitted(true), onEnd);
    }
  }

  private void pollProgress(Consumer<BatchProgress> nextStep) {
    session.schedule(POLL_PERIOD_NANOS, () -> readProgress(nextStep));
  }

  /** Runs {@code nextStep}, unless a hold or another coordinator has changed what comes next. */
  private void readProgress(Consumer<BatchProgress> nextStep) {
    shards.readStatuses(progress -> {
      if (progress.getBatchId() != state.getBatchId()
          || progress.isAnyShardAt(BatchStage.OPEN)
          || (closeState == CloseState.OPEN
              && (progress.isHeld()
                  || progress.isSkipped()
                  || progress.findSettledShard().isPresent()))) {
        onEnd.run();
      } else {
        nextStep.accept(progress);
      }
    });
  }

  private BatchCommand.Builder createStep() {
    return BatchCommand.newBuilder().setBatchId(state.getBatchId());
  }

  private static List<String> formatTotals(List<BatchTotal> totals) {
    return totals.stream()
        .map(TextFormat.printer().emittingSingleLine(true)::printToString)
        .toList();
  }
}
