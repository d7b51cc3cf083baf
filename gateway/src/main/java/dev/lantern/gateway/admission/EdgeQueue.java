package dev.lantern.gateway.admission;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.RefusalReason;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The new requests of one edge loop for which no serving gateway has room, in fair order. An edge
 * checks no API key, so a hash of the key stands for the merchant.
 */
public final class EdgeQueue<T> {
  /** Outlasts the backlog of retries that follows a takeover. */
  private static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A small merchant shares its rate with a given heavy one with a probability of 2^-16. */
  private static final int MERCHANT_HASH_BITS = 16;

  private final Scheduler scheduler;
  private final BiConsumer<T, RefusalReason> refuser;
  private final MerchantRates rates = new MerchantRates(TICK_NANOS / 1e9);
  private final FairQueue<T> requests;
  private final long hashMultiplier;

  /** The caller bounds the size. {@code refuser} receives each request that is shed. */
  public EdgeQueue(Scheduler scheduler, BiConsumer<T, RefusalReason> refuser) {
    this.scheduler = scheduler;
    this.refuser = refuser;
    this.requests = new FairQueue<>(scheduler.getRandom());
    this.hashMultiplier = scheduler.getRandom().nextLong() | 1;
    scheduler.schedulePeriodically(TICK_NANOS, this::runTick);
  }

  public int getSize() {
    return requests.getSize();
  }

  /** Only queued requests count toward a rate, so an edge without a queue computes none. */
  public void addRequest(T request, @Nullable String authorization) {
    long hash = Objects.hashCode(authorization) * hashMultiplier;
    double merchantRate = rates.recordRequest((int) (hash >>> (Long.SIZE - MERCHANT_HASH_BITS)));
    long deadlineNanos = scheduler.getMonotonicNanos() + WAIT_TIMEOUT_NANOS;
    requests.addEntry(
        new FairQueue.Entry<>(
            request, merchantRate, requests.drawLevel(merchantRate), deadlineNanos));
  }

  /** Removes the next request to send. The queue must not be empty. */
  public T removeRequest() {
    return requests.removeLightest().request();
  }

  /**
   * Sheds the heaviest request, or returns false if there is none, its merchant is small or {@code
   * mayShed} rejects it. That also receives an estimate of the merchant's queued request count.
   */
  public boolean tryShedHeavyRequest(BiPredicate<T, Double> mayShed) {
    if (getSize() == 0) {
      return false;
    }
    FairQueue.Entry<T> heaviest = requests.getHeaviest();
    if (heaviest.merchantRate() <= ShardQueue.MIN_EXCESS_RATE
        || !mayShed.test(heaviest.request(), heaviest.merchantRate() * WAIT_TIMEOUT_NANOS / 1e9)) {
      return false;
    }
    shedEntry(requests.removeHeaviest());
    return true;
  }

  private void runTick() {
    rates.startTick();
    requests.removeExpired(scheduler.getMonotonicNanos(), this::shedEntry);
  }

  private void shedEntry(FairQueue.Entry<T> entry) {
    refuser.accept(entry.request(), ShardQueue.describeOverload(entry.merchantRate()));
  }
}
