package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CAPTURE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_TRANSACTIONS;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REFUND;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.closeException;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A capture or refund that cannot finish keeps an open exception that a command ends (S6). */
class StuckOperationTest {
  @Test
  void reportsACaptureAtItsFirstCloseUntilItHasAResult() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    var authorization = fixture.createAuthorizations(3).getFirst();
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.CAPTURE, List.of(authorization));
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.SERVER_ERROR, Set.of(CAPTURE, INQUIRE), 1, false));
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.closeBatch();

    SettlementException exception = requireUnclosable(fixture, ExceptionKind.CAPTURE_UNRESOLVED);
    assertThat(resolveException(fixture, exception, Action.MARK_FAILED)).isEmpty();
    assertThat(fixture.readOutcomes()).contains(Outcome.DECLINED);
  }

  @Test
  void repeatsNoRefundWhoseVoidIsDeclined() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    createSales(fixture);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitRefund(fixture);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.DECLINE, Set.of(INQUIRE, REVERSE), 1, false));
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.runFor(Duration.ofMinutes(10));

    assertThat(findRefundedIds(fixture)).hasSize(1);
    requireUnclosable(fixture, ExceptionKind.VOID_REFUSED);
  }

  @Test
  void reportsARefundWithinTenMinutesIfItsInquiriesFail() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    createSales(fixture);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitRefund(fixture);
    LostHistoryTest.rejectCalls(fixture, LIST_TRANSACTIONS);
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(INQUIRE), 1, false));
    fixture.setCallListener(
        call -> fixture.acquirer.setMode(call.hasRefund() ? Mode.DROP_RESPONSES : Mode.NORMAL));

    fixture.runFor(Duration.ofMinutes(10));

    requireUnclosable(fixture, ExceptionKind.REFUND_UNRESOLVED);
  }

  @Test
  void keepsTheRefusedVoidOfAPendingRefundOpen() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    createSales(fixture);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitRefund(fixture);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    fixture.runFor(Duration.ofMinutes(10));

    SettlementException exception = requireUnclosable(fixture, ExceptionKind.VOID_REFUSED);

    assertThat(resolveException(fixture, exception, Action.MARK_FAILED)).isEmpty();
  }

  @Test
  void keepsTheExceptionOfARefundOpenWhileItsAttemptsAreRejected() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    createSales(fixture);
    fixture.setCallListener(call -> {
      if (call.hasRefund()) {
        fixture.world.schedule(1, fixture.cluster.getAcquirerLinks().addCut(_ -> true, false));
      }
    });
    submitRefund(fixture);
    fixture.waitUntil(
        "the refund has an exception",
        () -> !findOpenExceptions(fixture).isEmpty(),
        Duration.ofMinutes(10));
    fixture.setCallListener(_ -> {});
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(REFUND), 1, false));
    int sendCount = fixture.getSentCalls(REFUND).size();

    fixture.waitUntil(
        "the refund is sent again",
        () -> fixture.getSentCalls(REFUND).size() > sendCount,
        Duration.ofMinutes(2));
    fixture.runFor(Duration.ofSeconds(3));

    requireUnclosable(fixture, ExceptionKind.REFUND_UNRESOLVED);
  }

  @ParameterizedTest
  @EnumSource(names = {"D", "E"})
  void repeatsNoRefundThatAHostWithoutAnAgeLimitMayStillPay(AcquirerContract contract) {
    SettlementFixture fixture =
        new SettlementFixture(
            cutoffTime -> createProfileWithoutAgeLimit(contract, cutoffTime),
            1,
            Duration.ofHours(12));
    createSales(fixture);
    List<Runnable> healActions = new ArrayList<>();
    fixture.setCallListener(call -> {
      if (call.hasRefund() && healActions.isEmpty()) {
        boolean[] isCut = {true};
        healActions.add(fixture.cluster.getAcquirerLinks().addCut(_ -> isCut[0], true));
        fixture.world.schedule(1, () -> isCut[0] = false);
      }
    });
    submitRefund(fixture);
    fixture.runFor(Duration.ofMinutes(3));
    requireUnclosable(fixture, ExceptionKind.VOID_REFUSED);
    closeAfterVoidTimeout(fixture);

    healActions.getFirst().run();
    fixture.acquirer.runCutoff();
    fixture.runFor(Duration.ofMinutes(1));
    closeAfterVoidTimeout(fixture);

    assertThat(findRefundedIds(fixture)).hasSize(1);
    fixture.readOutcomes();
    assertThat(findApprovals(fixture, OperationKind.REFUND)).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      "1.8: a host that accepts older requests than its profile states pays both attempts")
  void paysARefundOnceAtAHostThatIgnoresItsAgeLimit() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    createSales(fixture);
    fixture.setCallListener(call -> {
      if (call.hasRefund()) {
        fixture.world.schedule(1, fixture.cluster.getAcquirerLinks().addCut(_ -> true, false));
      }
    });
    submitRefund(fixture);
    fixture.runFor(Duration.ofSeconds(1));
    fixture.setCallListener(_ -> {});
    fixture.runFor(Duration.ofMinutes(2));
    fixture.closeBatch();
    // A current creation time makes the host accept the first attempt.
    var lateCall = fixture.getSentCalls(REFUND).getFirst().call().toBuilder();
    lateCall.getRefundBuilder().getOperationBuilder().setCreatedAtMs(fixture.getNowMs());

    SettlementScenarios.sendUnrecordedCall(fixture, lateCall);
    fixture.acquirer.runCutoff();

    assertThat(findRefundedIds(fixture)).hasSize(1);
  }

  @Test
  @ExpectedToFail("1.1: a host without an age limit settles a request that follows the last check")
  void settlesNoFailedSaleAtAHostWithoutAnAgeLimit() {
    SettlementFixture fixture =
        new SettlementFixture(
            cutoffTime -> createProfileWithoutAgeLimit(AcquirerContract.E, cutoffTime),
            1,
            Duration.ofHours(12));
    Runnable endCut = fixture.cluster.getAcquirerLinks().addCut(_ -> true, false);
    fixture.startPayments(5);
    fixture.runFor(Duration.ofSeconds(1));
    endCut.run();
    fixture.closeBatch();

    for (var sent : fixture.getSentCalls(AUTHORIZE)) {
      SettlementScenarios.sendUnrecordedCall(fixture, sent.call().toBuilder());
    }
    fixture.acquirer.runCutoff();

    assertThat(RecoveryScenarios.countSettledStrays(fixture)).isZero();
  }

  @Test
  @ExpectedToFail("3.5: only its acquirer can tell whether a refund in doubt is paid")
  void decidesARefundInDoubtWithinTenMinutesWhileItsHostIsDown() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    createSales(fixture);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitRefund(fixture);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.DOWN);

    fixture.runFor(Duration.ofMinutes(10));

    assertThat(fixture.readOutcomes()).hasSize(4);
  }

  private static AcquirerProfile createProfileWithoutAgeLimit(
      AcquirerContract contract, LocalTime cutoffTime) {
    AcquirerProfile profile = contract.createProfile(cutoffTime, contract.recovery);
    return new AcquirerProfile(
        profile.name(),
        profile.weight(),
        profile.maxLatencyMs(),
        /* maxRequestAgeMs= */ 0,
        profile.connection(),
        profile.recovery(),
        profile.settlement());
  }

  /** A close on command waits one drain margin for the void of a refund. */
  private static void closeAfterVoidTimeout(SettlementFixture fixture) {
    fixture.startClose();
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofMinutes(10));
  }

  private static void createSales(SettlementFixture fixture) {
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
  }

  private static void submitRefund(SettlementFixture fixture) {
    submitFollowUps(
        fixture, OperationKind.REFUND, findApprovals(fixture, OperationKind.SALE).subList(0, 1));
  }

  /** Returns the only open exception, after a close of it has had no effect. */
  private static SettlementException requireUnclosable(
      SettlementFixture fixture, ExceptionKind expectedKind) {
    findOpenExceptions(fixture).forEach(exception -> closeException(fixture, exception));
    List<SettlementException> exceptions = findOpenExceptions(fixture);
    assertThat(exceptions)
        .extracting(exception -> exception.getKey().getKind())
        .containsExactly(expectedKind);
    return exceptions.getFirst();
  }
}
