package dev.lantern.payments.resolution;

import com.google.protobuf.Empty;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.resolution.proto.AwaitRecoveryCalls;
import dev.lantern.payments.resolution.proto.FetchRecoveryCalls;
import dev.lantern.payments.resolution.proto.RateLimitId;
import dev.lantern.payments.resolution.proto.RecoveryCall;
import dev.lantern.payments.resolution.proto.RecoveryCalls;
import dev.lantern.payments.resolution.proto.ReportRecoveryResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Sends all shard leaders' calls that share one of an acquirer's rate limits (P7).
 *
 * <p>The cluster runs one lane for each limit, so local pacing enforces it for the whole site. The
 * lane fetches from the shards in turn, and only as much as it can send in a fraction of a second.
 */
public final class RateLimitedSender {
  /**
   * Leaves room for clock drift, for jitter that brings calls closer together, and for the calls of
   * an earlier lane that a healed network delivers late (journal/resolution-policy.md).
   */
  private static final double UTILIZATION = 0.94;

  /** How far the lane may catch up after a late timer. It bounds the size of a burst. */
  private static final long MAX_CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long RATE_LIMITED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long AWAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Below the shard client's retransmission delay, since a repeated fetch takes further calls. */
  private static final long FETCH_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(600);

  private static final int FETCHES_PER_SECOND = 20;
  private static final int BUFFERED_FETCH_COUNT = 4;

  private record FetchedCall(int shard, RecoveryCall call) {}

  private final AcquirerSession session;
  private final RateLimitId laneId;
  private final long intervalNanos;
  private final int fetchSize;
  private final Queue<Integer> shardsWithCalls = new ArrayDeque<>();
  private final Queue<FetchedCall> buffer = new ArrayDeque<>();
  private int openFetchCount;
  private long nextSendNanos;
  private boolean isTimerSet;

  private RateLimitedSender(AcquirerSession session, RateLimitId.Limit limit, int callsPerSecond) {
    this.session = session;
    this.laneId =
        RateLimitId.newBuilder().setAcquirer(session.getProfile().name()).setLimit(limit).build();
    this.intervalNanos = (long) (TimeUnit.SECONDS.toNanos(1) / (callsPerSecond * UTILIZATION));
    this.fetchSize = Math.ceilDiv(callsPerSecond, FETCHES_PER_SECOND);
    this.nextSendNanos = session.getNowNanos();
  }

  /** Runs the lanes of both limits until {@code session} is closed. */
  public static void startSenders(AcquirerSession session) {
    AcquirerProfile.Recovery limits = session.getProfile().recovery();
    var inquiries =
        new RateLimitedSender(session, RateLimitId.Limit.INQUIRIES, limits.inquiriesPerSecond());
    var reversals =
        new RateLimitedSender(session, RateLimitId.Limit.REVERSALS, limits.reversalsPerSecond());
    for (int shard = 1; shard <= session.getShardCount(); shard++) {
      inquiries.awaitCalls(shard);
      reversals.awaitCalls(shard);
    }
  }

  private void awaitCalls(int shard) {
    session.callShardOnce(
        shard,
        AwaitRecoveryCalls.newBuilder().setLane(laneId).setEpoch(session.getEpoch()).build(),
        Empty.getDefaultInstance(),
        AWAIT_TIMEOUT_NANOS,
        unused -> {
          shardsWithCalls.add(shard);
          fillBuffer();
        },
        () -> awaitCalls(shard));
  }

  private void fillBuffer() {
    while (!shardsWithCalls.isEmpty()
        && buffer.size() + openFetchCount * fetchSize < BUFFERED_FETCH_COUNT * fetchSize) {
      int shard = shardsWithCalls.remove();
      openFetchCount++;
      session.callShardOnce(
          shard,
          FetchRecoveryCalls.newBuilder()
              .setLane(laneId)
              .setEpoch(session.getEpoch())
              .setMaxCount(fetchSize)
              .build(),
          RecoveryCalls.getDefaultInstance(),
          FETCH_TIMEOUT_NANOS,
          calls -> handleFetch(shard, calls),
          () -> handleFetch(shard, RecoveryCalls.getDefaultInstance()));
    }
  }

  private void handleFetch(int shard, RecoveryCalls calls) {
    openFetchCount--;
    calls.getCallsList().forEach(call -> buffer.add(new FetchedCall(shard, call)));
    if (calls.getHasMore()) {
      shardsWithCalls.add(shard);
    } else {
      awaitCalls(shard);
    }
    sendDueCalls();
  }

  private void sendDueCalls() {
    long nowNanos = session.getNowNanos();
    postponeSending(nowNanos - MAX_CATCH_UP_NANOS);
    while (!buffer.isEmpty() && nowNanos - nextSendNanos >= 0) {
      nextSendNanos += intervalNanos;
      FetchedCall fetched = buffer.remove();
      AcquirerCall call = fetched.call().getCall().toBuilder().setPaced(true).build();
      session.callAcquirerOnce(call, result -> reportResult(fetched, result));
    }
    if (!buffer.isEmpty() && !isTimerSet) {
      isTimerSet = true;
      session.schedule(
          nextSendNanos - nowNanos,
          () -> {
            isTimerSet = false;
            sendDueCalls();
          });
    }
    fillBuffer();
  }

  private void postponeSending(long earliestNanos) {
    if (earliestNanos - nextSendNanos > 0) {
      nextSendNanos = earliestNanos;
    }
  }

  private void reportResult(FetchedCall fetched, AcquirerResult result) {
    if (result.getStatus() == AcquirerResult.Status.RATE_LIMITED) {
      postponeSending(session.getNowNanos() + RATE_LIMITED_PAUSE_NANOS);
    }
    // The leader repeats a call whose report is lost.
    session.callShardOnce(
        fetched.shard(),
        ReportRecoveryResult.newBuilder().setId(fetched.call().getId()).setResult(result).build(),
        Empty.getDefaultInstance(),
        REPORT_TIMEOUT_NANOS,
        unused -> {},
        () -> {});
  }
}
