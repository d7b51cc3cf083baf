package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import java.util.EnumSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a delayed close of a host's skipped batch id from settling a later duplicate (S3). While
 * such a close may be in flight, the shards admit no sale for that host. Closing the id ends that,
 * because the host then answers the delayed close with DUPLICATE.
 */
final class UnconfirmedCloses {
  private static final Logger LOG = LoggerFactory.getLogger(UnconfirmedCloses.class);
  private static final int MAX_ATTEMPT_COUNT = 6;
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AcquirerSession session;
  private final ShardRequests shards;

  UnconfirmedCloses(AcquirerSession session) {
    this.session = session;
    this.shards = new ShardRequests(session);
  }

  /** Records that a close of {@code batchId} may be in flight, while the oldest batch drains. */
  void addId(BatchProgress progress, long batchId, Runnable onCommitted) {
    BatchCommand.Builder step =
        BatchCommand.newBuilder().setBatchId(progress.getBatchId()).setAddUnconfirmedId(batchId);
    // The home shard is first, so that no shard refuses sales without an exception.
    shards.commitAtHome(step, () -> shards.commitEverywhere(step, onCommitted));
  }

  /** Removes the ids of the home shard's {@code state} whose exception an operator has approved. */
  void removeApprovedIds(BatchState state, Runnable onDone) {
    ConcurrentSteps.runAll(
        state.getUnconfirmedIdsList(),
        (batchId, onChecked) ->
            shards.readApproval(
                ExceptionKind.CLOSE_UNCONFIRMED,
                batchId,
                isApproved -> {
                  if (isApproved) {
                    removeId(batchId, onChecked);
                  } else {
                    onChecked.run();
                  }
                }),
        onDone);
  }

  /**
   * Closes the unconfirmed ids, and the skipped ids directly before the oldest batch. They are
   * empty, because the host has just closed that batch and still drains.
   *
   * @param isResumed whether an earlier coordinator may have sent these closes
   */
  void closeIds(BatchProgress progress, boolean isResumed, Runnable onDone) {
    Set<Long> batchIds = new TreeSet<>(SkippedBatches.listSkippedIds(progress.getState()).toList());
    batchIds.addAll(progress.getUnconfirmedIds());
    ConcurrentSteps.runAll(
        batchIds,
        (batchId, onClosed) -> closeId(progress, batchId, 1, isResumed, onClosed),
        onDone);
  }

  /** An id that the host keeps refusing must not prolong the drain. */
  private void closeId(
      BatchProgress progress,
      long batchId,
      int attemptNumber,
      boolean hadUnknownResult,
      Runnable onDone) {
    session.callAcquirer(
        AcquirerCall.newBuilder().setCloseBatch(CloseBatchCall.newBuilder().setBatchId(batchId)),
        EnumSet.complementOf(EnumSet.of(Status.NOT_SENT)),
        result -> {
          Status status = result.getStatus();
          boolean mayBeInFlight = hadUnknownResult || status == Status.UNKNOWN;
          if (status == Status.OK || status == Status.DUPLICATE) {
            if (progress.getUnconfirmedIds().contains(batchId)) {
              removeId(batchId, onDone);
            } else {
              onDone.run();
            }
          } else if (attemptNumber < MAX_ATTEMPT_COUNT) {
            session.schedule(
                RETRY_DELAY_NANOS,
                () -> closeId(progress, batchId, attemptNumber + 1, mayBeInFlight, onDone));
          } else {
            LOG.error(
                "The host does not close a skipped batch id: acquirer={} batch={} status={}",
                session.getProfile().name(),
                batchId,
                status);
            if (mayBeInFlight) {
              addId(progress, batchId, onDone);
            } else {
              onDone.run();
            }
          }
        });
  }

  private void removeId(long batchId, Runnable onCommitted) {
    shards.commitEverywhere(BatchCommand.newBuilder().setRemoveUnconfirmedId(batchId), onCommitted);
  }
}
