package dev.lantern.payments.closing;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStatus;
import java.util.concurrent.TimeUnit;

/**
 * Decides how long one close waits for open operations and voids.
 *
 * <p>The cutoff ends every wait. A close on command, or one that missed its cutoff, can be a day
 * away from the next, so each wait also has a timeout. Timeouts count only the time in which the
 * acquirer answers: an outage must not make a host settle strays that it would void a moment later.
 */
final class CloseDeadlines {
  private static final long PROBE_PERIOD_MS = 2_000;

  /** The acquirer counts as available for this long after an answer. */
  private static final long ANSWER_LIFETIME_NANOS =
      TimeUnit.MILLISECONDS.toNanos(PROBE_PERIOD_MS + 500);

  /** Several times the longest backoff of a void. */
  private static final long MIN_TIMEOUT_MS = 60_000;

  private static final long STALL_TIMEOUT_MS = 20_000;

  private final AcquirerSession session;
  private final AcquirerClock clock;
  private final CutoffSchedule schedule;
  private final long cutoffMs;
  private long waitedMs;
  private boolean isProbing;
  private boolean hasLateMismatch;

  private long answerExpiryNanos;
  private long drainedNanos;
  private long idleMs;
  private long voidableCount;
  private long maxVoidableCount;
  private long captureCount;
  private long awaitedCaptureCount;
  private long lastCaptureProgressMs;
  private long holdVoidCount;
  private long chargeVoidCount;
  private long maxChargeVoidCount;
  private long lastChangeMs;
  private long voidStartMs;

  CloseDeadlines(AcquirerSession session, AcquirerClock clock, long cutoffMs) {
    this.session = session;
    this.clock = clock;
    this.schedule = new CutoffSchedule(session.getProfile());
    this.cutoffMs = cutoffMs;
    this.answerExpiryNanos = session.getNowNanos();
  }

  /** Notes that every shard has committed the drain, so that the batch gets no further intent. */
  void recordDrain() {
    drainedNanos = session.getNowNanos();
  }

  void observeProgress(BatchProgress progress) {
    // A shard restarts its idle time at each decision of an authorization, so a backlog of
    // authorizations in doubt keeps it near 0. The time since the drain is also a lower bound.
    long drainedMs = TimeUnit.NANOSECONDS.toMillis(session.getNowNanos() - drainedNanos);
    idleMs = Math.max(progress.getIdleMs(), drainedMs);
    captureCount = progress.getBatchSum(BatchStatus::getOpenCaptureCount);
    long newAwaitedCount = progress.getBatchSum(BatchStatus::getAwaitedCaptureCount);
    if (newAwaitedCount != awaitedCaptureCount) {
      lastCaptureProgressMs = waitedMs;
    }
    awaitedCaptureCount = newAwaitedCount;
    voidableCount = progress.getBatchSum(BatchStatus::getOpenCount) - captureCount;
    maxVoidableCount = Math.max(maxVoidableCount, voidableCount);
    holdVoidCount = progress.getBatchSum(BatchStatus::getHoldVoidCount);
    long newCount = progress.getBatchSum(BatchStatus::getBatchVoidCount) - holdVoidCount;
    if (newCount != chargeVoidCount || voidableCount > 0) {
      lastChangeMs = waitedMs;
    }
    chargeVoidCount = newCount;
    maxChargeVoidCount = Math.max(maxChargeVoidCount, chargeVoidCount);
    // The timeout of the voids starts when the last of them can be known.
    if (voidableCount > 0 || !isListComplete()) {
      voidStartMs = waitedMs;
    }
  }

  /** Returns whether the acquirer lists every request of the batch that can still arrive (S3). */
  boolean isListComplete() {
    return idleMs >= schedule.getRequiredIdleMs();
  }

  /** Returns whether no request, capture or void can still change a host's totals of the batch. */
  boolean areTotalsFinal() {
    return isListComplete() && voidableCount + captureCount + chargeVoidCount == 0;
  }

