package dev.lantern.payments.closing;

import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.batch.RefusedBatches;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.BatchStatus;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes one acquirer's batches, at each cutoff and on request.
 *
 * <p>It has no durable state: the shards' stages and the acquirer's answer about the oldest batch
 * say what comes next, and every step is safe to repeat. Any gateway of either site can therefore
 * take over at any point. During a recovery hold it only records what the acquirer has done.
 */
final class BatchCoordinator {
  private static final Logger LOG = LoggerFactory.getLogger(BatchCoordinator.class);
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final AcquirerClock clock;
  private final CutoffSchedule schedule;
  private final StrayRefunds refunds;
  private final GapSearch gapSearch;
  private final StraySweep sweep;
  private final HostClockRelay clockRelay;
  private final UnconfirmedCloses unconfirmedCloses;
  private final BatchRecount recount;
  private final DisputeReader disputes;

  BatchCoordinator(AcquirerSession session) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.clock = new AcquirerClock(session);
    this.schedule = new CutoffSchedule(session.getProfile());
    this.refunds = new StrayRefunds(session);
    this.gapSearch = new GapSearch(session);
    this.clockRelay = new HostClockRelay(session);
    this.sweep = new StraySweep(session, clock);
    this.unconfirmedCloses = new UnconfirmedCloses(session);
    this.recount = new BatchRecount(session);
    this.disputes = new DisputeReader(session);
  }

  /** Runs until the session is closed. */
  void start() {
    clockRelay.start();
    clock.start(() -> {
      sweep.start();
      disputes.start();
      new EarlyUpload(session, clock).start();
      new InquirySweep(session, gapSearch).start();
      inspectOldestBatch();
    });
  }

  /**
   * Reads the shards again after the acquirer, so that they are at least as recent as its answer.
   */
  private void inspectOldestBatch() {
    shards.readStatuses(earlier ->
        BatchInquiry.inspectBatch(
            session,
            earlier,
            earlier.getBatchId(),
            inquiry -> inspectSuccessors(earlier, inquiry)));
  }

  /** A lost history may have skipped the batch, and settled its lines under a later id. */
  private void inspectSuccessors(BatchProgress earlier, BatchInquiry inquiry) {
    boolean mayBeSkipped = earlier.hasGap() && !inquiry.isClosed();
    BatchInquiry.findClosedSuccessor(
        session,
        earlier,
        mayBeSkipped ? RefusedBatches.computeMaxSkippedCount(earlier, clock.getNowMs()) : 0,
        hasClosedSuccessor ->
            shards.readStatuses(progress -> {
              if (progress.getBatchId() != earlier.getBatchId()
                  || progress.hasGap() != earlier.hasGap()
                  || (progress.hasUnsearchedGap() && !earlier.hasUnsearchedGap())) {
                inspectOldestBatch();
              } else if ((hasClosedSuccessor || progress.isSkipped())
                  && !progress.isSkippedEverywhere()) {
                shards.markSkipped(progress.getBatchId(), this::inspectOldestBatch);
              } else {
                runNextStep(progress, inquiry);
              }
            }));
  }

  private void runNextStep(BatchProgress progress, BatchInquiry inquiry) {
    refunds.startPolling();
    BatchState state = progress.getState();
    boolean isKnownClosed = progress.findSettledShard().isPresent() || progress.isSkipped();
    boolean isClosed =
        isKnownClosed
            || (inquiry.isAnswered()
                ? inquiry.isClosed()
                : progress.isAnyShardAt(BatchStage.SUBMITTED));
    if (!isClosed && progress.hasGap()) {
      gapSearch.startSearch(progress);
    }
    if (!isClosed && state.getStage() == BatchStage.OPEN) {
      awaitClose(progress, progress.getFirstOperationTimeMs(clock.getNowMs()));
      return;
    }
    // A close is sent only after every shard has drained.
    boolean isClosedByLostHistory = isClosed && progress.isAnyShardAt(BatchStage.OPEN);
    if (progress.isHeld() && !isClosed) {
      session.schedule(POLL_PERIOD_NANOS, this::inspectOldestBatch);
      return;
    }
    LOG.info(
        "Closing batch: acquirer={} batch={} stage={}",
        state.getAcquirer(),
        state.getBatchId(),
        state.getStage());
    if (isClosedByLostHistory) {
      shards.markRecovered(state.getBatchId(), () -> createSubmission(state).start(true));
    } else if (!isClosed || progress.isAnyShardAt(BatchStage.DRAINING)) {
      createSubmission(state).resume(isKnownClosed);
    } else if (progress.isSkipped()) {
      matchSkippedBatch(progress);
    } else {
      matchClosedBatch(state);
    }
  }

  /**
   * No close is sent after a batch is skipped, but an earlier one may still be in flight. {@link
   * SkippedBatches} covers one that arrives after this inquiry.
   */
  private void matchSkippedBatch(BatchProgress progress) {
    session.schedule(
        TimeUnit.MILLISECONDS.toNanos(2 * session.getProfile().getCallTimeoutMs()),
        () ->
            BatchInquiry.inspectBatch(
                session,
                progress,
                progress.getBatchId(),
                inquiry -> {
                  if (inquiry.isClosed()) {
                    matchClosedBatch(progress.getState());
                  } else {
                    matchFinalReport(progress.getBatchId(), ReportReader.ofSkippedBatch(session));
                  }
                }));
  }

  private void matchClosedBatch(BatchState state) {
    long batchId = state.getBatchId();
    SkippedBatches.findUnmatchedIds(
        session,
        state,
        skippedIds ->
            matchFinalReport(batchId, ReportReader.ofSettledBatch(session, batchId, skippedIds)));
  }

  private void matchFinalReport(long batchId, ReportReader report) {
    Runnable onSettled =
        () -> {
          disputes.requestPass();
          inspectOldestBatch();
        };
    new FinalMatch(session, clock, refunds, batchId, report, onSettled).start();
  }

  private BatchSubmission createSubmission(BatchState state) {
    sweep.resumePasses();
    return new BatchSubmission(session, clock, sweep, state, this::inspectOldestBatch);
  }

  /**
   * Polls the home shard, which receives the requests, until the open batch is due.
   *
   * @param openedAtMs the time from which a missed cutoff counts, if there has been no drain
   */
  private void awaitClose(BatchProgress progress, long openedAtMs) {
    BatchStatus previous = progress.getStatus(Transactions.HOME_SHARD);
    shards.readStatus(
        Transactions.HOME_SHARD,
        status -> {
          clockRelay.observeStatus(status);
          recount.observeStatus(status);
          BatchState state = status.getState();
          long nowMs = clock.getNowMs();
          if (state.getStage() != BatchStage.OPEN
              || state.getBatchId() != previous.getState().getBatchId()
              || status.getIsHeld() != previous.getIsHeld()
              // A whole recovery hold can pass between two answers.
              || status.getUnsearchedGapsCount() > previous.getUnsearchedGapsCount()) {
            inspectOldestBatch();
          } else if (status.getIsHeld()) {
            // Each shard records its gap when it learns of the hold.
            session.schedule(POLL_PERIOD_NANOS, this::inspectOldestBatch);
          } else if (state.getRequestedBatchId() >= state.getBatchId()
              || schedule.isCloseDue(state.getDrainedAtMs(), nowMs)
              || (state.getDrainedAtMs() == 0 && schedule.getNextCutoffMs(openedAtMs) <= nowMs)) {
            startDrain(state.getBatchId(), nowMs);
          } else {
            unconfirmedCloses.removeApprovedIds(
                state,
                () -> session.schedule(POLL_PERIOD_NANOS, () -> awaitClose(progress, openedAtMs)));
          }
        });
  }

  /** The drain does not wait for the acquirer, which may return only shortly before its cutoff. */
  private void startDrain(long batchId, long nowMs) {
    BatchCommand.Drain.Builder drain =
        BatchCommand.Drain.newBuilder()
            .setDrainedAtMs(nowMs)
            .setCutoffAtMs(schedule.getNextCutoffMs(nowMs));
    LOG.info("Draining batch: acquirer={} batch={}", session.getProfile().name(), batchId);
    shards.commitAtHome(
        BatchCommand.newBuilder().setBatchId(batchId).setDrain(drain),
        () ->
            shards.readStatus(
                Transactions.HOME_SHARD,
                status -> {
                  if (status.getState().getStage() == BatchStage.DRAINING) {
                    createSubmission(status.getState()).start(false);
                  } else {
                    inspectOldestBatch();
                  }
                }));
  }
}
