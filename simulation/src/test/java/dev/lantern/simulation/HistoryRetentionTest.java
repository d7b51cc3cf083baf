package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.replication.proto.Member;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ReplicaRole;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.shard.ReplicationSettings;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.simulation.machine.WitnessMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** History is deleted, and reported as replicated, only if both sites have it (R8). */
class HistoryRetentionTest {
  private static final int SHARD = 1;

  /** Two stores and two replicas a site, and two log replicas. */
  private static final long SEED =
      LongStream.range(1, 500)
          .filter(seed -> {
            SimulatedCluster candidate = new SimulatedCluster(new SimulatedWorld(seed), _ -> {}, 1);
            return candidate.getReplicasPerSite() == 2
                && candidate.getTopology().getNodes(Role.STORE).size() == 4
                && candidate.getTopology().getNodes(Role.LOG_REPLICA).size() == 2;
          })
          .findFirst()
          .orElseThrow();

  private final List<String> trace = new ArrayList<>();
  private final SimulatedWorld world = new SimulatedWorld(SEED);
  private final SimulatedCluster cluster = new SimulatedCluster(world, trace::add, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);

  @BeforeEach
  void startPaymentsWithoutStandby() {
    cluster.useSmallSegments();
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    merchants.start();
    runFor(5);
    findReplicas(Location.B).forEach(Machine::kill);
  }

