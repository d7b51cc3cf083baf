package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One seeded run in which the standby returns from a long absence as the active site fails. It
 * skips its tail and serves while it lacks segments. Merchants meanwhile retry, capture and refund
 * payments of the missing history, and a further fault strikes during the fetch.
 */
final class StaleSchedule {
  private static final long REVISIT_GAP_NANOS = MILLISECONDS.toNanos(300);

  private enum Complication {
    /** The lost site never gets its disks back. */
    ERASED_SITE,
    SECOND_TAKEOVER,
    STORE_CRASHES,
    /** Faults of every kind, in half of the runs also during the absence. */
    RANDOM_FAULTS
  }

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final ClusterWaiter waiter;
  private final Merchants merchants;
  private final Complication complication;

  private StaleSchedule(long seed, Consumer<String> trace) {
    this.world = new SimulatedWorld(seed);
    this.random = world.getRandom();
    this.cluster = new SimulatedCluster(world, trace, random.nextInt(1, 3));
    this.waiter = new ClusterWaiter(cluster);
    this.merchants = new Merchants(cluster);
    this.complication = getComplication(seed);
    cluster.useSmallSegments();
  }

  /** Runs the schedule of {@code seed}, and throws if the product fails or breaks an invariant. */
  static Schedule.Result runSchedule(long seed, Consumer<String> trace) {
    return runSchedule(seed, trace, SimulatedCluster::enableHistoryChecker);
  }

  /** Runs it after {@code setup} has changed the cluster. */
  static Schedule.Result runSchedule(
      long seed, Consumer<String> trace, Consumer<SimulatedCluster> setup) {
    StaleSchedule schedule = new StaleSchedule(seed, trace);
    setup.accept(schedule.cluster);
    return schedule.run();
  }

  /** Returns whether the run of {@code seed} makes each site serve without the other. */
  static boolean hasSecondTakeover(long seed) {
    return getComplication(seed) == Complication.SECOND_TAKEOVER;
  }

  private static Complication getComplication(long seed) {
    return Complication.values()[(int) (seed % Complication.values().length)];
  }

  private Schedule.Result run() {
    cluster.addTrace("Complication: " + complication);
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    merchants.start();
    runWithRevisits(random.nextInt(1, 10));
    Runnable restoreStandby = removeSite(Location.B);
    FaultInjector faults = new FaultInjector(cluster);
    boolean hasEarlyFaults = complication == Complication.RANDOM_FAULTS && random.nextBoolean();
    if (hasEarlyFaults) {
      faults.start();
    }
    runWithRevisits(random.nextInt(10, 40));
    BatchCloser closer = new BatchCloser(cluster);
    if (random.nextInt(3) == 0) {
      world.schedule(random.nextLong(SECONDS.toNanos(10)), closer::startClose);
      runWithRevisits(3);
    }

    restartWitness(Location.B);

    // The small segments then take seconds to fetch, as a long tail's do.
    double lossProbability = random.nextDouble(0.5, 0.97);
    cluster.dropMessages(message ->
        message instanceof ShardMessage shardMessage
            && shardMessage.getHistory().hasSegmentResponse()
            && random.nextDouble() < lossProbability);
    Runnable restoreActiveSite = removeSite(Location.A);
    if (complication == Complication.ERASED_SITE) {
      for (Machine machine : findMachines(Location.A)) {
        machine.losePower();
        if (machine.getNode().role() == Role.STORE) {
          machine.damageDisk(Machine.DiskDamage.WIPE);
        }
      }
    }
    restoreStandby.run();
    if (complication != Complication.RANDOM_FAULTS) {
      waiter.requireCondition("the stale site takes over", () -> isLedBy(Location.B));
      addComplication(restoreActiveSite);
    } else if (!hasEarlyFaults) {
      faults.start();
    }
    runWithRevisits(random.nextInt(5, 15));

    cluster.addTrace("Ending all faults");
    cluster.dropMessages(_ -> false);
    restoreActiveSite.run();
    faults.stop();
    merchants.stop();
    return Schedule.finishSchedule(cluster, waiter, closer, merchants);
  }

  private void addComplication(Runnable restoreActiveSite) {
    if (complication == Complication.SECOND_TAKEOVER) {
      runWithRevisits(random.nextInt(1, 8));
      restartWitness(Location.A);
      Runnable restoreStandby = removeSite(Location.B);
      restoreActiveSite.run();
      waiter.requireCondition("the first site takes over again", () -> isLedBy(Location.A));
      runWithRevisits(random.nextInt(1, 8));
      restoreStandby.run();
    } else if (complication == Complication.STORE_CRASHES) {
      List<Machine> replicas =
          cluster.getMachines().stream()
              .filter(machine -> machine.getNode().location() != Location.A)
              .filter(machine ->
                  List.of(Role.STORE, Role.LOG_REPLICA).contains(machine.getNode().role()))
              .toList();
      for (int count = 0; count < 3; count++) {
        Machine replica = replicas.get(random.nextInt(replicas.size()));
        replica.losePower();
        runWithRevisits(random.nextInt(1, 3));
        replica.start();
      }
    }
  }

  /** Stops or isolates {@code site}, and returns the repair, which may run more than once. */
  private Runnable removeSite(Location site) {
    cluster.addTrace("Removing site " + site);
    if (random.nextBoolean()) {
      findMachines(site).forEach(Machine::losePower);
      return () -> findMachines(site).forEach(Machine::start);
    }
    return cluster
        .getNetwork()
        .addCut((from, to) -> (from.location() == site) != (to.location() == site));
  }

  /**
   * With the spread layout, starts the witness of {@code site} while the other site still runs. A
   * restarted witness votes only after it has read both others (R6).
   */
  private void restartWitness(Location site) {
    for (Machine machine : findMachines(site)) {
      if (machine.getNode().role() == Role.WITNESS) {
        machine.start();
        runWithRevisits(2);
      }
    }
  }

  private void runWithRevisits(int seconds) {
    for (long nanos = 0; nanos < SECONDS.toNanos(seconds); nanos += REVISIT_GAP_NANOS) {
      merchants.revisitEarlierRequest();
      world.runFor(REVISIT_GAP_NANOS);
    }
  }

  private boolean isLedBy(Location site) {
    ClusterView view = cluster.getView();
    return view.getShardsCount() > 0
        && view.getShardsList().stream()
            .allMatch(shard ->
                shard.getInstalledTerm() == shard.getTerm()
                    && shard.hasLeader()
                    && cluster.getTopology().getNode(shard.getLeader().getNode()).location()
                        == site);
  }

  private List<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }
}
