package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.SettlementScenarios.auditLedger;
import static dev.lantern.simulation.SettlementScenarios.closeUnrecordedBatch;
import static dev.lantern.simulation.SettlementScenarios.createOperation;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static dev.lantern.simulation.SettlementScenarios.sumSettledAmounts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.CaptureCall;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.check.AdoptedDuplicates;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.simulation.check.SettlementChecker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The ledger has an open intent that a lost history decided and then acted on. */
class LostDecisionTest {
  @ParameterizedTest
  @EnumSource(names = {"A", "B", "E"})
  void adoptsTheDuplicateThatTheLostHistoryCaptured(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    Runnable acceptInquiries = rejectInquiries(fixture);
    ModelTransaction original = sendPayment(fixture, OperationKind.AUTHORIZATION);
    ModelTransaction duplicate = sendDuplicate(fixture, original);
    sendCapture(fixture, duplicate);

    resolveAfterGap(fixture, acceptInquiries);
    fixture.closeBatch();

    assertThat(duplicate.isLive()).isTrue();
    assertThat(original.isLive()).isFalse();
    fixture.readOutcomes();
    assertThat(getFirstAnswer(fixture).getDecision().getTransactionId())
        .isEqualTo(duplicate.getId());
  }

  @ParameterizedTest
  @EnumSource(names = {"A", "B"})
  void adoptsTheDuplicateThatTheLostHistorySettled(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    Runnable acceptInquiries = rejectInquiries(fixture);
    ModelTransaction original = sendPayment(fixture, OperationKind.SALE);
    ModelTransaction duplicate = sendDuplicate(fixture, original);
    fixture.acquirer.getOmittedIds().add(original.getId());
    closeUnrecordedBatch(fixture, 1, true);
    fixture.acquirer.getOmittedIds().clear();

    resolveAfterGap(fixture, acceptInquiries);
    fixture.closeBatch();
    fixture.closeBatch();

    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(ModelTransaction::isSettled)
        .containsExactly(duplicate);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    fixture.checkSettlement();
  }

  @Test
  void reportsALostCaptureThatTheSearchFindsWhileItsAuthorizationIsInDoubt() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptInquiries = rejectInquiries(fixture);
    ModelTransaction authorization = sendPayment(fixture, OperationKind.AUTHORIZATION);
    sendCapture(fixture, authorization);
    LostHistoryTest.setHold(fixture);
    searchGap(fixture);

    List<SettlementException> exceptions = findOpenExceptions(fixture);
    assertThat(exceptions).hasSize(1);
    assertThat(resolveException(fixture, exceptions.getFirst(), Action.ADOPT))
        .contains("does not allow a capture");

