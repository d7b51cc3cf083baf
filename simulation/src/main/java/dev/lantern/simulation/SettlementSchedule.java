package dev.lantern.simulation;

import static dev.lantern.simulation.SettlementFault.BACKLOG;
import static dev.lantern.simulation.SettlementFault.CLUSTER_FAULTS;
import static dev.lantern.simulation.SettlementFault.CONFIGURATION_CHANGE;
import static dev.lantern.simulation.SettlementFault.MANUAL_CLOSE;
import static dev.lantern.simulation.SettlementFault.RESTORE;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelProfiles;
import dev.lantern.simulation.check.AdoptedDuplicates;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.simulation.check.InvariantViolation;
import dev.lantern.simulation.check.SettlementChecker;
import dev.lantern.testkit.SimulatedWorld;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of several days with scheduled cutoffs: one or two days with faults, and then two
 * in which only the permanent faults remain.
 *
 * <p>Only the minute around each cutoff is simulated. The hours in between are skipped, which the
 * product sees as a suspension of every machine. Idle ticks and heartbeats are most of the events,
 * so their periods are doubled except while nodes fail and recover; see docs/contributing.md.
 */
public final class SettlementSchedule {
  private static final long DAY_MS = TimeUnit.DAYS.toMillis(1);
  private static final long START_UP_MS = 3_000;
  private static final long TRAFFIC_BEFORE_DRAIN_MS = 18_000;
  private static final long CALM_TRAFFIC_BEFORE_DRAIN_MS = 7_000;
  private static final long TRAFFIC_IN_DRAIN_MS = 3_000;
  private static final long DRAIN_MARGIN_MS = 40_000;
  private static final long AFTER_CUTOFF_MS = 12_000;
  private static final long MAX_CLUSTER_FAULT_MS = 10_000;
  private static final long MAX_COMMIT_MS = 1_000;
  private static final long MAX_REVIEW_MS = 10_000;
  private static final long MAX_UPGRADE_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_PENDING_NANOS = TimeUnit.MINUTES.toNanos(10);

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final Set<SettlementFault> faults;
  private final int previousFormat;
  private final SimulatedCluster cluster;
  private final FaultHistory history = new FaultHistory();
  private final Merchants merchants;
  private final ClusterWaiter waiter;
  private final SimulatedOperator operator;
  private final SettlementFaultInjector injector;

  private final boolean hasCoarseFaultyDays;
  private long cutoffMs;
  private @Nullable SimulatedArchive archive;

  /** Every acquirer is a host with {@code saleKind}, unless that is null. */
  SettlementSchedule(
      long seed,
      Set<SettlementFault> chosenFaults,
      @Nullable SaleKind saleKind,
      Consumer<String> trace) {
    world = new SimulatedWorld(seed);
    random = world.getRandom();
    Set<SettlementFault> drawnFaults = drawFaults();
    faults = chosenFaults.isEmpty() ? drawnFaults : EnumSet.copyOf(chosenFaults);
    previousFormat = RollingUpgrade.selectPreviousFormat(seed);
    cutoffMs = getNowMs() + START_UP_MS + TRAFFIC_BEFORE_DRAIN_MS + DRAIN_MARGIN_MS;
    cluster =
        new SimulatedCluster(
            world, trace, drawProfiles(saleKind), SimulatedCluster.Purpose.SETTLEMENT);
    if (seed % 4 < 2) {
      cluster.useSmallSegments();
    }
    if (seed % 3 == 0 && !faults.contains(SettlementFault.UPGRADE)) {
      cluster.getAcquirerLinks().useOpaqueIds();
    }
    merchants = new Merchants(cluster);
    waiter = new ClusterWaiter(cluster);
    operator = new SimulatedOperator(cluster, history);
    injector = new SettlementFaultInjector(cluster, merchants, history);
    // With coarse ticks, a reverted fix for restores was found less often.
    hasCoarseFaultyDays = !faults.contains(RESTORE);
  }

  /**
   * Runs the schedule of {@code seed} with {@code chosenFaults}, or if that is empty with those
   * that the seed picks. Throws if the product fails or breaks an invariant.
   */
  public static Schedule.Result runSchedule(
      long seed, Set<SettlementFault> chosenFaults, Consumer<String> trace) {
    return runSchedule(seed, chosenFaults, trace, _ -> {});
  }

  /** Runs it after {@code setup} has changed the cluster. */
  static Schedule.Result runSchedule(
      long seed,
      Set<SettlementFault> chosenFaults,
      Consumer<String> trace,
      Consumer<SimulatedCluster> setup) {
    SettlementSchedule schedule = new SettlementSchedule(seed, chosenFaults, null, trace);
    setup.accept(schedule.cluster);
    return schedule.run();
  }

  List<ModelAcquirer> getAcquirers() {
    return cluster.getAcquirerLinks().getAcquirers();
  }

  List<Operation> getAnswers() {
    return merchants.getLastAnswers();
  }

  boolean hasRestore() {
    return faults.contains(RESTORE);
  }

