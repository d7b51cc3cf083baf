package dev.lantern.simulation;

import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.simulation.check.SettlementChecker;
import dev.lantern.simulation.machine.MachineSpeed;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One seeded run: random faults under load, then recovery, then the final checks. */
public final class Schedule {
  private static final long FAULT_PHASE_NANOS = TimeUnit.SECONDS.toNanos(25);

  /** A schedule's cost grows with its shards, so only one in this many has 4 to 128. */
  private static final int LARGE_CLUSTER_INTERVAL = 100;

  /** One schedule in this many starts at format 3, whose commit rule has one path. */
  private static final int UPGRADE_INTERVAL = 8;

  /** What a run that passed has exercised. */
  public record Result(
      long epochCount,
      long termCount,
      long operationCount,
      long voidedCount,
      boolean neededOperator) {
    static Result create(SimulatedCluster cluster, ClusterWaiter waiter) {
      List<Operation> operations = cluster.getPaymentChecker().getFinalOperations();
      return new Result(
          // A restore skips epochs and terms.
          cluster.getView().getEpoch() % (SimulatedArchive.RESTORED_EPOCH - 1),
          cluster.getView().getShardsList().stream()
              .mapToLong(shard -> shard.getTerm() % 1_000_000)
              .sum(),
          operations.size(),
          operations.stream().filter(operation -> operation.getOutcome() == Outcome.VOIDED).count(),
          waiter.hasAdoptedSurvivors());
    }
  }

  private final SimulatedWorld world;
  private final SimulatedCluster cluster;
  private final int previousFormat;

  private Schedule(long seed, Consumer<String> trace) {
    this.previousFormat = RollingUpgrade.selectPreviousFormat(seed);
    this.world = new SimulatedWorld(seed);
    this.cluster = new SimulatedCluster(world, trace, drawShardCount(world.getRandom()));
    if (seed % 4 < 2) {
      cluster.useSmallSegments();
    }
    if (world.getRandom().nextBoolean()) {
      cluster
          .getMachines()
          .forEach(m -> m.setSpeed(MachineSpeed.draw(world.getRandom(), m.getNode().role())));
      cluster.getMachines(ReplicaMachine.class).forEach(ReplicaMachine::drawSnapshotTimes);
    }
  }

  /** Runs the schedule of {@code seed}, and throws if the product fails or breaks an invariant. */
  public static Result runSchedule(long seed, Consumer<String> trace) {
    return runSchedule(seed, trace, SimulatedCluster::enableHistoryChecker);
  }

  /** Runs it after {@code setup} has changed the cluster. */
  static Result runSchedule(long seed, Consumer<String> trace, Consumer<SimulatedCluster> setup) {
    Schedule schedule = new Schedule(seed, trace);
    setup.accept(schedule.cluster);
    return schedule.run();
  }

  private static int drawShardCount(RandomGenerator random) {
    return random.nextInt(LARGE_CLUSTER_INTERVAL) == 0
        ? 128 >> random.nextInt(6)
        : random.nextInt(1, 3);
  }

  private Result run() {
    ClusterWaiter waiter = new ClusterWaiter(cluster);
    if (world.getRandom().nextInt(UPGRADE_INTERVAL) == 0) {
      RollingUpgrade upgrade = new RollingUpgrade(cluster, previousFormat);
      world.schedule(world.getRandom().nextLong(FAULT_PHASE_NANOS), upgrade::finishUpgrade);
    }
    FaultInjector faults = new FaultInjector(cluster);
    world.runFor(world.getRandom().nextLong(TimeUnit.SECONDS.toNanos(4)));
    Merchants merchants = new Merchants(cluster);
    BatchCloser closer = new BatchCloser(cluster);
    merchants.start();
    faults.start();
    if (world.getRandom().nextBoolean()) {
      world.schedule(world.getRandom().nextLong(FAULT_PHASE_NANOS), closer::startClose);
    }
    world.runFor(FAULT_PHASE_NANOS);
    cluster.addTrace("Ending all faults");
    faults.stop();
    merchants.stop();
    return finishSchedule(cluster, waiter, closer, merchants);
  }

  /** Waits for the recovery once the faults and new requests have ended, and checks the result. */
  static Result finishSchedule(
      SimulatedCluster cluster, ClusterWaiter waiter, BatchCloser closer, Merchants merchants) {
    waiter.restoreRedundancy();
    waiter.requireWithin(
        "every payment gets an outcome",
        merchants::arePaymentsFinished,
        ClusterWaiter.RESOLUTION_TIMEOUT_NANOS);
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);
    checkSettlement(cluster, waiter, closer, merchants::getLastAnswers);
    return Result.create(cluster, waiter);
  }

  /** Closes every batch, and compares the acquirers' records with the merchants' answers. */
  static void checkSettlement(
      SimulatedCluster cluster,
      ClusterWaiter waiter,
      BatchCloser closer,
      Supplier<List<Operation>> answers) {
    waiter.requireCondition("batches close", closer::isFinished);
    closer.startClose();
    waiter.requireCondition("batches close", closer::isFinished);
    FaultHistory history = new FaultHistory();
    history.addCloseRequest(closer.getFirstRequestMs());
    // No acquirer refuses anything for good and no cutoff passes, so no exception is an excuse.
    for (ModelAcquirer acquirer : cluster.getAcquirerLinks().getAcquirers()) {
      SettlementChecker checker =
          new SettlementChecker(acquirer, answers.get(), List.of(), history);
      checker.checkRecords();
      checker.checkOperations();
    }
  }
}
