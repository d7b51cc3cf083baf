package dev.lantern.gateway.admission;

import static dev.lantern.gateway.admission.SimulatedTraffic.CAPACITY;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.admission.SimulatedTraffic.Figures;
import dev.lantern.gateway.request.RefusalReason;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts with four loops that have seen half of the bottleneck's capacity. */
final class AdmissionControllerTest {
  private final SimulatedTraffic traffic = new SimulatedTraffic(4);

  AdmissionControllerTest() {
    traffic.offerTraffic(0.5, 0, 2);
  }

  @Test
  void refusesNothingBelowCapacityOrInBursts() {
    for (int period = 0; period < 4; period++) {
      assertThat(traffic.offerTraffic(0.9, 0, 4.8).refusedCount).isZero();
      assertThat(traffic.offerTraffic(1.35, 0, 0.2).refusedCount).isZero();
    }
  }

  @Test
  void refusesNothingAtAStepFromIdleOrInRepeatedShortStalls() {
    traffic.offerTraffic(0.0001, 0, 20);
    for (int period = 0; period < 5; period++) {
      assertThat(traffic.offerTraffic(0.6, 0.2, 4).refusedCount).isZero();
      traffic.stallBottleneck(400);
    }
  }

  @Test
  void refusesNothingAfterAStallOfTheJournal() {
    traffic.stallBottleneck(1_500);
    Figures figures = traffic.offerTraffic(0.45, 0.15, 10);

    assertThat(figures.refusedCount).isZero();
    assertThat(figures.smallLatencyMillis.getMaxValue()).isGreaterThan(1_400);
  }

