package dev.lantern.common.warmup;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a synthetic workload on a standby node until the JIT has compiled it.
 *
 * <p>No fixed count is enough: while its queue is long, HotSpot raises its thresholds and drops the
 * methods that are no longer being called. See journal/takeover-gap.md.
 */
public final class WarmUpRunner {
  /** Code that a takeover needs, on made-up data. */
  public interface Workload extends AutoCloseable {
    /** Serves a few hundred payments. Blocks for a bounded time. */
    void runRound();

    @Override
    void close();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUpRunner.class);
  private static final Duration STANDBY_POLL_PERIOD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(45);

  /** Leaves a part of the core to the compiler threads and to real traffic. */
  private static final Duration ROUND_PAUSE = Duration.ofMillis(10);

  /** The JIT counts as idle after a window of this length in which it compiled for under 20%. */
  private static final Duration WINDOW = Duration.ofSeconds(3);

  private static final int MAX_IDLE_COMPILATION_PERCENT = 20;

  /** Loads the classes and passes the first compiler's threshold of 200 invocations. */
  private static final int UNOPTIMIZED_ROUND_COUNT = 4;

  private WarmUpRunner() {}

  /**
   * Starts a thread that waits until the node {@code isStandby}, and runs a new workload until the
   * JIT is idle or the node is no longer a standby. It runs none if {@code isWarm} by then:
   * synthetic types would only make the JIT discard the code that real traffic has compiled.
   */
  public static void startThread(
      Supplier<Workload> factory, BooleanSupplier isStandby, BooleanSupplier isWarm) {
    Thread.ofPlatform()
        .daemon()
        .name("warm-up")
        .start(() -> {
          while (!isStandby.getAsBoolean()) {
            LockSupport.parkNanos(STANDBY_POLL_PERIOD.toNanos());
          }
          if (!isWarm.getAsBoolean()) {
            runWorkload(factory, isStandby);
          }
        });
  }

  /** Returns the number of rounds, after which the JIT was idle or {@code mayContinue} false. */
  static int runRounds(
      Runnable round,
      BooleanSupplier mayContinue,
      LongSupplier clockMillis,
      LongSupplier compilationMillis) {
    long startMillis = clockMillis.getAsLong();
    long windowStartMillis = startMillis;
    long windowStartCompilationMillis = compilationMillis.getAsLong();
    int roundCount = 0;
    while (mayContinue.getAsBoolean()
        && clockMillis.getAsLong() - startMillis < TIMEOUT.toMillis()) {
      round.run();
      roundCount++;
      long windowMillis = clockMillis.getAsLong() - windowStartMillis;
      if (windowMillis >= WINDOW.toMillis()) {
        long busyMillis = compilationMillis.getAsLong() - windowStartCompilationMillis;
        if (100 * busyMillis < MAX_IDLE_COMPILATION_PERCENT * windowMillis) {
          break;
        }
        windowStartMillis += windowMillis;
        windowStartCompilationMillis += busyMillis;
      }
    }
    return roundCount;
  }

  private static void runWorkload(Supplier<Workload> factory, BooleanSupplier isStandby) {
    LongSupplier clockMillis = ManagementFactory.getRuntimeMXBean()::getUptime;
    long startMillis = clockMillis.getAsLong();
    try (Workload workload = factory.get()) {
      Runnable round =
          () -> {
            workload.runRound();
            LockSupport.parkNanos(ROUND_PAUSE.toNanos());
          };
      int roundCount = 0;
      for (; roundCount < UNOPTIMIZED_ROUND_COUNT; roundCount++) {
        round.run();
      }
      if (hasOptimizingCompiler()) {
        roundCount +=
            runRounds(
                round,
                isStandby,
                clockMillis,
                ManagementFactory.getCompilationMXBean()::getTotalCompilationTime);
      }
      LOGGER.info(
          "Warmed up: durationMs={} roundCount={}",
          clockMillis.getAsLong() - startMillis,
          roundCount);
    } catch (RuntimeException e) {
      LOGGER.warn("The warm-up failed, so the first payments will be slower", e);
    }
  }

  static boolean hasOptimizingCompiler() {
    return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
        .getVMOption("TieredStopAtLevel")
        .getValue()
        .equals("4");
  }
}
