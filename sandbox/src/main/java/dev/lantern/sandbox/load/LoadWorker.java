package dev.lantern.sandbox.load;

import static dev.lantern.sandbox.load.RunClock.MICROS_PER_SECOND;

import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Failure;
import dev.lantern.sandbox.history.proto.Result;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Acts as a share of the merchants: submits payments on schedule and repeats each with its key
 * until it has a final response, by retries or else by outcome checks. All state belongs to one
 * event loop, and each tick sends whatever is due.
 */
final class LoadWorker implements Request.Listener {
  private static final long HISTORY_FLUSH_INTERVAL_US = 100_000;
  private static final long INITIAL_BACKOFF_US = 500_000;
  private static final long MAX_BACKOFF_US = 5_000_000;
  private static final double CHANGED_REQUEST_SHARE = 0.1;

  /** Bounds a tick that has fallen behind, so that the loop still reads responses. */
  private static final int MAX_ARRIVALS_PER_TICK = 2_000;

  /**
   * The warm-up skips arrivals while this many connections are being opened. Cold JVMs take 10 ms
   * for a handshake, and each late one makes its merchant open another, so an open-loop warm-up
   * left a backlog that lasted into the measured time (journal/cold-start-backlog.md).
   */
  static final int MAX_WARM_UP_CONNECTING_COUNT = 32;

  private record DelayedRequest(long dueAtUs, MerchantOperation operation, Cause cause) {}

  private final RunContext run;
  private final double trafficShare;
  private final LoadProfile profile;
  private final RunClock clock;
  private final EventLoop loop;
  private final Consumer<List<Exchange>> history;
  private final SplittableRandom random;
  private final OperationFactory operations;
  private final Merchants merchants;
  private final SavedCards savedCards;
  private final RetryTargets retryTargets;
  private final Routes routes;
  private final int maxUnresolvedCount;
  private final PriorityQueue<DelayedRequest> delayedRequests =
      new PriorityQueue<>(Comparator.comparingLong(DelayedRequest::dueAtUs));
  private final CompletableFuture<Void> connected = new CompletableFuture<>();
  private final CompletableFuture<Void> finished = new CompletableFuture<>();

  private @Nullable Schedule schedule;
  private List<Exchange> exchanges = new ArrayList<>();
  private long startUs;
  private long nextHistoryFlushAtUs;
  private long drainDeadlineUs = Long.MAX_VALUE;
  private int unresolvedCount;
  private int outstandingRequestCount;
  private int recordedConnectionCount;

  LoadWorker(
      RunContext run,
      Merchants merchants,
      Routes.Connectors connectors,
      EventLoop loop,
      SplittableRandom random,
      Consumer<List<Exchange>> history) {
    this.run = run;
    this.trafficShare = merchants.getTotalShare();
    this.profile = run.profile();
    this.clock = run.clock();
    this.loop = loop;
    this.random = random;
    this.history = history;
    operations = new OperationFactory(merchants, profile, random);
    this.merchants = merchants;
    savedCards = new SavedCards(operations, random, profile, trafficShare);
    retryTargets = new RetryTargets(random);
    routes = new Routes(run, connectors, loop, this);
    maxUnresolvedCount = profile.maxUnresolvedCount / run.partition().count();
  }

  /** Starts ticking. The result completes once there is a connection to the merchant URL. */
  CompletableFuture<Void> connect() {
    var ticks =
        loop.scheduleWithFixedDelay(
            this::runTick, 0, profile.getTickPeriod().toNanos(), TimeUnit.NANOSECONDS);
    ticks.addListener(result -> finished.completeExceptionally(result.cause()));
    finished.whenComplete((_, _) -> ticks.cancel(false));
    return connected;
  }

  String getLastCloseReason() {
    return loop.submit(routes.multiplexedPool::getLastCloseReason).syncUninterruptibly().getNow();
  }

  /** The result completes when every exchange has been passed to the history. */
  CompletableFuture<Void> startSubmitting(long startUs) {
    loop.execute(() -> {
      this.startUs = startUs;
      schedule = Schedule.create(run, trafficShare, startUs, random);
    });
    return finished;
  }

  /** Submits nothing from {@code stopUs} on, and ends at {@code deadlineUs} at the latest. */
  void stopSubmitting(long stopUs, long deadlineUs) {
    loop.execute(() -> {
      drainDeadlineUs = Math.min(drainDeadlineUs, deadlineUs);
      if (schedule != null) {
        schedule.stopAt(stopUs);
      }
    });
  }

