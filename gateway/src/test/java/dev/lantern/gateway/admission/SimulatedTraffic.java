package dev.lantern.gateway.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Sends requests through gateway loops to shards that share one first-in, first-out bottleneck. */
final class SimulatedTraffic {
  static final int CAPACITY = 10_000;
  static final int SHARD_COUNT = 4;
  static final int MAX_REQUEST_COUNT = 65_536;

  private static final int FLASH_SALE_MERCHANT = 1;
  private static final int MERCHANT_COUNT = 40_000;
  private static final int FIRST_SMALL_MERCHANT = 1_000;
  private static final long ROUND_TRIP_NANOS = MILLISECONDS.toNanos(60);
  private static final long INTENT_TIMEOUT_NANOS = SECONDS.toNanos(4);

  /** What happened during one call of {@link #offerTraffic}. */
  static final class Figures {
    /** From arrival to commit, so including the wait in the gateway. */
    final Histogram smallLatencyMillis = new Histogram(3);

    /** From admission to commit, for all merchants. */
    final Histogram intentLatencyMillis = new Histogram(3);

    final Set<RefusalReason> refusals = EnumSet.noneOf(RefusalReason.class);
    double goodput;
    int refusedCount;
    int smallRefusedCount;
    int zipfRefusedCount;
  }

  final List<AdmissionController> loops;
  int capacity = CAPACITY;
  long burstPeriodNanos = 1;
  int fixedDelayMillis;
  double delayedShare = 1;
  double firstShardQueueingFactor = 1;
  int deadShard = -1;
  int acquirerSlotCount = Integer.MAX_VALUE;

  private final SimulatedWorld world;
  private Figures figures = new Figures();
  private long bottleneckFreeNanos;
  private long reportedDelayNanos;

  /** As in the product, each loop has an equal share of the acquirers' caps. */
  private final Map<AdmissionController, Integer> callCountsByLoop = new HashMap<>();

  SimulatedTraffic(int loopCount) {
    this(loopCount, 1);
  }

  SimulatedTraffic(int loopCount, long seed) {
    world = new SimulatedWorld(seed);
    SimulatedProcess process = world.startProcess("gateway");
    loops =
        Stream.generate(() ->
                new AdmissionController(
                    process, SHARD_COUNT, MAX_REQUEST_COUNT, _ -> reportedDelayNanos))
            .limit(loopCount)
            .toList();
  }

  void stallBottleneck(int millis) {
    bottleneckFreeNanos =
        Math.max(bottleneckFreeNanos, world.getNowNanos()) + MILLISECONDS.toNanos(millis);
  }

  /**
   * Offers Poisson arrivals from Zipf merchants on all loops, and from a flash sale on the first.
   * The rates are multiples of {@link #CAPACITY}.
   */
  Figures offerTraffic(double zipfLoad, double flashSaleLoad, double seconds) {
    figures = new Figures();
    double totalLoad = zipfLoad + flashSaleLoad;
    long endNanos = world.getNowNanos() + (long) (seconds * 1e9);
    while (world.getNowNanos() < endNanos) {
      world.runFor((long) (world.getRandom().nextExponential() / totalLoad / CAPACITY * 1e9));
      boolean isFlashSale = world.getRandom().nextDouble(totalLoad) < flashSaleLoad;
      int zipfMerchant = 1 + (int) Math.pow(MERCHANT_COUNT, world.getRandom().nextDouble());
      Request request =
          new Request(
              loops.get(isFlashSale ? 0 : world.getRandom().nextInt(loops.size())),
              isFlashSale ? FLASH_SALE_MERCHANT : zipfMerchant);
      request.loop.submitRequest(request, request.shard);
    }
    figures.goodput /= seconds;
    return figures;
  }

  private final class Request implements AdmissionRequest {
    private final AdmissionController loop;
    private final int merchant;
    private final int shard = 1 + world.getRandom().nextInt(SHARD_COUNT);
    private final long arrivalNanos = world.getNowNanos();
    private long queueDelayNanos;

    private Request(AdmissionController loop, int merchant) {
      this.loop = loop;
      this.merchant = merchant;
    }

    @Override
    public int getMerchantNumber() {
      return merchant;
    }

    @Override
    public int getSizeBytes() {
      return 0;
    }

    @Override
    public void start(Permit permit) {
      if (shard == deadShard) {
        world.schedule(INTENT_TIMEOUT_NANOS, permit::release);
      } else if (callCountsByLoop.getOrDefault(loop, 0) >= acquirerSlotCount / loops.size()) {
        loop.recordFullAcquirers();
        permit.release();
        refuse(RefusalReason.NO_ACQUIRER);
      } else {
        callCountsByLoop.merge(loop, 1, Integer::sum);
        long acquirerMillis = world.getRandom().nextLong(200, 1_800);
        world.schedule(
            MILLISECONDS.toNanos(acquirerMillis),
            () -> callCountsByLoop.merge(loop, -1, Integer::sum));
        writeIntent(permit, world.getNowNanos() + MILLISECONDS.toNanos(acquirerMillis));
      }
    }

    @Override
    public void refuse(RefusalReason refusal) {
      figures.refusals.add(refusal);
      figures.refusedCount++;
      figures.smallRefusedCount += merchant >= FIRST_SMALL_MERCHANT ? 1 : 0;
      figures.zipfRefusedCount += merchant == FLASH_SALE_MERCHANT ? 0 : 1;
    }

    private void writeIntent(Permit permit, long acquirerEndNanos) {
      long nowNanos = world.getNowNanos();
      bottleneckFreeNanos = Math.max(bottleneckFreeNanos, nowNanos) + SECONDS.toNanos(1) / capacity;
      long commitNanos = Math.ceilDiv(bottleneckFreeNanos, burstPeriodNanos) * burstPeriodNanos;
      long queueingNanos =
          (long) ((commitNanos - nowNanos) * (shard == 1 ? firstShardQueueingFactor : 1));
      long latencyNanos =
          queueingNanos
              + ROUND_TRIP_NANOS
              + (world.getRandom().nextDouble() < delayedShare
                  ? MILLISECONDS.toNanos(fixedDelayMillis)
                  : 0);
      if (latencyNanos > INTENT_TIMEOUT_NANOS) {
        world.schedule(INTENT_TIMEOUT_NANOS, permit::release);
        return;
      }
      world.schedule(
          commitNanos - nowNanos,
          () -> queueDelayNanos = Math.max(0, bottleneckFreeNanos - world.getNowNanos()));
      world.schedule(
          latencyNanos,
          () -> {
            reportedDelayNanos = queueDelayNanos;
            permit.recordIntent();
            world.schedule(Math.max(0, acquirerEndNanos - world.getNowNanos()), permit::release);
            figures.goodput++;
            figures.intentLatencyMillis.recordValue(latencyNanos / 1_000_000);
            if (merchant >= FIRST_SMALL_MERCHANT) {
              figures.smallLatencyMillis.recordValue(
                  (world.getNowNanos() - arrivalNanos) / 1_000_000);
            }
          });
    }
  }
}
