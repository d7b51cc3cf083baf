package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.config.ErasureSettings;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditScope;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.StartAudit;
import dev.lantern.testkit.SimulatedProcess;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

final class ClaimExpiryDefectTest {
  private static final int SHARD_COUNT = 2;

  private final SimulatedShards cluster =
      new SimulatedShards(SHARD_COUNT, 1, new ErasureSettings("10s", null, "28s", "600d"));

  @Test
  @ExpectedToFail(
      value = "F129: a key's claim expires although its operation is retained in another shard",
      withExceptions = MultipleFailuresError.class)
  void findsEachRetainedRefundByItsKey() {
    Operation sale = cluster.completeOperation(createSale("sale", 500)).getOperation();
    List<String> keys = IntStream.range(0, 8).mapToObj(index -> "refund" + index).toList();
    keys.forEach(
        key -> cluster.completeOperation(createFollowUp(OperationKind.REFUND, key, sale, 10)));
    settleAndAudit();
    advanceToDay(300);
    // This refund retains its whole family.
    cluster.completeOperation(createFollowUp(OperationKind.REFUND, "late", sale, 10));
    settleAndAudit();
    assertThat(keys).allMatch(key -> cluster.findByKey(key).hasOperation());

    advanceToDay(601);

    assertThat(cluster.findByKey("sale").hasOperation()).isTrue();
    List<String> lostKeys =
        keys.stream().filter(key -> !cluster.findByKey(key).hasOperation()).toList();
    assertAll(() -> assertThat(lostKeys).isEmpty());
  }

  /** Only settled, sealed and audited records expire. */
  private void settleAndAudit() {
    cluster.shards.forEach(shard -> shard.getSettlement().proposeSettlement());
    confirmClock();
    cluster.runForSeconds(20);
    for (int shard = 1; shard <= SHARD_COUNT; shard++) {
      AuditReport report =
          cluster
              .auditShard(shard, StartAudit.newBuilder().setScope(AuditScope.getDefaultInstance()))
              .getFirst();
      cluster.callLeader(shard, report.getCheckpoint(), AuditStarted.getDefaultInstance());
    }
  }

  private void advanceToDay(int day) {
    cluster.getProcess("a-store").setWallClockErrorMillis(TimeUnit.DAYS.toMillis(day));
    confirmClock();
    cluster.runForSeconds(70);
  }

  private void confirmClock() {
    SimulatedProcess leader = cluster.getProcess("a-store");
    leader
        .getWallClock()
        .setReference(leader.getWallClock().getSystemMillis(), leader.getMonotonicNanos());
  }
}
