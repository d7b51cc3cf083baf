package dev.lantern.replication.shard;

import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.SegmentList;
import dev.lantern.replication.proto.SnapshotFile;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Tells other nodes which segments this store holds, and asks the other site before this store
 * deletes a file: a copy goes only while two locations keep verified copies (R2).
 */
final class SegmentExchange {
  private static final int QUERY_TICKS = 20;

  private final ShardContext context;
  private final Applier applier;

  /** That of the newest query. An older answer may predate the loss of its sender's copy. */
  private long queryId;

  private int ticksUntilQuery;

  SegmentExchange(ShardContext context, Applier applier) {
    this.context = context;
    this.applier = applier;
    this.queryId = ~context.loop().scheduler().getMonotonicNanos();
  }

  void handleTick(ClusterView view) {
    applier.findHistory().ifPresent(history -> handleTick(history, view));
  }

  /** Reports the requested segments that are evicted, or loads them if the requester asks. */
  void handleRequest(String requesterNode, SegmentList request) {
    applier.findHistory().ifPresent(history -> answerRequest(history, requesterNode, request));
  }

  void handleResponse(String senderNode, SegmentList response) {
    if (response.getRequestId() == queryId && isAtOtherSite(senderNode)) {
      applier
          .findHistory()
          .ifPresent(history -> history.getSegmentCopies().evictSegments(listHeldNames(response)));
    }
  }

  private void handleTick(History history, ClusterView view) {
    SegmentCopies copies = history.getSegmentCopies();
    copies.setArrivalListener(applier::resumeAfterSegment);
    copies.handleTick();
    if (--ticksUntilQuery <= 0) {
      ticksUntilQuery = QUERY_TICKS;
      queryOtherSite(copies, view);
      // That renews the demand for the segments that applying waits for.
      applier.resumeAfterSegment();
    }
  }

  private void queryOtherSite(SegmentCopies copies, ClusterView view) {
    queryId--;
    List<String> candidates = copies.selectEvictionCandidates();
    if (candidates.isEmpty() || view.getShardsCount() == 0) {
      return;
    }
    SegmentList.Builder query = SegmentList.newBuilder().setRequestId(queryId);
    candidates.forEach(name -> query.addFilesBuilder().setName(name));
    view.getShards(context.shard()).getReplicasList().stream()
        .filter(this::isAtOtherSite)
        .forEach(node ->
            context.sendHistoryMessage(node, HistoryMessage.newBuilder().setSegmentRequest(query)));
  }

  private void answerRequest(History history, String requesterNode, SegmentList request) {
    SegmentCopies copies = history.getSegmentCopies();
    List<String> names = request.getFilesList().stream().map(SnapshotFile::getName).toList();
    List<String> evictedNames =
        names.stream()
            .filter(copies::isEvicted)
            .filter(name -> request.getShouldLoad() || copies.isObjectTrusted(name))
            .toList();
    if (evictedNames.isEmpty()) {
      return;
    }
    if (!request.getShouldLoad()) {
      context.sendHistoryMessage(
          requesterNode,
          HistoryMessage.newBuilder()
              .setSegmentResponse(
                  SegmentList.newBuilder()
                      .setRequestId(request.getRequestId())
                      .addAllEvictedNames(evictedNames)));
      return;
    }
    Set<String> remainingNames = new HashSet<>(evictedNames);
    for (String name : evictedNames) {
      copies.loadFile(
          name,
          () -> {
            if (remainingNames.remove(name) && remainingNames.isEmpty()) {
              HistoryTransfers.answerSegmentRequest(
                  context, requesterNode, request, history::findFileSize);
            }
          });
    }
  }

  /** Returns the segments of which the sender of {@code response} has a verified copy. */
  static Set<String> listHeldNames(SegmentList response) {
    Set<String> names = new HashSet<>(response.getEvictedNamesList());
    response.getFilesList().forEach(file -> names.add(file.getName()));
    return names;
  }

  private boolean isAtOtherSite(String node) {
    Location site = context.getLocation(context.getSelf().getNode());
    return context.getLocation(node) == site.getOtherSite();
  }
}
