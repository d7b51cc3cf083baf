package dev.lantern.gateway.api;

import java.util.LinkedHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Limits each merchant's requests with a publishable key, on one loop. Card testing is a run of
 * declines, and a sale is a run of approvals, so a decline spends credit and an approval earns it.
 */
final class BrowserThrottle {
  enum Result {
    APPROVED,
    DECLINED,
    OTHER
  }

  private static final double REQUESTS_PER_SECOND = 1_000;

  /** The credit of an idle merchant, in declines. Time restores it at the rate below. */
  private static final double BASE_CREDIT = 50;

  private static final double CREDIT_PER_SECOND = 0.1;
  private static final double MAX_CREDIT = 2_000;

  /** What an attempt holds until its result, which bounds a burst that precedes every decline. */
  private static final double RESERVED_CREDIT = 0.25;

  // A stored card needs no client_secret and is kept for good, so its size has a budget.
  private static final double MAX_CARD_BYTES = 10 << 20;
  private static final double CARD_BYTES_PER_SECOND = 50 << 10;
  private static final int MIN_BYTES_PER_CARD = 1 << 10;

  private static final int MAX_MERCHANT_COUNT = 50_000;

  private static final class Budget {
    private double requestCount = REQUESTS_PER_SECOND;
    private double credit = BASE_CREDIT;
    private double cardBytes = MAX_CARD_BYTES;
    private int openAttemptCount;
    private long updatedNanos;
  }

  private final LongSupplier monotonicNanos;
  private final LinkedHashMap<Integer, Budget> budgetsByMerchant =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  BrowserThrottle(LongSupplier monotonicNanos) {
    this.monotonicNanos = monotonicNanos;
  }

  /** Returns what takes the request's result exactly once, or null if the request is refused. */
  @Nullable Consumer<Result> tryAdmit(int merchant, boolean isAttempt) {
    Budget budget = refillBudget(merchant);
    if (budget.requestCount < 1
        || (isAttempt && budget.credit - budget.openAttemptCount * RESERVED_CREDIT < 1)) {
      return null;
    }
    budget.requestCount--;
    if (!isAttempt) {
      return _ -> {};
    }
    budget.openAttemptCount++;
    return result -> {
      budget.openAttemptCount--;
      int change =
          switch (result) {
            case APPROVED -> 1;
            case DECLINED -> -1;
            case OTHER -> 0;
          };
      budget.credit = Math.min(MAX_CREDIT, budget.credit + change);
    };
  }

  /** Returns whether a request of {@code sizeBytes} may store a card, and counts it if so. */
  boolean tryAdmitCard(int merchant, int sizeBytes) {
    Budget budget = refillBudget(merchant);
    int costBytes = Math.max(MIN_BYTES_PER_CARD, sizeBytes);
    if (budget.cardBytes < costBytes) {
      return false;
    }
    budget.cardBytes -= costBytes;
    return true;
  }

  private Budget refillBudget(int merchant) {
    long nowNanos = monotonicNanos.getAsLong();
    Budget budget = budgetsByMerchant.get(merchant);
    if (budget == null) {
      budget = new Budget();
      budgetsByMerchant.put(merchant, budget);
      if (budgetsByMerchant.size() > MAX_MERCHANT_COUNT) {
        budgetsByMerchant.pollFirstEntry();
      }
    } else {
      double seconds = (nowNanos - budget.updatedNanos) / 1e9;
      budget.requestCount =
          Math.min(REQUESTS_PER_SECOND, budget.requestCount + seconds * REQUESTS_PER_SECOND);
      budget.cardBytes =
          Math.min(MAX_CARD_BYTES, budget.cardBytes + seconds * CARD_BYTES_PER_SECOND);
      budget.credit =
          Math.max(
              budget.credit, Math.min(BASE_CREDIT, budget.credit + seconds * CREDIT_PER_SECOND));
    }
    budget.updatedNanos = nowNanos;
    return budget;
  }
}
