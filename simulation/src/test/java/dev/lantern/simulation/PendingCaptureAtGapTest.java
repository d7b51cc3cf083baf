package dev.lantern.simulation;

import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.searchGap;
import static dev.lantern.simulation.LostHistoryTest.setHold;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.closeUnrecordedBatch;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.readBalance;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ExceptionActions;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A capture is deferred at a gap, and the lost history decides it. */
class PendingCaptureAtGapTest {
  private final SettlementFixture fixture = new SettlementFixture(AcquirerContract.C, 1);
  private final LostHistory lostHistory = new LostHistory(fixture);
  private final Operation payment =
      fixture.createAuthorizations(12).stream()
          .filter(approval -> References.getShard(approval.getReference()) == 1)
          .findFirst()
          .orElseThrow();

  @ParameterizedTest
  @EnumSource(names = {"RESUBMIT", "MARK_FAILED"})
  void reportsTheCaptureThatReplacedItOnceItIsDeclined(Action decision) {
    rejectCaptureUntilGap();
    lostHistory.sendCapture(payment, 7);
    searchGap(fixture);
    decideSuspension(decision);
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(4));

    SettlementException capture = findOpenException(ExceptionKind.UNRECORDED_TRANSACTION);
    assertThat(resolveException(fixture, capture, Action.ADOPT)).isEmpty();
    fixture.closeBatch();

