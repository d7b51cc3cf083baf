package dev.lantern.simulation;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.simulation.acquirer.ModelProfiles;
import dev.lantern.simulation.check.InvariantViolation;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * One seeded run behind the edges in which part of the cluster is slow. Work must leave what is
 * slow in time, and nothing else may move (E5).
 */
final class SlowSchedule {
  private static final long STEADY_NANOS = TimeUnit.SECONDS.toNanos(8);
  private static final long INCIDENT_NANOS = TimeUnit.SECONDS.toNanos(25);
  private static final long MAX_STALL_MILLIS = 2_000;
  private static final long POLL_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** No longer than the shortest election timeout, so a lost leader still fails the schedule. */
  private static final long HANDOVER_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private enum Scenario {
    SLOW_ACTIVE_SITE,
    SLOW_LEADER,
    SLOW_STANDBY,
    EQUALLY_SLOW_SITES,
    /** The active site's host takes a tenth of its time. */
    STOLEN_TIME,
    /** The active site stops once, for less than a second. */
    SINGLE_PAUSE
  }

  /** A slowdown that merchants would notice, and the time in which work must have left. */
  private record Incident(Slowdown slowdown, long deadlineMillis) {}

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final ClusterWaiter waiter;

  private SlowSchedule(long seed, Consumer<String> trace) {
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
    return new SlowSchedule(seed, trace).run();
  }

  private Schedule.Result run() {
    EdgeMerchants merchants = new EdgeMerchants(cluster, /* hasSingleFault= */ false);
    waiter.restoreRedundancy();
    merchants.start();
    world.runFor(STEADY_NANOS + random.nextLong(TimeUnit.SECONDS.toNanos(1)));
    runScenario(Scenario.values()[random.nextInt(Scenario.values().length)]);
    merchants.stop();
    waiter.requireWithin("redundancy returns", cluster::isFullyRedundant, 2 * INCIDENT_NANOS);
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    waiter.requireCondition("every capture gets an outcome", merchants::resolveCaptures);
    Schedule.checkSettlement(cluster, waiter, new BatchCloser(cluster), merchants::getOutcomes);
    return Schedule.Result.create(cluster, waiter);
  }

  private void runScenario(Scenario scenario) {
    ClusterView view = cluster.getView();
    Location site = Location.parseLabel(view.getActiveSite());
    Predicate<Topology.Node> isActive = node -> node.location() == site;
    Predicate<Topology.Node> isStandby = node -> node.location() == site.getOtherSite();
    cluster.addTrace(scenario.toString());
    switch (scenario) {
      case SLOW_ACTIVE_SITE -> {
        Incident incident = drawIncident(MAX_STALL_MILLIS);
        Runnable repair = incident.slowdown().start(cluster, isActive);
        requireMove("a slow site loses the epoch", incident, () -> hasLeft(site));
        finishIncident(
            () -> {
              requireInvariant(!hasMember(site), "no commit waits for the slow site");
              repair.run();
            },
            view.getEpoch() + 1,
            "a slow site moves the epoch once");
      }
      case SLOW_LEADER -> slowDownLeader(view, drawIncident(MAX_STALL_MILLIS));
      case SLOW_STANDBY ->
          finishIncident(
              drawIncident(MAX_STALL_MILLIS).slowdown().start(cluster, isStandby),
              view.getEpoch(),
              "a slow standby never gets the epoch");
      case EQUALLY_SLOW_SITES -> slowDownBothSites(view, isActive, isStandby);
      case STOLEN_TIME ->
          requireNoMove(view, new Slowdown.Starvation(30, 0.1).start(cluster, isActive));
      case SINGLE_PAUSE ->
          finishIncident(
              new Slowdown.PeriodicStall(random.nextLong(50, 1_000), Integer.MAX_VALUE)
                  .start(cluster, isActive),
              view.getEpoch(),
              "one short pause moves no epoch");
    }
  }

  /** Without a second replica at the site, the store's shards can only move with the epoch. */
  private void slowDownLeader(ClusterView view, Incident incident) {
    String store = view.getShards(1).getLeader().getNode();
    Runnable repair = incident.slowdown().start(cluster, node -> node.name().equals(store));
    requireMove("a slow leader loses its shards", incident, () -> !leadsShards(store));
    long epoch = view.getEpoch() + (cluster.getReplicasPerSite() == 1 ? 1 : 0);
    finishIncident(
        () -> {
          requireInvariant(!leadsShards(store), "a slow store gets no shard back");
          repair.run();
        },
        epoch,
        "a slow leader is replaced within its site");
  }

