package dev.lantern.payments.closing;

import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.CutoffSchedule;
import dev.lantern.payments.resolution.AcquirerSession;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchState;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.UploadCheckpoint;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Uploads the full parts of a terminal-capture batch while it is open, so that its close has only
 * the last seconds' lines to send. Each shard stores how far its upload has come.
 *
 * <p>No close relies on it for safety: {@link BatchUpload} compares the digest of all parts with
 * the ledger's, the acquirer compares their totals, and either difference repeats the whole upload.
 */
final class EarlyUpload {
  private static final long CHECK_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The time between passes, except near the drain, where one starts at each check. */
  private static final long PASS_PERIOD_MS = TimeUnit.MINUTES.toMillis(5);

  /** Bounds the work that a takeover repeats, and the time for which one shard holds a scan. */
  private static final int PARTS_PER_CHECKPOINT = 20;

  /** Carries about 30,000 lines a second at a round trip of 200 ms, beside the day's payments. */
  private static final int MAX_WINDOW_SIZE = 16;

  private final AcquirerSession session;
  private final ShardRequests shards;
  private final AcquirerClock clock;
  private final CutoffSchedule schedule;
  private long nextPassNanos;

  EarlyUpload(AcquirerSession session, AcquirerClock clock) {
    this.session = session;
    this.shards = new ShardRequests(session);
    this.clock = clock;
    this.schedule = new CutoffSchedule(session.getProfile());
  }

  /** Runs until the session is closed. */
  void start() {
    if (!schedule.isHostCapture()) {
      endPass();
    }
  }

  private void endPass() {
    nextPassNanos = session.getNowNanos() + TimeUnit.MILLISECONDS.toNanos(PASS_PERIOD_MS);
    session.schedule(CHECK_PERIOD_NANOS, this::startPassIfDue);
  }

  private void startPassIfDue() {
    if (session.getNowNanos() - nextPassNanos >= 0
        || schedule.getTimeToDrainMs(clock.getNowMs()) < 3 * PASS_PERIOD_MS) {
      runRound();
    } else {
      session.schedule(CHECK_PERIOD_NANOS, this::startPassIfDue);
    }
  }

  /** Gives each shard one turn, and repeats that while any of them has parts left. */
  private void runRound() {
    shards.readStatuses(progress -> {
      if (!isPermitted(progress)) {
        endPass();
        return;
      }
      Round round = new Round(progress);
      shards.runScans(
          progress.findShards(EarlyUpload::hasFullPart), round::uploadShard, round::end);
    });
  }

  /** The parts that follow a skipped id, or a lost history, depend on checks of the close. */
  private static boolean isPermitted(BatchProgress progress) {
    return progress.statuses().stream().allMatch(BatchStatus::getHasFormat4)
        && progress.getOpenBatchId() == progress.getBatchId()
        && progress.getState().getStage() == BatchStage.OPEN
        && progress.getMaximum(status -> status.getState().getSkippedCount()) == 0
        && !progress.isRecovered()
        && !progress.isHeld()
        && !progress.hasUnsearchedGap();
  }

  private static boolean hasFullPart(BatchStatus status) {
    BatchState state = status.getState();
    return state.getDigest().getCount() - state.getUpload().getDigest().getCount()
        >= ShardParts.MIN_PART_SIZE;
  }

  private final class Round {
    private final BatchProgress progress;

    /** A part that the acquirer refuses ends the pass. Only the close omits lines. */
    private final PartSender sender;

    private boolean hasPartsLeft;

    private Round(BatchProgress progress) {
      this.progress = progress;
      this.sender =
          new PartSender(
              session,
              progress.getBatchId(),
              MAX_WINDOW_SIZE,
              Set.of(),
              onDecision -> onDecision.accept(false));
    }

    private void uploadShard(int shard, Runnable onDone) {
      new ShardTurn(shard, onDone).start();
    }

    private void end() {
      if (hasPartsLeft && !sender.hasFailed()) {
        runRound();
      } else {
        endPass();
      }
    }

    private final class ShardTurn {
      private final int shard;
      private final Runnable onDone;
      private final UploadCheckpoint start;
      private final ShardParts parts;
      private UploadCheckpoint checkpoint;

      private ShardTurn(int shard, Runnable onDone) {
        this.shard = shard;
        this.onDone = onDone;
        this.start = progress.getStatus(shard).getState().getUpload();
        this.parts = new ShardParts(session, shard, sender, start);
        this.checkpoint = start;
      }

      private void start() {
        shards.scanBatchFrom(
            shard,
            progress.getBatchId(),
            start.getNextSequence(),
            /* isEarly= */ true,
            this::handlePage,
            this::endTurn);
      }

      private void handlePage(BatchPage page, Runnable readNextPage) {
        if (page.getNextCursor() == 0) {
          endTurn();
          return;
        }
        parts.addPage(page, _ -> false, () -> finishPage(page, readNextPage));
      }

      private void finishPage(BatchPage page, Runnable readNextPage) {
        if (!parts.hasUnsentLines()) {
          checkpoint = parts.createCheckpoint().setNextSequence(page.getNextCursor()).build();
        }
        boolean isTurnOver =
            checkpoint.getPartCount() - start.getPartCount() >= PARTS_PER_CHECKPOINT;
        hasPartsLeft |= isTurnOver;
        if (isTurnOver || sender.hasFailed()) {
          endTurn();
        } else {
          readNextPage.run();
        }
      }

      private void endTurn() {
        parts.awaitParts(this::commitCheckpoint);
      }

      /** A checkpoint covers only accepted parts, so a failure discards the whole turn. */
      private void commitCheckpoint() {
        if (sender.hasFailed() || checkpoint.getNextSequence() == start.getNextSequence()) {
          onDone.run();
          return;
        }
        shards.commitStep(
            shard,
            BatchCommand.newBuilder()
                .setBatchId(progress.getBatchId())
                .setRecordUpload(checkpoint.toBuilder().addAllTotals(parts.getTotals())),
            onDone);
      }
    }
  }
}
