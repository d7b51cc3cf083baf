package dev.lantern.payments.closing;

import dev.lantern.payments.acquirer.proto.BatchTotal;
import dev.lantern.payments.acquirer.proto.CloseBatchCall;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchTotals;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Runs the {@link BatchUpload} attempts of one close, and tracks what each changes for the next.
 */
final class UploadAttempts {
  /** Enough to replace 8 million lines that a lost history uploaded for each shard. */
  private static final int MAX_EMPTY_PART_COUNT_AFTER_GAP = 16_384;

  private static final int MAX_EMPTY_PART_COUNT = 64;

  /** Carries about 300,000 lines a second at a round trip of 200 ms. */
  private static final int MAX_WINDOW_SIZE = 128;

  /** PENDING or REPEATED to DONE, and from there to REPEATED after a mismatch of the totals. */
  private enum State {
    /** A host needs no upload. */
    NOT_NEEDED,
    PENDING,
    /** Pending, and the acquirer may lack the parts of {@link EarlyUpload}. */
    REPEATED,
    DONE
  }

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final BatchRefusals refusals;
  private final SkippedBatches skippedBatches;
  private State state;
  private List<Long> omittedIds = List.of();
  private int emptyPartCount;

  UploadAttempts(AcquirerSession session, BatchRefusals refusals) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.refusals = refusals;
    this.skippedBatches = new SkippedBatches(session);
    this.state =
        new CutoffSchedule(session.getProfile()).isHostCapture() ? State.NOT_NEEDED : State.PENDING;
  }

  boolean isPending() {
    return state == State.PENDING || state == State.REPEATED;
  }

  void discardUpload() {
    if (state == State.DONE) {
      state = State.REPEATED;
    }
  }

  /** Returns {@code totals} with the lines that the last upload left out. */
  BatchTotals describeUpload(List<BatchTotal> totals) {
    return BatchTotals.newBuilder()
        .addAllTotals(totals)
        .addAllOmittedTransactionIds(omittedIds)
        .addAllUnverifiedTransactionIds(skippedBatches.getUnverifiedIds())
        .build();
  }

  /** Equal totals show that no lines of a lost history remain, but at most empty parts. */
  void addEmptyParts(
      List<BatchTotal> acquirerTotals, List<BatchTotal> uploadedTotals, BatchProgress progress) {
    boolean mayHaveLostLines =
        progress.hasGap() && !Set.copyOf(acquirerTotals).equals(Set.copyOf(uploadedTotals));
    int maxCount = mayHaveLostLines ? MAX_EMPTY_PART_COUNT_AFTER_GAP : MAX_EMPTY_PART_COUNT;
    emptyPartCount = Math.max(emptyPartCount, Math.clamp(4L * emptyPartCount, 1, maxCount));
  }

  /**
   * Fences the skipped ids and uploads the batch. Runs either {@code onUploaded}, with the call
   * that closes the batch, or {@code onFailure}.
   */
  void uploadBatch(
      BatchProgress progress,
      boolean mayHaveCloseInFlight,
      Consumer<CloseBatchCall> onUploaded,
      Runnable onFailure) {
    Runnable upload = () -> uploadParts(progress, mayHaveCloseInFlight, onUploaded, onFailure);
    skippedBatches.fenceIds(
        progress,
        isFenced -> {
          if (isFenced) {
            upload.run();
          } else {
            refusals.readApproval(isApproved -> (isApproved ? upload : onFailure).run());
          }
        });
  }

  private void uploadParts(
      BatchProgress progress,
      boolean mayHaveCloseInFlight,
      Consumer<CloseBatchCall> onUploaded,
      Runnable onFailure) {
    PartSender sender =
        new PartSender(
            session,
            progress.getBatchId(),
            MAX_WINDOW_SIZE,
            refusals.getOmittingStatuses(progress),
            onDecision ->
                refusals.recordFailure(
                    progress,
                    () ->
                        shards.readStatuses(current ->
                            refusals.checkSkip(
                                current,
                                mayHaveCloseInFlight,
                                mustSkip -> onDecision.accept(!mustSkip)))));
    BatchUpload.uploadBatch(
        session,
        progress,
        sender,
        emptyPartCount,
        /* keepsEarlyParts= */ state == State.PENDING,
        skippedBatches,
        uploaded -> {
          if (sender.hasFailed()) {
            onFailure.run();
            return;
          }
          state = State.DONE;
          omittedIds = sender.getOmittedIds();
          onUploaded.accept(uploaded);
        });
  }
}
