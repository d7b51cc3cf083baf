package dev.lantern.replication.shard;

import dev.lantern.replication.proto.ShardConfiguration;

/** What a leader tells the witnesses, so that they can tell a stuck leader from a slow one. */
final class LeaderProgress {
  /** As long as the stall for which the witnesses replace a leader. */
  private static final int LOG_REPLICA_TIMEOUT_TICKS = 26;

  private final ShardContext context;
  private int stallTicks;
  private int logReplicaSilentTicks = LOG_REPLICA_TIMEOUT_TICKS;
  private long lastProgress;
  private long lastConfirmedRound;

  LeaderProgress(ShardContext context, ShardConfiguration configuration) {
    this.context = context;
    if (Election.needsLogReplicaSeal(context, configuration)) {
      // Its first append takes as long as the seal did, and a new term would repeat both.
      logReplicaSilentTicks -= Election.LOG_REPLICA_TIMEOUT_TICKS;
    }
  }

  int getStallTicks() {
    return stallTicks;
  }

  /** Returns whether a log replica responds, so that a stall is not caused by a cut link. */
  boolean reachesLogReplica() {
    return logReplicaSilentTicks < LOG_REPLICA_TIMEOUT_TICKS;
  }

  void recordResponse(String node) {
    if (context.isLogReplica(node)) {
      logReplicaSilentTicks = 0;
    }
  }

  /** A serving leader must confirm rounds, and apply entries if it has any. */
  void recordServingTick(long confirmedRound) {
    long appliedIndex = context.replicatedLog().getAppliedIndex();
    recordTick(
        confirmedRound > lastConfirmedRound
            && (appliedIndex > lastProgress || appliedIndex == context.log().getLastIndex()),
        appliedIndex);
    lastConfirmedRound = confirmedRound;
  }

  /** A leader that does not serve yet must read or apply its log, or advance a follower. */
  void recordStartingTick(long followerProgress) {
    long progress =
        followerProgress
            + context.replicatedLog().getAppliedIndex()
            + context.log().getReadProgress();
    recordTick(progress != lastProgress, progress);
  }

  private void recordTick(boolean hasProgressed, long progress) {
    stallTicks = hasProgressed ? 0 : stallTicks + 1;
    lastProgress = progress;
    logReplicaSilentTicks = Math.min(logReplicaSilentTicks + 1, LOG_REPLICA_TIMEOUT_TICKS);
  }
}
