package dev.lantern.payments.resolution;

import com.google.protobuf.Empty;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.resolution.CallFetcher.FetchedCall;
import dev.lantern.payments.resolution.proto.RateLimitId;
import dev.lantern.payments.resolution.proto.RateLimitId.Limit;
import dev.lantern.payments.resolution.proto.ReportRecoveryResult;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Sends all shard leaders' calls that share one of an acquirer's rate limits (P7).
 *
 * <p>The cluster runs one sender for each limit, so local pacing enforces it for the whole site.
 * The sender fetches only as much as it can send in a fraction of a second.
 */
public final class RateLimitedSender {
  /**
   * Leaves room for clock drift, for jitter that brings calls closer together, and for the calls of
   * an earlier sender that a healed network delivers late (journal/resolution-policy.md).
   */
  static final double UTILIZATION = 0.94;

  /** The longest round trip whose held calls fit in the room that {@link #UTILIZATION} leaves. */
  private static final long COVERED_ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** Lets the view that moved the duty reach the previous sender, so that the two never overlap. */
  private static final long START_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** No contract limits operations. This is about half of the smallest acquirer's peak share. */
  private static final int OPERATIONS_PER_SECOND = 500;

  /** A window lets the sender reach its rate at a latency of up to this. */
  private static final int WINDOW_SECONDS = 2;

  /** The window of sale captures must reach thousands of calls before their queue is full. */
  private static final int CAPTURE_GROWTH_FACTOR = 8;

  /** How far the sender may catch up after a late timer. It bounds the size of a burst. */
  private static final long MAX_CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long RATE_LIMITED_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long PROBE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long REPORT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final int FETCHES_PER_SECOND = 20;
  private static final int BUFFERED_FETCH_COUNT = 4;

  /** A leader ignores the result of a call that waited much longer than this in the buffer. */
  private static final long MAX_BUFFER_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AcquirerSession session;
  private final CallFetcher fetcher;
  private final @Nullable SendWindow window;
  private final SendRate rate;
  private final boolean isRateAdaptive;
  private final int bufferSize;
  private long nextSendNanos;
  private boolean isTimerSet;

  private RateLimitedSender(AcquirerSession session, Limit limit, int callsPerSecond) {
    RateLimitId limitId =
        RateLimitId.newBuilder().setAcquirer(session.getProfile().name()).setLimit(limit).build();
    int fetchSize = Math.ceilDiv(callsPerSecond, FETCHES_PER_SECOND);
    this.session = session;
    this.fetcher = new CallFetcher(session, limitId, fetchSize, this::sendDueCalls);
    this.window =
        limit == Limit.OPERATIONS || limit == Limit.SALE_CAPTURES
            ? new SendWindow(
                WINDOW_SECONDS * callsPerSecond,
                limit == Limit.SALE_CAPTURES ? CAPTURE_GROWTH_FACTOR : 2)
            : null;
    this.rate = new SendRate(callsPerSecond);
    this.isRateAdaptive = limit == Limit.SALE_CAPTURES;
    this.bufferSize = BUFFERED_FETCH_COUNT * fetchSize;
    this.nextSendNanos = session.getNowNanos();
  }

  /** Runs the senders of all limits until {@code session} is closed. */
  public static void startSenders(AcquirerSession session) {
    AcquirerProfile.Recovery limits = session.getProfile().recovery();
    startSender(session, Limit.INQUIRIES, limits.inquiriesPerSecond());
    startSender(session, Limit.REVERSALS, limits.reversalsPerSecond());
    startSender(session, Limit.OPERATIONS, OPERATIONS_PER_SECOND);
    // Captures stay queued when the configuration changes to single messages.
    if (session.getProfile().settlement().captureKind() == AcquirerProfile.CaptureKind.HOST) {
      startSender(session, Limit.SALE_CAPTURES, CaptureSender.CAPTURES_PER_SECOND);
    }
  }

  /**
   * Returns the time between two calls. A cut network holds the calls of up to two round trips
   * before an echo is overdue, and a second's limit must have room for them when it heals.
   */
  public static long computeIntervalNanos(int callsPerSecond, long roundTripNanos) {
    long heldNanos = 2 * Math.max(0, roundTripNanos - COVERED_ROUND_TRIP_NANOS);
    return (long) (TimeUnit.SECONDS.toNanos(1) / (callsPerSecond * UTILIZATION))
        + heldNanos / callsPerSecond;
  }

