package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.acquirer.routing.AcquirerHealth;
import dev.lantern.acquirer.routing.WeightedRouter;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Two gateways of four loops, which route payments to acquirers like the sandbox's. */
final class SimulatedSite {
  static final List<AcquirerProfile> PROFILES =
      List.of(
          createProfile("a", 25, 150, 300, 0),
          createProfile("b", 20, 100, 200, 2_000),
          createProfile("c", 20, 100, 150, 15_000),
          createProfile("d", 15, 75, 100, 5_000),
          createProfile("e", 12, 50, 60, 10_000),
          createProfile("f", 8, 25, 40, 60_000));

  private static final int GATEWAY_COUNT = 2;
  private static final int LOOP_COUNT = 8;
  private static final Map<String, Integer> MEAN_LATENCIES_MS =
      Map.of("a", 431, "b", 659, "c", 844, "d", 1_034, "e", 1_213, "f", 1_496);

  /**
   * A degradation.
   *
   * @param failureStatus how the failing calls end. UNKNOWN is a response that never arrives
   * @param maxLatencyMs 0 for the acquirer's usual latency
   */
  record Fault(double failurePercent, Status failureStatus, int minLatencyMs, int maxLatencyMs) {
    static final Fault NONE = ofRejections(0);

    static Fault ofRejections(double percent) {
      return new Fault(percent, Status.REJECTED, 0, 0);
    }

    static Fault ofLostResponses(double percent) {
      return new Fault(percent, Status.UNKNOWN, 0, 0);
    }

    static Fault ofLatency(int minMs, int maxMs) {
      return new Fault(0, Status.UNKNOWN, minMs, maxMs);
    }
  }

  /** The payments that were submitted in one period. Each counts at its submission. */
  static final class Tally {
    private final Map<String, Integer> countsByAcquirer = new HashMap<>();
    private int submittedCount;
    private int refusedCount;
    private int failedCount;

    int getRefusedCount() {
      return refusedCount;
    }

    /** Returns the share that was refused, was rejected, or reached its timeout. */
    double getFailedPercent() {
      return 100.0 * (refusedCount + failedCount) / submittedCount;
    }

    double getRoutedPercent(String acquirer) {
      return 100.0 * countsByAcquirer.getOrDefault(acquirer, 0) / submittedCount;
    }
  }

  private record Loop(WeightedRouter router, Map<String, AuthorizationTimeout> timeouts) {}

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final int paymentsPerSecond;
  private final List<AcquirerHealth> healths = new ArrayList<>();
  private final List<Loop> loops = new ArrayList<>();
  private final Map<String, Fault> faults = new HashMap<>();
  private long lastReference;

  /** Creates the site, and runs it for 5 s without a fault. */
  SimulatedSite(int paymentsPerSecond, long seed) {
    this.world = new SimulatedWorld(seed);
    this.random = world.getRandom();
    this.paymentsPerSecond = paymentsPerSecond;
    for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
      Scheduler scheduler = world.startProcess("gateway-" + gateway);
      AcquirerHealth health = new AcquirerHealth(PROFILES, scheduler.getMonotonicNanos());
      healths.add(health);
      for (int loop = 0; loop < LOOP_COUNT / GATEWAY_COUNT; loop++) {
        loops.add(
            new Loop(
                new WeightedRouter(
                    scheduler, PROFILES, health, LOOP_COUNT, _ -> true, (_, _) -> true),
                new HashMap<>()));
      }
    }
    sendPayments(5);
  }

  /** Gives {@code fault} to the acquirer of each letter of {@code names}. */
  void setFault(String names, Fault fault) {
    names.chars().forEach(letter -> faults.put(Character.toString(letter), fault));
  }

  AcquirerHealth.State getState(String acquirer) {
    return healths.getFirst().getState(acquirer);
  }

  Tally sendPayments(int seconds) {
    Tally tally = new Tally();
    for (long count = (long) seconds * paymentsPerSecond; count > 0; count--) {
      sendPayment(loops.get(random.nextInt(LOOP_COUNT)), tally);
      world.runFor(SECONDS.toNanos(1) / paymentsPerSecond);
    }
    return tally;
  }

  private void sendPayment(Loop loop, Tally tally) {
    tally.submittedCount++;
    WeightedRouter router = loop.router();
    String acquirer = router.reserveAcquirer(_ -> false);
    if (acquirer == null) {
      tally.refusedCount++;
      return;
    }
    tally.countsByAcquirer.merge(acquirer, 1, Integer::sum);
    long reference = ++lastReference;
    Fault fault = faults.getOrDefault(acquirer, Fault.NONE);
    Status status =
        random.nextDouble(100) < fault.failurePercent() ? fault.failureStatus() : Status.APPROVED;
    long latencyNanos = drawLatencyNanos(acquirer, fault);
    AuthorizationTimeout timeout =
        loop.timeouts()
            .computeIfAbsent(
                acquirer, _ -> new AuthorizationTimeout(PROFILES.getFirst(), world.getNowNanos()));
    long timeoutNanos = timeout.getTimeoutNanos(world.getNowNanos());
    boolean isTimedOut = status == Status.UNKNOWN || latencyNanos > timeoutNanos;
    tally.failedCount += isTimedOut || status != Status.APPROVED ? 1 : 0;
    AcquirerResult response =
        AcquirerResult.newBuilder()
            .setStatus(status)
            .setDurationMicros((int) (latencyNanos / 1_000))
            .build();
    world.schedule(
        isTimedOut ? timeoutNanos : latencyNanos,
        () -> {
          router.recordResult(
              acquirer, reference, isTimedOut ? AcquirerResult.getDefaultInstance() : response);
          router.releaseAcquirer(acquirer);
        });
    if (status == Status.APPROVED) {
      world.schedule(
          latencyNanos,
          () -> {
            timeout.recordResponse(latencyNanos, world.getNowNanos());
            if (isTimedOut) {
              router.recordLateResult(acquirer, reference, response);
            }
          });
    }
  }

  private long drawLatencyNanos(String acquirer, Fault fault) {
    int meanMs = MEAN_LATENCIES_MS.getOrDefault(acquirer, 0);
    return MILLISECONDS.toNanos(
        fault.maxLatencyMs() > 0
            ? random.nextInt(fault.minLatencyMs(), fault.maxLatencyMs())
            : random.nextInt(meanMs * 2 / 3, meanMs * 4 / 3));
  }

  private static AcquirerProfile createProfile(
      String name, int weight, int inquiryRate, int reversalRate, long lagMs) {
    return TestProfiles.createProfile(
        name,
        weight,
        new Recovery(inquiryRate, reversalRate, lagMs, ReversalKey.REFERENCE, 0, false));
  }
}
