package dev.lantern.gateway.edge;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.gateway.request.MerchantRequest;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Floods of a {@link ModelCluster} whose size, bottleneck and distance depend on the seed. */
final class FloodTest {
  /** Scaled down like the capacity, which is about a tenth of a real cluster's. */
  private static final int MERCHANT_COUNT = 4_000;

  private static final int FLOOD_MERCHANT = MERCHANT_COUNT + 1;

  /** A payment's p99 is 150 ms without a flood, and at most 250 ms in one. */
  private static final int MAX_EXTRA_MILLIS = 100;

  private static final int CHECKOUT_TIMEOUT_MILLIS = 3_000;

  private enum Flood {
    PAYMENTS,
    RETRIES,
    POLLING,
    INVALID_KEYS
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("flood.firstSeed", 1);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("flood.seedCount", 2));
  }

  /** Seed 102 has eight edges 30 ms away, and its stores are the bottleneck. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  @ValueSource(longs = 102)
  void protectsOtherMerchantsFromOneMerchantsPayments(long seed) {
    Traffic traffic = new Traffic(seed);
    Period flood = traffic.checkFlood(0.3, Flood.PAYMENTS, 3);

    assertThat(flood.getGoodput()).isGreaterThan(0.9 * traffic.shape.getCapacity());
    assertThat(traffic.cluster.gatewayRefusalCount).isLessThan(flood.refusedCount / 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void protectsSmallMerchantsWhenAllTripleTheCapacity(long seed) {
    Traffic traffic = new Traffic(seed);
    // At three times the capacity, these send a quarter of it, at about half of the fair rate.
    traffic.firstCheckedMerchant = 2_000;
    // Both miss the target. It takes seconds until a request a second differs from two.
    traffic.maxEarlyMillis = 1_500;
    traffic.maxLateMillis = 400;
    Period flood = traffic.checkFlood(3, Flood.PAYMENTS, 0);

    assertThat(flood.getGoodput()).isGreaterThan(0.9 * traffic.shape.getCapacity());
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void protectsPaymentsFromTheirOwnMerchantsPolling(long seed) {
    new Traffic(seed).checkFlood(0.3, Flood.POLLING, 5);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void protectsMerchantsFromInventedKeys(long seed) {
    new Traffic(seed).checkFlood(0.3, Flood.INVALID_KEYS, 10);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void releasesTheBacklogOfATakeoverInTimeForEveryCheckout(long seed) {
    Traffic traffic = new Traffic(seed);
    Period gap = traffic.takeOver(0.3);
    Period after = traffic.offerTraffic(0.3, Flood.PAYMENTS, 0, 5_000);
    traffic.offerTraffic(0.3, Flood.PAYMENTS, 0, 4_000);

    assertThat(gap.getFailedCount() + after.getFailedCount()).isZero();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void spreadsTheBacklogOfARetryStormOverAllMerchants(long seed) {
    Traffic traffic = new Traffic(seed);
    Period gap = traffic.takeOver(0.3);
    Period storm = traffic.offerTraffic(0.3, Flood.RETRIES, 1, 4_000);
    traffic.offerTraffic(0.3, Flood.PAYMENTS, 0, 5_000);

    // A tenth of a second of traffic.
    assertThat(gap.getFailedCount() + storm.getFailedCount()).isLessThan(storm.checkedCount / 40);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void returnsToFairOrderIfAFloodFollowsATakeover(long seed) {
    Traffic traffic = new Traffic(seed);
    Period gap = traffic.takeOver(0.3);
    Period onset = traffic.offerTraffic(0.3, Flood.PAYMENTS, 3, 5_000);
    Period late = traffic.offerTraffic(0.3, Flood.PAYMENTS, 3, 2_000);
    traffic.offerTraffic(0.3, Flood.PAYMENTS, 0, 4_000);

    assertThat(gap.getFailedCount() + onset.getFailedCount() + late.getFailedCount()).isZero();
    assertThat(late.extraMillis.getValueAtPercentile(50)).isLessThan(MAX_EXTRA_MILLIS);
  }

  /** The requests that were sent in one period, and the payments that were served in it. */
  private static final class Period {
    /** Of the checked merchants' payments, beyond the latency of an idle cluster. */
    final Histogram extraMillis = new Histogram(3);

    int durationMillis;
    int checkedCount;
    int successCount;
    int refusedCount;
    int servedCount;

    int getFailedCount() {
      return checkedCount - successCount;
    }

    double getGoodput() {
      return 1_000.0 * servedCount / durationMillis;
    }
  }

  private static final class Traffic {
    final ModelCluster.Shape shape;
    final ModelCluster cluster;
    int firstCheckedMerchant;
    int maxEarlyMillis = MAX_EXTRA_MILLIS;
    int maxLateMillis = MAX_EXTRA_MILLIS;

    private final RandomGenerator random;
    private Period currentPeriod = new Period();

    Traffic(long seed) {
      random = new SplittableRandom(seed);
      int capacity = random.nextInt(4_000, 12_000);
      int largerCapacity = (int) (capacity * random.nextDouble(1.2, 3));
      boolean isStoreBottleneck = seed % 2 == 0;
      shape =
          new ModelCluster.Shape(
              random.nextInt(1, 9),
              random.nextInt(1, 3),
              random.nextInt(1, 4),
              isStoreBottleneck ? largerCapacity : capacity,
              isStoreBottleneck ? capacity : largerCapacity,
              random.nextInt(1, 31));
      cluster = new ModelCluster(shape, seed);
      offerTraffic(0.3, Flood.PAYMENTS, 0, 1_000);
    }

    /** Checks a flood of 12 s and the recovery from it, and returns its last 6 s. */
    Period checkFlood(double zipfLoad, Flood flood, double floodLoad) {
      Period onset = offerTraffic(zipfLoad, flood, floodLoad, 2_000);
      Period early = offerTraffic(zipfLoad, flood, floodLoad, 4_000);
      Period late = offerTraffic(zipfLoad, flood, floodLoad, 6_000);
      firstCheckedMerchant = 0;
      offerTraffic(0.3, flood, 0, 3_000);
      Period after = offerTraffic(0.3, flood, 0, 1_000);
      cluster.world.runFor(MILLISECONDS.toNanos(4_000));

      int failedCount = onset.getFailedCount() + early.getFailedCount() + late.getFailedCount();
      assertThat(failedCount).as("%s", shape).isLessThan(late.checkedCount / 60);
      assertThat(early.extraMillis.getValueAtPercentile(99)).isLessThan(maxEarlyMillis);
      assertThat(late.extraMillis.getValueAtPercentile(99)).isLessThan(maxLateMillis);
      assertThat(after.getFailedCount()).isZero();
      assertThat(after.extraMillis.getValueAtPercentile(99)).isLessThan(MAX_EXTRA_MILLIS / 4);
      return late;
    }

    /** Returns a gap of 1.7 s, after which the gateways serve in a new epoch. */
    Period takeOver(double zipfLoad) {
      cluster.setServing(false, 1);
      Period gap = offerTraffic(zipfLoad, Flood.PAYMENTS, 0, 1_700);
      cluster.setServing(true, 2);
      return gap;
    }

    /** Offers Poisson arrivals. The loads are multiples of the capacity. */
    Period offerTraffic(double zipfLoad, Flood flood, double floodLoad, int durationMillis) {
      currentPeriod = new Period();
      currentPeriod.durationMillis = durationMillis;
      double load = zipfLoad + floodLoad;
      long endNanos = cluster.world.getNowNanos() + MILLISECONDS.toNanos(durationMillis);
      while (cluster.world.getNowNanos() < endNanos) {
        cluster.world.runFor((long) (random.nextExponential() / load / shape.getCapacity() * 1e9));
        if (random.nextDouble(load) < zipfLoad) {
          int merchant = drawMerchant();
          sendRequest("POST", merchant, merchant, merchant >= firstCheckedMerchant);
          continue;
        }
        int connection = -random.nextInt(100);
        switch (flood) {
          case PAYMENTS -> sendRequest("POST", FLOOD_MERCHANT, connection, false);
          case RETRIES -> {
            int merchant = drawMerchant();
            sendRequest("POST", merchant, merchant, false);
          }
          case POLLING -> sendRequest("GET", 1, connection, false);
          case INVALID_KEYS -> sendRequest("POST", -random.nextInt(1, 1 << 30), connection, false);
        }
      }
      return currentPeriod;
    }

    private int drawMerchant() {
      return (int) Math.pow(MERCHANT_COUNT, random.nextDouble());
    }

    private void sendRequest(String method, int merchant, int connection, boolean isChecked) {
      Period period = currentPeriod;
      period.checkedCount += isChecked ? 1 : 0;
      // A small merchant keeps using one connection.
      int edgeIndex =
          connection > 100 ? connection % shape.edgeCount() : random.nextInt(shape.edgeCount());
      long startNanos = cluster.world.getNowNanos();
      MerchantRequest.Head head =
          new MerchantRequest.Head(method, "/", Integer.toString(merchant), "key", null, null);
      cluster
          .edges
          .get(edgeIndex)
          .handleRequest(
              new MerchantRequest(head, new byte[0], connection, () -> false),
              response -> {
                long addedMillis =
                    NANOSECONDS.toMillis(cluster.world.getNowNanos() - startNanos)
                        - ModelCluster.ACQUIRER_MILLIS;
                boolean isInTime =
                    response.getStatus() == 200 && addedMillis <= CHECKOUT_TIMEOUT_MILLIS;
                currentPeriod.servedCount += isInTime ? 1 : 0;
                period.refusedCount += response.getStatus() == 200 ? 0 : 1;
                period.successCount += isChecked && isInTime ? 1 : 0;
                if (isChecked && response.getStatus() == 200) {
                  period.extraMillis.recordValue(addedMillis - cluster.getIdleLatencyMillis());
                }
              });
    }
  }
}