    assertThat(getTransaction().isSettled()).isTrue();
    assertThat(getTransaction().getAmount()).isEqualTo(7);
    assertBalanceIsSettled(fixture);
  }

  @ParameterizedTest
  @EnumSource(names = {"B", "D"})
  void adoptsTheSettledCaptureThatReplacedAPendingOne(AcquirerContract contract) {
    SettlementFixture listingFixture = new SettlementFixture(contract, 1);
    Operation authorization = listingFixture.createAuthorizations(3).getFirst();
    Runnable acceptCaptures = rejectCalls(listingFixture, KindCase.CAPTURE);
    submitFollowUps(listingFixture, OperationKind.CAPTURE, List.of(authorization));
    listingFixture.runFor(Duration.ofSeconds(1));
    setHold(listingFixture);
    acceptCaptures.run();
    new LostHistory(listingFixture).sendCapture(authorization, 7);
    closeUnrecordedBatch(listingFixture, 1, true);
    searchGap(listingFixture);

    for (Action action : List.of(Action.MARK_FAILED, Action.ADOPT)) {
      List<SettlementException> exceptions =
          findOpenExceptions(listingFixture).stream()
              .filter(exception -> ExceptionActions.listActions(exception).contains(action))
              .toList();
      assertThat(exceptions).as("%s", action).hasSize(1);
      assertThat(resolveException(listingFixture, exceptions.getFirst(), action)).isEmpty();
    }
    releaseHold(listingFixture);
    listingFixture.closeBatch();

    assertThat(readBalance(listingFixture).getAvailable()).isNotZero();
    assertBalanceIsSettled(listingFixture);
  }

  @Test
  void postponesTheAdoptionOfItsRefundUntilItIsApproved() {
    rejectCaptureUntilGap();
    sendUnrecordedCall(
        fixture, fixture.getSentCalls(KindCase.CAPTURE).getFirst().call().toBuilder());
    long refundId = lostHistory.sendRefund(payment, 5);
    searchGap(fixture);

    SettlementException refund = findOpenException(ExceptionKind.UNRECORDED_TRANSACTION);
    var adoption =
        ResolveException.newBuilder()
            .setAction(Action.ADOPT)
            .setPaymentReference(payment.getReference());
    assertThat(resolveException(fixture, refund, adoption)).isEmpty();
    assertThat(findOpenException(ExceptionKind.UNRECORDED_TRANSACTION).getRemedy())
        .isEqualTo(Remedy.ADOPTION_PENDING);
    decideSuspension(Action.RESUBMIT);
    releaseHoldAndSettle();

    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertThat(fixture.acquirer.getTransaction(refundId).isSettled()).isTrue();
    assertBalanceIsSettled(fixture);
  }

  @ParameterizedTest
  @CsvSource({"RESUBMIT, false", "MARK_FAILED, false", "RESUBMIT, true", "MARK_FAILED, true"})
  void sendsARejectedCaptureOnlyOnTheOperatorsDecision(Action decision, boolean hasOpenAttempt) {
    Runnable acceptCaptures = rejectCalls(fixture, KindCase.CAPTURE);
    submitCapture();
    if (hasOpenAttempt) {
      fixture.acquirer.setMode(Mode.DROP_RESPONSES);
      fixture.runFor(Duration.ofSeconds(4));
    }
    setHold(fixture);
    acceptCaptures.run();
    fixture.acquirer.setMode(Mode.NORMAL);
    searchGap(fixture);
    releaseHoldAndSettle();
    assertThat(getTransaction().isSettled()).isFalse();

    decideSuspension(decision);
    fixture.runFor(Duration.ofMinutes(1));
    fixture.closeBatch();

    assertThat(getTransaction().isSettled()).isEqualTo(decision == Action.RESUBMIT);
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void settlesNoUnsentCaptureThatItsMerchantMayHaveSeenFail() {
    fixture.acquirer.setMode(Mode.DOWN);
    fixture.runFor(Duration.ofSeconds(5));
    deferCaptureUntilGap();
    fixture.acquirer.setMode(Mode.NORMAL);
    searchGap(fixture);

    releaseHoldAndSettle();

    assertThat(getTransaction().isSettled()).isFalse();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESUBMIT", "MARK_FAILED"})
  void resubmitsAnOpenCaptureThatTheAcquirerLacksOnlyOnTheOperatorsDecision(Action decision) {
    Runnable endCut = fixture.cluster.getAcquirerLinks().addCut(_ -> true, false);
    deferCaptureUntilGap();
    endCut.run();
    searchGap(fixture);
    releaseHoldAndSettle();
    assertThat(getTransaction().isSettled()).isFalse();

    decideSuspension(decision);
    fixture.runFor(Duration.ofMinutes(1));
    fixture.closeBatch();

    assertThat(getTransaction().isSettled()).isEqualTo(decision == Action.RESUBMIT);
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void needsNoOperatorForAnOpenCaptureThatTheAcquirerHasApproved() {
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    deferCaptureUntilGap();
    fixture.acquirer.setMode(Mode.NORMAL);
    searchGap(fixture);

    releaseHoldAndSettle();

    assertThat(getTransaction().isSettled()).isTrue();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  private void rejectCaptureUntilGap() {
    Runnable acceptCaptures = rejectCalls(fixture, KindCase.CAPTURE);
    deferCaptureUntilGap();
    acceptCaptures.run();
  }

  private void deferCaptureUntilGap() {
    submitCapture();
    setHold(fixture);
  }

  private void submitCapture() {
    submitFollowUps(fixture, OperationKind.CAPTURE, List.of(payment));
    fixture.runFor(Duration.ofSeconds(1));
  }

  private void decideSuspension(Action decision) {
    SettlementException suspension = findOpenException(ExceptionKind.CAPTURE_SUSPENDED);
    assertThat(resolveException(fixture, suspension, decision)).isEmpty();
  }

  private void releaseHoldAndSettle() {
    releaseHold(fixture);
    fixture.runFor(Duration.ofMinutes(2));
    fixture.closeBatch();
  }

  private SettlementException findOpenException(ExceptionKind kind) {
    return findOpenExceptions(fixture).stream()
        .filter(exception -> exception.getKey().getKind() == kind)
        .findFirst()
        .orElseThrow();
  }

  private ModelTransaction getTransaction() {
    return fixture.acquirer.getTransaction(payment.getDecision().getTransactionId());
  }
}
