package dev.lantern.gateway.admission;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.admission.SimulatedTraffic.Figures;
import java.util.Random;
import org.junit.jupiter.api.Test;

/**
 * The strictest limits of latency and refusals, in the model of {@link AdmissionControllerTest}.
 */
final class AdmissionLimitsTest {
  private final SimulatedTraffic traffic = new SimulatedTraffic(4);

  AdmissionLimitsTest() {
    traffic.offerTraffic(0.5, 0, 2);
  }

  @Test
  void servesSmallMerchantsWithin130MillisDuringAFlashSale() {
    assertThat(measureOverload(0.5, 1.5).smallLatencyMillis.getValueAtPercentile(99))
        .isLessThan(130);
  }

  @Test
  void servesSmallMerchantsWithin200MillisJustAboveTheCapacity() {
    assertThat(measureOverload(1.2, 0).smallLatencyMillis.getValueAtPercentile(99)).isLessThan(200);
  }

  @Test
  void givesSmallMerchantsUnder2PercentOfTheRefusalsAtTwiceTheCapacity() {
    Figures figures = measureOverload(2, 0);

    assertThat(figures.smallRefusedCount).isLessThan(figures.refusedCount / 50);
  }

  @Test
  void stopsRefusingTwoSecondsAfterAnOverload() {
    traffic.offerTraffic(2, 0, 10);
    traffic.offerTraffic(0.8, 0, 2);

    assertThat(traffic.offerTraffic(0.8, 0, 10).refusedCount).isZero();
  }

  @Test
  void commitsIntentsWithin200MillisJustAboveTheCapacity() {
    assertThat(measureIntentMillis(1.2, 8, 20)).isLessThan(200);
  }

  @Test
  void commitsIntentsWithin200MillisAtTwiceTheCapacity() {
    assertThat(measureIntentMillis(2, 8, 20)).isLessThan(200);
  }

  @Test
  void addsUnder200MillisToAFixedDelayAtTwiceTheCapacity() {
    traffic.fixedDelayMillis = 240;
    traffic.offerTraffic(0.5, 0, 10);

    assertThat(measureIntentMillis(2, 10, 10)).isLessThan(60 + 240 + 200);
  }

  @Test
  void commitsIntentsWithin200MillisAtTwiceTheCapacityAfterAFixedDelay() {
    traffic.fixedDelayMillis = 240;
    traffic.offerTraffic(0.5, 0, 10);
    traffic.offerTraffic(2, 0, 20);
    traffic.fixedDelayMillis = 0;
    traffic.offerTraffic(0.5, 0, 20);

    assertThat(measureIntentMillis(2, 8, 10)).isLessThan(200);
  }

  @Test
  void commitsIntentsWithin200MillisAtThriceTheCapacityWithOtherSeeds() {
    for (int seed = 21; seed <= 25; seed++) {
      SimulatedTraffic seeded = new SimulatedTraffic(4, seed);
      seeded.offerTraffic(0.5, 0, 2);
      seeded.offerTraffic(3, 0, 8);

      assertThat(seeded.offerTraffic(3, 0, 20).intentLatencyMillis.getValueAtPercentile(99))
          .isLessThan(200);
    }
  }

  @Test
  void refusesNothingWhenADelayVariesWithOtherSeeds() {
    for (int seed = 21; seed <= 30; seed++) {
      SimulatedTraffic seeded = new SimulatedTraffic(4, seed);
      Random random = new Random(seed);
      seeded.offerTraffic(0.5, 0, 2);
      seeded.stallBottleneck(1_000);
      for (int step = 0; step < 160; step++) {
        seeded.fixedDelayMillis = random.nextInt(100, 500);
        assertThat(seeded.offerTraffic(0.4, 0.1, 0.25).refusedCount).isZero();
      }
    }
  }

  private long measureIntentMillis(double load, int warmUpSeconds, int seconds) {
    traffic.offerTraffic(load, 0, warmUpSeconds);
    return traffic.offerTraffic(load, 0, seconds).intentLatencyMillis.getValueAtPercentile(99);
  }

  private Figures measureOverload(double zipfLoad, double flashSaleLoad) {
    traffic.offerTraffic(zipfLoad, flashSaleLoad, 8);
    return traffic.offerTraffic(zipfLoad, flashSaleLoad, 15);
  }
}
