package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.cluster.ClusterRecords;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.HistoryIndexes;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.LogSummary;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ReplicaRole;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One node's replica of one shard, and the changes of its {@link ShardRole}. */
final class ShardReplica {
  /** How long an appointed store may replace its state before another candidate gets a turn. */
  private static final int INSTALLATION_TIMEOUT_TICKS = 200;

  private final ShardContext context;
  private final ShardLog log;
  private final Fetcher fetcher;
  private final FetchServer fetchServer;
  private final TailCopier tailCopier;
  private final RetainedTailCopier retainedTailCopier;
  private final HistoryTransfers history;
  private final HistoryStatements statements;
  private final Set<String> sealingNodes = new HashSet<>();

  /** Both are null on a log replica. */
  private final @Nullable Applier applier;

  private final @Nullable SnapshotTransfers snapshots;

  private ClusterView view = ClusterView.getDefaultInstance();
  private ShardConfiguration configuration = ShardConfiguration.getDefaultInstance();
  private ShardRole role;

  /** A term in which this replica has stopped leading, and which it must not start again. */
  private long resignedTerm = -1;

  /** The highest indexes of any leader, since a new one knows nothing of a lost site (R8). */
  private @Nullable HistoryIndexes historyIndexes;

  /** For how long this store has been appointed without starting its election. */
  private int appointedTicks;

  ShardReplica(
      int shard,
      LoopContext loop,
      Journal journal,
      ShardLog log,
      @Nullable StateMachine stateMachine) {
    this.log = log;
    this.applier = stateMachine == null ? null : new Applier(log, stateMachine);
    this.context = new ShardContext(shard, loop, log, new ReplicatedLog(shard, log, applier));
    this.fetcher = new Fetcher(context);
    this.retainedTailCopier = new RetainedTailCopier(context, fetcher);
    this.snapshots =
        applier == null ? null : new SnapshotTransfers(context, applier, retainedTailCopier);
    this.history =
        applier == null
            ? new TailArchiver(context, journal)
            : new StoreHistoryTransfers(context, applier, fetcher);
    this.fetchServer = new FetchServer(context, history::findDelta);
    this.tailCopier = new TailCopier(context, fetcher);
    this.statements = new HistoryStatements(context);
    this.role = new Follower(context, applier);
    if (applier != null) {
      applier.setReloadListener(this::resignTerm);
    }
  }

  void updateView(ClusterView newView) {
    view = newView;
    configuration = newView.getShards(context.shard());
    configuration.getAdoptionsList().forEach(context.replicatedLog()::requireNoAbandonedEntries);
    promiseTerm(configuration.getTerm());
    if (snapshots != null) {
      snapshots.updateView(newView);
    }
    switch (role) {
      case Leader leader -> leader.updateView(newView);
      case Election election -> election.updateConfiguration(configuration);
      case Follower _ -> startElectionIfAppointed();
    }
    history.updateRole(view, role);
    if (configuration.getAdoptSurvivors()) {
      // The adopted log can end before them.
      historyIndexes = null;
    }
    discardLogIfUnneeded();
  }

  void handleMessage(ShardMessage message) {
    if (mayBeForeign(message)) {
      return;
    }
    promiseTerm(message.getTerm());
    String senderNode = message.getSender().getNode();
    switch (message.getBodyCase()) {
      case FETCH -> fetchServer.handleRequest(senderNode, message.getFetch());
      case FETCH_STATUS -> fetcher.handleStatus(message.getFetchStatus());
      case FETCH_RESULT -> fetcher.handleResult(senderNode, message.getFetchResult());
      case HISTORY -> {
        if (message.getHistory().hasProgressResponse()) {
          statements.recordProgress(senderNode, message.getHistory().getProgressResponse());
        }
        history.handleMessage(senderNode, message.getHistory());
      }
      case SNAPSHOT -> {
        if (snapshots != null) {
          snapshots.handleMessage(message);
        }
      }
      default -> {
        if (message.getTerm() == log.getPromisedTerm()) {
          handleCurrentTermMessage(senderNode, message);
        } else if (message.hasAppend() || message.hasSeal()) {
          // The empty message carries the promised term, which deposes the sender.
          context.sendMessage(senderNode, ShardMessage.newBuilder());
        }
      }
    }
  }

