package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Reads a final report once, and raises REPORT_MISSING if no page arrives for a minute (S6). An
 * operator can then have the batch settled without the rest of its report.
 */
final class ReportWatchdog {
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long POLL_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final long batchId;
  private final Runnable onAbandoned;
  private long lastPageNanos;
  private boolean isReported;
  private boolean hasEnded;

  /** {@code onAbandoned} runs in place of the read's own end, on an operator's command. */
  ReportWatchdog(AcquirerSession session, long batchId, Runnable onAbandoned) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.batchId = batchId;
    this.onAbandoned = onAbandoned;
    this.lastPageNanos = session.getNowNanos();
  }

  void readPages(
      ReportReader report, Consumer<List<AcquirerTransaction>> pageHandler, Runnable onEnd) {
    scheduleCheck();
    report.readPages(
        (page, onHandled) -> {
          if (!hasEnded) {
            lastPageNanos = session.getNowNanos();
            pageHandler.accept(page);
            onHandled.run();
          }
        },
        () -> endRead(onEnd));
  }

  private void endRead(Runnable nextStep) {
    if (!hasEnded) {
      hasEnded = true;
      nextStep.run();
    }
  }

  private void scheduleCheck() {
    session.schedule(POLL_PERIOD_NANOS, this::checkProgress);
  }

  private void checkProgress() {
    if (hasEnded) {
      return;
    }
    if (session.getNowNanos() - lastPageNanos < TIMEOUT_NANOS) {
      scheduleCheck();
    } else if (isReported) {
      shards.readBatchException(
          ExceptionKind.REPORT_MISSING,
          batchId,
          exception -> {
            if (exception.getRemedy() == Remedy.MARKED_APPROVED) {
              endRead(onAbandoned);
            } else {
              scheduleCheck();
            }
          });
    } else {
      shards.readStatuses(progress -> {
        if (!hasEnded && progress.hasFormat3() && progress.getBatchId() == batchId) {
          isReported = true;
          shards.recordBatchException(ExceptionKind.REPORT_MISSING, progress, this::scheduleCheck);
        } else {
          scheduleCheck();
        }
      });
    }
  }
}
