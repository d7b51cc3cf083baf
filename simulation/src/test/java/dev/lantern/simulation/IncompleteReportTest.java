package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_SETTLED;
import static dev.lantern.simulation.FinalReportTest.assertThatTotalsAgree;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.SettlementScenarios.closeUnrecordedBatch;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.resolveException;
import static dev.lantern.simulation.SettlementScenarios.restartGateways;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.Remedy;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A read of a final report succeeds, but lacks lines that have settled. */
class IncompleteReportTest {
  @ParameterizedTest
  @CsvSource({"1, true", "4, true", "1, false"})
  void postsTheTotalsOfTheCompleteReport(int emptyPageCount, boolean isStatusAvailable) {
    SettlementFixture fixture = createFixture();
    fixture.acquirer.getRefusals().emptyReportPages(emptyPageCount);
    if (!isStatusAvailable) {
      rejectCalls(fixture, INQUIRE_BATCH);
    }

    fixture.closeBatch();

    assertThatTotalsAgree(fixture, 1);
    assertThat(fixture.readExceptions()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resubmitsNoLineThatARecoveredBatchHasSettled(int completeReadCount) {
    SettlementFixture fixture = createFixture();
    new LostHistory(fixture).sendSale();
    fixture.setCallListener(call -> {
      if (call.hasListSettled()
          && fixture.getSentCalls(LIST_SETTLED).size() == completeReadCount + 1) {
        fixture.acquirer.getRefusals().emptyReportPages(5);
      }
    });
    closeUnrecordedBatch(fixture, 1, true);

    fixture.closeBatch();

    assertThat(fixture.readExceptions())
        .isNotEmpty()
        .noneMatch(exception -> exception.getRemedy() == Remedy.RESUBMITTED);
  }

  @Test
  void matchesAnIncompleteReportOnTheOperatorsCommand() {
    SettlementFixture fixture = createFixture();

    approveEmptyReport(fixture);

    assertThatEveryLineAwaitsTheOperator(fixture);
  }

  @Test
  void resubmitsNoLineOfARecoveredBatchOnTheOperatorsCommand() {
    SettlementFixture fixture = createFixture();
    new LostHistory(fixture).sendSale();
    closeUnrecordedBatch(fixture, 1, true);

    approveEmptyReport(fixture);

    assertThatEveryLineAwaitsTheOperator(fixture);
  }

  @Test
  void resubmitsNoLineOfARecoveredBatchThatNoStatusConfirms() {
    SettlementFixture fixture = createFixture();
    new LostHistory(fixture).sendSale();
    closeUnrecordedBatch(fixture, 1, true);
    fixture.acquirer.getRefusals().emptyReportPages(Integer.MAX_VALUE);
    fixture.setCallListener(call -> {
      if (call.hasListSettled()) {
        fixture.acquirer.getRefusals().forceStatus(INQUIRE_BATCH, Status.UNKNOWN);
      }
    });

    fixture.startClose();
    awaitFirstBatch(fixture);

    assertThatEveryLineAwaitsTheOperator(fixture);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsNoBatchAsRecoveredWhoseOwnCloseLostItsResponse(boolean isLineRejected) {
    SettlementFixture fixture = createFixture();
    long lineId = findUnsettled(fixture).getFirst().getId();
    if (isLineRejected) {
      fixture.acquirer.getRefusals().rejectLine(lineId);
    } else {
      fixture.acquirer.getRefusals().ignoreLine(lineId);
    }
    fixture.startClose();
    assertThat(
            fixture.world.runUntil(
                () -> findUnsettled(fixture).size() == 1, Duration.ofMinutes(2).toNanos()))
        .isTrue();

    restartGateways(fixture);
    awaitFirstBatch(fixture);

    assertThat(FinalReportTest.readBatch(fixture, 1).getIsRecovered()).isFalse();
    assertThat(fixture.readExceptions())
        .filteredOn(exception -> exception.getRemedy() == Remedy.RESUBMITTED)
        .hasSize(isLineRejected ? 1 : 0);
  }

  private static void assertThatEveryLineAwaitsTheOperator(SettlementFixture fixture) {
    assertThat(findOpenExceptions(fixture))
        .hasSameSizeAs(RecoveryScenarios.findApprovals(fixture, OperationKind.SALE))
        .allMatch(exception -> exception.getKey().getKind() == ExceptionKind.MISSING_FROM_REPORT);
  }

  private static void approveEmptyReport(SettlementFixture fixture) {
    fixture.acquirer.getRefusals().emptyReportPages(Integer.MAX_VALUE);
    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(90));
    SettlementException missing = findOpenExceptions(fixture).getFirst();
    assertThat(missing.getKey().getKind()).isEqualTo(ExceptionKind.REPORT_MISSING);
    assertThat(resolveException(fixture, missing, Action.MARK_APPROVED)).isEmpty();
    awaitFirstBatch(fixture);
  }

  private static void awaitFirstBatch(SettlementFixture fixture) {
    fixture.waitUntil(
        "batch 1 settles", () -> fixture.readProgress().getBatchId() > 1, Duration.ofSeconds(30));
  }

  private static SettlementFixture createFixture() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    return fixture;
  }
}
