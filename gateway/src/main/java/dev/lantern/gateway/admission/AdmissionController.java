package dev.lantern.gateway.admission;

import dev.lantern.common.health.LoopDelay;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.RefusalReason;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when one gateway loop starts each request. A refused request has not been decoded, and
 * has caused no journal write. An operation needs room in the {@link RequestBudget}, a credit of
 * the acquirers until its response, and a credit of its shard until its intent. A slow or dead
 * shard therefore delays only its own requests. Reads have credits of their own.
 */
public final class AdmissionController {
  /** Stands for the shard of a request whose idempotency key does not determine one. */
  public static final int ANY_SHARD = 0;

  // Shared equally by the shards. The most credits allow 60,000 intents a second of 65 ms each.
  private static final int MAX_CREDIT_COUNT = 4_096;
  private static final int REST_CREDIT_COUNT = 1_536;
  private static final int START_CREDIT_COUNT = 256;

  private static final int MIN_SHARD_CREDIT_COUNT = 8;

  private static final CreditLimit.Bounds ANY_SHARD_BOUNDS =
      new CreditLimit.Bounds(
          /* minCount= */ 64, /* startCount= */ 256, /* restCount= */ 1_024, /* maxCount= */ 2_048);

  /**
   * A disk, a follower or a store of release 0.3.0 reports no delay. An intent's latency above this
   * counts as one, so that intents still meet their send deadline.
   */
  private static final long MAX_INTENT_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  /** The edges' credits act first. This delay of the loop limits direct connections too. */
  private static final long ALLOWED_LOOP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A shard without a commit for this long is unavailable, and not just overloaded. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  // A shard is much slower than the rest after this pause, or below this part of the median
  // credits.
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int SLOW_SHARD_DIVISOR = 4;

  /** Held requests and retries follow a takeover. They are finite, so they are not refused. */
  public static final long TAKEOVER_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long COLD_BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** Held requests are released while fewer than this many wait for a credit. */
  private static final int MAX_RELEASE_BACKLOG_COUNT = 32;

  private final Scheduler scheduler;
  private final IntToLongFunction storeDelays;
  private final LoopDelay loopDelay;
  private final IntentLatency intentLatency;
  private final MerchantRates rates = new MerchantRates(WaitQueue.TICK_NANOS / 1e9);
  private final RequestBudget budget;
  private final AcquirerCredits acquirerCredits = new AcquirerCredits();
  private final CreditQueue<Ticket> acquirerQueue;

  /** Indexed by shard, from {@link #ANY_SHARD}. */
  private final List<Shard> shards;

  private final List<CreditQueue<Ticket>> queues;
  private final int[] creditCounts;
  private int tickStartCount;
  private int previousTickStartCount;

  /**
   * Half of {@code maxRequestCount} may wait for the shards. {@code storeDelays} maps a shard to
   * the queue delay that its leader has reported, in nanoseconds, or to 0.
   */
  public AdmissionController(
      Scheduler scheduler,
      int paymentShardCount,
      int maxRequestCount,
      IntToLongFunction storeDelays) {
    this.scheduler = scheduler;
    this.storeDelays = storeDelays;
    loopDelay = new LoopDelay(scheduler);
    intentLatency = new IntentLatency(scheduler.getMonotonicNanos());
    budget = new RequestBudget(maxRequestCount);
    creditCounts = new int[paymentShardCount];
    acquirerQueue =
        new CreditQueue<>(
            scheduler,
            acquirerCredits::getCount,
            maxRequestCount / 4,
            Ticket::requestShardCredit,
            Ticket::refuseRequest);
    IntUnaryOperator share = count -> Math.max(MIN_SHARD_CREDIT_COUNT, count / paymentShardCount);
    CreditLimit.Bounds bounds =
        new CreditLimit.Bounds(
            MIN_SHARD_CREDIT_COUNT,
            share.applyAsInt(START_CREDIT_COUNT),
            share.applyAsInt(REST_CREDIT_COUNT),
            share.applyAsInt(MAX_CREDIT_COUNT));
    int maxWaitingCount = maxRequestCount / 2 / paymentShardCount;
    shards =
        IntStream.rangeClosed(ANY_SHARD, paymentShardCount)
            .mapToObj(number ->
                new Shard(number, number == ANY_SHARD ? ANY_SHARD_BOUNDS : bounds, maxWaitingCount))
            .toList();
    queues =
        Stream.concat(Stream.of(acquirerQueue), shards.stream().map(shard -> shard.queue)).toList();
    scheduler.schedulePeriodically(WaitQueue.TICK_NANOS, this::runTick);
  }

