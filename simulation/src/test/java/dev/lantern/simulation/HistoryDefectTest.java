package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.replication.gateway.Lease;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Open bugs in segments, index files and cold objects. Only a failure inside {@code assertAll} is
 * expected, so a failed precondition fails the build.
 */
class HistoryDefectTest {
  private static final int SHARD = 1;
  private static final int SEGMENT_RECORD_COUNT = 32;

  private final SimulatedWorld world = new SimulatedWorld(5);
  private final SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);
  private final List<ReplicaMachine> logReplicas = findReplicas(Location.THIRD);

  @Test
  @ExpectedToFail(
      value = "F108: only the scrub reads a listed object, one in 10 s",
      withExceptions = MultipleFailuresError.class)
  void findsCorruptObjectsAfterAStartAsSoonAsDeletedOnes() {
    SimulatedColdStorage cold = new SimulatedColdStorage(cluster, 0);
    startCluster();
    runPayments(600);
    world.runFor(SECONDS.toNanos(30));
    NavigableMap<String, ByteString> objects = cold.getObjects(Location.B, SHARD).getObjects();
    assertThat(objects).hasSizeGreaterThan(100);
    Map<String, ByteString> intactObjects = Map.copyOf(objects);
    List<String> names = List.copyOf(objects.keySet());
    findMachines(Location.B).forEach(Machine::kill);
    // The scrub starts at a random object, and so can find one of them by chance.
    for (int index = 10; index < names.size(); index += 40) {
      objects.computeIfPresent(
          names.get(index), (_, file) -> SimulatedColdStorage.damageFile(file));
    }
    findMachines(Location.B).forEach(Machine::start);

    // ColdStorageTest requires this limit for a deleted object.
    world.runFor(SECONDS.toNanos(75));

    assertThat(cluster.isFullyRedundant()).isTrue();
    assertAll(() ->
        assertThat(
                names.stream()
                    .filter(name -> !Objects.equals(objects.get(name), intactObjects.get(name))))
            .as("corrupt objects")
            .isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "F108: a log replica never verifies a file of its tail again",
      withExceptions = MultipleFailuresError.class)
  void completesTheHistoryFromALogReplicaWhoseIndexFileWasDamagedEarlier() throws IOException {
    assertThat(logReplicas).hasSize(2);
    takeOverWithoutIndexFiles();
    ReplicaMachine damaged = logReplicas.getFirst();
    damaged.damageJournalFile(
        damaged.listJournalFiles().stream()
            .filter(name -> name.endsWith(".index.tail"))
            .findFirst()
            .orElseThrow());
    world.runFor(SECONDS.toNanos(600));

    logReplicas.getLast().kill();
    cluster.dropMessages(_ -> false);
    world.runFor(SECONDS.toNanos(90));

    assertAll(() -> assertThat(hasMissingHistory(Location.B)).as("site b lacks history").isFalse());
  }

  @Test
  @ExpectedToFail(
      value = "F142: a leader waits for index files that no log replica has",
      withExceptions = MultipleFailuresError.class)
  void servesThroughTheOtherSiteOnceEveryLogReplicaHasLostItsIndexFiles() {
    takeOverWithoutIndexFiles();
    for (Machine machine : logReplicas) {
      machine.losePower();
      machine.damageDisk(Machine.DiskDamage.WIPE);
      machine.start();
    }
    cluster.dropMessages(_ -> false);
    findMachines(Location.A).forEach(Machine::start);
    waiter.restoreRedundancy();
    world.runFor(SECONDS.toNanos(120));
    assertThat(hasMissingHistory(Location.A)).isFalse();

    assertNewPaymentsAreServed();
  }

  @Test
  @ExpectedToFail(
      value = "F144: a term starts only with the records of all pending operations",
      withExceptions = MultipleFailuresError.class)
  void servesNewPaymentsWhileThePaymentOfAPendingRefundIsUnreachable() {
    startCluster();
    findMachines(Location.B).forEach(Machine::kill);
    runPayments(40);
    refundSalesOfFirstSegment();

    cluster.dropMessages(message ->
        message instanceof ShardMessage sent
            && sent.getHistory().getRangeRequest().getFileName().startsWith("0-"));
    takeOverAtSiteB();

    assertNewPaymentsAreServed();
  }

  @Test
  @ExpectedToFail(
      value = "F181: the entries after a skipped tail wait for whole index files",
      withExceptions = MultipleFailuresError.class)
  void servesNewPaymentsWithoutIndexFilesAfterATailThatEndsWithASecondRefund() {
    startCluster();
    findMachines(Location.B).forEach(Machine::kill);
    runPayments(10);
    // The second refund of a sale reads the total of the first, which is then in an index file.
    refundSalesOfFirstSegment();
    runPayments(140);
    cluster.dropMessages(HistoryDefectTest::isDeltaOffer);
    refundSalesOfFirstSegment();
    world.runFor(SECONDS.toNanos(1));

    cluster.dropMessages(this::isIndexDownloadOfStore);
    takeOverAtSiteB();

    assertNewPaymentsAreServed();
  }

  private void startCluster() {
    cluster.useSmallSegments();
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
  }

  private void runPayments(int seconds) {
    world.runFor(SECONDS.toNanos(3));
    merchants.start();
    world.runFor(SECONDS.toNanos(seconds));
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
  }

  /** Returns once a refund is sent. */
  private void refundSalesOfFirstSegment() {
    List<AcquirerCall> calls = new ArrayList<>();
    cluster.setCallObserver((_, call) -> calls.add(call));
    GatewayMachine gateway =
        cluster.getMachines(GatewayMachine.class).stream()
            .filter(machine -> machine.getLeaseEpoch() != Lease.NO_EPOCH)
            .findFirst()
            .orElseThrow();
    for (Operation sale : merchants.getLastAnswers()) {
      if (sale.getKind() == OperationKind.SALE
          && sale.getOutcome() == Outcome.APPROVED
          && References.getSequence(sale.getReference()) < SEGMENT_RECORD_COUNT) {
        ByteString key = ByteString.copyFromUtf8(world.getNowNanos() + "-" + sale.getReference());
        Operation refund =
            RecoveryScenarios.createRefundRequest(sale, 1)
                .setMerchant(sale.getMerchant())
                .setIdempotencyKey(key)
                .setFingerprint(key)
                .build();
        gateway.submitOperation(refund, AuthorizeCall.getDefaultInstance(), _ -> {});
      }
    }
    assertThat(
            world.runUntil(
                () -> calls.stream().anyMatch(AcquirerCall::hasRefund), SECONDS.toNanos(2)))
        .as("a refund is sent")
        .isTrue();
  }

  private void takeOverWithoutIndexFiles() {
    startCluster();
    findMachines(Location.B).forEach(Machine::kill);
    runPayments(150);
    cluster.dropMessages(this::isIndexDownloadOfStore);
    takeOverAtSiteB();
  }

  private void takeOverAtSiteB() {
    findMachines(Location.A).forEach(Machine::kill);
    findMachines(Location.B).forEach(Machine::start);
    world.runFor(SECONDS.toNanos(20));
    assertThat(cluster.getView().getActiveSite()).isEqualTo("b");
    assertThat(hasMissingHistory(Location.B)).isTrue();
  }

  private void assertNewPaymentsAreServed() {
    int operationCount = cluster.getPaymentChecker().getFinalOperations().size();
    merchants.start();
    world.runFor(SECONDS.toNanos(10));
    assertAll(() ->
        assertThat(cluster.getPaymentChecker().getFinalOperations().size())
            .as("operations with an outcome")
            .isGreaterThan(operationCount + 20));
  }

  /** Without offers, the log replicas have the later entries only in their journals. */
  private static boolean isDeltaOffer(Message message) {
    return message instanceof ShardMessage sent && sent.getHistory().hasOffer();
  }

  /** The download of a delta, which may include an index file, starts with another file. */
  private boolean isIndexDownloadOfStore(Message message) {
    return message instanceof ShardMessage sent
        && sent.getHistory().getRangeRequest().getFileIndex() == 0
        && sent.getHistory().getRangeRequest().getFileName().endsWith(".index")
        && cluster.getTopology().getNode(sent.getSender().getNode()).role() == Role.STORE;
  }

  private boolean hasMissingHistory(Location site) {
    return findReplicas(site).stream()
        .flatMap(machine -> machine.createReport().getReplicasList().stream())
        .anyMatch(ReplicaReport::getHasMissingSegments);
  }

  private List<ReplicaMachine> findReplicas(Location location) {
    return cluster.getMachines(ReplicaMachine.class).stream()
        .filter(m -> m.getNode().location() == location)
        .toList();
  }

  private List<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }
}