  void handleTick() {
    discardLogIfUnneeded();
    statements.handleTick(view, isReplaced() || isExcludedLogReplica());
    appointedTicks = isAppointed() && role instanceof Follower ? appointedTicks + 1 : 0;
    history.updateRole(view, role);
    if (applier != null && applier.hasDiverged()) {
      resignTerm();
    }
    history.handleTick();
    fetcher.handleTick();
    role.handleTick();
    if (role instanceof Follower follower) {
      copyTail(follower);
      startElectionIfAppointed();
    }
    if (snapshots != null) {
      snapshots.handleTick(configuration, isExcluded());
    }
    log.clearRebuiltStartThrough(context.replicatedLog().getKnownBase().getIndex());
    log.trimThrough(getTrimIndex());
  }

  ReplicaReport createReport() {
    ReplicaReport.Builder report = ReplicaReport.newBuilder();
    if (snapshots != null) {
      snapshots.createProgress().ifPresent(report::setRebuild);
    }
    if (applier != null) {
      applier
          .findHistory()
          .ifPresent(loaded -> report.setSegments(loaded.getSegmentCopies().countSegments()));
    }
    return report
        .setShard(context.shard())
        .setTerm(log.getPromisedTerm())
        .setRole(getReportedRole())
        .setStartIndex(log.getStart().getIndex())
        .setStartTerm(log.getStart().getTerm())
        .setLast(log.getLast())
        .setCommitIndex(context.replicatedLog().getCommitIndex())
        .setHoldsBase(context.holdsBase(configuration))
        .setStallMillis(getStallTicks() * ReplicationSettings.TICK_MILLIS)
        .setReachesLogReplica(
            (role instanceof Leader leader && leader.getProgress().reachesLogReplica())
                || (role instanceof Election election && election.isWaitingForLogReplica()))
        .setHasRebuiltStart(log.hasRebuiltStart())
        .setJournalBytes(log.getByteCount())
        .setNeedsSnapshot(applier != null && (applier.needsSnapshot() || applier.hasDiverged()))
        .setHasMissingSegments(applier != null && !applier.hasAllHistory())
        .build();
  }

  /** Returns whether this store no longer hosts the shard, and may erase it (R8). */
  boolean isObsolete() {
    return isReplaced() && isHeldAtBothSites();
  }

  ReplicatedLog getReplicatedLog() {
    return context.replicatedLog();
  }

  BackupSource getBackupSource() {
    return new BackupSource(
        context,
        applier,
        role instanceof Leader leader && leader.isServing() ? leader : null,
        configuration.getAdoptionsList());
  }

  void close(boolean deleteData) {
    abandonTerm();
    history.close();
    if (snapshots != null) {
      snapshots.close();
    }
    if (applier != null) {
      applier.suspend();
      applier.getStateMachine().close(deleteData);
    }
    if (deleteData) {
      discardLog();
    }
  }

  /**
   * Without a cluster id, a replica first waits for a view in which its shard has started. That
   * view halts a foreign journal, and gives a new cluster's id to an empty one before its first
   * entry.
   */
  private boolean mayBeForeign(ShardMessage message) {
    boolean hasShardStarted = configuration.hasLeader() || configuration.getInSyncCount() > 0;
    return log.getClusterId() == 0
        ? message.getClusterId() != 0 && !hasShardStarted
        : ClusterRecords.isForeign(log.getClusterId(), message.getClusterId());
  }

  private ReplicaRole getReportedRole() {
    return switch (role) {
      case Leader leader when leader.isServing() -> ReplicaRole.REPLICA_ROLE_LEADER;
      case Leader _ -> ReplicaRole.REPLICA_ROLE_CANDIDATE;
      case Election election when !election.hasFailed() -> ReplicaRole.REPLICA_ROLE_CANDIDATE;
      case Follower _ when isAboutToStartElection() -> ReplicaRole.REPLICA_ROLE_CANDIDATE;
      case Election _, Follower _ ->
          isAppointed()
              ? ReplicaRole.REPLICA_ROLE_FAILED_CANDIDATE
              : ReplicaRole.REPLICA_ROLE_FOLLOWER;
    };
  }

  /** An installation, such as that of a delta, only postpones the election. */
  private boolean isAboutToStartElection() {
    return isAppointed()
        && configuration.getTerm() != resignedTerm
        && applier != null
        && !applier.needsSnapshot()
        && !applier.hasDiverged()
        && appointedTicks < INSTALLATION_TIMEOUT_TICKS;
  }

