package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.RangeResponse;
import dev.lantern.replication.proto.StoreProgress;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Passes a store replica's events to the parts that fetch segments, and make and use deltas. */
final class StoreHistoryTransfers implements HistoryTransfers {
  /**
   * After a stale site's takeover, the held payments need the CPU for about 3 s. The import runs
   * before that, while the witnesses decide, and afterwards (journal/tail-independent-takeover.md).
   */
  private static final int DRAIN_TICKS = 70;

  private final ShardContext context;
  private final Applier applier;
  private final DeltaPublisher publisher;
  private final TailSkipper skipper;
  private final List<String> logReplicas;
  private final SegmentExchange exchange;
  private @Nullable SegmentFetcher segmentFetcher;
  private @Nullable BacklogFetcher backlogFetcher;
  private @Nullable Leader publishingLeader;
  private ClusterView lastView = ClusterView.getDefaultInstance();
  private int remainingDrainTicks;

  StoreHistoryTransfers(ShardContext context, Applier applier, Fetcher fetcher) {
    this.context = context;
    this.applier = applier;
    this.logReplicas =
        context.loop().topology().getNodes(Role.LOG_REPLICA).stream()
            .map(Topology.Node::name)
            .toList();
    this.exchange = new SegmentExchange(context, applier);
    this.publisher = new DeltaPublisher(context);
    this.skipper = new TailSkipper(context, applier, fetcher);
  }

  @Override
  public void handleMessage(String senderNode, HistoryMessage message) {
    switch (message.getBodyCase()) {
      case SEGMENT_REQUEST -> {
        HistoryTransfers.answerSegmentRequest(
            context, senderNode, message.getSegmentRequest(), this::findFileSize);
        exchange.handleRequest(senderNode, message.getSegmentRequest());
      }
      case SEGMENT_RESPONSE -> {
        exchange.handleResponse(senderNode, message.getSegmentResponse());
        skipper.recordResponse(senderNode);
        findSegmentFetcher()
            .ifPresent(it -> it.handleSegmentList(senderNode, message.getSegmentResponse()));
      }
      case RANGE_REQUEST -> {
        RangeRequest range = message.getRangeRequest();
        FileDownload.serveRange(
            context, senderNode, range, findFileSize(range.getFileName()), this::readRange);
      }
      case RANGE_RESPONSE -> {
        handleRemoteRange(senderNode, message.getRangeResponse());
        skipper.handleRange(senderNode, message.getRangeResponse());
        findBacklogFetcher()
            .ifPresent(it -> it.handleRange(senderNode, message.getRangeResponse()));
        findSegmentFetcher()
            .ifPresent(it -> it.handleRange(senderNode, message.getRangeResponse()));
      }
      case KEY_ANSWER ->
          findBacklogFetcher().ifPresent(it -> it.handleAnswer(message.getKeyAnswer()));
      case PROGRESS_REQUEST -> sendProgress(senderNode);
      case OFFER, RETAINED_SEGMENTS, KEY_QUERY, PROGRESS_RESPONSE, BODY_NOT_SET -> {}
    }
  }

  @Override
  public void updateRole(ClusterView view, ShardRole role) {
    lastView = view;
    publishingLeader =
        role instanceof Leader leader && ClusterFormat.hasFormat4(view) ? leader : null;
    skipper.setAllowed(
        !(role instanceof Leader)
            && view.getShardsCount() > 0
            && !view.getShards(context.shard()).getAdoptSurvivors());
  }

  @Override
  public void handleTick() {
    Leader leader = publishingLeader;
    boolean shouldPublish =
        leader != null
            && leader.isServing()
            && leader.hasTail()
            && context.canRetainForCatchUp()
            && isSiteInSync();
    applier.findHistory().ifPresent(history -> publisher.handleTick(history, shouldPublish));
    skipper.handleTick();
    applier.findHistory().ifPresent(this::continueRemoteReads);
    exchange.handleTick(lastView);
    boolean isInSync = isSiteInSync();
    remainingDrainTicks = isInSync ? Math.max(0, remainingDrainTicks - 1) : DRAIN_TICKS;
    boolean isDraining = isInSync && remainingDrainTicks > 0 && isSiteActive();
    boolean defersImport = isInSync ? isDraining : !skipper.hasSkippedPromptly();
    findBacklogFetcher().ifPresent(fetcher -> fetcher.handleTick(defersImport));
    // The index files are smaller than the segments, and spare each new payment a round trip.
    findSegmentFetcher()
        .ifPresent(
            fetcher -> fetcher.handleTick(isInSync && !isDraining && backlogFetcher == null));
  }

