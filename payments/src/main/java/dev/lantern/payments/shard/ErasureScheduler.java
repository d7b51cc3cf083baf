package dev.lantern.payments.shard;

import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.payments.erasure.RepairPlanner;
import dev.lantern.payments.erasure.ShardErasure;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.ErasureCommand;
import dev.lantern.payments.proto.ErasureState;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.RepairStep;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.MissingSegmentException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Proposes one term's scheduled erasures: the cards of old payments, expired tokens, and the repair
 * of records from format 4.
 */
final class ErasureScheduler {
  private static final Duration MAX_PERIOD = Duration.ofHours(1);
  private static final long MAX_FIRST_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CONTINUATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long REPAIR_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Bounds the sequence numbers that a new leader scans again. */
  private static final long MAX_UNCOMMITTED_REPAIR_COUNT = 1 << 16;

  private final Scheduler scheduler;
  private final ErasureSettings settings;
  private final AppliedState state;
  private final ShardErasure erasure;
  private final Leadership leadership;
  private final Proposer proposer;
  private final long periodNanos;
  private Cancellable timer;
  private Cancellable repairTimer;

  ErasureScheduler(
      PaymentShard.Environment environment,
      AppliedState state,
      Leadership leadership,
      Proposer proposer) {
    this.scheduler = environment.scheduler();
    this.settings = environment.erasure().settings();
    this.state = state;
    this.erasure = state.getErasure();
    this.leadership = leadership;
    this.proposer = proposer;
    this.periodNanos = Math.min(MAX_PERIOD.toNanos(), settings.getPassInterval().toNanos() / 4);
    this.timer = scheduler.schedule(Math.min(periodNanos, MAX_FIRST_DELAY_NANOS), this::runPass);
    this.repairTimer =
        scheduler.schedule(Math.min(periodNanos, MAX_FIRST_DELAY_NANOS), () -> continueRepair(0));
  }

  void stop() {
    timer.cancel();
    repairTimer.cancel();
  }

  /** A recovery can find reversals of old payments, and erasure trusts no single clock. */
  private boolean isSuspended() {
    return leadership.getClusterView().getRecoveryHold()
        || leadership.isAtCapacity()
        || !scheduler.getWallClock().hasReference();
  }

  private long readClockMs() {
    WallClock clock = scheduler.getWallClock();
    return Math.min(clock.getMillis(), clock.getSystemMillis());
  }

  /** {@code scannedSequence} is this term's progress, which can be ahead of the committed one. */
  private void continueRepair(long scannedSequence) {
    ErasureState current = erasure.getTable().getState();
    if (current.getRepairEnd() != 0 && current.getRepairSequence() >= current.getRepairEnd()) {
      return;
    }
    if (!ClusterFormat.hasFormat5(leadership.getClusterView()) || isSuspended()) {
      scheduleRepair(Math.min(periodNanos, MAX_FIRST_DELAY_NANOS), scannedSequence);
      return;
    }
    long firstSequence = Math.max(scannedSequence, current.getRepairSequence());
    if (current.getRepairEnd() == 0) {
      proposeRepair(
          ErasureCommand.newBuilder()
              .setRepair(RepairStep.newBuilder().setNextSequence(1))
              .build());
      return;
    }
    ErasureCommand command;
    try {
      command = planRepair(firstSequence);
    } catch (MissingSegmentException _) {
      scheduleRepair(RETRY_DELAY_NANOS, firstSequence);
      return;
    }
    long nextSequence = command.getRepair().getNextSequence();
    boolean hasChanges =
        !command.equals(
            ErasureCommand.newBuilder()
                .setRepair(RepairStep.newBuilder().setNextSequence(nextSequence))
                .build());
    if (hasChanges
        || nextSequence == current.getRepairEnd()
        || nextSequence - current.getRepairSequence() >= MAX_UNCOMMITTED_REPAIR_COUNT) {
      proposeRepair(command);
    } else {
      scheduleRepair(
          nextSequence == firstSequence ? periodNanos : REPAIR_DELAY_NANOS, nextSequence);
    }
  }

  private ErasureCommand planRepair(long firstSequence) {
    return new RepairPlanner(state.getStorage(), erasure.getTable())
        .planStep(
            firstSequence,
            Stream.concat(
                state.getOpenOperations().stream().map(OpenOperation::getIntent),
                state.getDeferredOperations().getOperations().stream()),
            readClockMs() - settings.getTokenLifetime().toMillis());
  }

  private void proposeRepair(ErasureCommand command) {
    proposer.proposeCommand(
        ShardCommand.newBuilder().setErasure(command), _ -> scheduleRepair(REPAIR_DELAY_NANOS, 0));
  }

  private void scheduleRepair(long delayNanos, long scannedSequence) {
    repairTimer = scheduler.schedule(delayNanos, () -> continueRepair(scannedSequence));
  }

  private void runPass() {
    if (!ClusterFormat.hasFormat4(leadership.getClusterView()) || isSuspended()) {
      schedulePass(Math.min(periodNanos, MAX_FIRST_DELAY_NANOS));
      return;
    }
    ErasureCommand command;
    try {
      command = planCommand();
    } catch (MissingSegmentException _) {
      schedulePass(RETRY_DELAY_NANOS);
      return;
    }
    if (command.getIsFlush() || hasWork(command)) {
      proposer.proposeCommand(
          ShardCommand.newBuilder().setErasure(command),
          _ -> schedulePass(hasWork(command) ? CONTINUATION_DELAY_NANOS : periodNanos));
    } else {
      schedulePass(periodNanos);
    }
  }

  private ErasureCommand planCommand() {
    long nowMs = readClockMs();
    ErasureState current = erasure.getTable().getState();
    CreationTimeSearch search = new CreationTimeSearch(state);
    ErasureCommand.Builder command =
        ErasureCommand.newBuilder()
            .setCardHorizon(
                search.findFirstSequence(
                    current.getCardHorizon(), nowMs - settings.getCardLifetime().toMillis()))
            .setIsFlush(
                erasure.needsFlush()
                    && nowMs - current.getFlushTimeMs() >= settings.getPassInterval().toMillis());
    if (current.getTokenEnd() > current.getTokenHorizon()) {
      long sequence =
          search.findFirstSequence(
              current.getTokenHorizon(), nowMs - settings.getTokenLifetime().toMillis());
      command.setTokenHorizon(Math.min(sequence, current.getTokenEnd()));
    }
    planRevisionTask(command);
    return command.build();
  }

  private void planRevisionTask(ErasureCommand.Builder command) {
    long sequence = erasure.getOwners().findRevisionTask();
    if (sequence == 0) {
      return;
    }
    if (state.findOperation(References.createReference(state.getShard(), sequence))
            instanceof Operation revision
        && state.findOperation(Revisions.getRootReference(revision)) instanceof Operation root) {
      state.getLifecycle().getRevisions().listRevisions(root).stream()
          .map(predecessor -> References.getSequence(predecessor.getReference()))
          .filter(predecessorSequence -> predecessorSequence < sequence)
          .forEach(command::addRedactedSequences);
    }
    command.addFinishedRevisionSequences(sequence);
  }

  private boolean hasWork(ErasureCommand command) {
    ErasureState current = erasure.getTable().getState();
    return command.getCardHorizon() > current.getCardHorizon()
        || command.getTokenHorizon() > current.getTokenHorizon()
        || command.getFinishedRevisionSequencesCount() > 0
        || erasure.hasUnfinishedWork();
  }

  private void schedulePass(long delayNanos) {
    timer = scheduler.schedule(delayNanos, this::runPass);
  }
}
