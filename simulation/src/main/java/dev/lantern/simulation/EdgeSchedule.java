package dev.lantern.simulation;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.acquirer.ModelProfiles;
import dev.lantern.simulation.check.InvariantViolation;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * One seeded run with edges in front of the gateways. Half have the overlapping faults of a {@link
 * Schedule}, which reach the edges too. The others have one fault, which no merchant may notice.
 */
final class EdgeSchedule {
  private static final long FAULT_PHASE_NANOS = TimeUnit.SECONDS.toNanos(25);
  private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(6);

  /** Each affects the active site. */
  private enum SingleFault {
    POWER_LOSS,
    PAUSE,
    ISOLATION,
    DATABASE_CUT,
    WITNESS_CUT,
    EDGE_CUT,
    ACQUIRER_CUT,
    GATEWAY_KILL,
    GATEWAY_PAUSE,
    SWITCHOVER
  }

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final ClusterWaiter waiter;

  private EdgeSchedule(long seed, Consumer<String> trace) {
    world = new SimulatedWorld(seed);
    random = world.getRandom();
    cluster =
        new SimulatedCluster(
            world,
            trace,
            List.of(ModelProfiles.drawProfile("x", random), ModelProfiles.drawProfile("y", random)),
            SimulatedCluster.Purpose.EDGE);
    waiter = new ClusterWaiter(cluster);
  }

  /** Runs the schedule of {@code seed}, and throws if the product fails or breaks an invariant. */
  static Schedule.Result runSchedule(long seed, Consumer<String> trace) {
    return new EdgeSchedule(seed, trace).run();
  }

  private Schedule.Result run() {
    boolean hasSingleFault = random.nextBoolean();
    EdgeMerchants merchants = new EdgeMerchants(cluster, hasSingleFault);
    waiter.restoreRedundancy();
    world.runFor(STEADY_NANOS);
    merchants.start();
    if (hasSingleFault) {
      runSingleFault(merchants);
    } else {
      FaultInjector faults = new FaultInjector(cluster);
      faults.start();
      world.runFor(FAULT_PHASE_NANOS);
      merchants.stop();
      faults.stop();
    }
    cluster.addTrace("All faults have ended");

    waiter.restoreRedundancy();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);
    waiter.requireCondition("every capture gets an outcome", merchants::resolveCaptures);
    Schedule.checkSettlement(cluster, waiter, new BatchCloser(cluster), merchants::getOutcomes);
    return Schedule.Result.create(cluster, waiter);
  }

  /** The fault lasts until every call has its response. */
  private void runSingleFault(EdgeMerchants merchants) {
    world.runFor(random.nextLong(STEADY_NANOS));
    SingleFault fault = SingleFault.values()[random.nextInt(SingleFault.values().length)];
    long epoch = cluster.getView().getEpoch();
    cluster.addTrace(fault + " in epoch " + epoch);
    Runnable repair = injectFault(fault);
    world.runFor(STEADY_NANOS);
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    if (cluster.getView().getEpoch() > epoch + 1) {
      throw new InvariantViolation("one fault moves the epoch once", fault.toString());
    }
    repair.run();
  }

  /** Returns the action that ends the fault. */
  private Runnable injectFault(SingleFault fault) {
    Location site =
        cluster.getView().getActiveSite().equals(Location.A.getLabel()) ? Location.A : Location.B;
    Predicate<Topology.Node> isInSite = node -> node.location() == site;
    Topology.Node gateway = cluster.getTopology().getNodes(Role.GATEWAY, site).getFirst();
    return switch (fault) {
      case POWER_LOSS -> stopMachines(isInSite, Machine::losePower);
      case PAUSE -> stopMachines(isInSite, machine -> machine.setPaused(true));
      case ISOLATION -> cutLinks(isInSite, isInSite.negate());
      case DATABASE_CUT ->
          cutLinks(
              isInSite.and(node -> node.role() == Role.STORE), node -> node.role() != Role.STORE);
      case WITNESS_CUT -> cutLinks(isInSite, node -> node.role() == Role.WITNESS);
      case EDGE_CUT -> cutLinks(isInSite, node -> node.role() == Role.EDGE);
      case ACQUIRER_CUT -> cluster.getAcquirerLinks().addCut(isInSite, random.nextBoolean());
      case GATEWAY_KILL -> stopMachines(gateway::equals, Machine::kill);
      case GATEWAY_PAUSE -> stopMachines(gateway::equals, machine -> machine.setPaused(true));
      case SWITCHOVER -> {
        cluster.submitCommand(
            OperatorAction.OPERATOR_ACTION_SWITCHOVER, site.getOtherSite().getLabel(), () -> {});
        yield () -> {};
      }
    };
  }

  private Runnable stopMachines(Predicate<Topology.Node> isTarget, Consumer<Machine> stop) {
    List<Machine> machines =
        cluster.getMachines().stream().filter(machine -> isTarget.test(machine.getNode())).toList();
    machines.forEach(stop);
    return () -> {
      machines.forEach(machine -> machine.setPaused(false));
      machines.forEach(Machine::start);
    };
  }

  private Runnable cutLinks(Predicate<Topology.Node> isInside, Predicate<Topology.Node> isOutside) {
    return cluster
        .getNetwork()
        .addCut((from, to) ->
            (isInside.test(from) && isOutside.test(to))
                || (isOutside.test(from) && isInside.test(to)));
  }
}
