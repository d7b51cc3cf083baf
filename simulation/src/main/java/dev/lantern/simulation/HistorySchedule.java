package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * One seeded run in which stores are members for a long time without their segments, so that
 * membership would justify deletions that R8 forbids.
 */
final class HistorySchedule {
  private static final int SHARD = 1;

  private final RandomGenerator random;
  private final SimulatedCluster cluster;
  private final ClusterWaiter waiter;
  private final Merchants merchants;
  private final boolean dropsDeltas;
  private boolean dropsSegments;
  private boolean dropsTailCopies;

  private HistorySchedule(long seed, Consumer<String> trace) {
    SimulatedWorld world = new SimulatedWorld(seed);
    this.random = world.getRandom();
    this.cluster = new SimulatedCluster(world, trace, 1);
    this.waiter = new ClusterWaiter(cluster);
    this.merchants = new Merchants(cluster);
    this.dropsDeltas = random.nextInt(4) > 0;
    cluster.useSmallSegments();
    cluster.enableHistoryChecker();
    cluster.dropMessages(message -> message instanceof ShardMessage sent && isDropped(sent));
  }

  /** Runs the schedule of {@code seed}, and throws if the product fails or breaks an invariant. */
  static Schedule.Result runSchedule(long seed, Consumer<String> trace) {
    HistorySchedule schedule = new HistorySchedule(seed, trace);
    schedule.waiter.requireCondition("the cluster serves", schedule.cluster::isFullyRedundant);
    schedule.merchants.start();
    schedule.runFor(3, 10);
    return seed % 4 == 0 ? schedule.runWithRebuiltWitnesses() : schedule.runWithEmptyStore();
  }

  /** Site b is absent, and the first of its stores to return has an empty disk. */
  private Schedule.Result runWithEmptyStore() {
    List<ReplicaMachine> standbyStores = findListedStores(Location.B);
    findReplicas(Location.B).forEach(Machine::losePower);
    runFor(15, 25);
    if (cluster.getReplicasPerSite() > 1 && random.nextBoolean()) {
      cluster.addTrace("Rebuilding the stores of site a in turn");
      for (ReplicaMachine store : findListedStores(Location.A)) {
        restartWithEmptyDisk(store);
        runFor(20, 25);
      }
    }
    dropsSegments = true;
    restartWithEmptyDisk(standbyStores.get(random.nextInt(standbyStores.size())));
    runFor(10, 20);
    for (int count = random.nextInt(3); count > 0; count--) {
      injectOutage();
    }
    dropsTailCopies = random.nextBoolean();
    if (random.nextBoolean()) {
      cluster.addTrace("Stopping the stores of site a, and the gateways");
      findReplicas(Location.A).forEach(Machine::kill);
      cluster.getMachines(GatewayMachine.class).forEach(Machine::kill);
      runFor(0, 4);
    }
    findReplicas(Location.B).forEach(Machine::start);
    runFor(0, 6);
    cluster.getMachines(GatewayMachine.class).forEach(Machine::start);
    runFor(5, 15);
    findReplicas(Location.A).forEach(Machine::start);

    dropsSegments = false;
    dropsTailCopies = false;
    merchants.stop();
    waiter.restoreRedundancy();
    requireWholeReplicas();
    return Schedule.finishSchedule(cluster, waiter, new BatchCloser(cluster), merchants);
  }

  private void injectOutage() {
    List<ReplicaMachine> replicas =
        switch (random.nextInt(3)) {
          case 0 -> findReplicas(Location.THIRD);
          case 1 -> findReplicas(Location.THIRD).subList(0, 1);
          default -> findListedStores(Location.A).subList(0, 1);
        };
    cluster.addTrace("Stopping " + replicas.stream().map(it -> it.getNode().name()).toList());
    replicas.forEach(Machine::kill);
    runFor(1, 8);
    replicas.forEach(Machine::start);
    runFor(5, 10);
  }

  /** Rebuilt witnesses list the first placement, from which the replicas have moved away. */
  private Schedule.Result runWithRebuiltWitnesses() {
    for (Location site : List.of(Location.A, Location.B)) {
      String store = findListedStores(site).getFirst().getNode().name();
      cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RETIRE_STORE, store, () -> {});
      runFor(15, 20);
    }
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    requireWholeReplicas();

    dropsSegments = true;
    cluster.rebuildWitnesses(Location.A);
    runFor(20, 30);
    for (int count = random.nextInt(3); count > 0; count--) {
      injectOutage();
    }
    dropsSegments = false;
    waiter.restoreRedundancy();
    requireWholeReplicas();
    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);
    return Schedule.Result.create(cluster, waiter);
  }

  private void requireWholeReplicas() {
    waiter.requireCondition(
        "exactly the listed stores hold the shard, with all segments",
        () ->
            cluster.isFullyRedundant()
                && cluster.getMachines(ReplicaMachine.class).stream()
                    .filter(machine -> machine.getNode().role() == Role.STORE)
                    .allMatch(this::holdsExpectedReplica));
  }

  private boolean holdsExpectedReplica(ReplicaMachine store) {
    List<Boolean> missingFlags =
        store.createReport().getReplicasList().stream()
            .filter(replica -> replica.getShard() == SHARD)
            .map(ReplicaReport::getHasMissingSegments)
            .toList();
    return missingFlags.equals(isListed(store) ? List.of(false) : List.of());
  }

  private boolean isDropped(ShardMessage message) {
    return (dropsDeltas && message.getHistory().hasOffer())
        || (dropsTailCopies && message.hasFetch() && message.getFetch().getCommittedOnly())
        || (dropsSegments
            && message.getHistory().getRangeRequest().getFileName().endsWith(".segment"));
  }

  private void restartWithEmptyDisk(ReplicaMachine store) {
    cluster.addTrace("Replacing the disk of " + store.getNode().name());
    store.kill();
    store.damageDisk(Machine.DiskDamage.WIPE);
    store.start();
  }

  private List<ReplicaMachine> findListedStores(Location site) {
    return findReplicas(site).stream().filter(this::isListed).toList();
  }

  private boolean isListed(ReplicaMachine store) {
    return cluster.getView().getShards(SHARD).getReplicasList().contains(store.getNode().name());
  }

  private List<ReplicaMachine> findReplicas(Location location) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(machine -> machine.getNode().location() == location)
        .toList();
  }

  private void runFor(int minSeconds, int maxSeconds) {
    cluster.getWorld().runFor(SECONDS.toNanos(random.nextInt(minSeconds, maxSeconds)));
  }
}
