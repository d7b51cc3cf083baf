package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REFUND;
import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.auditLedger;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An operator's commands about refused voids must not move money that the acquirer does not. */
class OperatorRemedyTest {
  @Test
  void countsNoRefundAsPaidThatATerminalCaptureBatchDidNotList() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    SettlementException refusal = createRefusedRefundVoid(fixture);

    assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).contains("mark-failed");
    assertThat(resolveException(fixture, refusal, Action.MARK_FAILED)).isEmpty();
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(10));
    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(findApprovals(fixture, OperationKind.REFUND)).hasSize(1);
  }

  @Test
  void countsARefundAsPaidOnlyWhenItsHostCanNoLongerVoidIt() {
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(17));
    SettlementException refusal = createRefusedRefundVoid(fixture);

    assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).contains("batch=1");
    runPastCutoff(fixture);
    assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).isEmpty();
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(findRefundedIds(fixture)).hasSize(1);
    assertThat(findApprovals(fixture, OperationKind.REFUND)).hasSize(1);
    assertThat(findOpenExceptions(fixture))
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.VOIDS_OVERDUE);
    auditLedger(fixture);
  }

  @Test
  void refundsNoUnsettledChargeWhoseVoidIsMarkedIneffective() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    SettlementException refusal = createRefusedUnrecordedVoid(fixture);

    assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).isEmpty();
    fixture.runFor(Duration.ofSeconds(20));

    assertThat(fixture.getSentCalls(REFUND)).isEmpty();
    SettlementException sale = findException(fixture, ExceptionKind.UNRECORDED_TRANSACTION);
    assertThat(resolveException(fixture, sale, Action.ADOPT)).isEmpty();
    fixture.closeBatch();
    assertThat(fixture.acquirer.getTransaction(sale.getKey().getSubject()).isSettled()).isTrue();
  }

  @Test
  void refundsAChargeThatSettlesAfterItsVoidWasMarkedEffective() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    SettlementException refusal = createRefusedUnrecordedVoid(fixture);

    assertThat(resolveException(fixture, refusal, Action.MARK_FAILED)).isEmpty();
    fixture.closeBatch();
    fixture.runFor(Duration.ofSeconds(20));

    assertThat(findRefundedIds(fixture)).containsExactly(refusal.getKey().getSubject());
  }

  @Test
  void failsARefundWithoutResultsOnlyWhileNoAttemptCanBePaid() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    // Each refund is lost in the network, and the acquirer answers every other call.
    fixture.setCallListener(call -> {
      if (call.hasRefund()) {
        fixture.world.schedule(1, fixture.cluster.getAcquirerLinks().addCut(_ -> true, false));
      }
    });
    submitFollowUps(fixture, OperationKind.REFUND, List.of(sale));
    fixture.waitUntil(
        "the refund has an exception",
        () -> !findOpenExceptions(fixture).isEmpty(),
        Duration.ofMinutes(10));
    SettlementException refund = findException(fixture, ExceptionKind.REFUND_UNRESOLVED);

    assertThat(resolveException(fixture, refund, Action.MARK_FAILED)).contains("may still be paid");
    fixture.waitUntil(
        "the refund fails",
        () -> resolveException(fixture, refund, Action.MARK_FAILED).isEmpty(),
        Duration.ofMinutes(5));

    assertThat(fixture.readOutcomes()).containsOnlyOnce(Outcome.VOIDED);
    fixture.setCallListener(_ -> {});
    submitFollowUps(fixture, OperationKind.REFUND, List.of(sale));
    fixture.runFor(Duration.ofMinutes(2));
    fixture.closeBatch();
    assertThat(findRefundedIds(fixture)).hasSize(1);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    auditLedger(fixture);
  }

  /** A gateway of the previous cluster format records the exception before it refunds. */
  @Test
  void refundsAStrayChargeThatAGatewayRecordedBeforeItsUpgrade() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(5);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    ModelTransaction sale = SettlementScenarios.findUnsettled(fixture).getFirst();
    var exception =
        SettlementException.newBuilder()
            .setKey(Transactions.createKey(ACQUIRER_NAME, ExceptionKind.STRAY_CHARGE, sale.getId()))
            .setBatchId(1)
            .setTransaction(
                AcquirerTransaction.newBuilder()
                    .setKind(TransactionKind.TRANSACTION_KIND_SALE)
                    .setReference(sale.getReference()));
    fixture.callShard(
        References.getShard(sale.getReference()),
        SettlementCommand.newBuilder().setRecordException(exception).build(),
        Empty.getDefaultInstance());

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(findRefundedIds(fixture))
        .contains(sale.getId())
        .hasSize((int) countSettledStrays(fixture));
  }

  private static SettlementException createRefusedRefundVoid(SettlementFixture fixture) {
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.REFUND, List.of(sale));
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    fixture.runFor(Duration.ofMinutes(10));
    return findException(fixture, ExceptionKind.VOID_REFUSED);
  }

  private static SettlementException createRefusedUnrecordedVoid(SettlementFixture fixture) {
    long saleId = sendUnrecordedSale(fixture, References.createReference(1, 50));
    fixture.acquirer.getIrreversibleIds().add(saleId);
    SettlementException sale = LostHistoryTest.searchGap(fixture).getFirst();
    assertThat(resolveException(fixture, sale, Action.VOID)).isEmpty();
    LostHistoryTest.releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(1));
    return findException(fixture, ExceptionKind.VOID_REFUSED);
  }

  private static SettlementException findException(SettlementFixture fixture, ExceptionKind kind) {
    return findOpenExceptions(fixture).stream()
        .filter(exception -> exception.getKey().getKind() == kind)
        .findFirst()
        .orElseThrow();
  }
}
