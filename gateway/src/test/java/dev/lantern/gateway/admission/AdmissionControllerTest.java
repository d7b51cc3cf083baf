package dev.lantern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.admission.AdmissionController.Decision;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs four loops against one first-in, first-out bottleneck, in simulated time. */
final class AdmissionControllerTest {
  private static final int CAPACITY = 10_000;
  private static final int MAX_REQUEST_COUNT = 65_536;
  private static final int FLASH_SALE_MERCHANT = 1;
  private static final int MERCHANT_COUNT = 40_000;
  private static final int FIRST_SMALL_MERCHANT = 1_000;
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(60);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("gateway");
  private final List<AdmissionController> loops =
      Stream.generate(() -> new AdmissionController(process, MAX_REQUEST_COUNT)).limit(4).toList();
  private final Histogram latencyMillis = new Histogram(3);
  private int capacity = CAPACITY;
  private long burstPeriodNanos = 1;
  private long bottleneckFreeNanos;
  private long fixedDelayNanos;
  private double delayedShare;
  private int acquirerSlotCount = Integer.MAX_VALUE;
  private int acquirerCallCount;
  private int refusedCount;
  private int smallRefusedCount;
  private int otherThanFlashSaleRefusedCount;

  @Test
  void refusesNothingBelowCapacity() {
    offerTraffic(0.9 * CAPACITY, 0, 20);

    assertThat(refusedCount).isZero();
  }

  @Test
  void refusesNothingAfterAStallOfTheJournal() {
    offerTraffic(0.3 * CAPACITY, 0, 3);
    bottleneckFreeNanos = world.getNowNanos() + MILLISECONDS.toNanos(1_500);
    offerTraffic(0.3 * CAPACITY, 0, 10);

    assertThat(refusedCount).isZero();
    assertThat(latencyMillis.getMaxValue()).isGreaterThan(1_400);
  }

  @ParameterizedTest
  @ValueSource(doubles = {1.2, 2})
  void keepsGoodputAndSmallMerchantsLatencyUnderOverload(double loadFactor) {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    offerTraffic(loadFactor * CAPACITY, 0, 8);
    offerTraffic(loadFactor * CAPACITY, 0, 20);

    assertThat(latencyMillis.getTotalCount() / 20.0).isGreaterThan(0.97 * CAPACITY);
    assertThat(latencyMillis.getValueAtPercentile(99)).isLessThan(200);
    assertThat(smallRefusedCount).isLessThan(refusedCount / 50);
  }

  @Test
  void keepsGoodputWhenEvenTheSmallMerchantsExceedTheCapacity() {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    offerTraffic(3 * CAPACITY, 0, 8);
    offerTraffic(3 * CAPACITY, 0, 20);

    assertThat(latencyMillis.getTotalCount() / 20.0).isGreaterThan(0.97 * CAPACITY);
    assertThat(latencyMillis.getValueAtPercentile(99)).isLessThan(200);
  }

  @Test
  void refusesOnlyTheFlashSaleEvenIfItUsesOneLoop() {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    offerTraffic(0.5 * CAPACITY, 1.5 * CAPACITY, 15);
    offerTraffic(0.5 * CAPACITY, 1.5 * CAPACITY, 20);

    assertThat(latencyMillis.getTotalCount() / 20.0).isGreaterThan(0.97 * CAPACITY);
    assertThat(latencyMillis.getValueAtPercentile(99)).isLessThan(130);
    assertThat(otherThanFlashSaleRefusedCount).isLessThan(refusedCount / 100);
    assertThat(smallRefusedCount).isZero();
  }

  @Test
  void leavesFullAcquirersToTheSmallMerchants() {
    acquirerSlotCount = CAPACITY / 2;
    offerTraffic(0.3 * CAPACITY, 0.5 * CAPACITY, 10);
    offerTraffic(0.3 * CAPACITY, 0.5 * CAPACITY, 20);

    // Without admission control, three eighths of every merchant's payments find no slot.
    assertThat(otherThanFlashSaleRefusedCount / (20 * 0.3 * CAPACITY)).isLessThan(0.15);
    assertThat(latencyMillis.getTotalCount() / 20.0).isGreaterThan(0.9 * CAPACITY / 2);
  }