    acceptInquiries.run();
    fixture.waitUntilResolved(Duration.ofMinutes(1));
    assertThat(resolveException(fixture, exceptions.getFirst(), Action.ADOPT)).isEmpty();
    releaseHold(fixture);
    fixture.closeBatch();
    assertThat(authorization.isSettled()).isTrue();
  }

  /** The acquirer shows the duplicate only after the inquiry that decided the payment. */
  @ParameterizedTest
  @EnumSource(names = {"B", "E"})
  void leavesACapturedDuplicateThatItDidNotAdoptToAnOperator(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    Runnable acceptInquiries = rejectInquiries(fixture);
    ModelTransaction original = sendPayment(fixture, OperationKind.AUTHORIZATION);
    resolveAfterGap(fixture, acceptInquiries);
    ModelTransaction duplicate = sendDuplicate(fixture, original);
    sendCapture(fixture, duplicate);
    fixture.runFor(Duration.ofSeconds(15));

    fixture.closeBatch();

    assertThat(duplicate.isLive()).isTrue();
    assertThat(findRefundedIds(fixture)).isEmpty();
    List<SettlementException> exceptions = findOpenExceptions(fixture);
    assertThat(exceptions).hasSize(1);
    assertThat(exceptions.getFirst().getKey().getSubject()).isEqualTo(duplicate.getId());

    assertThat(resolveException(fixture, exceptions.getFirst(), Action.ADOPT)).isEmpty();
    fixture.closeBatch();
    assertThat(duplicate.isSettled()).isTrue();
    assertThat(original.isLive()).isFalse();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"B", "E"})
  void settlesARefundOnceThatItsVoidFindsSettledInTheOpenBatch(AcquirerContract contract) {
    // The result of a void by id is never hidden.
    Recovery recovery = new Recovery(100, 200, 2_000, ReversalKey.TRANSACTION_ID, 0, false);
    SettlementFixture fixture = new SettlementFixture(contract, recovery, 1, Duration.ofHours(12));
    ModelTransaction sale = sendResolvedSale(fixture);
    Runnable acceptBatchInquiries = rejectCalls(fixture, AcquirerCall.KindCase.INQUIRE_BATCH);
    Runnable acceptInquiries = rejectInquiries(fixture);
    sendRefund(fixture, sale);
    closeUnrecordedBatch(fixture, 1, true);
    // The report lacks this sale, so the batch is recovered.
    fixture.startPayments(1);
    fixture.waitUntilResolved(Duration.ofMinutes(10));
    acceptInquiries.run();
    fixture.runFor(Duration.ofMinutes(1));
    acceptBatchInquiries.run();

    fixture.closeBatch();
    fixture.closeBatch();

    assertThat(findRefundedIds(fixture)).containsExactly(sale.getId());
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertThat(readBalance(fixture).getPending()).isZero();
    assertThat(readBalance(fixture).getAvailable()).isEqualTo(sumSettledAmounts(fixture));
    auditLedger(fixture);
    fixture.checkSettlement();
  }

  @ParameterizedTest
  @CsvSource({"A,true", "A,false", "B,true", "B,false"})
  void paysARefundOnceThatALostHistorySettledAndWhoseVoidIsHidden(
      AcquirerContract contract, boolean servesInquiries) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    fixture.acquirer.hideReversalResults();
    ModelTransaction sale = sendResolvedSale(fixture);
    Runnable acceptInquiries = rejectInquiries(fixture);
    sendRefund(fixture, sale);
    closeUnrecordedBatch(fixture, 1, true);
    LostHistoryTest.setHold(fixture);
    SettlementScenarios.restartGateways(fixture);
    fixture.runFor(Duration.ofSeconds(20));
    releaseHold(fixture);
    fixture.waitUntilResolved(Duration.ofMinutes(10));
    if (servesInquiries) {
      acceptInquiries.run();
    }
    fixture.runFor(Duration.ofMinutes(2));
    assertThat(findOpenExceptions(fixture))
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.STRAY_REFUND);

    SettlementScenarios.closeException(fixture, findOpenExceptions(fixture).getFirst());
    fixture.runFor(Duration.ofMinutes(2));
    fixture.closeBatch();

    assertThat(findRefundedIds(fixture)).containsExactly(sale.getId());
    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    LostHistoryTest.assertBalanceIsSettled(fixture);
    fixture.checkSettlement();
  }

  @Test
  void countsAnAdoptedRefundInTheBatchThatPaidIt() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.acquirer.hideReversalResults();
    ModelTransaction sale = sendResolvedSale(fixture);
    rejectInquiries(fixture);
    sendRefund(fixture, sale);
    closeUnrecordedBatch(fixture, 1, true);
    LostHistoryTest.setHold(fixture);
    SettlementScenarios.restartGateways(fixture);
    fixture.runFor(Duration.ofSeconds(20));
    releaseHold(fixture);
    fixture.waitUntilResolved(Duration.ofMinutes(10));
    fixture.runFor(Duration.ofMinutes(2));
    fixture.startPayments(3);

    fixture.closeBatch();

    FinalReportTest.assertThatTotalsAgree(fixture, 1);
    FinalReportTest.assertThatTotalsAgree(fixture, 2);
  }

  /** The lost history may have told the merchant that the voided attempt succeeded. */
  @ParameterizedTest
  @EnumSource(names = {"DECLINE", "REJECTION"})
  void reportsARefundThatIsVoidedAfterAGapAndThenRefused(CallFault.Effect effect) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    ModelTransaction sale = sendResolvedSale(fixture);
    rejectInquiries(fixture);
    sendRefund(fixture, sale);
    fixture.acquirer.addCallFault(
        new CallFault(effect, Set.of(AcquirerCall.KindCase.REFUND), 1, /* isPermanent= */ false));
    LostHistoryTest.setHold(fixture);
    LostHistoryTest.resumeSuspendedRefunds(fixture);
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(15));

    assertThat(fixture.readOutcomes()).contains(Outcome.DECLINED);
    assertThat(findOpenExceptions(fixture))
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.REFUND_UNRESOLVED);
    assertThat(
            resolveException(fixture, findOpenExceptions(fixture).getFirst(), Action.MARK_FAILED))
        .isEmpty();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  /** The exception tells the merchant to refund again, which would pay twice before the failure. */
  @Test
  void reportsNoVoidedRefundAsUnresolvedWhileItIsStillRepeated() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    ModelTransaction sale = sendResolvedSale(fixture);
    rejectInquiries(fixture);
    sendRefund(fixture, sale);
    LostHistoryTest.rejectCalls(fixture, AcquirerCall.KindCase.REFUND);
    LostHistoryTest.setHold(fixture);
    LostHistoryTest.resumeSuspendedRefunds(fixture);
    releaseHold(fixture);
    fixture.waitUntil(
        "a second repetition is sent",
        () -> fixture.getSentCalls(AcquirerCall.KindCase.REFUND).size() >= 3,
        Duration.ofMinutes(15));

    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void checkerFindsASecondPaymentOfARefundInTheGap() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    sendRefund(fixture, sendResolvedSale(fixture));
    fixture.waitUntilResolved(Duration.ofMinutes(1));
    sendUnrecordedCall(
        fixture, fixture.getSentCalls(AcquirerCall.KindCase.REFUND).getFirst().call().toBuilder());
    fixture.readOutcomes();
    closeUnrecordedBatch(fixture, 1, true);
    FaultHistory history = new FaultHistory();
    history.setGap(0, fixture.getNowMs());
    List<Operation> answers = fixture.cluster.getPaymentChecker().getFinalOperations();

    var checker = new SettlementChecker(fixture.acquirer, answers, List.of(), history);

    assertThatThrownBy(checker::checkRecords).hasMessageContaining("a refund is paid once");
  }

  @ParameterizedTest
  @CsvSource({"A,SALE", "B,SALE", "E,SALE", "A,AUTHORIZATION", "B,AUTHORIZATION"})
  void adoptsAWithheldPaymentUnderItsOwnId(AcquirerContract contract, OperationKind kind) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    Runnable acceptInquiries = rejectInquiries(fixture);
    ModelTransaction payment = sendPayment(fixture, kind);
    if (kind == OperationKind.AUTHORIZATION) {
      sendCapture(fixture, payment);
    }
    SettlementException withheld = awaitWithheldVoid(fixture);
    if (contract == AcquirerContract.A) {
      assertThat(resolveException(fixture, withheld, Action.ADOPT)).contains("status=rejected");
      acceptInquiries.run();
    }
    fixture.closeBatch();
    fixture.cluster.restartStores(List.of(fixture.acquirer.getProfile()));
    fixture.runFor(Duration.ofSeconds(30));

    assertThat(resolveException(fixture, withheld, Action.ADOPT)).isEmpty();
    assertThat(resolveException(fixture, withheld, Action.ADOPT)).as("a repetition").isEmpty();
    fixture.closeBatch();

    assertThat(fixture.readOutcomes()).containsExactly(Outcome.APPROVED);
    assertThat(getFirstAnswer(fixture).getReference()).isEqualTo(payment.getReference());
    assertThat(fixture.getSentCalls(AcquirerCall.KindCase.AUTHORIZE)).hasSize(1);
    assertThat(payment.isSettled()).isTrue();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    LostHistoryTest.assertBalanceIsSettled(fixture);
  }

  @Test
  void failsAWithheldPaymentWithoutAVoidWhenItsExceptionIsClosed() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    rejectInquiries(fixture);
    ModelTransaction payment = sendPayment(fixture, OperationKind.SALE);

    SettlementScenarios.closeException(fixture, awaitWithheldVoid(fixture));
    fixture.closeBatch();

    assertThat(fixture.readOutcomes()).containsExactly(Outcome.VOIDED);
    assertThat(payment.isLive()).isTrue();
  }

  @Test
  void checkerAcceptsAnotherDuplicateOnlyIfTheRestoredLedgerHoldsIt() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Runnable acceptInquiries = rejectInquiries(fixture);
    ModelTransaction duplicate = sendDuplicate(fixture, sendPayment(fixture, OperationKind.SALE));
    FaultHistory history = new FaultHistory();
    history.setGap(0, fixture.getNowMs());
    resolveAfterGap(fixture, acceptInquiries);
    fixture.closeBatch();
    fixture.readOutcomes();
    Operation stored = getFirstAnswer(fixture);
    Operation.Builder lostAnswer = stored.toBuilder();
    lostAnswer.getDecisionBuilder().setTransactionId(duplicate.getId());
    Operation failed = stored.toBuilder().setOutcome(Outcome.VOIDED).build();

    checkAnswer(fixture, history, lostAnswer.build(), stored);
    assertThatThrownBy(() -> checkAnswer(fixture, history, lostAnswer.build(), failed))
        .hasMessageContaining("no approval is voided");
    assertThatThrownBy(() -> checkAnswer(fixture, new FaultHistory(), lostAnswer.build(), stored))
        .hasMessageContaining("no approval is voided");
  }

  /** The merchant's refund went to the approval that the restored ledger did not adopt. */
  @ParameterizedTest
  @CsvSource({"false,a key is charged once", "true,the retry of a lost refund is not paid"})
  void checkerCountsARefundOfASettledDuplicateAsTheMerchants(boolean isRetried, String invariant) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    ModelTransaction duplicate = sendDuplicate(fixture, sendResolvedSale(fixture));
    fixture.readOutcomes();
    Operation stored = getFirstAnswer(fixture);
    Operation.Builder lostAnswer = stored.toBuilder();
    lostAnswer.getDecisionBuilder().setTransactionId(duplicate.getId());
    LostHistory lostHistory = new LostHistory(fixture);
    List<Operation> answers = new ArrayList<>(List.of(lostAnswer.build()));
    answers.add(lostHistory.sendApprovedRefund(lostAnswer.build(), stored.getAmount()));
    FaultHistory history = new FaultHistory();
    history.setGap(0, fixture.getNowMs());
    fixture.runFor(Duration.ofSeconds(1));
    if (isRetried) {
      answers.add(lostHistory.sendApprovedRefund(stored, stored.getAmount()));
      history.addReadmission(answers.getLast().getReference());
    }
    closeUnrecordedBatch(fixture, 1, true);

    var duplicates = new AdoptedDuplicates(fixture.acquirer, history, _ -> stored);
    var checker =
        new SettlementChecker(
            fixture.acquirer, duplicates.replaceTransactionIds(answers), List.of(), history);

    assertThatThrownBy(checker::checkRecords).hasMessageContaining(invariant);
  }

  private static void checkAnswer(
      SettlementFixture fixture, FaultHistory history, Operation answer, Operation stored) {
    List<Operation> answers =
        new AdoptedDuplicates(fixture.acquirer, history, _ -> stored)
            .replaceTransactionIds(List.of(answer));
    new SettlementChecker(fixture.acquirer, answers, List.of(), history).checkRecords();
  }

  private static Operation getFirstAnswer(SettlementFixture fixture) {
    return fixture.cluster.getPaymentChecker().getFinalOperations().getFirst();
  }

  private static Runnable rejectInquiries(SettlementFixture fixture) {
    return rejectCalls(fixture, AcquirerCall.KindCase.INQUIRE);
  }

  private static void resolveAfterGap(SettlementFixture fixture, Runnable acceptInquiries) {
    // Longer than the visibility lag.
    fixture.runFor(Duration.ofSeconds(15));
    fixture.cluster.submitCommand(OperatorAction.OPERATOR_ACTION_SET_HOLD, "", () -> {});
    fixture.runFor(Duration.ofSeconds(2));
    acceptInquiries.run();
    searchGap(fixture);
    fixture.waitUntilResolved(Duration.ofMinutes(1));
    releaseHold(fixture);
  }

  private static ModelTransaction sendPayment(SettlementFixture fixture, OperationKind kind) {
    return sendWithoutResponse(
        fixture, Operation.newBuilder().setKind(kind).setAmount(900).setCurrency("usd"));
  }

  private static SettlementException awaitWithheldVoid(SettlementFixture fixture) {
    LostHistoryTest.setHold(fixture);
    releaseHold(fixture);
    fixture.waitUntilResolved(Duration.ofMinutes(9));
    List<SettlementException> withheld =
        findOpenExceptions(fixture).stream()
            .filter(exception -> exception.getKey().getKind() == ExceptionKind.VOID_WITHHELD)
            .toList();
    assertThat(withheld).hasSize(1);
    return withheld.getFirst();
  }

  private static ModelTransaction sendResolvedSale(SettlementFixture fixture) {
    ModelTransaction sale = sendPayment(fixture, OperationKind.SALE);
    fixture.waitUntilResolved(Duration.ofMinutes(1));
    return sale;
  }

  private static void sendRefund(SettlementFixture fixture, ModelTransaction sale) {
    sendWithoutResponse(
        fixture,
        Operation.newBuilder()
            .setKind(OperationKind.REFUND)
            .setPaymentReference(sale.getReference())
            .setAmount(40));
  }

  private static ModelTransaction sendWithoutResponse(
      SettlementFixture fixture, Operation.Builder request) {
    fixture.acquirer.approveAuthorizations();
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.submitOperation(request);
    fixture.runFor(Duration.ofSeconds(8));
    fixture.acquirer.setMode(Mode.NORMAL);
    ModelTransaction transaction = fixture.acquirer.getTransactions().getLast();
    assertThat(transaction.isLive()).as("the acquirer approved %s", transaction).isTrue();
    return transaction;
  }

  private static ModelTransaction sendDuplicate(
      SettlementFixture fixture, ModelTransaction original) {
    AcquirerCall call = fixture.getSentCalls(AcquirerCall.KindCase.AUTHORIZE).getFirst().call();
    AcquirerCall.Builder copy = call.toBuilder();
    copy.getAuthorizeBuilder()
        .setOperation(createOperation(fixture, original.getReference(), original.getAmount()));
    ModelTransaction duplicate;
    do {
      duplicate =
          fixture.acquirer.getTransaction(sendUnrecordedCall(fixture, copy).getTransactionId());
    } while (!duplicate.isLive());
    return duplicate;
  }

  private static void sendCapture(SettlementFixture fixture, ModelTransaction authorization) {
    long reference =
        References.createReference(References.getShard(authorization.getReference()), 50);
    var capture =
        CaptureCall.newBuilder()
            .setOperation(createOperation(fixture, reference, 700))
            .setAuthorizationTransactionId(authorization.getId());
    sendUnrecordedCall(fixture, AcquirerCall.newBuilder().setCapture(capture));
  }
}