  @Test
  void keepsEveryApprovalIfAnEmptyStoreJoinsAndNoDeltaExists() {
    joinWithEmptyStore();
    finishPayments();
    runFor(30);

    findReplicas(Location.A).forEach(HistoryRetentionTest::destroyMachine);
    cluster.getMachines().stream()
        .filter(it -> it.getNode().location() == Location.A)
        .forEach(Machine::kill);
    cluster.dropMessages(_ -> false);
    findReplicas(Location.B).forEach(Machine::start);
    merchants.replayAllKeys();

    assertThat(waiter.waitUntil(merchants::isFinished, SECONDS.toNanos(180))).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void keepsEveryApprovalIfTheLostSiteIsRetiredBeforeTheStaleStoreStarts(
      boolean retiresBeforeTakeover, boolean restartsLogReplicas) {
    cluster.enableHistoryChecker();
    retireSiteAWhileSegmentsAreMissing(retiresBeforeTakeover);
    if (restartsLogReplicas) {
      findReplicas(Location.THIRD).forEach(Machine::losePower);
      findReplicas(Location.THIRD).forEach(Machine::start);
      runFor(10);
    }

    findReplicas(Location.B).forEach(Machine::start);
    merchants.replayAllKeys();

    assertThat(waiter.waitUntil(merchants::isFinished, SECONDS.toNanos(180))).isTrue();
    runFor(60);
    assertThat(findReplicas(Location.B))
        .allMatch(store -> isMember(store) && !getReport(store).getHasMissingSegments());
    assertThat(findReplicas(Location.THIRD))
        .as("the log replicas discard the tail")
        .allMatch(replica -> getReport(replica).getLast().getIndex() == 0);
  }

  @Test
  void admitsTheStaleStoreOfTheRemainingSiteIfNoLogReplicaHasTheTail() {
    retireSiteAWhileSegmentsAreMissing(/* retiresBeforeTakeover= */ false);
    findReplicas(Location.THIRD).forEach(HistoryRetentionTest::destroyMachine);
    ReplicaMachine staleStore = findReplicas(Location.B).getLast();
    staleStore.start();
    runFor(30);
    assertThat(isMember(staleStore)).as("a log replica can still return").isFalse();

    findReplicas(Location.THIRD).forEach(Machine::start);

    assertThat(waiter.waitUntil(() -> isMember(staleStore), SECONDS.toNanos(60))).isTrue();
  }

  @Test
  void refusesPaymentsAtTheQuotaUntilTheStandbyHasItsSegments() {
    joinWithEmptyStore();
    for (ReplicaMachine store : findReplicas(Location.A)) {
      store.setReplicationSettings(new ReplicationSettings(1));
      store.kill();
      store.start();
      runFor(10);
    }
    runFor(10);
    int approvalCount = countApprovals();
    runFor(10);
    assertThat(countApprovals()).isEqualTo(approvalCount);

    cluster.dropMessages(_ -> false);

    assertThat(waiter.waitUntil(() -> countApprovals() > approvalCount, SECONDS.toNanos(60)))
        .isTrue();
  }

  @Test
  void reportsNoFullReplicationWhileAStoreLacksSegments() {
    joinWithEmptyStore();
    findReplicas(Location.B).forEach(Machine::start);
    waiter.requireCondition("every store is a member", cluster::isFullyRedundant);
    runFor(5);
    assertThat(isReportedAsFullyReplicated()).isFalse();

    cluster.dropMessages(_ -> false);

    assertThat(waiter.waitUntil(this::isReportedAsFullyReplicated, SECONDS.toNanos(60))).isTrue();
  }

  @Test
  void keepsTheDeltasOfALogReplicaThatLeavesTheSet() {
    runFor(30);
    finishPayments();
    // Superseded files are deleted after 20 s.
    runFor(30);
    ReplicaMachine logReplica = findReplicas(Location.THIRD).getFirst();
    List<String> tailFiles =
        logReplica.listJournalFiles().stream().filter(name -> name.startsWith("shard-1-")).toList();
    long lastIndex = getReport(logReplica).getLast().getIndex();

    var _ =
        cluster
            .getNetwork()
            .addCut((from, to) -> from.location() == Location.A && to.equals(logReplica.getNode()));
    runFor(10);

    assertThat(isMember(logReplica)).isFalse();
    assertThat(getReport(logReplica).getLast().getIndex()).isGreaterThanOrEqualTo(lastIndex);
    runFor(30);
    assertThat(tailFiles).hasSizeGreaterThan(3);
    assertThat(logReplica.listJournalFiles()).containsAll(tailFiles);
  }

  @Test
  void reportsAStoreThatInstallsADeltaAsAnIncompleteCandidate() {
    runFor(30);
    finishPayments();
    findReplicas(Location.B)
        .forEach(store -> store.getShardDisk(SHARD).setCheckpointNanos(SECONDS.toNanos(4)));
    // The stores copy the tail by themselves, and are installing its delta when site a fails.
    var _ =
        cluster
            .getNetwork()
            .addCut((from, to) -> from.location() == Location.A && to.location() == Location.B);
    findReplicas(Location.B).forEach(Machine::start);
    ReplicaMachine store = findReplicas(Location.B).getFirst();
    waiter.requireCondition(
        "the state is being replaced",
        () -> getReport(store).hasLast() && !getReport(store).hasSegments());
    assertThat(getReport(store).getHasMissingSegments()).isTrue();
    cluster.getMachines().stream()
        .filter(it -> it.getNode().location() == Location.A)
        .forEach(Machine::kill);

    waiter.requireCondition(
        "site b leads",
        () ->
            findReplicas(Location.B).stream()
                .anyMatch(it -> getReport(it).getRole() == ReplicaRole.REPLICA_ROLE_LEADER));

    assertThat(trace).noneMatch(line -> line.contains("cannot obtain the adopted log"));
  }

  @Test
  void waitsForTheStandbyIfRebuiltWitnessesFindOnlyRebuiltJournals() {
    runFor(20);
    for (ReplicaMachine store : findReplicas(Location.A)) {
      destroyMachine(store);
      store.start();
      runFor(25);
    }
    finishPayments();
    // The record must outlast the process.
    findReplicas(Location.A).forEach(Machine::losePower);
    findReplicas(Location.A).forEach(Machine::start);

    replaceThirdLocation();

    assertThat(getConfiguration().getInstalledTerm()).isZero();
    findReplicas(Location.B).forEach(Machine::start);
    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
    runFor(5);
    assertThat(findReplicas(Location.A)).noneMatch(store -> getReport(store).getHasRebuiltStart());
  }

  @Test
  void servesWithoutTheStandbyIfRebuiltWitnessesFindTheWholeTail() {
    runFor(20);
    finishPayments();

    replaceThirdLocation();

    assertThat(getConfiguration().getInstalledTerm()).isEqualTo(getConfiguration().getTerm());
  }

  @Test
  @ExpectedToFail(
      value = "F102: a set without log replicas has no base, so no tail is recorded",
      withExceptions = MultipleFailuresError.class)
  void keepsEveryApprovalIfTheLogReplicasAreOutOfSyncAtTheRetirement() {
    joinWithEmptyStore();
    finishPayments();
    runFor(30);
    findReplicas(Location.THIRD).forEach(Machine::kill);
    runFor(10);
    findReplicas(Location.A).forEach(HistoryRetentionTest::destroyMachine);
    cluster.getMachines().stream()
        .filter(it -> it.getNode().location() == Location.A)
        .forEach(Machine::kill);
    cluster.dropMessages(_ -> false);
    runFor(20);
    cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RETIRE_SITE, "a", () -> {});
    runFor(20);
    assertThat(cluster.getView().getRetiredSite()).isEqualTo("a");

    findReplicas(Location.THIRD).forEach(Machine::start);
    runFor(10);
    findReplicas(Location.B).forEach(Machine::start);
    runFor(120);

    assertThat(findReplicas(Location.B)).allMatch(this::isMember);
    assertAll(() ->
        assertThat(findReplicas(Location.B))
            .noneMatch(store -> getReport(store).getHasMissingSegments()));
  }

