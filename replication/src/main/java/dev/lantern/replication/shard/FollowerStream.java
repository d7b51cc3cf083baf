package dev.lantern.replication.shard;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.replication.journal.ShardLog;
import dev.lantern.replication.proto.Append;
import dev.lantern.replication.proto.AppendResult;
import dev.lantern.replication.proto.EntryRange;
import dev.lantern.replication.proto.HistoryIndexes;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.SnapshotMessage;
import dev.lantern.replication.proto.SnapshotNeeded;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The leader's pipelined stream of entries to one node, and what that node has acknowledged. */
final class FollowerStream {
  /** Allows 30 MB/s a shard at a 60 ms round trip, and bounds what a hung follower buffers. */
  private static final long MAX_IN_FLIGHT_BYTES = 2L << 20;

  /** A store that is busy with its own elections is silent for longer than a member may be. */
  private static final int BACKLOG_RETENTION_TICKS = 200;

  /** Two minutes. A follower whose disk hangs still answers heartbeats, and so is never silent. */
  private static final int STALL_TIMEOUT_TICKS = 2400;

  /** Lets the shortest round trip follow a new route, by 2 ms a second. */
  private static final long ROUND_TRIP_DRIFT_NANOS_PER_TICK = 100_000;

  private record InFlightRange(
      long previousIndex, long lastIndex, long byteCount, long sentNanos) {}

  private final ShardContext context;
  private final String node;
  private final Supplier<Append.Builder> appendFactory;
  private final Deque<InFlightRange> inFlightRanges = new ArrayDeque<>();

  private final boolean isLocal;
  private final long initialNextIndex;
  private long nextIndex;

  /** The end of the log at the last round. Later entries wait for the next one. */
  private long offeredIndex;

  private long inFlightBytes;
  private long streamId;
  private boolean isReading;
  private boolean isInSendLoop;
  private boolean isClosed;
  private int silentTicks;

  /** For how long the follower has fsynced none of the entries that it was sent. */
  private int stallTicks;

  private boolean isAwaitingSnapshot;
  private boolean isUrgent;
  private long rebuildProgressCount;

  private @Nullable Member member;
  private long durableIndex;
  private long durableVersion;
  private long acknowledgedRound;
  private boolean isRebuilding;
  private boolean hasAllHistory;

  private long timedRound;
  private long timedRoundStartNanos;
  private long roundTripNanos;
  private long shortestRoundTripNanos;

  /** {@code appendFactory} supplies the leader's current version, round and base. */
  FollowerStream(
      ShardContext context, String node, long nextIndex, Supplier<Append.Builder> appendFactory) {
    this.context = context;
    this.node = node;
    this.isLocal = context.getLocation(node) == context.getLocation(context.getSelf().getNode());
    this.initialNextIndex = nextIndex;
    this.nextIndex = nextIndex;
    this.appendFactory = appendFactory;
  }

  String getNode() {
    return node;
  }

  /** Returns whether the follower is in the leader's site. */
  boolean isLocal() {
    return isLocal;
  }

  /** Returns how long a recent round took to be acknowledged, or 0 before the first. */
  long getRoundTripNanos() {
    return roundTripNanos;
  }

  /** Returns the whole ticks in the link's shortest round trip. */
  int getDistanceTicks() {
    return (int) (NANOSECONDS.toMillis(shortestRoundTripNanos) / ReplicationSettings.TICK_MILLIS);
  }

  /** Returns for how long the oldest unacknowledged entry is overdue, given the link's distance. */
  long getDelayNanos(long nowNanos) {
    if (inFlightRanges.isEmpty()) {
      return 0;
    }
    long ageNanos = nowNanos - inFlightRanges.getFirst().sentNanos();
    return isLocal ? ageNanos : Math.max(0, ageNanos - shortestRoundTripNanos);
  }

