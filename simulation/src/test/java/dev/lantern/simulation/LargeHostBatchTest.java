package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A host's batch whose list would take over a tenth of the drain margin. */
class LargeHostBatchTest {
  private static final int PAYMENT_COUNT = 2_200;

  /** A list of over 2,000 lines takes over a tenth of it. */
  private static final long DRAIN_MARGIN_MS = 2_000;

  @Test
  void closesBeforeItsListAndThenVoidsTheStrayHolds() {
    SettlementFixture fixture = createFixture(AcquirerContract.E, SaleKind.AUTHORIZE_THEN_CAPTURE);
    sendUnansweredCopy(fixture, true);

    assertThat(countListedPagesBeforeClose(fixture)).isZero();

    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(ModelTransaction::isReversed)
        .hasSize(1);
    fixture.checkSettlement();
  }

  @Test
  void readsTheListFirstIfAStraySaleMakesTheHostRefuseTheTotals() {
    SettlementFixture fixture = createFixture(AcquirerContract.E, SaleKind.SINGLE_MESSAGE);
    sendUnansweredCopy(fixture, false);

    assertThat(countListedPagesBeforeClose(fixture)).isZero();

    assertThat(fixture.getSentCalls(KindCase.CLOSE_BATCH)).hasSize(2);
    assertThat(fixture.acquirer.getTransactions())
        .filteredOn(ModelTransaction::isSettled)
        .hasSize(PAYMENT_COUNT);
    fixture.checkSettlement();
  }

  @Test
  void readsTheListFirstAtAHostThatComparesNoTotals() {
    SettlementFixture fixture = createFixture(AcquirerContract.D, SaleKind.AUTHORIZE_THEN_CAPTURE);

    assertThat(countListedPagesBeforeClose(fixture)).isPositive();
    fixture.checkSettlement();
  }

  /** Closes the batch. */
  private static long countListedPagesBeforeClose(SettlementFixture fixture) {
    fixture.closeBatch();
    long closeMs = fixture.getSentCalls(KindCase.CLOSE_BATCH).getFirst().timeMs();
    return fixture.getSentCalls(KindCase.LIST_TRANSACTIONS).stream()
        .filter(sent -> sent.timeMs() <= closeMs)
        .count();
  }

  private static void sendUnansweredCopy(SettlementFixture fixture, boolean isAuthorizationOnly) {
    AcquirerCall original = fixture.getSentCalls(KindCase.AUTHORIZE).getFirst().call();
    assertThat(original.getAuthorize().getAuthorizationOnly()).isEqualTo(isAuthorizationOnly);
    SettlementScenarios.sendUnrecordedCall(fixture, original.toBuilder());
  }

  private static SettlementFixture createFixture(AcquirerContract contract, SaleKind saleKind) {
    SettlementFixture fixture =
        new SettlementFixture(
            cutoffTime -> contract.createHostProfile(cutoffTime, saleKind, DRAIN_MARGIN_MS),
            1,
            Duration.ofHours(12));
    fixture.acquirer.approveAuthorizations();
    fixture.startPayments(PAYMENT_COUNT);
    fixture.runFor(Duration.ofSeconds(5));
    return fixture;
  }
}
