package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_SETTLED;
import static dev.lantern.simulation.AcquirerContract.DRAIN_MARGIN_MS;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.RecoveryScenarios.createAuthorizations;
import static dev.lantern.simulation.RecoveryScenarios.createDuplicatedSales;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findRefundedIds;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Empty;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.proto.GetShardStatistics;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.ShardStatistics;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.simulation.acquirer.CallFault;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Closes in which a void, a capture or a refund cannot finish. */
class StuckCloseTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void voidsDuplicatesBeforeTheCutoffWhileOneCancellationIsRefused(boolean isRefused) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(7));
    if (isRefused) {
      submitRefusedCancellation(fixture);
    } else {
      submitFollowUps(fixture, OperationKind.CANCEL, fixture.createAuthorizations(3));
    }
    createDuplicatedSales(fixture);

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
    assertThat(listOpenKinds(fixture))
        .isEqualTo(isRefused ? List.of(ExceptionKind.VOID_REFUSED) : List.of());
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 22_000})
  void voidsDuplicatesBeforeTheCutoffBehindABacklogOfCancellations(int authorizationCount) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(7));
    List<Operation> authorizations = createAuthorizations(fixture, authorizationCount);
    createDuplicatedSales(fixture);
    fixture.runUntilMs(fixture.cutoffMs - DRAIN_MARGIN_MS - 15_000);
    submitFollowUps(fixture, OperationKind.CANCEL, authorizations);

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
    assertThat(fixture.getSentCalls(CLOSE_BATCH).getFirst().timeMs()).isLessThan(fixture.cutoffMs);
  }

  @Test
  void endsACloseOnCommandWhileOneCancellationIsRefused() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    submitRefusedCancellation(fixture);
    fixture.runFor(Duration.ofSeconds(3));

    fixture.startClose();

    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofSeconds(90));
    fixture.startPayments(1);
    SettlementException refusal = findOpenExceptions(fixture).getFirst();
    assertThat(refusal.getTransaction().getAmount()).isEqualTo(900);
    assertThat(resolveException(fixture, refusal, Action.MARK_FAILED)).isEmpty();
    assertThat(fixture.readProgress().getSum(BatchStatus::getVoidCount)).isZero();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void paysARefundAfterTheCutoffThatFollowsARefusedCancellation(boolean isClosedOnCommand) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(7));
    submitRefusedCancellation(fixture);
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    Operation sale = findApprovals(fixture, OperationKind.SALE).getFirst();
    if (isClosedOnCommand) {
      fixture.startClose();
    }
    runPastCutoff(fixture);

    submitFollowUps(fixture, OperationKind.REFUND, List.of(sale));
    fixture.runFor(Duration.ofSeconds(3));

    assertThat(findApprovals(fixture, OperationKind.REFUND)).hasSize(1);
    assertThat(fixture.readProgress().getState().getStage()).isEqualTo(BatchStage.OPEN);
  }

  @Test
  void refundsOnlyTheDuplicateWhoseVoidIsRefusedAfterACloseOnCommand() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    fixture.acquirer.getIrreversibleIds().addAll(List.of(1L, 2L));
    createDuplicatedSales(fixture);

    fixture.startClose();
    fixture.runFor(Duration.ofMinutes(7));
    assertThat(fixture.getSentCalls(CLOSE_BATCH)).isEmpty();
    SettlementException overdue =
        findOpenExceptions(fixture).stream()
            .filter(exception -> exception.getKey().getKind() == ExceptionKind.VOIDS_OVERDUE)
            .findFirst()
            .orElseThrow();
    assertThat(overdue.getBatchTotalsList()).isEmpty();

    fixture.callShard(
        Transactions.HOME_SHARD,
        SettlementCommand.newBuilder().setCloseException(overdue.getKey()).build(),
        Empty.getDefaultInstance());

    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofSeconds(30));
    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isEqualTo(1);
    assertThat(findRefundedIds(fixture)).singleElement().isIn(1L, 2L);
  }

  @Test
  void letsNoStraySettleBecauseOfAnOutageDuringACloseOnCommand() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(300);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(10));
    fixture.acquirer.setMode(Mode.DOWN);
    fixture.runFor(Duration.ofMinutes(20));
    fixture.acquirer.setMode(Mode.NORMAL);

    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofMinutes(2));

    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"B", "E"})
  void settlesABatchWhoseListIsAlwaysRefused(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, Duration.ofMinutes(6));
    rejectCalls(fixture, AcquirerCall.KindCase.LIST_TRANSACTIONS);
    fixture.startPayments(20);

    runPastCutoff(fixture);

    assertThat(fixture.readProgress().getBatchId()).isEqualTo(2);
    fixture.checkSettlement();
  }

  @Test
  void voidsDuplicatesBeforeTheCutoffWhileThePreviousFinalReportIsMissing() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(7));
    rejectCalls(fixture, LIST_SETTLED);
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(10));
    createDuplicatedSales(fixture);

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @Test
  void letsAnOperatorEndACaptureThatNeverGetsAResult() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation authorization = fixture.createAuthorizations(3).getFirst();
    fixture.acquirer.addCallFault(
        new CallFault(
            CallFault.Effect.SERVER_ERROR,
            Set.of(AcquirerCall.KindCase.CAPTURE, AcquirerCall.KindCase.INQUIRE),
            1,
            false));
    fixture.acquirer.getUncapturableIds().add(authorization.getDecision().getTransactionId());
    submitFollowUps(fixture, OperationKind.CAPTURE, List.of(authorization));
    fixture.runFor(Duration.ofSeconds(3));
    fixture.closeBatch();
    fixture.runFor(Duration.ofSeconds(10));
    fixture.closeBatch();

    SettlementException capture = findOpenExceptions(fixture).getFirst();
    assertThat(capture.getKey().getKind()).isEqualTo(ExceptionKind.CAPTURE_UNRESOLVED);
    assertThat(resolveException(fixture, capture, Action.MARK_FAILED)).isEmpty();

    assertThat(findOpenExceptions(fixture)).isEmpty();
    fixture.checkSettlement();
  }

  @Test
  void keepsACaptureInDoubtPendingWhileItsRepetitionsAreRejected() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    Operation authorization = fixture.createAuthorizations(3).getFirst();
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUps(fixture, OperationKind.CAPTURE, List.of(authorization));
    fixture.runFor(Duration.ofSeconds(10));
    fixture.acquirer.addCallFault(
        new CallFault(
            CallFault.Effect.REJECTION,
            Set.of(AcquirerCall.KindCase.CAPTURE, AcquirerCall.KindCase.INQUIRE),
            1,
            false));
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.closeBatch();
    fixture.runFor(Duration.ofMinutes(10));

    assertThat(fixture.getSentCalls(AcquirerCall.KindCase.CAPTURE)).hasSizeGreaterThan(16);
    SettlementException capture = findOpenExceptions(fixture).getFirst();
    assertThat(capture.getKey().getKind()).isEqualTo(ExceptionKind.CAPTURE_UNRESOLVED);
    assertThat(resolveException(fixture, capture, Action.MARK_APPROVED)).isEmpty();

    fixture.closeBatch();
    assertThat(
            fixture
                .acquirer
                .getTransaction(authorization.getDecision().getTransactionId())
                .isSettled())
        .isTrue();
    fixture.checkSettlement();
  }

  @Test
  void refundsStrayChargesAfterATenSecondOutage() {
    SettlementFixture fixture = createFixtureWithUnvoidableSales(30);
    fixture.setCallListener(call -> {
      if (call.hasRefund() && fixture.acquirer.getMode() == Mode.REJECT_RECOVERY) {
        fixture.acquirer.setMode(Mode.DOWN);
        fixture.world.schedule(
            Duration.ofSeconds(10).toNanos(), () -> fixture.acquirer.setMode(Mode.NORMAL));
      }
    });

    runPastCutoff(fixture);

    assertThat(findStrayCharges(fixture))
        .hasSameSizeAs(findRefundedIds(fixture))
        .extracting(SettlementException::getRemedy)
        .containsOnly(Remedy.REFUNDED);
  }

  @Test
  void refundsStrayChargesAfterAnOutageThatFollowsTheFinalReport() {
    SettlementFixture fixture = createFixtureWithUnvoidableSales(30);
    fixture.setCallListener(call -> {
      if (call.hasListSettled() && fixture.getSentCalls(LIST_SETTLED).size() == 2) {
        fixture.acquirer.setMode(Mode.DOWN);
        fixture.world.schedule(
            Duration.ofSeconds(10).toNanos(), () -> fixture.acquirer.setMode(Mode.NORMAL));
      }
    });

    runPastCutoff(fixture);

    assertThat(findStrayCharges(fixture))
        .extracting(SettlementException::getRemedy)
        .containsOnly(Remedy.REFUNDED);
  }

  @Test
  void leavesTheRefundsAboveTheBatchsLimitToAnOperator() {
    SettlementFixture fixture = createFixtureWithUnvoidableSales(1_300);

    runPastCutoff(fixture);

    int automaticCount = findRefundedIds(fixture).size();
    assertThat(automaticCount).isBetween(990, 1_000);
    List<SettlementException> withheld =
        findStrayCharges(fixture).stream()
            .filter(stray -> stray.getRemedy() == Remedy.REFUND_WITHHELD)
            .toList();
    assertThat(withheld).hasSize((int) countSettledStrays(fixture) - automaticCount).isNotEmpty();
    withheld.forEach(stray -> assertThat(resolveException(fixture, stray, Action.VOID)).isEmpty());
    fixture.runFor(Duration.ofSeconds(30));
    assertThat(findRefundedIds(fixture))
        .hasSize((int) countSettledStrays(fixture))
        .doesNotHaveDuplicates();
  }

  @Test
  void startsANewAcquirersFirstBatchAtTheEndOfTheLedger() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.startPayments(200);

    BatchStatus status =
        fixture.callShard(
            1,
            GetBatchStatus.newBuilder().setAcquirer("new").build(),
            BatchStatus.getDefaultInstance());

    ShardStatistics statistics =
        fixture.callShard(
            1, GetShardStatistics.getDefaultInstance(), ShardStatistics.getDefaultInstance());
    assertThat(status.getState().getFirstSequence())
        .isPositive()
        .isEqualTo(statistics.getOperationCount());
  }

  private static SettlementFixture createFixtureWithUnvoidableSales(int saleCount) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(saleCount);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    RecoveryScenarios.rejectListUntilVoids(fixture);
    return fixture;
  }

  private static void rejectCalls(SettlementFixture fixture, AcquirerCall.KindCase kind) {
    fixture.acquirer.addCallFault(
        new CallFault(CallFault.Effect.REJECTION, Set.of(kind), 1, false));
  }

  private static void submitRefusedCancellation(SettlementFixture fixture) {
    Operation authorization = fixture.createAuthorizations(3).getFirst();
    fixture.acquirer.getIrreversibleIds().add(authorization.getDecision().getTransactionId());
    submitFollowUps(fixture, OperationKind.CANCEL, List.of(authorization));
  }

  private static List<SettlementException> findStrayCharges(SettlementFixture fixture) {
    return fixture.readExceptions().stream()
        .filter(exception -> exception.getKey().getKind() == ExceptionKind.STRAY_CHARGE)
        .toList();
  }

  private static List<ExceptionKind> listOpenKinds(SettlementFixture fixture) {
    return findOpenExceptions(fixture).stream().map(open -> open.getKey().getKind()).toList();
  }
}
