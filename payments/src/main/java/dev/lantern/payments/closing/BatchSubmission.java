package dev.lantern.payments.closing;

import com.google.protobuf.TextFormat;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.resolution.Backoff;
import dev.lantern.payments.settlement.BatchProgress;
import dev.lantern.payments.settlement.CutoffSchedule;
import dev.lantern.payments.settlement.RunningTotals;
import dev.lantern.payments.settlement.Transactions;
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
  private static final long OVERDUE_PASS_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long REFUSED_REPEAT_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final Backoff CLOSE_BACKOFF =
      new Backoff(Duration.ofMillis(250), Duration.ofSeconds(8));

  /** Enough to replace 8 million lines that a lost history uploaded for each shard. */
  private static final int MAX_EMPTY_PART_COUNT_AFTER_GAP = 16_384;

  private static final int MAX_EMPTY_PART_COUNT = 64;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final AcquirerClock clock;
  private final CutoffSchedule schedule;
  private final CloseDeadlines deadlines;
  private final BatchRefusals refusals;
  private final SkippedBatches skippedBatches;
  private final UnconfirmedCloses unconfirmedCloses;
  private final StraySweep sweep;
  private final BatchState state;
  private final Runnable onEnd;
  private final CloseBatchCall.Builder closeCall;
  private List<Long> omittedIds = List.of();
  private boolean isClosed;
  private boolean isResumed;
  private boolean hasUnknownClose;
  private boolean isUploaded;
  private boolean isListClean;
  private boolean hasReconciled;
  private boolean isPassRunning;
  private boolean isAwaitingPass;
  private int passCount;
  private int emptyPartCount;
  private boolean hasVoidedEveryStray;
  private boolean hasReportedOverdueVoids;
  private boolean isCloseForced;
  private long nextOverduePassNanos;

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
    this.skippedBatches = new SkippedBatches(session);
    this.unconfirmedCloses = new UnconfirmedCloses(session);
    this.sweep = sweep;
    this.state = state;
    this.onEnd = onEnd;
    this.nextOverduePassNanos = session.getNowNanos();
    this.closeCall = CloseBatchCall.newBuilder().setBatchId(state.getBatchId());
    this.isUploaded = schedule.isHostCapture();
    this.isListClean = !schedule.hasList();
  }

  /** Continues a close that an earlier submission may have sent. */
  void resume(boolean isKnownClosed) {
    isResumed = true;
    start(isKnownClosed);
  }

  /** {@code isKnownClosed} says that the ledger lost a close of this batch. */
  void start(boolean isKnownClosed) {
    isClosed = isKnownClosed;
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
    long openCount = progress.getBatchSum(BatchStatus::getOpenCount);
    if (deadlines.mustVoidOpenOperations() || deadlines.mustMoveCaptures()) {
      voidOpenOperations(() -> pollProgress(this::runNextStep));
    } else if (openCount == 0 && !isUploaded) {
      uploadBatch(progress);
    } else if (isReconciliationDue(progress)) {
      reconcileBatch(progress);
    } else if (openCount > 0
        || deadlines.mustAwaitVoids()
        || !(isListClean || deadlines.isOverdue())) {
      deadlines.measureWait();
      pollProgress(this::runNextStep);
    } else if (mayChargeStrays(progress)) {
      awaitOperator(progress);
    } else if (deadlines.getChargeVoidCount() > 0) {
      reportOverdueVoids(progress, () -> closeBatch(progress));
    } else {
      closeBatch(progress);
    }
  }

  /**
   * A close makes a host settle every stray that it could still void. After its own cutoff it has
   * settled them, so a list that it refuses no longer delays the close.
   */
  private boolean mayChargeStrays(BatchProgress progress) {
    return schedule.isHostCapture()
        && !isListClean
        && !isCloseForced
        && !(isPassRunning && deadlines.isPastVoidDeadline());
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
                  isCloseForced = exception.getIsClosed();
                  session.schedule(REPEAT_DELAY_NANOS, () -> readProgress(this::runNextStep));
                }));
  }

  private void reportOverdueVoids(BatchProgress progress, Runnable onReported) {
    if (hasReportedOverdueVoids) {
      onReported.run();
    } else {
      hasReportedOverdueVoids = true;
      shards.recordBatchException(ExceptionKind.VOIDS_OVERDUE, progress, onReported);
    }
  }

  private void voidOpenOperations(Runnable onCommitted) {
    shards.commitEverywhere(createStep().setVoidOpenOperations(true), onCommitted);
  }

  private void uploadBatch(BatchProgress progress) {
    Consumer<Boolean> uploadIfSafe =
        isSafe -> {
          if (isSafe) {
            uploadParts(progress);
          } else {
            repeatSubmission(progress);
          }
        };
    skippedBatches.fenceIds(
        progress,
        isFenced -> {
          if (isFenced) {
            uploadParts(progress);
          } else {
            refusals.readApproval(uploadIfSafe);
          }
        });
  }

  private void uploadParts(BatchProgress progress) {
    PartSender sender =
        new PartSender(
            session,
            state.getBatchId(),
            refusals.getOmittingStatuses(progress),
            onDecision ->
                refusals.recordFailure(
                    progress,
                    () ->
                        shards.readStatuses(current ->
                            refusals.checkSkip(
                                current, isResumed, mustSkip -> onDecision.accept(!mustSkip)))));
    BatchUpload.uploadBatch(
        session,
        progress,
        sender,
        emptyPartCount,
        skippedBatches,
        uploaded -> {
          if (sender.hasFailed()) {
            repeatSubmission(progress);
            return;
          }
          isUploaded = true;
          omittedIds = sender.getOmittedIds();
          closeCall.clearTotals().mergeFrom(uploaded).setPartCount(uploaded.getPartCount());
          readProgress(this::runNextStep);
        });
  }

  private boolean isLastResort() {
    return deadlines.isOverdue() || deadlines.areVoidsStalled();
  }

  /** The first pass waits for no void and no open operation. */
  private boolean isReconciliationDue(BatchProgress progress) {
    if (isListClean || !isUploaded || isPassRunning) {
      return false;
    }
    if (!hasReconciled) {
      return deadlines.isListComplete() || deadlines.isOverdue();
    }
    if (isLastResort() && !hasVoidedEveryStray) {
      return true;
    }
    if (progress.getBatchSum(BatchStatus::getOpenCount) > 0) {
      return false;
    }
    return deadlines.isOverdue()
        ? schedule.isHostCapture() && session.getNowNanos() - nextOverduePassNanos >= 0
        : deadlines.getChargeVoidCount() == 0;
  }

  /** Only a pass that starts with a complete list and no open operation can be the last. */
  private void reconcileBatch(BatchProgress progress) {
    boolean isLastResort = isLastResort();
    boolean isContentFinal =
        progress.getBatchSum(BatchStatus::getOpenCount) == 0 && deadlines.isListComplete();
    if (deadlines.isListComplete()) {
      sweep.suspendPasses();
    }
    boolean isOverduePass = isContentFinal && deadlines.isOverdue();
    isPassRunning = true;
    isAwaitingPass = true;
    watchPass(++passCount, session.getNowNanos() + schedule.getPassTimeoutNanos());
    Reconciliation.voidStrays(
        session,
        progress,
        isLastResort,
        result -> {
          isPassRunning = false;
          hasReconciled = true;
          if (isOverduePass) {
            nextOverduePassNanos = session.getNowNanos() + OVERDUE_PASS_PERIOD_NANOS;
          }
          hasVoidedEveryStray = isLastResort;
          isListClean = isContentFinal && result.strayCount() == 0;
          // Totals from the list just checked make the host refuse if anything has arrived since.
          if (schedule.isHostCapture()) {
            closeCall.clearTotals().addAllTotals(result.totals());
          }
          stopAwaitingPass();
        });
  }

  /** A list that the acquirer refuses must not stop the other steps. The pass keeps running. */
  private void watchPass(int passNumber, long timeoutNanos) {
    session.schedule(
        POLL_PERIOD_NANOS,
        () -> {
          if (!isAwaitingPass || passNumber != passCount) {
            return;
          }
          deadlines.measureWait();
          if (deadlines.mustVoidOpenOperations()
              || (deadlines.isOverdue() && session.getNowNanos() - timeoutNanos >= 0)) {
            stopAwaitingPass();
          } else {
            watchPass(passNumber, timeoutNanos);
          }
        });
  }

  private void stopAwaitingPass() {
    if (!isAwaitingPass) {
      return;
    }
    isAwaitingPass = false;
    if (isListClean) {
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
    BatchTotals totals =
        BatchTotals.newBuilder()
            .addAllTotals(closeCall.getTotalsList())
            .addAllOmittedTransactionIds(omittedIds)
            .addAllUnverifiedTransactionIds(skippedBatches.getUnverifiedIds())
            .build();
    if (isUnrecordedPartialClose(progress, totals)) {
      shards.commitAtHome(
          createStep().setRecordPartialClose(totals), () -> readProgress(this::closeBatch));
      return;
    }
    if (schedule.isHostCapture() && !hasReconciled) {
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
  private boolean isUnrecordedPartialClose(BatchProgress progress, BatchTotals totals) {
    BatchState home = progress.getStatus(Transactions.HOME_SHARD).getState();
    return (!omittedIds.isEmpty()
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
              addEmptyParts(acquirerTotals, progress);
              repeatSubmission(progress);
            }
          });
    }
  }

  /** Equal totals show that no lines of a lost history remain, but at most empty parts. */
  private void addEmptyParts(List<BatchTotal> acquirerTotals, BatchProgress progress) {
    boolean mayHaveLostLines =
        progress.hasGap()
            && !Set.copyOf(acquirerTotals).equals(Set.copyOf(closeCall.getTotalsList()));
    int maxCount = mayHaveLostLines ? MAX_EMPTY_PART_COUNT_AFTER_GAP : MAX_EMPTY_PART_COUNT;
    emptyPartCount = Math.max(emptyPartCount, Math.clamp(4L * emptyPartCount, 1, maxCount));
  }

  private void resetSubmission() {
    sweep.resumePasses();
    isUploaded = schedule.isHostCapture();
    isListClean = !schedule.hasList();
    hasReconciled = false;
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
    isClosed = true;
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
        isClosed && (progress.isRecovered() || progress.isHeld() || progress.hasUnsearchedGap());
    if (schedule.isHostCapture() && !mayBeLostClose) {
      unconfirmedCloses.closeIds(progress, isResumed, this::markSubmitted);
    } else {
      markSubmitted();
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
          || (!isClosed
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
