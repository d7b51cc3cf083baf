package dev.lantern.gateway.admission;

/**
 * The number of operations that one loop may have open while the acquirers are at their in-flight
 * caps. It stays a tenth below the caps, and only merchants within their share may use that tenth.
 */
final class AcquirerCredits {
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final double USED_SHARE = 0.9;

  /** Fewer open operations mean that the acquirers are down, and no wait would help. */
  private static final int MIN_OPEN_COUNT = 16;

  /** After this many ticks without a refusal, the count rises until the next one. */
  private static final int PROBE_TICK_COUNT = 5;

  private static final double GROWTH_FACTOR = 1.5;

  private int count = UNLIMITED;
  private int quietTickCount;

  int getCount() {
    return count;
  }

  /** Reports that a payment found no acquirer while {@code openCount} operations were open. */
  void recordFullAcquirers(int openCount) {
    count = openCount < MIN_OPEN_COUNT ? UNLIMITED : (int) (USED_SHARE * openCount);
    quietTickCount = 0;
  }

  void runTick(int openCount) {
    if (count != UNLIMITED && ++quietTickCount >= PROBE_TICK_COUNT) {
      count = count > 2L * openCount ? UNLIMITED : (int) (GROWTH_FACTOR * count);
    }
  }
}