  Schedule.Result run() {
    cluster.addTrace("Faults: " + faults);
    RollingUpgrade upgrade = null;
    if (faults.contains(SettlementFault.UPGRADE)) {
      upgrade = new RollingUpgrade(cluster, previousFormat);
      scheduleAtMs(drawFaultTimeMs(), upgrade::finishUpgrade);
    }
    runUntilMs(getNowMs() + START_UP_MS);
    world.setCoarseTicks(hasCoarseFaultyDays);
    for (int dayCount = random.nextInt(4) == 0 ? 2 : 1; dayCount > 0; dayCount--) {
      runFaultyDay(dayCount == 1);
    }
    world.setCoarseTicks(true);
    if (upgrade != null && !upgrade.isFinished()) {
      waiter.requireWithin("an upgrade ends", upgrade::isFinished, MAX_UPGRADE_NANOS);
    }
    resolveExceptions();
    if (faults.contains(MANUAL_CLOSE)) {
      closeManually();
    }
    long firstCalmCutoffMs = cutoffMs;
    scheduleAtMs(cutoffMs - DRAIN_MARGIN_MS, merchants::endRefusedRetries);
    runCalmDay(/* hasTraffic= */ true);
    if (!isSettled()) {
      runCalmDay(/* hasTraffic= */ false);
      createCheckers(merchants.getAnswersAt(firstCalmCutoffMs))
          .forEach(SettlementChecker::checkApprovals);
      if (!isSettled()) {
        finishPendingOperations();
      }
    }
    return Schedule.Result.create(cluster, waiter);
  }

  /** A void, capture or refund that keeps failing needs more attempts than fit into short days. */
  private void finishPendingOperations() {
    world.runFor(MAX_PENDING_NANOS);
    long startMs = getNowMs();
    runCalmDay(/* hasTraffic= */ false);
    createCheckers(merchants.getAnswersAt(startMs)).forEach(SettlementChecker::checkRecords);
    createCheckers(merchants.getLastAnswers()).forEach(SettlementChecker::checkOperations);
  }

  private boolean isSettled() {
    try {
      checkEverything();
      return true;
    } catch (InvariantViolation violation) {
      cluster.addTrace("Not yet: " + violation.getInvariant());
      return false;
    }
  }

  private void runFaultyDay(boolean isLast) {
    startDay(TRAFFIC_BEFORE_DRAIN_MS, /* hasTraffic= */ true);
    for (SettlementFault fault : faults) {
      for (int count = fault == BACKLOG ? 1 : random.nextInt(1, 4); count > 0; count--) {
        long timeMs = fault == BACKLOG ? getNowMs() : drawFaultTimeMs();
        scheduleAtMs(timeMs, () -> injector.injectFault(fault));
      }
    }
    // The wait for a recovery can outlast the day, and may need a takeover by the cut site.
    scheduleAtMs(cutoffMs + AFTER_CUTOFF_MS, injector::repairSiteLinks);
    if (faults.contains(RESTORE) && archive == null) {
      runUntilMs(drawFaultTimeMs());
      archive = new SimulatedArchive(cluster);
    }
    if (faults.contains(CLUSTER_FAULTS)) {
      runUntilMs(drawFaultTimeMs());
      injectClusterFaults();
    }
    if (faults.contains(CONFIGURATION_CHANGE)) {
      runUntilMs(drawFaultTimeMs());
      runDisruption(new ConfigurationEditor(cluster)::changeRandomSetting);
    }
    if (archive != null && isLast) {
      runUntilMs(random.nextBoolean() ? drawFaultTimeMs() : cutoffMs + AFTER_CUTOFF_MS);
      restoreCluster(archive);
    }
    endDay();
  }

  private void runCalmDay(boolean hasTraffic) {
    startDay(CALM_TRAFFIC_BEFORE_DRAIN_MS, hasTraffic);
    endDay();
  }

  private void startDay(long timeBeforeDrainMs, boolean hasTraffic) {
    long drainMs = cutoffMs - DRAIN_MARGIN_MS;
    skipUntilMs(drainMs - timeBeforeDrainMs);
    history.addCutoff(cutoffMs);
    history.addCloseRequest(drainMs);
    if (hasTraffic) {
      merchants.start();
      scheduleAtMs(drainMs + TRAFFIC_IN_DRAIN_MS, merchants::stop);
    }
    scheduleAtMs(
        cutoffMs,
        () -> {
          cluster.addTrace("Cutoff");
          cluster.getAcquirerLinks().getAcquirers().forEach(ModelAcquirer::runCutoff);
        });
  }

  private void endDay() {
    runUntilMs(cutoffMs + AFTER_CUTOFF_MS);
    injector.endTransientFaults();
    cutoffMs += DAY_MS;
  }

  private void closeManually() {
    skipUntilMs(cutoffMs - DAY_MS / 2);
    merchants.start();
    runUntilMs(getNowMs() + CALM_TRAFFIC_BEFORE_DRAIN_MS);
    merchants.stop();
    BatchCloser closer = new BatchCloser(cluster);
    if (faults.contains(SettlementFault.PERMANENT_REJECTIONS)) {
      closer.forceOverdueCloses();
    }
    closer.startClose();
    if (faults.contains(SettlementFault.REFUSED_BATCH)) {
      closer.requestNextCloses();
    }
    waiter.requireWithin(
        "a close on command ends", closer::isFinished, ClusterWaiter.RESOLUTION_TIMEOUT_NANOS);
  }