  private void runTick() {
    long nowUs = clock.getNowUs();
    if (schedule != null) {
      submitPayments(schedule.payments(), nowUs);
      sendProbes(schedule.probes(), nowUs);
      sendStorm(schedule.stormRetries(), nowUs, routes::send);
      sendStorm(schedule.stormConnections(), nowUs, routes.singleUseConnections::send);
      sendDelayedRequests(nowUs);
    }
    routes.finishTick(nowUs);
    if (!connected.isDone() && routes.multiplexedPool.isConnected()) {
      connected.complete(null);
    }
    boolean isDrained =
        schedule != null
            && schedule.payments().isFinished(nowUs)
            && unresolvedCount == 0
            && outstandingRequestCount == 0;
    if (isDrained || nowUs >= drainDeadlineUs) {
      routes.close("Load run ended");
      flushHistory(nowUs);
      finished.complete(null);
    } else if (nowUs >= nextHistoryFlushAtUs) {
      flushHistory(nowUs);
    }
  }

  private void submitPayments(ArrivalProcess arrivals, long nowUs) {
    for (int count = 0; count < MAX_ARRIVALS_PER_TICK && arrivals.isDue(nowUs); count++) {
      long dueAtUs = arrivals.takeDueTimeUs();
      boolean isWarmUp = dueAtUs - startUs < profile.warmUpSeconds * MICROS_PER_SECOND;
      if (isWarmUp && routes.getConnectingCount() >= MAX_WARM_UP_CONNECTING_COUNT) {
        continue;
      }
      MerchantOperation payment = createArrival(dueAtUs);
      if (payment == null) {
        continue;
      }
      if (profile.isPooled() && profile.stormRate > 0) {
        payment.isAwaited = true;
        retryTargets.addAwaited(payment);
      }
      submitOperation(payment, routes::send, nowUs);
      if (random.nextDouble() < profile.replayShare) {
        MerchantOperation completed = retryTargets.drawCompleted();
        if (completed != null) {
          boolean isChanged =
              completed.payment == null
                  && !completed.specification.isConfirmation()
                  && !completed.specification.isCustomerChange()
                  && random.nextDouble() < CHANGED_REQUEST_SHARE;
          Cause cause = isChanged ? Cause.CHANGED_REQUEST : Cause.REPLAY;
          routes.send(createRequest(completed, cause, dueAtUs, nowUs));
        }
      }
    }
  }

  private @Nullable MerchantOperation createArrival(long dueAtUs) {
    if (profile.isRenewalStorm) {
      double warmUpUs = Math.max(1, profile.warmUpSeconds * MICROS_PER_SECOND);
      return savedCards.createStormRequest(merchants, dueAtUs, (dueAtUs - startUs) / warmUpUs);
    }
    return profile.savedCardShare > 0 && random.nextDouble() < profile.savedCardShare
        ? savedCards.createRequest(merchants, dueAtUs)
        : operations.createPayment(dueAtUs, false);
  }

  private void submitOperation(MerchantOperation operation, Consumer<Request> route, long nowUs) {
    Request request = createRequest(operation, Cause.FIRST_ATTEMPT, operation.submittedAtUs, nowUs);
    if (unresolvedCount < maxUnresolvedCount) {
      unresolvedCount++;
      route.accept(request);
    } else {
      recordExchange(
          endRequest(request)
              .setFailure(Failure.NOT_SENT)
              .setError("Not sent: --max-unresolved reached"));
    }
  }

  /** Alternates new payments and replays, since a deposed gateway may answer neither. */
  private void sendProbes(ArrivalProcess arrivals, long nowUs) {
    while (arrivals.isDue(nowUs)) {
      long dueAtUs = arrivals.takeDueTimeUs();
      for (ConnectionPool pool : routes.gatewayPools) {
        MerchantOperation completed = random.nextBoolean() ? retryTargets.drawCompleted() : null;
        if (completed == null) {
          submitOperation(operations.createPayment(dueAtUs, true), pool::send, nowUs);
        } else {
          Request replay = createRequest(completed, Cause.REPLAY, dueAtUs, nowUs);
          replay.isProbe = true;
          pool.send(replay);
        }
      }
    }
  }

  private void sendStorm(ArrivalProcess arrivals, long nowUs, Consumer<Request> route) {
    for (int count = 0; count < MAX_ARRIVALS_PER_TICK && arrivals.isDue(nowUs); count++) {
      long dueAtUs = arrivals.takeDueTimeUs();
      MerchantOperation operation = retryTargets.drawForStorm(nowUs);
      if (operation != null) {
        route.accept(createRequest(operation, Cause.RETRY_STORM, dueAtUs, nowUs));
      }
    }
  }