  @Test
  void stopsRefusingSoonAfterAnOutageOfAllAcquirers() {
    acquirerSlotCount = 0;
    offerTraffic(0.3 * CAPACITY, 0.3 * CAPACITY, 10);
    acquirerSlotCount = Integer.MAX_VALUE;
    offerTraffic(0.3 * CAPACITY, 0.3 * CAPACITY, 2);
    offerTraffic(0.3 * CAPACITY, 0.3 * CAPACITY, 5);

    assertThat(refusedCount).isZero();
  }

  @Test
  void stopsRefusingWhenTheOverloadEnds() {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    offerTraffic(2 * CAPACITY, 0, 10);
    offerTraffic(0.8 * CAPACITY, 0, 2);
    offerTraffic(0.8 * CAPACITY, 0, 10);

    assertThat(refusedCount).isZero();
  }

  @ParameterizedTest
  @CsvSource({"240, 1", "900, 0.33", "100, 1"})
  void stopsRefusingWhenTheDelayDoesNotDependOnTheLoad(int delayMillis, double share) {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    addFixedDelay(400, 1);
    offerTraffic(0.5 * CAPACITY, 0, 2);
    addFixedDelay(delayMillis, share);
    offerTraffic(0.5 * CAPACITY, 0, 10);
    offerTraffic(0.5 * CAPACITY, 0, 30);

    assertThat(refusedCount).isZero();
  }

  @Test
  void controlsAnOverloadDuringAndAfterAFixedDelay() {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    addFixedDelay(240, 1);
    offerTraffic(0.5 * CAPACITY, 0, 10);
    offerTraffic(2 * CAPACITY, 0, 10);
    offerTraffic(2 * CAPACITY, 0, 10);
    assertThat(latencyMillis.getTotalCount() / 10.0).isGreaterThan(0.9 * CAPACITY);
    assertThat(latencyMillis.getValueAtPercentile(99)).isLessThan(60 + 240 + 200);

    addFixedDelay(0, 0);
    offerTraffic(0.5 * CAPACITY, 0, 20);
    offerTraffic(2 * CAPACITY, 0, 8);
    offerTraffic(2 * CAPACITY, 0, 10);
    assertThat(latencyMillis.getValueAtPercentile(99)).isLessThan(200);
  }

  @Test
  void controlsAnOverloadOfAStoreThatAnswersInBursts() {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    burstPeriodNanos = MILLISECONDS.toNanos(150);
    offerTraffic(2 * CAPACITY, 0, 10);
    offerTraffic(2 * CAPACITY, 0, 10);

    assertThat(latencyMillis.getTotalCount() / 10.0).isGreaterThan(0.9 * CAPACITY);
    assertThat(latencyMillis.getValueAtPercentile(99)).isLessThan(600);
  }

  @Test
  void keepsControllingAnOverloadWhenTheCapacityDrops() {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    offerTraffic(1.5 * CAPACITY, 0, 2);
    capacity = CAPACITY / 4;
    offerTraffic(1.5 * CAPACITY, 0, 20);
    offerTraffic(1.5 * CAPACITY, 0, 10);

    assertThat(latencyMillis.getTotalCount() / 10.0).isGreaterThan(0.9 * capacity);
    assertThat(latencyMillis.getValueAtPercentile(99)).isLessThan(300);
  }

  @Test
  void returnsToCapacityAtOnceAfterATransientDelayDuringAnOverload() {
    offerTraffic(0.5 * CAPACITY, 0, 2);
    offerTraffic(0.1 * CAPACITY, 2 * CAPACITY, 15);
    addFixedDelay(900, 1);
    offerTraffic(0.1 * CAPACITY, 2 * CAPACITY, 4);
    addFixedDelay(0, 0);
    offerTraffic(0.1 * CAPACITY, 2 * CAPACITY, 1);
    offerTraffic(0.1 * CAPACITY, 2 * CAPACITY, 2);

    assertThat(latencyMillis.getTotalCount() / 2.0).isGreaterThan(0.9 * CAPACITY);
  }

  @Test
  void refusesAFifthOfTheRequestsFromTheHeaviestMerchantWhileInputWaitsInTheSockets() {
    AdmissionController loop = loops.getFirst();
    loop.recordReadBacklog(MILLISECONDS.toNanos(900));
    offerTraffic(0.1 * CAPACITY, 0.5 * CAPACITY, 5);
    assertThat(refusedCount).isZero();

    loop.recordReadBacklog(SECONDS.toNanos(1));
    offerTraffic(0.1 * CAPACITY, 0.5 * CAPACITY, 2);
    long initialRequestCount = loop.getRequestCount();
    long initialRefusalCount = loop.getRefusalCount();
    offerTraffic(0.1 * CAPACITY, 0.5 * CAPACITY, 10);
    assertThat((double) refusedCount / (loop.getRequestCount() - initialRequestCount))
        .isBetween(0.18, 0.22);
    assertThat(loop.getRefusalCount() - initialRefusalCount).isEqualTo(refusedCount);
    assertThat(otherThanFlashSaleRefusedCount).isZero();

    loop.recordReadBacklog(0);
    offerTraffic(0.1 * CAPACITY, 0.5 * CAPACITY, 1);
    offerTraffic(0.1 * CAPACITY, 0.5 * CAPACITY, 5);
    assertThat(refusedCount).isZero();
  }

