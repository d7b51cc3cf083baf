package dev.lantern.replication.shard;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.journal.FileReadQueue;
import dev.lantern.replication.journal.Journal;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.DeltaList;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.RangeRequest;
import dev.lantern.replication.proto.SegmentList;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.SnapshotFile;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a leader's deltas, new segments and index files on a log replica, so that a stale site can
 * skip its tail.
 *
 * <p>A delta only saves time, and goes once the log no longer has its end. A segment can be the
 * only copy outside a lost site, and goes only when both sites have stored it (R2). A skip discards
 * the state from which the journal could produce the segments again. So the log replicas copy each
 * other's segments, and a store that skips first downloads those that an in-sync log replica has
 * not confirmed.
 */
final class TailArchiver implements HistoryTransfers {
  private static final Logger LOG = LoggerFactory.getLogger(TailArchiver.class);

  /** What a stale store holds in memory for all shards together. */
  private static final long TOTAL_DELTA_BYTES = 512 << 20;

  /** For the entries after each shard's last delta, in all shards together. */
  private static final long TOTAL_PINNED_BYTES = 64 << 20;

  private static final int DOWNLOAD_TIMEOUT_TICKS = 100;

  /** A file that has left the list stays readable this long, for the downloads in progress. */
  private static final int DELETION_DELAY_TICKS = 400;

  private static final int CLEANUP_TICKS = 40;
  private static final int CONFIRMATION_TICKS = 4;

  /** Ten minutes, in which the stores of a stale site can follow the first one's skip. */
  private static final int MAX_RETENTION_TICKS = 12_000;

  private static final int MAX_QUERIED_COUNT = 512;

  private interface DiskTask<T> {
    T run() throws IOException;
  }

  private record PendingRange(String requesterNode, String name, long offset, int byteCount) {}

  private record ServedFile(long byteCount, long deletionTick) {}

  private final ShardContext context;
  private final TailArchive archive;
  private final long maxDeltaBytes;
  private final PeerCopies peerCopies;
  private final IndexFilters filters;
  private final StoreProgressTracker storeProgress;
  private final Executor diskThread;
  private final FileReadQueue fileReads;
  private final Map<String, ServedFile> filesByName = new HashMap<>();
  private final Map<String, Set<Location>> sitesBySegment = new HashMap<>();
  private final Set<PendingRange> pendingRanges = new HashSet<>();
  private DeltaList list = DeltaList.getDefaultInstance();
  private ClusterView view = ClusterView.getDefaultInstance();
  private DeltaList offer = DeltaList.getDefaultInstance();
  private String offeringNode = "";
  private TransferWindow window;

  /** The rest of the last list that {@code peerNode}, another log replica, has sent. */
  private Queue<SnapshotFile> peerSegments = new ArrayDeque<>();

  private String peerNode = "";
  private TransferWindow peerWindow;
  private @Nullable FileDownload download;
  private boolean isWriting;
  private long tickCount;
  private long queryId;
  private int queryOffset;
  private int retentionTicks;

  TailArchiver(ShardContext context, Journal journal) {
    this.context = context;
    this.diskThread = journal.getEnvironment().background();
    this.fileReads = journal.getFileReads();
    this.maxDeltaBytes = TOTAL_DELTA_BYTES / context.loop().topology().getPaymentShardCount();
    this.archive = new TailArchive(journal.getEnvironment().disk(), context.shard(), maxDeltaBytes);
    this.peerCopies = new PeerCopies(context);
    this.filters =
        new IndexFilters(
            context,
            (name, onLoaded) ->
                submitTask(
                    () -> archive.buildFilter(name),
                    filter -> onLoaded.accept(filter.flatMap(it -> it))));
    this.storeProgress = new StoreProgressTracker(context);
    this.window = new TransferWindow(context.loop().scheduler().getMonotonicNanos());
    this.peerWindow = new TransferWindow(context.loop().scheduler().getMonotonicNanos());
    if (archive.hasFiles()) {
      updateList(archive::recoverList);
    }
  }