  private void sendDelayedRequests(long nowUs) {
    while (!delayedRequests.isEmpty() && delayedRequests.element().dueAtUs() <= nowUs) {
      DelayedRequest next = delayedRequests.remove();
      if (!next.operation().isCompleted()) {
        routes.send(createRequest(next.operation(), next.cause(), next.dueAtUs(), nowUs));
      }
    }
  }

  private Request createRequest(MerchantOperation operation, Cause cause, long dueUs, long nowUs) {
    outstandingRequestCount++;
    return new Request(operation, cause, dueUs, nowUs);
  }

  @Override
  public void handleResponse(Request request, Http2Headers headers, byte[] body) {
    Exchange.Builder exchange = endRequest(request);
    ResponseChecker.checkResponse(request, headers, body, exchange);
    Result result = exchange.getResult();
    MerchantOperation operation = request.operation;
    boolean isAbandoned =
        profile.abandonsRefusals
            && result == Result.REFUSED
            && request.cause == Cause.FIRST_ATTEMPT;
    // A retry that overtakes the first response lacks the acquirer's time, so it is not measured.
    if (!operation.isCompleted()
        && !operation.isAwaited
        && result != Result.PENDING
        && (result != Result.REFUSED || isAbandoned)) {
      completeOperation(operation, exchange);
    }
    long retryAfterUs =
        result == Result.PENDING
            ? headers.getInt(HttpHeaderNames.RETRY_AFTER, 0) * MICROS_PER_SECOND
            : 0;
    scheduleRetry(request, exchange.getReceivedAtUs(), retryAfterUs);
    recordExchange(exchange);
  }

  @Override
  public void handleFailure(Request request, Failure failure, String reason) {
    Exchange.Builder exchange = endRequest(request).setFailure(failure).setError(reason);
    scheduleRetry(request, exchange.getReceivedAtUs(), 0);
    recordExchange(exchange);
  }

  /** An invalid response ends the operation too: a retry would only repeat the error. */
  private void completeOperation(MerchantOperation operation, Exchange.Builder exchange) {
    operation.complete(exchange.setCompletedOperation(true));
    unresolvedCount--;
    if (operation.hasOutcome()) {
      retryTargets.addCompleted(operation);
    }
    long nowUs = exchange.getReceivedAtUs();
    if (exchange.getResult() == Result.APPROVED) {
      operations.createFollowUps(operation, nowUs).forEach(this::scheduleOperation);
    }
    operations
        .continueCheckout(operation, exchange.getResult(), nowUs)
        .forEach(this::scheduleOperation);
    savedCards.continueSubscription(operation, exchange).ifPresent(this::scheduleOperation);
  }

  private void scheduleOperation(MerchantOperation operation) {
    unresolvedCount++;
    delayedRequests.add(
        new DelayedRequest(operation.submittedAtUs, operation, Cause.FIRST_ATTEMPT));
  }

  /**
   * A retry backs off as Stripe's SDKs do: from 0.5 s, doubling up to 5 s, less up to half as
   * jitter. An outcome check always takes the longest backoff, to add little load.
   */
  private void scheduleRetry(Request request, long nowUs, long retryAfterUs) {
    MerchantOperation operation = request.operation;
    if (operation.isCompleted() || request.cause == Cause.RETRY_STORM) {
      return;
    }
    long backoffUs =
        profile.isPooled()
            ? MAX_BACKOFF_US
            : Math.min(MAX_BACKOFF_US, INITIAL_BACKOFF_US << Math.min(operation.retryCount++, 4));
    long delayUs = Math.max(retryAfterUs, backoffUs - random.nextLong(backoffUs / 2));
    Cause cause = profile.isPooled() ? Cause.OUTCOME_CHECK : Cause.RETRY;
    delayedRequests.add(new DelayedRequest(nowUs + delayUs, operation, cause));
    if (!operation.isProbe) {
      retryTargets.addDisrupted(operation);
    }
  }

  private Exchange.Builder endRequest(Request request) {
    outstandingRequestCount--;
    if (request.cause == Cause.FIRST_ATTEMPT) {
      request.operation.isAwaited = false;
    }
    return request.describe().setReceivedAtUs(clock.getNowUs());
  }

  private void recordExchange(Exchange.Builder exchange) {
    int countChange = routes.getConnectionCount() - recordedConnectionCount;
    recordedConnectionCount += countChange;
    exchanges.add(exchange.setConnectionCountChange(countChange).build());
  }

  private void flushHistory(long nowUs) {
    nextHistoryFlushAtUs = nowUs + HISTORY_FLUSH_INTERVAL_US;
    if (!exchanges.isEmpty()) {
      history.accept(exchanges);
      exchanges = new ArrayList<>(exchanges.size());
    }
  }
}