  /** Starts, queues or refuses {@code request}. {@code shard} counts from 1, or is ANY_SHARD. */
  public void submitRequest(AdmissionRequest request, int shard) {
    rates.recordRequest(request.getMerchantNumber());
    loopDelay.recordWork();
    if (!budget.tryAcquire(request.getSizeBytes())) {
      request.refuse(RefusalReason.MEMORY_BUDGET);
      return;
    }
    Ticket ticket = new Ticket(request, shards.get(shard));
    (shard == ANY_SHARD ? ticket.shard.queue : acquirerQueue)
        .submitRequest(request.getMerchantNumber(), ticket);
  }

  /**
   * Counts stored data that a started request has loaded, as if it were one more request. Each
   * success needs one call of {@link #releaseStoredData}.
   */
  public boolean tryAdmitStoredData(int sizeBytes) {
    return budget.tryAcquire(sizeBytes);
  }

  public void releaseStoredData(int sizeBytes) {
    budget.release(sizeBytes);
  }

  /** Reports that a payment was refused because every acquirer is at its in-flight cap. */
  public void recordFullAcquirers() {
    acquirerCredits.recordFullAcquirers(acquirerQueue.getOpenCount());
  }

  /** Reports that the gateway has started to serve, and that its stores may be cold. */
  public void expectTakeoverBacklog() {
    queues.forEach(queue -> queue.suspendShedding(TAKEOVER_BACKLOG_NANOS));
    shards.forEach(shard -> shard.limit.restartLimit(scheduler.getMonotonicNanos()));
  }

  /**
   * Reports that merchants are waiting for a process that has not served yet. It will be behind
   * until its code is compiled, and refusals do not shorten that time (journal/start-up.md).
   */
  public void expectBacklog() {
    queues.forEach(queue -> queue.suspendShedding(COLD_BACKLOG_NANOS));
  }

  /** Refuses every request that has not started. A deposed gateway could not serve them. */
  public void refuseWaitingRequests() {
    queues.forEach(CreditQueue::refuseWaitingRequests);
  }

  /** Returns the number of requests that are waiting or started, and have no response. */
  public int getOpenRequestCount() {
    return budget.getCount();
  }

  public int getWaitingRequestCount() {
    return queues.stream().mapToInt(CreditQueue::getWaitingCount).sum();
  }

  /**
   * Returns the time in which the loop starts as many operations as wait. That omits a few shards
   * that are much slower than the rest. Their excess is refused here, because an edge does not know
   * a request's shard.
   */
  public long getBacklogNanos() {
    int startCount = Math.max(1, Math.max(tickStartCount, previousTickStartCount));
    return countBacklog() * WaitQueue.TICK_NANOS / startCount;
  }

  /** Returns whether a held request would start without delaying the new ones. */
  public boolean hasSpareCredits() {
    return countBacklog() < MAX_RELEASE_BACKLOG_COUNT;
  }

  /** Returns the recent latency of intents, which is negative if there were none. */
  public long getIntentLatencyNanos() {
    return intentLatency.getLatencyNanos(scheduler.getMonotonicNanos());
  }

  /** Callable from any thread. */
  public HeaviestMerchants getHeaviestMerchants() {
    return rates.getHeaviestMerchants();
  }

  private int countBacklog() {
    long nowNanos = scheduler.getMonotonicNanos();
    for (int index = 0; index < creditCounts.length; index++) {
      creditCounts[index] = shards.get(index + 1).getUsefulCreditCount(nowNanos);
    }
    Arrays.sort(creditCounts);
    int minCreditCount = creditCounts[creditCounts.length / 2] / SLOW_SHARD_DIVISOR;
    int count = acquirerQueue.getWaitingCount();
    for (Shard shard : shards) {
      if (shard.number != ANY_SHARD && shard.getUsefulCreditCount(nowNanos) >= minCreditCount) {
        count += shard.queue.getWaitingCount();
      }
    }
    return count;
  }

  private void runTick() {
    previousTickStartCount = tickStartCount;
    tickStartCount = 0;
    rates.startTick();
    acquirerCredits.runTick(acquirerQueue.getOpenCount());
    queues.forEach(CreditQueue::runTick);
  }

  /** The credits and the waiting requests of one shard. */
  private final class Shard {
    private final int number;
    private final CreditLimit limit;
    private final CreditQueue<Ticket> queue;
    private long lastProgressNanos = scheduler.getMonotonicNanos();

