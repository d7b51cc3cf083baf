package dev.lantern.payments.closing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStatus;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Schedules the {@link Reconciliation} passes of one close, and tracks what they have shown. */
final class ListPasses {
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long OVERDUE_PASS_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** A list without ranges arrives at this rate, at a round trip of 200 ms. */
  private static final int LISTED_LINES_PER_MS = 10;

  /** What the last pass showed. Any state but NO_LIST can follow a pass, and UNREAD a reset. */
  private enum ListState {
    NO_LIST,
    UNREAD,
    /** It found strays, or the batch's content was not final. */
    MAY_HAVE_STRAYS,
    /** As MAY_HAVE_STRAYS, but it also voided by id the strays whose references are queued. */
    EVERY_STRAY_VOIDED,
    CLEAN
  }

  /** IDLE to AWAITED, and back directly or through DETACHED. */
  private enum PassState {
    IDLE,
    AWAITED,
    /** The pass still runs, but the close goes on, because the acquirer may refuse its list. */
    DETACHED
  }

  private final AcquirerSession session;
  private final CutoffSchedule schedule;
  private final CloseDeadlines deadlines;
  private final StraySweep sweep;
  private final UndecidedLines undecidedLines;
  private final Consumer<List<BatchTotal>> onListedTotals;
  private ListState listState;
  private PassState passState = PassState.IDLE;
  private int passCount;
  private boolean hasRefusedTotals;
  private boolean hasStartedEarlyPass;
  private long nextOverduePassNanos;

  /** {@code onListedTotals} receives the totals of the list after each pass. */
  ListPasses(
      AcquirerSession session,
      CloseDeadlines deadlines,
      StraySweep sweep,
      Consumer<List<BatchTotal>> onListedTotals) {
    this.session = session;
    this.schedule = new CutoffSchedule(session.getProfile());
    this.deadlines = deadlines;
    this.sweep = sweep;
    this.undecidedLines = new UndecidedLines(session);
    this.onListedTotals = onListedTotals;
    this.listState = schedule.hasList() ? ListState.UNREAD : ListState.NO_LIST;
    this.nextOverduePassNanos = session.getNowNanos();
  }

  /** Returns whether no further pass is needed. */
  boolean isClean() {
    return listState == ListState.CLEAN || listState == ListState.NO_LIST;
  }

  /**
   * Returns whether the list is read only after the close, when it is short, because it would take
   * over a tenth of the drain margin. A stray is in no upload, and makes a host that compares
   * totals refuse the ledger's, so none can settle.
   */
  boolean followsClose(BatchProgress progress) {
    AcquirerProfile.Settlement contract = session.getProfile().settlement();
    if (!isLarge(progress)) {
      return false;
    }
    // A sale that the host lacks could offset a stray of its amount.
    return !schedule.isHostCapture()
        || (contract.comparesTotals()
            && !hasRefusedTotals
            && !hasReadList()
            && !isPassRunning()
            && !deadlines.isOverdue()
            && !progress.isRecovered()
            && !progress.hasUnsearchedGap()
            && progress.getBatchSum(
                    status -> status.getQueuedCaptureCount() - status.getAwaitedCaptureCount())
                == 0);
  }

  private boolean isLarge(BatchProgress progress) {
    long lineCount = progress.getBatchSum(status -> status.getState().getDigest().getCount());
    return lineCount > ReportReader.PAGE_SIZE
        && lineCount / LISTED_LINES_PER_MS > session.getProfile().settlement().drainMarginMs() / 10;
  }

  /**
   * Uses a host's wait for late requests to void the strays of a large batch that needs its list
   * before the close, so that the first pass that counts is usually clean.
   */
  void startEarlyPassIfDue(BatchProgress progress) {
    if (!hasStartedEarlyPass
        && passCount == 0
        && schedule.isHostCapture()
        && schedule.hasList()
        && !session.getProfile().settlement().comparesTotals()
        && !deadlines.isListComplete()
        && isLarge(progress)) {
      hasStartedEarlyPass = true;
      Reconciliation.voidStraysEarly(session, progress, () -> passCount > 0);
    }
  }

  boolean hasReadList() {
    return listState != ListState.UNREAD && listState != ListState.NO_LIST;
  }

  boolean isPassRunning() {
    return passState != PassState.IDLE;
  }

  void resetState() {
    hasRefusedTotals = true;
    sweep.resumePasses();
    listState = schedule.hasList() ? ListState.UNREAD : ListState.NO_LIST;
  }

  /** The first pass waits for no void and no open operation. */
  boolean isPassDue(BatchProgress progress) {
    if (isClean() || isPassRunning()) {
      return false;
    }
    if (listState == ListState.UNREAD) {
      return deadlines.isListComplete() || deadlines.isOverdue();
    }
    if (mustVoidAllStrays() && listState != ListState.EVERY_STRAY_VOIDED) {
      return true;
    }
    if (progress.getBatchSum(BatchStatus::getOpenCount) > 0) {
      return false;
    }
    return deadlines.isOverdue()
        ? schedule.isHostCapture() && session.getNowNanos() - nextOverduePassNanos >= 0
        : deadlines.getChargeVoidCount() == 0;
  }

  /**
   * Runs {@code onWaitEnd} once, when the pass has ended or is detached. Only a pass that starts
   * with a complete list and no open operation can be the last.
   */
  void runPass(BatchProgress progress, Runnable onWaitEnd) {
    boolean voidsAllStrays = mustVoidAllStrays();
    boolean isContentFinal =
        progress.getBatchSum(BatchStatus::getOpenCount) == 0 && deadlines.isListComplete();
    if (deadlines.isListComplete()) {
      sweep.suspendPasses();
    }
    boolean isOverduePass = isContentFinal && deadlines.isOverdue();
    boolean expectsDifferences = !isContentFinal || (hasRefusedTotals && !hasReadList());
    passState = PassState.AWAITED;
    watchPass(++passCount, session.getNowNanos() + schedule.getPassTimeoutNanos(), onWaitEnd);
    Reconciliation.voidStrays(
        session,
        progress,
        expectsDifferences && isLarge(progress)
            ? Reconciliation.Method.EVERY_LINE
            : Reconciliation.Method.DIGESTS,
        voidsAllStrays,
        undecidedLines::addLine,
        result -> {
          if (isOverduePass) {
            nextOverduePassNanos = session.getNowNanos() + OVERDUE_PASS_PERIOD_NANOS;
          }
          if (isContentFinal && result.strayCount() == 0) {
            listState = ListState.CLEAN;
          } else {
            listState = voidsAllStrays ? ListState.EVERY_STRAY_VOIDED : ListState.MAY_HAVE_STRAYS;
          }
          onListedTotals.accept(result.totals());
          boolean isAwaited = passState == PassState.AWAITED;
          passState = PassState.IDLE;
          if (isAwaited) {
            onWaitEnd.run();
          }
        });
  }

  private boolean mustVoidAllStrays() {
    return deadlines.isOverdue() || deadlines.areVoidsStalled();
  }

  private void watchPass(int passNumber, long timeoutNanos, Runnable onWaitEnd) {
    session.schedule(
        POLL_PERIOD_NANOS,
        () -> {
          if (passState != PassState.AWAITED || passNumber != passCount) {
            return;
          }
          deadlines.measureWait();
          if (deadlines.mustVoidOpenOperations()
              || (deadlines.isOverdue() && session.getNowNanos() - timeoutNanos >= 0)) {
            passState = PassState.DETACHED;
            onWaitEnd.run();
          } else {
            watchPass(passNumber, timeoutNanos, onWaitEnd);
          }
        });
  }
}
