package dev.lantern.simulation;

import static dev.lantern.simulation.SettlementScenarios.findOpenExceptions;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.ListSettledCall;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A host's list and final report that are long enough to be read in ranges. */
class RangedReportTest {
  /** The ranges' width is then no multiple of the model's page size. */
  private static final int PAYMENT_COUNT = 4_150;

  private final SettlementFixture fixture = createFixture();

  @Test
  void voidsAStrayInEachRangeBeforeTheListIsComplete() {
    List<SettlementFixture.SentCall> sales = fixture.getSentCalls(KindCase.AUTHORIZE);
    for (int index : List.of(0, PAYMENT_COUNT - 1)) {
      AcquirerCall copy = sales.get(index).call();
      SettlementScenarios.sendUnrecordedCall(fixture, copy.toBuilder());
      fixture.startPayments(index == 0 ? PAYMENT_COUNT / 2 : 1);
      fixture.runFor(Duration.ofSeconds(10));
    }

    fixture.startClose();
    fixture.runFor(Duration.ofSeconds(40));
    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(ModelTransaction::isReversed)
        .hasSize(2);
    assertThat(fixture.getSentCalls(KindCase.CLOSE_BATCH)).isEmpty();
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofMinutes(5));

    assertThat(fixture.getSentCalls(KindCase.LIST_SETTLED))
        .map(sent -> sent.call().getListSettled())
        .doesNotHaveDuplicates()
        .map(ListSettledCall::getEndCursor)
        .anyMatch(endCursor -> endCursor > 0);
    assertThat(findOpenExceptions(fixture)).isEmpty();
    fixture.checkSettlement();
  }

  @Test
  void usesNoPageThatOverrunsItsRange() {
    fixture.startClose();
    fixture.waitUntil(
        "the close is sent",
        () -> !fixture.getSentCalls(KindCase.CLOSE_BATCH).isEmpty(),
        Duration.ofMinutes(3));
    Runnable repair = fixture.acquirer.getRefusals().ignoreEndCursors();
    fixture.runFor(Duration.ofMinutes(2));
    assertThat(findOpenExceptions(fixture))
        .map(exception -> exception.getKey().getKind())
        .containsExactly(ExceptionKind.REPORT_MISSING);

    repair.run();
    fixture.waitUntil("the batch settles", fixture::isCloseFinished, Duration.ofMinutes(1));

    assertThat(findOpenExceptions(fixture)).isEmpty();
    fixture.checkSettlement();
  }

  private static SettlementFixture createFixture() {
    SettlementFixture fixture =
        new SettlementFixture(
            cutoffTime ->
                AcquirerContract.D.createHostProfile(cutoffTime, SaleKind.SINGLE_MESSAGE, 2_000),
            1,
            Duration.ofHours(12));
    fixture.acquirer.approveAuthorizations();
    fixture.startPayments(PAYMENT_COUNT);
    fixture.runFor(Duration.ofSeconds(5));
    return fixture;
  }
}
