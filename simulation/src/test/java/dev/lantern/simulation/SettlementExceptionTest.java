package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REFUND;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CaptureCall;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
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
  void voidsUnknownReferencesOnlyAfterTheRecoveryHold() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    fixture.startPayments(10);
    // A reference that shard 1 has yet to assign, and one that names no shard.
    sendUnrecordedSales(
        fixture, References.createReference(1, 15), References.createReference(99, 1));
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(5));
    fixture.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_SET_HOLD, "", () -> {});

    fixture.runFor(Duration.ofMinutes(3));
    assertThat(fixture.getSentCalls(REVERSE)).isEmpty();
    assertThat(fixture.getSentCalls(CLOSE_BATCH)).isEmpty();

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
        .containsExactly(ExceptionKind.UNEXPECTED_IN_REPORT);
  }

  /** Creates an approved sale under each of {@code references}, without an intent. */
  private static void sendUnrecordedSales(SettlementFixture fixture, long... references) {
    for (long reference : references) {
      AcquirerOperation.Builder sale =
          AcquirerOperation.newBuilder()
              .setReference(reference)
              .setCreatedAtMs(fixture.getNowMs())
              .setAmount(500)
              .setCurrency("usd");
      do {
        sendUnrecordedCall(
            fixture,
            AcquirerCall.newBuilder().setAuthorize(AuthorizeCall.newBuilder().setOperation(sale)));
      } while (!fixture.acquirer.getTransactions().getLast().isLive());
    }
  }

  private static void sendUnrecordedCall(SettlementFixture fixture, AcquirerCall.Builder call) {
    Topology.Node outsider = new Topology.Node("outsider", Role.GATEWAY, Location.THIRD, 1);
    fixture
        .cluster
        .getAcquirerLinks()
        .createPort(outsider, fixture.world.startProcess(outsider.name()), _ -> {})
        .send(call.setAcquirer(ACQUIRER_NAME).build(), () -> true, _ -> {});
    fixture.runFor(Duration.ofMillis(10));
  }
}