  @Test
  void doesNotLimitOneLoopAtTwentyThousandRequestsASecond() {
    SimulatedTraffic oneLoop = new SimulatedTraffic(1);
    oneLoop.capacity = 5 * CAPACITY;
    assertThat(oneLoop.offerTraffic(1.5, 0.5, 3).smallLatencyMillis.getMaxValue()).isEqualTo(60);

    oneLoop.stallBottleneck(1_500);
    assertThat(oneLoop.offerTraffic(1.5, 0.5, 5).refusedCount).isZero();
    assertThat(oneLoop.loops.getFirst().getWaitingRequestCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1.2, 0, 300", "0.5, 1.5, 200", "0.5, 2.5, 200", "0.5, 5, 200"})
  void keepsGoodputAndSmallMerchantsLatencyUnderOverload(
      double zipfLoad, double flashSaleLoad, int maxLatencyMillis) {
    traffic.offerTraffic(zipfLoad, flashSaleLoad, 8);
    Figures figures = traffic.offerTraffic(zipfLoad, flashSaleLoad, 15);

    assertThat(figures.goodput).isGreaterThan(0.97 * CAPACITY);
    assertThat(figures.smallLatencyMillis.getValueAtPercentile(99)).isLessThan(maxLatencyMillis);
    assertThat(figures.smallRefusedCount).isZero();
    assertThat(figures.refusals).contains(RefusalReason.MERCHANT_EXCESS);
  }

  @Test
  void refusesFewSmallMerchantsWhenAllMerchantsDoubleTheCapacity() {
    traffic.offerTraffic(2, 0, 8);
    Figures figures = traffic.offerTraffic(2, 0, 15);

    // The small merchants send 35% of the requests, which is 70% of the capacity.
    assertThat(figures.goodput).isGreaterThan(0.97 * CAPACITY);
    assertThat(figures.smallRefusedCount).isLessThan(figures.refusedCount / 20);
    assertThat(figures.intentLatencyMillis.getValueAtPercentile(99)).isLessThan(250);
  }

  @Test
  void boundsTheIntentLatencyWhenAllMerchantsTripleTheCapacity() {
    traffic.offerTraffic(3, 0, 8);
    Figures figures = traffic.offerTraffic(3, 0, 20);

    assertThat(figures.goodput).isGreaterThan(0.97 * CAPACITY);
    assertThat(figures.intentLatencyMillis.getValueAtPercentile(99)).isLessThan(200);
  }

  @Test
  void keepsGoodputWhenEvenTheSmallMerchantsExceedTheCapacity() {
    traffic.offerTraffic(4, 0, 8);
    Figures figures = traffic.offerTraffic(4, 0, 10);

    assertThat(figures.goodput).isGreaterThan(0.97 * CAPACITY);
    assertThat(figures.refusals).contains(RefusalReason.OVERLOAD);
  }

  @Test
  void refusesOnlyTheFlashSaleEvenIfItUsesOneLoop() {
    Figures figures = traffic.offerTraffic(0.5, 1.5, 30);

    assertThat(figures.zipfRefusedCount).isZero();
    assertThat(figures.refusals).containsExactly(RefusalReason.MERCHANT_EXCESS);
  }

  @Test
  void stopsRefusingWhenTheOverloadEnds() {
    traffic.offerTraffic(2, 0, 10);
    traffic.offerTraffic(0.8, 0, 10);

    assertThat(traffic.offerTraffic(0.8, 0, 10).refusedCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {55, 100, 240})
  void refusesNothingWhenTheDelayDoesNotDependOnTheLoad(int delayMillis) {
    traffic.fixedDelayMillis = delayMillis;

    assertThat(traffic.offerTraffic(0.4, 0.1, 40).refusedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"240, 1", "900, 0.33", "100, 1"})
  void stopsRefusingAfterAChangeOfSuchADelay(int delayMillis, double delayedShare) {
    traffic.fixedDelayMillis = 400;
    traffic.offerTraffic(0.5, 0, 2);
    traffic.fixedDelayMillis = delayMillis;
    traffic.delayedShare = delayedShare;
    traffic.offerTraffic(0.5, 0, 10);

    assertThat(traffic.offerTraffic(0.5, 0, 30).refusedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"50, 250", "80, 160", "100, 500"})
  void refusesNothingWhenSuchADelayVaries(int minMillis, int maxMillis) {
    Random random = new Random(1);
    traffic.stallBottleneck(1_000);
    for (int step = 0; step < 160; step++) {
      traffic.fixedDelayMillis = random.nextInt(minMillis, maxMillis);
      assertThat(traffic.offerTraffic(0.4, 0.1, 0.25).refusedCount).isZero();
    }
  }

  @Test
  void controlsAnOverloadDuringAndAfterAFixedDelay() {
    traffic.fixedDelayMillis = 240;
    traffic.offerTraffic(0.5, 0, 10);
    traffic.offerTraffic(0.5, 1.5, 10);
    Figures figures = traffic.offerTraffic(0.5, 1.5, 20);
    assertThat(figures.goodput).isGreaterThan(0.9 * CAPACITY);
    assertThat(figures.smallLatencyMillis.getValueAtPercentile(99)).isLessThan(60 + 240 + 210);

    traffic.fixedDelayMillis = 0;
    traffic.offerTraffic(0.5, 0, 20);
    traffic.offerTraffic(0.5, 1.5, 8);
    assertThat(traffic.offerTraffic(0.5, 1.5, 10).smallLatencyMillis.getValueAtPercentile(99))
        .isLessThan(200);
  }

  /** A window that stays small without detecting the delay would sustain the overload itself. */
  @ParameterizedTest
  @ValueSource(ints = {55, 120})
  void recoversFromAFixedDelayThatBeginsDuringAnOverload(int delayMillis) {
    traffic.offerTraffic(0.5, 1.5, 15);
    traffic.fixedDelayMillis = delayMillis;
    traffic.offerTraffic(0.5, 1.5, 30);
    assertThat(traffic.offerTraffic(0.5, 1.5, 10).goodput).isGreaterThan(0.97 * CAPACITY);

    traffic.offerTraffic(0.3, 0.5, 20);
    assertThat(traffic.offerTraffic(0.3, 0.5, 10).refusedCount).isZero();
  }

  @Test
  void lowersTheBaselineWhenAFixedDelayEndsDuringAnOverload() {
    traffic.fixedDelayMillis = 240;
    traffic.offerTraffic(0.5, 0, 10);
    traffic.offerTraffic(0.5, 1.5, 10);
    traffic.fixedDelayMillis = 0;
    traffic.offerTraffic(0.5, 1.5, 30);

    // With the old baseline, the queue would replace the delay: 60 + 240 + 100 ms.
    assertThat(traffic.offerTraffic(0.5, 1.5, 10).smallLatencyMillis.getValueAtPercentile(50))
        .isLessThan(360);
  }

  @Test
  void protectsSmallMerchantsAtAShardThatAnswersLaterThanTheOthers() {
    traffic.firstShardQueueingFactor = 1.3;
    traffic.offerTraffic(0.7, 0.8, 8);
    Figures figures = traffic.offerTraffic(0.7, 0.8, 20);

    assertThat(figures.smallRefusedCount).isLessThan(figures.refusedCount / 1_000);
  }

  @Test
  void controlsAnOverloadOfAStoreThatAnswersInBursts() {
    traffic.burstPeriodNanos = MILLISECONDS.toNanos(150);
    traffic.offerTraffic(0.5, 1.5, 10);
    Figures figures = traffic.offerTraffic(0.5, 1.5, 10);

    assertThat(figures.goodput).isGreaterThan(0.9 * CAPACITY);
    assertThat(figures.smallLatencyMillis.getValueAtPercentile(99)).isLessThan(450);
  }

  @Test
  void controlsAnOverloadByAllMerchantsOfAStoreThatAnswersInBursts() {
    traffic.burstPeriodNanos = MILLISECONDS.toNanos(150);
    traffic.offerTraffic(2, 0, 10);
    Figures figures = traffic.offerTraffic(2, 0, 10);

    assertThat(figures.goodput).isGreaterThan(0.9 * CAPACITY);
    assertThat(figures.intentLatencyMillis.getValueAtPercentile(99)).isLessThan(600);
  }

  @Test
  void controlsAnOverloadByAllMerchantsWhenTheCapacityDrops() {
    traffic.offerTraffic(1.5, 0, 2);
    traffic.capacity = CAPACITY / 4;
    traffic.offerTraffic(1.5, 0, 20);
    Figures figures = traffic.offerTraffic(1.5, 0, 10);

    assertThat(figures.goodput).isGreaterThan(0.9 * traffic.capacity);
    assertThat(figures.intentLatencyMillis.getValueAtPercentile(99)).isLessThan(300);
  }

  @ParameterizedTest
  @ValueSource(ints = {CAPACITY / 4, CAPACITY / 10})
  void keepsControllingAnOverloadWhenTheCapacityDrops(int capacity) {
    traffic.offerTraffic(0.05, 1.5, 2);
    traffic.capacity = capacity;
    traffic.offerTraffic(0.05, 1.5, 20);
    Figures figures = traffic.offerTraffic(0.05, 1.5, 10);

    assertThat(figures.goodput).isGreaterThan(0.9 * capacity);
    assertThat(figures.smallLatencyMillis.getValueAtPercentile(99)).isLessThan(300);
  }

  @Test
  void returnsToCapacityAfterATransientDelayDuringAnOverload() {
    traffic.offerTraffic(0.1, 2, 15);
    traffic.fixedDelayMillis = 900;
    traffic.offerTraffic(0.1, 2, 4);
    traffic.fixedDelayMillis = 0;
    traffic.offerTraffic(0.1, 2, 1);

    assertThat(traffic.offerTraffic(0.1, 2, 2).goodput).isGreaterThan(0.9 * CAPACITY);
  }

  @Test
  void delaysOnlyTheRequestsOfADeadShard() {
    traffic.deadShard = 1;
    Figures figures = traffic.offerTraffic(0.6, 0.2, 30);
    assertThat(figures.goodput).isGreaterThan(0.99 * 0.75 * 0.8 * CAPACITY);
    assertThat(figures.smallLatencyMillis.getMaxValue()).isLessThan(70);
    assertThat(figures.refusals).containsExactly(RefusalReason.SHARD_STALLED);

    traffic.deadShard = -1;
    traffic.offerTraffic(0.6, 0.2, 10);
    assertThat(traffic.offerTraffic(0.6, 0.2, 5).refusedCount).isZero();
  }

  @Test
  void leavesFullAcquirersToTheSmallMerchants() {
    traffic.acquirerSlotCount = CAPACITY / 2;
    traffic.offerTraffic(0.3, 0.5, 10);
    Figures figures = traffic.offerTraffic(0.3, 0.5, 20);

    // Without admission control, a fifth of the Zipf merchants' payments find no slot.
    assertThat(figures.zipfRefusedCount / (20 * 0.3 * CAPACITY)).isLessThan(0.01);
    // Three loops serve their Zipf merchants, and the flash sale fills the fourth one's slots.
    assertThat(figures.goodput).isGreaterThan(0.75 * 0.3 * CAPACITY + 0.9 * CAPACITY / 8);
  }

  @Test
  void stopsRefusingSoonAfterAnOutageOfAllAcquirers() {
    traffic.acquirerSlotCount = 0;
    traffic.offerTraffic(0.3, 0.3, 10);
    traffic.acquirerSlotCount = Integer.MAX_VALUE;
    traffic.offerTraffic(0.3, 0.3, 2);

    assertThat(traffic.offerTraffic(0.3, 0.3, 5).refusedCount).isZero();
  }
}
