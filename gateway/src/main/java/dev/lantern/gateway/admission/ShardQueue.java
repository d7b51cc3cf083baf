package dev.lantern.gateway.admission;

import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.request.RefusalReason;
import java.util.concurrent.TimeUnit;

/**
 * Starts one loop's requests for one shard as its {@link IntentWindow} has room. The excess waits
 * here, undecoded and in fair order. At the store it would delay every merchant, and be written
 * after its deadline.
 */
final class ShardQueue {
  /**
   * Outlasts a leader change, and the time for which the heaviest merchant then yields to others.
   */
  static final long WAIT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A shard without a commit for this long is unavailable, and not just overloaded. */
  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A quarter of the weight of the lightest waiting request. */
  private static final int BYPASS_LEVEL_DISTANCE = 6;

  private static final double BYPASS_WINDOW_FACTOR = 1.5;

  /** Below this many requests a second, a refusal no longer singles out a merchant. */
  static final double MIN_EXCESS_RATE = 2;

  private final Scheduler scheduler;
  private final RequestBudget budget;
  private final IntentLatency intentLatency;
  private final IntentWindow window;
  private final int maxWaitingCount;
  private final FairQueue<AdmissionRequest> waitingRequests;
  private int openCount;
  private long lastCommitNanos;
  private boolean isStarting;

  /** Creates a queue that releases each request's share of {@code budget} when the request ends. */
  ShardQueue(
      Scheduler scheduler,
      RequestBudget budget,
      IntentLatency intentLatency,
      int maxOpenCount,
      int maxWaitingCount) {
    this.scheduler = scheduler;
    this.budget = budget;
    this.intentLatency = intentLatency;
    this.lastCommitNanos = scheduler.getMonotonicNanos();
    this.window = new IntentWindow(maxOpenCount, lastCommitNanos);
    this.waitingRequests = new FairQueue<>(scheduler.getRandom());
    this.maxWaitingCount = maxWaitingCount;
  }

  static RefusalReason describeOverload(double merchantRate) {
    return merchantRate > MIN_EXCESS_RATE ? RefusalReason.MERCHANT_EXCESS : RefusalReason.OVERLOAD;
  }

  IntentWindow getWindow() {
    return window;
  }

  int getWaitingCount() {
    return waitingRequests.getSize();
  }

  /** Returns the number of free slots, or the negated number of requests that lack one. */
  int getFreeSlotCount() {
    return window.getSize() - openCount - getWaitingCount();
  }

  void submitRequest(AdmissionRequest request, double merchantRate) {
    if (getFreeSlotCount() > 0) {
      request.start(new Slot(request.getSizeBytes()));
      return;
    }
    window.recordFull();
    int level = waitingRequests.drawLevel(merchantRate);
    if (mayExceedWindow(level)) {
      request.start(new Slot(request.getSizeBytes()));
      return;
    }
    long deadlineNanos = scheduler.getMonotonicNanos() + WAIT_TIMEOUT_NANOS;
    waitingRequests.addEntry(new FairQueue.Entry<>(request, merchantRate, level, deadlineNanos));
    if (getWaitingCount() > maxWaitingCount) {
      shedEntry(waitingRequests.removeHeaviest());
    }
  }

  /** Refuses the requests that have waited for the timeout. */
  void runTick() {
    long nowNanos = scheduler.getMonotonicNanos();
    waitingRequests.removeExpired(nowNanos, this::shedEntry);
    window.runTick(nowNanos, scheduler.getWallClockMillis(), openCount);
    startWaitingRequests();
  }

  void refuseWaitingRequests() {
    while (getWaitingCount() > 0) {
      refuseRequest(waitingRequests.removeLightest().request(), RefusalReason.NOT_ACTIVE);
    }
  }

  /** A busy store frees slots in bursts. A light merchant takes the next one in advance. */
  private boolean mayExceedWindow(int level) {
    return getWaitingCount() > 0
        && level <= waitingRequests.getLightestLevel() - BYPASS_LEVEL_DISTANCE
        && openCount < BYPASS_WINDOW_FACTOR * window.getSize();
  }

  private void startWaitingRequests() {
    // A request that ends as soon as it starts, such as an invalid one, calls this method again.
    if (isStarting) {
      return;
    }
    isStarting = true;
    while (openCount < window.getSize() && getWaitingCount() > 0) {
      window.recordFull();
      AdmissionRequest request = waitingRequests.removeLightest().request();
      request.start(new Slot(request.getSizeBytes()));
    }
    isStarting = false;
  }

  private void shedEntry(FairQueue.Entry<AdmissionRequest> entry) {
    boolean isStalled = scheduler.getMonotonicNanos() - lastCommitNanos >= STALL_NANOS;
    refuseRequest(
        entry.request(),
        isStalled ? RefusalReason.SHARD_STALLED : describeOverload(entry.merchantRate()));
  }

  private void refuseRequest(AdmissionRequest request, RefusalReason refusal) {
    budget.release(request.getSizeBytes());
    request.refuse(refusal);
  }

  /** Occupies the window from its creation until the request's intent or response. */
  private final class Slot implements AdmissionRequest.Permit {
    private final int requestBytes;
    private final long startNanos = scheduler.getMonotonicNanos();
    private boolean isOpen = true;

    private Slot(int requestBytes) {
      this.requestBytes = requestBytes;
      openCount++;
      intentLatency.recordStart(startNanos);
    }

    @Override
    public void recordIntent() {
      if (isOpen) {
        lastCommitNanos = scheduler.getMonotonicNanos();
        window.recordIntent(startNanos, lastCommitNanos, openCount);
        intentLatency.recordIntent(startNanos, lastCommitNanos);
        releaseSlot(lastCommitNanos);
      }
    }

    @Override
    public void release() {
      budget.release(requestBytes);
      if (isOpen) {
        // A fast replay or read says nothing about commits. A slow one does, as does a timeout.
        long nowNanos = scheduler.getMonotonicNanos();
        if (nowNanos - startNanos > IntentWindow.MAX_BASELINE_NANOS) {
          window.recordIntent(startNanos, nowNanos, openCount);
        }
        releaseSlot(nowNanos);
      }
    }

    private void releaseSlot(long nowNanos) {
      intentLatency.recordEnd(nowNanos);
      isOpen = false;
      openCount--;
      startWaitingRequests();
    }
  }
}