  @Override
  public void handleMessage(String senderNode, HistoryMessage message) {
    switch (message.getBodyCase()) {
      case OFFER -> {
        if (!senderNode.equals(offeringNode)) {
          offeringNode = senderNode;
          window = new TransferWindow(context.loop().scheduler().getMonotonicNanos());
        }
        offer = message.getOffer();
        downloadNextDelta();
      }
      case RETAINED_SEGMENTS -> {
        if (!senderNode.equals(peerNode)) {
          peerNode = senderNode;
          peerWindow = new TransferWindow(context.loop().scheduler().getMonotonicNanos());
        }
        peerSegments = new ArrayDeque<>(message.getRetainedSegments().getFilesList());
        HistoryTransfers.answerSegmentRequest(
            context, senderNode, message.getRetainedSegments(), this::findFileSize);
      }
      case SEGMENT_REQUEST ->
          HistoryTransfers.answerSegmentRequest(
              context, senderNode, message.getSegmentRequest(), this::findFileSize);
      case SEGMENT_RESPONSE -> recordCopies(senderNode, message.getSegmentResponse());
      case RANGE_REQUEST -> {
        RangeRequest range = message.getRangeRequest();
        FileDownload.serveRange(
            context,
            senderNode,
            range,
            findFileSize(range.getFileName()),
            (valid, onRead) -> readRange(senderNode, valid, onRead));
      }
      case RANGE_RESPONSE -> {
        if (download != null) {
          download.handleResponse(senderNode, message.getRangeResponse());
        }
      }
      case KEY_QUERY -> filters.answerQuery(senderNode, message.getKeyQuery());
      case PROGRESS_RESPONSE ->
          storeProgress.recordProgress(senderNode, message.getProgressResponse());
      case KEY_ANSWER, PROGRESS_REQUEST, BODY_NOT_SET -> {}
    }
  }

  @Override
  public void updateRole(ClusterView newView, ShardRole role) {
    if (newView.getShardsCount() > 0 && !newView.equals(view)) {
      peerCopies.updateConfiguration(newView.getShards(context.shard()));
    }
    view = newView;
  }

  @Override
  public void handleTick() {
    FileDownload current = download;
    if (current != null) {
      current.handleTick();
      if (current.getSilentTicks() >= DOWNLOAD_TIMEOUT_TICKS) {
        current.handleFailure("");
      }
    }
    downloadNextDelta();
    if (++tickCount % CLEANUP_TICKS == 0 && !isWriting && download == null) {
      removeObsoleteFiles();
    } else if (tickCount % CONFIRMATION_TICKS == 0) {
      requestConfirmations();
    }
    downloadNextPeerSegment();
  }

  @Override
  public Optional<Delta> findDelta(long index) {
    return list.getDeltasList().stream()
        .filter(delta -> delta.getEnd().getIndex() > index && isInLog(delta))
        .findFirst()
        .filter(_ -> view.getShardsCount() > 0)
        .flatMap(this::omitConfirmedFiles);
  }

  /** Called on each tick. Only the log replicas have what precedes a leader's skip. */
  @Override
  public long limitTrimIndex(long index) {
    if (list.getDeltasCount() == 0 || index <= list.getDeltas(0).getStart().getIndex()) {
      retentionTicks = 0;
      return index;
    }
    retentionTicks = Math.min(retentionTicks + 1, MAX_RETENTION_TICKS);
    boolean isNeeded =
        retentionTicks < MAX_RETENTION_TICKS
            && context.canRetainForCatchUp()
            && !isLeaderSiteInSync();
    return isNeeded ? 0 : index;
  }

  @Override
  public void close() {
    if (download != null) {
      download.close();
    }
  }

  /** Yields nothing while the store would have to hold too many unconfirmed files in memory. */
  private Optional<Delta> omitConfirmedFiles(Delta delta) {
    List<SnapshotFile> unconfirmed =
        peerCopies.selectUnconfirmed(delta.getSegmentsList()).stream()
            // This copy can have come from a peer, and have another size than the leader's.
            .map(file ->
                file.toBuilder().setByteCount(findFileSize(file.getName()).orElse(0)).build())
            .toList();
    return unconfirmed.stream().mapToLong(SnapshotFile::getByteCount).sum() > maxDeltaBytes
        ? Optional.empty()
        : Optional.of(delta.toBuilder().clearSegments().addAllSegments(unconfirmed).build());
  }

  private void requestConfirmations() {
    List<SnapshotFile> unconfirmed = peerCopies.selectUnconfirmed(list.getSegmentsList());
    if (!unconfirmed.isEmpty()) {
      sendToPeers(selectNextSegments(unconfirmed));
    }
  }

