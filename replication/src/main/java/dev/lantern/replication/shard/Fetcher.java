package dev.lantern.replication.shard;

import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.Fetch;
import dev.lantern.replication.proto.FetchResult;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.LogSummary;
import dev.lantern.replication.proto.ShardMessage;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Both ends of pulling entries from another replica, one request at a time. */
final class Fetcher {
  enum Outcome {
    COPIED_ENTRIES,
    UP_TO_DATE,
    /** The source has trimmed entries that this replica lacks. */
    GAP,
    TIMEOUT
  }

  private static final int TIMEOUT_TICKS = 8;

  private final ShardContext context;
  private long requestId;
  private LogPosition fetchedPosition = LogPosition.getDefaultInstance();
  private int waitingTicks;
  private @Nullable Consumer<Outcome> onOutcome;

  Fetcher(ShardContext context) {
    this.context = context;
    this.requestId = context.loop().scheduler().getRandom().nextLong();
  }

  boolean isBusy() {
    return onOutcome != null;
  }

  /** Replaces any outstanding request. Copied entries are fsynced before {@code callback} runs. */
  void fetchEntries(String sourceNode, boolean committedOnly, Consumer<Outcome> callback) {
    onOutcome = callback;
    waitingTicks = 0;
    Fetch.Builder fetch =
        Fetch.newBuilder()
            .setRequestId(++requestId)
            .setRequester(summarizeLog())
            .setCommittedOnly(committedOnly);
    context.sendMessage(sourceNode, ShardMessage.newBuilder().setFetch(fetch));
  }

  void cancelRequest() {
    onOutcome = null;
    requestId++;
  }

  void handleTick() {
    if (isBusy() && ++waitingTicks >= TIMEOUT_TICKS) {
      completeRequest(requestId, Outcome.TIMEOUT);
    }
  }

  void handleResult(FetchResult result) {
    if (result.getRequestId() != requestId || !isBusy()) {
      return;
    }
    long completedId = ++requestId;
    if (!context.replicatedLog().acceptRange(result.getRange())) {
      completeRequest(completedId, Outcome.GAP);
      return;
    }
    long fetchedIndex =
        result.getRange().getPrevious().getIndex() + result.getRange().getEntriesCount();
    if (fetchedIndex > context.replicatedLog().getCommitIndex()) {
      fetchedPosition = context.log().getPositionAt(fetchedIndex);
    }
    Outcome outcome =
        result.getRange().getEntriesCount() > 0 ? Outcome.COPIED_ENTRIES : Outcome.UP_TO_DATE;
    context.log().sync(() -> completeRequest(completedId, outcome));
  }

  void serveRequest(String requesterNode, Fetch fetch) {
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
    Runnable sendResult =
        () -> {
          FetchResult.Builder result =
              FetchResult.newBuilder().setRequestId(fetch.getRequestId()).setRange(range);
          context.sendMessage(requesterNode, ShardMessage.newBuilder().setFetchResult(result));
        };
    if (previousIndex >= toIndex) {
      sendResult.run();
      return;
    }
    log.readEntries(
        previousIndex + 1,
        toIndex,
        entries -> {
          range.addAllEntries(entries);
          sendResult.run();
        });
  }

  /**
   * Continues after the last fetched range. A source that lacks this log's last entry would
   * otherwise send the entries after the commit index again and again.
   */
  private LogSummary summarizeLog() {
    LogSummary summary = context.replicatedLog().getSummary();
    boolean isContinuation =
        fetchedPosition.getIndex() > summary.getCommitIndex()
            && context.log().containsPosition(fetchedPosition);
    return isContinuation ? summary.toBuilder().setLast(fetchedPosition).build() : summary;
  }

  private void completeRequest(long completedId, Outcome outcome) {
    Consumer<Outcome> callback = onOutcome;
    if (callback != null && completedId == requestId) {
      cancelRequest();
      callback.accept(outcome);
    }
  }
}
