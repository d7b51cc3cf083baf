package dev.lantern.payments.resolution;

import com.google.protobuf.Empty;
import dev.lantern.payments.resolution.proto.AwaitRecoveryCalls;
import dev.lantern.payments.resolution.proto.CallRank;
import dev.lantern.payments.resolution.proto.FetchRecoveryCalls;
import dev.lantern.payments.resolution.proto.RateLimitId;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import dev.lantern.payments.resolution.proto.RecoveryCalls;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Buffers the calls of one rate limit. It always fetches from the shard whose next call ranks
 * first, so one shard's voids also precede the other shards' cancellations.
 */
final class CallFetcher {
  private static final long AWAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Below the shard client's retransmission delay, since a repeated fetch takes further calls. */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  /** Bounds the time for which a shard's new urgent call stays unnoticed behind its backlog. */
  private static final long RANK_REFRESH_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  record FetchedCall(int shard, RecoveryCall call) {}

  private final AcquirerSession session;
  private final RateLimitId limitId;
  private final int fetchSize;
  private final Runnable onFetched;

  /** The shards that have calls and no open fetch. Among equal ranks the first one is next. */
  private final Map<Integer, CallRank> ranksByShard = new LinkedHashMap<>();

  private final Queue<FetchedCall> buffer = new ArrayDeque<>();
  private int requestedCount;
  private boolean isRefreshScheduled;

  /** {@code onFetched} runs whenever the buffer or the shards with calls have changed. */
  CallFetcher(AcquirerSession session, RateLimitId limitId, int fetchSize, Runnable onFetched) {
    this.session = session;
    this.limitId = limitId;
    this.fetchSize = fetchSize;
    this.onFetched = onFetched;
  }

  void start() {
    for (int shard = 1; shard <= session.getShardCount(); shard++) {
      awaitCalls(shard);
    }
  }

  boolean hasCalls() {
    return !buffer.isEmpty();
  }

  int getBufferedCount() {
    return buffer.size();
  }

  FetchedCall removeCall() {
    return buffer.remove();
  }

  /** Fetches while the buffer and the open fetches stay within {@code maxCount} calls. */
  void fillBuffer(int maxCount) {
    int count = Math.min(fetchSize, maxCount);
    while (count > 0
        && !ranksByShard.isEmpty()
        && buffer.size() + requestedCount + count <= maxCount) {
      int shard =
          Collections.min(
                  ranksByShard.entrySet(), Map.Entry.comparingByValue(CallDispatcher.RANK_ORDER))
              .getKey();
      ranksByShard.remove(shard);
      fetchCalls(shard, count);
    }
    if (!ranksByShard.isEmpty() && !isRefreshScheduled) {
      isRefreshScheduled = true;
      session.schedule(RANK_REFRESH_PERIOD_NANOS, this::refreshRanks);
    }
  }

  private void awaitCalls(int shard) {
    session.callShardOnce(
        shard,
        AwaitRecoveryCalls.newBuilder()
            .setLimitId(limitId)
            .setEpoch(session.getEpoch())
            .setRoundTripNanos(session.getRoundTripNanos())
            .build(),
        Empty.getDefaultInstance(),
        AWAIT_TIMEOUT_NANOS,
        _ -> fetchCalls(shard, 0),
        () -> awaitCalls(shard));
  }

  private void fetchCalls(int shard, int count) {
    requestedCount += count;
    sendFetch(
        shard,
        count,
        calls -> {
          requestedCount -= count;
          calls.getCallsList().forEach(call -> buffer.add(new FetchedCall(shard, call)));
          if (calls.getHasMore()) {
            ranksByShard.put(shard, calls.getNextRank());
          } else {
            awaitCalls(shard);
          }
          onFetched.run();
        });
  }

  private void refreshRanks() {
    isRefreshScheduled = false;
    for (int shard : ranksByShard.keySet()) {
      sendFetch(shard, 0, calls -> ranksByShard.replace(shard, calls.getNextRank()));
    }
    onFetched.run();
  }

  /** {@code onResponse} receives an empty response after a timeout. */
  private void sendFetch(int shard, int count, Consumer<RecoveryCalls> onResponse) {
    session.callShardOnce(
        shard,
        FetchRecoveryCalls.newBuilder()
            .setLimitId(limitId)
            .setEpoch(session.getEpoch())
            .setMaxCount(count)
            .build(),
        RecoveryCalls.getDefaultInstance(),
        FETCH_TIMEOUT_NANOS,
        onResponse,
        () -> onResponse.accept(RecoveryCalls.getDefaultInstance()));
  }
}
