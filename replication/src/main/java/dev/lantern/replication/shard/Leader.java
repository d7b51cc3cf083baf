package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.rpc.RequestHandler;
import dev.lantern.common.runtime.Cancellable;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.AppendResult;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Entry;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.SnapshotResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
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

  private record PendingRead(long round, Runnable onConfirmed) {}

  private final ShardContext context;
  private final Applier applier;
  private final long term;
  private final long epoch;
  private final long termStartIndex;
  private final FollowerGroup followers;
  private final RoundTimer roundTimer;
  private final LeaderProgress progress;
  private final Deque<PendingRead> pendingReads = new ArrayDeque<>();
  private final List<Cancellable> handlerRegistrations = new ArrayList<>();
  private final List<ByteString> openCommands = new ArrayList<>();

  /** Clients learn of this leader from the view that it needs for its own first commit. */
  private Cancellable requestDeferral = () -> {};

  private ClusterView view;
  private int openBytes;
  private boolean isServing;
  private boolean isStopped;
  private long ownDurableIndex;
  private long confirmedRound;
  private int ticksSinceRound;

  /** {@code conservativeBase} is a base that is safe whatever the other site holds (R4). */
  Leader(ShardContext context, Applier applier, ClusterView view, LogPosition conservativeBase) {
    this.context = context;
    this.applier = applier;
    this.view = view;
    this.term = view.getShards(context.shard()).getTerm();
    this.epoch = view.getShards(context.shard()).getEpoch();
    this.termStartIndex = context.log().getLastIndex() + 1;
    InSyncSet inSyncSet = new InSyncSet(context, view, conservativeBase);
    this.followers =
        new FollowerGroup(context, inSyncSet, applier.getStateMachine(), termStartIndex);
    this.progress = new LeaderProgress(context);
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
    followers.reviewMembership(ownDurableIndex);
  }

  void stop() {
    isStopped = true;
    applier.setAppliedListener(() -> {});
    followers.close();
    pendingReads.clear();
    handlerRegistrations.forEach(Cancellable::cancel);
    requestDeferral.cancel();
    if (isServing) {
      LOG.info("Stopped leading: shard={} term={}", context.shard(), term);
      applier.getStateMachine().stopLeading();
    }
  }

  boolean isServing() {
    return isServing;
  }

  LeaderProgress getProgress() {
    return progress;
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
    followers.reviewMembership(ownDurableIndex);
    advanceCommit();
  }

  @Override
  public void handleTick() {
    roundTimer.handleTick();
    followers.handleTick(ownDurableIndex);
    followers.reviewMembership(ownDurableIndex);
    if (++ticksSinceRound >= ReplicationSettings.HEARTBEAT_TICKS) {
      ticksSinceRound = 0;
      followers.startHeartbeatRound();
    }
    advanceCommit();
    if (isServing) {
      progress.recordServingTick(confirmedRound);
    } else {
      progress.recordStartingTick(
          followers.getStreams().stream().mapToLong(FollowerStream::getProgress).sum());
    }
  }

  void handleAppendResult(Member sender, AppendResult result) {
    FollowerStream stream = followers.findStream(sender.getNode());
    if (stream != null) {
      progress.recordResponse(sender.getNode());
      stream.handleAppendResult(sender, result, ClusterFormat.hasFormat2(view));
      handleAcknowledgement();
    }
  }

  void handleSnapshotResult(Member sender, SnapshotResult result) {
    FollowerStream stream = followers.findStream(sender.getNode());
    if (stream != null) {
      stream.handleSnapshotResult(result);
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
        || (followers.getBase() != null && log.getByteCount() > context.getTailQuotaBytes());
  }

  @Override
  public void awaitStandbyCopy(Runnable onCopied) {
    onCopied.run();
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
          ownDurableIndex = Math.max(ownDurableIndex, lastIndex);
          if (!isStopped) {
            handleAcknowledgement();
          }
        });
  }

  private void handleAcknowledgement() {
    if (followers.isAwaitingAcknowledgements()) {
      followers.reviewMembership(ownDurableIndex);
    }
    advanceCommit();
  }

  private void advanceCommit() {
    context
        .replicatedLog()
        .advanceCommitIndex(followers.getMinimum(ownDurableIndex, FollowerStream::getDurableIndex));
    confirmedRound =
        Math.max(
            confirmedRound,
            followers.getMinimum(followers.getRound(), FollowerStream::getAcknowledgedRound));
    while (!pendingReads.isEmpty() && pendingReads.getFirst().round() <= confirmedRound) {
      pendingReads.removeFirst().onConfirmed().run();
    }
  }

  private void startServingIfApplied() {
    if (!isServing && applier.getAppliedIndex() >= termStartIndex) {
      isServing = true;
      LOG.info("Started leading: shard={} term={} epoch={}", context.shard(), term, epoch);
      applier.getStateMachine().startLeading(this);
      requestDeferral.cancel();
    }
  }
}
