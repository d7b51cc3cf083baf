package dev.lantern.simulation;

import dev.lantern.common.runtime.Topology;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** A way in which machines are slow without having failed. */
sealed interface Slowdown {
  /** Slows down the machines for which {@code isTarget} holds, until the returned action runs. */
  Runnable start(SimulatedCluster cluster, Predicate<Topology.Node> isTarget);

  /** Draws any kind, from a harmless one to one that leaves nearly no time to work. */
  static Slowdown draw(RandomGenerator random) {
    long stallMillis = drawLogUniform(random, 50, 2_000);
    return switch (random.nextInt(6)) {
      case 0 -> new Starvation(drawLogUniform(random, 5, 200), random.nextDouble(0.05, 0.9));
      case 1 -> new SlowDisk(drawLogUniform(random, 20, 700));
      case 2 -> new LossyLink(random.nextDouble(0.01, 0.5));
      default ->
          new PeriodicStall(stallMillis, (long) (stallMillis / random.nextDouble(0.05, 0.95)));
    };
  }

  /** The machines stop together for the first {@code stallMillis} of each period. */
  record PeriodicStall(long stallMillis, long periodMillis) implements Slowdown {
    @Override
    public Runnable start(SimulatedCluster cluster, Predicate<Topology.Node> isTarget) {
      return new StallCycle(
              cluster.getWorld(),
              selectMachines(cluster, isTarget),
              () -> TimeUnit.MILLISECONDS.toNanos(stallMillis),
              () -> TimeUnit.MILLISECONDS.toNanos(periodMillis - stallMillis))
          .start();
    }
  }

  /** Each machine loses {@code stolenShare} of its time, in slices of random length. */
  record Starvation(long meanSliceMillis, double stolenShare) implements Slowdown {
    @Override
    public Runnable start(SimulatedCluster cluster, Predicate<Topology.Node> isTarget) {
      SimulatedWorld world = cluster.getWorld();
      RandomGenerator random = world.getRandom();
      long sliceNanos = TimeUnit.MILLISECONDS.toNanos(meanSliceMillis);
      double runNanos = sliceNanos * (1 - stolenShare) / stolenShare;
      List<Runnable> repairs =
          selectMachines(cluster, isTarget).stream()
              .map(machine ->
                  new StallCycle(
                          world,
                          List.of(machine),
                          () -> (long) (sliceNanos * random.nextExponential()),
                          () -> (long) (runNanos * random.nextExponential()))
                      .start())
              .toList();
      return () -> repairs.forEach(Runnable::run);
    }
  }

  /** Each operation of a journal's disk takes {@code addedMillis} longer. */
  record SlowDisk(long addedMillis) implements Slowdown {
    @Override
    public Runnable start(SimulatedCluster cluster, Predicate<Topology.Node> isTarget) {
      List<Machine> machines = selectMachines(cluster, isTarget);
      machines.forEach(m -> m.setAddedDiskNanos(TimeUnit.MILLISECONDS.toNanos(addedMillis)));
      return () -> machines.forEach(machine -> machine.setAddedDiskNanos(0));
    }
  }

  /** The links between the machines and all others lose packets, which TCP retransmits. */
  record LossyLink(double lossProbability) implements Slowdown {
    @Override
    public Runnable start(SimulatedCluster cluster, Predicate<Topology.Node> isTarget) {
      return cluster
          .getNetwork()
          .addLoss((from, to) -> isTarget.test(from) != isTarget.test(to), lossProbability);
    }
  }

  static long drawLogUniform(RandomGenerator random, long minimum, long maximum) {
    return (long) (minimum * StrictMath.pow((double) maximum / minimum, random.nextDouble()));
  }

  private static List<Machine> selectMachines(
      SimulatedCluster cluster, Predicate<Topology.Node> isTarget) {
    return cluster.getMachines().stream().filter(m -> isTarget.test(m.getNode())).toList();
  }

  /** Pauses and resumes machines in turn. */
  final class StallCycle {
    private final SimulatedWorld world;
    private final List<Machine> machines;
    private final LongSupplier stallNanos;
    private final LongSupplier runNanos;
    private boolean isStopped;

    private StallCycle(
        SimulatedWorld world,
        List<Machine> machines,
        LongSupplier stallNanos,
        LongSupplier runNanos) {
      this.world = world;
      this.machines = machines;
      this.stallNanos = stallNanos;
      this.runNanos = runNanos;
    }

    private Runnable start() {
      startPhase(true);
      return () -> {
        isStopped = true;
        machines.forEach(machine -> machine.setPaused(false));
      };
    }

    private void startPhase(boolean isStall) {
      if (!isStopped) {
        machines.forEach(machine -> machine.setPaused(isStall));
        world.schedule((isStall ? stallNanos : runNanos).getAsLong(), () -> startPhase(!isStall));
      }
    }
  }
}
