package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REFUND;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.SettlementScenarios.auditLedger;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedSale;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.CaptureCall;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Closes in which the acquirer's records differ from the ledger. */
class SettlementExceptionTest {
  private static final Duration CLOSE_TIMEOUT = Duration.ofMinutes(5);

  @Test
  void refundsEachStrayOnceWhenTheHostSettlesBeforeItsVoid() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(40);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    fixture.runUntilMs(fixture.cutoffMs);
    fixture.acquirer.runCutoff();
    List<Long> strayIds =
        fixture.acquirer.getTransactions().stream()
            .filter(ModelTransaction::isSettled)
            .map(ModelTransaction::getId)
            .toList();
    // The site is lost with the refunds in flight.
    fixture.waitUntil(
        "refunds start", () -> !fixture.getSentCalls(REFUND).isEmpty(), CLOSE_TIMEOUT);
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.VOIDED);
    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(t -> t.getKind() == TransactionKind.TRANSACTION_KIND_REFUND && t.isLive())
        .extracting(ModelTransaction::getOriginalId)
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(strayIds);
    List<SettlementException> exceptions = fixture.readExceptions();
    assertThat(exceptions)
        .filteredOn(exception -> exception.getKey().getKind() == ExceptionKind.STRAY_CHARGE)
        .hasSameSizeAs(strayIds)
        .allMatch(stray -> stray.getRemedy() == Remedy.REFUNDED && !stray.getIsClosed());
    assertThat(exceptions).anyMatch(e -> e.getKey().getKind() == ExceptionKind.VOIDS_OVERDUE);
  }

  @Test
  void voidsUnknownReferencesOnlyOnAnOperatorsCommand() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    fixture.startPayments(10);
    // A reference that shard 1 has yet to assign, and one that names no shard.
    sendUnrecordedSale(fixture, References.createReference(1, 15));
    sendUnrecordedSale(fixture, References.createReference(99, 1));
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(5));
    fixture.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_SET_HOLD, "", () -> {});

    fixture.runFor(Duration.ofMinutes(3));
    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
    assertThat(fixture.getSentCalls(CLOSE_BATCH)).isEmpty();

    for (SettlementException unrecorded : fixture.readExceptions()) {
      assertThat(resolveException(fixture, unrecorded, Action.VOID)).isEmpty();
    }
    fixture.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_RELEASE_HOLD, "", () -> {});
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, CLOSE_TIMEOUT);
    fixture.startPayments(60);
    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(fixture.getSentCalls(REVERSE)).hasSize(2);
    assertThat(fixture.getSentCalls(AUTHORIZE))
        .extracting(sent -> sent.call().getAuthorize().getOperation().getReference())
        .doesNotContain(References.createReference(1, 15));
  }

  @Test
  void raisesAnExceptionForAnApprovalThatTheHostLost() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    long lostId =
        fixture.acquirer.getTransactions().stream()
            .filter(ModelTransaction::isLive)
            .findFirst()
            .orElseThrow()
            .getId();
    ReverseCall.Builder reversal = ReverseCall.newBuilder().setTransactionId(lostId);
    reversal.getOperationBuilder().setAmount(100);
    sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setReverse(reversal));

    fixture.closeBatch();

    assertThat(fixture.readExceptions())
        .singleElement()
        .satisfies(exception -> {
          assertThat(exception.getKey().getKind()).isEqualTo(ExceptionKind.MISSING_FROM_REPORT);
          assertThat(exception.getTransaction().getTransactionId()).isEqualTo(lostId);
        });
  }

  @Test
  void settlesAResubmittedSaleOnceWithTheNextBatch() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    ModelTransaction omitted = findUnsettled(fixture).getFirst();
    fixture.acquirer.getOmittedIds().add(omitted.getId());
    fixture.closeBatch();
    fixture.acquirer.getOmittedIds().clear();
    SettlementException missing = fixture.readExceptions().getFirst();
    assertThat(isSettled(fixture, omitted)).isFalse();

    assertThat(resolveException(fixture, missing, Action.ADOPT))
        .contains("allows actions=[resubmit, mark_approved, mark_failed]");
    assertThat(resolveException(fixture, missing, Action.RESUBMIT)).isEmpty();
    assertThat(resolveException(fixture, missing, Action.RESUBMIT)).isEmpty();

    assertThat(isSettled(fixture, omitted)).isFalse();
    assertThat(readBalance(fixture).getPending()).isEqualTo(omitted.getAmount());
    auditLedger(fixture);
    fixture.startPayments(20);
    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertThat(isSettled(fixture, omitted)).isTrue();
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(sumSettledAmounts(fixture));
    auditLedger(fixture);
  }

  @Test
  void refundsNoApprovalOfTheLedgerThatSettlesUnexpectedly() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    long authorizationId =
        fixture.createAuthorizations(5).getFirst().getDecision().getTransactionId();
    CaptureCall.Builder capture =
        CaptureCall.newBuilder()
            .setAuthorizationTransactionId(authorizationId)
            .setOperation(AcquirerOperation.newBuilder().setReference(1).setAmount(900));
    sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setCapture(capture));

    fixture.closeBatch();

    assertThat(fixture.getSentCalls(REFUND)).isEmpty();
    assertThat(fixture.readExceptions())
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.UNRECORDED_TRANSACTION);
  }

  private static boolean isSettled(SettlementFixture fixture, ModelTransaction sale) {
    return fixture
        .callShard(
            References.getShard(sale.getReference()),
            FindOperation.newBuilder().setReference(sale.getReference()).build(),
            FindOperationResponse.getDefaultInstance())
        .getView()
        .getIsSettled();
  }
}
