package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.RecoveryScenarios.createDuplicatedSales;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.SettlementScenarios.auditLedger;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sales that a host gets as an authorization and a capture (S7). */
class SaleCaptureTest {
  private static final Duration NO_CUTOFF = Duration.ofHours(12);

  @ParameterizedTest
  @EnumSource
  void settlesAStrayThatTheHostRefusesToVoidOnlyAsASingleMessage(SaleKind saleKind) {
    SettlementFixture fixture = createFixture(saleKind, Duration.ofMinutes(6));
    rejectCalls(fixture, KindCase.REVERSE);
    createDuplicatedSales(fixture);

    runPastCutoff(fixture);

    long settledCount =
        fixture.acquirer.getTransactions().stream().filter(ModelTransaction::isSettled).count();
    assertThat(fixture.readOutcomes()).hasSize(100).containsOnly(Outcome.APPROVED);
    assertThat(settledCount).isEqualTo(saleKind == SaleKind.SINGLE_MESSAGE ? 200 : 100);
  }

  @Test
  void voidsEveryStrayHoldBeforeTheCutoff() {
    SettlementFixture fixture = createFixture(Duration.ofMinutes(6));
    createDuplicatedSales(fixture);

    fixture.runUntilMs(fixture.cutoffMs);

    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(ModelTransaction::isReversed)
        .hasSize(100);
    assertThat(fixture.getSentCalls(KindCase.REVERSE))
        .allMatch(sent ->
            sent.call().getReverse().getOriginalKind()
                == TransactionKind.TRANSACTION_KIND_AUTHORIZATION);
    fixture.checkSettlement();
  }

