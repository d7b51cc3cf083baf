package dev.lantern.payments.closing;

import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import java.util.concurrent.TimeUnit;

/**
 * Raises an exception about the oldest batch if an acquirer call that the batch needs has no usable
 * result for a minute (S6). An operator can then have the step continue without that result.
 */
final class StallWatchdog {
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final ExceptionKind kind;
  private final long batchId;
  private final Runnable onAbandoned;
  private long waitStartNanos;
  private int waitCount;
  private boolean isPolling;
  private boolean isReported;
  private boolean isAbandoned;

  /** {@code onAbandoned} runs once, if an operator marks the exception approved during a wait. */
  StallWatchdog(AcquirerSession session, ExceptionKind kind, long batchId, Runnable onAbandoned) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.kind = kind;
    this.batchId = batchId;
    this.onAbandoned = onAbandoned;
  }

  boolean isAbandoned() {
    return isAbandoned;
  }

  /** Waits can overlap. The timeout runs from the last time that one began or ended. */
  void beginWait() {
    waitCount++;
    waitStartNanos = session.getNowNanos();
    if (!isPolling) {
      isPolling = true;
      scheduleCheck();
    }
  }

  /** Runs {@code nextStep}, unless the wait has been abandoned. */
  void endWait(Runnable nextStep) {
    waitCount--;
    waitStartNanos = session.getNowNanos();
    if (!isAbandoned) {
      nextStep.run();
    }
  }

  private void scheduleCheck() {
    session.schedule(POLL_PERIOD_NANOS, this::checkApproval);
  }

  private boolean hasWaitedFor(long durationNanos) {
    return waitCount > 0 && session.getNowNanos() - waitStartNanos >= durationNanos;
  }

  /** An approval also applies to the later waits of the batch, and to a later coordinator. */
  private void checkApproval() {
    if (waitCount == 0) {
      isPolling = false;
    } else if (!hasWaitedFor(POLL_PERIOD_NANOS)) {
      scheduleCheck();
    } else {
      shards.readApproval(
          kind,
          batchId,
          isApproved -> {
            if (isApproved && waitCount > 0) {
              isAbandoned = true;
              onAbandoned.run();
            } else if (!isReported && hasWaitedFor(TIMEOUT_NANOS)) {
              raiseException();
            } else {
              scheduleCheck();
            }
          });
    }
  }

  private void raiseException() {
    shards.readStatuses(progress -> {
      if (waitCount > 0 && progress.getBatchId() == batchId) {
        isReported = true;
        shards.recordBatchException(kind, progress, this::scheduleCheck);
      } else {
        scheduleCheck();
      }
    });
  }
}
