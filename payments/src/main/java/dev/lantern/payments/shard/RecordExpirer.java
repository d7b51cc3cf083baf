package dev.lantern.payments.shard;

import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.payments.proto.AuditCheckpoint;
import dev.lantern.payments.proto.ExpiryCommand;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.segment.SegmentedStorage;
import dev.lantern.replication.shard.Leadership;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** Proposes one term's expiries, oldest segment first, while every store has one retention. */
final class RecordExpirer {
  private static final long STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** A replica that replays the journal from before an expiry can still read its segments. */
  private static final long MIN_RELEASE_DELAY_MS = TimeUnit.SECONDS.toMillis(30);

  private final Scheduler scheduler;
  private final AppliedState state;
  private final SegmentedStorage storage;
  private final Leadership leadership;
  private final Proposer proposer;
  private final Optional<Duration> retention;
  private final long periodNanos;
  private final long releaseDelayMs;
  private Cancellable timer;

  RecordExpirer(
      PaymentShard.Environment environment,
      AppliedState state,
      Leadership leadership,
      Proposer proposer) {
    ErasureSettings settings = environment.erasure().settings();
    this.scheduler = environment.scheduler();
    this.state = state;
    this.storage = state.getStorage();
    this.leadership = leadership;
    this.proposer = proposer;
    this.retention = settings.findRetention();
    this.releaseDelayMs = Math.max(MIN_RELEASE_DELAY_MS, settings.getPassInterval().toMillis());
    this.periodNanos = Math.min(MAX_PERIOD_NANOS, settings.getPassInterval().toNanos() / 4);
    this.timer =
        retention.isEmpty() ? () -> {} : scheduler.schedule(RETRY_DELAY_NANOS, this::startPass);
  }

  void stop() {
    timer.cancel();
  }

  private void startPass() {
    if (!canExpire()) {
      schedulePass();
      return;
    }
    releaseSegmentsIfDue();
    WallClock clock = scheduler.getWallClock();
    long cutoffMs =
        Math.min(clock.getMillis(), clock.getSystemMillis()) - retention.orElseThrow().toMillis();
    List<SealedSegment> oldest = storage.listSegments(storage.getExpiredEnd(), 1);
    if (oldest.isEmpty() || findCheckpoint(oldest.getFirst()).isEmpty()) {
      schedulePass();
      return;
    }
    // The first scan commits nothing, and shows whether the segment can expire.
    SealedSegment segment = oldest.getFirst();
    runSteps(
        new ExpiryPlanner(state, segment, cutoffMs),
        (command, continuation) -> {
          if (command.getIsLast()) {
            // The second scan sees the effects of all earlier proposals.
            ExpiryConflicts conflicts = new ExpiryConflicts(state, segment.getEndSequence());
            proposer.setObserver(conflicts::recordProposal);
            proposeCommand(
                ExpiryCommand.newBuilder()
                    .setEndSequence(segment.getEndSequence())
                    .setIsFirst(true),
                () -> expireSegment(segment, cutoffMs, conflicts));
          } else {
            continuation.run();
          }
        });
  }

  private void expireSegment(SealedSegment segment, long cutoffMs, ExpiryConflicts conflicts) {
    ExpiryPlanner planner = new ExpiryPlanner(state, segment, cutoffMs);
    runSteps(
        planner,
        (command, continuation) -> {
          Optional<AuditCheckpoint> checkpoint = findCheckpoint(segment);
          if (!canExpire() || checkpoint.isEmpty() || conflicts.hasConflict(planner::isExpiring)) {
            schedulePass();
            return;
          }
          if (command.getIsLast()) {
            proposer.setObserver(null);
          }
          proposeCommand(
              command.setAuditSequence(checkpoint.get().getEndSequence()),
              command.getIsLast()
                  ? () -> scheduleTask(RETRY_DELAY_NANOS, this::startPass)
                  : continuation);
        });
  }

  /** Passes each command of {@code planner} to {@code onPlanned}, with the task that continues. */
  private void runSteps(
      ExpiryPlanner planner, BiConsumer<ExpiryCommand.Builder, Runnable> onPlanned) {
    Runnable nextStep = () -> runSteps(planner, onPlanned);
    if (!storage.tryRead(planner::planRecords)) {
      scheduleTask(RETRY_DELAY_NANOS, nextStep);
    } else if (planner.isBlocked()) {
      schedulePass();
    } else if (planner.isComplete() || planner.hasFullCommand()) {
      onPlanned.accept(planner.takeCommand(), () -> scheduleTask(STEP_DELAY_NANOS, nextStep));
    } else {
      scheduleTask(STEP_DELAY_NANOS, nextStep);
    }
  }

  /** An adoption would delete the audit checkpoint that stands for the expired records. */
  private boolean canExpire() {
    ClusterView view = leadership.getClusterView();
    return ClusterFormat.hasFormat4(view)
        && view.getRetentionSeconds() == retention.orElseThrow().toSeconds()
        && !view.getRecoveryHold()
        && !leadership.isAtCapacity()
        && scheduler.getWallClock().hasReference()
        && !state.getSettlement().mayLackTransactions(/* isHeld= */ false);
  }

  private Optional<AuditCheckpoint> findCheckpoint(SealedSegment segment) {
    return state.getAuditor().getCheckpoints().findFirstCovering(segment.getEndSequence());
  }

  private void releaseSegmentsIfDue() {
    long endSequence =
        state.getExpiry().findReleasableEnd(proposer.readJournalClock() - releaseDelayMs);
    if (endSequence != 0) {
      proposeCommand(ExpiryCommand.newBuilder().setReleasedEnd(endSequence), () -> {});
    }
  }

  private void proposeCommand(ExpiryCommand.Builder command, Runnable onApplied) {
    proposer.proposeCommand(ShardCommand.newBuilder().setExpiry(command), _ -> onApplied.run());
  }

  private void schedulePass() {
    proposer.setObserver(null);
    scheduleTask(periodNanos, this::startPass);
  }

  private void scheduleTask(long delayNanos, Runnable task) {
    timer = scheduler.schedule(delayNanos, task);
  }
}