  private int getStallTicks() {
    return switch (role) {
      case Leader leader -> leader.getProgress().getStallTicks();
      case Election election -> election.hasFailed() ? 0 : election.getStallTicks();
      case Follower _ -> 0;
    };
  }

  private void handleCurrentTermMessage(String senderNode, ShardMessage message) {
    if (message.hasAppend() && role instanceof Follower follower) {
      message
          .getAppend()
          .getAdoptionsList()
          .forEach(context.replicatedLog()::requireNoAbandonedEntries);
      if (message.getAppend().hasHistoryIndexes()) {
        recordHistoryIndexes(message.getAppend().getHistoryIndexes());
      }
      if (follower.handleAppend(senderNode, message.getAppend()) && snapshots != null) {
        snapshots.handleAcceptedRange(message.getAppend().getRange());
      }
    } else if (message.hasAppendResult() && role instanceof Leader leader) {
      leader.handleAppendResult(message.getSender(), message.getAppendResult());
    } else if (message.hasSeal()) {
      sealLog(senderNode);
    } else if (message.hasSealResult() && role instanceof Election election) {
      election.handleSealResult(message.getSender(), message.getSealResult());
    }
  }

  private void recordHistoryIndexes(HistoryIndexes indexes) {
    if (applier == null) {
      HistoryIndexes previous = Objects.requireNonNullElse(historyIndexes, indexes);
      historyIndexes =
          HistoryIndexes.newBuilder()
              .setSiteA(Math.max(previous.getSiteA(), indexes.getSiteA()))
              .setSiteB(Math.max(previous.getSiteB(), indexes.getSiteB()))
              .build();
    }
  }

  /** A candidate repeats its request on each tick, and one answer for each fsync is enough. */
  private void sealLog(String candidateNode) {
    if (sealingNodes.add(candidateNode)) {
      log.sync(() -> sendSealResult(candidateNode));
    }
  }

  private void sendSealResult(String candidateNode) {
    sealingNodes.remove(candidateNode);
    LogSummary.Builder summary = context.replicatedLog().getSummary().toBuilder();
    summary.setStartIndex(log.getStart().getIndex());
    context.sendMessage(candidateNode, ShardMessage.newBuilder().setSealResult(summary));
  }

  private void promiseTerm(long term) {
    if (term > log.getPromisedTerm()) {
      abandonTerm();
      log.raisePromise(term, 0);
      role = new Follower(context, applier);
    }
  }

  private void abandonTerm() {
    switch (role) {
      case Leader leader -> leader.stop();
      case Election election -> election.abandon();
      case Follower _ -> {}
    }
  }

  private void copyTail(Follower follower) {
    boolean canApply = applier != null && !applier.isSuspended();
    boolean needsSegments = snapshots != null && snapshots.isWaitingForSegments();
    if (canApply && needsSegments && configuration.hasRetainedTailEnd()) {
      retainedTailCopier.copyEntries(configuration.getRetainedTailEnd());
      return;
    }
    retainedTailCopier.reset();
    tailCopier.handleTick(
        configuration,
        follower.isBeforeLeaderStart()
            || (canApply && (follower.isLeaderSilent() || follower.isCopyingTail())),
        history.hasDeltaAhead(),
        needsSegments);
    if (needsSegments) {
      follower.resumeTailCopy();
    } else if (view.getShardsCount() > 0 && tailCopier.isExhausted(configuration)) {
      follower.abandonTailCopy();
    }
  }

  /** The witnesses see a failed candidate, and start another term. */
  private void resignTerm() {
    if (role instanceof Leader leader && leader.isServing()) {
      resignedTerm = leader.getTerm();
      leader.stop();
      role = new Follower(context, applier);
      history.updateRole(view, role);
    }
  }

  private boolean isAppointed() {
    return configuration.getLeader().equals(context.getSelf())
        && configuration.getTerm() == log.getPromisedTerm();
  }

  private void startElectionIfAppointed() {
    Applier storeApplier = applier;
    if (!isAppointed()
        || configuration.getTerm() == resignedTerm
        || storeApplier == null
        || storeApplier.isSuspended()
        || storeApplier.needsSnapshot()
        || storeApplier.hasDiverged()) {
      return;
    }
    fetcher.cancelRequest();
    Objects.requireNonNull(snapshots).stopReceiving();
    Election election =
        new Election(
            context,
            configuration,
            fetcher,
            base -> {
              Objects.requireNonNull(snapshots).discardImport();
              Leader leader = new Leader(context, storeApplier, view, base, this::resignTerm);
              role = leader;
              history.updateRole(view, role);
              leader.start();
            });
    role = election;
    election.start();
  }

