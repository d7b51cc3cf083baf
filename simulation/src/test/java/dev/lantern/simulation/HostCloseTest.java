package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.LostHistoryTest.assertBalanceIsSettled;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.RecoveryScenarios.createDuplicatedSales;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.sendUnrecordedCall;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host-capture acquirer refuses a void, its list or the close itself. */
class HostCloseTest {
  @ParameterizedTest
  @EnumSource(names = {"REVERSE", "LIST_TRANSACTIONS"})
  void settlesNoDuplicateByACloseOnCommandWhileACallIsRefused(KindCase kind) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    Runnable acceptCalls = rejectCalls(fixture, kind);
    createDuplicatedSales(fixture);
    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(8));
    assertThat(findOpenExceptions(fixture))
        .anyMatch(exception -> exception.getKey().getKind() == ExceptionKind.VOIDS_OVERDUE);

    acceptCalls.run();

    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofMinutes(1));
    fixture.checkSettlement();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @Test
  void endsACloseOnCommandAtTheCutoffIfAVoidStaysRefused() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(8));
    rejectCalls(fixture, REVERSE);
    createDuplicatedSales(fixture);
    fixture.startClose();

    runPastCutoff(fixture);

    assertThat(fixture.getSentCalls(CLOSE_BATCH).getFirst().timeMs())
        .isGreaterThan(fixture.cutoffMs);
    assertThatStraysAreRefunded(fixture);
  }

  @Test
  void repeatsALongRefusedVoidInTheDrainMargin() {
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(43));
    Runnable acceptCalls = rejectCalls(fixture, REVERSE);
    createDuplicatedSales(fixture);
    fixture.runFor(Duration.ofMinutes(42));

    acceptCalls.run();
    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @Test
  void repeatsARefusedVoidAtOnceAfterATakeover() {
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(13));
    long cutoffMs = fixture.getNowMs() + Duration.ofMinutes(13).toMillis();
    Runnable acceptCalls = rejectCalls(fixture, REVERSE);
    createDuplicatedSales(fixture);
    fixture.runUntilMs(cutoffMs - 16_000);

    fixture.applyToSite(Location.A, Machine::kill);
    acceptCalls.run();
    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @ExpectedToFail("1.1: a host that refuses every void settles the duplicates at its own cutoff")
  @Test
  void settlesNoDuplicateAtAHostThatRefusesEveryVoid() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    rejectCalls(fixture, REVERSE);
    createDuplicatedSales(fixture);

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @Test
  void settlesNoDuplicateAtAHostThatRefusesItsList() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    rejectCalls(fixture, KindCase.LIST_TRANSACTIONS);
    createDuplicatedSales(fixture);

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @ExpectedToFail("5.9: the reversal limit does not clear the duplicates before the cutoff")
  @Test
  void settlesNoDuplicateAtAHostThatTakesOneVoidASecond() {
    Recovery limits = new Recovery(50, 1, 10_000, ReversalKey.REFERENCE, 0, false);
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, limits, 1, Duration.ofMinutes(6));
    IntStream.range(0, 9).forEach(_ -> createDuplicatedSales(fixture));

    runPastCutoff(fixture);

    assertThat(countSettledStrays(fixture)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsTheDrainOfAHostThatRefusesTheClose(boolean isOnCommand) {
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.D, 1, Duration.ofMinutes(isOnCommand ? 600 : 6));
    Runnable acceptCloses = rejectCalls(fixture, CLOSE_BATCH);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(3));
    submitFollowUps(
        fixture, OperationKind.REFUND, findApprovals(fixture, OperationKind.SALE).subList(0, 1));

    if (isOnCommand) {
      var refusal = findOpenExceptions(fixture).getFirst();
      assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).isEmpty();
      fixture.runFor(Duration.ofSeconds(30));
    } else {
      // The close that catches up with the cutoff is refused too.
      runPastCutoff(fixture);
      fixture.runFor(Duration.ofMinutes(4));
    }

    assertThat(findRefundedIds(fixture)).hasSize(1);
    fixture.startPayments(5);
    acceptCloses.run();
    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture)).isEmpty();
    assertBalanceIsSettled(fixture);
  }

  @Test
  void settlesNoLaterSaleByADelayedCloseOfASkippedId() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1, Duration.ofMinutes(6));
    Runnable acceptCloses = fixture.acquirer.getRefusals().forceStatus(CLOSE_BATCH, Status.UNKNOWN);
    fixture.startPayments(20);
    runPastCutoff(fixture);
    assertThat(fixture.readProgress().getBatchId()).isEqualTo(1);
    var delayedClose = fixture.getSentCalls(CLOSE_BATCH).getLast().call().toBuilder();
    delayedClose.getCloseBatchBuilder().setIgnoreTotals(true);
    var refusal = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, refusal, Action.RESUBMIT)).isEmpty();
    fixture.waitUntil(
        "batch 1 is skipped",
        () -> fixture.readProgress().getBatchId() == 2,
        Duration.ofMinutes(1));
    acceptCloses.run();
    fixture.waitUntil(
        "batch 2 settles", () -> fixture.readProgress().getBatchId() == 3, Duration.ofMinutes(2));
    fixture.startPayments(10);

    assertThat(sendUnrecordedCall(fixture, delayedClose).getStatus()).isEqualTo(Status.DUPLICATE);

    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void settlesNoDuplicateByADelayedCloseThatPrecedesTheNextBatch() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    Runnable acceptCloses = fixture.acquirer.getRefusals().forceStatus(CLOSE_BATCH, Status.UNKNOWN);
    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(3));
    var delayedClose = fixture.getSentCalls(CLOSE_BATCH).getLast().call().toBuilder();
    // This stands for a host that compares no totals.
    delayedClose.getCloseBatchBuilder().setIgnoreTotals(true);
    var refusal = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).isEmpty();
    fixture.runFor(Duration.ofSeconds(30));
    acceptCloses.run();
    fixture.acquirer.setMode(Mode.DUPLICATE_REQUESTS);
    IntStream.range(0, 100).forEach(_ -> fixture.submitPayment());
    fixture.runFor(Duration.ofMillis(700));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.NORMAL);

    sendUnrecordedCall(fixture, delayedClose);

    fixture.closeBatch();
    // The host decides each of the 100 sales once, and declines some of them at random.
    assertThat(fixture.readOutcomes()).containsOnly(Outcome.APPROVED, Outcome.DECLINED);
    var transactions = fixture.acquirer.getTransactions();
    assertThat(transactions)
        .hasSize(100)
        .extracting(ModelTransaction::getCardNumber)
        .doesNotHaveDuplicates();
    assertThat(findApprovals(fixture, OperationKind.SALE))
        .extracting(sale -> sale.getDecision().getTransactionId())
        .containsExactlyInAnyOrderElementsOf(
            transactions.stream()
                .filter(ModelTransaction::isLive)
                .map(ModelTransaction::getId)
                .toList());
    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(countSettledStrays(fixture)).isZero();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void sendsRefundsButNoSalesUntilAnOperatorRulesOutADelayedClose() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1);
    fixture.acquirer.getRefusals().forceStatus(CLOSE_BATCH, Status.UNKNOWN);
    fixture.startPayments(20);
    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(3));
    var refusal = findOpenExceptions(fixture).getFirst();
    assertThat(resolveException(fixture, refusal, Action.MARK_APPROVED)).isEmpty();
    fixture.runFor(Duration.ofSeconds(30));

    submitFollowUps(
        fixture, OperationKind.REFUND, findApprovals(fixture, OperationKind.SALE).subList(0, 1));
    fixture.submitPayment();
    fixture.runFor(Duration.ofSeconds(3));

    assertThat(findRefundedIds(fixture)).hasSize(1);
    assertThat(fixture.getSentCalls(KindCase.AUTHORIZE)).hasSize(20);
    var unconfirmed = findOpenExceptions(fixture).getFirst();
    assertThat(unconfirmed.getKey().getKind()).isEqualTo(ExceptionKind.CLOSE_UNCONFIRMED);
    assertThat(resolveException(fixture, unconfirmed, Action.MARK_APPROVED)).isEmpty();
    fixture.runFor(Duration.ofSeconds(2));
    fixture.startPayments(5);
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void refundsStraysAfterALostResponseToTheCloseOfABatchThatLacksLines() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.D, 1, Duration.ofMinutes(6));
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    findApprovals(fixture, OperationKind.SALE)
        .forEach(
            sale -> fixture.acquirer.getOmittedIds().add(sale.getDecision().getTransactionId()));
    rejectCalls(fixture, REVERSE);
    fixture.acquirer.setMode(Mode.DUPLICATE_REQUESTS);
    fixture.startPayments(4);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.setCallListener(call -> {
      boolean isFirstClose = call.hasCloseBatch() && fixture.getSentCalls(CLOSE_BATCH).size() == 1;
      if (isFirstClose) {
        fixture.acquirer.setMode(Mode.DROP_RESPONSES);
        fixture.world.schedule(
            Duration.ofSeconds(1).toNanos(), () -> fixture.acquirer.setMode(Mode.NORMAL));
      }
    });

    runPastCutoff(fixture);

    assertThatStraysAreRefunded(fixture);
  }

  private static void assertThatStraysAreRefunded(SettlementFixture fixture) {
    fixture.readOutcomes();
    assertThat(findRefundedIds(fixture)).isNotEmpty().hasSize((int) countSettledStrays(fixture));
  }
}