  private void injectClusterFaults() {
    runDisruption(() -> {
      FaultInjector clusterFaults = new FaultInjector(cluster);
      clusterFaults.start();
      runUntilMs(getNowMs() + random.nextLong(MAX_CLUSTER_FAULT_MS));
      clusterFaults.stop();
    });
  }

  private void restoreCluster(SimulatedArchive source) {
    // An operation is stamped shortly before it commits.
    history.setGap(source.getOldestSyncMs() - MAX_COMMIT_MS, getNowMs());
    merchants.abandonRequests(history);
    merchants.retryFollowUps(history);
    cluster.getAcquirerLinks().getAcquirers().forEach(ModelAcquirer::allowReplacedParts);
    runDisruption(() -> {
      source.restoreCluster();
      waiter.requireCondition("the restored cluster starts", cluster::isFullyRedundant);
      runUntilMs(getNowMs() + random.nextLong(MAX_REVIEW_MS));
      if (random.nextBoolean()) {
        resolveExceptions();
      }
    });
  }

  private void resolveExceptions() {
    if (faults.contains(SettlementFault.OPERATOR_REMEDIES)) {
      operator.resolveExceptions();
    }
  }

  private void runDisruption(Runnable disruption) {
    long startMs = getNowMs();
    world.setCoarseTicks(false);
    disruption.run();
    waiter.restoreRedundancy();
    world.setCoarseTicks(hasCoarseFaultyDays);
    history.addDisruption(startMs, getNowMs());
  }

  private void checkEverything() {
    List<SettlementChecker> checkers = createCheckers(merchants.getLastAnswers());
    checkers.forEach(SettlementChecker::checkRecords);
    checkers.forEach(SettlementChecker::checkOperations);
  }

  private List<SettlementChecker> createCheckers(List<Operation> answers) {
    operator.checkBatches(/* mayHaveGap= */ archive != null || waiter.hasAdoptedSurvivors());
    List<SettlementException> exceptions = operator.readExceptions();
    exceptions.forEach(exception ->
        cluster.addTrace("Exception: " + exception.toString().replaceAll("\\s+", " ")));
    return cluster.getAcquirerLinks().getAcquirers().stream()
        .map(acquirer -> {
          var duplicates = new AdoptedDuplicates(acquirer, history, operator::readOperation);
          return new SettlementChecker(
              acquirer, duplicates.replaceTransactionIds(answers), exceptions, history);
        })
        .toList();
  }

  /** Most faults start before the drain, so that the product has the time to mask them. */
  private long drawFaultTimeMs() {
    long endMs =
        random.nextInt(3) == 0 ? cutoffMs + AFTER_CUTOFF_MS / 2 : cutoffMs - DRAIN_MARGIN_MS;
    return getNowMs() + random.nextLong(Math.max(1, endMs - getNowMs()));
  }

  private Set<SettlementFault> drawFaults() {
    Set<SettlementFault> drawnFaults = EnumSet.noneOf(SettlementFault.class);
    for (SettlementFault fault : SettlementFault.values()) {
      if (random.nextInt(100) < fault.getPercent()) {
        drawnFaults.add(fault);
      }
    }
    return drawnFaults;
  }

  private List<AcquirerProfile> drawProfiles(@Nullable SaleKind saleKind) {
    LocalTime cutoffTime = LocalTime.ofInstant(Instant.ofEpochMilli(cutoffMs), ZoneOffset.UTC);
    // At five calls a second, one acquirer's backlog lasts longer than the drain margin.
    boolean hasBacklog = faults.contains(BACKLOG);
    int callsPerSecond = hasBacklog ? 5 : 25;
    return Stream.of("x", "y")
        .limit(hasBacklog || random.nextInt(4) == 0 ? 1 : 2)
        .map(name ->
            saleKind == null
                ? ModelProfiles.drawProfile(
                    name, random, callsPerSecond, cutoffTime, DRAIN_MARGIN_MS)
                : ModelProfiles.drawProfile(
                    name, random, callsPerSecond, cutoffTime, DRAIN_MARGIN_MS, saleKind))
        .toList();
  }

  private void skipUntilMs(long timeMs) {
    if (timeMs > getNowMs()) {
      world.skipTime(TimeUnit.MILLISECONDS.toNanos(timeMs - getNowMs()));
      cluster.addTrace("Skipped to " + Instant.ofEpochMilli(timeMs));
    }
  }

  private void scheduleAtMs(long timeMs, Runnable task) {
    world.schedule(TimeUnit.MILLISECONDS.toNanos(timeMs - getNowMs()), task);
  }

  private void runUntilMs(long timeMs) {
    world.runFor(TimeUnit.MILLISECONDS.toNanos(Math.max(0, timeMs - getNowMs())));
  }

  private long getNowMs() {
    return world.getWallClockMillis();
  }
}
