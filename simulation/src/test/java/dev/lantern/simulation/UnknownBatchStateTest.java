package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.AUTHORIZE;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.INQUIRE_BATCH;
import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.LIST_SETTLED;
import static dev.lantern.simulation.LostHistoryTest.rejectCalls;
import static dev.lantern.simulation.LostHistoryTest.releaseHold;
import static dev.lantern.simulation.LostHistoryTest.setHold;
import static dev.lantern.simulation.SettlementScenarios.closeUnrecordedBatch;
import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An operator releases the hold before the acquirer has said which batches it has closed. */
class UnknownBatchStateTest {
  @ParameterizedTest
  @EnumSource(names = {"A", "B", "D"})
  void admitsNoSaleUntilTheBatchThatALostHistoryClosedIsRecorded(AcquirerContract contract) {
    SettlementFixture fixture = new SettlementFixture(contract, 1);
    fixture.startPayments(10);
    fixture.runFor(Duration.ofSeconds(3));
    Runnable acceptStatusCalls = rejectCalls(fixture, INQUIRE_BATCH);
    Runnable acceptReportCalls = rejectCalls(fixture, LIST_SETTLED);
    setHold(fixture);
    closeUnrecordedBatch(fixture, 1, true);
    releaseHold(fixture);

    for (int count = 0; count < 10; count++) {
      fixture.submitPayment();
    }
    fixture.runFor(Duration.ofSeconds(10));
    assertThat(fixture.getSentCalls(AUTHORIZE)).hasSize(10);

    // The batch status call keeps failing, so only the final report shows the close.
    acceptReportCalls.run();
    fixture.runFor(Duration.ofSeconds(20));
    acceptStatusCalls.run();
    fixture.runFor(Duration.ofSeconds(10));
    fixture.readOutcomes();
    fixture.closeBatch();
    fixture.checkSettlement();
    assertThat(findOpenExceptions(fixture)).isEmpty();
  }

  @Test
  void admitsSalesBeforeTheSearchEndsOnceTheBatchIsKnownToBeOpen() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.F, 1);
    setHold(fixture);
    releaseHold(fixture);

    fixture.startPayments(10);

    assertThat(fixture.readProgress().hasUnsearchedGap()).isTrue();
  }
}
