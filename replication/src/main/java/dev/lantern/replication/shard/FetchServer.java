package dev.lantern.replication.shard;

import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.Fetch;
import dev.lantern.replication.proto.FetchResult;
import dev.lantern.replication.proto.FetchStatus;
import dev.lantern.replication.proto.ShardMessage;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.LongFunction;

/** Answers other replicas' {@link Fetcher}s, with at most one read of the disk for each. */
final class FetchServer {
  private final ShardContext context;
  private final LongFunction<Optional<Delta>> deltaFinder;

  /** The newest request of each node for which a read is in progress. */
  private final Map<String, Fetch> requestsByNode = new HashMap<>();

  /** {@code deltaFinder} yields the first delta that ends after an index. */
  FetchServer(ShardContext context, LongFunction<Optional<Delta>> deltaFinder) {
    this.deltaFinder = deltaFinder;
    this.context = context;
  }

  void handleRequest(String requesterNode, Fetch fetch) {
    if (fetch.getIsProbe()) {
      sendStatus(requesterNode, fetch);
    } else if (requestsByNode.put(requesterNode, fetch) == null) {
      startRead(requesterNode, fetch);
    }
  }

  private void sendStatus(String requesterNode, Fetch probe) {
    Fetch request = requestsByNode.get(requesterNode);
    FetchStatus.Builder status =
        FetchStatus.newBuilder()
            .setRequestId(probe.getRequestId())
            .setAttempt(probe.getAttempt())
            .setIsReading(request != null && request.getRequestId() == probe.getRequestId())
            .setReadProgress(context.log().getReadProgress());
    context.sendMessage(requesterNode, ShardMessage.newBuilder().setFetchStatus(status));
  }

  private void startRead(String requesterNode, Fetch fetch) {
    ShardLog log = context.log();
    ReplicatedLog replicatedLog = context.replicatedLog();
    long toIndex = fetch.getCommittedOnly() ? replicatedLog.getCommitIndex() : log.getLastIndex();
    // Beyond toIndex this log can hold entries that the requester has seen replaced.
    long previousIndex =
        Math.clamp(
            replicatedLog.findAgreedIndex(fetch.getRequester()),
            log.getStart().getIndex(),
            toIndex);
    EntryRange.Builder range =
        EntryRange.newBuilder()
            .setPrevious(log.getPositionAt(previousIndex))
            .setCommitIndex(replicatedLog.getCommitIndex());
    if (previousIndex >= toIndex) {
      sendResult(requesterNode, range);
      return;
    }
    Optional<Delta> delta =
        fetch.getMaySkip() ? deltaFinder.apply(previousIndex + 1) : Optional.empty();
    if (delta.isPresent()) {
      toIndex = Math.clamp(delta.get().getStart().getIndex(), previousIndex + 1, toIndex);
    }
    log.readEntries(
        previousIndex + 1,
        toIndex,
        entries -> finishRead(requesterNode, fetch, range.addAllEntries(entries)));
  }

  /**
   * Reads again if the log was rewound or trimmed meanwhile, or other entries are now requested.
   */
  private void finishRead(String requesterNode, Fetch fetch, EntryRange.Builder range) {
    Fetch newest = Objects.requireNonNull(requestsByNode.get(requesterNode));
    if (range.getEntriesCount() > 0
        && newest.getRequester().equals(fetch.getRequester())
        && newest.getCommittedOnly() == fetch.getCommittedOnly()) {
      sendResult(requesterNode, range);
    } else {
      startRead(requesterNode, newest);
    }
  }

  private void sendResult(String requesterNode, EntryRange.Builder range) {
    long requestId = Objects.requireNonNull(requestsByNode.remove(requesterNode)).getRequestId();
    FetchResult.Builder result = FetchResult.newBuilder().setRequestId(requestId).setRange(range);
    deltaFinder
        .apply(range.getPrevious().getIndex() + range.getEntriesCount())
        .ifPresent(result::setDelta);
    context.sendMessage(requesterNode, ShardMessage.newBuilder().setFetchResult(result));
  }
}