  @Test
  void boundsOpenRequestsAndTheirBytes() {
    AdmissionController byCount = loops.get(0);
    for (int count = 0; count < MAX_REQUEST_COUNT; count++) {
      assertThat(byCount.admitRequest(1, 100)).isEqualTo(Decision.ADMITTED);
    }
    assertThat(byCount.admitRequest(2, 100)).isEqualTo(Decision.OVERLOADED);
    byCount.releaseRequest(100);
    assertThat(byCount.admitRequest(2, 100)).isEqualTo(Decision.ADMITTED);

    AdmissionController byBytes = loops.get(1);
    assertThat(byBytes.admitRequest(1, 64 << 20)).isEqualTo(Decision.ADMITTED);
    assertThat(byBytes.admitRequest(1, 10_000)).isEqualTo(Decision.OVERLOADED);
    assertThat(byBytes.admitRequest(2, 400)).isEqualTo(Decision.ADMITTED);
  }

  /**
   * Resets the figures, then offers Poisson arrivals: Zipf merchants and a flash sale on loop 0.
   */
  private void offerTraffic(double zipfRate, double flashSaleRate, int seconds) {
    latencyMillis.reset();
    refusedCount = 0;
    smallRefusedCount = 0;
    otherThanFlashSaleRefusedCount = 0;
    double totalRate = zipfRate + flashSaleRate;
    long endNanos = world.getNowNanos() + SECONDS.toNanos(seconds);
    while (world.getNowNanos() < endNanos) {
      world.runFor((long) (world.getRandom().nextExponential() / totalRate * 1e9));
      if (world.getRandom().nextDouble(totalRate) < flashSaleRate) {
        submitRequest(loops.getFirst(), FLASH_SALE_MERCHANT);
      } else {
        int merchant = 1 + (int) Math.pow(MERCHANT_COUNT, world.getRandom().nextDouble());
        submitRequest(loops.get(world.getRandom().nextInt(loops.size())), merchant);
      }
    }
  }

  private void addFixedDelay(int delayMillis, double share) {
    fixedDelayNanos = MILLISECONDS.toNanos(delayMillis);
    delayedShare = share;
  }

  private void submitRequest(AdmissionController loop, int merchant) {
    boolean isAdmitted = loop.admitRequest(merchant, 0) == Decision.ADMITTED;
    if (isAdmitted && acquirerCallCount >= acquirerSlotCount) {
      loop.recordFullAcquirers();
      loop.releaseRequest(0);
      isAdmitted = false;
    }
    if (!isAdmitted) {
      refusedCount++;
      smallRefusedCount += merchant >= FIRST_SMALL_MERCHANT ? 1 : 0;
      otherThanFlashSaleRefusedCount += merchant == FLASH_SALE_MERCHANT ? 0 : 1;
      return;
    }
    acquirerCallCount++;
    world.schedule(
        world.getRandom().nextLong(MILLISECONDS.toNanos(200), MILLISECONDS.toNanos(1_800)),
        () -> acquirerCallCount--);
    long nowNanos = world.getNowNanos();
    bottleneckFreeNanos = Math.max(bottleneckFreeNanos, nowNanos) + SECONDS.toNanos(1) / capacity;
    long completionNanos = Math.ceilDiv(bottleneckFreeNanos, burstPeriodNanos) * burstPeriodNanos;
    boolean isDelayed = delayedShare > 0 && world.getRandom().nextDouble() < delayedShare;
    long latencyNanos =
        completionNanos - nowNanos + ROUND_TRIP_NANOS + (isDelayed ? fixedDelayNanos : 0);
    world.schedule(
        latencyNanos,
        () -> {
          loop.recordIntent(latencyNanos);
          loop.releaseRequest(0);
          latencyMillis.recordValue(latencyNanos / 1_000_000);
        });
  }
}
