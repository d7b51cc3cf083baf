package dev.lantern.simulation;

import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.RecoveryScenarios.createRefundRequest;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.auditLedger;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.Empty;
import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** A charge is paid out or refunded only for the amount that its acquirer has collected (S9). */
class UncollectedChargeTest {
  private static final SubmissionResult UNCOLLECTED =
      new SubmissionResult.Rejected(Rejection.CHARGE_UNCOLLECTED);

  @Test
  void movesAQueuedCaptureOutOfEachBatchThatSettlesWithoutItsReport() {
    SettlementFixture fixture = createHostWithRefusedCapture();
    long uncapturedAmount = fixture.acquirer.getTransaction(1).getAmount();

    for (int batchId = 1; batchId <= 2; batchId++) {
      closeWithoutReport(fixture);
      assertThat(readBalance(fixture).getAvailable()).isEqualTo(sumSettledAmounts(fixture));
      assertThat(readBalance(fixture).getPending()).isEqualTo(uncapturedAmount);
    }

    fixture.acquirer.getUncapturableIds().clear();
    fixture.runFor(Duration.ofMinutes(16));
    fixture.closeBatch();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
    fixture.checkSettlement();
  }

  @Test
  void withholdsAFailedCaptureIfItsBatchSettlesWithoutItsReport() {
    SettlementFixture fixture = createHostWithRefusedCapture();
    decideException(fixture, ExceptionKind.CAPTURE_REFUSED, Action.MARK_FAILED);

    closeWithoutReport(fixture);

    assertThat(readBalance(fixture).getAvailable()).isEqualTo(sumSettledAmounts(fixture));
    assertThat(getOpenException(fixture, ExceptionKind.MISSING_FROM_REPORT).getWithholdsFunds())
        .isTrue();
    auditLedger(fixture);
  }

  @Test
  void withholdsABatchThatClosedWithLowerTotalsAndHasNoReport() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    createSales(fixture);
    fixture.acquirer.getRefusals().ignoreLine(1);

    closeWithoutReport(fixture);

