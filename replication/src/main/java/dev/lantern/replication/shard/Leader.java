package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.RequestHandler;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.AppendResult;
import dev.lantern.replication.proto.AwaitArchive;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of leadership, from the adopted log on: the last steps of R5, commits (R1) and read
 * confirmations (R7).
 */
final class Leader implements ShardRole, Leadership {
  private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
  private static final long MAX_UNCOMMITTED_BYTES = 16L << 20;
  private static final int MAX_ENTRY_BYTES = 256 << 10;

  /** Reached only if the standby and the witnesses are both unreachable, or under a flood. */
  private static final int MAX_PENDING_GRANT_COUNT = 1 << 16;

  private record PendingRead(long round, Runnable onConfirmed) {}

  private record PendingGrant(long index, Runnable onCopied) {}

  private final ShardContext context;
  private final Applier applier;
  private final Runnable onResigned;
  private final long term;
  private final long epoch;
  private final long termStartIndex;
  private final FollowerGroup followers;
  private final RoundTimer roundTimer;
  private final LeaderProgress progress;
  private final Deque<PendingRead> pendingReads = new ArrayDeque<>();
  private final Deque<PendingGrant> pendingGrants = new ArrayDeque<>();
  private final List<Cancellable> handlerRegistrations = new ArrayList<>();
  private final List<ByteString> openCommands = new ArrayList<>();
  private final ArchiveWaiters archiveWaiters = new ArchiveWaiters();
  private final Runnable evaluationTask = this::evaluateAcknowledgements;

  /** Clients learn of this leader from the view that it needs for its own first commit. */
  private Cancellable requestDeferral = () -> {};

  private ClusterView view;
  private int openBytes;
  private boolean isServing;
  private boolean isStopped;
  private boolean isEvaluationScheduled;
  private long grantableIndex;
  private long confirmedRound;
  private int ticksSinceRound;

  /** {@code conservativeBase} is a base that is safe whatever the other site holds (R4). */
  Leader(
      ShardContext context,
      Applier applier,
      ClusterView view,
      LogPosition conservativeBase,
      Runnable onResigned) {
    this.onResigned = onResigned;
    this.context = context;
    this.applier = applier;
    this.view = view;
    this.term = view.getShards(context.shard()).getTerm();
    this.epoch = view.getShards(context.shard()).getEpoch();
    this.termStartIndex = context.log().getLastIndex() + 1;
    InSyncSet inSyncSet = new InSyncSet(context, view, conservativeBase);
    this.followers =
        new FollowerGroup(
            context, applier, inSyncSet, new SlowFollowers(context, view), termStartIndex);
    this.progress = new LeaderProgress(context, view.getShards(context.shard()));
    this.roundTimer =
        new RoundTimer(
            context.loop().scheduler(),
            followers::getRemoteRoundTripNanos,
            this::flushRemotely,
            this::flushLocally);
  }

  /** Replicates the term's first entry, which commits the adopted log once the set is installed. */
  void start() {
    requestDeferral = context.loop().rpc().deferRequests(context.shard());
    applier.setAppliedListener(this::startServingIfApplied);
    appendOpenCommands();
    syncOwnLog();
    followers.reviewMembership();
  }

  void stop() {
    isStopped = true;
    applier.setAppliedListener(() -> {});
    followers.close();
    pendingReads.clear();
    pendingGrants.clear();
    handlerRegistrations.forEach(Cancellable::cancel);
    requestDeferral.cancel();
    if (isServing) {
      LOG.info("Stopped leading: shard={} term={}", context.shard(), term);
      applier.getStateMachine().stopLeading();
    }
  }

  @Override
  public void resignTerm() {
    if (!isStopped) {
      onResigned.run();
    }
  }

  boolean isServing() {
    return isServing;
  }

  /** Returns whether the log replicas stand in for an absent site (R4). */
  boolean hasTail() {
    return followers.hasTail();
  }

  LeaderProgress getProgress() {
    return progress;
  }

  ArchiveWaiters getArchiveWaiters() {
    return archiveWaiters;
  }

  /** Returns the index after which the log is still needed by the base or by a follower. */
  long getRetainedIndex() {
    LogPosition base = followers.getBase();
    long index = base == null ? Long.MAX_VALUE : base.getIndex();
    if (context.canRetainForCatchUp()) {
      for (FollowerStream stream : followers.getStreams()) {
        index = Math.min(index, stream.getRetainedIndex());
      }
    }
    return index;
  }

  void updateView(ClusterView newView) {
    view = newView;
    followers.updateView(newView);
    followers.reviewMembership();
    advanceCommit();
  }

  @Override
  public void handleTick() {
    roundTimer.handleTick();
    followers.handleTick();
    followers.reviewMembership();
    if (++ticksSinceRound >= ReplicationSettings.HEARTBEAT_TICKS || isSharedHeartbeatTick()) {
      ticksSinceRound = 0;
      followers.startHeartbeatRound();
    }
    advanceCommit();
    confirmReads();
    if (isServing) {
      progress.recordServingTick(confirmedRound);
    } else {
      // It may have to fetch segments before it can apply its log.
      long fetchProgress =
          applier.isWaitingForSegment() ? context.loop().snapshotActivity().getProgressCount() : 0;
      progress.recordStartingTick(
          fetchProgress
              + followers.getStreams().stream().mapToLong(FollowerStream::getProgress).sum());
    }
  }

