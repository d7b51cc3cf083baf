package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.LostHistoryTest.setHold;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.SettlementScenarios.createOperation;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.RefundCall;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A refund that was queued before a journal gap, in which its payment had another refund. */
class PreGapRefundTest {
  @Test
  void sendsAQueuedRefundWhileALostRefundOfAnotherAmountIsOpen() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);

    queueRefundBeforeGap(fixture, 30, 40);

    assertThat(findRefundAmounts(fixture)).containsExactly(40L, 30L);
  }

  @Test
  void declinesAQueuedRefundWhoseAmountTheLostHistorySpent() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation sale = queueRefundBeforeGap(fixture, 30, 90);
    assertThat(sale.getAmount()).isLessThan(30 + 90);
    assertThat(findRefundAmounts(fixture)).containsExactly(90L);

    var command = ResolveException.newBuilder().setPaymentReference(sale.getReference());
    assertThat(resolveException(fixture, findOpenExceptions(fixture).getFirst(), command))
        .isEmpty();
    fixture.closeBatch();
    fixture.readOutcomes();

    assertThat(findRefundAmounts(fixture)).containsExactly(90L);
    assertThat(fixture.cluster.getPaymentChecker().getFinalOperations())
        .filteredOn(operation -> operation.getAmount() == 30)
        .extracting(Operation::getOutcome)
        .containsOnly(Outcome.DECLINED);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
  }

  @Test
  void sendsAQueuedRefundOfALostRefundsAmountOnlyOnTheOperatorsStatement() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    queueRefundBeforeGap(fixture, 30, 30);
    var lostRefund = findOpenExceptions(fixture).getFirst();

    SettlementScenarios.closeException(fixture, lostRefund);
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(findOpenExceptions(fixture)).containsExactly(lostRefund);
    assertThat(findRefundAmounts(fixture)).containsExactly(30L);

    assertThat(resolveException(fixture, lostRefund, ResolveException.Action.MARK_APPROVED))
        .isEmpty();
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(findRefundAmounts(fixture)).containsExactly(30L, 30L);
  }

  @Test
  void holdsAQueuedRefundWhileTheSegmentOfItsPaymentIsDamaged() {
    SettlementFixture fixture =
        new SettlementFixture(
            1,
            Duration.ofHours(12),
            time -> List.of(AcquirerContract.B.createProfile(time, AcquirerContract.B.recovery)),
            SimulatedCluster::useSmallSegments);
    int shard = References.getShard(queueRefundBeforeGap(fixture, 30, 30).getReference());
    fixture.startPayments(400);
    fixture.runFor(Duration.ofSeconds(30));
    ShardConfiguration configuration = fixture.cluster.getView().getShards(shard);
    MemoryDisk disk =
        fixture.cluster.getMachines(ReplicaMachine.class).stream()
            .filter(store -> store.getNode().name().equals(configuration.getLeader().getNode()))
            .findFirst()
            .orElseThrow()
            .getShardDisk(shard);
    Map<String, ByteString> files = disk.getCheckpoint().getSegmentsMap();
    assertThat(files).hasSizeGreaterThan(1);
    String firstName = Collections.min(files.keySet());
    long lastSegmentStart = Long.parseLong(Collections.max(files.keySet()).split("-", -1)[0]);

    disk.putSegment(firstName, SimulatedColdStorage.damageFile(files.get(firstName)));
    fixture.cluster.dropMessages(
        message -> message instanceof ShardMessage sent && sent.hasHistory());
    // This read replaces the block that the storage has cached.
    new SimulatedOperator(fixture.cluster, new FaultHistory())
        .readOperation(References.createReference(shard, lastSegmentStart));
    fixture.runFor(Duration.ofSeconds(5));
    fixture.cluster.dropMessages(_ -> false);
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(disk.getCheckpoint().getSegmentsMap()).containsAllEntriesOf(files);
    assertThat(fixture.cluster.getView().getShards(shard).getTerm())
        .isEqualTo(configuration.getTerm());
    assertThat(findRefundAmounts(fixture)).containsExactly(30L);
  }

  @Test
  void sendsNoRefundThatWasPendingAtAGapUntilTheOperatorDecides() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    Runnable acceptRefunds = rejectCalls(fixture, AcquirerCall.KindCase.REFUND);
    fixture.submitOperation(createRefundRequest(sale, 30));
    fixture.submitOperation(createRefundRequest(sale, 40));
    fixture.runFor(Duration.ofSeconds(1));
    setHold(fixture);
    acceptRefunds.run();
    releaseHold(fixture);
    findOpenExceptions(fixture).forEach(item -> SettlementScenarios.closeException(fixture, item));
    fixture.runFor(Duration.ofMinutes(2));
    assertThat(findRefundAmounts(fixture)).isEmpty();

    for (var exception : findOpenExceptions(fixture)) {
      boolean hasFailed = exception.getTransaction().getAmount() == 30;
      var action =
          hasFailed ? ResolveException.Action.MARK_FAILED : ResolveException.Action.RESUBMIT;
      assertThat(resolveException(fixture, exception, action)).isEmpty();
    }
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(findRefundAmounts(fixture)).containsExactly(40L);
    assertThat(fixture.readOutcomes()).contains(Outcome.DECLINED);
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  /** Returns the sale of both refunds, 30 s after the hold's release. */
  private static Operation queueRefundBeforeGap(
      SettlementFixture fixture, long queuedAmount, long lostAmount) {
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    long lostReference = References.createReference(References.getShard(sale.getReference()), 100);
    sendUnrecordedCall(
        fixture,
        AcquirerCall.newBuilder()
            .setRefund(
                RefundCall.newBuilder()
                    .setChargeTransactionId(sale.getDecision().getTransactionId())
                    .setOperation(createOperation(fixture, lostReference, lostAmount))));
    fixture.runFor(Duration.ofSeconds(5));
    Runnable acceptRefunds = rejectCalls(fixture, AcquirerCall.KindCase.REFUND);
    fixture.submitOperation(createRefundRequest(sale, queuedAmount));
    fixture.runFor(Duration.ofSeconds(1));
    setHold(fixture);
    acceptRefunds.run();
    LostHistoryTest.resumeSuspendedRefunds(fixture);
    assertThat(searchGap(fixture)).hasSize(1);

    releaseHold(fixture);
    fixture.runFor(Duration.ofSeconds(30));
    return sale;
  }

  private static List<Long> findRefundAmounts(SettlementFixture fixture) {
    return fixture.acquirer.getTransactions().stream()
        .filter(transaction -> transaction.getOriginalId() != 0)
        .map(ModelTransaction::getAmount)
        .toList();
  }
}