  private boolean isLeaderSiteInSync() {
    if (view.getShardsCount() == 0 || !view.getShards(context.shard()).hasLeader()) {
      return false;
    }
    ShardConfiguration shard = view.getShards(context.shard());
    Location site = context.getLocation(shard.getLeader().getNode());
    List<String> members = shard.getInSyncList().stream().map(Member::getNode).toList();
    return shard.getReplicasList().stream()
        .filter(node -> context.getLocation(node) == site)
        .allMatch(members::contains);
  }

  /** An adoption of survivors can abandon the history of a delta, and then its end with it. */
  private boolean isInLog(Delta delta) {
    return delta.getEnd().getIndex() > context.log().getStart().getIndex()
        && context.log().containsPosition(delta.getEnd());
  }

  private void downloadNextDelta() {
    if (download != null || isWriting || offer.getDeltasCount() == 0) {
      return;
    }
    long lastIndex =
        list.getDeltasCount() == 0 ? 0 : list.getDeltasList().getLast().getEnd().getIndex();
    for (Delta delta : offer.getDeltasList()) {
      if (delta.getEnd().getIndex() > lastIndex && isInLog(delta)) {
        List<SnapshotFile> files = new ArrayList<>(DeltaFormat.listFiles(delta));
        delta.getSegmentsList().stream()
            .filter(segment -> !isRetained(segment.getName()))
            .forEach(files::add);
        download =
            new FileDownload(
                context, offeringNode, files, window, contents -> storeDelta(delta, contents));
        return;
      }
    }
  }

  private void storeDelta(Delta delta, Optional<Map<String, ByteString>> contents) {
    download = null;
    if (contents.isEmpty()) {
      offer = DeltaList.getDefaultInstance();
      return;
    }
    DeltaList current = list;
    updateList(() -> archive.addDelta(current, delta, contents.get()));
  }

  /** A segment that has just left the list is still served, and so is not copied again. */
  private void downloadNextPeerSegment() {
    while (download == null && !isWriting && peerSegments.poll() instanceof SnapshotFile segment) {
      if (!filesByName.containsKey(segment.getName())) {
        download =
            new FileDownload(
                context, peerNode, List.of(segment), peerWindow, this::storePeerSegment);
      }
    }
  }

  private void storePeerSegment(Optional<Map<String, ByteString>> contents) {
    download = null;
    if (contents.isEmpty()) {
      peerSegments.clear();
      return;
    }
    DeltaList current = list;
    updateList(() -> archive.addSegments(current, contents.get()));
  }

  private void updateList(DiskTask<DeltaList> task) {
    isWriting = true;
    submitTask(
        task,
        result -> {
          isWriting = false;
          if (result.isEmpty()) {
            offer = DeltaList.getDefaultInstance();
            return;
          }
          TailArchive.listFiles(list)
              .forEach(file -> serveFile(file, tickCount + DELETION_DELAY_TICKS));
          list = result.get();
          TailArchive.listFiles(list).forEach(file -> serveFile(file, Long.MAX_VALUE));
          filters.updateFiles(list.getSegmentsList());
          pinEntriesAfterLastDelta();
        });
  }

  /** A candidate needs these entries, and a read from disk would queue behind every download. */
  private void pinEntriesAfterLastDelta() {
    long endIndex =
        list.getDeltasCount() == 0
            ? Long.MAX_VALUE
            : list.getDeltasList().getLast().getEnd().getIndex();
    int shardCount = context.loop().topology().getPaymentShardCount();
    context.log().pinEntriesAfter(endIndex, TOTAL_PINNED_BYTES / shardCount);
  }

  private boolean isRetained(String name) {
    return filesByName.get(name) instanceof ServedFile file
        && file.deletionTick() == Long.MAX_VALUE;
  }

  private void serveFile(SnapshotFile file, long deletionTick) {
    filesByName.put(file.getName(), new ServedFile(file.getByteCount(), deletionTick));
  }