    assertThat(readBalance(fixture).getAvailable()).isZero();
    auditLedger(fixture);
  }

  @Test
  void withholdsAHostBatchThatLacksAConfirmedCaptureAndHasNoReport() {
    SettlementFixture fixture = createHost();
    createSales(fixture);
    fixture.acquirer.getOmittedIds().add(1L);

    closeWithoutReport(fixture);

    assertThat(readBalance(fixture).getAvailable()).isZero();
    auditLedger(fixture);
  }

  @Test
  @ExpectedToFail(
      value = "A failed capture explains a difference only in its first batch",
      withExceptions = MultipleFailuresError.class)
  void releasesTheOtherChargesIfAMovedCaptureFailsInABatchWithoutItsReport() {
    SettlementFixture fixture = createHostWithRefusedCapture();
    fixture.closeBatch();
    createSales(fixture);
    decideException(fixture, ExceptionKind.CAPTURE_REFUSED, Action.MARK_FAILED);

    closeWithoutReport(fixture);

    assertAll(() ->
        assertThat(readBalance(fixture).getAvailable()).isEqualTo(sumSettledAmounts(fixture)));
  }

  @Test
  @ExpectedToFail(
      value = "The queued captures explain a difference only if none was executed",
      withExceptions = MultipleFailuresError.class)
  void releasesTheConfirmedChargesIfOnlySomeQueuedCapturesWereExecuted() {
    SettlementFixture fixture = createHostWithRefusedCapture();
    fixture.acquirer.refuseCaptureCopies(Status.REJECTED);
    rejectCalls(fixture, KindCase.INQUIRE);
    createSales(fixture);

    closeWithoutReport(fixture);

    assertThat(sumSettledAmounts(fixture)).isPositive();
    assertAll(() -> assertThat(readBalance(fixture).getAvailable()).isPositive());
  }

  @Test
  @ExpectedToFail(
      value = "Without the host's status, nothing shows that its totals differ",
      withExceptions = MultipleFailuresError.class)
  void withholdsAHostBatchThatLacksAConfirmedCaptureAndHasNoReportOrStatus() {
    SettlementFixture fixture = createHost();
    createSales(fixture);
    fixture.acquirer.getOmittedIds().add(1L);
    rejectCalls(fixture, KindCase.LIST_SETTLED);
    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(4));
    rejectCalls(fixture, KindCase.INQUIRE_BATCH);

    decideException(fixture, ExceptionKind.REPORT_MISSING, Action.MARK_APPROVED);
    fixture.runFor(Duration.ofMinutes(1));

    assertAll(() ->
        assertThat(readBalance(fixture).getAvailable())
            .isLessThanOrEqualTo(sumSettledAmounts(fixture)));
  }

  @Test
  void withholdsAShardWhoseDigestDifferedBeforeTheReportWasAbandoned() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, 1);
    createSales(fixture);
    fixture.acquirer.getOmittedIds().add(1L);
    fixture.setCallListener(call -> {
      if (call.hasListSettled() && fixture.getSentCalls(KindCase.LIST_SETTLED).size() == 2) {
        rejectCalls(fixture, KindCase.LIST_SETTLED);
      }
    });

    abandonReport(fixture);

    assertThat(readBalance(fixture).getAvailable()).isLessThanOrEqualTo(sumSettledAmounts(fixture));
    auditLedger(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sendsTheRefundOfARefusedCaptureOnlyIfTheHostAcceptsThatLater(boolean isCaptured) {
    SettlementFixture fixture = createHostWithRefusedCapture();
    Operation sale = findFirstSale(fixture);
    assertThat(submitRefund(fixture, sale, 10)).isInstanceOf(SubmissionResult.Pending.class);

    if (isCaptured) {
      fixture.acquirer.getUncapturableIds().clear();
    } else {
      decideException(fixture, ExceptionKind.CAPTURE_REFUSED, Action.MARK_FAILED);
    }
    fixture.runFor(Duration.ofMinutes(3));

    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertThat(fixture.getSentCalls(KindCase.REFUND)).hasSize(isCaptured ? 1 : 0);
    assertThat(fixture.readOutcomes())
        .filteredOn(outcome -> outcome != Outcome.APPROVED)
        .isEqualTo(isCaptured ? List.of() : List.of(Outcome.DECLINED));
    assertThat(submitRefund(fixture, sale, 10).equals(UNCOLLECTED)).isEqualTo(!isCaptured);
  }

  @Test
  void refundsASaleWithAnUnconfirmedCaptureAfterAReportHasListedIt() {
    SettlementFixture fixture = createHost();
    fixture.acquirer.refuseCaptureCopies(Status.REJECTED);
    rejectCalls(fixture, KindCase.INQUIRE);
    createSales(fixture);
    fixture.closeBatch();

    submitRefund(fixture, findFirstSale(fixture), 10);

    assertThat(fixture.getSentCalls(KindCase.REFUND)).hasSize(1);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    auditLedger(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refundsAResubmittedChargeOnlyAfterAReportHasListedIt(boolean isAccepted) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    createSales(fixture);
    fixture.acquirer.getRefusals().rejectLine(1);
    fixture.closeBatch();
    assertThat(submitRefund(fixture, findFirstSale(fixture), 10))
        .isInstanceOf(SubmissionResult.Pending.class);

    if (isAccepted) {
      fixture.acquirer.getRefusals().clear();
    }
    fixture.closeBatch();
    fixture.runFor(Duration.ofSeconds(5));

    assertThat(fixture.getSentCalls(KindCase.REFUND)).hasSize(isAccepted ? 1 : 0);
    assertThat(findOpenExceptions(fixture).isEmpty()).isEqualTo(isAccepted);
    auditLedger(fixture);
  }

  @Test
  void refundsAHostChargeThatAnOperatorResubmitsOnlyAfterAReportHasListedIt() {
    SettlementFixture fixture = createHost();
    createSales(fixture);
    fixture.acquirer.getOmittedIds().add(1L);
    fixture.closeBatch();
    decideException(fixture, ExceptionKind.MISSING_FROM_REPORT, Action.RESUBMIT);

    submitRefund(fixture, findFirstSale(fixture), 10);
    assertThat(fixture.getSentCalls(KindCase.REFUND)).isEmpty();

    fixture.acquirer.getOmittedIds().clear();
    fixture.closeBatch();
    fixture.runFor(Duration.ofSeconds(5));
    assertThat(fixture.getSentCalls(KindCase.REFUND)).hasSize(1);
    auditLedger(fixture);
  }

  @Test
  void letsAnOperatorFailARefundThatWaitsForItsCharge() {
    SettlementFixture fixture = createHostWithRefusedCapture();
    submitRefund(fixture, findFirstSale(fixture), 10);

    decideException(fixture, ExceptionKind.REFUND_UNRESOLVED, Action.MARK_FAILED);

    assertThat(fixture.readOutcomes()).containsOnlyOnce(Outcome.DECLINED);
    assertThat(fixture.getSentCalls(KindCase.REFUND)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"MARK_APPROVED", "MARK_FAILED"})
  void refundsAMissingChargeOnlyIfTheOperatorHasCollectedIt(Action action) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    createSales(fixture);
    fixture.acquirer.getOmittedIds().add(1L);
    fixture.closeBatch();
    Operation sale = findFirstSale(fixture);
    assertThat(submitRefund(fixture, sale, 10)).isInstanceOf(SubmissionResult.Pending.class);

    decideException(fixture, ExceptionKind.MISSING_FROM_REPORT, action);
    fixture.runFor(Duration.ofSeconds(5));

    boolean isCollected = action == Action.MARK_APPROVED;
    assertThat(submitRefund(fixture, sale, 10).equals(UNCOLLECTED)).isEqualTo(!isCollected);
    assertThat(fixture.getSentCalls(KindCase.REFUND)).hasSize(isCollected ? 2 : 0);
    auditLedger(fixture);
  }

  @Test
  void limitsConcurrentRefundsToTheAmountOfAShortSettlement() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation payment = createCapture(fixture);
    findUnsettled(fixture).getFirst().setAmount(500);
    fixture.closeBatch();
    decideException(fixture, ExceptionKind.AMOUNT_MISMATCH, Action.MARK_FAILED);

    assertThat(submitRefund(fixture, payment, 501)).isEqualTo(UNCOLLECTED);
    fixture.submitOperation(createRefundRequest(payment, 300));
    submitRefund(fixture, payment, 300);

    assertThat(fixture.getSentCalls(KindCase.REFUND)).hasSize(1);
    auditLedger(fixture);
  }

  @Test
  void withholdsACaptureThatALaterBatchSettlesWithALowerAmount() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);

    settleCaptureLateAndShort(fixture);

    assertThat(readBalance(fixture).getAvailable()).isZero();
    decideException(fixture, ExceptionKind.AMOUNT_MISMATCH, Action.MARK_APPROVED);
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(900);
    auditLedger(fixture);
  }

  @Test
  void withholdsAShortSettlementFromBeforeTheUpgrade() {
    SettlementFixture fixture = runBeforeUpgrade(UncollectedChargeTest::settleCaptureLateAndShort);

    assertThat(getOpenException(fixture, ExceptionKind.AMOUNT_MISMATCH).getWithholdsFunds())
        .isTrue();
    assertThat(readBalance(fixture).getAvailable()).isZero();
    auditLedger(fixture);
  }

  @Test
  void withholdsAFailedCaptureThatWasReleasedBeforeTheUpgrade() {
    SettlementFixture fixture =
        runBeforeUpgrade(oldFixture -> {
          createSales(oldFixture);
          closeWithoutReport(oldFixture);
          recordFailedCapture(oldFixture, findFirstSale(oldFixture));
        });

    assertThat(getOpenException(fixture, ExceptionKind.MISSING_FROM_REPORT).getWithholdsFunds())
        .isTrue();
    assertThat(readBalance(fixture).getPending()).isEqualTo(findFirstSale(fixture).getAmount());
    auditLedger(fixture);
  }

  /** Runs {@code scenario}, which must leave no funds pending, and then upgrades the cluster. */
  private static SettlementFixture runBeforeUpgrade(Consumer<SettlementFixture> scenario) {
    List<RollingUpgrade> upgrades = new ArrayList<>();
    SettlementFixture fixture =
        new SettlementFixture(
            1,
            Duration.ofHours(12),
            time -> List.of(AcquirerContract.D.createProfile(time, AcquirerContract.D.recovery)),
            cluster -> upgrades.add(new RollingUpgrade(cluster)));
    scenario.accept(fixture);
    assertThat(readBalance(fixture).getPending()).isZero();

    upgrades.getFirst().finishUpgrade();
    fixture.runFor(Duration.ofSeconds(60));
    return fixture;
  }

  /** Leaves the state that release 0.4.0 has after a settlement without a report. */
  private static void recordFailedCapture(SettlementFixture fixture, Operation sale) {
    SettlementException.Builder refusal =
        SettlementException.newBuilder()
            .setKey(
                Transactions.createKey(
                    ACQUIRER_NAME,
                    ExceptionKind.CAPTURE_REFUSED,
                    sale.getDecision().getTransactionId()))
            .setBatchId(1)
            .setTransaction(Transactions.toTransaction(sale))
            .setRemedy(Remedy.MARKED_FAILED)
            .setIsClosed(true);
    fixture.callShard(
        References.getShard(sale.getReference()),
        SettlementCommand.newBuilder().setRecordException(refusal).build(),
        Empty.getDefaultInstance());
  }

  private static void settleCaptureLateAndShort(SettlementFixture fixture) {
    createCapture(fixture);
    ModelTransaction capture = findUnsettled(fixture).getFirst();
    fixture.acquirer.getOmittedIds().add(capture.getId());
    fixture.closeBatch();

    fixture.acquirer.getOmittedIds().clear();
    capture.setAmount(500);
    fixture.closeBatch();
    assertThat(sumSettledAmounts(fixture)).isEqualTo(500);
  }

  /** Returns an authorization of 900 that is captured in full. */
  private static Operation createCapture(SettlementFixture fixture) {
    fixture.acquirer.approveAuthorizations();
    List<Operation> authorizations = fixture.createAuthorizations(1);
    submitFollowUps(fixture, OperationKind.CAPTURE, authorizations);
    fixture.runFor(Duration.ofSeconds(3));
    return authorizations.getFirst();
  }

  private static SubmissionResult submitRefund(
      SettlementFixture fixture, Operation payment, long amount) {
    fixture.submitOperation(createRefundRequest(payment, amount));
    fixture.runFor(Duration.ofSeconds(6));
    return fixture.results.getLast();
  }

  private static void closeWithoutReport(SettlementFixture fixture) {
    Runnable deliverReports = rejectCalls(fixture, KindCase.LIST_SETTLED);
    abandonReport(fixture);
    deliverReports.run();
  }

  private static void abandonReport(SettlementFixture fixture) {
    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(4));
    decideException(fixture, ExceptionKind.REPORT_MISSING, Action.MARK_APPROVED);
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofSeconds(30));
  }

  private static void decideException(
      SettlementFixture fixture, ExceptionKind kind, Action action) {
    assertThat(resolveException(fixture, getOpenException(fixture, kind), action)).isEmpty();
  }

  private static SettlementException getOpenException(
      SettlementFixture fixture, ExceptionKind kind) {
    List<SettlementException> exceptions =
        findOpenExceptions(fixture).stream()
            .filter(exception -> exception.getKey().getKind() == kind)
            .toList();
    assertThat(exceptions).as("open exceptions of kind=%s", kind).hasSize(1);
    return exceptions.getFirst();
  }

  private static Operation findFirstSale(SettlementFixture fixture) {
    return findApprovals(fixture, OperationKind.SALE).stream()
        .filter(sale -> sale.getDecision().getTransactionId() == 1)
        .findFirst()
        .orElseThrow();
  }

  private static void createSales(SettlementFixture fixture) {
    fixture.acquirer.approveAuthorizations();
    fixture.startPayments(5);
    fixture.runFor(Duration.ofMinutes(1));
  }

  /** The host refuses the capture of the sale with the transaction id 1. */
  private static SettlementFixture createHostWithRefusedCapture() {
    SettlementFixture fixture = createHost();
    fixture.acquirer.getUncapturableIds().add(1L);
    createSales(fixture);
    return fixture;
  }

  private static SettlementFixture createHost() {
    return new SettlementFixture(
        time ->
            AcquirerContract.E.createHostProfile(
                time, SaleKind.AUTHORIZE_THEN_CAPTURE, AcquirerContract.DRAIN_MARGIN_MS),
        1,
        Duration.ofHours(12));
  }
}
