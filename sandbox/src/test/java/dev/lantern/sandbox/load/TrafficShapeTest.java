package dev.lantern.sandbox.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.lantern.sandbox.load.Merchants.Merchant;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TrafficShapeTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void givesOneMerchantTheFlashSaleShareAndTheOthersZipfShares() {
    Merchants merchants =
        new Merchants(
            IntStream.range(0, 1000)
                .mapToObj(index -> new Merchant(Integer.toString(index), AsciiString.EMPTY_STRING))
                .toList(),
            0.25);
    int[] counts = new int[1000];
    for (int draw = 0; draw < 1_000_000; draw++) {
      counts[Integer.parseInt(merchants.drawMerchant(random).id())]++;
    }

    assertThat(counts[0]).isCloseTo(250_000, withinPercentage(1));
    assertThat(counts[1]).isCloseTo(10 * counts[10], withinPercentage(5));
    assertThat(counts).doesNotContain(0);
  }

  @Test
  void keepsTheMeanRateAcrossBursts() {
    ArrivalProcess arrivals = ArrivalProcess.createBursty(10_000, 3, 0, 0, 50_000_000, random);
    int[] countsByFifthOfSecond = new int[25];
    while (arrivals.isDue(Long.MAX_VALUE)) {
      countsByFifthOfSecond[(int) (arrivals.takeDueTimeUs() / 200_000 % 25)]++;
    }

    assertThat(IntStream.of(countsByFifthOfSecond).sum()).isCloseTo(500_000, withinPercentage(1));
    assertThat(countsByFifthOfSecond[24])
        .isCloseTo(3 * countsByFifthOfSecond[0], withinPercentage(5));
  }

  @Test
  void resumesAtTheFullRateAfterAPause() {
    ArrivalProcess arrivals =
        ArrivalProcess.createBursty(10_000, 1, 0, 0, 4_000_000, random)
            .withPause(1_000_000, 3_000_000);
    int[] countsBySecond = new int[4];
    while (arrivals.isDue(Long.MAX_VALUE)) {
      countsBySecond[(int) (arrivals.takeDueTimeUs() / 1_000_000)]++;
    }

    assertThat(countsBySecond[0]).isCloseTo(10_000, withinPercentage(5));
    assertThat(countsBySecond[1] + countsBySecond[2]).isZero();
    assertThat(countsBySecond[3]).isCloseTo(10_000, withinPercentage(5));
  }

  @Test
  void repeatsTheStormInEachPeriod() {
    ArrivalProcess arrivals =
        ArrivalProcess.createIntermittent(700, 1_000_000, 2_000_000, 5_000_000, 12_000_000);
    int[] countsBySecond = new int[12];
    while (arrivals.isDue(Long.MAX_VALUE)) {
      countsBySecond[(int) (arrivals.takeDueTimeUs() / 1_000_000)]++;
    }

    for (int second = 0; second < countsBySecond.length; second++) {
      boolean isStorm = second % 5 == 1 || second % 5 == 2;
      assertThat(countsBySecond[second]).isCloseTo(isStorm ? 700 : 0, within(1));
    }
  }

  @Test
  void dividesTheTrafficAndGivesEachSmallMerchantToOnePartition() {
    Merchants merchants =
        new Merchants(
            IntStream.range(0, 1_000)
                .mapToObj(rank -> new Merchants.Merchant("acct_" + rank, AsciiString.EMPTY_STRING))
                .toList(),
            0.25);
    Partition second = new Partition(1, 2);
    List<Merchants> parts =
        Stream.of(
                new Partition(0, 2),
                second.getPart(0, 3),
                second.getPart(1, 3),
                second.getPart(2, 3))
            .map(merchants::selectPartition)
            .toList();

    assertThat(parts.stream().mapToDouble(Merchants::getTotalShare).sum())
        .isCloseTo(1, within(1e-9));
    // The first merchant and the next 20 have at least 0.5% each, and are in all four.
    assertThat(parts.stream().mapToInt(Merchants::getCount).sum()).isEqualTo(1_000 + 3 * 21);
  }
}
