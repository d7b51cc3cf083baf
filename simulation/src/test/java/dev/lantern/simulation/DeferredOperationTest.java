package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CAPTURE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REFUND;
import static dev.lantern.simulation.AcquirerContract.DRAIN_MARGIN_MS;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Captures and refunds that their acquirer cannot take when the merchant submits them. */
class DeferredOperationTest {
  @ParameterizedTest
  @CsvSource({"A,false", "A,true", "B,true", "C,true", "D,true", "E,false", "E,true", "F,true"})
  void paysEachRefundOnceAfterItsSiteLostTheAcquirer(
      AcquirerContract contract, boolean deliversOnHeal) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    List<Operation> sales = createSales(fixture);
    Runnable healLinks =
        fixture
            .cluster
            .getAcquirerLinks()
            .addCut(node -> node.location() == Location.A, deliversOnHeal);
    submitFollowUps(fixture, OperationKind.REFUND, sales);
    fixture.runFor(Duration.ofSeconds(100));
    healLinks.run();
    fixture.runFor(Duration.ofSeconds(30));

    fixture.closeBatch();

    fixture.checkSettlement();
    assertPaidOnce(fixture, sales);
  }

  @ParameterizedTest
  @EnumSource(names = {"A", "E"})
  void sendsWhatItAcceptedDuringAnOutageAndARestartOfAllStores(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 2);
    List<Operation> authorizations = fixture.createAuthorizations(30);
    List<Operation> sales = createSales(fixture);
    fixture.acquirer.setMode(Mode.DOWN);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    submitFollowUps(fixture, OperationKind.REFUND, sales);
    fixture.runFor(Duration.ofMinutes(11));
    fixture.cluster.restartStores(List.of(fixture.acquirer.getProfile()));
    fixture.runFor(Duration.ofSeconds(20));
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(45));

    fixture.closeBatch();

    fixture.checkSettlement();
    assertPaidOnce(fixture, sales);
    assertThat(fixture.getSentCalls(REFUND)).hasSameSizeAs(sales);
    assertThat(findApprovals(fixture, OperationKind.CAPTURE)).hasSameSizeAs(authorizations);
    assertThat(fixture.readExceptions()).isEmpty();
  }

  @Test
  void holdsWhatItAcceptedDuringADrainUntilTheCutoffAlsoAcrossATakeover() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1, Duration.ofMinutes(6));
    List<Operation> authorizations = fixture.createAuthorizations(30);
    List<Operation> sales = createSales(fixture);
    fixture.runUntilMs(fixture.cutoffMs - DRAIN_MARGIN_MS + 5_000);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    submitFollowUps(fixture, OperationKind.REFUND, sales);
    fixture.runFor(Duration.ofSeconds(1));
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runUntilMs(fixture.cutoffMs);
    assertThat(fixture.getSentCalls(CAPTURE)).isEmpty();
    assertThat(fixture.getSentCalls(REFUND)).isEmpty();
    fixture.acquirer.runCutoff();

    fixture.runFor(Duration.ofSeconds(30));

    assertThat(fixture.getSentCalls(CAPTURE)).hasSameSizeAs(authorizations);
    assertThat(fixture.getSentCalls(REFUND)).hasSameSizeAs(sales);
    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(fixture.readExceptions()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"D,false", "E,false", "E,true"})
  void adoptsARefundThatSettledBeforeItsVoid(AcquirerContract contract, boolean hidesResults) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, Duration.ofMinutes(6));
    if (hidesResults) {
      fixture.acquirer.hideReversalResults();
    }
    List<Operation> sales = createSales(fixture);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.REFUND, sales);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.DOWN);
    runPastCutoff(fixture);
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.runFor(Duration.ofMinutes(2));

    fixture.readOutcomes();
    assertPaidOnce(fixture, sales);
    assertThat(fixture.getSentCalls(REFUND))
        .map(sent -> sent.call().getRefund().getOperation().getReference())
        .containsExactlyInAnyOrderElementsOf(
            findApprovals(fixture, OperationKind.REFUND).stream()
                .map(Attempts::getLastSentReference)
                .toList());
  }

  @ParameterizedTest
  @CsvSource({"D,false", "D,true", "E,true"})
  void sendsARefundAgainOnlyIfAnInquiryConfirmsItsAcknowledgedVoid(
      AcquirerContract contract, boolean isSettled) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    fixture.acquirer.hideReversalResults();
    fixture.acquirer.hideReversalResultsById();
    List<Operation> sales = createSales(fixture);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.REFUND, sales);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    fixture.runFor(Duration.ofMinutes(10));
    if (isSettled) {
      fixture.acquirer.runCutoff();
    }

    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofMinutes(3));

    assertThat(fixture.getSentCalls(REFUND).size()).isEqualTo(sales.size() * (isSettled ? 1 : 2));
    fixture.closeBatch();
    fixture.readOutcomes();
    assertPaidOnce(fixture, sales);
  }

  @Test
  void sendsNoRefundAgainWhileItsVoidIsRefused() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    List<Operation> sales = createSales(fixture);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.REFUND, sales);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    fixture.runFor(Duration.ofMinutes(11));
    assertThat(fixture.getSentCalls(REFUND)).hasSameSizeAs(sales);

    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(40));

    fixture.closeBatch();
    fixture.checkSettlement();
    assertPaidOnce(fixture, sales);
  }

  @Test
  void namesTheMerchantsRefundWhenTheVoidOfARepeatedAttemptIsRefused() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    List<Operation> sales = createSales(fixture).subList(0, 1);
    fixture.acquirer.setMode(Mode.DOWN);
    submitFollowUps(fixture, OperationKind.REFUND, sales);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.waitUntil(
        "an attempt is sent", () -> !fixture.getSentCalls(REFUND).isEmpty(), Duration.ofMinutes(1));
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    fixture.runFor(Duration.ofMinutes(11));
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(40));

    fixture.readOutcomes();

    long refundReference = findApprovals(fixture, OperationKind.REFUND).getFirst().getReference();
    assertThat(fixture.readExceptions())
        .singleElement()
        .satisfies(exception -> {
          assertThat(exception.getTransaction().getReference()).isNotEqualTo(refundReference);
          assertThat(exception.getRefundReference()).isEqualTo(refundReference);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {99, 100})
  void paysOneRefundThatAMerchantRequestedUnderManyKeysDuringAnOutage(int extraKeyCount) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    List<Operation> sales = createSales(fixture).subList(0, 1);
    fixture.acquirer.setMode(Mode.DOWN);
    for (int index = 0; index <= extraKeyCount; index++) {
      submitFollowUps(fixture, OperationKind.REFUND, sales);
      fixture.runFor(Duration.ofMillis(100));
    }
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofSeconds(45));

    fixture.closeBatch();

    assertThat(findRefundedIds(fixture))
        .containsExactly(sales.getFirst().getDecision().getTransactionId());
    assertThat(findUnsettled(fixture)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void declinesACaptureThatIsAlwaysRejectedAndSettlesTheOtherPayments(boolean isRejected) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1, Duration.ofMinutes(6));
    List<Operation> authorizations = fixture.createAuthorizations(3);
    long rejectedId = authorizations.getFirst().getDecision().getTransactionId();
    if (isRejected) {
      fixture.acquirer.getUncapturableIds().add(rejectedId);
    }
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    fixture.startPayments(40);

    fixture.runUntilMs(fixture.cutoffMs);

    assertThat(fixture.getSentCalls(CLOSE_BATCH)).hasSize(1);
    fixture.checkSettlement();
    assertThat(fixture.cluster.getPaymentChecker().getFinalOperations())
        .filteredOn(operation -> operation.getOriginalTransactionId() == rejectedId)
        .extracting(Operation::getOutcome)
        .containsExactly(isRejected ? Outcome.DECLINED : Outcome.APPROVED);
  }

  @Test
  void movesACaptureWithAnUnknownResultToTheNextBatch() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1, Duration.ofMinutes(6));
    List<Operation> authorizations = fixture.createAuthorizations(10);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    fixture.runUntilMs(fixture.cutoffMs);
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofMinutes(1));

    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(findApprovals(fixture, OperationKind.CAPTURE))
        .hasSameSizeAs(authorizations)
        .allMatch(capture -> capture.getDecision().getAttemptReference() != 0);
    assertThat(fixture.readExceptions())
        .hasSameSizeAs(authorizations)
        .allMatch(exception -> exception.getKey().getKind() == ExceptionKind.CAPTURE_UNRESOLVED)
        .allMatch(exception -> exception.getIsClosed() && exception.getRemedy() == Remedy.RESOLVED);
  }

  @Test
  void approvesACaptureInDoubtAlthoughItsRepetitionsAreDeclined() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    List<Operation> authorizations = fixture.createAuthorizations(10);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    fixture.runFor(Duration.ofSeconds(3));
    Runnable removeFault =
        fixture.acquirer.addCallFault(
            new CallFault(CallFault.Effect.DECLINE, Set.of(CAPTURE, INQUIRE), 1, false));
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofMinutes(2));
    assertThat(fixture.readExceptions()).hasSameSizeAs(authorizations);
    removeFault.run();
    fixture.runFor(Duration.ofMinutes(1));

    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(findApprovals(fixture, OperationKind.CAPTURE)).hasSameSizeAs(authorizations);
  }

  @ParameterizedTest
  @CsvSource({"A,DECLINED", "E,DECLINED", "E,REJECTED"})
  void approvesACaptureWhoseOnlyResponseIsTheRefusalOfItsCopy(
      AcquirerContract contract, Status status) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    List<Operation> authorizations = fixture.createAuthorizations(3);
    fixture.acquirer.refuseCaptureCopies(status);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);

    fixture.runFor(Duration.ofSeconds(status == Status.DECLINED ? 25 : 150));
    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(findApprovals(fixture, OperationKind.CAPTURE)).hasSameSizeAs(authorizations);
  }

  @Test
  void declinesACaptureOnceAnInquiryHasShownNoApprovalOfIt() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    List<Operation> authorizations = fixture.createAuthorizations(3);
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.DECLINE, Set.of(CAPTURE), 1, true));
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);

    fixture.runFor(Duration.ofSeconds(25));
    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(fixture.cluster.getPaymentChecker().getFinalOperations())
        .filteredOn(operation -> operation.getKind() == OperationKind.CAPTURE)
        .hasSameSizeAs(authorizations)
        .allMatch(capture -> capture.getOutcome() == Outcome.DECLINED);
    assertThat(fixture.getSentCalls(CAPTURE)).hasSameSizeAs(authorizations);
    assertThat(fixture.readExceptions()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"DOWN,DUPLICATE", "REJECT_RECOVERY,DUPLICATE", "REJECT_RECOVERY,REJECTED"})
  void declinesACaptureWhoseDeclineWasLostAndWhoseRepetitionIsRefused(Mode mode, Status status) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    List<Operation> authorizations = fixture.createAuthorizations(10);
    fixture.acquirer.declineCaptures(status);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(mode);
    fixture.runFor(Duration.ofSeconds(mode == Mode.DOWN ? 15 : 60));
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofMinutes(1));
    fixture.closeBatch();

    fixture.checkSettlement();
    assertThat(fixture.cluster.getPaymentChecker().getFinalOperations())
        .filteredOn(operation -> operation.getKind() == OperationKind.CAPTURE)
        .hasSameSizeAs(authorizations)
        .allMatch(capture -> capture.getOutcome() == Outcome.DECLINED);
  }

  private static List<Operation> createSales(SettlementFixture fixture) {
    fixture.startPayments(60);
    fixture.runFor(Duration.ofSeconds(3));
    return findApprovals(fixture, OperationKind.SALE);
  }

  private static void assertPaidOnce(SettlementFixture fixture, List<Operation> sales) {
    assertThat(findApprovals(fixture, OperationKind.REFUND)).hasSameSizeAs(sales);
    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(record -> record.getKind() == TransactionKind.TRANSACTION_KIND_REFUND)
        .filteredOn(ModelTransaction::isSettled)
        .extracting(ModelTransaction::getOriginalId)
        .containsExactlyInAnyOrderElementsOf(
            sales.stream().map(sale -> sale.getDecision().getTransactionId()).toList());
  }
}