  /** Notes that the acquirer has just answered a call. */
  void recordAnswer() {
    answerExpiryNanos = session.getNowNanos() + ANSWER_LIFETIME_NANOS;
  }

  boolean isAcquirerAvailable() {
    return session.getNowNanos() - answerExpiryNanos < 0;
  }

  /** Lets the timeouts advance, if the acquirer answers. */
  void measureWait() {
    if (isProbing) {
      return;
    }
    isProbing = true;
    session.schedule(
        TimeUnit.MILLISECONDS.toNanos(PROBE_PERIOD_MS),
        () ->
            AcquirerProbe.awaitAnswer(
                session,
                _ -> {
                  recordAnswer();
                  waitedMs += PROBE_PERIOD_MS;
                  isProbing = false;
                }));
  }

  /** Returns the unconfirmed voids of sales and refunds, which settle unless they are voided. */
  long getChargeVoidCount() {
    return chargeVoidCount;
  }

  /**
   * Inquiries save sales, so they continue for as long as voiding the rest still fits in. A void
   * that cannot reach a host before its cutoff would fail a sale that settles, so such operations
   * are left to the resolver.
   */
  boolean mustVoidOpenOperations() {
    if (!isAcquirerAvailable()
        || (schedule.isHostCapture()
            && !schedule.canVoidBeforeCutoff(
                voidableCount + chargeVoidCount, idleMs, cutoffMs, clock.getNowMs()))) {
      return false;
    }
    long inquiryTimeMs =
        1_000 * maxVoidableCount / session.getProfile().recovery().inquiriesPerSecond();
    return voidableCount > 0
        && (isCutoffNear(voidableCount + chargeVoidCount)
            || waitedMs >= getBaseTimeoutMs() + schedule.getRequiredIdleMs() + 2 * inquiryTimeMs);
  }

  /** The resolver ends every other open operation, but a capture has no deadline of its own. */
  boolean mustMoveCaptures() {
    return captureCount > 0
        && voidableCount == 0
        && (isCutoffNear(0) || waitedMs - lastCaptureProgressMs >= MIN_TIMEOUT_MS);
  }

  boolean mustAwaitVoids() {
    if (chargeVoidCount > 0) {
      return !isOverdue();
    }
    long timeoutMs = MIN_TIMEOUT_MS + session.getProfile().recovery().minReversalAgeMs();
    return holdVoidCount > 0 && !isCutoffNear(0) && waitedMs - voidStartMs < timeoutMs;
  }

  boolean areVoidsStalled() {
    return chargeVoidCount > 0 && waitedMs - lastChangeMs >= STALL_TIMEOUT_MS;
  }

  boolean isPastVoidDeadline() {
    return clock.getNowMs() >= schedule.getVoidDeadlineMs(cutoffMs);
  }

  /** Returns whether the wait for voids and for the list has timed out. */
  boolean isOverdue() {
    AcquirerProfile profile = session.getProfile();
    long timeoutMs =
        getBaseTimeoutMs()
            + profile.recovery().minReversalAgeMs()
            + schedule.estimateVoidTimeMs(maxChargeVoidCount);
    // A close settles what has reached a host since its cutoff, so it needs the complete list.
    return (isPastVoidDeadline() && (!schedule.isHostCapture() || isListComplete()))
        || waitedMs - voidStartMs >= timeoutMs;
  }

  /**
   * Notes that the acquirer refused the totals, and returns whether it did so twice when overdue.
   */
  boolean recordMismatch() {
    boolean isRepeated = hasLateMismatch;
    hasLateMismatch = isOverdue();
    return isRepeated;
  }

  private long getBaseTimeoutMs() {
    return Math.max(MIN_TIMEOUT_MS, session.getProfile().settlement().drainMarginMs());
  }

  private boolean isCutoffNear(long voidCount) {
    return idleMs > session.getProfile().getCallTimeoutMs()
        && clock.getNowMs() + schedule.estimateCloseTimeMs(voidCount) >= cutoffMs;
  }
}
