package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.REVERSE;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.RecoveryScenarios.countSettledStrays;
import static dev.lantern.simulation.RecoveryScenarios.findApprovals;
import static dev.lantern.simulation.RecoveryScenarios.runPastCutoff;
import static dev.lantern.simulation.RecoveryScenarios.submitFollowUps;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.OperationKind;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host refuses inquiries and voids, while its list shows the operations in doubt. */
class RefusedInquiryTest {
  @ExpectedToFail("1.1: the list does not decide a sale in doubt")
  @Test
  void failsNoSaleThatTheListShowsAsApproved() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1, Duration.ofMinutes(6));
    loseResponses(fixture, () -> fixture.startPayments(5));

    runPastCutoff(fixture);

    fixture.readOutcomes();
    assertThat(countSettledStrays(fixture)).isZero();
  }

  @ExpectedToFail("3.5: the list does not decide a refund in doubt")
  @Test
  void decidesARefundThatTheListShowsWithinTenMinutes() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.E, 1);
    fixture.startPayments(3);
    fixture.runFor(Duration.ofSeconds(3));
    var sales = findApprovals(fixture, OperationKind.SALE);
    loseResponses(fixture, () -> submitFollowUps(fixture, OperationKind.REFUND, sales));

    fixture.runFor(Duration.ofMinutes(10));

    fixture.readOutcomes();
    assertThat(findApprovals(fixture, OperationKind.REFUND)).hasSameSizeAs(sales);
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
