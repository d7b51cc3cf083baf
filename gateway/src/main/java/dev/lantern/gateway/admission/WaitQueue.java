package dev.lantern.gateway.admission;

import dev.lantern.common.fairness.FairQueue;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.RefusalReason;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/**
 * The requests that wait for a credit, in fair order by merchant, and the rule that sheds them.
 *
 * <p>A burst or a stall only delays requests. While the queue keeps growing although it moves, a
 * merchant's request is refused on arrival if the merchant's own backlog would delay it too long. A
 * merchant within its fair share has no backlog, and is refused only by the timeout.
 */
public final class WaitQueue<T> {
  /** The period at which the owner calls {@link #runTick}. */
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Covers the random bursts of a merchant whose mean rate is below the fair one. */
  private static final int BURST_COUNT = 8;

  // From the first second of an overload, only a flood is refused.
  private static final int FLOOD_TICK_COUNT = 10;
  private static final int MIN_FLOOD_BACKLOG_COUNT = 1_024;
  private static final double MAX_FLOOD_WAIT_TICKS = 50;

  // From the third second, every served request is meant to be in time for its checkout.
  private static final int LASTING_TICK_COUNT = 30;
  private static final double MAX_LASTING_WAIT_TICKS = 5;
  private static final long LASTING_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final int IDLE_TICK_COUNT = 10;
  private static final double SMOOTHING = 0.25;

  /** The departures follow the credits, which vary more than the capacity does. */
  private static final double CAPACITY_SMOOTHING = 0.05;

  private record Arrival<T>(FairQueue.Entry<T> entry, long arrivalNanos) {}

  private final Scheduler scheduler;
  private final long timeoutNanos;
  private final BiConsumer<T, RefusalReason> refuser;
  private final FairQueue<T> requests = new FairQueue<>(BURST_COUNT);
  private final Queue<Arrival<T>> arrivals = new ArrayDeque<>();
  private long sheddingStartNanos;
  private long maxBacklogCount = Long.MAX_VALUE;

  // The latest start time that was served, in this tick and in the last one with a departure. It is
  // below the virtual time while the merchants' bursts alone exceed the capacity.
  private long tickServedTime = Long.MIN_VALUE;
  private long servedTime;

  /** These requests still count in their merchants' backlogs. */
  private long outOfTurnCount;

  private int tickArrivalCount;
  private int tickDepartureCount;
  private int overloadTickCount;
  private int emptyTickCount;

  // Means over the recent ticks in which the queue moved.
  private double fairCountPerTick;
  private double arrivalsPerTick;
  private double departuresPerTick;

  /** The caller bounds the size. {@code refuser} receives each queued request that is shed. */
  public WaitQueue(Scheduler scheduler, long timeoutNanos, BiConsumer<T, RefusalReason> refuser) {
    this.scheduler = scheduler;
    this.timeoutNanos = timeoutNanos;
    this.refuser = refuser;
    this.sheddingStartNanos = scheduler.getMonotonicNanos();
  }

  public int getSize() {
    return requests.getSize();
  }

  public boolean isEmpty() {
    return requests.isEmpty();
  }

  /** Returns whether the next request's merchant is within its fair share. */
  public boolean hasLightRequest() {
    return requests.hasItemWithinShare();
  }

  /** Returns whether a new request of {@code merchantKey} must be refused, and counts it if so. */
  public boolean tryShedArrival(long merchantKey) {
    boolean isShed = !requests.isEmpty() && getBacklogCount(merchantKey) > maxBacklogCount;
    tickArrivalCount += isShed ? 1 : 0;
    return isShed;
  }

  public FairQueue.Entry<T> addRequest(long merchantKey, T request) {
    FairQueue.Entry<T> entry = requests.addItem(merchantKey, 1, request);
    arrivals.add(new Arrival<>(entry, scheduler.getMonotonicNanos()));
    tickArrivalCount++;
    return entry;
  }

  /** Removes the next request to serve. The queue must not be empty. */
  public T removeRequest() {
    tickDepartureCount++;
    tickServedTime = Math.max(tickServedTime, requests.getFirstStartTime());
    return requests.removeFirst();
  }

  /** Returns whether one merchant has sent over half of the requests since the queue formed. */
  public boolean hasDominantMerchant() {
    return !isEmpty() && 2 * getBacklogCount(requests.getLast().getKey()) > getSize() + outOfTurnCount;
  }

  /** Returns the request that has waited longest. The queue must not be empty. */
  public T getOldestRequest() {
    return Objects.requireNonNull(findOldestEntry().getItem());
  }

