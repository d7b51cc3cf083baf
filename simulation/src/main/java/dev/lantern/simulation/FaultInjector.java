package dev.lantern.simulation;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping faults at random and ends each after a random time.
 *
 * <p>Processes, links and power fail anywhere. Disks are damaged only within the failure model: the
 * stores or log replicas of one location, and one witness.
 */
final class FaultInjector {
  private enum Fault {
    KILL,
    POWER_LOSS,
    PAUSE,
    SLOWDOWN,
    HUNG_DISK,
    DISK_DAMAGE,
    ISOLATION,
    LINK_CUT,
    CUT_THEN_SITE_LOSS,
    PACKET_ANOMALIES,
    WRONG_WALL_CLOCK,
    ACQUIRER_CUT,
    ACQUIRER_FAULT,
    STORE_RETIREMENT,
    SWITCHOVER
  }

  /** Some machines, and how the trace names them. */
  private record Target(String name, Predicate<Topology.Node> selector) {}

  private static final long MIN_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long MAX_DURATION_NANOS = TimeUnit.SECONDS.toNanos(12);
  private static final long MAX_CLOCK_ERROR_MILLIS = TimeUnit.HOURS.toMillis(12);

  private final SimulatedCluster cluster;
  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final List<Fault> enabledFaults;
  private final long meanGapNanos;
  private final Location unreliableLocation;
  private final Topology.Node unreliableWitness;
  private final List<Runnable> repairs = new ArrayList<>();
  private boolean isStopped;

  FaultInjector(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.world = cluster.getWorld();
    this.random = world.getRandom();
    // A different subset for each seed reaches states that the full mix would mask.
    Fault requiredFault = pickElement(List.of(Fault.values()));
    this.enabledFaults =
        Arrays.stream(Fault.values())
            .filter(fault -> fault == requiredFault || random.nextBoolean())
            .toList();
    this.meanGapNanos = TimeUnit.MILLISECONDS.toNanos(300L << random.nextInt(4));
    this.unreliableLocation = pickElement(List.of(Location.values()));
    this.unreliableWitness = pickElement(cluster.getTopology().getNodes(Role.WITNESS));
  }

  void start() {
    world.schedule((long) (meanGapNanos * random.nextExponential()), this::injectNextFault);
  }

  /** Ends every fault and starts every machine. */
  void stop() {
    isStopped = true;
    List.copyOf(repairs).forEach(this::runRepair);
    cluster.getMachines().forEach(Machine::start);
  }

  private void injectNextFault() {
    if (isStopped) {
      return;
    }
    if (random.nextInt(4) == 0) {
      getMachines(pickTarget()).forEach(Machine::captureDiskImage);
    }
    Fault fault = pickElement(enabledFaults);
    Target target = pickTarget();
    long durationNanos = drawDuration();
    cluster.addTrace(fault + " " + target.name() + " for " + durationNanos / 1_000_000 + " ms");
    scheduleRepair(durationNanos, injectFault(fault, target));
    start();
  }