  private void retireSiteAWhileSegmentsAreMissing(boolean retiresBeforeTakeover) {
    joinWithEmptyStore();
    finishPayments();
    runFor(30);
    ReplicaMachine store = findReplicas(Location.B).getFirst();
    findReplicas(Location.A).forEach(HistoryRetentionTest::destroyMachine);
    cluster.getMachines().stream()
        .filter(it -> it.getNode().location() == Location.A)
        .forEach(Machine::kill);
    cluster.dropMessages(message -> retiresBeforeTakeover && message instanceof ShardMessage);
    runFor(20);
    assertThat(getConfiguration().hasBase()).isEqualTo(!retiresBeforeTakeover);

    cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RETIRE_SITE, "a", () -> {});
    runFor(1);
    cluster.dropMessages(_ -> false);
    runFor(20);

    assertThat(cluster.getView().getRetiredSite()).isEqualTo("a");
    assertThat(getConfiguration().getInSyncList())
        .containsExactly(store.createReport().getMember());
    assertThat(getReport(store).getHasMissingSegments()).isTrue();
  }

  private void replaceThirdLocation() {
    findReplicas(Location.THIRD).forEach(HistoryRetentionTest::destroyMachine);
    cluster.rebuildWitnesses(Location.A);
    findReplicas(Location.THIRD).forEach(Machine::start);
    runFor(60);
  }

  /** No delta reaches the log replicas, and the store can fetch no segment. */
  private void joinWithEmptyStore() {
    cluster.dropMessages(message ->
        message instanceof ShardMessage sent
            && (sent.getHistory().hasOffer() || sent.getHistory().hasRangeRequest()));
    runFor(30);
    ReplicaMachine store = findReplicas(Location.B).getFirst();
    destroyMachine(store);
    store.start();
    waiter.requireCondition("the empty store joins", () -> isMember(store));
    runFor(10);
  }

  private boolean isReportedAsFullyReplicated() {
    return cluster.getMachines(WitnessMachine.class).stream()
        .flatMap(witness -> witness.findLeader().stream())
        .anyMatch(leader -> leader.findStatus().orElseThrow().fullyReplicated());
  }

  private int countApprovals() {
    return cluster.getPaymentChecker().getFinalOperations().size();
  }

  private void finishPayments() {
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
  }

  private boolean isMember(ReplicaMachine replica) {
    Member process = replica.createReport().getMember();
    return getConfiguration().getInSyncList().contains(process);
  }

  private ShardConfiguration getConfiguration() {
    return cluster.getView().getShards(SHARD);
  }

  private List<ReplicaMachine> findReplicas(Location location) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(machine -> machine.getNode().location() == location)
        .toList();
  }

  private void runFor(int seconds) {
    world.runFor(SECONDS.toNanos(seconds));
  }

  private static ReplicaReport getReport(ReplicaMachine replica) {
    return replica.createReport().getReplicasList().stream()
        .filter(report -> report.getShard() == SHARD)
        .findFirst()
        .orElse(ReplicaReport.getDefaultInstance());
  }

  private static void destroyMachine(Machine machine) {
    machine.kill();
    machine.damageDisk(Machine.DiskDamage.WIPE);
  }
}
