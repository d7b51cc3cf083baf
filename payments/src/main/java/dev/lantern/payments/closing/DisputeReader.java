package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.DisputeNotice;
import dev.lantern.payments.acquirer.proto.ListDisputesCall;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.RecordDisputes;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads an acquirer's dispute report, and has the shards apply its notices. Each shard stores how
 * far it has come, and a pass starts at the lowest cursor, so it repeats what a restore has lost.
 */
final class DisputeReader {
  private static final Logger LOG = LoggerFactory.getLogger(DisputeReader.class);
  private static final long FIRST_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Each notice can cost its shard the read of an old record. */
  private static final int PAGE_SIZE = 200;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private boolean isRunning;
  private boolean isPassRequested;
  private Status lastStatus = Status.OK;

  DisputeReader(AcquirerSession session) {
    this.session = session;
    this.shards = new ShardRequests(session);
  }

  /** Runs until the session is closed. */
  void start() {
    schedulePass(FIRST_DELAY_NANOS);
  }

  /** Starts a pass now, or when the running one has ended. */
  void requestPass() {
    isPassRequested = isRunning;
    if (isRunning) {
      return;
    }
    isRunning = true;
    shards.readStatuses(progress -> {
      // An operator adopts the lost payments during a hold, and a notice may concern one of them.
      if (progress.isHeld() || !progress.statuses().stream().allMatch(BatchStatus::getHasFormat4)) {
        endPass();
      } else {
        readPage(
            progress.statuses().stream()
                .mapToLong(status -> status.getState().getDisputeCursor())
                .min()
                .orElseThrow());
      }
    });
  }

  private void schedulePass(long delayNanos) {
    session.schedule(
        delayNanos,
        () -> {
          requestPass();
          schedulePass(PERIOD_NANOS);
        });
  }

  private void readPage(long cursor) {
    session.tryAcquirerCall(
        AcquirerCall.newBuilder()
            .setListDisputes(ListDisputesCall.newBuilder().setCursor(cursor).setLimit(PAGE_SIZE)),
        page -> {
          logStatusChange(page.getStatus());
          boolean hasAdvanced = page.getNextCursor() > cursor;
          if (page.getStatus() == Status.OK && (hasAdvanced || page.getDisputeNoticesCount() > 0)) {
            commitPage(
                cursor,
                page,
                page.getHasMore() && hasAdvanced
                    ? () -> readPage(page.getNextCursor())
                    : this::endPass);
          } else {
            endPass();
          }
        });
  }

  private void commitPage(long cursor, AcquirerResult page, Runnable onCommitted) {
    Map<Integer, List<DisputeNotice>> noticesByShard =
        page.getDisputeNoticesList().stream()
            .collect(Collectors.groupingBy(notice -> shards.getShard(notice.getCharge())));
    ConcurrentSteps.runAll(
        shards.getShards(),
        (shard, onDone) ->
            shards.commitCommand(
                shard,
                SettlementCommand.newBuilder()
                    .setRecordDisputes(
                        RecordDisputes.newBuilder()
                            .setAcquirer(session.getProfile().name())
                            .setCursor(cursor)
                            .setNextCursor(page.getNextCursor())
                            .addAllNotices(noticesByShard.getOrDefault(shard, List.of()))),
                onDone),
        onCommitted);
  }

  private void logStatusChange(Status status) {
    if (status != lastStatus && status != Status.OK) {
      LOG.warn(
          "The dispute report cannot be read: acquirer={} status={}",
          session.getProfile().name(),
          status);
    }
    lastStatus = status;
  }

  private void endPass() {
    isRunning = false;
    if (isPassRequested) {
      requestPass();
    }
  }
}