  /** Returns the process that sent the acknowledgements, or null before the first one. */
  @Nullable Member getMember() {
    return member;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getDurableVersion() {
    return durableVersion;
  }

  long getAcknowledgedRound() {
    return acknowledgedRound;
  }

  /** Returns whether the follower's store is receiving a snapshot of any shard. */
  boolean isRebuilding() {
    return isRebuilding;
  }

  /** Returns whether the follower's last response stated that it lacks no segment (R8). */
  boolean hasAllHistory() {
    return hasAllHistory;
  }

  /** Returns a number that changes whenever the follower stores more of the log or a snapshot. */
  long getProgress() {
    return durableIndex + rebuildProgressCount;
  }

  /** Returns the index after which the leader must keep its log for this follower. */
  long getRetainedIndex() {
    // A log replica needs nothing before the base.
    if (stallTicks == STALL_TIMEOUT_TICKS || context.isLogReplica(node)) {
      return Long.MAX_VALUE;
    }
    if (mayNeedBacklog()) {
      return durableIndex;
    }
    if (isSilent()) {
      return Long.MAX_VALUE;
    }
    return inFlightRanges.isEmpty() ? nextIndex - 1 : inFlightRanges.getFirst().previousIndex();
  }

  /** Returns whether the follower lacks what the leader had {@code ticksAgo}. */
  boolean isBehind(ProgressHistory history, int ticksAgo) {
    return member == null
        || acknowledgedRound < history.getRound(ticksAgo)
        || durableIndex < history.getDurableIndex(ticksAgo);
  }

  void close() {
    isClosed = true;
  }

  /** {@code isUrgent} tells that commits wait for a new member. */
  void handleTick(boolean isUrgent) {
    this.isUrgent = isUrgent;
    shortestRoundTripNanos =
        Math.min(shortestRoundTripNanos + ROUND_TRIP_DRIFT_NANOS_PER_TICK, roundTripNanos);
    if (!inFlightRanges.isEmpty()) {
      stallTicks = Math.min(stallTicks + 1, STALL_TIMEOUT_TICKS);
    }
    silentTicks = Math.min(silentTicks + 1, BACKLOG_RETENTION_TICKS);
  }

  /** Sends the current {@code round}, with new entries if flow control allows any. */
  void sendRound(long round, boolean isHeartbeat) {
    offeredIndex = context.log().getLastIndex();
    if (timedRound == 0) {
      timedRound = round;
      timedRoundStartNanos = context.loop().scheduler().getMonotonicNanos();
    }
    boolean isStreaming = !isSilent() && !isAwaitingSnapshot;
    if (!isStreaming || nextIndex <= context.log().getStart().getIndex()) {
      // Probe with the end of the log; the rejection tells where the follower is.
      moveTo(context.log().getLastIndex() + 1);
    }
    long previousNextIndex = nextIndex;
    sendEntries();
    if (nextIndex == previousNextIndex && (isStreaming || isHeartbeat)) {
      sendAppend(List.of());
    }
  }

  void handleAppendResult(Member sender, AppendResult result) {
    silentTicks = 0;
    rebuildProgressCount = isAwaitingSnapshot ? result.getRebuildProgressCount() : 0;
    isRebuilding = result.getIsRebuilding();
    hasAllHistory = result.getHasAllHistory();
    if (!sender.equals(member)) {
      member = sender;
      durableIndex = 0;
      durableVersion = 0;
      acknowledgedRound = 0;
    }
    acknowledgedRound = Math.max(acknowledgedRound, result.getRound());
    if (timedRound != 0 && acknowledgedRound >= timedRound) {
      timedRound = 0;
      long sampleNanos = context.loop().scheduler().getMonotonicNanos() - timedRoundStartNanos;
      shortestRoundTripNanos =
          roundTripNanos == 0 ? sampleNanos : Math.min(shortestRoundTripNanos, sampleNanos);
      roundTripNanos = sampleNanos;
    }
    // A non-member discards its log on a new version (R4), so an index counts only for its version.
    if (result.getDurableVersion() > durableVersion) {
      durableVersion = result.getDurableVersion();
      durableIndex = result.getDurableIndex();
    } else if (result.getDurableVersion() == durableVersion) {
      durableIndex = Math.max(durableIndex, result.getDurableIndex());
    }
    while (!inFlightRanges.isEmpty() && inFlightRanges.getFirst().lastIndex() <= durableIndex) {
      inFlightBytes -= inFlightRanges.removeFirst().byteCount();
      stallTicks = 0;
    }
    if (result.hasRejection() && result.getStreamId() == streamId) {
      handleRejection(result);
    } else if (!result.hasRejection() && durableIndex >= nextIndex - 1) {
      // The snapshot ended where this log does, so the follower accepted a probe.
      isAwaitingSnapshot = false;
    }
    sendEntries();
  }

  boolean isSilent() {
    return silentTicks >= ReplicationSettings.FAILURE_TIMEOUT_TICKS;
  }

  /**
   * Returns whether the follower may still lack entries from before this stream. After a takeover
   * from a tail these are the whole tail, and trimming them would cost the follower a snapshot.
   */
  private boolean mayNeedBacklog() {
    return isLocal
        && durableIndex < initialNextIndex - 1
        && silentTicks < BACKLOG_RETENTION_TICKS
        && !isAwaitingSnapshot;
  }

  private void handleRejection(AppendResult result) {
    long agreedIndex = context.replicatedLog().findAgreedIndex(result.getRejection());
    boolean isLogReplica = context.isLogReplica(node);
    if (isLogReplica) {
      agreedIndex = Math.max(agreedIndex, appendFactory.get().getBase().getIndex());
    }
    if (agreedIndex >= context.log().getStart().getIndex() && !result.getNeedsSnapshot()) {
      restartStream(agreedIndex);
    } else if (!isLogReplica) {
      isAwaitingSnapshot = true;
      if (result.getIsCopyingTail()) {
        return;
      }
      SnapshotNeeded.Builder needed =
          SnapshotNeeded.newBuilder()
              .setStartIndex(context.log().getStart().getIndex())
              .setIsUrgent(isUrgent);
      Append.Builder append = appendFactory.get();
      needed.setHasRetainedTail(append.getHasRetainedTail());
      if (append.hasBase()) {
        needed.setBase(
            mayRetainEarlierTail(append) ? LogPosition.getDefaultInstance() : append.getBase());
      }
      context.sendSnapshotMessage(node, SnapshotMessage.newBuilder().setNeeded(needed));
    }
  }

  /**
   * After a takeover from a tail, the log replicas keep it until this site has its segments (R8).
   */
  private boolean mayRetainEarlierTail(Append.Builder append) {
    HistoryIndexes indexes = append.getHistoryIndexes();
    long siteIndex =
        context.getLocation(node) == Location.A ? indexes.getSiteA() : indexes.getSiteB();
    return isLocal && append.hasHistoryIndexes() && siteIndex < append.getBase().getIndex();
  }

  private void restartStream(long agreedIndex) {
    isAwaitingSnapshot = false;
    streamId++;
    moveTo(agreedIndex + 1);
  }

  private void moveTo(long index) {
    nextIndex = index;
    inFlightRanges.clear();
    inFlightBytes = 0;
  }

  private void sendEntries() {
    if (isInSendLoop) {
      return;
    }
    isInSendLoop = true;
    ShardLog log = context.log();
    while (canSendEntries()) {
      isReading = true;
      long fromIndex = nextIndex;
      log.readEntries(
          fromIndex,
          offeredIndex,
          entries -> {
            isReading = false;
            if (fromIndex == nextIndex && !entries.isEmpty() && canSendEntries()) {
              sendAppend(entries);
            }
            sendEntries();
          });
    }
    isInSendLoop = false;
  }

  private boolean canSendEntries() {
    return !isClosed
        && !isReading
        && !isAwaitingSnapshot
        && inFlightBytes < MAX_IN_FLIGHT_BYTES
        && nextIndex > context.log().getStart().getIndex()
        && nextIndex <= offeredIndex;
  }

  private void sendAppend(List<ByteString> entries) {
    EntryRange range =
        EntryRange.newBuilder()
            .setPrevious(context.log().getPositionAt(nextIndex - 1))
            .addAllEntries(entries)
            .setCommitIndex(context.replicatedLog().getCommitIndex())
            .build();
    if (!entries.isEmpty()) {
      long previousIndex = nextIndex - 1;
      nextIndex += entries.size();
      inFlightRanges.add(
          new InFlightRange(
              previousIndex,
              nextIndex - 1,
              range.getSerializedSize(),
              context.loop().scheduler().getMonotonicNanos()));
      inFlightBytes += range.getSerializedSize();
    }
    Append.Builder append = appendFactory.get().setStreamId(streamId).setRange(range);
    context.sendMessage(node, ShardMessage.newBuilder().setAppend(append));
  }
}
