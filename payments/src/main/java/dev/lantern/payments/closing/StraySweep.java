package dev.lantern.payments.closing;

import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import java.util.concurrent.TimeUnit;

/**
 * Voids the listed strays in each drain margin in which the close does not reconcile in time (S4).
 * It runs on its own timer, and needs only the list and the shards. Its passes may read an
 * incomplete list, so no close relies on their results. Between the margins, that timer drives the
 * {@link DuplicateScan}.
 */
final class StraySweep {
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A drain that has not started this long into the margin is blocked. */
  private static final long DRAIN_TIMEOUT_MS = 5_000;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final AcquirerClock clock;
  private final CutoffSchedule schedule;
  private final DuplicateScan duplicateScan;

  /** The cutoff in whose margin the current close has started a pass over a complete list, or 0. */
  private long reconciledCutoffMs;

  StraySweep(AcquirerSession session, AcquirerClock clock) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.clock = clock;
    this.schedule = new CutoffSchedule(session.getProfile());
    this.duplicateScan =
        new DuplicateScan(session, () -> schedule.isInDrainMargin(clock.getNowMs()));
  }

  /** Runs until the session is closed. */
  void start() {
    if (schedule.hasList()) {
      new InDoubtScan(session, duplicateScan::getStartCursor).schedulePass();
      scheduleCheck();
    }
  }

  /** Suspends the passes until the next margin, because the close reconciles a complete list. */
  void suspendPasses() {
    long nowMs = clock.getNowMs();
    reconciledCutoffMs = schedule.isInDrainMargin(nowMs) ? schedule.getNextCutoffMs(nowMs) : 0;
  }

  void resumePasses() {
    reconciledCutoffMs = 0;
  }

  private void scheduleCheck() {
    session.schedule(
        PERIOD_NANOS,
        () -> {
          long nowMs = clock.getNowMs();
          long cutoffMs = schedule.getNextCutoffMs(nowMs);
          if (schedule.isInDrainMargin(cutoffMs, nowMs) && cutoffMs != reconciledCutoffMs) {
            shards.readStatuses(progress -> runPassIfDue(progress, cutoffMs));
          } else {
            duplicateScan.startPassIfDue();
            scheduleCheck();
          }
        });
  }

  private void runPassIfDue(BatchProgress progress, long cutoffMs) {
    if (progress.isHeld() || !isPassDue(progress.getState(), cutoffMs)) {
      scheduleCheck();
      return;
    }
    boolean isLastResort = clock.getNowMs() >= cutoffMs - schedule.getSubmissionTimeMs();
    Reconciliation.voidStrays(
        session,
        progress,
        Reconciliation.Method.DIGESTS,
        isLastResort,
        _ -> {},
        _ -> scheduleCheck());
  }

  /** A normal close reconciles in the first half of the margin, and gets no concurrent pass. */
  private boolean isPassDue(BatchState state, long cutoffMs) {
    long nowMs = clock.getNowMs();
    if (schedule.isCloseDue(state.getDrainedAtMs(), nowMs - DRAIN_TIMEOUT_MS)) {
      return true;
    }
    // A terminal-capture batch is submitted on time even if the list is incomplete.
    boolean isListLate =
        state.getDrainedAtMs() + schedule.getRequiredIdleMs()
            >= schedule.getVoidDeadlineMs(cutoffMs);
    return (state.getStage() == BatchStage.DRAINING || isListLate)
        && nowMs >= cutoffMs - session.getProfile().settlement().drainMarginMs() / 2;
  }
}
