package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditScope;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.GetAuditReport;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.StartAudit;
import dev.lantern.replication.cluster.LocalSettings;
import dev.lantern.replication.proto.NodeSettings;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * An open bug of a replica that is behind when records expire. Only a failure inside {@code
 * assertAll} is expected, so a failed precondition fails the build.
 */
class RetentionDefectTest {
  private static final int SHARD = 1;
  private static final ErasureSettings ERASURE = new ErasureSettings(null, null, "210s", "5s");

  private final SettlementFixture fixture =
      LongStream.range(1, 100)
          .mapToObj(RetentionDefectTest::createCluster)
          .filter(candidate -> candidate.cluster.getTopology().getPaymentShardCount() == 1)
          .filter(candidate -> candidate.cluster.getReplicasPerSite() == 2)
          .filter(candidate -> candidate.cluster.getTopology().getNodes(Role.STORE).size() == 4)
          .findFirst()
          .orElseThrow();

  @Test
  @ExpectedToFail(
      value = "F137: a replica waits for a segment that retention has released",
      withExceptions = MultipleFailuresError.class)
  void takesOverWithAStoreThatWasStoppedWhileASegmentExpired() {
    SimulatedColdStorage cold = new SimulatedColdStorage(fixture.cluster, 0);
    ReplicaMachine neighbor = cold.listStores(Location.B).getFirst();
    ReplicaMachine lateStore = cold.listStores(Location.B).getLast();
    submitPayments(100);
    fixture.closeBatch();
    fixture.waitUntil(
        "site b has evicted the first segment",
        () ->
            cold.listStores(Location.B).stream()
                .noneMatch(store ->
                    hasFirstSegment(store.getShardDisk(SHARD).getCheckpoint().getSegmentsMap())),
        Duration.ofMinutes(3));
    Map<String, ByteString> objects = cold.getObjects(Location.B, SHARD).getObjects();
    assertThat(hasFirstSegment(objects)).isTrue();
    Runnable endCut =
        fixture
            .cluster
            .getNetwork()
            .addCut((from, to) ->
                from.location() != Location.THIRD
                    && to.location() == from.location().getOtherSite());
    lateStore.kill();
    refundOldestSale();
    submitPayments(40);
    fixture.closeBatch();
    recordAuditCheckpoint();
    fixture.waitUntil(
        "its neighbor has deleted the object",
        () -> !hasFirstSegment(objects),
        Duration.ofMinutes(3));

    lateStore.start();
    fixture.runFor(Duration.ofSeconds(5));
    endCut.run();
    fixture.waitUntil(
        "the store is in sync", fixture.cluster::isFullyRedundant, Duration.ofMinutes(2));
    fixture.runFor(Duration.ofSeconds(20));
    neighbor.kill();
    fixture.runFor(Duration.ofSeconds(5));
    fixture.applyToSite(Location.A, Machine::kill);

    assertSiteBServes();
  }

  private void assertSiteBServes() {
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(fixture.cluster.getView().getActiveSite()).isEqualTo("b");
    int sendCount = fixture.getSentCalls(AcquirerCall.KindCase.AUTHORIZE).size();
    submitPayments(10);
    assertAll(() ->
        assertThat(fixture.getSentCalls(AcquirerCall.KindCase.AUTHORIZE).size())
            .as("payments that were sent")
            .isEqualTo(sendCount + 10));
  }

  private void submitPayments(int count) {
    for (int index = 0; index < count; index++) {
      fixture.submitPayment();
      fixture.runFor(Duration.ofMillis(100));
    }
    fixture.runFor(Duration.ofSeconds(3));
  }

  private void refundOldestSale() {
    Operation sale =
        RecoveryScenarios.findApprovals(fixture, OperationKind.SALE).stream()
            .min(
                Comparator.comparingLong(
                    operation -> References.getSequence(operation.getReference())))
            .orElseThrow();
    fixture.submitOperation(RecoveryScenarios.createRefundRequest(sale, 1));
    fixture.runFor(Duration.ofSeconds(3));
    assertThat(RecoveryScenarios.findApprovals(fixture, OperationKind.REFUND)).hasSize(1);
  }

  /** Only the segments that a ledger check has covered expire. */
  private void recordAuditCheckpoint() {
    long auditId = fixture.getNowMs();
    fixture.callShard(
        SHARD,
        StartAudit.newBuilder()
            .setAuditId(auditId)
            .setScope(AuditScope.getDefaultInstance())
            .build(),
        AuditStarted.getDefaultInstance());
    fixture.runFor(Duration.ofSeconds(5));
    AuditReport report =
        fixture.callShard(
            SHARD,
            GetAuditReport.newBuilder().setAuditId(auditId).build(),
            AuditReport.getDefaultInstance());
    assertThat(report.getStatus()).isEqualTo(AuditReport.Status.FINISHED);
    fixture.callShard(SHARD, report.getCheckpoint(), AuditStarted.getDefaultInstance());
  }

  private static boolean hasFirstSegment(Map<String, ByteString> filesByName) {
    return filesByName.keySet().stream().anyMatch(name -> name.startsWith("0-"));
  }

  private static SettlementFixture createCluster(long seed) {
    return new SettlementFixture(
        seed,
        Duration.ofHours(12),
        time -> List.of(AcquirerContract.A.createProfile(time, AcquirerContract.A.recovery)),
        RetentionDefectTest::enableRetention);
  }

  private static void enableRetention(SimulatedCluster cluster) {
    cluster.useSmallSegments();
    cluster.setErasureSettings(ERASURE);
    NodeSettings settings =
        LocalSettings.describeNode(cluster.getTopology(), cluster.getAcquirerLinks().getProfiles())
            .setRetentionSeconds(ERASURE.findRetention().orElseThrow().toSeconds())
            .build();
    for (Machine machine : cluster.getMachines()) {
      machine.setSettingsLoader(_ -> () -> settings);
      if (machine.getNode().role() != Role.WITNESS) {
        machine.kill();
        machine.start();
      }
    }
  }
}