    private Shard(int number, CreditLimit.Bounds bounds, int maxWaitingCount) {
      this.number = number;
      limit = new CreditLimit(bounds, lastProgressNanos);
      queue =
          new CreditQueue<>(
              scheduler,
              limit::getCount,
              maxWaitingCount,
              Ticket::startRequest,
              this::refuseTicket);
    }

    /** Returns 0 if requests wait for a shard that commits nothing. */
    private int getUsefulCreditCount(long nowNanos) {
      boolean isPaused = queue.getWaitingCount() > 0 && nowNanos - lastProgressNanos >= PAUSE_NANOS;
      return isPaused ? 0 : limit.getCount();
    }

    private void refuseTicket(Ticket ticket, RefusalReason reason) {
      boolean isStalled =
          reason != RefusalReason.NOT_ACTIVE
              && scheduler.getMonotonicNanos() - lastProgressNanos >= STALL_NANOS;
      ticket.refuseRequest(isStalled ? RefusalReason.SHARD_STALLED : reason);
    }

    /**
     * Takes the queue delays at the end of a request that took its credit at {@code startNanos}.
     */
    private void recordDelay(long startNanos, long nowNanos) {
      long delayNanos = loopDelay.getStandingDelayNanos() - ALLOWED_LOOP_DELAY_NANOS;
      int storeShard = number;
      if (number == ANY_SHARD) {
        storeShard = 1 + scheduler.getRandom().nextInt(creditCounts.length);
      } else {
        delayNanos = Math.max(delayNanos, nowNanos - startNanos - MAX_INTENT_LATENCY_NANOS);
      }
      limit.recordUsage(queue.getOpenCount());
      limit.recordDelay(
          Math.max(delayNanos, storeDelays.applyAsLong(storeShard)), /* weight= */ 1, startNanos, nowNanos);
    }
  }

  /** One request's entry in the queues, and then its credits. */
  private final class Ticket implements AdmissionRequest.Permit {
    private final Shard shard;
    private final int sizeBytes;

    /** Null from the start on, because it holds a card number. */
    private @Nullable AdmissionRequest request;

    private long startNanos;
    private boolean hasAcquirerCredit;
    private boolean hasShardCredit;

    private Ticket(AdmissionRequest request, Shard shard) {
      this.request = request;
      this.shard = shard;
      this.sizeBytes = request.getSizeBytes();
    }

    @Override
    public void recordIntent() {
      if (hasShardCredit) {
        long nowNanos = scheduler.getMonotonicNanos();
        shard.lastProgressNanos = nowNanos;
        shard.recordDelay(startNanos, nowNanos);
        intentLatency.recordIntent(startNanos, nowNanos);
        releaseShardCredit(nowNanos);
      }
    }

    @Override
    public void release() {
      budget.release(sizeBytes);
      if (hasShardCredit) {
        long nowNanos = scheduler.getMonotonicNanos();
        if (shard.number == ANY_SHARD) {
          shard.lastProgressNanos = nowNanos;
          shard.recordDelay(startNanos, nowNanos);
        } else if (nowNanos - startNanos > MAX_INTENT_LATENCY_NANOS) {
          // A fast replay says nothing about commits. A slow one does, as does a timeout.
          shard.recordDelay(startNanos, nowNanos);
        }
        releaseShardCredit(nowNanos);
      }
      if (hasAcquirerCredit) {
        acquirerQueue.releaseCredit();
      }
    }

    private void requestShardCredit() {
      hasAcquirerCredit = true;
      shard.queue.submitRequest(getRequest().getMerchantNumber(), this);
    }

    private void startRequest() {
      AdmissionRequest startedRequest = getRequest();
      request = null;
      hasShardCredit = true;
      startNanos = scheduler.getMonotonicNanos();
      tickStartCount++;
      intentLatency.recordStart(startNanos);
      shard.limit.recordUsage(shard.queue.getOpenCount());
      startedRequest.start(this);
    }

    private void refuseRequest(RefusalReason reason) {
      release();
      getRequest().refuse(reason);
    }

    private void releaseShardCredit(long nowNanos) {
      hasShardCredit = false;
      intentLatency.recordEnd(nowNanos);
      shard.queue.releaseCredit();
    }

    private AdmissionRequest getRequest() {
      return Objects.requireNonNull(request, "The request has started");
    }
  }
}