  private void removeObsoleteFiles() {
    if (filesByName.values().removeIf(file -> file.deletionTick() <= tickCount)) {
      peerCopies.retainFiles(filesByName.keySet());
      List<String> retainedNames = List.copyOf(filesByName.keySet());
      submitTask(
          () -> {
            archive.deleteOtherFiles(retainedNames);
            return retainedNames;
          },
          _ -> {});
    }
    DeltaList.Builder retained = DeltaList.newBuilder();
    list.getDeltasList().stream().filter(this::isInLog).forEach(retained::addDeltas);
    // A store that skips with a remaining delta will need its segments.
    boolean hasDeltas = retained.getDeltasCount() > 0;
    list.getSegmentsList().stream()
        .filter(segment -> hasDeltas || !isObsolete(segment))
        .forEach(retained::addSegments);
    DeltaList result = retained.build();
    sitesBySegment.clear();
    if (!result.equals(list)) {
      updateList(() -> archive.writeList(result));
    }
    if (result.getSegmentsCount() > 0) {
      SegmentList segments = selectNextSegments(result.getSegmentsList());
      sendToPeers(segments);
      if (!hasDeltas && view.getShardsCount() > 0) {
        queryStores(segments);
        storeProgress.queryStores(view);
      }
    }
  }

  private SegmentList selectNextSegments(List<SnapshotFile> segments) {
    SegmentList.Builder selection = SegmentList.newBuilder().setRequestId(++queryId);
    for (int count = 0; count < Math.min(segments.size(), MAX_QUERIED_COUNT); count++) {
      queryOffset = (queryOffset + 1) % segments.size();
      selection.addFiles(segments.get(queryOffset));
    }
    return selection.build();
  }

  private void sendToPeers(SegmentList segments) {
    for (Topology.Node node : context.loop().topology().getNodes(Role.LOG_REPLICA)) {
      if (!node.name().equals(context.getSelf().getNode())) {
        context.sendHistoryMessage(
            node.name(), HistoryMessage.newBuilder().setRetainedSegments(segments));
      }
    }
  }

  private void queryStores(SegmentList request) {
    for (String node : view.getShards(context.shard()).getReplicasList()) {
      context.sendHistoryMessage(node, HistoryMessage.newBuilder().setSegmentRequest(request));
    }
  }

  private void recordCopies(String senderNode, SegmentList response) {
    if (context.isLogReplica(senderNode)) {
      peerCopies.recordCopies(response);
      return;
    }
    for (String name : SegmentExchange.listHeldNames(response)) {
      sitesBySegment
          .computeIfAbsent(name, _ -> EnumSet.noneOf(Location.class))
          .add(context.getLocation(senderNode));
    }
  }

  /** No store can supply an index file, so it stays until every store has imported it. */
  private boolean isObsolete(SnapshotFile file) {
    return IndexFiles.isIndexFile(file.getName())
        ? storeProgress.isImportedEverywhere(view, IndexFiles.parseEndIndex(file.getName()))
        : isAtBothSites(file);
  }

  private boolean isAtBothSites(SnapshotFile segment) {
    Set<Location> sites = sitesBySegment.getOrDefault(segment.getName(), Set.of());
    return sites.stream()
        .map(Location::getOtherSite)
        .anyMatch(other -> sites.contains(other) || other.getLabel().equals(view.getRetiredSite()));
  }

  private OptionalLong findFileSize(String name) {
    ServedFile file = filesByName.get(name);
    return file == null ? OptionalLong.empty() : OptionalLong.of(file.byteCount());
  }

  private void readRange(String requesterNode, RangeRequest range, Consumer<ByteString> onRead) {
    PendingRange key =
        new PendingRange(
            requesterNode, range.getFileName(), range.getOffset(), range.getByteCount());
    // A repeated request costs a slow disk nothing.
    if (!pendingRanges.add(key)) {
      return;
    }
    submitTask(
        read -> fileReads.submitRead(range.getIsDeferrable(), read),
        () -> archive.readRange(range.getFileName(), range.getOffset(), range.getByteCount()),
        data -> {
          pendingRanges.remove(key);
          onRead.accept(data.orElse(ByteString.EMPTY));
        });
  }

  /** A failure, such as a full disk, yields nothing. The journal does not depend on these files. */
  private <T> void submitTask(DiskTask<T> task, Consumer<Optional<T>> onResult) {
    submitTask(diskThread, task, onResult);
  }

  private <T> void submitTask(Executor executor, DiskTask<T> task, Consumer<Optional<T>> onResult) {
    executor.execute(() -> {
      Optional<T> result = runTask(task);
      context.loop().scheduler().execute(() -> onResult.accept(result));
    });
  }

  private <T> Optional<T> runTask(DiskTask<T> task) {
    try {
      return Optional.of(task.run());
    } catch (IOException e) {
      LOG.error("Cannot use a file of the tail: shard={} cause={}", context.shard(), e.toString());
      return Optional.empty();
    }
  }
}
