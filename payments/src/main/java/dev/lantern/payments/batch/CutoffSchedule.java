package dev.lantern.payments.batch;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.CaptureKind;
import dev.lantern.common.config.AcquirerProfile.ReportKind;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.util.concurrent.TimeUnit;

/**
 * The times and durations that follow from one acquirer's contract. Times are Unix milliseconds.
 */
public record CutoffSchedule(AcquirerProfile profile) {
  /** Covers the error in the estimate of the acquirer's clock, which may count whole seconds. */
  private static final long CLOCK_ERROR_MS = 2_000;

  private static final double VOID_TIME_SAFETY_FACTOR = 1.2;

  /**
   * Returns the first cutoff after {@code timeMs}. Each local date has exactly one: a time that
   * daylight saving skips moves later by the length of the gap, and a repeated time counts once, at
   * its first occurrence.
   */
  public long getNextCutoffMs(long timeMs) {
    AcquirerProfile.Settlement contract = profile.settlement();
    LocalDate date =
        LocalDate.ofInstant(Instant.ofEpochMilli(timeMs), contract.cutoffZone()).minusDays(1);
    while (true) {
      long cutoffMs =
          ZonedDateTime.of(date, contract.cutoffTime(), contract.cutoffZone())
              .toInstant()
              .toEpochMilli();
      if (cutoffMs > timeMs) {
        return cutoffMs;
      }
      date = date.plusDays(1);
    }
  }

  /** Returns whether {@code nowMs} lies between the start of a drain margin and its cutoff. */
  public boolean isInDrainMargin(long nowMs) {
    return getTimeToDrainMs(nowMs) <= 0;
  }

  /** Returns the time until the next drain margin starts, which is not positive within one. */
  public long getTimeToDrainMs(long nowMs) {
    return getNextCutoffMs(nowMs - CLOCK_ERROR_MS) - profile.settlement().drainMarginMs() - nowMs;
  }

  /** Returns whether {@code nowMs} lies in the drain margin of the cutoff at {@code cutoffMs}. */
  public boolean isInDrainMargin(long cutoffMs, long nowMs) {
    return isInDrainMargin(nowMs) && getNextCutoffMs(nowMs - CLOCK_ERROR_MS) == cutoffMs;
  }

  /**
   * Returns whether a drain margin has started since the last drain, also if its cutoff was missed.
   *
   * @param drainedAtMs the start of the last drain, or 0 if there was none
   */
  public boolean isCloseDue(long drainedAtMs, long nowMs) {
    // A drain in the future was timed by a wrong clock.
    if (drainedAtMs == 0 || drainedAtMs > nowMs + profile.settlement().drainMarginMs()) {
      return isInDrainMargin(nowMs);
    }
    long marginMs = profile.settlement().drainMarginMs();
    return getNextCutoffMs(drainedAtMs + marginMs) - marginMs <= nowMs;
  }

  /**
   * Returns the time after a batch's last intent by which the acquirer lists everything that the
   * batch must void (S3). A host-capture acquirer also settles requests that the network delayed.
   */
  public long getRequiredIdleMs() {
    if (!hasList()) {
      return 0;
    }
    long arrivalMs = TimeUnit.NANOSECONDS.toMillis(Operations.SEND_DEADLINE_NANOS);
    if (isHostCapture()) {
      arrivalMs = Math.max(arrivalMs, profile.maxRequestAgeMs());
    }
    return arrivalMs + profile.getCallTimeoutMs() + profile.recovery().visibilityLagMs();
  }

  /**
   * Returns whether a host may get a payment that was admitted at {@code createdAtMs}, before its
   * drain. Once the host lists a request sent at {@code nowMs}, half of the margin must remain.
   */
  public boolean hasTimeForLateSend(long createdAtMs, long nowMs) {
    long cutoffMs = getNextCutoffMs(Math.min(createdAtMs, nowMs) - CLOCK_ERROR_MS);
    return cutoffMs - nowMs - getRequiredIdleMs() >= profile.settlement().drainMarginMs() / 2;
  }

  /** Returns the time that voiding {@code operationCount} operations and then closing may take. */
  public long estimateCloseTimeMs(long operationCount) {
    return estimateVoidTimeMs(operationCount) + getSubmissionTimeMs();
  }

  public long estimateVoidTimeMs(long operationCount) {
    AcquirerProfile.Recovery limits = profile.recovery();
    int voidsPerSecond =
        limits.reversalKey() == ReversalKey.TRANSACTION_ID
            ? Math.min(limits.inquiriesPerSecond(), limits.reversalsPerSecond())
            : limits.reversalsPerSecond();
    double voidSeconds = VOID_TIME_SAFETY_FACTOR * operationCount / voidsPerSecond;
    return (long) (voidSeconds * 1_000);
  }

  /**
   * Returns whether the voids of {@code operationCount} operations, which are at least {@code
   * ageMs} old, end in time if they are queued at {@code nowMs}.
   */
  public boolean canVoidBeforeCutoff(long operationCount, long ageMs, long cutoffMs, long nowMs) {
    AcquirerProfile.Recovery limits = profile.recovery();
    long inquiryMs =
        limits.reversalKey() == ReversalKey.TRANSACTION_ID ? profile.maxLatencyMs() : 0;
    long delayMs = Math.max(0, limits.minReversalAgeMs() - ageMs) + inquiryMs;
    return nowMs + delayMs + estimateVoidTimeMs(operationCount) + CLOCK_ERROR_MS < cutoffMs;
  }

  /**
   * Returns the time from which a close no longer waits for voids. A terminal-capture batch must
   * arrive by the cutoff, whereas a host has nothing left to void after it.
   */
  public long getVoidDeadlineMs(long cutoffMs) {
    return isHostCapture() ? cutoffMs + CLOCK_ERROR_MS : cutoffMs - getSubmissionTimeMs();
  }

  /**
   * Returns whether an operator should act: the backlog needs over half of the time to the cutoff,
   * a void is overdue, or the batch has missed its cutoff.
   */
  public boolean isCutoffAtRisk(BatchProgress progress, long nowMs) {
    BatchState state = progress.getState();
    boolean isDraining = state.getStage() == BatchStage.DRAINING;
    long remainingMs = (isDraining ? state.getCutoffAtMs() : getNextCutoffMs(nowMs)) - nowMs;
    long backlogCount = progress.getSum(status -> status.getInDoubtCount() + status.getVoidCount());
    long closeTimeMs = estimateCloseTimeMs(backlogCount);
    long overdueAgeMs =
        profile.recovery().minReversalAgeMs() + closeTimeMs + profile.settlement().drainMarginMs();
    return (backlogCount > 0 && 2 * closeTimeMs > remainingMs)
        || progress.getOldestVoidAgeMs() > overdueAgeMs
        || remainingMs < -getSubmissionTimeMs();
  }

  /** Returns the time that a reconciliation gets when the close is overdue. */
  public long getPassTimeoutNanos() {
    return TimeUnit.MILLISECONDS.toNanos(getSubmissionTimeMs() / 2);
  }

  /** Returns whether the acquirer lists its open transactions. */
  public boolean hasList() {
    return profile.settlement().reportKind() != ReportKind.NONE;
  }

  public boolean isHostCapture() {
    return profile.settlement().captureKind() == CaptureKind.HOST;
  }

  /** The last quarter of the drain margin is reserved for the report and the submission. */
  public long getSubmissionTimeMs() {
    return profile.settlement().drainMarginMs() / 4;
  }
}
