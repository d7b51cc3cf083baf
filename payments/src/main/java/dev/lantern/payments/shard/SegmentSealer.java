package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Cancellable;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.SealedSegment;
import dev.lantern.replication.shard.Leadership;
import java.util.concurrent.TimeUnit;

/** Proposes one term's seals, one at a time. That also migrates the records of older releases. */
final class SegmentSealer {
  /**
   * Most operations are final this long after their intent. It also limits a migration to one
   * segment, or about 2 MB, a second.
   */
  private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Scheduler scheduler;
  private final AppliedState state;
  private final Leadership leadership;
  private final Proposer proposer;
  private Cancellable timer;

  /** The next sequence number as of one period ago. */
  private long limitSequence;

  private boolean isSealing;
  private boolean isStopped;

  SegmentSealer(Scheduler scheduler, AppliedState state, Leadership leadership, Proposer proposer) {
    this.scheduler = scheduler;
    this.state = state;
    this.leadership = leadership;
    this.proposer = proposer;
    this.timer = scheduler.schedule(PERIOD_NANOS, this::planSegmentIfDue);
  }

  void stop() {
    isStopped = true;
    timer.cancel();
  }

  private void planSegmentIfDue() {
    timer = scheduler.schedule(PERIOD_NANOS, this::planSegmentIfDue);
    if (!isSealing
        && ClusterFormat.hasFormat4(leadership.getClusterView())
        && !leadership.isAtCapacity()) {
      isSealing =
          state
              .getStorage()
              .planSegment(
                  limitSequence,
                  state.getErasure().getTable().getState().getFlushSequence(),
                  this::proposeSeal);
    }
    limitSequence = state.getNextSequence();
  }

  private void proposeSeal(SealedSegment segment) {
    if (!isStopped) {
      proposer.proposeCommand(
          ShardCommand.newBuilder().setSealedSegment(segment), _ -> isSealing = false);
    }
  }
}
