package dev.lantern.replication.shard;

import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Append;
import dev.lantern.replication.proto.AppendResult;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.ShardMessage;
import org.jspecify.annotations.Nullable;

/** Accepts the appends of one term, and acknowledges them once they are fsynced (R1). */
final class Follower implements ShardRole {
  private final ShardContext context;
  private final @Nullable Applier applier;
  private final long term;
  private final CatchUpPacer pacer;
  private long durableIndex;
  private long durableVersion;
  private long newestRound;
  private @Nullable LogPosition base;
  private boolean isBaseAdvancing;
  private long leaderStartIndex;
  private int silentTicks;
  private boolean isCopyingTail;
  private boolean hasTailCopyFailed;

  Follower(ShardContext context, @Nullable Applier applier) {
    this.context = context;
    this.applier = applier;
    this.term = context.log().getPromisedTerm();
    this.pacer = new CatchUpPacer(context);
  }

  /** Returns the base that the leader has installed or is about to propose. */
  @Nullable LogPosition getBase() {
    return base;
  }

  /** Returns whether the standby is in the leader's set, and has fsynced {@link #getBase}. */
  boolean isBaseAdvancing() {
    return isBaseAdvancing;
  }

  /** Returns whether this log replica lacks entries after the base that the leader lacks too. */
  boolean isBeforeLeaderStart() {
    return applier == null
        && base != null
        && context.log().containsPosition(base)
        && context.replicatedLog().getCommitIndex() < leaderStartIndex;
  }

  /**
   * Returns whether this store's log ends before the leader's starts, and the log replicas may have
   * the rest. They do after the leader has skipped a tail.
   */
  boolean isCopyingTail() {
    return isCopyingTail;
  }

  /** Makes the leader order a snapshot. */
  void abandonTailCopy() {
    hasTailCopyFailed |= isCopyingTail;
    isCopyingTail = false;
  }

  /** The log replicas' journal can produce the segments that a snapshot's source lacks. */
  void resumeTailCopy() {
    hasTailCopyFailed = false;
  }

  boolean isLeaderSilent() {
    return silentTicks >= ReplicationSettings.FAILURE_TIMEOUT_TICKS;
  }

  @Override
  public void handleTick() {
    silentTicks = Math.min(silentTicks + 1, ReplicationSettings.FAILURE_TIMEOUT_TICKS);
  }

  /** Returns whether the log accepted the append. */
  boolean handleAppend(String leaderNode, Append append) {
    silentTicks = 0;
    if (append.getRound() >= newestRound) {
      newestRound = append.getRound();
      base = append.hasBase() ? append.getBase() : null;
      isBaseAdvancing = append.getIsBaseAdvancing();
      leaderStartIndex = append.getStartIndex();
    }
    if (applier != null && applier.isSuspended()) {
      // The log accepts nothing during an installation, but the leader must keep its journal.
      sendResult(leaderNode, createResult(append));
      return false;
    }
    boolean needsSnapshot = applier != null && applier.needsSnapshot();
    isCopyingTail = !needsSnapshot && shouldCopyTail();
    EntryRange range = append.getRange();
    boolean isPaced = applier != null && pacer.shouldPace(append);
    if (needsSnapshot
        || !prepareLogReplica(append)
        || !context
            .replicatedLog()
            .acceptRange(isPaced ? range.toBuilder().clearCommitIndex().build() : range)) {
      if (applier != null && append.hasBase() && context.log().containsPosition(append.getBase())) {
        // The base is committed and retained, so the leader can stream from there.
        context.replicatedLog().advanceCommitIndex(append.getBase().getIndex());
      }
      if (isBeforeLeaderStart()) {
        // Otherwise each view would discard what the TailCopier has copied (R4).
        context.log().raisePromise(term, append.getVersion());
      }
      sendResult(
          leaderNode,
          createResult(append)
              .setRejection(context.replicatedLog().getSummary())
              .setNeedsSnapshot(needsSnapshot)
              .setIsCopyingTail(isCopyingTail));
      return false;
    }
    context.replicatedLog().recordBase(append.getBase());
    ShardLog log = context.log();
    log.raisePromise(term, append.getVersion());
    if (range.getEntriesCount() == 0 && (isPaced || !log.isDurable())) {
      // A heartbeat proves only that this replica still follows the term; it needs no fsync.
      sendResult(leaderNode, createResult(append));
    }
    long lastIndex = range.getPrevious().getIndex() + range.getEntriesCount();
    Runnable acknowledge =
        () -> {
          durableIndex = Math.max(durableIndex, lastIndex);
          durableVersion = Math.max(durableVersion, append.getVersion());
          sendResult(leaderNode, createResult(append));
        };
    if (isPaced) {
      pacer.addRange(range, acknowledge);
    } else {
      log.sync(acknowledge);
    }
    return true;
  }

  /** An empty store needs a snapshot in any case. */
  private boolean shouldCopyTail() {
    long lastIndex = context.log().getLastIndex();
    return applier != null && !hasTailCopyFailed && lastIndex > 0 && lastIndex < leaderStartIndex;
  }

  /** Makes a log replica start no later than the base (R4), or returns false if it does not. */
  private boolean prepareLogReplica(Append append) {
    if (applier != null) {
      return true;
    }
    if (!append.hasBase() || context.log().getStart().getIndex() > append.getBase().getIndex()) {
      return false;
    }
    LogPosition start = append.getBase();
    if (append.getIsBaseAdvancing()) {
      // The base overtakes a replica that is slower than the standby. Only a gap needs a reset.
      start = append.getRange().getPrevious();
      if (start.getIndex() > append.getBase().getIndex()
          || context.replicatedLog().includesPosition(start)) {
        return true;
      }
    }
    if (!context.log().containsPosition(start)) {
      // The standby has fsynced every committed entry that such a log can hold.
      context.replicatedLog().resetTo(start);
    }
    return true;
  }

  private AppendResult.Builder createResult(Append append) {
    return AppendResult.newBuilder()
        .setRound(append.getRound())
        .setStreamId(append.getStreamId())
        .setDurableIndex(durableIndex)
        .setDurableVersion(durableVersion)
        .setHasAllHistory(applier != null && applier.hasAllHistory())
        .setIsRebuilding(context.loop().snapshotActivity().isActive())
        .setRebuildProgressCount(context.loop().snapshotActivity().getProgressCount());
  }

  private void sendResult(String leaderNode, AppendResult.Builder result) {
    if (context.log().getPromisedTerm() == term) {
      context.sendMessage(leaderNode, ShardMessage.newBuilder().setAppendResult(result));
    }
  }
}