  private static void startSender(AcquirerSession session, Limit limit, int callsPerSecond) {
    session.schedule(
        START_DELAY_NANOS, new RateLimitedSender(session, limit, callsPerSecond).fetcher::start);
  }

  private void sendDueCalls() {
    returnExcessCalls();
    long nowNanos = session.getNowNanos();
    // No contract limits operations, so they need no room.
    long intervalNanos =
        computeIntervalNanos(
            rate.getCallsPerSecond(), window == null ? session.getRoundTripNanos() : 0);
    postponeSending(nowNanos - MAX_CATCH_UP_NANOS);
    while (fetcher.hasCalls() && nowNanos - nextSendNanos >= 0) {
      nextSendNanos += intervalNanos;
      sendCall(fetcher.removeCall());
    }
    if (fetcher.hasCalls() && !isTimerSet) {
      isTimerSet = true;
      session.schedule(
          nextSendNanos - nowNanos,
          () -> {
            isTimerSet = false;
            sendDueCalls();
          });
    }
    int maxCount = Math.clamp(MAX_BUFFER_DELAY_NANOS / intervalNanos, 1, bufferSize);
    fetcher.fillBuffer(window == null ? maxCount : Math.min(maxCount, window.getFreeCount()));
  }

  private void postponeSending(long earliestNanos) {
    if (earliestNanos - nextSendNanos > 0) {
      nextSendNanos = earliestNanos;
    }
  }

  private void sendCall(FetchedCall fetched) {
    if (window != null) {
      window.recordSend();
    }
    if (fetched.call().hasAttempt()) {
      session.submitOperation(
          fetched.call().getAttempt(),
          result ->
              reportResult(
                  fetched, AcquirerResult.newBuilder().setStatus(toStatus(result)).build()));
    } else {
      AcquirerCall call = fetched.call().getCall().toBuilder().setPaced(true).build();
      session.callAcquirerOnce(call, result -> reportResult(fetched, result));
    }
  }

  private static Status toStatus(SubmissionResult result) {
    return switch (result) {
      case SubmissionResult.Completed completed ->
          completed.view().getOperation().getOutcome() == Outcome.NOT_SENT
              ? Status.NOT_SENT
              : Status.OK;
      case SubmissionResult.Rejected _ -> Status.REJECTED;
      case SubmissionResult.Pending _ -> Status.UNKNOWN;
      case SubmissionResult.Unavailable(SubmissionResult.Reason reason) ->
          reason == SubmissionResult.Reason.SHARD_TIMEOUT ? Status.UNKNOWN : Status.NOT_SENT;
    };
  }

  private void reportResult(FetchedCall fetched, AcquirerResult result) {
    Status status = result.getStatus();
    if (isRateAdaptive) {
      rate.recordResult(status, session.getNowNanos());
    }
    if (window != null && isRateAdaptive && status == Status.RATE_LIMITED) {
      window.releaseSlot();
      session.schedule(0, this::sendDueCalls);
    } else if (window != null) {
      long pauseNanos = CallResults.isPostponed(status) ? PROBE_PERIOD_NANOS : 0;
      // The slot stays occupied during the pause, and so no fetched call waits in the buffer.
      window.recordResult(status);
      session.schedule(
          pauseNanos,
          () -> {
            window.releaseSlot();
            sendDueCalls();
          });
    } else if (status == Status.RATE_LIMITED) {
      postponeSending(session.getNowNanos() + RATE_LIMITED_PAUSE_NANOS);
    }
    sendReport(fetched, result);
  }

  /** A lower rate would keep these calls in the buffer until their leaders ignore the results. */
  private void returnExcessCalls() {
    while (isRateAdaptive && fetcher.getBufferedCount() > rate.getCallsPerSecond()) {
      sendReport(
          fetcher.removeCall(), AcquirerResult.newBuilder().setStatus(Status.NOT_SENT).build());
    }
  }

  private void sendReport(FetchedCall fetched, AcquirerResult result) {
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