  /**
   * R4: the view excludes this node, and is newer than any change that could still add it. During
   * an adoption of survivors, any node's log can be the one to adopt.
   */
  private boolean isExcluded() {
    String node = context.getSelf().getNode();
    return !configuration.getAdoptSurvivors()
        && configuration.getVersion() > log.getAcceptedVersion()
        && configuration.getInSyncList().stream().noneMatch(m -> m.getNode().equals(node));
  }

  /** While a site is absent, this store can be the only one there that holds the base. */
  private boolean isReplaced() {
    String node = context.getSelf().getNode();
    return applier != null
        && !applier.isSuspended()
        && isExcluded()
        && !configuration.hasBase()
        && !configuration.getReplicasList().contains(node)
        && !configuration.getLeader().getNode().equals(node);
  }

  private boolean isHeldAtBothSites() {
    // A log replica that has restarted outside the set has no commit index.
    long tailEndIndex = configuration.getRetainedTailEnd().getIndex();
    return statements.isHeldAtBothSites(
        view, Math.max(tailEndIndex, context.replicatedLog().getCommitIndex()));
  }

  private boolean isExcludedLogReplica() {
    return applier == null && log.getLastIndex() > 0 && isExcluded();
  }

  /** A log replica keeps a tail with which it can rejoin, and with that tail its deltas (R8). */
  private void discardLogIfUnneeded() {
    if (isExcludedLogReplica()
        && (!ClusterFormat.hasFormat5(view) || !canRejoinWithLog() || isHeldAtBothSites())) {
      discardLog();
    }
  }

  private boolean canRejoinWithLog() {
    if (role instanceof Follower follower && follower.getBase() instanceof LogPosition base) {
      return log.getStart().getIndex() <= base.getIndex();
    }
    return !configuration.hasBase() || log.containsPosition(configuration.getBase());
  }

  private void discardLog() {
    fetcher.cancelRequest();
    context.replicatedLog().resetTo(LogPosition.getDefaultInstance());
    role = new Follower(context, applier);
  }

  /**
   * Returns whether the log replicas stand in for this store's site. A tail that it copies must not
   * displace the entries before the base, which a neighbor that left the set earlier still needs.
   */
  private boolean isSiteAbsent() {
    Location site = context.getLocation(context.getSelf().getNode());
    return configuration.hasBase()
        && configuration.getInSyncList().stream()
            .noneMatch(member -> context.getLocation(member.getNode()) == site);
  }

  private long getTrimIndex() {
    if (configuration.getAdoptSurvivors()) {
      // Another survivor, or an absent site, may need any entry.
      return 0;
    }
    LogPosition leaderBase = role instanceof Follower follower ? follower.getBase() : null;
    if (applier == null) {
      long baseIndex = leaderBase == null ? 0 : leaderBase.getIndex();
      if (!(role instanceof Follower follower && follower.isBaseAdvancing())) {
        baseIndex = Math.min(baseIndex, configuration.getBase().getIndex());
      }
      if (historyIndexes instanceof HistoryIndexes indexes) {
        baseIndex = Math.min(baseIndex, Math.min(indexes.getSiteA(), indexes.getSiteB()));
      }
      return history.limitTrimIndex(Math.min(baseIndex, context.replicatedLog().getCommitIndex()));
    }
    if (view.getShardsCount() == 0 || applier.isSuspended() || isSiteAbsent()) {
      return 0;
    }
    long index = Objects.requireNonNull(snapshots).getRetainedIndex();
    if (configuration.hasBase()) {
      index = Math.min(index, configuration.getBase().getIndex());
    }
    if (configuration.hasInitialBase()) {
      // The standby may lack committed entries, also after this store has restarted.
      index = Math.min(index, context.replicatedLog().getKnownBase().getIndex());
    }
    if (leaderBase != null) {
      index = Math.min(index, leaderBase.getIndex());
    }
    return role instanceof Leader leader ? Math.min(index, leader.getRetainedIndex()) : index;
  }
}
