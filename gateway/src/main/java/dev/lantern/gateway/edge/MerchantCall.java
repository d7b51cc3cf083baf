package dev.lantern.gateway.edge;

import dev.lantern.common.fairness.FairQueue;
import dev.lantern.gateway.proto.ForwardResponse;
import dev.lantern.gateway.proto.ForwardedContent;
import dev.lantern.gateway.request.ForwardingCodec;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One merchant request at an edge, from its arrival to its response. */
final class MerchantCall {

  /** The official SDKs give up after 80 s. */
  private static final long MAX_WAIT_SECONDS = 70;

  /** Above an undelayed lookup of a key. Clients retry only after a longer time. */
  private static final long MIN_OVERTAKEN_AGE_MILLIS = 250;

  private static final long CHECKOUT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** A relay or a surviving gateway offers the acquirer's response to a new leader within this. */
  private static final long OFFER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final Pattern WAIT_PREFERENCE =
      Pattern.compile(
          "(?:^|,)\\s*wait\\s*=\\s*\"?(\\d{1,9})\"?\\s*(?:$|[,;])", Pattern.CASE_INSENSITIVE);

  /** Increases with the time of arrival. */
  final long number;

  final long arrivalNanos;
  final MerchantRequest request;
  final ForwardedContent content;
  final Consumer<MerchantResponse> responder;

  // Where the CallBudget counts the call, and its neighbors on the same connection.
  CallBudget.@Nullable Share share;
  @Nullable MerchantCall olderCall;
  @Nullable MerchantCall newerCall;

  /** Set if the call has been in the fair queue. */
  FairQueue.@Nullable Entry<MerchantCall> queueEntry;

  /** The session of the attempt in flight, if there is one. */
  @Nullable GatewaySession session;

  long attemptNumber;

  /** The latest 202, which is the response if no decision comes in time. */
  @Nullable ForwardResponse pendingResponse;

  /** When the first 202 arrived. */
  long firstPendingNanos;

  /** The age at which the call is answered with that 202. */
  long waitNanos;

  /** The latest 503. */
  @Nullable ForwardResponse refusal;

  /** Not 0 while serving gateways refuse the request, which they have since the time below. */
  long retryDelayNanos;

  long firstRefusalNanos;

  /** An attempt ended without its result, so the operation may exist. */
  boolean hasUnknownResult;

  /** The attempt in flight is a watch, and not the request. */
  boolean isWatching;

  boolean isFinished;

  MerchantCall(
      long number,
      UUID id,
      MerchantRequest request,
      Consumer<MerchantResponse> responder,
      long nowNanos) {
    this.number = number;
    this.arrivalNanos = nowNanos;
    this.request = request;
    this.responder = responder;
    this.content =
        ForwardingCodec.encodeRequest(request)
            .setCallIdHigh(id.getMostSignificantBits())
            .setCallIdLow(id.getLeastSignificantBits())
            .build();
  }

  /**
   * Returns whether this call may get its 202 early, to return its connection to a pool that cannot
   * open another. That holds once it is late for a checkout, if a takeover left its operation in
   * doubt. Such calls otherwise occupy most of a busy pool for 20 s (journal/retry-storm.md).
   */
  boolean mayYieldConnection(long nowNanos, long epochStartMillis) {
    return isWatching
        && pendingResponse instanceof ForwardResponse pending
        && pending.getPendingCreatedAtMs() < epochStartMillis
        && nowNanos - arrivalNanos >= CHECKOUT_TIMEOUT_NANOS
        && nowNanos - firstPendingNanos >= OFFER_TIMEOUT_NANOS
        && request.getHead().preference() == null;
  }

  /**
   * Returns the age at which this call is answered with {@code pending} (RFC 7240, 4.3).
   *
   * <p>A call that was delayed, and is older than its operation, was overtaken by a retry. It may
   * be the merchant's first call, so it waits as the operation's creator does. A wrong clock
   * changes only that wait.
   */
  long computeWaitNanos(ForwardResponse pending, long nowNanos, long wallClockMillis) {
    long ageMillis =
        TimeUnit.NANOSECONDS.toMillis(nowNanos - arrivalNanos + request.getHandshakeNanos());
    boolean isOvertaken =
        ageMillis >= MIN_OVERTAKEN_AGE_MILLIS
            && wallClockMillis - ageMillis < pending.getPendingCreatedAtMs();
    long seconds = isOvertaken ? pending.getCreatorWaitSeconds() : pending.getWaitSeconds();
    if (request.getHead().preference() instanceof String preference) {
      Matcher matcher = WAIT_PREFERENCE.matcher(preference);
      if (matcher.find()) {
        seconds = Math.min(MAX_WAIT_SECONDS, Long.parseLong(matcher.group(1)));
      }
    }
    return TimeUnit.SECONDS.toNanos(seconds);
  }
}
