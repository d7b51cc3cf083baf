package dev.lantern.payments.shard;

import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.common.runtime.WallClock;
import dev.lantern.payments.erasure.ShardErasure;
import dev.lantern.payments.proto.ErasureCommand;
import dev.lantern.payments.proto.ErasureState;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.MissingSegmentException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Proposes one term's scheduled erasures: the cards of old payments, and expired tokens. */
final class ErasureScheduler {
  private static final Duration MAX_PERIOD = Duration.ofHours(1);
  private static final long MAX_FIRST_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long CONTINUATION_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final Scheduler scheduler;
  private final ErasureSettings settings;
  private final AppliedState state;
  private final ShardErasure erasure;
  private final Leadership leadership;
  private final Proposer proposer;
  private final long periodNanos;
  private Cancellable timer;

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
  }

  void stop() {
    timer.cancel();
  }

  private void runPass() {
    ClusterView view = leadership.getClusterView();
    // A recovery can find reversals of old payments, and erasure trusts no single clock.
    if (!ClusterFormat.hasFormat4(view)
        || view.getRecoveryHold()
        || leadership.isAtCapacity()
        || !scheduler.getWallClock().hasReference()) {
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
    WallClock clock = scheduler.getWallClock();
    long nowMs = Math.min(clock.getMillis(), clock.getSystemMillis());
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
    return command.build();
  }

  private boolean hasWork(ErasureCommand command) {
    ErasureState current = erasure.getTable().getState();
    return command.getCardHorizon() > current.getCardHorizon()
        || command.getTokenHorizon() > current.getTokenHorizon()
        || erasure.hasUnfinishedWork();
  }

  private void schedulePass(long delayNanos) {
    timer = scheduler.schedule(delayNanos, this::runPass);
  }
}
