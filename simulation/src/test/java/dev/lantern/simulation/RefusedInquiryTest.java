package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static dev.lantern.simulation.SettlementScenarios.findUnsettled;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host refuses inquiries and voids, while its list shows the operations in doubt. */
class RefusedInquiryTest {
  @Test
  void failsNoSaleThatTheListShowsAsApproved() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    loseResponses(fixture, () -> fixture.startPayments(5));

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @ParameterizedTest
  @EnumSource(names = {"D", "E"})
  void adoptsOneCopyOfEachListedSale(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    Runnable acceptInquiries = rejectCalls(fixture, INQUIRE);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    fixture.startPayments(50);
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.NORMAL);
    for (var sent : fixture.getSentCalls(AUTHORIZE).subList(0, 10)) {
      SettlementScenarios.sendUnrecordedCall(fixture, sent.call().toBuilder());
    }
    long listedCount =
        findUnsettled(fixture).stream().map(ModelTransaction::getReference).distinct().count();

    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readProgress().getSum(BatchStatus::getInDoubtCount))
        .isEqualTo(50 - listedCount);
    acceptInquiries.run();
    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(findApprovals(fixture, OperationKind.SALE)).hasSize((int) listedCount);
  }

  @Test
  void approvesNoSaleThatIsListedWithAnotherAmount() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    loseResponses(fixture, () -> fixture.startPayments(5));
    findUnsettled(fixture).forEach(sale -> sale.setAmount(1));

    fixture.runFor(Duration.ofMinutes(1));

    assertThat(fixture.readProgress().getSum(BatchStatus::getInDoubtCount)).isEqualTo(5);
  }

  @ParameterizedTest
  @EnumSource(names = {"B", "D", "E", "F"})
  void decidesARefundThatTheListShowsWithinTenMinutes(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    var sales = findApprovals(fixture, OperationKind.SALE);
    loseResponses(fixture, () -> submitFollowUps(fixture, OperationKind.REFUND, sales));

    fixture.runFor(Duration.ofMinutes(10));

    fixture.readOutcomes();
    assertThat(findApprovals(fixture, OperationKind.REFUND)).hasSameSizeAs(sales);
  }

  @ExpectedToFail("3.5: the absence of a line does not prove that a refund was not executed")
  @Test
  void decidesARefundThatNeverArrivedWithinTenMinutes() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    var sales = findApprovals(fixture, OperationKind.SALE);
    fixture.acquirer.setMode(Mode.REJECT_RECOVERY);
    Runnable endCut = fixture.cluster.getAcquirerLinks().addCut(_ -> true, false);
    submitFollowUps(fixture, OperationKind.REFUND, sales);
    fixture.runFor(Duration.ofSeconds(1));
    endCut.run();

    fixture.runFor(Duration.ofMinutes(10));

    assertThat(fixture.readProgress().getSum(BatchStatus::getDeferredCount)).isZero();
  }

  private static void loseResponses(SettlementFixture fixture, Runnable sendOperations) {
    rejectCalls(fixture, INQUIRE);
    rejectCalls(fixture, REVERSE);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    sendOperations.run();
    fixture.runFor(Duration.ofSeconds(3));
    fixture.acquirer.setMode(Mode.NORMAL);
  }
}
