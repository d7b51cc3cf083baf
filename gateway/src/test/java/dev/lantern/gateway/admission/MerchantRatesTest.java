package dev.lantern.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.lantern.gateway.admission.HeaviestMerchants.Rate;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MerchantRatesTest {
  @Test
  void countsMerchantsSeparatelyWhateverTheirNumbers() {
    MerchantRates rates = new MerchantRates(0.02);
    double singleRate = rates.recordRequest(1);

    assertThat(rates.recordRequest(Integer.MAX_VALUE)).isEqualTo(singleRate);
    assertThat(rates.recordRequest(Integer.MAX_VALUE)).isGreaterThan(singleRate);
  }

  @Test
  void ranksTheHeaviestMerchantsOverAllLoopsAndDropsThoseThatStop() {
    List<MerchantRates> loops = List.of(new MerchantRates(0.1), new MerchantRates(0.1));
    // Merchant n sends 10 * n requests a second to each loop.
    runTicks(loops, 1, 100);
    List<Rate> ranking = mergeRankings(loops);
    assertThat(ranking)
        .map(Rate::merchantNumber)
        .containsExactly(100, 99, 98, 97, 96, 95, 94, 93, 92, 91);
    assertThat(ranking.getFirst().requestsPerSecond()).isCloseTo(2000, withinPercentage(1));

    runTicks(loops, 2, 3);
    assertThat(mergeRankings(loops)).map(Rate::merchantNumber).containsExactly(3, 2);
  }

  private static void runTicks(List<MerchantRates> loops, int firstMerchant, int lastMerchant) {
    for (MerchantRates rates : loops) {
      for (int tick = 0; tick < 500; tick++) {
        for (int merchant = firstMerchant; merchant <= lastMerchant; merchant++) {
          for (int count = 0; count < merchant; count++) {
            rates.recordRequest(merchant);
          }
        }
        rates.startTick();
      }
    }
  }

  private static List<Rate> mergeRankings(List<MerchantRates> loops) {
    return HeaviestMerchants.mergeRankings(loops.stream().map(MerchantRates::getHeaviestMerchants));
  }
}
