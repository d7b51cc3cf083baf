package dev.lantern.replication.shard;

import dev.lantern.replication.proto.Delta;
import dev.lantern.replication.proto.Fetch;
import dev.lantern.replication.proto.FetchResult;
import dev.lantern.replication.proto.FetchStatus;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.LogSummary;
import dev.lantern.replication.proto.ShardMessage;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Pulls entries from another replica's {@link FetchServer}, one request at a time.
 *
 * <p>A request has no timeout, and its result is accepted however late it is. While it waits, the
 * fetcher sends probes, which cost the source no read. Links keep messages in order, so a probe's
 * answer that the source is not reading proves that the request or its result was lost, and only
 * then is the request repeated.
 */
final class Fetcher {
  enum Outcome {
    COPIED_ENTRIES,
    UP_TO_DATE,
    /** The source has trimmed entries that this replica lacks. */
    GAP
  }

  private static final int PROBE_INTERVAL_TICKS = 6;

  /** Until another source is asked too. It doubles each time, in case the link is only slow. */
  private static final int FIRST_SOURCE_TIMEOUT_TICKS = 16;

  private static final int MAX_SOURCE_TIMEOUT_TICKS = 1200;

  private final ShardContext context;
  private long requestId;
  private LogPosition fetchedPosition = LogPosition.getDefaultInstance();
  private Supplier<List<String>> sourceNodes = List::of;
  private String sourceNode = "";
  private int sourceTimeoutTicks = FIRST_SOURCE_TIMEOUT_TICKS;
  private long sourceReadProgress;
  private int stallTicks;
  private int attemptTicks;
  private int sourceStallTicks;

  /** Null once the result has arrived. */
  private Fetch.@Nullable Builder request;

  private @Nullable Consumer<Outcome> onOutcome;
  private BiConsumer<String, Optional<Delta>> deltaListener = (_, _) -> {};
  private BooleanSupplier maySkip = () -> false;
  private boolean isPaused;

  Fetcher(ShardContext context) {
    this.context = context;
    this.requestId = context.loop().scheduler().getRandom().nextLong();
  }

  boolean isBusy() {
    return onOutcome != null;
  }

  /** {@code listener} learns of each accepted result: its source, and the delta that it names. */
  void setDeltaListener(BiConsumer<String, Optional<Delta>> listener, BooleanSupplier maySkip) {
    this.maySkip = maySkip;
    deltaListener = listener;
  }

  /** A paused fetcher sends nothing, and does not count as stalled. */
  void setPaused(boolean shouldPause) {
    boolean isResuming = isPaused && !shouldPause;
    isPaused = shouldPause;
    if (isResuming && request != null) {
      startAttempt(request.setRequester(summarizeLog()));
    }
  }

  /** Returns the node that was last asked, or that sent the last result. */
  String getSourceNode() {
    return sourceNode;
  }

  /** Returns for how long no source has made progress with the request, or 0 without one. */
  int getStallTicks() {
    return request == null ? 0 : stallTicks;
  }

  /**
   * Replaces any outstanding request. Copied entries are fsynced before {@code callback} runs.
   *
   * @param sourceNodes nodes that hold the same entries; not empty now
   */
  void fetchEntries(
      Supplier<List<String>> sourceNodes, boolean committedOnly, Consumer<Outcome> callback) {
    fetchEntries(sourceNodes, Fetch.newBuilder().setCommittedOnly(committedOnly), callback);
  }

  /** As above, with the fields that are set in {@code options}. */
  void fetchEntries(
      Supplier<List<String>> sourceNodes, Fetch.Builder options, Consumer<Outcome> callback) {
    this.sourceNodes = sourceNodes;
    onOutcome = callback;
    stallTicks = 0;
    sourceStallTicks = 0;
    List<String> nodes = sourceNodes.get();
    if (!nodes.contains(sourceNode)) {
      sourceNode = nodes.getFirst();
    }
    request = options.setRequestId(++requestId).setRequester(summarizeLog());
    startAttempt(request);
  }

  void cancelRequest() {
    request = null;
    onOutcome = null;
    requestId++;
  }

  void handleTick() {
    Fetch.Builder fetch = request;
    if (fetch == null || isPaused) {
      return;
    }
    stallTicks++;
    List<String> nodes = sourceNodes.get();
    int sourceIndex = nodes.indexOf(sourceNode);
    boolean isSourceStalled = ++sourceStallTicks >= sourceTimeoutTicks && nodes.size() > 1;
    if (!nodes.isEmpty() && (isSourceStalled || sourceIndex < 0)) {
      sourceNode = nodes.get((sourceIndex + 1) % nodes.size());
      sourceStallTicks = 0;
      sourceTimeoutTicks = Math.min(2 * sourceTimeoutTicks, MAX_SOURCE_TIMEOUT_TICKS);
      startAttempt(fetch);
    } else if (++attemptTicks % PROBE_INTERVAL_TICKS == 0) {
      sendRequest(fetch.setIsProbe(true));
    }
  }

  void handleStatus(FetchStatus status) {
    Fetch.Builder fetch = request;
    if (fetch == null
        || status.getRequestId() != requestId
        || status.getAttempt() != fetch.getAttempt()) {
      return;
    }
    if (!status.getIsReading()) {
      startAttempt(fetch);
    } else if (status.getReadProgress() != sourceReadProgress) {
      sourceReadProgress = status.getReadProgress();
      stallTicks = 0;
      sourceStallTicks = 0;
    }
  }

  void handleResult(String senderNode, FetchResult result) {
    if (request == null || result.getRequestId() != requestId) {
      return;
    }
    request = null;
    // The sender's scan has reached this range, whereas a source asked later starts a new one.
    sourceNode = senderNode;
    long completedId = requestId;
    if (!context.replicatedLog().mergeRange(result.getRange())) {
      completeRequest(completedId, Outcome.GAP);
      return;
    }
    long fetchedIndex =
        result.getRange().getPrevious().getIndex() + result.getRange().getEntriesCount();
    if (fetchedIndex > context.replicatedLog().getCommitIndex()) {
      fetchedPosition = context.log().getPositionAt(fetchedIndex);
    }
    if (fetchedIndex >= result.getRange().getCommitIndex()) {
      // The backlog is copied, so the next results are small.
      sourceTimeoutTicks = FIRST_SOURCE_TIMEOUT_TICKS;
    }
    deltaListener.accept(
        senderNode, result.hasDelta() ? Optional.of(result.getDelta()) : Optional.empty());
    Outcome outcome =
        result.getRange().getEntriesCount() > 0 ? Outcome.COPIED_ENTRIES : Outcome.UP_TO_DATE;
    context
        .log()
        .sync(() -> {
          completeRequest(completedId, outcome);
          // The next request leaves first, so that its round trip and read overlap with applying.
          context.loop().scheduler().schedule(0, this::applyCommittedEntries);
        });
  }

  private void applyCommittedEntries() {
    context.replicatedLog().applyThrough(context.replicatedLog().getCommitIndex());
  }

  private void startAttempt(Fetch.Builder fetch) {
    attemptTicks = 0;
    sendRequest(
        fetch
            .setAttempt(fetch.getAttempt() + 1)
            .setIsProbe(false)
            .setMaySkip(maySkip.getAsBoolean()));
  }

  private void sendRequest(Fetch.Builder fetch) {
    if (!isPaused) {
      context.sendMessage(sourceNode, ShardMessage.newBuilder().setFetch(fetch));
    }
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