  /**
   * The sites stall out of phase, and too briefly to count as failed in turn (E3). A lossy link is
   * left out, because its repeated retransmissions silence one site at a time for seconds.
   */
  private void slowDownBothSites(
      ClusterView view, Predicate<Topology.Node> isActive, Predicate<Topology.Node> isStandby) {
    Slowdown slowdown =
        Stream.generate(() -> drawIncident(500).slowdown())
            .filter(drawn -> !(drawn instanceof Slowdown.LossyLink))
            .findFirst()
            .orElseThrow();
    Runnable repairStandby = slowdown.start(cluster, isStandby);
    world.runFor(random.nextLong(TimeUnit.SECONDS.toNanos(1)));
    Runnable repairActive = slowdown.start(cluster, isActive);
    finishIncident(
        () -> {
          repairActive.run();
          repairStandby.run();
        },
        view.getEpoch(),
        "equal slowness moves no epoch");
  }

  private Incident drawIncident(long maxStallMillis) {
    Incident incident =
        switch (random.nextInt(6)) {
          // Slices of under 25 ms are not measured, so starvation in short ones is found late.
          case 0 ->
              new Incident(
                  new Slowdown.Starvation(random.nextLong(30, 100), random.nextDouble(0.6, 0.9)),
                  6_000);
          case 1 -> new Incident(new Slowdown.SlowDisk(random.nextLong(150, 400)), 4_000);
          case 2 -> new Incident(new Slowdown.LossyLink(random.nextDouble(0.2, 0.3)), 12_000);
          default -> {
            long stallMillis = Slowdown.drawLogUniform(random, 50, maxStallMillis);
            double stalledShare = random.nextDouble(0.4, 0.95);
            long periodMillis = (long) (stallMillis / stalledShare);
            // A site is slow from its second stall on, and a third may delay the move.
            yield new Incident(
                new Slowdown.PeriodicStall(stallMillis, periodMillis),
                (stalledShare < 0.6 ? 5_000 : 3_000) + 2 * periodMillis);
          }
        };
    cluster.addTrace(incident.toString());
    return incident;
  }

  private void requireMove(String invariant, Incident incident, BooleanSupplier hasMoved) {
    long startNanos = world.getNowNanos();
    long elapsedMillis = 0;
    while (!hasMoved.getAsBoolean()) {
      requireInvariant(elapsedMillis < incident.deadlineMillis(), invariant);
      world.runFor(POLL_PERIOD_NANOS);
      elapsedMillis = TimeUnit.NANOSECONDS.toMillis(world.getNowNanos() - startNanos);
    }
    cluster.addTrace("Holds after " + elapsedMillis + " ms: " + invariant);
  }

  private void requireNoMove(ClusterView view, Runnable repair) {
    finishIncident(repair, view.getEpoch(), "stolen time moves no epoch");
    requireInvariant(cluster.getView().getSlowStoresCount() == 0, "stolen time slows no store");
  }

  /** Also covers the seconds after the repair, in which the witnesses still remember the stalls. */
  private void finishIncident(Runnable repair, long expectedEpoch, String invariant) {
    world.runFor(INCIDENT_NANOS);
    repair.run();
    world.runFor(TimeUnit.SECONDS.toNanos(3));
    // There is no view while one witness hands the group to another.
    if (cluster.getView().getEpoch() == 0) {
      world.runUntil(() -> cluster.getView().getEpoch() > 0, HANDOVER_TIMEOUT_NANOS);
    }
    requireInvariant(cluster.getView().getEpoch() == expectedEpoch, invariant);
  }

  private boolean hasLeft(Location site) {
    return cluster.getView().getActiveSite().equals(site.getOtherSite().getLabel());
  }

  private boolean hasMember(Location site) {
    return cluster.getView().getShardsList().stream()
        .flatMap(shard -> shard.getInSyncList().stream())
        .anyMatch(member -> cluster.getTopology().getNode(member.getNode()).location() == site);
  }

  private boolean leadsShards(String store) {
    return cluster.getView().getShardsList().stream()
        .anyMatch(shard -> shard.getLeader().getNode().equals(store));
  }

  private void requireInvariant(boolean holds, String invariant) {
    if (!holds) {
      throw new InvariantViolation(invariant, "epoch=" + cluster.getView().getEpoch());
    }
  }
}
