package dev.lantern.sandbox.load;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the operations that one worker's replays and retry storm repeat. */
final class RetryTargets {
  private static final int RECENT_COUNT = 1 << 14;
  private static final long MIN_STORM_INTERVAL_US = 100_000;

  /** A payment counts as disrupted once its first request has been open for this long. */
  private static final long SLOW_RESPONSE_US = 2_000_000;

  private final RandomGenerator random;
  private final Queue<MerchantOperation> awaited = new ArrayDeque<>();
  private final MerchantOperation[] recentlyCompleted = new MerchantOperation[RECENT_COUNT];
  private final Queue<MerchantOperation> disrupted = new ArrayDeque<>();
  private long completedCount;

  RetryTargets(RandomGenerator random) {
    this.random = random;
  }

  void addCompleted(MerchantOperation operation) {
    recentlyCompleted[(int) (completedCount++ % RECENT_COUNT)] = operation;
  }

  /** Registers a payment that the storm repeats if its response is slow. An edge sends no error. */
  void addAwaited(MerchantOperation payment) {
    awaited.add(payment);
    while (payment.submittedAtUs - awaited.element().submittedAtUs > SLOW_RESPONSE_US) {
      MerchantOperation oldest = awaited.remove();
      if (oldest.isAwaited) {
        addDisrupted(oldest);
      }
    }
  }

  /** Registers an operation whose request ended without a final response. */
  void addDisrupted(MerchantOperation operation) {
    // Outside a storm nothing else removes completed operations.
    while (!disrupted.isEmpty() && disrupted.element().isCompleted()) {
      disrupted.remove();
    }
    if (!operation.isStormCandidate) {
      operation.isStormCandidate = true;
      disrupted.add(operation);
    }
  }

  @Nullable MerchantOperation drawCompleted() {
    return completedCount == 0
        ? null
        : recentlyCompleted[random.nextInt((int) Math.min(completedCount, RECENT_COUNT))];
  }

  /**
   * Returns the unresolved operations in rotation, each at most ten times a second. The rest of the
   * storm repeats recently completed operations.
   */
  @Nullable MerchantOperation drawForStorm(long nowUs) {
    MerchantOperation operation = disrupted.peek();
    if (operation == null || nowUs - operation.lastStormRetryAtUs < MIN_STORM_INTERVAL_US) {
      return drawCompleted();
    }
    disrupted.remove();
    if (!operation.isCompleted()) {
      operation.lastStormRetryAtUs = nowUs;
      disrupted.add(operation);
    }
    return operation;
  }
}
