package dev.lantern.replication.shard;

import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.Fetch;
import dev.lantern.replication.proto.FetchResult;
import dev.lantern.replication.proto.FetchStatus;
import dev.lantern.replication.proto.ShardMessage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongFunction;

/** Answers other replicas' {@link Fetcher}s, with at most one read of the disk for each. */
final class FetchServer {
  private final ShardContext context;
  private final LongFunction<Optional<Delta>> deltaFinder;

  /** The newest request of each node, until it is answered. */
  private final Map<String, Fetch> requestsByNode = new HashMap<>();

  /** The nodes for which a read of the disk is in progress, perhaps for an earlier request. */
  private final Set<String> readingNodes = new HashSet<>();

  /** {@code deltaFinder} yields the first delta that ends after an index. */
  FetchServer(ShardContext context, LongFunction<Optional<Delta>> deltaFinder) {
    this.deltaFinder = deltaFinder;
    this.context = context;
  }

  void handleRequest(String requesterNode, Fetch fetch) {
    if (fetch.hasCommittedPosition()) {
      context.replicatedLog().recordCommittedPosition(fetch.getCommittedPosition());
    }
    if (fetch.getIsProbe()) {
      sendStatus(requesterNode, fetch);
    } else {
      requestsByNode.put(requesterNode, fetch);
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
    long toIndex = getLastRequestedIndex(fetch);
    long previousIndex = findPreviousIndex(fetch);
    EntryRange.Builder range =
        EntryRange.newBuilder()
            .setPrevious(log.getPositionAt(previousIndex))
            .setCommitIndex(replicatedLog.getCommitIndex());
    if (previousIndex >= toIndex) {
      sendResult(requesterNode, range);
      return;
    }
    // A node that has skipped to entries in memory must not wait for the read that it gave up.
    boolean needsDisk = !log.isInMemory(previousIndex + 1);
    if (needsDisk && !readingNodes.add(requesterNode)) {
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
        entries -> {
          if (needsDisk) {
            readingNodes.remove(requesterNode);
          }
          finishRead(requesterNode, range.addAllEntries(entries));
        });
  }

  private long getLastRequestedIndex(Fetch fetch) {
    return fetch.getCommittedOnly()
        ? context.replicatedLog().getCommitIndex()
        : context.log().getLastIndex();
  }

  /** Returns the index of the entry that precedes the result of {@code fetch}. */
  private long findPreviousIndex(Fetch fetch) {
    // Beyond the requested index this log can hold entries that the requester has seen replaced.
    return Math.clamp(
        context.replicatedLog().findAgreedIndex(fetch.getRequester()),
        context.log().getStart().getIndex(),
        getLastRequestedIndex(fetch));
  }

  /**
   * Sends {@code range} if it is a prefix of what the newest request asks for, even if it was read
   * for an earlier one. A repeated read would restart the scan that all shards share. The range is
   * empty if the log was rewound or trimmed during the read.
   */
  private void finishRead(String requesterNode, EntryRange.Builder range) {
    Fetch newest = requestsByNode.get(requesterNode);
    if (newest == null) {
      return;
    }
    long previousIndex = range.getPrevious().getIndex();
    if (range.getEntriesCount() > 0
        && previousIndex == findPreviousIndex(newest)
        && previousIndex + range.getEntriesCount() <= getLastRequestedIndex(newest)) {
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
