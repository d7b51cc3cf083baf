package dev.lantern.replication.shard;

import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.SegmentList;
import dev.lantern.replication.proto.SnapshotFile;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/** One replica's part in the transfers of segments and deltas. */
sealed interface HistoryTransfers permits StoreHistoryTransfers, TailArchiver {
  void handleMessage(String senderNode, HistoryMessage message);

  /** Called when the view or the role may have changed. */
  void updateRole(ClusterView view, ShardRole role);

  void handleTick();

  /** Returns the first delta that this log replica holds and that ends after {@code index}. */
  default Optional<Delta> findDelta(long index) {
    return Optional.empty();
  }

  /** Returns whether this store expects to skip most of what it lacks. */
  default boolean hasDeltaAhead() {
    return false;
  }

  /** Returns through which index a log replica trims its journal, if R4 allows {@code index}. */
  default long limitTrimIndex(long index) {
    return index;
  }

  void close();

  /** Tells the requester which of the requested segments are here, if any is. */
  static void answerSegmentRequest(
      ShardContext context,
      String requesterNode,
      SegmentList request,
      Function<String, OptionalLong> sizeFinder) {
    SegmentList.Builder response = SegmentList.newBuilder().setHolder(context.getSelf());
    for (SnapshotFile file : request.getFilesList()) {
      sizeFinder
          .apply(file.getName())
          .ifPresent(size -> response.addFiles(file.toBuilder().setByteCount(size)));
    }
    if (response.getFilesCount() > 0) {
      context.sendHistoryMessage(
          requesterNode,
          HistoryMessage.newBuilder()
              .setSegmentResponse(response.setRequestId(request.getRequestId())));
    }
  }
}
