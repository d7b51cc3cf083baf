package dev.lantern.payments.shard;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.cluster.Recoveries;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.shard.Leadership;
import java.util.OptionalLong;

/** Proposes the gap of each recovery that the shard has not recorded, during one term (S5). */
final class GapRecorder {
  private final Scheduler scheduler;
  private final AppliedState state;
  private final Leadership leadership;
  private OptionalLong proposedRecoveryId = OptionalLong.empty();

  GapRecorder(Scheduler scheduler, AppliedState state, Leadership leadership) {
    this.scheduler = scheduler;
    this.state = state;
    this.leadership = leadership;
  }

  Leadership getLeadership() {
    return leadership;
  }

  /** Returns whether a gap was due, and is now proposed through {@code proposer}. */
  boolean proposeGapIfDue(Proposer proposer) {
    ClusterView view = leadership.getClusterView();
    if (!view.getRecoveryHold()
        && proposedRecoveryId.equals(OptionalLong.of(state.getRecoveryId()))) {
      proposedRecoveryId = OptionalLong.empty();
    }
    boolean isDue =
        !proposedRecoveryId.equals(OptionalLong.of(view.getRecoveryId()))
            && Recoveries.hasUnrecordedRecovery(view, state.getRecoveryId());
    if (isDue) {
      proposedRecoveryId = OptionalLong.of(view.getRecoveryId());
      // Acquirers may know references from entries that were lost. The count is random in case an
      // earlier skip was lost with them.
      proposer.proposeCommand(
          ShardCommand.newBuilder()
              .setSkippedSequenceCount(scheduler.getRandom().nextLong(1L << 31, 1L << 32))
              .setRecoveryId(view.getRecoveryId()),
          unused -> {});
    }
    return isDue;
  }
}