  @Override
  public boolean hasDeltaAhead() {
    return skipper.hasDeltaAhead();
  }

  @Override
  public void close() {
    skipper.setAllowed(false);
    closeBacklogFetcher();
    closeSegmentFetcher();
  }

  /** Returns the fetcher of the loaded state. */
  private Optional<SegmentFetcher> findSegmentFetcher() {
    Optional<History> history = applier.findHistory();
    if (segmentFetcher != null && history.filter(segmentFetcher::isFor).isEmpty()) {
      closeSegmentFetcher();
    }
    if (segmentFetcher == null && history.isPresent()) {
      segmentFetcher = new SegmentFetcher(context, applier, history.get());
    }
    return Optional.ofNullable(segmentFetcher);
  }

  /** Until then, a takeover may need all that the log replicas' disks can deliver. */
  private boolean isSiteInSync() {
    Location site = context.getLocation(context.getSelf().getNode());
    return lastView.getShardsList().stream()
        .allMatch(shard ->
            shard.getInSyncList().stream()
                .anyMatch(member -> context.getLocation(member.getNode()) == site));
  }

  private boolean isSiteActive() {
    return context
        .getLocation(context.getSelf().getNode())
        .getLabel()
        .equals(lastView.getActiveSite());
  }

  /** Returns the fetcher of the loaded state, if that lacks an index file. */
  private Optional<BacklogFetcher> findBacklogFetcher() {
    Optional<Backlog> backlog = applier.findBacklog();
    if (backlogFetcher != null && backlog.filter(backlogFetcher::isFor).isEmpty()) {
      closeBacklogFetcher();
    }
    if (backlogFetcher == null && backlog.isPresent()) {
      backlogFetcher = new BacklogFetcher(context, applier, backlog.get());
    }
    return Optional.ofNullable(backlogFetcher);
  }

  private void continueRemoteReads(History history) {
    RemoteRanges ranges = history.getRemoteRanges();
    ranges.connect(
        logReplicas.size(),
        context.shard(),
        (index, range) ->
            context.sendHistoryMessage(
                logReplicas.get(index), HistoryMessage.newBuilder().setRangeRequest(range)));
    ranges.handleTick(history.hasMissingSegments());
    applier.prefetchHistory();
  }

  private void handleRemoteRange(String senderNode, RangeResponse response) {
    if (applier.findHistory().orElse(null) instanceof History history
        && history.getRemoteRanges().handleResponse(logReplicas.indexOf(senderNode), response)) {
      applier.resumeAfterSegment();
    }
  }

  private void sendProgress(String requesterNode) {
    if (!applier.isSuspended()) {
      StoreProgress.Builder progress =
          StoreProgress.newBuilder()
              .setCheckpointIndex(applier.getStateMachine().getCheckpointPosition().getIndex())
              .setHasBacklog(applier.findBacklog().isPresent())
              .setHasAllHistory(
                  isListedReplica() && applier.hasAllHistory() && !hasUnreachableSegments());
      context.sendHistoryMessage(
          requesterNode, HistoryMessage.newBuilder().setProgressResponse(progress));
    }
  }

  /** A store that is about to delete its replica must not justify another store's deletion. */
  private boolean isListedReplica() {
    return lastView.getShardsCount() > 0
        && lastView
            .getShards(context.shard())
            .getReplicasList()
            .contains(context.getSelf().getNode());
  }

  private boolean hasUnreachableSegments() {
    return applier
        .findHistory()
        .filter(history -> history.getSegmentCopies().countSegments().getUnreachableCount() > 0)
        .isPresent();
  }

  private void closeBacklogFetcher() {
    if (backlogFetcher != null) {
      backlogFetcher.close();
      backlogFetcher = null;
    }
  }

  private void closeSegmentFetcher() {
    if (segmentFetcher != null) {
      segmentFetcher.close();
      segmentFetcher = null;
    }
  }

  private OptionalLong findFileSize(String name) {
    return publisher
        .findFile(name)
        .map(file -> OptionalLong.of(file.size()))
        .or(() -> applier.findHistory().map(history -> history.findFileSize(name)))
        .orElse(OptionalLong.empty());
  }

  private void readRange(RangeRequest range, Consumer<ByteString> onRead) {
    int offset = (int) range.getOffset();
    publisher
        .findFile(range.getFileName())
        .ifPresentOrElse(
            file -> onRead.accept(file.substring(offset, offset + range.getByteCount())),
            () -> applier.findHistory().orElseThrow().readRange(range, onRead));
  }
}