  /** Removes the request of {@link #getOldestRequest} to serve it out of its fair turn. */
  public T removeOldestRequest() {
    tickDepartureCount++;
    outOfTurnCount++;
    FairQueue.Entry<T> entry = findOldestEntry();
    // No turn has passed, so the fair rate must not seem to be higher.
    tickServedTime = getServedTime();
    return requests.removeEntry(entry);
  }

  /** Removes the request of {@code entry}, unless it has left. */
  public void cancelRequest(FairQueue.Entry<T> entry) {
    if (entry.getItem() != null) {
      requests.removeEntry(entry);
    }
  }

  /** Returns the newest request of the merchant with the largest backlog. It must exist. */
  public FairQueue.Entry<T> getHeaviestEntry() {
    return requests.getLast();
  }

  /** Returns how many of the merchant's turns would precede a new request of its. */
  public long getBacklogCount(long merchantKey) {
    return requests.getClock(merchantKey) - getServedTime();
  }

  /** Refuses the request of {@link #getHeaviestEntry}. */
  public void shedHeaviestRequest() {
    RefusalReason reason = describeOverload(requests.getLast());
    refuser.accept(requests.removeLast(), reason);
  }

  /**
   * Refuses nothing on arrival for {@code durationNanos}, in which a finite backlog is expected.
   */
  public void suspendShedding(long durationNanos) {
    long endNanos = scheduler.getMonotonicNanos() + durationNanos;
    sheddingStartNanos = endNanos - sheddingStartNanos > 0 ? endNanos : sheddingStartNanos;
    maxBacklogCount = Long.MAX_VALUE;
  }

  public void runTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    expireRequests(nowNanos);
    emptyTickCount = requests.isEmpty() ? emptyTickCount + 1 : 0;
    if (emptyTickCount >= IDLE_TICK_COUNT) {
      emptyTickCount = 0;
      outOfTurnCount = 0;
      requests.forgetUsage();
    }
    if (requests.isEmpty()) {
      overloadTickCount = 0;
    } else if (tickDepartureCount > 0) {
      double weight = Math.max(SMOOTHING, 1.0 / ++overloadTickCount);
      long fairCount = tickServedTime - servedTime;
      fairCountPerTick += weight * (fairCount - fairCountPerTick);
      arrivalsPerTick += weight * (tickArrivalCount - arrivalsPerTick);
      departuresPerTick +=
          Math.max(CAPACITY_SMOOTHING, 1.0 / overloadTickCount)
              * (tickDepartureCount - departuresPerTick);
    }
    maxBacklogCount = nowNanos - sheddingStartNanos < 0 ? Long.MAX_VALUE : computeMaxBacklogCount();
    servedTime = tickDepartureCount > 0 ? tickServedTime : servedTime;
    tickServedTime = Long.MIN_VALUE;
    tickArrivalCount = 0;
    tickDepartureCount = 0;
  }

  private FairQueue.Entry<T> findOldestEntry() {
    while (arrivals.element().entry().getItem() == null) {
      arrivals.remove();
    }
    return arrivals.element().entry();
  }

  private long getServedTime() {
    return Math.max(servedTime, tickServedTime);
  }

  private long computeMaxBacklogCount() {
    if (arrivalsPerTick <= departuresPerTick || overloadTickCount < FLOOD_TICK_COUNT) {
      return Long.MAX_VALUE;
    }
    return (long)
        (overloadTickCount < LASTING_TICK_COUNT
            ? Math.max(MIN_FLOOD_BACKLOG_COUNT, MAX_FLOOD_WAIT_TICKS * fairCountPerTick)
            : Math.max(1, MAX_LASTING_WAIT_TICKS * fairCountPerTick));
  }

  private void expireRequests(long nowNanos) {
    while (arrivals.peek() instanceof Arrival<T>(FairQueue.Entry<T> entry, long arrivalNanos)
        && (entry.getItem() == null || isExpired(entry, nowNanos - arrivalNanos))) {
      arrivals.remove();
      if (entry.getItem() != null) {
        RefusalReason reason = describeOverload(entry);
        refuser.accept(requests.expireEntry(entry), reason);
      }
    }
  }

  private boolean isExpired(FairQueue.Entry<T> entry, long ageNanos) {
    boolean isLasting =
        maxBacklogCount != Long.MAX_VALUE
            && overloadTickCount >= LASTING_TICK_COUNT
            && tickDepartureCount > 0;
    boolean isExcess = isLasting && getBacklogCount(entry.getKey()) > 0;
    return ageNanos >= (isExcess ? LASTING_TIMEOUT_NANOS : timeoutNanos);
  }

  private RefusalReason describeOverload(FairQueue.Entry<T> entry) {
    return getBacklogCount(entry.getKey()) > 1
        ? RefusalReason.MERCHANT_EXCESS
        : RefusalReason.OVERLOAD;
  }
}
