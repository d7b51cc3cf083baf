package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.replication.proto.AuditRecord;
import dev.lantern.replication.proto.ClusterRecord;
import dev.lantern.replication.proto.MembershipChange;
import dev.lantern.replication.proto.NodeReport;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.proto.SnapshotManifest;
import dev.lantern.replication.proto.ViewUpdate;
import dev.lantern.replication.shard.SnapshotFiles;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.replication.witness.InitialState;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.simulation.machine.WitnessMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The recovery commands compare every surviving log. The journal checkers fail a test in which a
 * committed entry is replaced, unless the test has declared it lost.
 */
class SurvivorAdoptionTest {
  private static final int SHARD = 1;
  private static final String LOG_REPLICAS = "third-log-replica";
  private static final String WITNESSES = "third-witness";

  private final List<String> trace = new ArrayList<>();
  private final SimulatedCluster cluster =
      LongStream.range(1, 100)
          .mapToObj(seed -> new SimulatedCluster(new SimulatedWorld(seed), trace::add, 1))
          .filter(candidate -> candidate.getReplicasPerSite() == 2)
          .filter(candidate -> candidate.getTopology().getNodes(Role.STORE).size() == 4)
          .findFirst()
          .orElseThrow();
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);

  @BeforeEach
  void startPayments() {
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    merchants.start();
    runFor(3);
  }

  /** After the longer absence, the stale store cannot copy site b's log, and site b must lead. */
  @ParameterizedTest
  @ValueSource(ints = {1, 40})
  void adoptsTheStandbysLogInsteadOfAStaleOneInTheActiveSite(int staleSeconds) {
    killNodes("a-store-2");
    runFor(staleSeconds);
    stopPayments();
    int systemEntryCount = cluster.getJournalChecker(0).getCommittedEntries().size();
    int paymentEntryCount = cluster.getJournalChecker(SHARD).getCommittedEntries().size();
    // The last of these entries can have committed through the log replicas.
    runFor(1);
    killNodes("b-");
    runFor(3);
    wipeNodes("a-store-1", LOG_REPLICAS);
    long survivingIndex = getLastIndex("b-store-1");
    assertThat(getLastIndex("a-store-2")).isLessThan(survivingIndex);
    startAllNodes();
    // Until it restarts, a killed store also reports the entries that it had not synced.
    assertThat(getLastIndex("b-store-1", 0)).isGreaterThanOrEqualTo(systemEntryCount);
    assertThat(getLastIndex("b-store-1")).isGreaterThanOrEqualTo(paymentEntryCount);
    declareLostAfter("b-store-1");

    adoptSurvivors();

    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
    assertThat(getLastIndex("a-store-2")).isGreaterThan(survivingIndex);
  }

  @Test
  void refusesATailThatNoStoreReachesUntilItIsMovedAside() {
    killNodes("b-store-1");
    runFor(5);
    wipeNodes("b-store-2");
    runFor(5);
    stopPayments();
    wipeNodes("a-");
    startAllNodes();
    long tailIndex = getLastIndex(LOG_REPLICAS);

    adoptSurvivors();

    assertThat(trace)
        .anyMatch(line ->
            line.contains("Refused")
                && line.contains(LOG_REPLICAS + "-1")
                && line.contains("move their data directories aside"));
    assertThat(cluster.getView().getRecoveryHold()).isFalse();
    assertThat(getLastIndex(LOG_REPLICAS)).isEqualTo(tailIndex);

    wipeNodes(LOG_REPLICAS);
    declareLostAfter("b-store-1");
    startAllNodes();
    adoptSurvivors();
    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
  }

  /**
   * The store starts without a view, so it meets the leader first. While the membership changes are
   * blocked, each candidate leaves an entry of a later term.
   */
  @ParameterizedTest
  @CsvSource({LOG_REPLICAS + ", 0", LOG_REPLICAS + ", 20", "a-store-2, 0", "a-store-2, 20"})
  void haltsANodeThatReturnsAfterTheAdoptionWithANewerLog(String lateNodes, int blockedSeconds) {
    adoptWithout(lateNodes, blockedSeconds);
    if (!lateNodes.equals(LOG_REPLICAS)) {
      killNodes(WITNESSES);
    }

    assertHaltsOnReturn(lateNodes);
  }

  /** With a restart, only the stores' journals can know of the first adoption. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void haltsANodeThatReturnsAfterTwoAdoptions(boolean restartsStores) {
    adoptWithout(LOG_REPLICAS, 0);
    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
    rebuildWitnesses(WITNESSES);
    if (restartsStores) {
      killNodes("a-store", "b-store");
      findNodes("a-store", "b-store").forEach(Machine::start);
    }
    findNodes(WITNESSES).forEach(Machine::start);
    waiter.requireCondition("a site serves", () -> isServedBy(""));

    assertHaltsOnReturn(LOG_REPLICAS);
  }

  /** A journal of a release before format 3 has no cluster id. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void admitsNoDiskOfAnEarlierClusterWithTheSameSecrets(boolean hasClusterId) {
    stopPayments();
    if (!hasClusterId) {
      rebuildStoreWithoutClusterId();
    }
    ReplicaMachine store = (ReplicaMachine) findNodes("b-store-1").getFirst();
    long oldDiskId = store.createReport().getMember().getDiskId();
    store.kill();
    // The journal checkers reject another cluster's checkpoint as soon as it is opened.
    store.wipeCheckpoints();
    replaceClusterExceptOneStore();

    // The store meets the leaders first. The checkers throw if it applies one of its own entries.
    killNodes(WITNESSES);
    store.start();
    runFor(3);
    assertThat(store.createReport().getReplicasList())
        .allMatch(replica -> replica.getCommitIndex() == replica.getStartIndex());

    assertThatThrownBy(this::startAllNodes).hasMessageContaining("belongs to another cluster");

    assertThat(cluster.getView().getShards(SHARD).getInSyncList())
        .noneMatch(member -> member.getDiskId() == oldDiskId);
  }

  /** Rebuilt witnesses assign the id as those of an upgraded cluster do. */
  @Test
  void refusesAnotherJournalWithoutAnIdOnceItsNodeHasReportedTheId() {
    stopPayments();
    rebuildStoreWithoutClusterId();
    ReplicaMachine store = (ReplicaMachine) findNodes("b-store-1").getFirst();
    store.captureDiskImage();
    wipeNodes("b-store-1");
    rebuildWitnesses(WITNESSES);
    startAllNodes();
    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);

    store.kill();
    store.damageDisk(Machine.DiskDamage.ROLLBACK);

    assertThatThrownBy(this::startAllNodes).hasMessageContaining("belongs to another cluster");
  }

  @Test
  void admitsTheJournalWithoutAnIdOfANodeThatStoppedBeforeItReceivedTheId() {
    stopPayments();
    rebuildStoreWithoutClusterId();
    hideClusterId();
    rebuildWitnesses(WITNESSES);
    startAllNodes();
    waiter.requireCondition("the cluster has an id", () -> cluster.getView().getClusterId() != 0);
    ReplicaMachine store = (ReplicaMachine) findNodes("b-store-1").getFirst();
    assertThat(store.createReport().getCluster().getClusterId()).isZero();
    store.kill();
    cluster.getWorld().setMessageRewriter(message -> message);
    runFor(10);
    assertThat(cluster.getView().getShardsList())
        .flatMap(shard -> shard.getInSyncList())
        .noneMatch(member -> member.getNode().equals("b-store-1"));

    startAllNodes();

    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
  }

  @Test
  void refusesAnotherClustersJournalWithoutAnIdAtANodeThatWasDownWhenTheIdWasAssigned() {
    stopPayments();
    rebuildStoreWithoutClusterId();
    ((ReplicaMachine) findNodes("b-store-1").getFirst()).wipeCheckpoints();
    replaceClusterExceptOneStore();
    rebuildWithoutFirstStandbyStore();

    assertThatThrownBy(this::startAllNodes).hasMessageContaining("belongs to another cluster");
  }

  @Test
  @ExpectedToFail("F10: any journal without an id is accepted until the witnesses assign the id")
  void refusesAnotherClustersJournalWithoutAnIdThatReportsDuringARebuild() {
    stopPayments();
    rebuildStoreWithoutClusterId();
    ((ReplicaMachine) findNodes("b-store-1").getFirst()).wipeCheckpoints();
    replaceClusterExceptOneStore();
    rebuildWitnesses(WITNESSES);

    assertThatThrownBy(this::startAllNodes).hasMessageContaining("belongs to another cluster");
  }

  @Test
  void givesAnEmptyJournalNoClusterIdUntilTheWitnessHasALeader() {
    stopPayments();
    List<Machine> stoppedWitnesses = findNodes(WITNESSES).subList(0, 2);
    stoppedWitnesses.forEach(Machine::kill);
    wipeNodes("b-store-1");
    runFor(2);
    ReplicaMachine store = (ReplicaMachine) findNodes("b-store-1").getFirst();
    store.start();
    runFor(2);
    assertThat(store.createReport().getCluster().getClusterId()).isZero();

    startAllNodes();

    assertThat(store.createReport().getCluster().getClusterId()).isNotZero();
  }

  @Test
  void discardsTheInterruptedImportOfAStoreThatBecomesLeader() {
    stopPayments();
    killNodes("a-store", "b-store");
    Scheduler scheduler = cluster.getWorld().startProcess("importer");
    List<SnapshotFiles> imports =
        findNodes("a-store").stream()
            .map(store -> ((ReplicaMachine) store).getShardDisk(SHARD))
            .map(disk -> new MemoryShardStorage(scheduler, disk).getSnapshotFiles())
            .toList();
    imports.forEach(
        files -> files.prepareImport("b-store-1", SnapshotManifest.getDefaultInstance(), _ -> {}));
    runFor(1);
    assertThat(imports).noneMatch(files -> files.getInterruptedSource().isEmpty());

    startAllNodes();

    waiter.requireCondition("site a serves", () -> isServedBy("a-"));
    assertThat(imports).allMatch(files -> files.getInterruptedSource().isEmpty());
  }

  @Test
  void keepsTheClusterIdForALateNodeWhenWitnessesAreRebuilt() {
    long clusterId = cluster.getView().getClusterId();
    killNodes("b-");
    stopPayments();
    rebuildWitnesses("third-");
    findNodes("third-").forEach(Machine::start);
    waiter.requireCondition("site a serves", () -> isServedBy("a-"));

    startAllNodes();

    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
    assertThat(cluster.getView().getClusterId()).isNotZero().isEqualTo(clusterId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"third-", WITNESSES})
  void keepsTheStandbysTailWholeWhenWitnessesAreRebuiltInItsAbsence(String wipedNodes) {
    killNodes("b-");
    runFor(40);
    stopPayments();
    rebuildWitnesses(wipedNodes);
    findNodes("third-").forEach(Machine::start);
    waiter.requireCondition("site a serves", () -> isServedBy("a-"));

    wipeNodes("a-");
    findNodes("b-").forEach(Machine::start);

    waiter.requireCondition("site b takes over", () -> isServedBy("b-"));
  }

  @Test
  void waitsForTheNewestLogWhileItsStoreRunsAnOlderRelease() {
    killNodes("b-", "a-store-2");
    runFor(5);
    stopPayments();
    killNodes("a-store-1");
    rebuildWitnesses("third-");
    cluster.getWorld().setMessageRewriter(SurvivorAdoptionTest::downgradeFirstStore);
    startAllNodes();
    runFor(10);
    killNodes("a-store-1");
    runFor(10);
    assertThat(cluster.getView().getShards(SHARD).getInstalledTerm()).isZero();

    cluster.getWorld().setMessageRewriter(message -> message);
    startAllNodes();

    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
  }

  /** The transport passes only the reports of such a store. No replica has shard 99. */
  private static Message downgradeFirstStore(Message message) {
    return switch (message) {
      case NodeReport report when report.getNode().equals("a-store-1") ->
          report.toBuilder().setFormatVersion(FormatVersions.FORMAT_2).build();
      case ShardMessage sent when sent.getSender().getNode().equals("a-store-1") ->
          sent.toBuilder().setShard(99).clearBody().build();
      default -> message;
    };
  }

  /** Starts a new cluster on every node but b-store-1, which is stopped. */
  private void replaceClusterExceptOneStore() {
    wipeNodes("a-", "b-store-2", "b-gateway", "third-");
    runFor(4);
    List.of(0, SHARD).forEach(shard -> cluster.getJournalChecker(shard).truncateHistory(0));
    cluster.getProtocolChecker().expectNewCluster();
    cluster
        .getMachines(WitnessMachine.class)
        .getFirst()
        .setContent(InitialState.createContent(cluster.getTopology(), 2));
    findNodes("a-", "b-store-2", "b-gateway", "third-").forEach(Machine::start);
    waiter.requireCondition("site a serves", () -> isServedBy("a-"));
  }

  private void rebuildWithoutFirstStandbyStore() {
    rebuildWitnesses(WITNESSES);
    findNodes(WITNESSES).forEach(Machine::start);
    waiter.requireCondition(
        "the cluster has an id",
        () ->
            isServedBy("a-")
                && cluster.getView().getEpoch() >= 100
                && cluster.getView().getClusterId() != 0);
  }

  private void hideClusterId() {
    long clusterId = cluster.getView().getClusterId();
    cluster
        .getWorld()
        .setMessageRewriter(message ->
            switch (message) {
              case ViewUpdate update ->
                  update.toBuilder().setView(update.getView().toBuilder().clearClusterId()).build();
              case ShardMessage sent -> sent.toBuilder().clearClusterId().build();
              case NodeReport report when report.hasStore() ->
                  report.toBuilder()
                      .setStore(
                          report.getStore().toBuilder()
                              .setCluster(ClusterRecord.newBuilder().setClusterId(clusterId)))
                      .build();
              default -> message;
            });
  }

  private void rebuildStoreWithoutClusterId() {
    hideClusterId();
    wipeNodes("b-store-1");
    startAllNodes();
    waiter.requireCondition("every replica joins", cluster::isFullyRedundant);
    killNodes("b-store-1");
    cluster.getWorld().setMessageRewriter(message -> message);
  }

  private void adoptWithout(String lateNodes, int blockedSeconds) {
    killNodes("b-");
    runFor(2);
    stopPayments();
    wipeNodes("a-store-1", lateNodes.equals(LOG_REPLICAS) ? "a-store-2" : LOG_REPLICAS);
    killNodes(lateNodes);
    cluster.getMachines().stream()
        .filter(machine -> !findNodes(lateNodes).contains(machine))
        .forEach(Machine::start);
    runFor(5);
    declareLostAfter("b-store-1");
    cluster
        .getWorld()
        .setMessageRewriter(message ->
            message instanceof MembershipChange change
                ? change.toBuilder().clearExpectedTerm().build()
                : message);
    adoptSurvivors();
    runFor(blockedSeconds);
    cluster.getWorld().setMessageRewriter(message -> message);
    waiter.requireCondition("a site serves", () -> isServedBy(""));
  }

  private void assertHaltsOnReturn(String lateNodes) {
    assertThatThrownBy(
            () -> {
              findNodes(lateNodes).forEach(Machine::start);
              runFor(5);
            })
        .hasMessageContaining("adopted a surviving log that ends at");
  }

  private void rebuildWitnesses(String wipedNodes) {
    wipeNodes(wipedNodes);
    runFor(4);
    AuditRecord.Builder rebuild = AuditRecord.newBuilder().setEpoch(100);
    rebuild.getCommandBuilder().setTarget("a");
    cluster.getProtocolChecker().expectRebuiltWitnesses();
    cluster
        .getMachines(WitnessMachine.class)
        .getFirst()
        .setContent(InitialState.createRecoveryContent(cluster.getTopology(), 2, rebuild.build()));
  }

  private void adoptSurvivors() {
    cluster.submitCommand(OperatorAction.OPERATOR_ACTION_ADOPT_SURVIVORS, "", () -> {});
    runFor(1);
  }

  private boolean isServedBy(String prefix) {
    List<ShardConfiguration> shards = cluster.getView().getShardsList();
    return !shards.isEmpty()
        && shards.stream()
            .allMatch(shard ->
                shard.getLeader().getNode().startsWith(prefix)
                    && cluster.getJournalChecker(shard.getShard()).getCommittedTerm()
                        == shard.getTerm());
  }

  private void declareLostAfter(String store) {
    for (int shard = 0; shard <= SHARD; shard++) {
      int committedCount = cluster.getJournalChecker(shard).getCommittedEntries().size();
      cluster
          .getJournalChecker(shard)
          .truncateHistory((int) Math.min(committedCount, getLastIndex(store, shard)));
    }
  }

  private long getLastIndex(String node) {
    return getLastIndex(node, SHARD);
  }

  private long getLastIndex(String node, int shard) {
    ReplicaMachine machine = (ReplicaMachine) findNodes(node).getFirst();
    return machine.createReport().getReplicasList().stream()
        .filter(replica -> replica.getShard() == shard)
        .mapToLong(replica -> replica.getLast().getIndex())
        .sum();
  }

  private void stopPayments() {
    merchants.stop();
    runFor(1);
  }

  private void startAllNodes() {
    cluster.getMachines().forEach(Machine::start);
    runFor(5);
  }

  private void killNodes(String... prefixes) {
    findNodes(prefixes).forEach(Machine::kill);
  }

  private void wipeNodes(String... prefixes) {
    killNodes(prefixes);
    findNodes(prefixes).forEach(machine -> machine.damageDisk(Machine.DiskDamage.WIPE));
  }

  private List<Machine> findNodes(String... prefixes) {
    return cluster.getMachines().stream()
        .filter(machine -> Stream.of(prefixes).anyMatch(machine.getNode().name()::startsWith))
        .toList();
  }

  private void runFor(int seconds) {
    cluster.getWorld().runFor(SECONDS.toNanos(seconds));
  }
}