  /** Returns the action that ends the fault. */
  private Runnable injectFault(Fault fault, Target target) {
    List<Machine> machines = getMachines(target);
    Predicate<Topology.Node> isTarget = target.selector();
    return switch (fault) {
      case KILL -> {
        machines.forEach(Machine::kill);
        yield () -> machines.forEach(Machine::start);
      }
      case POWER_LOSS -> {
        machines.forEach(Machine::losePower);
        yield () -> machines.forEach(Machine::start);
      }
      case PAUSE -> {
        machines.forEach(machine -> machine.setPaused(true));
        yield () -> machines.forEach(machine -> machine.setPaused(false));
      }
      case SLOWDOWN -> {
        Slowdown slowdown = Slowdown.draw(random);
        cluster.addTrace(slowdown.toString());
        yield slowdown.start(cluster, isTarget);
      }
      case HUNG_DISK -> {
        machines.forEach(machine -> machine.setDiskHung(true));
        yield () -> machines.forEach(machine -> machine.setDiskHung(false));
      }
      case DISK_DAMAGE -> damageDisks(machines);
      case ISOLATION -> cutLinks(isTarget, isTarget.negate());
      case LINK_CUT -> cutLinks(isTarget, pickTarget().selector());
      case CUT_THEN_SITE_LOSS -> cutSitesThenLoseOne();
      case PACKET_ANOMALIES -> {
        cluster.getNetwork().setAnomalyProbability(random.nextDouble(0.3));
        yield () -> cluster.getNetwork().setAnomalyProbability(0);
      }
      case WRONG_WALL_CLOCK -> {
        long errorMillis = random.nextLong(-MAX_CLOCK_ERROR_MILLIS, MAX_CLOCK_ERROR_MILLIS);
        // The witnesses correct one location's clocks, so half of the faults reach every clock.
        List<Machine> clocks = errorMillis % 2 == 0 ? machines : List.copyOf(cluster.getMachines());
        clocks.forEach(machine -> machine.setWallClockErrorMillis(errorMillis));
        yield () -> clocks.forEach(machine -> machine.setWallClockErrorMillis(0));
      }
      case ACQUIRER_CUT -> cluster.getAcquirerLinks().addCut(isTarget, random.nextBoolean());
      case ACQUIRER_FAULT -> {
        ModelAcquirer acquirer = pickElement(cluster.getAcquirerLinks().getAcquirers());
        acquirer.setMode(pickElement(List.of(ModelAcquirer.Mode.values())));
        cluster.addTrace(acquirer.getProfile().name() + " is " + acquirer.getMode());
        yield () -> acquirer.setMode(ModelAcquirer.Mode.NORMAL);
      }
      case STORE_RETIREMENT -> {
        String store = pickElement(cluster.getTopology().getNodes(Role.STORE)).name();
        cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RETIRE_STORE, store, () -> {});
        yield () ->
            cluster.submitCommand(OperatorAction.OPERATOR_ACTION_ADD_STORE, store, () -> {});
      }
      case SWITCHOVER -> {
        cluster.submitCommand(
            OperatorAction.OPERATOR_ACTION_SWITCHOVER, pickSite().getLabel(), () -> {});
        yield () -> {};
      }
    };
  }

  private Runnable damageDisks(List<Machine> machines) {
    Machine.DiskDamage damage = pickElement(List.of(Machine.DiskDamage.values()));
    for (Machine machine : machines) {
      Topology.Node node = machine.getNode();
      machine.losePower();
      if (node.role() == Role.WITNESS
          ? node.equals(unreliableWitness)
          : node.location() == unreliableLocation) {
        cluster.addTrace(damage + " " + node.name());
        machine.damageDisk(damage);
      }
    }
    return () -> machines.forEach(Machine::start);
  }

  private Runnable cutLinks(Predicate<Topology.Node> isInside, Predicate<Topology.Node> isOutside) {
    int direction = random.nextInt(4);
    return cluster
        .getNetwork()
        .addCut((from, to) ->
            (direction != 0 && isInside.test(from) && isOutside.test(to))
                || (direction != 1 && isOutside.test(from) && isInside.test(to)));
  }

  /** The case that the log replica exists for: a site is lost while the other one is stale. */
  private Runnable cutSitesThenLoseOne() {
    Runnable healLink =
        cluster
            .getNetwork()
            .addCut((from, to) ->
                from.location() != Location.THIRD
                    && to.location() == from.location().getOtherSite());
    Location site = pickSite();
    return () -> {
      if (!isStopped) {
        scheduleRepair(
            drawDuration(), damageDisks(getMachines(new Target("", n -> n.location() == site))));
      }
      healLink.run();
    };
  }

  private void scheduleRepair(long delayNanos, Runnable repair) {
    // The wrapper gives each repair its own identity, even if two lambdas capture nothing.
    @SuppressWarnings("UnnecessaryMethodReference")
    Runnable uniqueRepair = repair::run;
    repairs.add(uniqueRepair);
    world.schedule(delayNanos, () -> runRepair(uniqueRepair));
  }

  private void runRepair(Runnable repair) {
    if (repairs.remove(repair)) {
      repair.run();
    }
  }

  private Target pickTarget() {
    Topology.Node node = pickElement(cluster.getTopology().getNodes());
    Location location = node.location();
    return switch (random.nextInt(10)) {
      case 0 -> new Target("everything", _ -> true);
      case 1, 2 -> new Target(location.getLabel(), other -> other.location() == location);
      case 3, 4 ->
          new Target(
              location.getLabel() + "/" + node.role().getLabel(),
              other -> other.location() == location && other.role() == node.role());
      default -> new Target(node.name(), node::equals);
    };
  }

  private List<Machine> getMachines(Target target) {
    return cluster.getMachines().stream()
        .filter(machine -> target.selector().test(machine.getNode()))
        .toList();
  }

  private Location pickSite() {
    return random.nextBoolean() ? Location.A : Location.B;
  }

  /** Log-uniform, so that faults both shorter and longer than each timeout are common. */
  private long drawDuration() {
    return (long)
        Math.exp(
            random.nextDouble(
                Math.log((double) MIN_DURATION_NANOS), Math.log((double) MAX_DURATION_NANOS)));
  }

  private <T> T pickElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
