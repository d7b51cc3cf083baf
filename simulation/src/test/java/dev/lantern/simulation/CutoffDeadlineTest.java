package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.CLOSE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_SETTLED;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.UPLOAD_BATCH_PART;
import static dev.lantern.simulation.AcquirerContract.DRAIN_MARGIN_MS;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.RecoveryScenarios.createDuplicatedSales;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static dev.lantern.simulation.SettlementScenarios.restartGateways;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.BatchStage;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.machine.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The drain and the voids of strays precede the cutoff, whichever other call fails. */
class CutoffDeadlineTest {
  private static final Duration TIME_TO_CUTOFF = Duration.ofMinutes(6);

  @ParameterizedTest
  @EnumSource(names = {"D", "E"})
  void voidsDuplicatesAfterARestartShortlyBeforeTheCutoff(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, TIME_TO_CUTOFF);
    createDuplicatedSales(fixture);
    fixture.runFor(Duration.ofSeconds(30));
    fixture.cluster.getMachines().forEach(Machine::kill);
    fixture.runUntilMs(fixture.cutoffMs - 55_000);
    fixture.cluster.getMachines().forEach(Machine::start);

    runPastCutoff(fixture);

    fixture.checkSettlement();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"A", "E"})
  void closesAtOnceAfterMissingTheFirstCutoff(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, TIME_TO_CUTOFF);
    fixture.startPayments(20);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.cluster.getMachines().forEach(Machine::kill);
    runPastCutoff(fixture);

    fixture.cluster.getMachines().forEach(Machine::start);
    fixture.runFor(Duration.ofMinutes(2));

    assertThat(fixture.readProgress().getBatchId()).isEqualTo(2);
    fixture.checkSettlement();
  }

  @Test
  void voidsDuplicatesWhileTheDutyKeepsMoving() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, TIME_TO_CUTOFF);
    createDuplicatedSales(fixture);
    fixture.runUntilMs(fixture.cutoffMs - DRAIN_MARGIN_MS);
    // Each restart of the stores resets the wait for a complete list.
    while (fixture.getNowMs() < fixture.cutoffMs - 50_000) {
      restartGateways(fixture);
      fixture.cluster.restartStores(List.of(fixture.acquirer.getProfile()));
      fixture.runFor(Duration.ofSeconds(30));
    }

    runPastCutoff(fixture);

    fixture.checkSettlement();
  }

  @Test
  void voidsMoreDuplicatesThanTheReversalLimitAllowsInOneMargin() {
    Recovery limits = new Recovery(50, 1, 10_000, ReversalKey.REFERENCE, 0, false);
    SettlementFixture fixture =
        new SettlementFixture(AcquirerContract.E, limits, 1, Duration.ofMinutes(18));
    for (int round = 0; round < 9; round++) {
      createDuplicatedSales(fixture);
    }

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @Test
  void drainsAHostThatIsDownWhileItsDutyMoves() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, TIME_TO_CUTOFF);
    fixture.acquirer.setMode(Mode.DOWN);
    restartGateways(fixture);

    fixture.runUntilMs(fixture.cutoffMs - DRAIN_MARGIN_MS + 2_000);

    assertThat(fixture.readProgress().getState().getStage()).isEqualTo(BatchStage.DRAINING);
  }

  @Test
  void sendsNoPaymentToAHostInItsMarginWhileTheLastFinalReportIsMissing() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, TIME_TO_CUTOFF);
    fixture.acquirer.getRefusals().forceStatus(LIST_SETTLED, Status.REJECTED);
    fixture.startClose();
    fixture.runUntilMs(fixture.cutoffMs - 10_000);

    fixture.submitPayment();
    fixture.runFor(Duration.ofSeconds(5));

    assertThat(fixture.getSentCalls(AUTHORIZE)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"D", "E"})
  void approvesSalesThatAHostSettledDuringAnOutage(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, TIME_TO_CUTOFF);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(300);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.DOWN);
    fixture.runUntilMs(fixture.cutoffMs);
    fixture.acquirer.runCutoff();
    fixture.runFor(Duration.ofSeconds(8));

    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readOutcomes()).doesNotContain(Outcome.VOIDED);
    fixture.checkSettlement();
  }

  @Test
  void failsNoSaleWhoseVoidCannotPrecedeTheCutoffOfAHost() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, TIME_TO_CUTOFF);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(1_500);
    fixture.runFor(Duration.ofSeconds(2));
    fixture.acquirer.setMode(Mode.DOWN);
    fixture.runUntilMs(fixture.cutoffMs - 12_000);

    fixture.acquirer.setMode(Mode.NORMAL);
    runPastCutoff(fixture);

    fixture.checkSettlement();
  }

  @ParameterizedTest
  @CsvSource({"E, false", "E, true", "F, false", "F, true"})
  void closesOnTimeWhileTheBatchStatusCallFails(AcquirerContract contract, boolean movesDuty) {
    SettlementFixture fixture = new SettlementFixture(contract, 1, TIME_TO_CUTOFF);
    createDuplicatedSales(fixture);
    fixture.acquirer.getRefusals().forceStatus(INQUIRE_BATCH, Status.UNKNOWN);
    if (movesDuty) {
      restartGateways(fixture);
    }

    runPastCutoff(fixture);

    assertThat(fixture.getSentCalls(CLOSE_BATCH).getFirst().timeMs()).isLessThan(fixture.cutoffMs);
    assertThat(fixture.readProgress().getBatchId()).isEqualTo(2);
    fixture.checkSettlement();
  }

  @ParameterizedTest
  @EnumSource(names = {"REJECTED", "RATE_LIMITED", "NOT_PROCESSED"})
  void voidsDuplicatesBeforeTheCutoffWhileUploadsFail(Status status) {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.F, 1, TIME_TO_CUTOFF);
    createDuplicatedSales(fixture);
    fixture.acquirer.getRefusals().forceStatus(UPLOAD_BATCH_PART, status);

    fixture.runUntilMs(fixture.cutoffMs - 5_000);

    fixture.readOutcomes();
    assertThat(findUnsettled(fixture)).hasSameSizeAs(findApprovals(fixture, OperationKind.SALE));
  }
}
