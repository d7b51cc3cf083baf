package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.Location;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One run of another kind of schedule, in which old segments are evicted to faulty cold storage.
 */
final class ColdSchedule {
  private static final int MAX_HOT_WINDOW_BYTES = 6_000;

  private ColdSchedule() {}

  /** Runs the schedule of {@code seed}, and throws if the product fails or breaks an invariant. */
  static Schedule.Result runSchedule(long seed, Consumer<String> trace) {
    return runSchedule(seed, trace, ErasureSettings.DEFAULT);
  }

  /** The same, while cards expire and the segments are rewritten every few seconds. */
  static Schedule.Result runWithErasure(long seed, Consumer<String> trace) {
    return runSchedule(seed, trace, new ErasureSettings("20s", null, "28s", null));
  }

  private static Schedule.Result runSchedule(
      long seed, Consumer<String> trace, ErasureSettings erasure) {
    Consumer<SimulatedCluster> setup = cluster -> cluster.setErasureSettings(erasure);
    return switch ((int) (seed % 3)) {
      case 0 ->
          Schedule.runSchedule(seed, trace, setup.andThen(cluster -> addColdStorage(cluster, 60)));
      case 1 ->
          StaleSchedule.runSchedule(
              seed,
              trace,
              setup.andThen(cluster ->
                  createColdStorage(cluster)
                      .scheduleFaults(
                          Location.A,
                          SECONDS.toNanos(60),
                          () ->
                              StaleSchedule.hasSecondTakeover(seed)
                                  && !hasRecoveredFromSecondTakeover(cluster))));
      default ->
          SettlementSchedule.runSchedule(
              seed, Set.of(), trace, setup.andThen(cluster -> addColdStorage(cluster, 300)));
    };
  }

  private static void addColdStorage(SimulatedCluster cluster, int faultSeconds) {
    boolean isSiteA = cluster.getWorld().getRandom().nextBoolean();
    createColdStorage(cluster)
        .scheduleFaults(
            isSiteA ? Location.A : Location.B, SECONDS.toNanos(faultSeconds), () -> false);
  }

  private static boolean hasRecoveredFromSecondTakeover(SimulatedCluster cluster) {
    return cluster.getView().getEpoch() >= 3 && cluster.isFullyRedundant();
  }

  private static SimulatedColdStorage createColdStorage(SimulatedCluster cluster) {
    RandomGenerator random = cluster.getWorld().getRandom();
    long hotWindowBytes = random.nextBoolean() ? 0 : random.nextInt(MAX_HOT_WINDOW_BYTES);
    return new SimulatedColdStorage(cluster, hotWindowBytes);
  }
}
