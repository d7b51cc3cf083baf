package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site b has skipped its tail and leads, but its stores cannot download the tail's index files. */
class MissingIndexFilesTest {
  private static final int SHARD = 1;

  private final SimulatedWorld world = new SimulatedWorld(5);
  private final SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);
  private List<ListCursor> expectedEntries = List.of();

  @BeforeEach
  void takeOverWithoutIndexFiles() {
    cluster.useSmallSegments();
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    findMachines(Location.B).forEach(Machine::kill);
    world.runFor(SECONDS.toNanos(3));
    merchants.start();
    world.runFor(SECONDS.toNanos(150));
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    expectedEntries = listOldestPayments().orElseThrow();

    cluster.dropMessages(this::isIndexDownloadOfStore);
    moveService(Location.A, Location.B);
  }

  @Test
  void servesNewPaymentsWhileOldKeysWait() {
    int operationCount = countOperations();

    merchants.replayAllKeys();
    world.runFor(SECONDS.toNanos(20));

    assertThat(merchants.isFinished()).isFalse();
    assertThat(countOperations()).isEqualTo(operationCount);
    assertServesNewPayments();
    assertCompletesHistory();
  }

  @Test
  void returnsNoIncompleteListing() {
    // More than one page, so that the oldest entries are not those in the merchant's account.
    assertThat(expectedEntries).hasSizeGreaterThan(100);

    assertThat(listOldestPayments()).isEmpty();

    assertCompletesHistory();
  }

  @Test
  void admitsNoKeyWhileTheLogReplicasDoNotAnswer() {
    int operationCount = countOperations();
    cluster.dropMessages(message ->
        isIndexDownloadOfStore(message)
            || (message instanceof ShardMessage sent && sent.getHistory().hasKeyAnswer()));

    merchants.start();
    world.runFor(SECONDS.toNanos(10));
    merchants.stop();

    assertThat(countOperations()).isEqualTo(operationCount);
    assertCompletesHistory();
  }

  @Test
  void servesNewPaymentsAfterEachReplicaHasRestarted() {
    for (ReplicaMachine replica : cluster.getMachines(ReplicaMachine.class)) {
      if (replica.isRunning()) {
        replica.losePower();
        replica.start();
        world.runFor(SECONDS.toNanos(15));
      }
    }

    assertServesNewPayments();
    assertCompletesHistory();
  }

  /** Site a leads again and adds a second tail, which site b skips on top of its backlog. */
  @Test
  void capturesAndRefundsAcrossFurtherTakeovers() {
    merchants.start();
    revisitEarlierRequests(15);
    moveService(Location.B, Location.A);
    revisitEarlierRequests(40);
    moveService(Location.A, Location.B);
    revisitEarlierRequests(15);
    merchants.stop();

    assertThat(hasMissingHistory()).isTrue();
    assertCompletesHistory();
  }

  @Test
  void logReplicasKeepAnIndexFileUntilEveryStoreHasImportedIt() {
    findMachines(Location.A).forEach(Machine::start);
    world.runFor(SECONDS.toNanos(90));
    assertThat(hasIndexFiles()).isTrue();

    assertCompletesHistory();

    assertThat(waiter.waitUntil(() -> !hasIndexFiles(), SECONDS.toNanos(120))).isTrue();
  }

  /** The remedy of docs/known-issues.md, after site b has served alone for {@code seconds}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void recoversThroughTheOtherSiteOnceEveryLogReplicaHasLostItsDisk(int seconds) {
    merchants.start();
    world.runFor(SECONDS.toNanos(seconds));
    merchants.stop();
    wipeDisks(Location.THIRD, Role.LOG_REPLICA);
    cluster.dropMessages(_ -> false);
    findMachines(Location.A).forEach(Machine::start);
    waiter.restoreRedundancy();
    assertThat(hasMissingHistory()).isTrue();

    // A switchover would be cancelled, because the requests that wait for history never drain.
    moveService(Location.B, Location.A);
    wipeDisks(Location.B, Role.STORE);
    findMachines(Location.B).forEach(Machine::start);

    assertCompletesHistory();
  }

  private void wipeDisks(Location location, Role role) {
    for (Machine machine : findMachines(location)) {
      if (machine.getNode().role() == role) {
        machine.losePower();
        machine.damageDisk(Machine.DiskDamage.WIPE);
        machine.start();
      }
    }
  }

  private void assertServesNewPayments() {
    int operationCount = countOperations();
    merchants.start();
    world.runFor(SECONDS.toNanos(10));
    merchants.stop();
    assertThat(countOperations()).isGreaterThan(operationCount + 20);
    assertThat(hasMissingHistory()).isTrue();
  }

  /** Also replays every key, and compares the acquirers' records with the merchants' answers. */
  private void assertCompletesHistory() {
    cluster.dropMessages(_ -> false);
    assertThat(waiter.waitUntil(() -> !hasMissingHistory(), SECONDS.toNanos(90))).isTrue();
    assertThat(listOldestPayments().orElseThrow())
        .startsWith(expectedEntries.toArray(ListCursor[]::new));
    findMachines(Location.A).forEach(Machine::start);
    Schedule.finishSchedule(cluster, waiter, new BatchCloser(cluster), merchants);
  }

  private void moveService(Location from, Location to) {
    long epoch = cluster.getView().getEpoch();
    findMachines(from).forEach(Machine::kill);
    findMachines(to).forEach(Machine::start);
    waiter.requireCondition(
        "the other site leads",
        () ->
            cluster.getView().getEpoch() > epoch
                && cluster.getView().getShardsList().stream()
                    .allMatch(shard -> shard.getInstalledTerm() == shard.getTerm()));
    world.runFor(SECONDS.toNanos(2));
  }

  private void revisitEarlierRequests(int seconds) {
    for (int count = 0; count < 4 * seconds; count++) {
      merchants.revisitEarlierRequest();
      world.runFor(SECONDS.toNanos(1) / 4);
    }
  }

  /** Yields nothing if the shard does not answer within 10 s. */
  private Optional<List<ListCursor>> listOldestPayments() {
    ListOperations query =
        ListOperations.newBuilder()
            .setMerchant(1)
            .addListings(Listing.PAYMENTS)
            .setOldestFirst(true)
            .setLimit(100)
            .build();
    List<ListEntries> responses = new ArrayList<>();
    cluster.getMachines(GatewayMachine.class).stream()
        .filter(Machine::isRunning)
        .forEach(gateway ->
            gateway.useShardClient(client ->
                client.call(
                    SHARD,
                    query,
                    ListEntries.getDefaultInstance(),
                    SECONDS.toNanos(10),
                    responses::add,
                    () -> {})));
    world.runFor(SECONDS.toNanos(10));
    return responses.stream().findFirst().map(ListEntries::getEntriesList);
  }

  /** The download of a delta, which may include an index file, starts with another file. */
  private boolean isIndexDownloadOfStore(Message message) {
    return message instanceof ShardMessage sent
        && sent.getHistory().getRangeRequest().getFileIndex() == 0
        && sent.getHistory().getRangeRequest().getFileName().endsWith(".index")
        && cluster.getTopology().getNode(sent.getSender().getNode()).role() == Role.STORE;
  }

  private int countOperations() {
    return cluster.getPaymentChecker().getFinalOperations().size();
  }

  private boolean hasMissingHistory() {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(Machine::isRunning)
        .flatMap(machine -> machine.createReport().getReplicasList().stream())
        .anyMatch(ReplicaReport::getHasMissingSegments);
  }

  private boolean hasIndexFiles() {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .flatMap(machine -> machine.listJournalFiles().stream())
        .anyMatch(name -> name.endsWith(".index.tail"));
  }

  private List<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }
}