  void handleAppendResult(Member sender, AppendResult result) {
    FollowerStream stream = followers.findStream(sender.getNode());
    if (stream != null) {
      if (followers.needsLogReplicas()) {
        progress.recordResponse(sender.getNode());
      }
      // A log replica can have trimmed to a later base than any that this candidate has sealed.
      context.replicatedLog().recordBase(result.getRejection().getBase());
      stream.handleAppendResult(sender, result);
      handleAcknowledgement();
    }
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public ClusterView getClusterView() {
    return view;
  }

  @Override
  public void proposeCommand(ByteString command) {
    if (isStopped) {
      return;
    }
    openCommands.add(command);
    openBytes += command.size();
    if (openBytes >= MAX_ENTRY_BYTES) {
      appendOpenCommands();
    }
    roundTimer.requestRound();
  }

  @Override
  public boolean isAtCapacity() {
    ShardLog log = context.log();
    return log.getCacheBytes() > MAX_UNCOMMITTED_BYTES
        || pendingGrants.size() > MAX_PENDING_GRANT_COUNT
        || (followers.retainsJournal() && log.getByteCount() > context.getTailQuotaBytes());
  }

  @Override
  public void awaitStandbyCopy(Runnable onCopied) {
    if (isStopped) {
      return;
    }
    if (applier.getAppliedIndex() <= grantableIndex) {
      onCopied.run();
    } else {
      pendingGrants.add(new PendingGrant(applier.getAppliedIndex(), onCopied));
    }
  }

  @Override
  public void confirmLeadership(Runnable onConfirmed) {
    if (!isStopped) {
      pendingReads.add(new PendingRead(followers.getRound() + 1, onConfirmed));
      roundTimer.requestRound();
    }
  }

  @Override
  public <M extends Message> void registerHandler(M prototype, RequestHandler<M> handler) {
    if (!isStopped) {
      handlerRegistrations.add(
          context.loop().rpc().registerHandler(context.shard(), prototype, handler));
    }
  }

  /** The leaders of a loop use the same ticks, so that their heartbeats share a socket write. */
  private boolean isSharedHeartbeatTick() {
    long nowMillis = TimeUnit.NANOSECONDS.toMillis(context.loop().scheduler().getMonotonicNanos());
    return Math.floorDiv(nowMillis, ReplicationSettings.TICK_MILLIS)
            % ReplicationSettings.HEARTBEAT_TICKS
        == 0;
  }

  private void flushRemotely() {
    if (isStopped) {
      return;
    }
    if (!openCommands.isEmpty()) {
      appendOpenCommands();
    }
    followers.startRoundRemotely();
  }

  private void flushLocally() {
    if (!isStopped) {
      followers.continueRoundLocally();
      syncOwnLog();
    }
  }

  private void appendOpenCommands() {
    Entry.Builder entry = Entry.newBuilder().setTerm(term).setEpoch(epoch);
    context.log().appendEntry(entry.addAllCommands(openCommands).build());
    openCommands.clear();
    openBytes = 0;
  }

  private void syncOwnLog() {
    long lastIndex = context.log().getLastIndex();
    context
        .log()
        .sync(() -> {
          followers.recordOwnDurableIndex(lastIndex);
          handleAcknowledgement();
        });
  }

  /** The acknowledgements of one poll share an evaluation of the quorums. */
  private void handleAcknowledgement() {
    if (!isEvaluationScheduled) {
      isEvaluationScheduled = true;
      context.loop().scheduler().execute(evaluationTask);
    }
  }

  private void evaluateAcknowledgements() {
    isEvaluationScheduled = false;
    if (isStopped) {
      return;
    }
    if (followers.isAwaitingAcknowledgements()) {
      followers.reviewMembership();
    }
    advanceCommit();
  }

  private void advanceCommit() {
    long commitIndex =
        Math.max(context.replicatedLog().getCommitIndex(), followers.computeCommitIndex());
    grantableIndex = followers.advanceGrantableIndex(commitIndex);
    while (!pendingGrants.isEmpty() && pendingGrants.getFirst().index() <= grantableIndex) {
      pendingGrants.removeFirst().onCopied().run();
    }
    context.replicatedLog().advanceCommitIndex(commitIndex);
    if (!pendingReads.isEmpty()) {
      confirmReads();
    }
  }

  private void confirmReads() {
    confirmedRound = Math.max(confirmedRound, followers.computeConfirmedRound());
    while (!pendingReads.isEmpty() && pendingReads.getFirst().round() <= confirmedRound) {
      pendingReads.removeFirst().onConfirmed().run();
    }
  }

  private void startServingIfApplied() {
    if (!isServing && applier.getAppliedIndex() >= termStartIndex) {
      isServing = true;
      LOG.info("Started leading: shard={} term={} epoch={}", context.shard(), term, epoch);
      applier.getStateMachine().startLeading(this);
      registerHandler(
          AwaitArchive.getDefaultInstance(),
          (_, responder) ->
              archiveWaiters.addWaiter(context.replicatedLog().getCommitIndex(), responder));
      requestDeferral.cancel();
    }
  }
}
