package dev.lantern.gateway.admission;

import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;

/**
 * Estimates each merchant's request rate, and finds the per-merchant limit that admits a given
 * total (max-min fairness). A request costs constant time, and a tick does not depend on the number
 * of merchants.
 */
final class MerchantRates {
  /** The weight that a tick's requests keep after each later tick: a memory of 50 ticks. */
  private static final double DECAY_PER_TICK = 0.98;

  /** The weight of the current tick in the mean traffic. Single ticks vary threefold. */
  private static final double TRAFFIC_SMOOTHING = 0.3;

  private static final int RANKING_PERIOD_TICK_COUNT = 10;
  private static final int NO_INDEX = -1;
  private static final int BUCKET_COUNT = 32;
  private static final double MIN_RATE_LIMIT = 0.01;
  private static final int BISECTION_STEP_COUNT = 24;

  private final double rateIncrement;
  private final HeaviestMerchants heaviestMerchants = new HeaviestMerchants();

  /** Merchant numbers are sparse after a recovery, so the arrays below use these indexes. */
  private final Int2IntHashMap indexesByMerchant = new Int2IntHashMap(NO_INDEX);

  private float[] ratesByMerchant = new float[0];
  private int[] updateTicksByMerchant = new int[0];
  private int tick;

  // The mean requests of a tick, grouped by the binary logarithm of their merchant's rate.
  private final double[] bucketRequestCounts = new double[BUCKET_COUNT];
  private final double[] bucketInverseRateSums = new double[BUCKET_COUNT];
  private double highestRate;

  MerchantRates(double tickSeconds) {
    this.rateIncrement = (1 - DECAY_PER_TICK) / tickSeconds;
  }

  /** Counts one request and returns its merchant's rate, in requests a second. */
  double recordRequest(int merchantNumber) {
    int index = indexesByMerchant.get(merchantNumber);
    if (index == NO_INDEX) {
      index = indexesByMerchant.size();
      indexesByMerchant.put(merchantNumber, index);
    }
    if (index == ratesByMerchant.length) {
      ratesByMerchant = Arrays.copyOf(ratesByMerchant, 2 * index + 1);
      updateTicksByMerchant = Arrays.copyOf(updateTicksByMerchant, ratesByMerchant.length);
    }
    double rate = computeCurrentRate(index) + rateIncrement;
    ratesByMerchant[index] = (float) rate;
    updateTicksByMerchant[index] = tick;
    int bucket = Math.clamp(Math.getExponent(rate / rateIncrement), 0, BUCKET_COUNT - 1);
    bucketRequestCounts[bucket] += TRAFFIC_SMOOTHING;
    bucketInverseRateSums[bucket] += TRAFFIC_SMOOTHING / rate;
    highestRate = Math.max(highestRate, rate);
    heaviestMerchants.recordRate(merchantNumber, rate);
    return rate;
  }

  HeaviestMerchants getHeaviestMerchants() {
    return heaviestMerchants;
  }

  /** Returns the highest rate of any merchant that sent a request in the current tick. */
  double getHighestRate() {
    return highestRate;
  }

  /** Returns the number of requests in a recent tick. */
  double getMeanRequestCount() {
    return Arrays.stream(bucketRequestCounts).sum();
  }

  /**
   * Returns the per-merchant rate limit that admits {@code admittedCount} of a recent tick's
   * requests, or infinity if there are no more than that.
   */
  double findRateLimit(double admittedCount) {
    if (getMeanRequestCount() <= admittedCount) {
      return Double.POSITIVE_INFINITY;
    }
    double lowLimit = MIN_RATE_LIMIT;
    double highLimit = Math.scalb(rateIncrement, BUCKET_COUNT);
    for (int step = 0; step < BISECTION_STEP_COUNT; step++) {
      double limit = Math.sqrt(lowLimit * highLimit);
      if (countAdmittedRequests(limit) > admittedCount) {
        highLimit = limit;
      } else {
        lowLimit = limit;
      }
    }
    return lowLimit;
  }

  void startTick() {
    if (tick % RANKING_PERIOD_TICK_COUNT == 0) {
      heaviestMerchants.updateRanking(
          merchant -> computeCurrentRate(indexesByMerchant.get(merchant)));
    }
    tick++;
    highestRate = 0;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      bucketRequestCounts[bucket] *= 1 - TRAFFIC_SMOOTHING;
      bucketInverseRateSums[bucket] *= 1 - TRAFFIC_SMOOTHING;
    }
  }

  private double computeCurrentRate(int index) {
    int elapsedTicks = tick - updateTicksByMerchant[index];
    double decay = elapsedTicks == 0 ? 1 : Math.pow(DECAY_PER_TICK, elapsedTicks);
    return ratesByMerchant[index] * decay;
  }

  private double countAdmittedRequests(double rateLimit) {
    double count = 0;
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      count += Math.min(bucketRequestCounts[bucket], rateLimit * bucketInverseRateSums[bucket]);
    }
    return count;
  }
}
