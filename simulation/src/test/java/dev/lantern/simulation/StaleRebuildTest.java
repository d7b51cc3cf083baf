package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.HistoryMessage;
import dev.lantern.replication.proto.SegmentCounts;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Stale site b returns through a snapshot, and site a is destroyed before any segment is fetched.
 * Site b and the log replicas have kept their disks, so they must have every approval (R4).
 */
class StaleRebuildTest {
  private static final int SHARD = 1;

  private SimulatedCluster cluster;
  private ClusterWaiter waiter;
  private Merchants merchants;
  private boolean hasRequestedSnapshot;

  /** Whether a segment is sealed between two leaders' deltas depends on the seed. */
  static LongStream selectSeeds() {
    return LongStream.range(1, 500)
        .filter(seed -> {
          SimulatedCluster candidate = createCluster(seed);
          return candidate.getReplicasPerSite() == 2
              && candidate.getTopology().getNodes(Role.STORE).size() == 4;
        })
        .limit(4);
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("selectSeeds")
  void keepsEveryApprovalOfTheAbsence(long seed) {
    createClusterAndMerchants(seed);
    runPaymentsWithoutSiteB();
    leadWithRebuiltStore();
    finishPayments();

    startSiteBWithStalledTailCopy(8);

    assertEveryApprovalSurvivesSiteA();
  }

  /** The only files of the tail's segments are on a dead store, so site b must copy the journal. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("selectSeeds")
  void keepsEveryApprovalIfTheSourceIsStillFetching(long seed) {
    createClusterAndMerchants(seed);
    dropHistoryMessages(history -> history.hasOffer() || history.hasRangeRequest());
    runPaymentsWithoutSiteB();
    finishPayments();
    leadWithRebuiltStore();
    assertThat(countLeaderSegments().getMissingCount()).isPositive();

    startSiteBWithStalledTailCopy(8);

    assertEveryApprovalSurvivesSiteA();
  }

  /** The journal stays unreachable, so the source must load the segments for its snapshot. */
  @ParameterizedTest(name = "seed={0}")
  @MethodSource("selectSeeds")
  void keepsEveryApprovalIfTheSourceHasOnlyColdObjects(long seed) {
    createClusterAndMerchants(seed);
    var _ = new SimulatedColdStorage(cluster, /* hotWindowBytes= */ 0);
    dropHistoryMessages(history -> history.hasOffer() || history.hasRangeRequest());
    runPaymentsWithoutSiteB();
    finishPayments();
    leadWithRebuiltStore();
    assertThat(countLeaderSegments().getEvictedCount()).isPositive();

    startSiteBWithStalledTailCopy(3_600);

    assertEveryApprovalSurvivesSiteA();
  }

  private void createClusterAndMerchants(long seed) {
    cluster = createCluster(seed);
    waiter = new ClusterWaiter(cluster);
    merchants = new Merchants(cluster);
    cluster.useSmallSegments();
  }

  private void runPaymentsWithoutSiteB() {
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    merchants.start();
    runFor(5);
    findMachines(Location.B).forEach(Machine::kill);
    runFor(20);
  }

  private void finishPayments() {
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
  }

  private void assertEveryApprovalSurvivesSiteA() {
    waiter.requireCondition("site b joins", this::hasMemberAtSiteB);
    runFor(5);
    findMachines(Location.A).forEach(StaleRebuildTest::destroyMachine);
    cluster.dropMessages(_ -> false);
    merchants.replayAllKeys();

    assertThat(hasRequestedSnapshot).isTrue();
    assertThat(waiter.waitUntil(merchants::isFinished, SECONDS.toNanos(180))).isTrue();
  }

  private void dropHistoryMessages(Predicate<HistoryMessage> filter) {
    cluster.dropMessages(
        message -> message instanceof ShardMessage sent && filter.test(sent.getHistory()));
  }

  private SegmentCounts countLeaderSegments() {
    String leaderName = getConfiguration().getLeader().getNode();
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(store -> store.getNode().name().equals(leaderName))
        .flatMap(store -> store.createReport().getReplicasList().stream())
        .filter(report -> report.getShard() == SHARD)
        .findFirst()
        .orElseThrow()
        .getSegments();
  }

  /** Its journal starts after the end of site b's. */
  private void leadWithRebuiltStore() {
    String leaderName = getConfiguration().getLeader().getNode();
    List<Machine> stores =
        findMachines(Location.A).filter(machine -> machine.getNode().role() == Role.STORE).toList();
    int leaderIndex = stores.getFirst().getNode().name().equals(leaderName) ? 0 : 1;
    destroyMachine(stores.get(leaderIndex));
    stores.get(leaderIndex).start();
    runFor(40);
    stores.get(1 - leaderIndex).kill();
    runFor(20);
  }

  private void startSiteBWithStalledTailCopy(int stallSeconds) {
    long stallEndNanos = cluster.getWorld().getNowNanos() + SECONDS.toNanos(stallSeconds);
    cluster.dropMessages(message -> {
      if (!(message instanceof ShardMessage sent)
          || !sent.hasSender()
          || !isAtSiteB(sent.getSender().getNode())) {
        return false;
      }
      hasRequestedSnapshot |= sent.getShard() == SHARD && sent.getSnapshot().hasManifestRequest();
      return (sent.hasFetch() && cluster.getWorld().getNowNanos() < stallEndNanos)
          || sent.getHistory().getRangeRequest().getFileName().endsWith(".segment");
    });
    findMachines(Location.B).forEach(Machine::start);
  }

  private boolean hasMemberAtSiteB() {
    return getConfiguration().getInSyncList().stream().anyMatch(it -> isAtSiteB(it.getNode()));
  }

  private boolean isAtSiteB(String node) {
    return cluster.getTopology().getNode(node).location() == Location.B;
  }

  private ShardConfiguration getConfiguration() {
    return cluster.getView().getShards(SHARD);
  }

  private void runFor(int seconds) {
    cluster.getWorld().runFor(SECONDS.toNanos(seconds));
  }

  private Stream<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(machine -> machine.getNode().location() == site);
  }

  private static SimulatedCluster createCluster(long seed) {
    return new SimulatedCluster(new SimulatedWorld(seed), _ -> {}, 1);
  }

  private static void destroyMachine(Machine machine) {
    machine.kill();
    machine.damageDisk(Machine.DiskDamage.WIPE);
  }
}
