package dev.lantern.gateway.admission;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.RefusalReason;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Decides when one event loop starts each request. A refused request has not been decoded, and has
 * caused no journal write. A request passes the {@link RateLimiter}, the {@link RequestBudget} and
 * its shard's {@link ShardQueue}, so that a slow or dead shard delays only its own requests.
 */
public final class AdmissionController {
  /** Stands for the shard of a request whose idempotency key does not determine one. */
  public static final int ANY_SHARD = 0;

  /** Shared equally by the shards. It allows 60,000 intents a second that take 65 ms each. */
  private static final int MAX_OPEN_COUNT = 4_096;

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Scheduler scheduler;
  private final IntentLatency intentLatency;
  private final RateLimiter rateLimiter;
  private final RequestBudget budget;
  private final List<ShardQueue> queues;

  /** Half of {@code maxRequestCount} may wait for the shards; the rest is for started requests. */
  public AdmissionController(Scheduler scheduler, int paymentShardCount, int maxRequestCount) {
    this.scheduler = scheduler;
    intentLatency = new IntentLatency(scheduler.getMonotonicNanos());
    rateLimiter = new RateLimiter(scheduler);
    budget = new RequestBudget(maxRequestCount);
    int maxOpenCount = Math.ceilDiv(MAX_OPEN_COUNT, paymentShardCount);
    int maxWaitingCount = maxRequestCount / 2 / paymentShardCount;
    queues =
        Stream.generate(() ->
                new ShardQueue(scheduler, budget, intentLatency, maxOpenCount, maxWaitingCount))
            .limit(paymentShardCount)
            .toList();
    scheduler.schedulePeriodically(TICK_NANOS, this::runTick);
  }

  /** Starts, queues or refuses {@code request}. {@code shard} counts from 1, or is ANY_SHARD. */
  public void submitRequest(AdmissionRequest request, int shard) {
    double merchantRate = rateLimiter.recordRequest(request.getMerchantNumber());
    if (!rateLimiter.tryAdmit(merchantRate)) {
      request.refuse(ShardQueue.describeOverload(merchantRate));
    } else if (budget.tryAcquire(request.getSizeBytes())) {
      ShardQueue queue = shard == ANY_SHARD ? findLeastLoadedQueue() : queues.get(shard - 1);
      queue.submitRequest(request, merchantRate);
    } else {
      request.refuse(RefusalReason.MEMORY_BUDGET);
    }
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

  /** Refuses every request that has not started. A deposed gateway could not serve them. */
  public void refuseWaitingRequests() {
    queues.forEach(ShardQueue::refuseWaitingRequests);
  }

  public RateLimiter getRateLimiter() {
    return rateLimiter;
  }

  /** Returns the number of requests that are waiting or started, and have no response. */
  public int getOpenRequestCount() {
    return budget.getCount();
  }

  public int getWaitingRequestCount() {
    return queues.stream().mapToInt(ShardQueue::getWaitingCount).sum();
  }

  /** Returns the recent latency of intents, which is negative if there were none. */
  public long getIntentLatencyNanos() {
    return intentLatency.getLatencyNanos(scheduler.getMonotonicNanos());
  }

  private void runTick() {
    IntentWindow.equalizeWindows(
        queues.stream()
            .filter(queue -> queue.getWaitingCount() > 0)
            .map(ShardQueue::getWindow)
            .toList());
    queues.forEach(ShardQueue::runTick);
  }

  /** Reads take slots as well, so that they cannot displace payments, but never a dead shard's. */
  private ShardQueue findLeastLoadedQueue() {
    ShardQueue leastLoaded = queues.getFirst();
    for (ShardQueue queue : queues) {
      if (queue.getFreeSlotCount() > leastLoaded.getFreeSlotCount()) {
        leastLoaded = queue;
      }
    }
    return leastLoaded;
  }
}