  @ParameterizedTest
  @ValueSource(ints = {300, 1_200, 2_500})
  void capturesEachApprovalOnceThroughATakeover(int killDelayMs) {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    fixture.startPayments(200);
    fixture.runFor(Duration.ofMillis(killDelayMs));
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(Duration.ofSeconds(5));

    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransactions())
        .hasSize(200)
        .allMatch(ModelTransaction::isSettled);
    assertThat(fixture.readExceptions()).isEmpty();
    assertBalanceIsSettled(fixture);
    fixture.checkSettlement();
  }

  @Test
  void answersARefundThatFollowsItsSaleAtOnceWithItsOutcome() {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    fixture.submitPayment();
    fixture.world.runUntil(() -> !fixture.results.isEmpty(), Duration.ofSeconds(5).toNanos());
    fixture.setCallListener(call ->
        assertThat(
                call.hasRefund() && fixture.acquirer.getTransaction(1).getCaptureReference() == 0)
            .as("a refund precedes the capture")
            .isFalse());

    fixture.submitOperation(
        createRefundRequest(findApprovals(fixture, OperationKind.SALE).getFirst(), 0));
    fixture.runFor(Duration.ofSeconds(6));

    assertThat(fixture.results).hasSize(2).hasOnlyElementsOfType(SubmissionResult.Completed.class);
    assertThat(findApprovals(fixture, OperationKind.REFUND)).hasSize(1);
  }

  @Test
  void defersARefundUntilItsSaleIsCaptured() {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    Runnable repair = rejectCalls(fixture, KindCase.CAPTURE);
    fixture.startPayments(1);
    fixture.runFor(Duration.ofSeconds(3));

    fixture.submitOperation(
        createRefundRequest(findApprovals(fixture, OperationKind.SALE).getFirst(), 0));
    fixture.runFor(Duration.ofSeconds(5));
    assertThat(fixture.results.getLast()).isInstanceOf(SubmissionResult.Pending.class);
    assertThat(fixture.getSentCalls(KindCase.REFUND)).isEmpty();
    repair.run();
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(fixture.readOutcomes()).containsExactly(Outcome.APPROVED, Outcome.APPROVED);
  }

  @Test
  void keepsARefusedCaptureApprovedAndPendingUntilTheHostAcceptsIt() {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    fixture.acquirer.getUncapturableIds().add(1L);
    fixture.startPayments(5);
    fixture.runFor(Duration.ofMinutes(1));

    fixture.closeBatch();
    fixture.closeBatch();

    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED);
    assertThat(listOpenKinds(fixture)).containsExactly(ExceptionKind.CAPTURE_REFUSED);
    assertThat(readBalance(fixture).getPending())
        .isEqualTo(fixture.acquirer.getTransaction(1).getAmount());
    auditLedger(fixture);

    fixture.acquirer.getUncapturableIds().clear();
    fixture.runFor(Duration.ofMinutes(16));
    fixture.closeBatch();

    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
    fixture.checkSettlement();
  }

  @Test
  void doesNotTakeTheDuplicateOfADeclinedCaptureForItsApproval() {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    fixture.acquirer.declineCaptures(Status.DUPLICATE);
    fixture.startPayments(1);
    fixture.runFor(Duration.ofMinutes(1));
    assertThat(listOpenKinds(fixture)).containsExactly(ExceptionKind.CAPTURE_REFUSED);

    assertThat(
            resolveException(fixture, findOpenExceptions(fixture).getFirst(), Action.MARK_FAILED))
        .isEmpty();
    fixture.closeBatch();

    assertThat(listOpenKinds(fixture)).containsExactly(ExceptionKind.MISSING_FROM_REPORT);
    assertThat(readBalance(fixture).getAvailable()).isZero();
    assertThat(fixture.readOutcomes()).containsExactly(Outcome.APPROVED);
  }

  @Test
  void keepsFundsPendingIfTheDeclineOfACaptureIsLostInATakeover() {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    fixture.acquirer.declineCaptures(Status.DUPLICATE);
    fixture.startPayments(1);
    fixture.waitUntil(
        "the capture is sent",
        () -> !fixture.getSentCalls(KindCase.CAPTURE).isEmpty(),
        Duration.ofSeconds(10));
    fixture.applyToSite(Location.A, Machine::kill);
    fixture.runFor(Duration.ofMinutes(1));

    fixture.closeBatch();

    assertThat(listOpenKinds(fixture)).containsExactly(ExceptionKind.CAPTURE_REFUSED);
    assertThat(readBalance(fixture).getAvailable()).isZero();
  }

  @Test
  void confirmsAnExecutedCaptureWhoseCopyWasDeclined() {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    fixture.acquirer.refuseCaptureCopies(Status.DECLINED);
    fixture.startPayments(5);
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(fixture.readProgress().getSum(BatchStatus::getQueuedCaptureCount)).isZero();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void movesTheCapturesThatMissTheCutoffToTheNextBatch() {
    SettlementFixture fixture = createFixture(Duration.ofMinutes(6));
    fixture.startPayments(20);
    fixture.setCallListener(call -> {
      if (call.hasCapture()) {
        fixture.acquirer.setMode(Mode.DOWN);
      }
    });
    runPastCutoff(fixture);
    fixture.setCallListener(_ -> {});
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.waitUntil(
        "the batch settles", () -> fixture.readProgress().getBatchId() == 2, Duration.ofMinutes(3));
    assertThat(readBalance(fixture).getPending()).isPositive();
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(sumSettledAmounts(fixture));

    fixture.closeBatch();

    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
    fixture.checkSettlement();
  }

  @Test
  void capturesALostHoldThatIsAdoptedAsASale() {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    fixture.startPayments(1);
    new LostHistory(fixture).sendAuthorization();
    SettlementException hold = LostHistoryTest.searchGap(fixture).getFirst();
    LostHistoryTest.releaseHold(fixture);

    assertThat(
            resolveException(
                fixture,
                hold,
                ResolveException.newBuilder()
                    .setAction(Action.ADOPT)
                    .setMerchant(1)
                    .setIsSale(true)))
        .isEmpty();
    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransactions()).hasSize(2).allMatch(ModelTransaction::isSettled);
    assertBalanceIsSettled(fixture);
  }

  @Test
  void refusesThePossibleRetryOfALostSale() {
    SettlementFixture fixture = createFixture(NO_CUTOFF);
    fixture.startPayments(1);
    LostHistory history = new LostHistory(fixture);
    history.sendCapture(history.sendAuthorization(), 900);
    LostHistoryTest.searchGap(fixture);
    LostHistoryTest.releaseHold(fixture);

    for (int index = 0; index < 10; index++) {
      fixture.submitOperation(Operation.newBuilder().setAmount(900).setCurrency("usd"));
    }
    fixture.runFor(Duration.ofSeconds(8));

    assertThat(fixture.results)
        .contains(new SubmissionResult.Unavailable(SubmissionResult.Reason.PAYMENT_BUSY));
  }

  private static List<ExceptionKind> listOpenKinds(SettlementFixture fixture) {
    return findOpenExceptions(fixture).stream()
        .map(exception -> exception.getKey().getKind())
        .toList();
  }

  private static SettlementFixture createFixture(Duration timeToCutoff) {
    return createFixture(SaleKind.AUTHORIZE_THEN_CAPTURE, timeToCutoff);
  }

  private static SettlementFixture createFixture(SaleKind saleKind, Duration timeToCutoff) {
    SettlementFixture fixture =
        new SettlementFixture(
            cutoffTime ->
                AcquirerContract.E.createHostProfile(
                    cutoffTime, saleKind, AcquirerContract.DRAIN_MARGIN_MS),
            1,
            timeToCutoff);
    fixture.acquirer.approveAuthorizations();
    return fixture;
  }
}
