package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.config.AcquirerProfile.SaleKind;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.simulation.acquirer.ModelAcquirer.Mode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Every call about a payment selects the merchant's ids with which the payment was sent. */
class AccountRevisionTest {
  private static final int REVISION = 7;

  @Test
  void reachesEachCallToAHost() {
    SettlementFixture fixture =
        new SettlementFixture(
            cutoffTime ->
                AcquirerContract.E.createHostProfile(
                    cutoffTime, SaleKind.AUTHORIZE_THEN_CAPTURE, 300_000),
            1,
            Duration.ofHours(12));

    runPayments(fixture);

    for (KindCase kind :
        List.of(
            KindCase.AUTHORIZE,
            KindCase.CAPTURE,
            KindCase.REFUND,
            KindCase.INQUIRE,
            KindCase.REVERSE)) {
      assertThat(fixture.getSentCalls(kind))
          .as(kind.name())
          .map(sent -> List.of(sent.call().getMerchant(), sent.call().getAccountRevision()))
          .containsOnly(List.of(1, REVISION));
    }
  }

  @Test
  void reachesEachUploadedLine() {
    SettlementFixture fixture = new SettlementFixture(AcquirerContract.B, 1);

    runPayments(fixture);

    assertThat(fixture.getSentCalls(KindCase.UPLOAD_BATCH_PART))
        .flatMap(sent -> sent.call().getUploadBatchPart().getItemsList())
        .hasSize(3)
        .allMatch(line -> line.getAccountRevision() == REVISION);
  }

  /** The first attempt of the refund gets no response, and a copy of the sale is a stray. */
  private static void runPayments(SettlementFixture fixture) {
    fixture.acquirer.approveAuthorizations();
    long sale = submitPayment(fixture, OperationKind.SALE);
    long authorization = submitPayment(fixture, OperationKind.AUTHORIZATION);
    SettlementScenarios.sendUnrecordedCall(
        fixture, fixture.getSentCalls(KindCase.AUTHORIZE).getFirst().call().toBuilder());
    submitFollowUp(fixture, OperationKind.CAPTURE, authorization);
    fixture.acquirer.setMode(Mode.DROP_RESPONSES);
    submitFollowUp(fixture, OperationKind.REFUND, sale);
    fixture.acquirer.setMode(Mode.NORMAL);
    fixture.closeBatch();
  }

  private static long submitPayment(SettlementFixture fixture, OperationKind kind) {
    fixture.submitOperation(
        Operation.newBuilder()
            .setKind(kind)
            .setAmount(900)
            .setCurrency("usd")
            .setAccountRevision(REVISION));
    fixture.runFor(Duration.ofSeconds(8));
    return fixture.acquirer.getTransactions().getLast().getReference();
  }

  private static void submitFollowUp(
      SettlementFixture fixture, OperationKind kind, long paymentReference) {
    fixture.submitOperation(
        Operation.newBuilder().setKind(kind).setPaymentReference(paymentReference));
    fixture.runFor(Duration.ofSeconds(4));
  }
}
