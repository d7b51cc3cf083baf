package dev.lantern.gateway.admission;

import java.util.Arrays;
import org.agrona.collections.Int2IntHashMap;

/** Estimates each merchant's request rate, for operators. A request costs constant time. */
final class MerchantRates {
  /** The weight that a tick's requests keep after each later tick: a memory of 50 ticks. */
  private static final double DECAY_PER_TICK = 0.98;

  private static final int RANKING_PERIOD_TICK_COUNT = 10;
  private static final int NO_INDEX = -1;

  private final double rateIncrement;
  private final HeaviestMerchants heaviestMerchants = new HeaviestMerchants();

  /** Merchant numbers are sparse after a recovery, so the arrays below use these indexes. */
  private final Int2IntHashMap indexesByMerchant = new Int2IntHashMap(NO_INDEX);

  private float[] ratesByMerchant = new float[0];
  private int[] updateTicksByMerchant = new int[0];
  private int tick;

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
    heaviestMerchants.recordRate(merchantNumber, rate);
    return rate;
  }

  HeaviestMerchants getHeaviestMerchants() {
    return heaviestMerchants;
  }

  void startTick() {
    if (tick % RANKING_PERIOD_TICK_COUNT == 0) {
      heaviestMerchants.updateRanking(
          merchant -> computeCurrentRate(indexesByMerchant.get(merchant)));
    }
    tick++;
  }

  private double computeCurrentRate(int index) {
    int elapsedTicks = tick - updateTicksByMerchant[index];
    double decay = elapsedTicks == 0 ? 1 : Math.pow(DECAY_PER_TICK, elapsedTicks);
    return ratesByMerchant[index] * decay;
  }
}
